package keel.core.intention;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.intention.Action.Kind;
import keel.core.table.Grid;

/** Checks on one merged view that each value is in its own row and column, and none is lost. */
final class TableRules {
  private record Slot(Id row, String column) {}

  private final History history;
  private final View merged;

  TableRules(History history, View merged) {
    this.history = history;
    this.merged = merged;
  }

  void checkAll() {
    checkSlots();
    checkSpans();
    checkSpansAreComplete();
    for (View view : history.listEarlierViews(merged)) {
      view.words.stream().filter(word -> !merged.showsWord(word)).forEach(this::checkHiddenValue);
      checkOrder("changed row order", listRows(view), listRows(merged));
      checkOrder(
          "changed column order",
          listColumns(view).stream().filter(column -> !isMovedSince(view, column)).toList(),
          listColumns(merged));
    }
  }

  static void checkNoDuplicates(Stream<Grid.Cell> cells) {
    List<String> values =
        cells
            .flatMap(cell -> cell.entries().stream())
            .flatMap(entry -> View.splitWords(entry.text()).stream())
            .toList();
    Workload.checkEqual("doubled value", values.stream().distinct().toList(), values);
  }

  /** The undo of a resize or deletion gives a later value to no slot in which nobody saw it. */
  static void checkNoLaterValueSpreads(History history, Action undo) {
    if (undo.getOriginal().kind() != Kind.SPAN && undo.getOriginal().kind() != Kind.DELETE) {
      return;
    }
    Map<String, Set<Slot>> before = new HashMap<>();
    addSlots(undo.before().grid, before);
    history.listActions(undo.before()).forEach(action -> addSlots(action.after().grid, before));
    Map<String, Set<Slot>> returned = new HashMap<>();
    addSlots(undo.undone().before().grid, returned);
    Set<Slot> returnedSlots = new HashSet<>();
    returned.values().forEach(returnedSlots::addAll);
    Map<String, Set<Slot>> after = new HashMap<>();
    addSlots(undo.after().grid, after);
    before.forEach(
        (value, formerSlots) -> {
          Set<Slot> added = new HashSet<>(after.getOrDefault(value, Set.of()));
          added.removeAll(formerSlots);
          added.retainAll(returnedSlots);
          if (!added.isEmpty()
              && undo.before().words.contains(value)
              && !undo.undone().after().words.contains(value)) {
            throw new Violation("undo spreads a later value", value);
          }
        });
  }

  /** Each value covers a slot in which an author saw it after a command of their own. */
  private void checkSlots() {
    Map<String, Set<Slot>> authored = new HashMap<>();
    addSlots(history.getInitialView().grid, authored);
    for (Action action : history.listActions(merged)) {
      if (action.kind() != Kind.UNDO) {
        addSlots(action.after().grid, authored);
      }
    }
    Map<String, Set<Slot>> shown = new HashMap<>();
    addSlots(merged.grid, shown);
    for (String value : merged.words) {
      if (!shown.containsKey(value)) {
        if (isListedCopy(value) && isReplaced(value)) {
          continue;
        }
        throw new Violation("value outside the grid", value);
      }
      if (Collections.disjoint(shown.get(value), authored.getOrDefault(value, Set.of()))) {
        throw new Violation("value in another row or column", value);
      }
    }
  }

  /** A merged cell and its copies cover only the rows and columns in which an author saw them. */
  private void checkSpans() {
    Set<List<Object>> authored = listCoverage(history.getInitialView());
    for (Action action : history.listActions(merged)) {
      if (action.kind() != Kind.UNDO) {
        Set<List<Object>> added = listCoverage(action.after());
        added.removeAll(listCoverage(action.before()));
        authored.addAll(added);
      }
    }
    for (List<Object> pair : listCoverage(merged)) {
      if (!authored.contains(pair)) {
        throw new Violation("span over another row or column", pair.toString());
      }
    }
  }

  /**
   * No row or column has a missing cell where an author saw a merged value, unless a resize has
   * excluded it or a conflict is listed.
   */
  private void checkSpansAreComplete() {
    if (history.isListed(merged, conflict -> conflict.kind() != Conflict.Kind.CONCURRENT_TEXT)) {
      return;
    }
    Set<List<Object>> expected = new HashSet<>();
    history.listEarlierViews(merged).forEach(view -> expected.addAll(listCoverage(view)));
    Set<List<Object>> removedSlots = new HashSet<>();
    for (Action action : history.listActions(merged)) {
      if (action.getOriginal().kind() == Kind.SPAN) {
        Id resized = findOriginal(action.after(), action.node());
        Set<List<Object>> remainingSlots = listCoveredSlots(action.after(), resized);
        removedSlots.removeAll(remainingSlots);
        listCoveredSlots(action.before(), resized).stream()
            .filter(slot -> !remainingSlots.contains(slot))
            .forEach(removedSlots::add);
        Set<List<Object>> covered = listCoverage(action.after());
        expected.removeIf(
            pair ->
                pair.getFirst().equals(resized)
                    && (action.kind() == Kind.UNDO || !covered.contains(pair)));
      }
    }
    for (String value : merged.words) {
      Id original = findOriginal(merged, merged.getWordPath(value).getFirst());
      for (Grid.Row row : merged.grid.rows()) {
        for (Grid.Cell cell : row.cells()) {
          Grid.Column column = merged.grid.columns().get(cell.columnIndex());
          if (cell.entries().isEmpty()
              && !column.isRetained()
              && row.node().state() == NodeState.LIVE
              && !removedSlots.contains(List.of(original, row.node().id(), column.id()))
              && expected.contains(List.of(original, row.node().id()))
              && expected.contains(List.of(original, column.id()))) {
            throw new Violation("slot without its merged value", value);
          }
        }
      }
    }
  }

  /**
   * Returns {@code original}, the row id and the column id for each slot that it or a copy covers.
   */
  private static Set<List<Object>> listCoveredSlots(View view, Id original) {
    Set<List<Object>> slots = new HashSet<>();
    List<Id> rows = listRows(view);
    List<String> columns = listColumns(view);
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : view.grid.rows().get(rowIndex).cells()) {
        if (!cell.entries().isEmpty()
            && findOriginal(view, cell.entries().getFirst().id()).equals(original)) {
          for (Id row : rows.subList(rowIndex, rowIndex + cell.rowSpan())) {
            columns
                .subList(cell.columnIndex(), cell.columnIndex() + cell.columnSpan())
                .forEach(column -> slots.add(List.of(original, row, column)));
          }
        }
      }
    }
    return slots;
  }

  /** Returns a pair of the original entry and the id of each row and column that a cell covers. */
  private static Set<List<Object>> listCoverage(View view) {
    Set<List<Object>> pairs = new HashSet<>();
    List<Id> rows = listRows(view);
    List<String> columns = listColumns(view);
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : view.grid.rows().get(rowIndex).cells()) {
        List<Object> ids = new ArrayList<>(rows.subList(rowIndex, rowIndex + cell.rowSpan()));
        ids.addAll(columns.subList(cell.columnIndex(), cell.columnIndex() + cell.columnSpan()));
        if (!cell.entries().isEmpty()) {
          Id original = findOriginal(view, cell.entries().getFirst().id());
          ids.forEach(id -> pairs.add(List.of(original, id)));
        }
      }
    }
    return pairs;
  }

  private static Id findOriginal(View view, Id entry) {
    NodeView node = view.nodes.getOrDefault(entry, view.deletedNodes.get(entry));
    String source =
        node == null
            ? null
            : node.attributes().getOrDefault("keel-span", node.attributes().get("keel-copy-of"));
    return source == null || source.equals(entry.toString())
        ? entry
        : findOriginal(view, Id.parse(source));
  }

  /** The grid may omit a copy of a merged cell only as the hidden side of an open conflict. */
  private boolean isListedCopy(String value) {
    Id entry = merged.getWordPath(value).getFirst();
    return merged.nodes.get(entry).attributes().containsKey("keel-copy-of")
        && merged.conflicts.stream()
            .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_SPLIT)
            .flatMap(conflict -> conflict.sides().stream().skip(1))
            .anyMatch(side -> entry.equals(side.target()));
  }

  /**
   * Returns whether typing, an undo or the other side of a text conflict has replaced {@code
   * value}.
   */
  private boolean isReplaced(String value) {
    return merged.listSideWords().contains(value)
        || history.hasAction(
            merged,
            action ->
                action.getOriginal().kind() == Kind.TYPE
                    && (action.hidesWord(value)
                        || (action.undone() != null
                            && action.undone().listAddedWords().contains(value))));
  }

  private void checkHiddenValue(String value) {
    if (!history.hasAction(
            merged,
            action ->
                action.hidesWord(value)
                    || action.before().listSideWords().contains(value)
                    || (action.undone() != null
                        && action.undone().listAddedWords().contains(value)))
        && !merged.listSideWords().contains(value)
        && !history.isListed(
            merged,
            conflict ->
                conflict.kind() == Conflict.Kind.EDITED_WHILE_DELETED
                    && merged.deletedNodes.values().stream()
                        .filter(node -> View.splitWords(node.text()).contains(value))
                        .anyMatch(node -> merged.getPath(node.id()).contains(conflict.node())))) {
      throw new Violation("lost value", value);
    }
  }

  private boolean isMovedSince(View view, String column) {
    return history.hasAction(
        merged,
        action ->
            !view.contains(action)
                && action.getOriginal().kind() == Kind.MOVE
                && action.getOriginal().after().grid.columns().stream()
                    .anyMatch(
                        each ->
                            each.id().equals(column)
                                && !action.getOriginal().before().grid.columns().contains(each)));
  }

  private static <T> void checkOrder(String rule, List<T> earlier, List<T> later) {
    Workload.checkEqual(
        rule,
        earlier.stream().filter(later::contains).toList(),
        later.stream().filter(earlier::contains).toList());
  }

  private static List<Id> listRows(View view) {
    return view.grid.rows().stream().map(row -> row.node().id()).toList();
  }

  private static List<String> listColumns(View view) {
    return view.grid.columns().stream().map(Grid.Column::id).toList();
  }

  private static void addSlots(Grid grid, Map<String, Set<Slot>> slotsByValue) {
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
        Set<Slot> slots = new HashSet<>();
        for (Grid.Row row : grid.rows().subList(rowIndex, rowIndex + cell.rowSpan())) {
          for (int index = 0; index < cell.columnSpan(); index++) {
            slots.add(
                new Slot(row.node().id(), grid.columns().get(cell.columnIndex() + index).id()));
          }
        }
        for (NodeView entry : cell.entries()) {
          for (String value : View.splitWords(entry.text())) {
            slotsByValue.computeIfAbsent(value, _ -> new HashSet<>()).addAll(slots);
          }
        }
      }
    }
  }
}
