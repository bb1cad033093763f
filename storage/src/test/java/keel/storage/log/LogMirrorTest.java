package keel.storage.log;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException.Code;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogMirrorTest {
  private static final String LOG = "00000001-0.wal";

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void flippedBitAtAnyOffsetOfTheLogLosesNoEditOrReply() throws IOException {
    EditReceipt receipt = runtime.await(submitInsert(replica, "unsent", "key"));
    saveInserts(runtime, replica, 2);
    for (int offset = 0; offset < getMirroredByteCount(disk); offset++) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.flipBit(LOG, offset * 8L + runtime.random.nextInt(8));
      Replica restored = assertRestored(damaged);
      assertThat(runtime.await(submitInsert(restored, "unsent", "key"))).isEqualTo(receipt);
    }
  }

  @Test
  void zeroedTailIsRestoredAfterAPowerLoss() throws IOException {
    saveInserts(runtime, replica, 3);
    for (int offset = 0; offset < getMirroredByteCount(disk) - LogFormat.FRAME_BYTES; offset += 7) {
      MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
      try (DiskFile file = damaged.openFile(LOG, true)) {
        byte[] zeros = new byte[(int) file.getSize() - offset];
        file.write(offset, zeros, zeros.length);
      }
      assertRestored(damaged);
    }
  }

  @Test
  void missingLogIsRestored() throws IOException {
    saveInserts(runtime, replica, 3);
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.deleteFile(LOG);
    assertRestored(damaged);
  }

  @Test
  void copiesThatAreDamagedInDifferentRecordsCompleteEachOther() throws IOException {
    saveInserts(runtime, replica, 3);
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.flipBit(getMirrorName(damaged), 30 * 8);
    damaged.flipBit(LOG, (getMirroredByteCount(disk) - 5) * 8L);
    assertRestored(damaged);
  }

  @Test
  void startRewritesADamagedOrMissingMirror() throws IOException {
    saveInserts(runtime, replica, 3);
    for (boolean isMissing : List.of(false, true)) {
      MemoryDisk first = disk.copyAfterKill();
      first.flipBit(getMirrorName(first), 30 * 8);
      if (isMissing) {
        first.deleteFile(getMirrorName(first));
      }
      assertThat(open(runtime, first).getRepairStatus().notes()).isEmpty();
      MemoryDisk second = first.copyAfterPowerLoss(runtime.random);
      second.flipBit(LOG, 30 * 8);
      assertRestored(second);
    }
  }

  @Test
  void mirrorHoldsNoRecordBeforeItsSync() throws IOException {
    saveInserts(runtime, replica, 1);
    int byteCount = getMirroredByteCount(disk);
    disk.setSyncFailing(true);
    var save = submitInsert(replica, "never durable", null);
    runtime.runAllTasks();
    assertThat(save).isCompletedExceptionally();
    assertThat(getMirroredByteCount(disk)).isEqualTo(byteCount);
  }

  @Test
  void mirrorIsDeletedWithItsLog() throws IOException {
    saveInserts(runtime, replica, 1);
    String mirror = getMirrorName(disk);
    runtime.await(replica.writeCheckpoint());
    assertThat(disk.listFiles()).doesNotContain(LOG, mirror);
  }

  @Test
  void fullDiskAcknowledgesOnlyEditsThatTheMirrorHolds() throws IOException {
    saveInserts(runtime, replica, 6);
    disk.setCapacityBytes(disk.getUsedBytes());
    Fixtures.assertFails(Code.DISK_FULL, "full", () -> saveInserts(runtime, replica, 10_000));

    MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
    damaged.deleteFile(LOG);
    assertRestored(damaged);
  }

  @Test
  void refusedEditTakesNoSpace() {
    saveInserts(runtime, replica, 1);
    long usedBytes = disk.getUsedBytes();
    disk.setCapacityBytes(usedBytes + 300_000);
    for (int length : List.of(200_000, 400_000)) {
      Fixtures.assertFails(
          Code.DISK_FULL,
          "full",
          () -> runtime.await(submitInsert(replica, "x".repeat(length), null)));
      assertThat(disk.getUsedBytes()).isEqualTo(usedBytes);
    }
  }

  @Test
  void remoteEditThatFillsTheDiskDoesNotFailAnEarlierSave() throws IOException {
    List<Edit> remoteEdits = createLargeRemoteEdit();
    saveInserts(runtime, replica, 1);
    disk.setCapacityBytes(disk.getUsedBytes() + 150_000);

    // The second save still waits for its sync when the remote edit fills the disk.
    var _ = submitInsert(replica, "first", null);
    var save = submitInsert(replica, "second", null);
    Fixtures.assertFails(Code.DISK_FULL, "full", () -> replica.appendRemoteEdits(remoteEdits));
    EditReceipt receipt = runtime.await(save);

    MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
    damaged.deleteFile(LOG);
    assertThat(open(runtime, damaged).getDocument().getVersion().contains(receipt.edit())).isTrue();
  }

  @Test
  void remoteEditIsInTheMirrorOnceItIsDurable() throws IOException {
    List<Edit> remoteEdits = createLargeRemoteEdit();
    Id edit = remoteEdits.getLast().getId();
    replica.appendRemoteEdits(remoteEdits);
    runtime.await(replica.flush());

    MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
    damaged.deleteFile(LOG);
    assertThat(open(runtime, damaged).getDocument().getVersion().contains(edit)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80_000, 150_000})
  void saveAfterAnUnsyncedEarlierLogIsMirroredOrRefused(int freeBytes) throws IOException {
    replica.appendRemoteEdits(createLargeRemoteEdit());
    var _ = replica.writeCheckpoint();
    assertThat(disk.listFiles()).contains("00000002-0.wal");
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);

    Fixtures.assertFails(Code.DISK_FULL, "full", () -> saveInserts(runtime, replica, 10_000));
    runtime.await(replica.flush());

    MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
    damaged.setCapacityBytes(Long.MAX_VALUE);
    for (String name : damaged.listFiles()) {
      if (name.endsWith(".wal")) {
        damaged.deleteFile(name);
      }
    }
    assertThat(Fixtures.dump(open(runtime, damaged).getDocument()))
        .isEqualTo(Fixtures.dump(replica.getDocument()));
    runtime.runAllTasks();
    disk.setCapacityBytes(Long.MAX_VALUE);
    saveInserts(runtime, replica, 1);
  }

  private List<Edit> createLargeRemoteEdit() {
    Replica colleague = Fixtures.join(runtime, replica, new MemoryDisk());
    runtime.await(submitInsert(colleague, "x".repeat(110_000), null));
    return Fixtures.readMissing(runtime, colleague, replica.getSendableVersion());
  }

  @Test
  void saveWhileACopierHoldsTheMirrorSurvivesThatCopy() throws IOException {
    saveInserts(runtime, replica, 1);
    MemoryDisk copy = disk.copyAfterKill();
    disk.holdFile(getMirrorName(disk), Integer.MAX_VALUE);
    saveInserts(runtime, replica, 1);
    MemoryDisk overwritten = disk.copyAfterKill();
    for (String name : copy.listFiles()) {
      overwritten.copyFileFrom(copy, name);
    }
    Replica restarted =
        new DataDirectory(overwritten).openOrRepair(runtime.createEnvironment()).replica();
    assertThat(dump(restarted.getDocument())).isEqualTo(dump(replica.getDocument()));
  }

  private static String getMirrorName(MemoryDisk target) throws IOException {
    return LogMirror.listNames(target, 1).getFirst();
  }

  private Replica assertRestored(MemoryDisk damaged) {
    Replica restored = open(runtime, damaged);
    assertThat(dump(restored.getDocument())).isEqualTo(dump(replica.getDocument()));
    assertThat(restored.getRepairStatus().notes())
        .singleElement()
        .asString()
        .contains(LOG, "restored from 00000001-0.", ".mirror");
    assertVerifies(damaged);
    return restored;
  }

  private static int getMirroredByteCount(MemoryDisk target) throws IOException {
    String name = getMirrorName(target);
    return (int)
        LogContent.parse(
                DiskFiles.readFile(target, name), LogMirror.getFormat(FileNames.parse(name), 0))
            .endOffset();
  }
}
