package keel.storage;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import keel.core.Operation;
import keel.storage.StorageException.Code;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  private final TestRuntime runtime = new TestRuntime(1);
  @TempDir Path temporaryDirectory;

  @Test
  void runsWholeLifeCycleOnRealFiles() throws IOException {
    Path path = temporaryDirectory.resolve("new/peer");
    DataDirectory directory = new DataDirectory(path);
    assertThat(directory.readManifest()).isNull();
    assertFails(Code.NO_MANUAL, path.toString(), directory::openReadOnly);
    Manifest manifest = directory.create(createManual(10, 3000));
    assertThat(directory.readManifest().secret()).isEqualTo(manifest.secret());
    assertFails(Code.MANUAL_EXISTS, "already", () -> directory.create(createManual(1, 1)));

    Replica replica = directory.open(runtime.createEnvironment());
    assertFails(Code.LOCKED, "in use", () -> directory.open(runtime.createEnvironment()));
    assertFails(Code.LOCKED, "in use", directory::openReadOnly);
    long creationEditCount = directory.verify().editCount();
    assertThat(creationEditCount).as("the parts of a large creation").isGreaterThan(1);
    List<String> original = dump(replica.getDocument());
    var snapshot = replica.getDocument().createSnapshot();
    for (int index = 0; index < 4; index++) {
      save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
    }
    runtime.await(replica.writeCheckpoint());
    saveInserts(runtime, replica, 3);
    assertThat(dump(snapshot)).as("a snapshot of deleted tables").isEqualTo(original);
    assertThat(directory.verify().problems()).as("while the peer runs").isEmpty();
    assertThat(runtime.await(replica.measureSizes()).memoryAreaBytes()).isPositive();

    Replica joined = join(runtime, replica, new LocalDisk(temporaryDirectory.resolve("joined")));
    List<String> expected = dump(replica.getDocument());
    assertThat(dump(joined.getDocument())).isEqualTo(expected);
    runtime.await(joined.close());
    runtime.await(replica.close());
    runtime.runAllTasks();

    assertThat(dump(directory.openReadOnly().document())).isEqualTo(expected);
    assertThat(directory.verify().editCount()).isEqualTo(creationEditCount + 7);
    for (String name : new LocalDisk(path).listFiles()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path.resolve(name))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void createsManualWithMemoryAreaBesideOtherFiles() {
    DataDirectory directory = new DataDirectory(temporaryDirectory);
    directory.writeSideFile("device.key", new byte[] {1});
    directory.create(createManual(2, 2), List.of(4), Thread::startVirtualThread);
    assertThat(directory.verify())
        .isEqualTo(new VerificationReport(6, 2, 4, List.of(), Set.of(), false));
    assertThat(directory.openReadOnly().document().listMemoryRoots()).hasSize(1);
    assertThat(directory.readSideFile("device.key")).containsExactly(1);
  }

  @Test
  void replacesSideFilesButNoReservedFile() {
    DataDirectory directory = new DataDirectory(temporaryDirectory);
    assertThat(directory.readSideFile("peers")).isNull();
    directory.writeSideFile("peers", new byte[] {1, 2});
    directory.writeSideFile("peers", new byte[] {3});
    assertThat(directory.readSideFile("peers")).containsExactly(3);
    directory.deleteSideFile("peers");
    assertThat(directory.readSideFile("peers")).isNull();
    assertThatThrownBy(() -> directory.writeSideFile("manifest", new byte[0]))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
