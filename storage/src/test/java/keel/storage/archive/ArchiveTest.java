package keel.storage.archive;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readAll;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditCursor;
import keel.storage.EditReceipt;
import keel.storage.Replica;
import keel.storage.StoredEdits;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;

/** The merging and the indexes of the edit archive, and the expiry of replies. */
class ArchiveTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void mergesFilesUnderOpenReaders() {
    saveCheckpoints(replica, 10);
    List<Edit> expected = readMissing(runtime, replica, FixedVersion.EMPTY);
    EditCursor cursor = replica.readEdits(FixedVersion.EMPTY, replica.getSendableVersion());
    List<Edit> edits = new ArrayList<>(runtime.await(cursor.readBatch(1)));
    StoredEdits stored = replica.getStoredEdits();

    saveCheckpoints(replica, 90);

    assertThat(disk.listFiles()).filteredOn(name -> name.endsWith(".edits")).hasSizeLessThan(18);
    edits.addAll(readAll(runtime, cursor));
    assertThat(edits).isEqualTo(expected);
    Map<Id, Edit> found = stored.findEdits(expected.stream().map(Edit::getId).toList());
    assertThat(found.values()).containsExactlyInAnyOrderElementsOf(expected);
    assertVerifies(disk);
  }

  @Test
  void skipsNoEditWhenAGapIsFilledAndMergedUnderAReader() throws IOException {
    saveInserts(runtime, replica, 4);
    List<Edit> all = readMissing(runtime, replica, FixedVersion.EMPTY);
    List<Edit> edits = all.subList(all.size() - 4, all.size());
    ArchiveSegment first = writeSegment(101, 0, edits.subList(0, 1));
    ArchiveSegment second = writeSegment(102, 0, edits.subList(1, 2));
    GapSegment gap =
        new GapSegment(new Checkpoint.Gap(102, collectRanges(edits.subList(2, 4)).encode()));
    HistoryReader reader =
        new HistoryReader(disk, List.of(first, second, gap), collectRanges(edits));

    ArchiveMerger.mergeRun(disk, List.of(second, writeSegment(102, 1, edits.subList(2, 4))));
    disk.deleteFile(second.getFileName());

    assertThat(reader.readBatch(Integer.MAX_VALUE)).isEqualTo(edits);
  }

  @Test
  void archivesLongLogInOrder() {
    for (int index = 0; index < 600; index++) {
      // A few edits exceed an archive block.
      var _ = submitInsert(replica, "t".repeat(index % 200 == 100 ? 150_000 : 1000), null);
    }
    runtime.await(replica.flush());
    List<Edit> expected = readMissing(runtime, replica, FixedVersion.EMPTY);
    List<String> logs = disk.listFiles().stream().filter(name -> name.endsWith(".wal")).toList();

    runtime.await(replica.writeCheckpoint());

    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(logs);
    assertThat(readMissing(runtime, replica, FixedVersion.EMPTY))
        .hasSizeGreaterThan(600)
        .isEqualTo(expected);
    assertVerifies(disk);
  }

  @Test
  void keepsFilledGapClosedAfterMergeAndRestart() {
    saveInserts(runtime, replica, 20);
    MemoryDisk joinedDisk = new MemoryDisk();
    Replica joined = join(runtime, replica, joinedDisk);
    saveCheckpoints(joined, 14);
    List<Edit> history = readMissing(runtime, replica, FixedVersion.EMPTY);
    runtime.await(joined.appendHistory(history.subList(0, 5)));
    runtime.await(joined.appendHistory(history));
    runtime.await(joined.close());

    assertThat(joinedDisk.listFiles()).filteredOn(name -> name.endsWith(".edits")).hasSize(1);
    assertThat(open(runtime, joinedDisk).hasHistory()).isTrue();
    assertVerifies(joinedDisk);
  }

  @Test
  void searchContinuesInAFileThatWasMergedAcrossItsGap() {
    Id chapter = getChapter(replica, 2);
    save(runtime, replica, new Operation.Relabel(chapter, "in the gap"));
    Replica joined = join(runtime, replica, new MemoryDisk());
    Id expected = save(runtime, joined, new Operation.Relabel(chapter, "after the gap")).edit();
    runtime.await(joined.writeCheckpoint());
    saveCheckpoints(joined, 14);
    StoredEdits edits = joined.getStoredEdits();
    runtime.await(joined.appendHistory(readMissing(runtime, replica, FixedVersion.EMPTY)));

    List<Id> before = new ArrayList<>();
    List<Id> after = new ArrayList<>();
    edits.forEachEditOfNodes(List.of(chapter), edit -> after.add(edit.getId()));
    edits.forEachEditBeforeGaps(List.of(chapter), edit -> before.add(edit.getId()));

    assertThat(after).containsExactly(expected);
    assertThat(before).isEmpty();
  }

  @Test
  void decodesOnlyTheSlicesOfABlockThatNameNode() {
    Id chapter = getChapter(replica, 2);
    List<Id> expected = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      for (int count = 0; count < 500; count++) {
        var _ = submitInsert(replica, "text".repeat(10), null);
      }
      expected.add(save(runtime, replica, new Operation.Relabel(chapter, "L" + index)).edit());
    }
    runtime.await(replica.writeCheckpoint());
    saveCheckpoints(replica, 20); // The file is merged with others.
    List<Id> reported = new ArrayList<>();
    replica.getStoredEdits().forEachEditOfNodes(List.of(chapter), e -> reported.add(e.getId()));
    assertThat(reported).containsSubsequence(expected).hasSizeLessThan(200);
  }

  @Test
  void readsOnlyTheBlocksThatNameNode() {
    Id chapter = getChapter(replica, 2);
    List<Id> expected = new ArrayList<>();
    expected.add(readMissing(runtime, replica, FixedVersion.EMPTY).getFirst().getId());
    for (int index = 0; index < 5; index++) {
      expected.add(save(runtime, replica, new Operation.Relabel(chapter, "L" + index)).edit());
      runtime.await(replica.writeCheckpoint());
      saveCheckpoints(replica, 7);
    }
    List<Id> reported = new ArrayList<>();
    replica.getStoredEdits().forEachEditOfNodes(List.of(chapter), e -> reported.add(e.getId()));
    assertThat(reported).isEqualTo(expected);
  }

  @Test
  void dropsExpiredReplyTableThatIsTooLargeToMerge() {
    for (int index = 0; index < 10_000; index++) {
      var _ = submitInsert(replica, "text", "old-" + index);
    }
    runtime.await(replica.writeCheckpoint());
    EditReceipt kept = runtime.await(submitInsert(replica, "text", "recent"));
    runtime.await(replica.writeCheckpoint());
    runtime.nowMillis += 47 * 3_600_000L;
    saveCheckpoints(replica, 1);
    assertThat(runtime.await(replica.measureSizes()).replyBytes()).isGreaterThan(300_000);
    assertThat(runtime.await(submitInsert(replica, "text", "recent"))).isEqualTo(kept);

    runtime.nowMillis += 2 * 3_600_000L;
    runtime.await(submitInsert(replica, "text", "later"));
    runtime.await(replica.writeCheckpoint());
    runtime.nowMillis += 49 * 3_600_000L;
    saveCheckpoints(replica, 1);
    assertThat(runtime.await(replica.measureSizes()).replyBytes()).isLessThan(1000);
  }

  private ArchiveSegment writeSegment(long sequence, int part, List<Edit> edits)
      throws IOException {
    ArchiveSegment segment =
        ArchiveSegment.forSummary(
            new EditSegment.Position(sequence, part), collectRanges(edits).encode());
    segment.writeEdits(disk, edits);
    return segment;
  }

  private static SiteRanges collectRanges(List<Edit> edits) {
    SiteRanges ranges = new SiteRanges();
    edits.forEach(ranges::addEdit);
    return ranges;
  }

  private void saveCheckpoints(Replica target, int checkpointCount) {
    for (int index = 0; index < checkpointCount; index++) {
      saveInserts(runtime, target, 1);
      runtime.await(target.writeCheckpoint());
    }
  }
}
