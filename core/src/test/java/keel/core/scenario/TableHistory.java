package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.readGrid;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;

/** Random commands of two or three peers on one table with merged cells. */
final class TableHistory {
  /**
   * One edit.
   *
   * @param undone the action that it undoes or reverts, or null
   * @param isExplicit false for an undo, revert or restore
   * @param resizedEntry the entry that it resizes, or null
   * @param listedRows the targets of the conflicts before it
   * @param seen the earlier actions that its author held
   */
  record Action(
      Id edit,
      Action undone,
      boolean isExplicit,
      NodeView resizedEntry,
      List<Id> listedRows,
      List<Id> seen,
      Grid before,
      Grid after) {}

  private static final int ROW_COUNT = 5;
  private static final int COLUMN_COUNT = 3;

  final List<Peer> peers = new ArrayList<>();
  final List<Action> actions = new ArrayList<>();
  final StringBuilder trace = new StringBuilder();
  final Grid initial;

  private final Random random;
  private final Map<Peer, List<Action>> actionsByPeer = new HashMap<>();
  private final List<Id> deletedNodes = new ArrayList<>();
  private int valueCount;

  /** That of the current step. */
  private NodeView resizedEntry;

  TableHistory(long seed) {
    random = new Random(new Random(seed).nextLong());
    for (int rank = random.nextInt(2, 4); rank > 0; rank--) {
      peers.add(new Peer(Map.of(), rank));
      actionsByPeer.put(peers.getLast(), new ArrayList<>());
    }
    TableTest.insertRoot(peers.getFirst(), createTable());
    Peer.synchronize(peers);
    initial = readGrid(peers.getFirst());
    trace.append("seed ").append(seed).append(": ").append(TableTest.renderGrid(initial));
  }

  /** Returns the peer whose state has changed. */
  Peer runStep() {
    Peer peer = pickElement(peers);
    peer.clockMillis += 20_000;
    resizedEntry = null;
    if (random.nextInt(4) == 0) {
      Peer source = pickElement(peers);
      peer.receiveEdits(source.log);
      addTrace(peer, "receives from " + peers.indexOf(source));
    } else {
      try {
        runCommand(peer);
      } catch (InvalidOperationException refusal) {
        addTrace(peer, "is refused");
      }
    }
    return peer;
  }

  /** Returns the actions that {@code peer} holds. */
  List<Action> listActions(Peer peer) {
    List<Id> held = peer.log.stream().map(Edit::getId).toList();
    return actions.stream().filter(action -> held.contains(action.edit)).toList();
  }

  private void runCommand(Peer peer) {
    Grid grid = readGrid(peer);
    if (grid.rows().size() < 2 || grid.columns().isEmpty()) {
      return;
    }
    int row = random.nextInt(grid.rows().size());
    int column = random.nextInt(grid.columns().size());
    int index = random.nextInt(grid.columns().size());
    Id rowId = grid.rows().get(row).node().id();
    switch (random.nextInt(20)) {
      case 0 -> runPlan(peer, "inserts row " + row, planner -> planner.planInsertRow(row));
      case 1, 2 -> {
        runPlan(peer, "deletes row " + row, planner -> planner.planDeleteRow(row));
        deletedNodes.add(rowId);
      }
      case 3 -> runPlan(peer, "inserts column " + column, plan -> plan.planInsertColumn(column));
      case 4 -> runPlan(peer, "deletes column " + column, plan -> plan.planDeleteColumn(column));
      case 5 ->
          runPlan(
              peer,
              "moves column " + column + " to " + index,
              planner -> planner.planMoveColumns(column, 1, index));
      case 6, 7 -> moveRow(peer, grid, row);
      case 8, 9, 10, 11, 12, 13, 14 -> changeCell(peer, grid, row);
      case 15 -> restoreNode(peer);
      case 16, 17, 18 -> reverseAction(peer, actionsByPeer.get(peer), /* isRevert= */ false);
      default -> reverseAction(peer, listActions(peer), /* isRevert= */ true);
    }
  }

  private void moveRow(Peer peer, Grid grid, int row) {
    int previous = random.nextInt(-1, grid.rows().size());
    Position position =
        previous < 0 ? Position.FIRST : new Position.After(grid.rows().get(previous).node().id());
    if (previous != row) {
      Operation move =
          new Operation.Move(grid.rows().get(row).node().id(), grid.table().id(), position);
      runAction(
          peer, "moves row " + row + " after " + previous, null, true, () -> peer.apply(move));
    }
  }

  /** Prefers a merged cell. */
  private void changeCell(Peer peer, Grid grid, int firstChoice) {
    List<Integer> mergedRows =
        IntStream.range(0, grid.rows().size())
            .filter(index -> grid.rows().get(index).cells().stream().anyMatch(this::isMerged))
            .boxed()
            .toList();
    boolean picksMerged = !mergedRows.isEmpty() && random.nextBoolean();
    int row = picksMerged ? pickElement(mergedRows) : firstChoice;
    List<Grid.Cell> cells =
        grid.rows().get(row).cells().stream()
            .filter(each -> !picksMerged || isMerged(each))
            .toList();
    if (cells.isEmpty()) {
      return;
    }
    Grid.Cell cell = pickElement(cells);
    int column = cell.columnIndex();
    String slot = " " + row + "," + column;
    String value = createValue();
    int choice = random.nextInt(12);
    if (cell.entries().isEmpty()) {
      runPlan(peer, "fills" + slot, planner -> planner.planFillCell(row, column, value));
      return;
    }
    Id entry = cell.entries().getFirst().id();
    if (choice < 6) {
      resizedEntry = cell.entries().getFirst();
      int rowSpan = random.nextInt(1, 4);
      int columnSpan = random.nextInt(1, 3);
      runPlan(
          peer,
          "resizes" + slot + " to " + rowSpan + "x" + columnSpan,
          planner -> planner.planSetSpans(row, column, rowSpan, columnSpan));
    } else if (choice == 6) {
      runAction(peer, "deletes" + slot, null, true, () -> peer.apply(new Operation.Delete(entry)));
      deletedNodes.add(entry);
    } else {
      int length = cell.entries().getFirst().text().length();
      Operation splice = new Operation.Splice(entry, 0, length, value, null);
      runAction(peer, "types in" + slot, null, true, () -> peer.apply(splice));
    }
  }

  private void restoreNode(Peer peer) {
    List<Id> candidates = peer.document.listMemoryRoots();
    List<Id> nodes = deletedNodes.stream().filter(candidates::contains).toList();
    if (!nodes.isEmpty()) {
      Operation restore = new Operation.Restore(pickElement(nodes));
      runAction(peer, "restores", null, false, () -> peer.apply(restore));
    }
  }

  private void reverseAction(Peer peer, List<Action> candidates, boolean isRevert) {
    if (!candidates.isEmpty()) {
      Action undone = random.nextBoolean() ? candidates.getLast() : pickElement(candidates);
      runAction(
          peer,
          (isRevert ? "reverts #" : "undoes #") + actions.indexOf(undone),
          undone,
          false,
          () -> isRevert ? peer.revertEdits(undone.edit) : peer.undoEdit(undone.edit));
    }
  }

  private void runPlan(Peer peer, String description, Function<TablePlanner, TablePlan> plan) {
    runAction(peer, description, null, true, () -> applyPlan(peer, plan));
  }

  private void runAction(
      Peer peer, String description, Action undone, boolean isExplicit, Supplier<Id> command) {
    Grid before = readGrid(peer);
    List<Id> seen = listActions(peer).stream().map(Action::edit).toList();
    List<Id> listedRows =
        peer.document.listConflicts().stream()
            .flatMap(conflict -> conflict.sides().stream().map(Conflict.Side::target))
            .toList();
    Action action =
        new Action(
            command.get(),
            undone,
            isExplicit,
            resizedEntry,
            listedRows,
            seen,
            before,
            readGrid(peer));
    addTrace(peer, "#" + actions.size() + " " + description);
    actions.add(action);
    actionsByPeer.get(peer).add(action);
  }

  void addTrace(Peer peer, String description) {
    trace.append(
        "%n%d %s: %s %s"
            .formatted(
                peers.indexOf(peer),
                description,
                TableTest.renderGrid(peer),
                peer.describeConflicts()));
  }

  /** The first column names the rows. One cell is merged, and many are missing. */
  private NodeContent createTable() {
    int firstRow = random.nextInt(2);
    int lastRow = firstRow + random.nextInt(1, 3);
    int lastColumn = random.nextInt(1, COLUMN_COUNT);
    List<NodeContent> children = new ArrayList<>();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      children.add(createNode("colspec", Map.of("colname", "c" + column)));
    }
    for (int row = 0; row < ROW_COUNT; row++) {
      List<NodeContent> entries = new ArrayList<>();
      entries.add(createEntry("M" + row, Map.of("colname", "c0")));
      for (int column = 1; column < COLUMN_COUNT; column++) {
        if (row == firstRow && column == 1) {
          String moreRows = Integer.toString(lastRow - firstRow);
          entries.add(
              createEntry(
                  createValue(),
                  Map.of("morerows", moreRows, "namest", "c1", "nameend", "c" + lastColumn)));
        } else if ((row < firstRow || row > lastRow || column > lastColumn)
            && random.nextBoolean()) {
          String text = random.nextBoolean() ? createValue() : "";
          entries.add(createEntry(text, Map.of("colname", "c" + column)));
        }
      }
      children.add(createNode("row", Map.of(), entries.toArray(NodeContent[]::new)));
    }
    return createNode("table", Map.of(), children.toArray(NodeContent[]::new));
  }

  private boolean isMerged(Grid.Cell cell) {
    return cell.rowSpan() * cell.columnSpan() > 1;
  }

  private String createValue() {
    return Integer.toString(10 + valueCount++);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
