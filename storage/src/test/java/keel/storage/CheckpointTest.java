package keel.storage;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.Operation;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.checkpoint.CheckpointSchedule;
import keel.storage.composition.CompositionCodec;
import keel.storage.directory.DataDirectory;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckpointTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void matchesReplicaWithoutCheckpointsThroughCompactions() {
    Fixtures.create(runtime, disk, createManual(40, 300));
    Replica replica = open(runtime, disk);
    Replica reference = open(runtime, disk.copyAfterKill());
    List<Id> deleted = new ArrayList<>();
    int maxLiveTableCount = 0;
    for (int round = 0; round < 60; round++) {
      Id chapter = getChapter(replica, 1 + runtime.random.nextInt(5));
      save(runtime, replica, new Operation.Relabel(chapter, "round " + round));
      if (!deleted.isEmpty() && runtime.random.nextInt(5) < 2) {
        Id restored = deleted.remove(runtime.random.nextInt(deleted.size()));
        save(runtime, replica, new Operation.Restore(restored));
      } else {
        deleted.add(chapter);
        save(runtime, replica, new Operation.Delete(chapter));
      }
      runtime.await(replica.writeCheckpoint());
      maxLiveTableCount = Math.max(maxLiveTableCount, countFiles(".live"));
    }
    sendEdits(runtime, replica, reference);

    assertThat(maxLiveTableCount).isBetween(2, 4);
    assertThat(countFiles(".memory")).isBetween(1, 3);
    assertThat(replica.getDocument().getChangedNodeCount()).isZero();
    assertThat(dump(replica.getDocument())).isEqualTo(dump(reference.getDocument()));
    assertThat(dump(join(runtime, replica, new MemoryDisk()).getDocument()))
        .isEqualTo(dump(reference.getDocument()));
    assertVerifies(disk);
  }

  @Test
  void mergesTablesWhoseRecordsAreFarLargerThanEstimated() {
    Replica replica = Fixtures.createAndOpen(runtime, disk);
    for (int round = 0; round < 24; round++) {
      for (int index = 0; index < 6; index++) {
        runtime.await(Fixtures.submitInsert(replica, "bolt ".repeat(10_000), null));
      }
      runtime.await(replica.writeCheckpoint());
      assertThat(countFiles(".live")).isLessThanOrEqualTo(5);
    }
    assertVerifies(disk);
  }

  /** Each part of history takes a checkpoint, which repeats the records that keep changing. */
  @Test
  void checkpointsForHistoryDoNotAccumulateVersionsOfLargeRecords() {
    Replica author = Fixtures.createAndOpen(runtime, new MemoryDisk());
    byte[] noise = new byte[45_000];
    List<Id> paragraphs = new ArrayList<>();
    while (paragraphs.size() < 70) {
      runtime.random.nextBytes(noise);
      String text = Base64.getEncoder().encodeToString(noise);
      runtime.await(Fixtures.submitInsert(author, text, null));
      paragraphs.add(author.getDocument().getChildren(getChapter(author, 0)).getLast());
    }
    Replica replica = join(runtime, author, disk);
    for (int round = 0; round < 8; round++) {
      for (Id paragraph : paragraphs) {
        save(runtime, author, new Operation.Relabel(paragraph, "round " + round));
      }
      List<Edit> edits = Fixtures.readMissing(runtime, author, replica.getSendableVersion());
      runtime.await(
          replica.mergeComposition(
              CompositionCodec.compress(Composer.composeEdits(edits)).bytes()));
      runtime.await(replica.appendHistory(edits));

      assertThat(countFiles(".live")).isLessThanOrEqualTo(4);
    }
    assertThat(dump(replica.getDocument())).isEqualTo(dump(author.getDocument()));
  }

  @Test
  void spreadsDueCheckpointsOverTheDelay() {
    Set<Integer> dueSeconds = new HashSet<>();
    for (int peer = 0; peer < 20; peer++) {
      CheckpointSchedule schedule = new CheckpointSchedule(runtime.createEnvironment());
      int seconds = 0;
      for (; !schedule.pollDue(20_000, 100); seconds++) {
        runtime.nowMillis += 1000;
      }
      dueSeconds.add(seconds);
    }
    assertThat(dueSeconds).hasSizeGreaterThan(3).allMatch(seconds -> seconds >= 2 && seconds <= 8);
  }

  @Test
  void checkpointWaitsForTheEndOfACatchUpUnlessItsLoadIsExtreme() {
    CheckpointSchedule schedule = new CheckpointSchedule(runtime.createEnvironment());
    for (int second = 0; second < 20; second++, runtime.nowMillis += 1000) {
      schedule.recordComposition();
      assertThat(schedule.pollDue(400_000, 100)).isFalse();
    }
    runtime.nowMillis += CheckpointPolicy.DEFAULT.maxDelayMillis();
    assertThat(schedule.pollDue(400_000, 100)).isTrue();

    schedule.recordComposition();
    assertThat(schedule.pollDue(600_000, 100)).isTrue();
  }

  @Test
  void longMergePostponesEachCheckpointForAMinuteUnlessItIsUrgent() {
    CheckpointSchedule schedule = new CheckpointSchedule(runtime.createEnvironment());
    schedule.recordComposition();
    for (int changedNodeCount : List.of(400_000, 20_000)) {
      int seconds = 0;
      do {
        schedule.postponeCheckpoint();
        runtime.nowMillis += 1000;
      } while (!schedule.pollDue(changedNodeCount, seconds) && ++seconds < 100);
      assertThat(seconds).isBetween(60, 68);
    }

    schedule.postponeCheckpoint();
    assertThat(schedule.pollDue(64_000, 100)).isTrue();
  }

  @Test
  void checkpointsWhenIdleAndAtClose() {
    Fixtures.create(runtime, disk, createManual(2, 2));
    Replica replica =
        new DataDirectory(disk)
            .open(runtime.createEnvironment(new CheckpointPolicy(100, 1 << 20, 0, 5000)));
    saveInserts(runtime, replica, 10);
    replica.runMaintenance();
    runtime.runAllTasks();
    assertThat(replica.getDocument().getChangedNodeCount()).isPositive();
    runtime.nowMillis += 5000;
    replica.runMaintenance();
    runtime.runAllTasks();
    assertThat(replica.getDocument().getChangedNodeCount()).isZero();

    saveInserts(runtime, replica, 10);
    runtime.await(replica.close());
    assertThat(open(runtime, disk).getDocument().getChangedNodeCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "MEMORY"})
  void findsExactlyTheStoredRecords(FileNames.Kind kind) throws IOException {
    SplittableRandom random = runtime.random;
    TreeMap<Long, NodeRecord> expected = new TreeMap<>();
    RecordTable table;
    try (TableWriter writer = new TableWriter(disk, kind, 1)) {
      long key = 0;
      for (int index = 0; index < 5000; index++) {
        key += 1 + (random.nextInt(50) == 0 ? random.nextLong(1L << 50) : random.nextInt(3));
        int maxLength = random.nextInt(200) == 0 ? 100_000 : 100;
        byte[] structure = new byte[random.nextInt(maxLength)];
        random.nextBytes(structure);
        ByteWriter content = new ByteWriter(16);
        content.writeByte(random.nextInt(256));
        content.writeString("ÿ°".repeat(random.nextInt(maxLength) / 4));
        content.writeBytes(structure);
        byte[] bytes = content.toByteArray();
        int flags = random.nextInt(4) == 0 ? random.nextInt(1, 256) : 0;
        NodeRecord record =
            new NodeRecord(
                key,
                bytes,
                random.nextBoolean(),
                flags,
                flags == 0 ? 0 : random.nextLong(20) << 40,
                flags == 0 ? 0 : random.nextLong(1L << 50));
        expected.put(key, record);
        writer.addRecords(List.of(record));
      }
      table = writer.finish().getFirst();
    }
    for (long key : expected.keySet()) {
      for (long probe = key - 1; probe <= key + 1; probe++) {
        NodeRecord record = expected.get(probe);
        assertThat(table.findRecord(probe)).isEqualTo(record == null ? null : record.bytes());
      }
    }
    List<NodeRecord> all = List.copyOf(expected.values());
    for (var records = table.scanRecords().toIterator(); records.hasNext(); ) {
      NodeRecord actual = records.next();
      NodeRecord record = expected.pollFirstEntry().getValue();
      assertThat(actual.bytes()).isEqualTo(record.bytes());
      assertThat(actual)
          .isEqualTo(
              new NodeRecord(
                  record.key(),
                  actual.bytes(),
                  record.isArchivable(),
                  record.indexFlags(),
                  record.indexValue(),
                  record.indexTime()));
    }
    assertThat(expected).isEmpty();
    for (long value : new long[] {NodeStore.ANY_VALUE, 0, 7L << 40, 1}) {
      List<List<Long>> expectedIndex = new ArrayList<>();
      for (NodeRecord record : all) {
        if ((record.indexFlags() & 5) != 0 && (value < 0 || value == record.indexValue())) {
          expectedIndex.add(
              List.of(
                  record.key(),
                  (long) record.indexFlags(),
                  record.indexValue(),
                  record.indexTime()));
        }
      }
      List<List<Long>> actualIndex = new ArrayList<>();
      table.forEachIndexed(
          5,
          value,
          (key, flags, found, time) -> actualIndex.add(List.of(key, (long) flags, found, time)));
      assertThat(actualIndex).containsExactlyInAnyOrderElementsOf(expectedIndex);
    }
  }

  private int countFiles(String extension) {
    return (int) disk.listFiles().stream().filter(name -> name.endsWith(extension)).count();
  }
}
