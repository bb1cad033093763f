package keel.storage.repair;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.readAll;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.RecordScan;
import keel.core.document.Document;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.OpenedManual;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.directory.CopyOptions;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.RepairRequest;
import keel.storage.table.MergingScan;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.table.TableWriter;
import org.junit.jupiter.api.Test;

class RepairTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void repairsAnyFileAloneAlsoIfEachStepCrashes() throws IOException {
    save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
    runtime.await(submitInsert(replica, "a", "key"));
    runtime.await(replica.writeCheckpoint());
    saveInserts(runtime, replica, 2);
    for (String name : Fixtures.listUsedFiles(disk)) {
      if (name.endsWith(".mirror")) {
        continue; // Each start rewrites it without a note; see LogMirrorTest.
      }
      int size = DiskFiles.readFile(disk, name).length;
      for (int offset : name.endsWith(".wal") ? List.of(1) : List.of(1, 14, size - 1)) {
        boolean hasCrashed = true;
        for (int stepCount = 0; hasCrashed; stepCount++) {
          MemoryDisk damaged = disk.copyAfterKill();
          damaged.flipBit(name, offset * 8L);
          RepairRequest.create(damaged);
          damaged.crashAfterSteps(stepCount);
          try {
            openOrRepair(damaged);
            runtime.runAllTasks();
          } catch (StorageException e) {
            assertThat(damaged.hasCrashed()).as("%s", e).isTrue();
          }
          hasCrashed = damaged.hasCrashed();
          MemoryDisk restarted = damaged.copyAfterPowerLoss(runtime.random);
          Replica repaired = openOrRepair(restarted);
          assertThat(dump(repaired.getDocument())).isEqualTo(dump(replica.getDocument()));
          assertThat(repaired.getRepairStatus().notes()).anyMatch(note -> note.contains(name));
          assertThat(restarted.listFiles()).contains("damaged-1-" + name);
          runtime.runAllTasks();
          assertVerifies(restarted);
        }
      }
    }
  }

  @Test
  void keysOfADamagedReplyTableAreRestoredFromTheArchive() throws IOException {
    EditReceipt receipt = runtime.await(submitInsert(replica, "a", "key"));
    runtime.await(replica.writeCheckpoint());
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.flipBit(
        FileNames.listNumbered(damaged, FileNames.Kind.REPLIES).getFirst().toString(), 8);

    assertThat(runtime.await(submitInsert(openOrRepair(damaged), "a", "key"))).isEqualTo(receipt);
  }

  @Test
  void unreadableSectorOfAnyFileIsRepaired() throws IOException {
    save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
    runtime.await(submitInsert(replica, "a", "key"));
    runtime.await(replica.writeCheckpoint());
    saveInserts(runtime, replica, 20);
    for (String name : Fixtures.listUsedFiles(disk)) {
      for (boolean isRunning : List.of(false, true)) {
        MemoryDisk damaged = disk.copyAfterKill();
        Replica running = isRunning && !name.endsWith(".mirror") ? openOrRepair(damaged) : null;
        damaged.makeUnreadable(name, 0);
        if (running != null) {
          var _ = running.scrubFiles();
          runtime.runAllTasks();
          assertThat(RepairRequest.exists(damaged)).as(name).isTrue();
          runtime.await(running.close());
        } else {
          RepairRequest.create(damaged);
        }

        assertThat(dump(openOrRepair(damaged).getDocument()))
            .as(name)
            .isEqualTo(dump(replica.getDocument()));
        runtime.runAllTasks();
        assertVerifies(damaged);
      }
    }
  }

  @Test
  void recordThatWasWrongBeforeItsChecksumIsRebuiltOrChangesTheTreeHash() throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    join(runtime, replica, joinerDisk);
    for (MemoryDisk original : List.of(disk, joinerDisk)) {
      MemoryDisk damaged = original.copyAfterKill();
      Checkpoint checkpoint = Checkpoint.read(damaged);
      try (TableWriter writer = new TableWriter(damaged, FileNames.Kind.LIVE, 0)) {
        for (RecordScan records = checkpoint.store().scanRecords(false); records.advance(); ) {
          records.bytes =
              new String(records.bytes, StandardCharsets.ISO_8859_1)
                  .replace("valve", "value")
                  .getBytes(StandardCharsets.ISO_8859_1);
          writer.addRecord(records);
        }
        new Checkpoint(
                new TableStore(checkpoint.store().header(), writer.finish(), List.of(), true),
                List.of(),
                checkpoint.firstLog(),
                checkpoint.gaps())
            .commit(damaged);
      }
      assertThat(new DataDirectory(damaged).verify().problems())
          .anyMatch(problem -> problem.contains("tree hash"));
      Replica scrubbed = openOrRepair(damaged);
      assertThatThrownBy(() -> runtime.await(scrubbed.scrubFiles()))
          .hasMessageContaining("tree hash");

      Document repaired = openOrRepair(damaged.copyAfterKill()).getDocument();

      boolean hasHistory = original.equals(disk);
      assertThat(dump(repaired).equals(dump(replica.getDocument()))).isEqualTo(hasHistory);
      assertThat(repaired.getTreeHash() == replica.getDocument().getTreeHash())
          .isEqualTo(hasHistory);
    }
  }

  @Test
  void damagedArchiveFileIsFetchedAgain() throws IOException {
    saveInserts(runtime, replica, 3);
    runtime.await(replica.writeCheckpoint());
    String name = FileNames.listNumbered(disk, FileNames.Kind.EDITS).getLast().toString();
    for (boolean isMissing : List.of(false, true)) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.deleteFile(name.replace(".edits", ".spare"));
      damaged.flipBit(name, 20 * 8);
      if (isMissing) {
        damaged.deleteFile(name);
      }
      RepairRequest.create(damaged);
      Replica repaired = openOrRepair(damaged);
      EditRange gap = repaired.listHistoryGaps().getFirst();
      runtime.await(
          repaired.appendHistory(readAll(runtime, replica.readEdits(gap.from(), gap.to()))));
      assertThat(repaired.hasHistory()).isTrue();
      assertVerifies(damaged);
    }
  }

  @Test
  void salvagedEditWaitsForTheDamagedEditBeforeIt() throws IOException {
    Replica colleague = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, replica, 1);
    List<String> beforeDamage = dump(replica.getDocument());
    EditReceipt damagedEdit =
        save(runtime, colleague, new Operation.Relabel(getChapter(colleague, 2), "remote label"));
    sendEdits(runtime, colleague, replica);
    EditReceipt receipt = runtime.await(submitInsert(replica, "unsent", "key"));
    MemoryDisk damaged = disk.copyAfterKill();
    flipBitInText(damaged, ".wal", "remote label");
    flipBitInText(damaged, ".mirror", "remote label");

    Replica repaired = openOrRepair(damaged);
    assertThat(dump(repaired.getDocument())).isEqualTo(beforeDamage);
    assertThat(repaired.getRepairStatus().waitingEditCount()).isEqualTo(1);
    assertThat(repaired.getRepairStatus().notes().getLast())
        .contains("salvage-1.", " wait for the edits", " to " + damagedEdit.edit());

    sendEdits(runtime, colleague, repaired);
    repaired.runMaintenance();
    runtime.runAllTasks();
    assertThat(runtime.await(submitInsert(repaired, "unsent", "key"))).isEqualTo(receipt);
    assertThat(dump(repaired.getDocument())).isEqualTo(dump(replica.getDocument()));
    assertThat(SalvageFile.listNames(damaged)).isEmpty();
  }

  @Test
  void joinerWithDamagedTableJoinsAgainAndKeepsItsEdits() throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, replica, joinerDisk);
    saveInserts(runtime, joiner, 2);
    runtime.await(joiner.writeCheckpoint());
    saveInserts(runtime, joiner, 2);
    MemoryDisk damaged = joinerDisk.copyAfterKill();
    new TableMirrors(damaged).deleteFiles();
    // One flipped bit would be corrected.
    flipBitInText(damaged, ".live", "Inspect valve");
    flipBitInText(damaged, ".live", "Inspect valve");

    OpenedManual opened = new DataDirectory(damaged).openOrRepair(runtime.createEnvironment());
    assertThat(opened.replica()).isNull();
    assertThat(opened.manifest().secret()).isEqualTo(replica.getManifest().secret());
    Replica rejoined = join(runtime, replica, damaged);
    assertThat(dump(rejoined.getDocument())).isEqualTo(dump(joiner.getDocument()));
  }

  @Test
  void joinerCorrectsFlippedBitsAloneAndKeepsItsUndo() throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, replica, joinerDisk);
    EditReceipt receipt = runtime.await(submitInsert(joiner, "a", "first key"));
    runtime.await(joiner.writeCheckpoint());
    MemoryDisk damaged = joinerDisk.copyAfterKill();
    flipBitInText(damaged, ".live", "Inspect valve");
    flipBitInText(damaged, ".replies", "first key");
    RepairRequest.create(damaged);

    Replica repaired = openOrRepair(damaged);

    assertThat(repaired).isNotNull();
    assertThat(dump(repaired.getDocument())).isEqualTo(dump(joiner.getDocument()));
    save(runtime, repaired, new Operation.Undo(receipt.edit()));
    assertThat(repaired.getDocument().getNodeCount())
        .isEqualTo(replica.getDocument().getNodeCount());
  }

  @Test
  void damagedCopyOfTheCheckpointFailsVerificationUntilTheNextStart() throws IOException {
    String name =
        FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY).getFirst().toString();
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.flipBit(name, 20 * 8);

    assertThat(new DataDirectory(damaged).verify().problems())
        .anyMatch(problem -> problem.contains(name));
    openOrRepair(damaged);
    assertVerifies(damaged);
  }

  @Test
  void firstStartAfterAnUpgradeSortsHistoryThatWasFetchedOutOfOrder() throws IOException {
    List<Edit> edits = saveDependentEdits();
    MemoryDisk joinerDisk = new MemoryDisk();
    runtime.await(join(runtime, replica, joinerDisk).appendHistory(edits.reversed()));
    MemoryDisk released = joinerDisk.copyAfterKill();
    Disk fixture = Disk.forDirectory(Path.of("../testkit/fixtures/format-2/laptop"));
    DiskFiles.writeFile(
        released, FileNames.MANIFEST, DiskFiles.readFile(fixture, FileNames.MANIFEST));

    assertThat(Fixtures.readMissing(runtime, openOrRepair(released), FixedVersion.EMPTY))
        .isEqualTo(edits);
  }

  /** Returns the whole history, in which each edit has its own site and names the previous one. */
  private List<Edit> saveDependentEdits() {
    Id chapter = getChapter(replica, 1);
    for (String label : List.of("50 Nm", "60 Nm", "75 Nm")) {
      Replica colleague = join(runtime, replica, new MemoryDisk());
      save(runtime, colleague, new Operation.Relabel(chapter, label));
      sendEdits(runtime, colleague, replica);
    }
    return Fixtures.readMissing(runtime, replica, FixedVersion.EMPTY);
  }

  @Test
  void scrubFindsAndRepairSortsHistoryThatWasFetchedOutOfOrder() {
    List<Edit> edits = saveDependentEdits();
    for (int partSize : List.of(1, 2, 4)) {
      MemoryDisk joinerDisk = new MemoryDisk();
      Replica joiner = join(runtime, replica, joinerDisk);
      for (int start = 0; start < edits.size(); start += partSize) {
        runtime.await(joiner.appendHistory(edits.reversed().subList(start, start + partSize)));
      }

      assertThat(Fixtures.openDirectory(joinerDisk.copyAfterKill()).verify().problems())
          .singleElement()
          .asString()
          .contains("causal order");
      assertThatThrownBy(() -> runtime.await(joiner.scrubFiles()))
          .hasMessageContaining("causal order");

      MemoryDisk restarted = joinerDisk.copyAfterKill();
      Replica repaired = openOrRepair(restarted);
      assertThat(Fixtures.readMissing(runtime, repaired, FixedVersion.EMPTY)).isEqualTo(edits);
      runtime.await(repaired.scrubFiles());
      assertVerifies(restarted);
    }
  }

  @Test
  void secondJoinReappliesAnArchiveOfSeveralSalvageFilesInOrder() throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, replica, joinerDisk);
    for (int index = 0; index < 5; index++) {
      runtime.await(submitInsert(joiner, "x".repeat(SalvageWriter.FILE_BYTES / 2), null));
    }
    runtime.await(joiner.writeCheckpoint());
    MemoryDisk damaged = joinerDisk.copyAfterKill();
    damaged.deleteFile(FileNames.listNumbered(damaged, FileNames.Kind.LIVE).getFirst().toString());

    new TableMirrors(damaged).deleteFiles();

    assertThat(openOrRepair(damaged)).isNull();
    assertThat(SalvageFile.listNames(damaged)).hasSize(3);
    Replica rejoined = join(runtime, replica, damaged);
    runtime.runAllTasks();
    assertThat(dump(rejoined.getDocument()).equals(dump(joiner.getDocument()))).isTrue();
    assertThat(SalvageFile.listNames(damaged)).isEmpty();
  }

  @Test
  void blockThatDecaysAfterItsCheckIsNotServed() throws IOException {
    List<StorageException> reports = collectDamageReports();
    List<String> expected = dump(replica.getDocument());
    flipBitInText(disk, ".live", "Inspect valve");
    replica.runMaintenance();
    assertThatThrownBy(() -> dump(replica.getDocument())).hasMessageContaining(".live is corrupt");
    runtime.runAllTasks();
    assertThat(reports).hasSize(1);
    runtime.await(replica.close());
    assertThat(dump(openOrRepair(disk).getDocument())).isEqualTo(expected);
  }

  @Test
  void damageThatIsMetDuringAStartReachesALaterListener() throws IOException {
    disk.flipBit(FileNames.listNumbered(disk, FileNames.Kind.EDITS).getFirst().toString(), 20 * 8);
    var _ = replica.scrubFiles();
    runtime.runAllTasks();
    List<StorageException> reports = collectDamageReports();

    runtime.runAllTasks();

    assertThat(reports).hasSize(1);
  }

  @Test
  void verifyFindsAListedChildWithoutARecordInTheMemoryArea() throws IOException {
    Id chapter = getChapter(replica, 1);
    Id paragraph = replica.getDocument().getChildren(chapter).getFirst();
    save(runtime, replica, new Operation.Delete(chapter));
    runtime.await(replica.writeCheckpoint());
    long key = replica.getDocument().header.sites.pack(paragraph);
    MemoryDisk damaged = disk.copyAfterKill();
    Checkpoint checkpoint = Checkpoint.read(damaged);
    try (TableWriter writer = new TableWriter(damaged, FileNames.Kind.MEMORY, 0)) {
      List<RecordTable> segments = checkpoint.store().memorySegments();
      for (RecordScan records = new MergingScan(segments, 0, Long.MAX_VALUE); records.advance(); ) {
        if (records.key != key) {
          writer.addRecord(records);
        }
      }
      TableStore store =
          new TableStore(
              checkpoint.store().header(), checkpoint.store().liveTables(), writer.finish(), true);
      new Checkpoint(store, checkpoint.replyTables(), checkpoint.firstLog(), checkpoint.gaps())
          .commit(damaged);
    }

    assertThat(new DataDirectory(damaged).verify().problems())
        .contains("the child lists disagree with the positions of the nodes");
  }

  @Test
  void neitherJoinNorBackupCopiesADamagedSegmentBlock() throws IOException {
    save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
    runtime.await(replica.writeCheckpoint());
    String name = FileNames.listNumbered(disk, FileNames.Kind.MEMORY).getFirst().toString();
    disk.flipBit(name, (FileFormat.HEADER_BYTES + 10) * 8);

    assertThatThrownBy(
            () ->
                new DataDirectory(disk)
                    .copyTo(
                        new DataDirectory(new MemoryDisk()),
                        List.of(),
                        CopyOptions.forBackup(null),
                        _ -> {}))
        .hasMessageContaining(name);

    assertThatThrownBy(() -> Fixtures.readChunks(runtime, replica)).hasMessageContaining(name);

    assertThat(RepairRequest.exists(disk)).isTrue();
  }

  @Test
  void scrubChecksAnArchiveFileThatAFailedJobLeft() throws IOException {
    runtime.await(replica.scrubFiles());
    DiskFiles.writeFile(disk, "00000001-0.edits", new byte[100]);
    assertThatThrownBy(() -> runtime.await(replica.scrubFiles()))
        .hasMessageContaining("00000001-0.edits");
  }

  private List<StorageException> collectDamageReports() {
    List<StorageException> reports = new ArrayList<>();
    replica.addListener(
        new ReplicaListener() {
          @Override
          public void onDamageFound(StorageException cause) {
            reports.add(cause);
          }
        });
    return reports;
  }

  private Replica openOrRepair(MemoryDisk target) {
    return new DataDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
  }

  private static void flipBitInText(MemoryDisk target, String suffix, String text)
      throws IOException {
    for (String name : target.listFiles()) {
      int offset =
          new String(DiskFiles.readFile(target, name), StandardCharsets.ISO_8859_1).indexOf(text);
      if (name.endsWith(suffix) && offset >= 0) {
        target.flipBit(name, offset * 8L);
        return;
      }
    }
    throw new AssertionError("no " + suffix + " file holds " + text);
  }
}
