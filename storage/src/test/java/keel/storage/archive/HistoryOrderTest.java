package keel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CompositionPolicy;
import keel.storage.DifferenceCursor;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import keel.storage.file.RepairRequest;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;

/** Peers exchange state and parts of history, join and repair at random. */
class HistoryOrderTest {
  private static final int PEER_COUNT = 4;

  private final List<Replica> replicas = new ArrayList<>();
  private final List<MemoryDisk> disks = new ArrayList<>();
  private final Map<Id, Version> predecessorsByEdit = new HashMap<>();
  private TestRuntime runtime;

  @Test
  void storedOrderIsCausalAndNoHistoryIsLost() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("keel.seedCount", 100); seed++) {
      try {
        runSeed(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=" + seed + ": " + e, e);
      }
    }
  }

  private void runSeed(int seed) throws IOException {
    runtime = new TestRuntime(seed);
    runtime.compositionPolicy = new CompositionPolicy(2, 0, 4 << 10, 2000);
    replicas.clear();
    disks.clear();
    predecessorsByEdit.clear();
    disks.add(new MemoryDisk());
    replicas.add(Fixtures.createAndOpen(runtime, disks.getFirst()));
    for (int step = 0; step < 80; step++) {
      int index = runtime.random.nextInt(replicas.size());
      runAction(index, replicas.get(runtime.random.nextInt(replicas.size())));
      replicas.get(index).runMaintenance();
      runtime.runAllTasks();
      assertCausalOrder(replicas.get(index));
    }
    for (int round = 0; round < 4; round++) {
      for (Replica target : replicas) {
        for (Replica source : replicas) {
          sendState(source, target);
          sendHistory(source, target, Integer.MAX_VALUE);
        }
        target.runMaintenance();
        runtime.runAllTasks();
      }
    }
    for (Replica replica : replicas) {
      assertCausalOrder(replica);
      assertThat(replica.hasHistory()).as("hasHistory").isTrue();
      assertThat(predecessorsByEdit.keySet()).allMatch(replica.getSendableVersion()::contains);
      assertThat(replica.getDocument().getTreeHash())
          .isEqualTo(replicas.getFirst().getDocument().getTreeHash());
    }
    disks.forEach(Fixtures::assertVerifies);
  }

  private void runAction(int index, Replica source) throws IOException {
    Replica replica = replicas.get(index);
    switch (runtime.random.nextInt(14)) {
      case 0 -> {
        if (replicas.size() < PEER_COUNT) {
          disks.add(new MemoryDisk());
          replicas.add(Fixtures.join(runtime, source, disks.getLast()));
        }
      }
      case 1 -> repairOrRejoin(index, source);
      case 2, 3, 4, 5 -> sendState(source, replica);
      case 6, 7 -> sendHistory(source, replica, runtime.random.nextInt(1, 5));
      default -> {
        Version predecessors = FixedVersion.copyOf(replica.getDocument().getVersion());
        predecessorsByEdit.put(
            runtime.await(Fixtures.submitInsert(replica, "step", null)).edit(), predecessors);
      }
    }
  }

  private void repairOrRejoin(int index, Replica source) throws IOException {
    MemoryDisk disk = disks.get(index).copyAfterKill();
    disks.set(index, disk);
    if (runtime.random.nextBoolean()) {
      new DataDirectory(disk).prepareRejoin();
      replicas.set(index, Fixtures.join(runtime, source, disk));
    } else {
      RepairRequest.create(disk);
      replicas.set(
          index, new DataDirectory(disk).openOrRepair(runtime.createEnvironment()).replica());
    }
    assertThat(new DataDirectory(disk).readRepairNotes()).allMatch(note -> note.contains("rejoin"));
  }

  private void sendState(Replica source, Replica target) {
    EditRange range = new EditRange(target.getSendableVersion(), source.getSendableVersion());
    DifferenceCursor cursor = source.readDifference(range, true, true);
    for (Difference next = runtime.await(cursor.readNext());
        next != null;
        next = runtime.await(cursor.readNext())) {
      switch (next) {
        case Difference.Edits edits -> target.appendRemoteEdits(edits.edits());
        case Difference.Composition composition ->
            runtime.await(target.mergeComposition(composition.bytes()));
      }
    }
  }

  /** Sends up to {@code maxEditCount} edits of each gap. */
  private void sendHistory(Replica source, Replica target, int maxEditCount) {
    for (EditRange gap : target.listHistoryGaps()) {
      Replica.HistoryCursor cursor =
          SiteRanges.of(gap).isCoveredBy(source.getSendableVersion())
              ? source.readStoredEdits(gap)
              : null;
      for (int count = 0; cursor != null && count < maxEditCount; count++) {
        HistoryPart part = runtime.await(cursor.readPart(1));
        if (part.edits().isEmpty()) {
          break;
        }
        runtime.await(target.splitHistoryGaps(part));
        runtime.await(target.appendHistory(part.edits()));
      }
    }
  }

  private void assertCausalOrder(Replica replica) {
    Replica.HistoryCursor cursor =
        replica.readStoredEdits(new EditRange(FixedVersion.EMPTY, replica.getSendableVersion()));
    SiteRanges passed = new SiteRanges();
    while (cursor != null) {
      HistoryPart part = runtime.await(cursor.readPart(1));
      if (part.edits().isEmpty()) {
        return;
      }
      Edit edit = part.edits().getFirst();
      part.missing().forEachSite((site, counter) -> passed.addRange(site, 0, counter));
      Version predecessors = predecessorsByEdit.getOrDefault(edit.getId(), FixedVersion.EMPTY);
      assertThat(SiteRanges.subtract(predecessors, passed.toEditRange().to()).countCounters())
          .as("predecessors that follow %s", edit.getId())
          .isZero();
      passed.addEdit(edit);
    }
  }
}
