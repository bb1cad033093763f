package keel.storage.repair;

import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.composition.CompositionCodec;
import keel.storage.directory.DataDirectory;
import keel.storage.file.DiskFiles;
import keel.storage.log.LogMirror;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases of a copy over a directory that the simulator reaches only in rare seeds. */
class MixedCopiesTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void editThatAStartOnAFullDiskAcknowledgesSurvivesAnOldCopy() throws IOException {
    saveInserts(runtime, replica, 1);
    MemoryDisk oldCopy = disk.copyAfterKill();
    var _ = submitInsert(replica, "unsynced", "key");
    MemoryDisk full = copyToFullDisk();
    EditReceipt receipt = runtime.await(submitInsert(open(runtime, full), "unsynced", "key"));

    Replica merged = openAfterCopy(oldCopy, full);

    assertThat(merged.getDocument().getVersion().contains(receipt.edit())).isTrue();
  }

  @Test
  void receivedEditThatAStartOnAFullDiskShowsSurvivesAnOldCopy() throws IOException {
    assertReceivedEditSurvivesAnOldCopy(1 << 20);
  }

  @Test
  void receivedEditWithRoomForOneCopyIsRefusedUntilThereIsSpace() {
    Replica colleague = join(runtime, replica, new MemoryDisk());
    Id edit = runtime.await(submitInsert(colleague, "received", null)).edit();
    disk.setCapacityBytes(disk.getUsedBytes() + 20_000);

    Fixtures.assertFails(
        StorageException.Code.DISK_FULL, "full", () -> sendEdits(runtime, colleague, replica));
    assertThat(replica.getDocument().getVersion().contains(edit)).isFalse();

    disk.setCapacityBytes(Long.MAX_VALUE);
    sendEdits(runtime, colleague, replica);
    runtime.await(replica.flush());
    assertThat(replica.getDurableCounter(edit.site())).isEqualTo(edit.counter());
  }

  private void assertReceivedEditSurvivesAnOldCopy(int freeBytes) throws IOException {
    MemoryDisk oldCopy = disk.copyAfterKill();
    Replica colleague = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, colleague, 1);
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    sendEdits(runtime, colleague, replica);
    MemoryDisk full = copyToFullDisk();
    List<String> expected = dump(open(runtime, full).getDocument());

    assertThat(dump(openAfterCopy(oldCopy, full).getDocument())).isEqualTo(expected);
  }

  @Test
  void salvagedEditWithoutASyncMarkerKeepsItsInverses() throws IOException {
    MemoryDisk oldCopy = disk.copyAfterKill();
    saveInserts(runtime, replica, 1);
    runtime.await(replica.writeCheckpoint());
    var unsynced = submitInsert(replica, "unsynced", "key");

    Replica merged = openAfterCopy(oldCopy, disk);

    assertThat(merged.getDocument().getUndoHistory().hasInverses(runtime.await(unsynced).edit()))
        .isTrue();
  }

  @Test
  void archiveFileIsNotSelectedBeforeItsPredecessorInTheOtherCopy() throws IOException {
    Replica author = join(runtime, replica, new MemoryDisk());
    Replica unrelatedAuthor = join(runtime, replica, new MemoryDisk());
    Id node = runtime.await(submitInsert(author, "cause", null)).created().getFirst();
    saveInserts(runtime, author, 3);
    Replica dependentAuthor = join(runtime, author, new MemoryDisk());
    save(runtime, dependentAuthor, new Operation.Relabel(node, "effect"));
    saveInserts(runtime, unrelatedAuthor, 1);
    List<Edit> causes = readMissing(runtime, author, replica.getSendableVersion());
    List<Edit> effects = readMissing(runtime, dependentAuthor, author.getSendableVersion());
    List<Edit> unrelated = readMissing(runtime, unrelatedAuthor, replica.getSendableVersion());
    MemoryDisk otherDisk = disk.copyAfterKill();
    Replica other = open(runtime, otherDisk);
    archiveEdits(other, unrelated);
    saveInserts(runtime, other, 1);
    runtime.await(other.writeCheckpoint());
    archiveEdits(other, causes);
    List.of(causes, effects, unrelated).forEach(edits -> archiveEdits(replica, edits));

    Replica merged = openAfterCopy(disk, otherDisk);

    assertThat(merged.getRepairStatus().notes()).singleElement().asString().contains("two copies");
    assertThat(readMissing(runtime, merged, FixedVersion.EMPTY))
        .containsSubsequence(causes.getFirst(), effects.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void archiveFileOfTheOtherCopyFillsAHistoryGap(int earlierFileCount) throws IOException {
    Replica author = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, author, earlierFileCount + 3);
    List<Edit> edits = readMissing(runtime, author, replica.getSendableVersion());
    List<Edit> earlierEdits = edits.subList(0, earlierFileCount);
    List<Edit> composedEdits = edits.subList(earlierFileCount, edits.size());
    MemoryDisk otherDisk = disk.copyAfterKill();
    Replica other = open(runtime, otherDisk);
    earlierEdits.forEach(edit -> archiveEdits(replica, List.of(edit)));
    archiveEdits(replica, composedEdits);
    other.appendRemoteEdits(earlierEdits);
    runtime.await(
        other.mergeComposition(
            CompositionCodec.compress(Composer.composeEdits(composedEdits)).bytes()));
    for (int count = 0; count < 4; count++) {
      saveInserts(runtime, other, 1);
      runtime.await(other.writeCheckpoint());
    }

    Replica merged = openAfterCopy(otherDisk, disk);
    runtime.runAllTasks();

    assertThat(merged.hasHistory()).isTrue();
    assertThat(readMissing(runtime, merged, FixedVersion.EMPTY))
        .doesNotHaveDuplicates()
        .containsSequence(edits);
  }

  @Test
  void archiveFileIsNotSelectedAfterAGapThatHasItsEdits() throws IOException {
    Replica author = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, author, 3);
    List<Edit> edits = readMissing(runtime, author, replica.getSendableVersion());
    MemoryDisk otherDisk = disk.copyAfterKill();
    Replica other = open(runtime, otherDisk);
    archiveEdits(replica, edits.subList(0, 1));
    archiveEdits(replica, edits.subList(1, 2));
    archiveEdits(other, edits.subList(0, 1));
    archiveEdits(replica, edits.subList(2, 3));
    runtime.await(
        other.mergeComposition(
            CompositionCodec.compress(Composer.composeEdits(edits.subList(1, 3))).bytes()));
    for (int count = 0; count < 3; count++) {
      runtime.await(other.writeCheckpoint());
      saveInserts(runtime, other, 1);
    }
    MemoryDisk mixed = mixCopies(otherDisk, disk);

    new Repair(mixed).repairFiles();

    assertThat(new DataDirectory(mixed).verify().problems()).isEmpty();
  }

  @Test
  void archiveFileOfAnEarlierFormatWaitsForAnEditThatItNames() throws IOException {
    assertFileWithoutPredecessorsWaits(0);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/interrupted-merge-of-copies.md",
      symptom = "but was: .*label=C0,.*label=second")
  void archiveFileOfAnEarlierFormatWaitsForAnEditOfAnotherNode() throws IOException {
    assertFileWithoutPredecessorsWaits(1);
  }

  /** The first edit relabels chapter 0, and the second one {@code chapterIndex}. */
  @Test
  void archiveFileWithoutPredecessorsIsReported() throws IOException {
    Replica author = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, author, 1);
    MemoryDisk copiedFiles = new MemoryDisk();
    new ArchiveSegment(2, 0)
        .writeEdits(copiedFiles, readMissing(runtime, author, replica.getSendableVersion()));

    assertThat(openAfterCopy(copiedFiles, disk).getRepairStatus().notes())
        .anyMatch(note -> note.contains("does not list the edits that precede it"));
  }

  private void assertFileWithoutPredecessorsWaits(int chapterIndex) throws IOException {
    Replica firstAuthor = join(runtime, replica, new MemoryDisk());
    save(runtime, firstAuthor, new Operation.Relabel(Fixtures.getChapter(replica, 0), "first"));
    Replica secondAuthor = join(runtime, firstAuthor, new MemoryDisk());
    Id chapter = Fixtures.getChapter(replica, chapterIndex);
    save(runtime, secondAuthor, new Operation.Relabel(chapter, "second"));
    MemoryDisk copiedFiles = new MemoryDisk();
    new ArchiveSegment(2, 0)
        .writeEdits(
            copiedFiles, readMissing(runtime, secondAuthor, firstAuthor.getSendableVersion()));

    Replica merged = openAfterCopy(copiedFiles, disk);
    assertThat(dump(merged.getDocument())).isEqualTo(dump(replica.getDocument()));

    sendEdits(runtime, firstAuthor, merged);
    merged.runMaintenance();
    assertThat(dump(merged.getDocument())).isEqualTo(dump(secondAuthor.getDocument()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "Torque damaged"})
  void damagedRecordOfAMirrorWhoseLogIsOverwrittenIsReported(String damagedWords)
      throws IOException {
    saveInserts(runtime, replica, 1);
    MemoryDisk restarted = disk.copyAfterKill();
    runtime.await(submitInsert(open(runtime, restarted), "damaged", null));
    String mirror = LogMirror.listNames(restarted, 1).getFirst();

    for (String word : damagedWords.split(" ", -1)) {
      flipBitInMirror(restarted, word);
    }

    assertThat(openAfterCopy(disk, restarted).getRepairStatus().notes())
        .anyMatch(note -> note.startsWith(mirror) && note.contains("lost unless"));
  }

  @Test
  void damagedRecordOfAMirrorIsTakenFromAnOldLogWithoutASyncMarker() throws IOException {
    Replica colleague = join(runtime, replica, new MemoryDisk());
    runtime.await(submitInsert(colleague, "received", null));
    sendEdits(runtime, colleague, replica);
    MemoryDisk restarted = disk.copyAfterKill();
    EditReceipt receipt = runtime.await(submitInsert(open(runtime, restarted), "saved", null));
    flipBitInMirror(restarted, "received");

    assertThat(openAfterCopy(disk, restarted).getDocument().getVersion().contains(receipt.edit()))
        .isTrue();
  }

  @Test
  void editThatReturnsToAnOldCopyIsUndoneOnce() {
    Replica restored = open(runtime, disk.copyAfterKill());
    Operation relabel = new Operation.Relabel(Fixtures.getChapter(replica, 0), "changed");
    EditReceipt receipt = runtime.await(replica.submitEdit("ada", List.of(relabel), "key"));
    sendEdits(runtime, replica, restored);
    List<Operation> undo = List.of(new Operation.Undo(receipt.edit()));

    var first = restored.submitEdit("ada", undo, "undo key");
    var retry = restored.submitEdit("ada", undo, "undo key");

    assertThat(runtime.await(retry)).isEqualTo(runtime.await(first));
    assertThat(restored.getDocument().getNode(Fixtures.getChapter(restored, 0)).label())
        .isEqualTo("C0");
  }

  @Test
  void undoWithoutInversesIsRefusedForAKeylessAnExpiredOrAnotherDevicesEdit() {
    Replica restored = open(runtime, disk.copyAfterKill());
    Replica colleague = join(runtime, replica, new MemoryDisk());
    Id keyless = runtime.await(submitInsert(replica, "keyless", null)).edit();
    Id keyed = runtime.await(submitInsert(replica, "keyed", "key")).edit();
    List.of(restored, colleague).forEach(target -> sendEdits(runtime, replica, target));

    assertUndoIsRefused(restored, keyless);
    assertUndoIsRefused(colleague, keyed);
    runtime.nowMillis += ReplyIndex.RETENTION_MILLIS + 1;
    assertUndoIsRefused(restored, keyed);
  }

  private void assertUndoIsRefused(Replica target, Id edit) {
    assertThatThrownBy(() -> save(runtime, target, new Operation.Undo(edit)))
        .isInstanceOf(InvalidOperationException.class)
        .hasMessageContaining("too old to be undone");
  }

  private void archiveEdits(Replica target, List<Edit> edits) {
    target.appendRemoteEdits(edits);
    runtime.await(target.writeCheckpoint());
  }

  private MemoryDisk copyToFullDisk() {
    MemoryDisk full = disk.copyAfterKill();
    full.setCapacityBytes(0);
    return full;
  }

  /**
   * Kills the peer of {@code target}, and starts it with the files of {@code source} copied over.
   */
  private Replica openAfterCopy(MemoryDisk source, MemoryDisk target) throws IOException {
    return new DataDirectory(mixCopies(source, target))
        .openOrRepair(runtime.createEnvironment())
        .replica();
  }

  private static MemoryDisk mixCopies(MemoryDisk source, MemoryDisk target) throws IOException {
    MemoryDisk mixed = target.copyAfterKill();
    for (String name : source.listFiles()) {
      mixed.copyFileFrom(source, name);
    }
    return mixed;
  }

  private static void flipBitInMirror(MemoryDisk target, String text) throws IOException {
    String mirror = LogMirror.listNames(target, 1).getFirst();
    String content = new String(DiskFiles.readFile(target, mirror), StandardCharsets.ISO_8859_1);
    target.flipBit(mirror, content.indexOf(text) * 8L);
  }
}
