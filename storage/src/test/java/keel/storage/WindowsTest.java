package keel.storage;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.saveInserts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclFileAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import keel.simulateddisk.MemoryDisk;
import keel.simulateddisk.MemoryDisk.NameCommit;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.ForwardingDisk;
import keel.storage.disk.ForwardingFile;
import keel.storage.disk.WindowsDisk;
import keel.storage.file.FileNames;
import keel.storage.log.LogMirror;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Storage on simulated disks that behave as Windows is documented to. */
class WindowsTest {
  private static final Configuration NTFS =
      Configuration.windows().toBuilder()
          .setAttributeViews("basic", "acl")
          .setMaxSize(1 << 20)
          .build();

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();

  @BeforeEach
  void emulateWindows() {
    disk.emulateWindows(NameCommit.DIRECTORY_SYNC);
  }

  @ParameterizedTest
  @EnumSource(NameCommit.class)
  void editsSurviveAPowerLossWhicheverFlushStoresNames(NameCommit nameCommit) {
    disk.emulateWindows(nameCommit);
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    runtime.await(replica.writeCheckpoint());
    saveInserts(runtime, replica, 1);

    assertThat(dump(open(runtime, discardUnsyncedNames()).getDocument()))
        .isEqualTo(dump(replica.getDocument()));
  }

  @ParameterizedTest
  @EnumSource(NameCommit.class)
  void simulatedDiskLosesANameAfterTheOtherFlush(NameCommit nameCommit) throws IOException {
    disk.emulateWindows(nameCommit);
    try (DiskFile file = disk.createFile("log")) {
      if (nameCommit == NameCommit.FILE_SYNC) {
        disk.syncDirectory();
      } else {
        file.sync();
      }
    }

    assertThat(discardUnsyncedNames().listFiles()).isEmpty();
  }

  @Test
  void scannerThatHoldsTheMirrorDelaysNoSave() throws IOException {
    Fixtures.create(runtime, disk, Fixtures.createManual(2, 2));
    AtomicLong sleptNanos = new AtomicLong();
    Replica replica =
        new DataDirectory(new WindowsDisk(disk, sleptNanos::addAndGet))
            .open(runtime.createEnvironment());
    saveInserts(runtime, replica, 1);
    disk.holdFile(LogMirror.listNames(disk, 1).getFirst(), 500);

    saveInserts(runtime, replica, 2);

    assertThat(sleptNanos).hasValue(0);
  }

  @Test
  void saveWhileACopierHoldsTheMirrorSurvivesTheReturnOfItsCopy() throws IOException {
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    MemoryDisk oldCopy = disk.copyAfterKill();
    String heldName = LogMirror.listNames(disk, 1).getFirst();
    disk.holdFile(heldName, 500);
    saveInserts(runtime, replica, 2);

    MemoryDisk overwritten = disk.copyAfterKill();
    for (String name : oldCopy.listFiles()) {
      overwritten.copyFileFrom(oldCopy, name);
    }

    Replica restarted =
        Fixtures.openDirectory(overwritten).openOrRepair(runtime.createEnvironment()).replica();
    assertThat(dump(restarted.getDocument())).isEqualTo(dump(replica.getDocument()));

    disk.holdFile(heldName, 0);
    replica.runMaintenance();
    runtime.runAllTasks();
    assertThat(disk.listFiles()).noneMatch(name -> name.startsWith(heldName));
    assertVerifies(disk);
  }

  @Test
  void tableThatIsStillMappedDoesNotPreventARestartAndIsDeletedLater() throws IOException {
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    runtime.await(replica.writeCheckpoint());
    runtime.await(replica.close());
    disk.flipBit(FileNames.listNumbered(disk, FileNames.Kind.LIVE).getFirst().toString(), 8);

    Replica repaired =
        Fixtures.openDirectory(disk).openOrRepair(runtime.createEnvironment()).replica();

    assertThat(repaired.getDocument().getNodeCount())
        .isEqualTo(replica.getDocument().getNodeCount());
    assertThat(disk.listFiles()).anyMatch(name -> name.startsWith("keel-deleted-"));
    MemoryDisk nextRun = disk.copyAfterKill();
    open(runtime, nextRun);
    assertThat(nextRun.listFiles()).noneMatch(name -> name.startsWith("keel-deleted-"));
  }

  @Test
  void scannerThatHoldsAFileDelaysOnlyTheCheckpoint() throws IOException {
    Replica replica = createAndOpen(runtime, disk);
    saveInserts(runtime, replica, 1);
    disk.holdFile("checkpoint", 500);
    runtime.await(replica.writeCheckpoint());

    saveInserts(runtime, replica, 1);
    disk.holdFile("checkpoint", Integer.MAX_VALUE);
    assertFails(
        StorageException.Code.IO_ERROR,
        "virus scanner",
        () -> runtime.await(replica.writeCheckpoint()));
    saveInserts(runtime, replica, 1);
    disk.holdFile("checkpoint", 0);
    runtime.await(replica.writeCheckpoint());

    assertVerifies(disk);
  }

  @ParameterizedTest
  @EnumSource(NameCommit.class)
  void scannerThatHoldsNewFilesDelaysNoDirectorySync(NameCommit nameCommit) throws IOException {
    disk.emulateWindows(nameCommit);
    AtomicLong sleptNanos = new AtomicLong();
    List<String> heldNames = new ArrayList<>();
    Disk scanned =
        new ForwardingDisk(disk) {
          @Override
          public DiskFile openFile(String name, boolean isWritable) throws IOException {
            if (isWritable && heldNames.contains(name)) {
              throw new FileSystemException(name, null, "ERROR_SHARING_VIOLATION");
            }
            return super.openFile(name, isWritable);
          }
        };
    Disk windows = new WindowsDisk(scanned, sleptNanos::addAndGet);
    try (DiskFile file = windows.createFile("synced")) {
      file.sync();
    }
    windows.createFile("unsynced").close();
    windows.createFile("temporary").close();
    windows.renameFile("temporary", "renamed");
    heldNames.addAll(windows.listFiles());

    windows.syncDirectory();

    assertThat(sleptNanos).hasValue(0);
    assertThat(discardUnsyncedNames().listFiles()).hasSize(3).isEqualTo(heldNames);
  }

  @Test
  void logIsFlushedThroughAnotherHandleThanItIsWrittenThrough() {
    Fixtures.create(runtime, disk, Fixtures.createManual(2, 2));
    List<String> flushedWriters = new ArrayList<>();
    Disk recording =
        new ForwardingDisk(disk.mount()) {
          @Override
          public DiskFile createFile(String name) throws IOException {
            return new ForwardingFile(super.createFile(name)) {
              @Override
              public void sync() throws IOException {
                flushedWriters.add(name);
                super.sync();
              }
            };
          }
        };
    Replica replica = new DataDirectory(recording).open(runtime.createEnvironment());
    saveInserts(runtime, replica, 1);
    runtime.await(replica.writeCheckpoint());

    saveInserts(runtime, replica, 1);

    assertThat(flushedWriters).isNotEmpty().noneMatch(name -> name.endsWith(".wal"));
  }

  @Test
  void existingDirectoryAndItsFilesBecomeOwnerOnly() throws IOException {
    try (FileSystem system = Jimfs.newFileSystem(NTFS)) {
      Path directory = Files.createDirectory(system.getPath("C:\\keel"));
      Path manifest = Files.createFile(directory.resolve("manifest"));

      Disk.forDirectory(directory).tryLock(false).close();

      for (Path path : List.of(directory, manifest)) {
        assertThat(Files.getFileAttributeView(path, AclFileAttributeView.class).getAcl())
            .extracting(AclEntry::principal)
            .containsExactly(Files.getOwner(path));
      }
    }
  }

  @Test
  void fullDiskIsRecognizedWhateverItsMessage() throws IOException {
    try (FileSystem system = Jimfs.newFileSystem(NTFS)) {
      DataDirectory directory =
          new DataDirectory(Files.createDirectory(system.getPath("C:\\keel")));

      assertFails(
          StorageException.Code.DISK_FULL,
          "Free some space",
          () -> directory.writeSideFile("peers", new byte[2 << 20]));
    }
  }

  private MemoryDisk discardUnsyncedNames() {
    return disk.copyAfterKill().copyAfterPowerLoss(runtime.random);
  }
}
