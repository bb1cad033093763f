package keel.storage.repair;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.DifferenceCursor;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException.Code;
import keel.storage.TestRuntime;
import keel.storage.composition.CompositionCodec;
import keel.storage.directory.DataDirectory;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.file.FileNames.Kind;
import keel.storage.file.RepairRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair keeps whatever is intact, since no other peer may have it. */
class OnlyCopyTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final Replica origin = createAndOpen(runtime, new MemoryDisk());
  private final MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyOfUnsentEditsSurvivesTheLossOfAnyArchiveFile(boolean isDeleted) throws IOException {
    Replica laptop = createAndOpen(runtime, disk);
    for (int count = 0; count < 20; count++) {
      archiveInserts(laptop);
    }
    assertThat(listNames(Kind.EDITS)).anyMatch(name -> name.contains("+"));
    for (String name : listNames(Kind.EDITS)) {
      MemoryDisk damaged = disk.copyAfterPowerLoss(runtime.random);
      if (isDeleted) {
        damaged.deleteFile(name);
      } else {
        damaged.flipBit(name, 20 * 8);
        RepairRequest.create(damaged);
      }

      assertThat(listEdits(openOrRepair(damaged))).isEqualTo(listEdits(laptop));
      assertVerifies(damaged);
    }
  }

  @Test
  void missingFetchedFilesCostNoIntactEdit() throws IOException {
    saveInserts(runtime, origin, 3);
    Replica laptop = join(runtime, origin, disk);
    listEdits(origin).forEach(edit -> runtime.await(laptop.appendHistory(List.of(edit))));
    List<String> fetched = listNames(Kind.EDITS);
    archiveInserts(laptop);
    for (int mask = 1; mask < 1 << fetched.size(); mask++) {
      MemoryDisk damaged = disk.copyAfterKill();
      for (int index = 0; index < fetched.size(); index++) {
        if ((mask & (1 << index)) != 0) {
          damaged.deleteFile(fetched.get(index));
        }
      }

      Replica repaired = openOrRepair(damaged);

      assertThat(repaired.hasHistory()).isFalse();
      assertThat(readMissing(runtime, repaired, origin.getSendableVersion())).hasSize(2);
      fetchHistory(origin, repaired);
      assertThat(listEdits(repaired)).isEqualTo(listEdits(laptop));
      assertVerifies(damaged);
    }
  }

  @Test
  void intactFileIsNotStoredBeforeADamagedOneThatFilledTheSameGap() throws IOException {
    saveInserts(runtime, origin, 1);
    Replica laptop = join(runtime, origin, disk);
    listEdits(origin).forEach(edit -> runtime.await(laptop.appendHistory(List.of(edit))));
    DiskFiles.writeFile(disk, listNames(Kind.EDITS).getFirst(), new byte[0]);

    Replica repaired = openOrRepair(disk.copyAfterKill());
    fetchHistory(origin, repaired);

    assertThat(listEdits(repaired)).isEqualTo(listEdits(origin));
  }

  @Test
  void damageOfBothCopiesCostsOneBlockAndTheOthersReachAnotherPeer() throws IOException {
    Replica laptop = createAndOpen(runtime, disk);
    for (int count = 0; count < 3; count++) {
      runtime.await(submitInsert(laptop, "x".repeat(140_000), null));
    }
    runtime.await(laptop.writeCheckpoint());
    List<Edit> edits = listEdits(laptop);
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.flipBit(listNames(Kind.EDITS).getLast(), 20 * 8);
    damaged.flipBit(listNames(Kind.SPARE).getLast(), 20 * 8);
    RepairRequest.create(damaged);

    Replica repaired = openOrRepair(damaged);
    MemoryDisk joinerDisk = new MemoryDisk();
    fetchHistory(repaired, join(runtime, repaired, joinerDisk));

    for (MemoryDisk holder : List.of(damaged, joinerDisk)) {
      MemoryDisk restarted = holder.copyAfterPowerLoss(runtime.random);
      Replica replica = openOrRepair(restarted);
      assertVerifies(restarted);
      assertThat(edits)
          .filteredOn(edit -> runtime.await(replica.findEdit(edit.getId())) == null)
          .containsExactly(edits.get(1));
      fetchHistory(laptop, replica);
      assertThat(listEdits(replica)).isEqualTo(edits);
      assertVerifies(restarted);
    }
  }

  @Test
  void damagedHeaderOfAnArchiveFileWithoutASpareCostsNoEdit() throws IOException {
    Replica laptop = createAndOpen(runtime, disk);
    archiveInserts(laptop);
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.deleteFile(listNames(Kind.SPARE).getLast());
    damaged.flipBit(listNames(Kind.EDITS).getLast(), 8);

    assertThat(listEdits(openOrRepair(damaged))).isEqualTo(listEdits(laptop));
    assertVerifies(damaged);
  }

  @Test
  void manifestOfAnotherDevicesBackupKeepsTheSavedEdits() throws IOException {
    Replica laptop = join(runtime, origin, disk);
    archiveInserts(laptop);
    saveInserts(runtime, laptop, 2);
    MemoryDisk otherDisk = new MemoryDisk();
    join(runtime, origin, otherDisk);
    MemoryDisk backup = new MemoryDisk();
    new DataDirectory(otherDisk).copyTo(new DataDirectory(backup), List.of());
    MemoryDisk damaged = disk.copyAfterKill();
    DiskFiles.writeFile(damaged, FileNames.MANIFEST, new byte[0]);
    assertFails(Code.CORRUPT, "keel backup", () -> openOrRepair(damaged));

    damaged.copyFileFrom(backup, FileNames.MANIFEST);

    assertThat(dump(openOrRepair(damaged).getDocument())).isEqualTo(dump(laptop.getDocument()));
  }

  @Test
  void editBehindATornWriteDoesNotAnswerItsRetry() throws IOException {
    Replica laptop = join(runtime, origin, disk);
    var _ = submitInsert(laptop, "torn", null);
    var _ = submitInsert(laptop, "intact", "key");
    String log = listNames(Kind.LOG).getLast();
    String content = new String(DiskFiles.readFile(disk, log), StandardCharsets.ISO_8859_1);
    disk.flipBit(log, content.indexOf("torn") * 8L);

    Replica rejoined = join(runtime, origin, prepareRejoin());
    EditReceipt receipt = runtime.await(submitInsert(rejoined, "intact", "key"));

    assertThat(rejoined.getDocument().getVersion().contains(receipt.edit())).isTrue();
  }

  @Test
  void rejoinKeepsHistoryOfWhichTheOtherPeerHasOnlyTheEffect() throws IOException {
    Replica laptop = join(runtime, origin, disk);
    archiveInserts(laptop);
    saveInserts(runtime, laptop, 2);
    sendComposition(laptop, origin);

    MemoryDisk emptied = prepareRejoin();
    Replica rejoined = join(runtime, origin, emptied);
    runtime.runAllTasks();
    fetchHistory(rejoined, origin);

    assertThat(listEdits(origin)).hasSize(5);
    assertThat(SalvageFile.listNames(emptied)).isEmpty();
    assertVerifies(emptied);
  }

  @Test
  void receivedCompositionSurvivesARejoinAndRebuildsATable() throws IOException {
    Replica laptop = join(runtime, origin, disk);
    fetchHistory(origin, laptop);
    Replica absent = join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, absent, 2);
    sendComposition(absent, laptop);
    archiveInserts(laptop);
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.deleteFile(listNames(Kind.LIVE).getFirst());

    for (Replica replica : List.of(join(runtime, origin, prepareRejoin()), openOrRepair(damaged))) {
      assertThat(dump(replica.getDocument())).isEqualTo(dump(laptop.getDocument()));
    }
  }

  @Test
  void compositionOfAnotherCopyIsNotSentForAGap() throws IOException {
    Replica laptop = join(runtime, origin, disk);
    MemoryDisk otherDisk = disk.copyAfterKill();
    for (Replica replica : List.of(openOrRepair(otherDisk), laptop)) {
      saveInserts(runtime, origin, 1);
      sendComposition(origin, replica);
      runtime.await(replica.writeCheckpoint());
    }
    disk.copyFileFrom(otherDisk, "00000001-1.composed");
    EditRange gap = laptop.listHistoryGaps().getLast();

    assertFails(
        Code.HISTORY_UNAVAILABLE,
        "no longer stored",
        () -> runtime.await(laptop.readDifference(gap, true, true).readNext()));

    DifferenceCursor retry = laptop.readDifference(gap, true, true);
    assertThat(runtime.await(retry.readNext()).editCount()).as("a whole state").isZero();
    assertThat(runtime.await(retry.readNext())).isNull();
  }

  @Test
  void retryOfASalvagedEditThatStillWaitsGetsTheFirstReply() {
    Replica behind = join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, origin, 1);
    Replica laptop = join(runtime, origin, disk);
    EditReceipt receipt = runtime.await(submitInsert(laptop, "once", "key"));
    Replica rejoined = join(runtime, behind, prepareRejoin());

    assertThat(runtime.await(submitInsert(rejoined, "once", "key"))).isEqualTo(receipt);

    sendEdits(runtime, origin, rejoined);
    rejoined.runMaintenance();
    assertThat(dump(rejoined.getDocument())).isEqualTo(dump(laptop.getDocument()));
  }

  @Test
  void rejoinFromAPeerThatIsBehindShowsTheSavedEdits() {
    Replica behind = join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, origin, 1);
    Replica laptop = join(runtime, origin, disk);
    saveInserts(runtime, laptop, 1);

    Replica rejoined = join(runtime, behind, prepareRejoin());

    assertThat(dump(rejoined.getDocument())).isEqualTo(dump(laptop.getDocument()));
  }

  @Test
  void historyIsStoredBehindManyRunsOfLostEdits() {
    List<Version> versions = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      saveInserts(runtime, origin, 1);
      versions.add(origin.getDocument().createSnapshot().getVersion());
    }
    List<Edit> edits = readMissing(runtime, origin, versions.getFirst());
    Replica laptop = join(runtime, origin, disk);

    assertThatCode(
            () -> {
              for (int index = 0; index < edits.size(); index += 2) {
                runtime.await(
                    laptop.splitHistoryGaps(
                        new HistoryPart(versions.get(index), List.of(edits.get(index)))));
                runtime.await(laptop.appendHistory(List.of(edits.get(index))));
              }
            })
        .doesNotThrowAnyException();
  }

  @Test
  void rejoinOnAFullDiskNeverShowsLessThanWasSaved() {
    Replica laptop = join(runtime, origin, disk);
    runtime.await(submitInsert(laptop, "x".repeat(100_000), null));
    MemoryDisk emptied = prepareRejoin();
    emptied.setCapacityBytes(emptied.getUsedBytes() + 60_000);

    assertFails(Code.FAILED, "free some space", () -> join(runtime, origin, emptied));

    assertThat(dump(openOrRepair(emptied.copyAfterKill()).getDocument()))
        .isEqualTo(dump(laptop.getDocument()));
  }

  @Test
  void directoryThatWaitsToRejoinTakesNoOtherManual() {
    saveInserts(runtime, join(runtime, origin, disk), 1);
    MemoryDisk emptied = prepareRejoin();

    assertFails(Code.MANUAL_EXISTS, "holds saved edits", () -> createAndOpen(runtime, emptied));
    assertFails(
        Code.MANUAL_EXISTS,
        "holds saved edits",
        () -> join(runtime, createAndOpen(runtime, new MemoryDisk()), emptied));
    assertFails(Code.NO_MANUAL, "holds saved edits", new DataDirectory(emptied)::verify);
  }

  @ParameterizedTest
  @ValueSource(ints = {-4096, -1, 1, 5000})
  void manifestWithAnotherLengthIsRestoredFromItsFirstCopy(int addedBytes) throws IOException {
    Replica laptop = join(runtime, origin, disk);
    byte[] bytes = DiskFiles.readFile(disk, FileNames.MANIFEST);
    DiskFiles.writeFile(disk, FileNames.MANIFEST, Arrays.copyOf(bytes, bytes.length + addedBytes));

    assertThat(openOrRepair(disk.copyAfterKill()).getManifest().deviceId())
        .isEqualTo(laptop.getManifest().deviceId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningPeerRestoresItsManifest(boolean isDeleted) throws IOException {
    Replica laptop = join(runtime, origin, disk);
    saveInserts(runtime, laptop, 1);
    DiskFiles.writeFile(disk, FileNames.MANIFEST, new byte[0]);
    if (isDeleted) {
      disk.deleteFile(FileNames.MANIFEST);
    }

    laptop.runMaintenance();
    runtime.runAllTasks();

    assertThat(dump(openOrRepair(disk.copyAfterKill()).getDocument()))
        .isEqualTo(dump(laptop.getDocument()));
  }

  @Test
  void truncatedLogOfABackupFailsVerificationAndIsRestoredByAStart() throws IOException {
    Replica laptop = createAndOpen(runtime, disk);
    saveInserts(runtime, laptop, 10);
    MemoryDisk backup = new MemoryDisk();
    new DataDirectory(disk).copyTo(new DataDirectory(backup), List.of());
    String log = listNames(Kind.LOG).getLast();
    DiskFiles.writeFile(backup, log, Arrays.copyOf(DiskFiles.readFile(backup, log), 300));

    assertThat(new DataDirectory(backup).verify().problems())
        .anyMatch(problem -> problem.contains(log));
    assertThat(listEdits(openOrRepair(backup))).isEqualTo(listEdits(laptop));
  }

  @Test
  void verificationNamesThePictureOfADeletedNode() {
    Replica laptop = createAndOpen(runtime, disk);
    String hash = "ab".repeat(32);
    Id chapter = Fixtures.getChapter(laptop, 1);
    NodeContent image =
        new NodeContent("image", "", "", Map.of("blob", hash), List.of(), List.of());
    Fixtures.save(runtime, laptop, new Operation.Insert(chapter, Position.LAST, image));
    Fixtures.save(runtime, laptop, new Operation.Delete(chapter));

    assertThat(new DataDirectory(disk).verify().blobHashes()).containsExactly(hash);
  }

  private MemoryDisk prepareRejoin() {
    MemoryDisk copy = disk.copyAfterKill();
    new DataDirectory(copy).prepareRejoin();
    return copy;
  }

  private void archiveInserts(Replica replica) {
    saveInserts(runtime, replica, 2);
    runtime.await(replica.writeCheckpoint());
  }

  private void sendComposition(Replica source, Replica target) {
    List<Edit> edits = readMissing(runtime, source, target.getSendableVersion());
    runtime.await(
        target.mergeComposition(CompositionCodec.compress(Composer.composeEdits(edits)).bytes()));
  }

  private void fetchHistory(Replica source, Replica target) {
    for (EditRange gap : target.listHistoryGaps()) {
      Replica.HistoryCursor cursor = source.readStoredEdits(gap);
      for (HistoryPart part = runtime.await(cursor.readPart(1));
          !part.edits().isEmpty();
          part = runtime.await(cursor.readPart(1))) {
        runtime.await(target.splitHistoryGaps(part));
        runtime.await(target.appendHistory(part.edits()));
      }
    }
  }

  private List<Edit> listEdits(Replica replica) {
    return readMissing(runtime, replica, FixedVersion.EMPTY);
  }

  private List<String> listNames(Kind kind) throws IOException {
    return FileNames.listNumbered(disk, kind).stream().map(Object::toString).toList();
  }

  private Replica openOrRepair(MemoryDisk target) {
    Replica replica = new DataDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
    runtime.runAllTasks();
    return replica;
  }
}
