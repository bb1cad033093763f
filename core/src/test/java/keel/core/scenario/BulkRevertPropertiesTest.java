package keel.core.scenario;

import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.scenario.RandomTreeEdits.Kind;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import org.junit.jupiter.api.Test;

/** Two authors edit two chapters and two tables, and the edits of one author are reverted. */
class BulkRevertPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.bulkRevertSeedCount", 600);
  private static final int PART_COUNT = 4;

  /** A peer with the index of the part that each of the first author's edits has changed. */
  private record History(Peer peer, List<Id> parts, Map<Id, Integer> edits, List<String> log) {
    Id revertParts(List<Integer> indexes) {
      return peer.revertEdits(
          edits.keySet().stream().filter(id -> indexes.contains(edits.get(id))).toArray(Id[]::new));
    }

    String renderPart(int index) {
      Id root = parts.get(index);
      return index % 2 == 0
          ? listNodes(index).stream().map(NodeView::text).toList().toString()
          : TableTest.renderGrid(Grid.read(peer.document, root));
    }

    List<NodeView> listNodes(int index) {
      return new RandomTreeEdits(peer, parts.get(index), peer.random).listSubtree(parts.get(index));
    }

    List<Id> listSkipped(Id revert, int index) {
      return peer.document.listSkippedNodes(revert).stream()
          .filter(id -> isInside(id, parts.get(index)))
          .sorted()
          .toList();
    }

    private boolean isInside(Id id, Id root) {
      return id != null && (id.equals(root) || isInside(peer.document.getNode(id).parent(), root));
    }
  }

  @Test
  void revertOfAPartDoesNotDependOnOtherParts() {
    int skippedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History whole = createHistory(seed, 0.25);
      Id wholeRevert = whole.revertParts(IntStream.range(0, PART_COUNT).boxed().toList());
      for (int index = 0; index < PART_COUNT; index++) {
        History single = createHistory(seed, 0.25);
        Id revert = single.revertParts(List.of(index));
        assertThat(List.of(whole.renderPart(index), whole.listSkipped(wholeRevert, index)))
            .as("seed %d, part %d: %s", seed, index, whole.log)
            .isEqualTo(List.of(single.renderPart(index), single.listSkipped(revert, index)));
        skippedCount += single.listSkipped(revert, index).size();
      }
    }
    assertThat(skippedCount).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void revertOfTheOnlyAuthorRestoresEachPart() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = createHistory(seed, 0);
      Id revert = history.revertParts(IntStream.range(0, PART_COUNT).boxed().toList());
      for (int index = 0; index < PART_COUNT; index++) {
        assertThat(history.renderPart(index))
            .as("seed %d, skipped %s: %s", seed, history.listSkipped(revert, index), history.log)
            .isEqualTo(createManual().renderPart(index));
      }
    }
  }

  /** Only the reverted author types the digit 9. */
  @Test
  void skippedNamesEachParagraphThatKeepsARevertedKey() {
    int keptCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = createHistory(seed, 0.25);
      Id revert = history.revertParts(List.of(0));
      for (NodeView node : history.listNodes(0)) {
        if (node.text().contains("9")) {
          keptCount++;
          assertThat(history.listSkipped(revert, 0))
              .as("seed %d, result %s: %s", seed, history.renderPart(0), history.log)
              .contains(node.id());
        }
      }
    }
    assertThat(keptCount).isGreaterThan(SEED_COUNT / 20);
  }

  private static History createManual() {
    Peer peer = new Peer(new HashMap<>(), 0);
    NodeContent chapter =
        createNode(
            "chapter",
            Map.of(),
            NodeContent.of("para", "", "Torque to 125 Nm"),
            NodeContent.of("para", "", "and wait 5 min"));
    NodeContent table =
        createNode(
            "table",
            Map.of(),
            createRow("A", "B", "C"),
            createRow("a", "b", ""),
            createRow("d", "", ""),
            createRow("f", "g", "h"));
    TableTest.insertRoot(peer, createNode("book", Map.of(), chapter, table, chapter, table));
    List<Id> parts = peer.document.getChildren(peer.document.getRootId());
    for (int index = 1; index < PART_COUNT; index += 2) {
      TablePlanner planner = new TablePlanner(peer.document, parts.get(index), peer.random);
      TableTest.commitPlan(
          peer, index == 1 ? planner.planSetSpans(1, 1, 1, 2) : planner.planSetSpans(1, 1, 2, 2));
    }
    return new History(peer, parts, new HashMap<>(), new ArrayList<>());
  }

  private static History createHistory(int seed, double colleagueRate) {
    Random random = new Random(seed * 7919L);
    History history = createManual();
    for (int step = 0; step < 16; step++) {
      int index = random.nextInt(PART_COUNT);
      boolean isColleague = random.nextDouble() < colleagueRate;
      int logSize = history.peer.log.size();
      if (index % 2 == 0) {
        editChapter(history, index, random, isColleague);
      } else if (random.nextBoolean()) {
        editTable(history, index, random);
      }
      history.peer.log.stream()
          .skip(isColleague ? Integer.MAX_VALUE : logSize)
          .forEach(edit -> history.edits.put(edit.getId(), index));
      history.log.add(
          "\n" + index + (isColleague ? " other " : " own ") + history.renderPart(index));
    }
    return history;
  }

  private static void editChapter(History history, int index, Random random, boolean isColleague) {
    Peer peer = history.peer;
    List<NodeView> nodes = history.listNodes(index);
    NodeView node = nodes.get(random.nextInt(nodes.size()));
    if (node.equals(nodes.getFirst()) || random.nextInt(4) == 0) {
      List<Kind> kinds = List.of(Kind.INSERT, Kind.DELETE, Kind.SPLIT_TEXT, Kind.JOIN, Kind.JOIN);
      peer.apply(
          new RandomTreeEdits(peer, nodes.getFirst().id(), random)
              .createOperation(kinds.get(random.nextInt(kinds.size())), "Wait 5 n"));
      return;
    }
    int offset = random.nextInt(node.text().length() + 1);
    for (int count = random.nextInt(3); count > 0 && offset > 0; count--) {
      peer.apply(new Operation.Splice(node.id(), --offset, 1, "", null));
    }
    peer.apply(new Operation.Splice(node.id(), offset, 0, isColleague ? "x" : "9", null));
  }

  private static void editTable(History history, int index, Random random) {
    Peer peer = history.peer;
    Id table = history.parts.get(index);
    Grid grid = Grid.read(peer.document, table);
    int row = random.nextInt(grid.rows().size());
    int column = random.nextInt(grid.columns().size());
    TablePlanner planner = new TablePlanner(peer.document, table, peer.random);
    int choice = random.nextInt(5);
    if (choice == 4) {
      peer.apply(new Operation.Move(grid.rows().get(row).node().id(), table, Position.LAST));
      return;
    }
    try {
      TablePlan plan =
          switch (choice) {
            case 0 -> planner.planInsertColumn(column);
            case 1 -> planner.planInsertRow(row);
            case 2 -> planner.planDeleteColumn(column);
            default -> planner.planDeleteRow(row);
          };
      if (grid.rows().size() > 1 && grid.columns().size() > 1) {
        TableTest.commitPlan(peer, plan);
      }
    } catch (InvalidOperationException e) {
      assertThat(Math.min(grid.rows().size(), grid.columns().size())).as("%s", e).isOne();
    }
  }
}
