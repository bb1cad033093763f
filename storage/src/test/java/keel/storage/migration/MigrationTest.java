package keel.storage.migration;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.openDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import keel.core.document.Document;
import keel.simulateddisk.MemoryDisk;
import keel.simulateddisk.MemoryDisk.NameCommit;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.disk.Disk;
import keel.storage.disk.LocalDisk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.RepairRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Faults during the migration of released data. UpgradeTest compares the result with the release.
 */
class MigrationTest {
  private final TestRuntime runtime = new TestRuntime(1);

  @ParameterizedTest
  @CsvSource({
    "format-1/workstation,",
    "format-1/laptop, DIRECTORY_SYNC",
    "format-1/laptop, FILE_SYNC",
    "format-2/laptop,",
    "format-3/laptop,",
    "format-4/laptop,"
  })
  void survivesACrashAtEachStep(String name, NameCommit windowsCommit) throws IOException {
    MemoryDisk released = loadFixture(name);
    if (windowsCommit != null) {
      released.emulateWindows(windowsCommit);
    }
    Document expected = openOrRepair(released.copyAfterKill());
    boolean hasCrashed = true;
    for (int stepCount = 0; hasCrashed; stepCount++) {
      MemoryDisk disk = released.copyAfterKill();
      disk.crashAfterSteps(stepCount);
      try {
        openOrRepair(disk);
      } catch (StorageException e) {
        assertThat(disk.hasCrashed()).as("%s", e).isTrue();
      }
      hasCrashed = disk.hasCrashed();
      for (MemoryDisk restarted :
          List.of(disk.copyAfterKill(), disk.copyAfterPowerLoss(runtime.random))) {
        assertOpensAs(expected, restarted);
        assertThat(openDirectory(restarted).readRepairNotes()).isEmpty();
      }
    }
  }

  @Test
  void damagedFileOfTheReleaseIsRepaired() throws IOException {
    MemoryDisk released = loadFixture("format-1/workstation");
    Document expected = openOrRepair(released.copyAfterKill());
    for (String name : released.listFiles().stream().filter(FileNames::isReserved).toList()) {
      for (int offset : List.of(7, 20)) {
        MemoryDisk damaged = released.copyAfterKill();
        damaged.flipBit(name, offset * 8L);
        RepairRequest.create(damaged);
        assertOpensAs(expected, damaged);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"format-1/tablet", "format-2/tablet", "format-3/tablet", "format-4/tablet"})
  void fullDiskLeavesEveryFileConvertedOrNone(String name) throws IOException {
    MemoryDisk released = loadFixture(name);
    int failureCount = 0;
    for (int freeBytes = 0; freeBytes <= 32_768; freeBytes += 4096) {
      MemoryDisk disk = released.copyAfterKill();
      disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
      try {
        Migration.migrateFiles(disk);
      } catch (IOException e) {
        failureCount++;
        assertThat(disk.listFiles()).hasSameElementsAs(released.listFiles());
        for (String file : released.listFiles()) {
          assertThat(DiskFiles.readFile(disk, file))
              .as(file)
              .isEqualTo(DiskFiles.readFile(released, file));
        }
        continue;
      }
      assertThat(DiskFiles.readFile(disk, FileNames.MANIFEST))
          .startsWith(FileFormat.MANIFEST.encodeHeader());
    }
    assertThat(failureCount).isBetween(1, 8);
  }

  @ParameterizedTest
  @CsvSource({"format-1/tablet", "format-2/tablet", "format-3/tablet", "format-4/tablet"})
  void manifestWithOnlyItsFirstCopyIsConverted(String name) throws IOException {
    MemoryDisk disk = loadFixture(name);
    Document expected = openOrRepair(disk.copyAfterKill());
    byte[] manifest = DiskFiles.readFile(disk, FileNames.MANIFEST);
    DiskFiles.replaceFile(
        disk, FileNames.MANIFEST, Arrays.copyOf(manifest, manifest.length / 2 + 3));
    assertOpensAs(expected, disk);
  }

  @Test
  void manifestOfABackupKeepsTheEditsOfAFormatOneLog() throws IOException {
    MemoryDisk disk = loadFixture("format-1/workstation");
    Document expected = openOrRepair(disk.copyAfterKill());
    byte[] manifest = DiskFiles.readFile(loadFixture("format-1/backup"), FileNames.MANIFEST);
    DiskFiles.replaceFile(disk, FileNames.MANIFEST, manifest);
    assertOpensAs(expected, disk);
  }

  @Test
  void olderFormatIsNotCalledCorrupt() throws IOException {
    MemoryDisk released = loadFixture("format-1/tablet");
    assertFails(StorageException.Code.TOO_OLD, "migrates it", () -> ManifestFile.read(released));
    assertVerifies(released);
  }

  private void assertOpensAs(Document expected, MemoryDisk disk) {
    Document actual = openOrRepair(disk);
    assertThat(dump(actual)).isEqualTo(dump(expected));
    assertThat(actual.getTreeHash()).isEqualTo(expected.getTreeHash());
    assertVerifies(disk);
  }

  private Document openOrRepair(MemoryDisk disk) {
    return openDirectory(disk).openOrRepair(runtime.createEnvironment()).replica().getDocument();
  }

  private static MemoryDisk loadFixture(String name) throws IOException {
    Disk source = new LocalDisk(Path.of("../testkit/fixtures", name));
    MemoryDisk disk = new MemoryDisk();
    for (String file : source.listFiles()) {
      DiskFiles.writeFile(disk, file, DiskFiles.readFile(source, file));
    }
    disk.syncDirectory();
    return disk;
  }
}
