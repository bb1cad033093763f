package keel.storage.table;

import static keel.storage.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import keel.core.NodeRecord;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.LocalDisk;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockReaderTest {
  private static final int RECORD_COUNT = 20_000;

  @TempDir Path directory;
  private Disk disk;
  private RecordTable table;

  @BeforeEach
  void writeTable() throws IOException {
    disk = new LocalDisk(directory);
    try (TableWriter writer = new TableWriter(disk, FileNames.Kind.LIVE, 1)) {
      for (int index = 1; index <= RECORD_COUNT; index++) {
        writer.addRecords(List.of(new NodeRecord(2L * index, createBytes(index))));
      }
      table = writer.finish().getFirst();
    }
  }

  @Test
  void findsRecordsWithinTheQuotaBeyondItAndAfterDeletion() throws IOException {
    table.limitResidentPages();
    assertAllRecords();
    table.limitResidentPages();
    table.limitResidentPages();
    table.closeDescriptor();
    disk.deleteFile(table.getName());
    table.limitResidentPages();
    assertAllRecords();
  }

  @Test
  void leavesBusyIntervalsToTheMapping() {
    BlockReader reader = table.reader;
    assertThat(reader.admitLookup()).isTrue();
    assertAllRecords();
    assertThat(reader.admitLookup()).isFalse();
    assertThat(reader.startInterval()).isFalse();
    assertThat(reader.admitLookup()).isFalse();
    assertThat(reader.startInterval()).isTrue();
    assertThat(reader.admitLookup()).isTrue();
    reader.closeDescriptor();
  }

  /** A mapped page beyond the end of its file raises SIGBUS, as an unreadable one does. */
  @Test
  void reportsUnreadablePageAlsoInABusyInterval() throws IOException {
    assertAllRecords();
    table.limitResidentPages();
    table.expireChecks();
    try (DiskFile file = disk.openFile(table.getName(), true)) {
      file.truncate(0);
    }

    assertFails(StorageException.Code.CORRUPT, table.getName(), () -> table.findRecord(2));
    assertFails(
        StorageException.Code.CORRUPT, table.getName(), () -> table.scanRecords().advance());
    table.closeDescriptor();
  }

  @Test
  void reportsDamagedBlock() throws IOException {
    table.limitResidentPages();
    try (DiskFile file = disk.openFile(table.getName(), true)) {
      file.write(table.file.getOffset(1) - 1, new byte[] {1}, 1);
    }
    assertFails(StorageException.Code.CORRUPT, "block 0", () -> table.findRecord(2));
    table.closeDescriptor();
  }

  private void assertAllRecords() {
    for (int index = 1; index <= RECORD_COUNT; index++) {
      assertThat(table.findRecord(2L * index)).isEqualTo(createBytes(index));
      assertThat(table.findRecord(2L * index + 1)).isNull();
    }
  }

  /** Every thousandth record is larger than the reader's buffer. */
  private static byte[] createBytes(int index) {
    return ByteBuffer.allocate(index % 1000 == 0 ? 20_000 : 60).putInt(index).array();
  }
}
