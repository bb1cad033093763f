package keel.storage.repair;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.openDirectory;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import keel.core.Edit;
import keel.core.Id;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.RepairRequest;
import keel.storage.log.LogMirror;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of a repair, a rejoin or a verification; see docs/repair.md. */
class KnownRepairFaultsTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void rejoinFromACurrentPeerEndsADivergence() {
    assertRejoinEndsDivergence(/* isSourceBehind= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rejoin-hides-saved-edits.md",
      symptom = "content after the rejoin.*text=Torque 60")
  void rejoinFromAPeerThatIsBehindEndsADivergence() {
    assertRejoinEndsDivergence(/* isSourceBehind= */ true);
  }

  /** A backup of format 4 has the files of its data directory, and does not record their sizes. */
  @Test
  @ExpectedToFail(
      value = "format 4 does not record the size of a log",
      symptom = "problems after the truncation. Expecting actual not to be empty")
  void truncatedLogOfFormatFourFailsVerification() throws IOException {
    Disk fixture = Disk.forDirectory(Path.of("../testkit/fixtures/format-4/workstation"));
    for (String name : fixture.listFiles().stream().filter(FileNames::isReserved).toList()) {
      DiskFiles.writeFile(disk, name, DiskFiles.readFile(fixture, name));
    }
    assertVerifies(disk);
    List<String> intactContent = dump(openDirectory(disk).openReadOnly().document());
    for (String name : disk.listFiles()) {
      if (name.endsWith(".wal") || name.endsWith(".mirror")) {
        try (DiskFile file = disk.openFile(name, true)) {
          file.truncate(FileFormat.HEADER_BYTES);
        }
      }
    }
    assertThat(dump(openDirectory(disk).openReadOnly().document())).isNotEqualTo(intactContent);

    assertThat(openDirectory(disk).verify().problems())
        .as("problems after the truncation")
        .isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "the disk has no room to continue the mirror under a new name",
      symptom = "holds the edit")
  void saveOnAFullDiskWithAHeldMirrorSurvivesTheReturnOfAnOlderCopy() throws IOException {
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    MemoryDisk olderCopy = disk.copyAfterKill();
    disk.holdFile(LogMirror.listNames(disk, 1).getFirst(), Integer.MAX_VALUE);
    disk.setCapacityBytes(disk.getUsedBytes());
    Id edit = runtime.await(submitInsert(replica, "Saved", null)).edit();

    MemoryDisk overwritten = disk.copyAfterKill();
    overwritten.setCapacityBytes(Long.MAX_VALUE);
    for (String name : olderCopy.listFiles()) {
      overwritten.copyFileFrom(olderCopy, name);
    }

    Replica restarted = openOrRepair(overwritten);
    assertThat(restarted.getDocument().getVersion().contains(edit)).as("holds the edit").isTrue();
  }

  /** A start survives an error in one of its first two reads. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  @ExpectedToFail(
      value = "an unreadable sector counts as damage, and is not read again",
      symptom = "StorageException: manifest is corrupt")
  void repairSurvivesATransientReadErrorOfTheManifest(int readIndex) throws IOException {
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    MemoryDisk intact = disk.copyAfterKill();
    RepairRequest.create(intact);
    MemoryDisk unreadable = disk.copyAfterKill();
    int byteCount = DiskFiles.readFile(intact, FileNames.MANIFEST).length;
    for (int offset = 0; offset < byteCount; offset += 512) {
      unreadable.makeUnreadable(FileNames.MANIFEST, offset);
    }

    Replica restarted = openOrRepair(redirectManifestRead(intact, unreadable, readIndex));

    assertThat(dump(restarted.getDocument())).isEqualTo(dump(replica.getDocument()));
  }

  /** Returns {@code intact}, except that one read of the manifest goes to {@code unreadable}. */
  private static Disk redirectManifestRead(Disk intact, Disk unreadable, int readIndex) {
    AtomicInteger readCount = new AtomicInteger();
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              boolean isRedirected =
                  method.getName().equals("openFile")
                      && arguments[0].equals(FileNames.MANIFEST)
                      && readCount.getAndIncrement() == readIndex;
              try {
                return method.invoke(isRedirected ? unreadable : intact, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** The laptop stores an edit with a changed digit, as after a fault in its memory. */
  private void assertRejoinEndsDivergence(boolean isSourceBehind) {
    Replica origin = createAndOpen(runtime, new MemoryDisk());
    Replica behind = join(runtime, origin, new MemoryDisk());
    Replica laptop = join(runtime, origin, disk);
    runtime.await(submitInsert(origin, "Torque 50", null));
    Edit edit = readMissing(runtime, origin, laptop.getSendableVersion()).getFirst();
    String changed = new String(edit.bytes(), ISO_8859_1).replace("Torque 50", "Torque 60");
    laptop.appendRemoteEdits(List.of(Edit.parse(changed.getBytes(ISO_8859_1))));
    runtime.await(laptop.writeCheckpoint());
    assertThat(dump(laptop.getDocument()).toString()).contains("Torque 60");
    MemoryDisk emptied = disk.copyAfterKill();
    new DataDirectory(emptied).prepareRejoin();

    Replica rejoined = join(runtime, isSourceBehind ? behind : origin, emptied);
    sendEdits(runtime, origin, rejoined);

    assertThat(dump(rejoined.getDocument()))
        .as("content after the rejoin")
        .filteredOn(line -> line.contains("Torque"))
        .singleElement()
        .asString()
        .contains("Torque 50");
  }

  private Replica openOrRepair(Disk source) {
    return openDirectory(source).openOrRepair(runtime.createEnvironment()).replica();
  }
}
