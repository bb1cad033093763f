package keel.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import org.junit.jupiter.api.Test;

/** A verification reports every missing edit, and nothing else. */
class TruncatedBackupTest {
  private static final String LOG = "00000001-0.wal";

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = Fixtures.createAndOpen(runtime, disk);

  @Test
  void everyTruncationOfALogAndItsMirrorIsReported() throws IOException {
    Fixtures.saveInserts(runtime, replica, 3);
    MemoryDisk backup = new MemoryDisk();
    Fixtures.openDirectory(disk).copyTo(Fixtures.openDirectory(backup), List.of());
    Fixtures.assertVerifies(backup);
    int editEnd = DiskFiles.readFile(backup, LOG).length - LogFormat.MARKER_BYTES;

    for (int size = FileFormat.HEADER_BYTES; size < editEnd; size++) {
      MemoryDisk truncated = backup.copyAfterKill();
      for (String name : List.of(LOG, LogMirror.listNames(backup, 1).getFirst())) {
        try (DiskFile file = truncated.openFile(name, true)) {
          file.truncate(size);
        }
      }
      DataDirectory directory = Fixtures.openDirectory(truncated);

      assertThat(directory.verify().problems())
          .as("size=%d", size)
          .anyMatch(problem -> problem.contains("incomplete"));
      Fixtures.assertFails(StorageException.Code.CORRUPT, "incomplete", directory::openReadOnly);
      assertThat(Fixtures.open(runtime, truncated).getRepairStatus().notes())
          .anyMatch(note -> note.contains("incomplete"));
      Fixtures.assertVerifies(truncated);
    }
  }

  @Test
  void logOfAnEarlierReleaseIsComparedWithItsMirrorByRecords() throws IOException {
    Fixtures.saveInserts(runtime, replica, 1);
    MemoryDisk upgraded = disk.copyAfterKill();
    DataDirectory directory = Fixtures.openDirectory(upgraded);
    try (DiskFile log = upgraded.openFile(LOG, true)) {
      log.write(0, FileFormat.LOG.encodeHeader(FileFormat.VERSION - 1), FileFormat.HEADER_BYTES);
      assertThat(directory.verifyMirrors()).isEmpty();

      log.truncate(FileFormat.HEADER_BYTES);
      assertThat(directory.verify().problems())
          .anyMatch(problem -> problem.contains("lacks records of its mirror"));
    }
  }
}
