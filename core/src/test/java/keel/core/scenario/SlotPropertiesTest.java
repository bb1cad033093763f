package keel.core.scenario;

import static keel.core.scenario.TableTest.readGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.scenario.TableHistory.Action;
import keel.core.table.Grid;
import org.junit.jupiter.api.Test;

/**
 * The value of a slot is one that somebody put there, and a slot loses its value only to somebody
 * who saw that; otherwise a conflict names its row. The oracle reads only the grids that the
 * authors saw. {@code -Dkeel.slots.firstSeed} and {@code -Dkeel.slots.count} select other seeds.
 */
class SlotPropertiesTest {
  private static final int STEP_COUNT = 16;

  private record Slot(Id row, String column) {}

  @Test
  void slotShowsWhatAnAuthorPutThereOrItsRowHasAConflict() {
    long firstSeed = Long.getLong("keel.slots.firstSeed", 0);
    List<String> failures =
        LongStream.range(firstSeed, firstSeed + Long.getLong("keel.slots.count", 1000))
            .parallel()
            .mapToObj(SlotPropertiesTest::findFailure)
            .filter(Objects::nonNull)
            .sorted((first, second) -> first.length() - second.length())
            .toList();
    assertThat(failures.stream().limit(6)).as("%d failures", failures.size()).isEmpty();
  }

  private static String findFailure(long seed) {
    TableHistory history = new TableHistory(seed);
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        checkSlots(history, history.runStep());
      }
      Peer.synchronize(history.peers);
      Peer peer = history.peers.getFirst();
      history.addTrace(peer, "receives all");
      checkSlots(history, peer);
      List<Object> expected = peer.describeState();
      history.peers.getLast().restart();
      history.peers.forEach(other -> assertThat(other.describeState()).isEqualTo(expected));
      return null;
    } catch (AssertionError | RuntimeException failure) {
      return "\n" + history.trace + "\n" + failure + " at " + failure.getStackTrace()[0] + "\n";
    }
  }

  private static void checkSlots(TableHistory history, Peer peer) {
    List<Action> actions = history.listActions(peer);
    Grid grid = readGrid(peer);
    Set<Id> listedRows = listRowsWithConflicts(peer, grid);
    readValues(grid)
        .forEach(
            (slot, values) -> {
              if (listedRows.contains(slot.row)) {
                return;
              }
              for (String value : values) {
                if (!wasPutInSlot(history, actions, slot, value)) {
                  throw new AssertionError("nobody put " + value + " in " + describe(grid, slot));
                }
              }
              if (values.isEmpty() && hasLostValue(history, actions, slot)) {
                throw new AssertionError("nobody emptied " + describe(grid, slot));
              }
            });
  }

  /**
   * A restore puts a value only in the slots of a cell whose text it changes, and an undo or revert
   * only in those of them in which the undone action had changed a value.
   */
  private static boolean wasPutInSlot(
      TableHistory history, List<Action> actions, Slot slot, String value) {
    return getValues(history.initial, slot).contains(value)
        || actions.stream()
            .filter(action -> getValues(action.after(), slot).contains(value))
            .anyMatch(
                action ->
                    (action.isExplicit() && !getValues(action.before(), slot).contains(value))
                        || (changesText(action, slot) && hasChosenSlot(action.undone(), slot)));
  }

  private static boolean hasChosenSlot(Action undone, Slot slot) {
    return undone == null
        || (!getValues(undone.before(), slot).equals(getValues(undone.after(), slot))
            && hasChosenSlot(undone.undone(), slot));
  }

  private static boolean changesText(Action action, Slot slot) {
    List<NodeView> before = readEntries(action.before()).getOrDefault(slot, List.of());
    List<NodeView> after = readEntries(action.after()).get(slot);
    return (before.size() > after.size() && before.containsAll(after))
        || after.stream()
            .anyMatch(
                entry ->
                    before.stream()
                        .anyMatch(
                            old ->
                                old.id().equals(entry.id()) && !old.text().equals(entry.text())));
  }

  /** Returns whether the slot got a value that no later or concurrent action has removed. */
  private static boolean hasLostValue(TableHistory history, List<Action> actions, Slot slot) {
    List<NodeView> formerEntries =
        Stream.concat(Stream.of(history.initial), actions.stream().map(Action::after))
            .flatMap(grid -> readEntries(grid).getOrDefault(slot, List.of()).stream())
            .toList();
    List<Action> removals =
        actions.stream().filter(action -> removesValue(action, slot, formerEntries)).toList();
    return (hasValue(history.initial, slot) && removals.isEmpty())
        || actions.stream()
            .filter(action -> fillsSlot(action, slot))
            .anyMatch(
                filling ->
                    removals.stream().allMatch(removal -> filling.seen().contains(removal.edit())));
  }

  /**
   * An undo may empty only a slot that the undone action had filled or merged. A resize chooses all
   * slots of its value, also those that it leaves empty.
   */
  private static boolean removesValue(Action action, Slot slot, List<NodeView> formerEntries) {
    Action undone = action.undone();
    if (hasValue(action.after(), slot)) {
      return false;
    } else if (!action.isExplicit()) {
      return undone != null
          && (fillsSlot(undone, slot)
              || (!hasValue(undone.before(), slot)
                  && listEntryIds(undone.after(), slot).stream()
                      .anyMatch(id -> !listEntryIds(undone.before(), slot).contains(id))));
    }
    NodeView resized = action.resizedEntry();
    return readValues(action.after()).containsKey(slot)
        && (hasValue(action.before(), slot)
            || (resized != null
                && (action.listedRows().contains(slot.row)
                    || formerEntries.stream()
                        .anyMatch(
                            entry ->
                                entry.id().equals(resized.id())
                                    || (!entry.text().isEmpty()
                                        && entry.text().equals(resized.text()))))));
  }

  private static List<Id> listEntryIds(Grid grid, Slot slot) {
    return readEntries(grid).getOrDefault(slot, List.of()).stream().map(NodeView::id).toList();
  }

  private static boolean fillsSlot(Action action, Slot slot) {
    return hasValue(action.after(), slot) && !hasValue(action.before(), slot);
  }

  private static boolean hasValue(Grid grid, Slot slot) {
    return !getValues(grid, slot).isEmpty();
  }

  private static Set<String> getValues(Grid grid, Slot slot) {
    return readValues(grid).getOrDefault(slot, Set.of());
  }

  /** A conflict of an entry names each row of its cell. */
  private static Set<Id> listRowsWithConflicts(Peer peer, Grid grid) {
    Set<Id> named = new HashSet<>();
    for (Conflict conflict : peer.document.listConflicts()) {
      if (conflict.kind() != Conflict.Kind.CONCURRENT_TEXT) {
        named.add(conflict.node());
        named.add(peer.document.getNode(conflict.node()).parent());
        conflict.sides().forEach(side -> named.add(side.target()));
      }
    }
    Set<Id> rows = new HashSet<>(named);
    readEntries(grid)
        .forEach(
            (slot, entries) -> {
              if (entries.stream().anyMatch(entry -> named.contains(entry.id()))) {
                rows.add(slot.row);
              }
            });
    return rows;
  }

  private static Map<Slot, Set<String>> readValues(Grid grid) {
    Map<Slot, Set<String>> values = new HashMap<>();
    readEntries(grid)
        .forEach(
            (slot, entries) ->
                values.put(
                    slot,
                    entries.stream()
                        .map(NodeView::text)
                        .filter(text -> !text.isEmpty())
                        .collect(Collectors.toSet())));
    return values;
  }

  /** Omits the missing cells of retained rows and columns, which are deleted. */
  private static Map<Slot, List<NodeView>> readEntries(Grid grid) {
    Map<Slot, List<NodeView>> entries = new HashMap<>();
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
        for (Grid.Row row : grid.rows().subList(rowIndex, rowIndex + cell.rowSpan())) {
          for (int offset = 0; offset < cell.columnSpan(); offset++) {
            Grid.Column column = grid.columns().get(cell.columnIndex() + offset);
            if (!cell.entries().isEmpty()
                || (row.node().state() == NodeState.LIVE && !column.isRetained())) {
              entries.put(new Slot(row.node().id(), column.id()), cell.entries());
            }
          }
        }
      }
    }
    return entries;
  }

  private static String describe(Grid grid, Slot slot) {
    return "rowIndex="
        + grid.rows().stream().map(row -> row.node().id()).toList().indexOf(slot.row)
        + ", columnIndex="
        + grid.columns().stream().map(Grid.Column::id).toList().indexOf(slot.column);
  }
}
