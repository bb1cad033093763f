package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.readGrid;
import static keel.core.scenario.TableTest.renderGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.table.command.ChangedCells;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value reaches a slot that its author did not see in the cell only with a conflict. */
class UnseenMergeTest {
  private static final int SEED_COUNT = 200;

  private List<Peer> peers = createPeers();
  private Peer ann = peers.getFirst();
  private Peer ben = peers.getLast();

  @Test
  void delayedValueConflictsExactlyIfTheCellHasGrown() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = startHistory(seed);
      Operation.Base base = readBase();
      boolean hasGrown = runColleagueCommand(random);
      List<Id> ownEdits = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        Operation queuedBase = new Operation.Base(base.version(), Map.of(), List.copyOf(ownEdits));
        ownEdits.add(ann.apply(createSplice("" + (70 + count)), queuedBase));
      }
      assertConflictCount(seed, hasGrown ? 1 : 0);
      ann.apply(createSplice("90"), readBase());
      assertConflictCount(seed, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneValueConflictsExactlyIfTheCellHasGrown(boolean isRevert) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = startHistory(seed);
      ann.apply(createSplice("60"));
      List<Id> edits = new ArrayList<>(List.of(ann.apply(createSplice("80"))));
      boolean hasGrown = runColleagueCommand(random);
      if (random.nextBoolean()) {
        edits.add(ann.apply(createSplice("85")));
      }
      Id undo =
          isRevert
              ? ann.revertEdits(edits.toArray(Id[]::new))
              : ann.apply(
                  edits.reversed().stream().map(Operation.Undo::new).toArray(Operation[]::new));
      assertThat(renderGrid(ann)).as("seed %d", seed).startsWith("60");
      assertConflictCount(seed, hasGrown ? 1 : 0);
      ann.undoEdit(undo);
      if (edits.size() == 1 || !hasGrown) {
        assertConflictCount(seed, 0);
      }
    }
  }

  @Test
  void resizeSeesEachLaterChangeOfItsCellAndNoOther() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = startHistory(seed);
      Operation.Base base = readBase();
      boolean hasChanged = random.nextInt(4) == 0;
      if (hasChanged) {
        ann.apply(createSplice("80"));
      } else {
        hasChanged = runColleagueCommand(random);
      }
      assertThat(
              new ChangedCells(ann.document.createSnapshot(), base)
                  .hasChangedCell(readGrid(ann), 0, 0))
          .as("seed %d", seed)
          .isEqualTo(hasChanged);
    }
  }

  @Test
  void delayedValueThatCutsAMergeIsListed() {
    Operation.Base base = readBase();
    Id entry = getEntry(ann, 1, 0);
    applyPlan(ben, planner -> planner.planSetSpans(0, 0, 2, 1));
    Peer.synchronize(peers);
    Id first = ann.apply(new Operation.Splice(entry, 0, 0, "1", null), base);
    ann.apply(
        new Operation.Splice(entry, 1, 0, "2", null),
        new Operation.Base(base.version(), Map.of(), List.of(first)));
    assertThat(renderGrid(ann)).contains("|12");
    assertThat(ann.describeConflicts()).isNotEmpty();
  }

  /** Gives the first cell a random size, which both peers see. */
  private Random startHistory(int seed) {
    Random random = new Random(new Random(seed).nextLong());
    peers = createPeers();
    ann = peers.getFirst();
    ben = peers.getLast();
    int rowSpan = random.nextInt(1, 4);
    int columnSpan = random.nextInt(1, 3);
    if (rowSpan * columnSpan > 1) {
      applyPlan(ben, planner -> planner.planSetSpans(0, 0, rowSpan, columnSpan));
    }
    Peer.synchronize(peers);
    return random;
  }

  /** Returns whether the first cell has got further slots. */
  private boolean runColleagueCommand(Random random) {
    Peer.synchronize(peers);
    var cell = readGrid(ben).rows().getFirst().cells().getFirst();
    int index = random.nextInt(1, 4);
    switch (random.nextInt(5)) {
      case 0 ->
          applyPlan(ben, plan -> plan.planSetSpans(0, 0, cell.rowSpan() + 1, cell.columnSpan()));
      case 1 ->
          applyPlan(ben, plan -> plan.planSetSpans(0, 0, cell.rowSpan(), cell.columnSpan() + 1));
      case 2 -> applyPlan(ben, planner -> planner.planInsertRow(index));
      case 3 -> applyPlan(ben, planner -> planner.planInsertColumn(index));
      default -> ben.apply(new Operation.Splice(getEntry(ben, 4, 0), 0, 0, "11", null));
    }
    Peer.synchronize(peers);
    var result = readGrid(ben).rows().getFirst().cells().getFirst();
    return result.rowSpan() * result.columnSpan() > cell.rowSpan() * cell.columnSpan();
  }

  private void assertConflictCount(int seed, int expectedCount) {
    Peer.synchronize(peers);
    assertThat(ben.describeConflicts())
        .as("seed %d: %s", seed, renderGrid(ben))
        .hasSize(expectedCount);
  }

  private Operation createSplice(String value) {
    Id entry = getEntry(ann, 0, 0);
    return new Operation.Splice(entry, 0, ann.document.getNode(entry).text().length(), value, null);
  }

  private Operation.Base readBase() {
    List<Id> version = new ArrayList<>();
    ann.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    return new Operation.Base(version, Map.of());
  }

  /** Only the first of the 5 x 4 cells has a value. */
  private static List<Peer> createPeers() {
    List<Peer> peers = List.of(new Peer(Map.of(), 1), new Peer(Map.of(), 2));
    NodeContent[] rows =
        IntStream.range(0, 5)
            .mapToObj(
                row ->
                    createNode(
                        "row",
                        Map.of(),
                        IntStream.range(0, 4)
                            .mapToObj(
                                column -> createEntry(row + column == 0 ? "25" : "", Map.of()))
                            .toArray(NodeContent[]::new)))
            .toArray(NodeContent[]::new);
    TableTest.insertRoot(peers.getFirst(), createNode("table", Map.of(), rows));
    Peer.synchronize(peers);
    return peers;
  }
}
