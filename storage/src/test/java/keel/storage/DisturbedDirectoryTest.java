package keel.storage;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Operation;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.directory.DataDirectory;
import keel.storage.file.FileNames;
import keel.storage.file.RepairRequest;
import keel.storage.repair.Repair;
import org.junit.jupiter.api.Test;

/** Other programs copy, replace and delete the files of a data directory. */
class DisturbedDirectoryTest {
  private TestRuntime runtime = new TestRuntime(1);
  private final Map<String, EditReceipt> acknowledged = new LinkedHashMap<>();

  @Test
  void editsSurviveTheReplacementOfEveryFileByAnEarlierCopy() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      MemoryDisk disk = beginSeed(seed);
      Replica replica = createAndOpen(runtime, disk);
      editRandomly(replica);
      MemoryDisk copy = disk.copyAfterKill();
      editRandomly(replica);

      copyFiles(copy, disk, _ -> true);
      if (seed % 3 == 0) {
        editRandomly(replica);
      } else if (seed % 3 == 1) {
        replica.runMaintenance();
      } else {
        runtime.await(replica.close());
      }
      runtime.runAllTasks();

      assertKeepsAcknowledgedEdits(disk.copyAfterKill());
    }
  }

  @Test
  void saveIsRefusedOnceTheDirectoryIsGone() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Replica replica = createAndOpen(runtime, disk);
    for (String name : disk.listFiles()) {
      disk.deleteFile(name);
    }

    assertFails(
        StorageException.Code.FAILED,
        "start the peer on the new location",
        () -> editRandomly(replica));
  }

  @Test
  void unreadableLogDuringASyncRequestsARepair() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Replica replica = createAndOpen(runtime, disk);
    for (int index = 0; index < 100; index++) {
      String text = "edit " + index;
      acknowledged.put(text, runtime.await(submitInsert(replica, text, null)));
    }
    MemoryDisk copy = disk.copyAfterKill();
    var save = submitInsert(replica, "second", null);
    String logName = FileNames.listNumbered(disk, FileNames.Kind.LOG).getLast().toString();
    disk.makeUnreadable(logName, 0);
    disk.copyFileFrom(copy, logName);

    assertFails(StorageException.Code.CORRUPT, "is unreadable", () -> runtime.await(save));

    assertThat(RepairRequest.exists(disk)).isTrue();
    assertKeepsAcknowledgedEdits(disk.copyAfterKill());
  }

  @Test
  void oldCopyOverAStoppedPeerLosesNoEdit() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      MemoryDisk disk = runSession(createDirectory(seed));
      MemoryDisk copy = seed % 2 == 0 ? disk.copyAfterKill() : createBackup(disk);
      disk = runSession(runSession(disk));

      copyFiles(copy, disk, _ -> true);

      assertThat(new DataDirectory(disk).verify().problems())
          .singleElement()
          .asString()
          .contains("two copies");
      assertKeepsAcknowledgedEdits(disk);
    }
  }

  @Test
  void copyOfARunningPeerOverThatKilledRunLosesNoEdit() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      MemoryDisk running = createDirectory(seed);
      Replica replica = open(runtime, running);
      editRandomly(replica);
      MemoryDisk copy = running.copyAfterKill();
      editRandomly(replica);
      MemoryDisk disk = running.copyAfterKill();

      copyFiles(copy, disk, _ -> true);

      assertFails(
          StorageException.Code.CORRUPT,
          "start the peer",
          () -> new DataDirectory(disk).openReadOnly());
      assertFails(StorageException.Code.CORRUPT, "start the peer", () -> createBackup(disk));
      assertKeepsAcknowledgedEdits(disk);
    }
  }

  @Test
  void saveWhoseFilesAreReplacedBeforeItsSyncReachesTheMirror() throws IOException {
    MemoryDisk running = createDirectory(1);
    MemoryDisk copy = running.copyAfterKill();
    Replica replica = open(runtime, running);
    acknowledged.put("first", runtime.await(submitInsert(replica, "first", null)));
    var save = submitInsert(replica, "second", null);
    copyFiles(running, running, _ -> true);
    acknowledged.put("second", runtime.await(save));
    MemoryDisk disk = running.copyAfterKill();

    copyFiles(copy, disk, _ -> true);

    assertKeepsAcknowledgedEdits(disk);
  }

  @Test
  void startOnAFullDiskShowsTheEditsOfBothCopiesOrIsRefused() throws IOException {
    MemoryDisk merged = mergeDivergedCopies(0);
    for (int freeBytes = 0; freeBytes < 1000; freeBytes += 100) {
      MemoryDisk disk = merged.copyAfterKill();
      new Repair(disk).repairFiles();
      disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
      try {
        Replica replica = open(runtime, disk);
        assertThat(acknowledged.values())
            .allMatch(receipt -> replica.getDocument().getVersion().contains(receipt.edit()));
      } catch (StorageException e) {
        assertThat(e).hasMessageContaining("free some space");
      }
      runtime.runAllTasks();
      assertKeepsAcknowledgedEdits(disk.copyAfterKill());
    }
  }

  @Test
  void deletedCheckpointIsRestoredFromItsCopy() throws IOException {
    MemoryDisk disk = runSession(createDirectory(1));

    disk.deleteFile(FileNames.CHECKPOINT);

    assertKeepsAcknowledgedEdits(disk);
    assertThat(new DataDirectory(disk).readRepairNotes())
        .singleElement()
        .asString()
        .matches("checkpoint is missing; restored from .*\\.checkpoint");
  }

  @Test
  void scrubOfAnyPeerListsARepeatedRequestOnce() {
    MemoryDisk disk = createDirectory(1);
    Replica colleague = open(runtime, createBackup(disk));
    for (int attempt = 0; attempt < 2; attempt++) {
      Replica copy = open(runtime, disk.copyAfterKill());
      EditReceipt receipt = runtime.await(submitInsert(copy, "Open", "key"));
      colleague.appendRemoteEdits(List.of(runtime.await(copy.findEdit(receipt.edit()))));
    }

    runtime.await(colleague.scrubFiles());
    long digest = colleague.getSendableVersion().getDigest();
    runtime.await(colleague.scrubFiles());

    assertThat(colleague.getDocument().listConflicts())
        .extracting(Conflict::kind)
        .containsExactly(Conflict.Kind.REPEATED_REQUEST);
    assertThat(colleague.getSendableVersion().getDigest()).isEqualTo(digest);
  }

  @Test
  void oldCopyLosesNoEditIfTheCopyOfTheLatestCheckpointIsDamaged() throws IOException {
    MemoryDisk disk = createDirectory(1);
    MemoryDisk copy = disk.copyAfterKill();
    Replica replica = open(runtime, disk);
    editRandomly(replica);
    runtime.await(replica.writeCheckpoint());
    runtime.await(replica.close());
    disk.flipBit(
        FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY).getFirst().toString(), 0);

    copyFiles(copy, disk, _ -> true);

    assertKeepsAcknowledgedEdits(disk);
  }

  @Test
  void copiesThatAreMergedFileByFileKeepTheEditsOfBoth() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      assertKeepsAcknowledgedEdits(mergeDivergedCopies(seed));
    }
  }

  @Test
  void mergeOfCopiesSurvivesACrashAtEachStep() throws IOException {
    for (int seed = 0; seed < 4; seed++) {
      MemoryDisk merged = new MemoryDisk();
      copyFiles(mergeDivergedCopies(seed), merged, _ -> true);
      boolean hasCrashed = true;
      for (int stepCount = 0; hasCrashed; stepCount++) {
        MemoryDisk disk = merged.copyAfterKill();
        disk.crashAfterSteps(stepCount);
        try {
          new DataDirectory(disk).openOrRepair(runtime.createEnvironment());
        } catch (StorageException e) {
          assertThat(disk.hasCrashed()).as("%s", e).isTrue();
        }
        runtime.runAllTasks();
        hasCrashed = disk.hasCrashed();
        assertKeepsAcknowledgedEdits(disk.copyAfterPowerLoss(runtime.random));
      }
    }
  }

  @Test
  void logOfAnInterruptedCopyWaitsForItsPredecessors() throws IOException {
    assertInterruptedCopyKeepsCausalOrder(false);
  }

  @Test
  void archiveFileOfAnInterruptedCopyWaitsForItsPredecessors() throws IOException {
    assertInterruptedCopyKeepsCausalOrder(true);
  }

  /** Copies only the files of the second of two edits, which two runs have made. */
  private void assertInterruptedCopyKeepsCausalOrder(boolean isArchived) throws IOException {
    MemoryDisk target = createDirectory(1);
    MemoryDisk source = target.copyAfterKill();
    Replica first = open(runtime, source);
    EditReceipt cause = runtime.await(submitInsert(first, "cause", null));
    runtime.await(first.writeCheckpoint());
    runtime.await(first.close());
    Replica second = open(runtime, source);
    EditReceipt effect =
        Fixtures.save(
            runtime, second, new Operation.Relabel(Fixtures.getChapter(second, 1), "effect"));
    if (isArchived) {
      runtime.await(second.writeCheckpoint());
    }

    copyFiles(source, target, name -> name.startsWith("00000002-0."));

    Version shown =
        new DataDirectory(target)
            .openOrRepair(runtime.createEnvironment())
            .replica()
            .getSendableVersion();
    assertThat(shown.contains(effect.edit())).isEqualTo(shown.contains(cause.edit()));
  }

  private MemoryDisk beginSeed(int seed) {
    runtime = new TestRuntime(seed);
    acknowledged.clear();
    return new MemoryDisk();
  }

  private MemoryDisk createDirectory(int seed) {
    MemoryDisk disk = beginSeed(seed);
    Fixtures.create(runtime, disk, Fixtures.createManual(2, 2));
    return disk;
  }

  private MemoryDisk mergeDivergedCopies(int seed) throws IOException {
    MemoryDisk original = runSession(createDirectory(seed));
    MemoryDisk first = runSession(original.copyAfterKill());
    MemoryDisk second = runSession(original.copyAfterKill());
    copyFiles(
        second, first, name -> !first.listFiles().contains(name) || runtime.random.nextBoolean());
    return first;
  }

  /** Starts a peer, edits, and stops or kills it. */
  private MemoryDisk runSession(MemoryDisk disk) {
    Replica replica = open(runtime, disk);
    editRandomly(replica);
    if (runtime.random.nextBoolean()) {
      runtime.await(replica.close());
    }
    runtime.runAllTasks();
    return disk.copyAfterKill();
  }

  /** Sometimes writes enough checkpoints for a merge of archive files. */
  private void editRandomly(Replica replica) {
    for (int count = runtime.random.nextInt(8) == 0 ? 60 : runtime.random.nextInt(1, 5);
        count > 0;
        count--) {
      String text = "step " + acknowledged.size();
      acknowledged.put(text, runtime.await(submitInsert(replica, text, text)));
      if (runtime.random.nextInt(3) == 0) {
        runtime.await(replica.writeCheckpoint());
      }
    }
    runtime.runAllTasks();
  }

  private void assertKeepsAcknowledgedEdits(MemoryDisk disk) {
    Replica replica = new DataDirectory(disk).openOrRepair(runtime.createEnvironment()).replica();
    acknowledged.forEach(
        (text, receipt) -> {
          assertThat(replica.getDocument().getNode(receipt.created().getFirst()).text())
              .isEqualTo(text);
          assertThat(runtime.await(replica.findEdit(receipt.edit()))).as(text).isNotNull();
        });
    runtime.runAllTasks();
    runtime.await(replica.close());
    assertVerifies(createBackup(disk));
  }

  private static MemoryDisk createBackup(MemoryDisk disk) {
    MemoryDisk backup = new MemoryDisk();
    new DataDirectory(disk).copyTo(new DataDirectory(backup), List.of());
    return backup;
  }

  private static void copyFiles(MemoryDisk source, MemoryDisk target, Predicate<String> isCopied)
      throws IOException {
    for (String name : source.listFiles()) {
      if (isCopied.test(name)) {
        target.copyFileFrom(source, name);
      }
    }
  }
}
