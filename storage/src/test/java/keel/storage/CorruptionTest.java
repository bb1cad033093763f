package keel.storage;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.StorageException.Code;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import org.junit.jupiter.api.Test;

class CorruptionTest {
  private static final String FIRST_LOG = FileNames.format(FileNames.Kind.LOG, 1);

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void namesFileForFlippedBitInAnyImmutableByte() throws IOException {
    save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
    runtime.await(submitInsert(replica, "a", "key"));
    runtime.await(replica.writeCheckpoint());
    assertVerifies(disk);
    assertThat(String.join(" ", disk.listFiles()))
        .contains(".live", ".memory", ".replies", ".edits", ".wal");
    for (String name : Fixtures.listUsedFiles(disk)) {
      int size = DiskFiles.readFile(disk, name).length;
      for (int offset = 0; offset < size; offset++) {
        long bitIndex = offset * 8L + runtime.random.nextInt(8);
        disk.flipBit(name, bitIndex);
        if (name.equals("manifest")) {
          assertFails(Code.CORRUPT, name, () -> new DataDirectory(disk).verify());
        } else {
          assertThat(new DataDirectory(disk).verify().problems())
              .as("%s at offset %d", name, offset)
              .anyMatch(problem -> problem.contains(name));
        }
        disk.flipBit(name, bitIndex);
      }
    }
  }

  @Test
  void refusesToCutAcknowledgedRecordEvenIfItIsLast() throws IOException {
    saveInserts(runtime, replica, 3);
    LogFormat format = new LogFormat(replica.getManifest().deviceId(), 1);
    long end = LogContent.read(disk, format).endOffset() - LogFormat.MARKER_BYTES;
    for (int offset = 0; offset < end; offset++) {
      MemoryDisk damaged = copyWithoutMirror();
      damaged.flipBit(format.getFileName(), offset * 8L + runtime.random.nextInt(8));
      assertFails(Code.CORRUPT, format.getFileName(), () -> open(runtime, damaged));
    }
  }

  @Test
  void cutsTornRecordAndEverythingAfterIt() throws IOException {
    saveInserts(runtime, replica, 1);
    List<String> expected = dump(replica.getDocument());
    LogFormat format = new LogFormat(replica.getManifest().deviceId(), 1);
    long durableEnd = LogContent.read(disk, format).endOffset();
    var _ = submitInsert(replica, "torn", null);
    var _ = submitInsert(replica, "intact, but after the torn record", null);
    MemoryDisk torn = disk.copyAfterKill();
    torn.flipBit(format.getFileName(), (durableEnd + 20) * 8);

    assertThat(dump(open(runtime, torn).getDocument())).isEqualTo(expected);
    assertThat(DiskFiles.readFile(torn, format.getFileName())).hasSize((int) durableEnd);
  }

  @Test
  void quarantinesDamagedSaveWhoseMarkerIsLost() throws IOException {
    long start = readLogEnd();
    saveInserts(runtime, replica, 1);
    long end = readLogEnd() - LogFormat.MARKER_BYTES;
    for (long offset = start; offset < end; offset++) {
      MemoryDisk damaged = copyWithoutLastMarker();
      damaged.flipBit(FIRST_LOG, offset * 8 + runtime.random.nextInt(8));
      byte[] expected = DiskFiles.readFile(damaged, FIRST_LOG);

      assertThat(open(runtime, damaged).getRepairStatus().notes())
          .singleElement()
          .asString()
          .contains("offset " + start, "damaged-1-" + FIRST_LOG);
      assertThat(DiskFiles.readFile(damaged, "damaged-1-" + FIRST_LOG)).isEqualTo(expected);
    }
  }

  @Test
  void recoversSaveThatFollowsDamagedMarker() throws IOException {
    saveInserts(runtime, replica, 1);
    long markerEnd = readLogEnd();
    saveInserts(runtime, replica, 1);
    for (long offset = markerEnd - LogFormat.MARKER_BYTES; offset < markerEnd; offset++) {
      MemoryDisk damaged = copyWithoutLastMarker();
      damaged.flipBit(FIRST_LOG, offset * 8 + runtime.random.nextInt(8));

      Replica recovered = open(runtime, damaged);
      assertThat(dump(recovered.getDocument())).isEqualTo(dump(replica.getDocument()));
      assertThat(recovered.getRepairStatus().notes())
          .singleElement()
          .asString()
          .contains("without loss");
      assertVerifies(damaged.copyAfterPowerLoss(runtime.random));
    }
  }

  @Test
  void writesNoNoteForZeroFilledTail() throws IOException {
    saveInserts(runtime, replica, 2);
    assertThat(open(runtime, copyWithoutLastMarker()).getRepairStatus().notes()).isEmpty();
  }

  private long readLogEnd() throws IOException {
    return LogContent.read(disk, new LogFormat(replica.getManifest().deviceId(), 1)).endOffset();
  }

  /** Models a power loss before the first sync of the mirror. */
  private MemoryDisk copyWithoutMirror() throws IOException {
    MemoryDisk copy = disk.copyAfterKill();
    LogMirror.deleteFiles(copy, 1);
    return copy;
  }

  private MemoryDisk copyWithoutLastMarker() throws IOException {
    MemoryDisk copy = copyWithoutMirror();
    try (DiskFile file = copy.openFile(FIRST_LOG, true)) {
      byte[] zeros = new byte[LogFormat.MARKER_BYTES];
      file.write(readLogEnd() - zeros.length, zeros, zeros.length);
    }
    return copy;
  }

  @Test
  void reportsEachMissingFile() throws IOException {
    saveInserts(runtime, replica, 2);
    runtime.await(replica.writeCheckpoint());
    for (String name : Fixtures.listUsedFiles(disk)) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.deleteFile(name);
      if (name.equals("manifest")) {
        assertFails(
            Code.MANUAL_EXISTS,
            "no manifest",
            () -> Fixtures.create(runtime, damaged, createManual(1, 1)));
      } else if (name.endsWith(".composed") || name.endsWith(".spare")) {
        assertVerifies(damaged);
      } else {
        assertThat(new DataDirectory(damaged).verify().problems()).as(name).isNotEmpty();
      }
    }
  }

  @Test
  void distinguishesNewerVersionFromCorruption() throws IOException {
    MemoryDisk newer = disk.copyAfterKill();

    try (DiskFile file = newer.openFile("checkpoint", true)) {
      file.write(
          0, FileFormat.CHECKPOINT.encodeHeader(FileFormat.VERSION + 1), FileFormat.HEADER_BYTES);
    }
    assertFails(Code.TOO_NEW, "version " + (FileFormat.VERSION + 1), () -> open(runtime, newer));
  }
}
