package keel.core.conflict;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.EntryCopies;
import keel.core.table.SlotRecords;
import keel.core.table.Slots;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.tree.ChildLists;

/**
 * The last check of a merged cell: each slot shows what its {@link SlotRecords} say. Of consecutive
 * rows with records of one span, the first has the conflicts, so each row is read once.
 */
final class SlotConflicts {
  /** A finding is confirmed with this many further rows on each side. */
  private static final int MARGIN_ROW_COUNT = 2 * SpanRows.MAX_GAP_LENGTH;

  private final NodeSource nodes;
  private final int span;
  private final Map<String, String> tableAttributes;
  private final Slots slots;
  private final SlotRecords records;
  private final Map<Id, Conflict.Side> lostRows = new LinkedHashMap<>(0);
  private final Map<Id, Conflict.Side> unseenRows = new LinkedHashMap<>(0);
  private final List<Conflict.Side> lostValues = new ArrayList<>(0);
  private final List<Conflict.Side> unseenValues = new ArrayList<>(0);

  /** An original column exists only while some row has an entry in it, unless it is pinned. */
  private boolean mayLackColumn;

  /** A value in another row can retain a deleted column in which nobody saw the content. */
  private boolean mayHaveRetainedColumn;

  private SlotConflicts(NodeSource nodes, int span, List<Node> run, int marginRowCount) {
    this.nodes = nodes;
    this.span = span;
    StoredTable table = new StoredTable(nodes, run.getFirst());
    tableAttributes = NodeViews.getAttributes(table.table);
    if (nodes.getOwner(table.row.placement).getChildCount() > marginRowCount) {
      List<Node> rows =
          new ArrayList<>(listRowsBeyond(run.getFirst(), -1, marginRowCount).reversed());
      rows.addAll(run);
      rows.addAll(listRowsBeyond(run.getLast(), 1, Math.max(1, marginRowCount)));
      table.selectRows(rows);
    }
    slots = new Slots(new TableSource(table, nodes.sites.unpack(table.table.id)));
    records = new SlotRecords(nodes);
    run.forEach(this::checkRow);
    int index = slots.rows.indexOf(nodes.sites.unpack(run.getLast().id));
    slots.rows.subList(index + 1, slots.rows.size()).stream()
        .takeWhile(
            row -> slots.getCells(row).values().stream().anyMatch(cell -> cell.isInSpan(span)))
        .map(row -> nodes.getNode(nodes.sites.pack(row)))
        .takeWhile(row -> !listSpans(row).contains(span))
        .forEach(this::checkRow);
  }

  /** Reads no other node. */
  static boolean mayHaveConflict(Node node) {
    return node.hasKind(EntryKind.SLOT) && node.state.isVisible() && node.type.equals("row");
  }

  /** Returns the sides of each conflict. {@code hasLateEdit} is as in {@link TableConflicts}. */
  static List<List<Conflict.Side>> findSides(
      NodeSource nodes, Node row, Predicate<Node> hasLateEdit) {
    Node group = mayHaveConflict(row) ? nodes.getParent(row) : null;
    if (group == null
        || group.state != NodeState.LIVE
        || new StoredTable(nodes, row).table.state != NodeState.LIVE) {
      return List.of();
    }
    IntSet spans = listSpans(row);
    Node above = ChildLists.findSibling(nodes, row, -1);
    if (above != null) {
      spans.removeAll(listSpans(above));
    }
    List<List<Conflict.Side>> conflicts = new ArrayList<>(0);
    for (int span : spans.intStream().sorted().toArray()) {
      List<Node> run = listRun(nodes, row, span, 1);
      SlotConflicts check = new SlotConflicts(nodes, span, run, 0);
      if (check.mayLackColumn
          || check.mayHaveRetainedColumn
          || !check.lostRows.isEmpty()
          || !check.unseenRows.isEmpty()) {
        int marginRowCount = check.mayLackColumn ? Integer.MAX_VALUE : MARGIN_ROW_COUNT;
        new SlotConflicts(nodes, span, run, marginRowCount).addConflicts(conflicts, hasLateEdit);
      }
    }
    return conflicts;
  }

  /** Returns a side for each row that lacks the value of {@code entry}, as {@code row} does. */
  static List<Conflict.Side> listLostRows(NodeSource nodes, Node entry, Node row) {
    int span = Slots.hashSpanId(SpanIds.getSpanId(NodeViews.createView(nodes, entry)));
    if (!listSpans(row).contains(span)) {
      return List.of();
    }
    List<Node> run = listRun(nodes, listRun(nodes, row, span, -1).getLast(), span, 1);
    return List.copyOf(new SlotConflicts(nodes, span, run, MARGIN_ROW_COUNT).lostRows.values());
  }

  /** Returns the consecutive rows with records of {@code span}, from {@code start} on. */
  private static List<Node> listRun(NodeSource nodes, Node start, int span, int direction) {
    List<Node> run = new ArrayList<>();
    for (Node row = start;
        row != null && listSpans(row).contains(span);
        row = ChildLists.findSibling(nodes, row, direction)) {
      run.add(row);
    }
    return run;
  }

  private void addConflicts(List<List<Conflict.Side>> conflicts, Predicate<Node> hasLateEdit) {
    if (!lostRows.isEmpty() && !isLossListedOnEntry(hasLateEdit)) {
      lostValues.addAll(lostRows.values());
      conflicts.add(lostValues);
    }
    if (!unseenRows.isEmpty()) {
      unseenValues.addAll(unseenRows.values());
      conflicts.add(unseenValues);
    }
  }

  private void checkRow(Node row) {
    Id rowId = nodes.sites.unpack(row.id);
    Map<String, Slots.Cell> cells = slots.getCells(rowId);
    List<SlotRecord> ofSpan =
        row.<SlotRecord>getList(EntryKind.SLOT).stream()
            .filter(each -> each.span() == span)
            .toList();
    for (SlotRecord record : row.state == NodeState.LIVE ? ofSpan : List.<SlotRecord>of()) {
      String column = record.columns();
      if (!SlotRecords.isReleased(record) && !cells.containsKey(column)) {
        mayLackColumn |=
            !column.startsWith("n")
                && !tableAttributes.containsKey(TableAttributes.DELETED + column);
        mayHaveRetainedColumn |=
            cells.values().stream()
                .anyMatch(
                    cell -> cell.isInSpan(span) && cell.hashContent() != record.contentHash());
      }
    }
    cells.forEach(
        (column, cell) -> {
          List<SlotRecord> all = SlotRecords.listRecords(row, column);
          SlotRecord lost =
              SlotRecords.findLostValue(
                  all.stream().filter(each -> each.span() == span).toList(), cell);
          if (lost != null) {
            if (lostValues.isEmpty()) {
              lostValues.add(createSide(Conflict.Action.EDIT, lost.id(), lost.entry()));
            }
            lostRows.putIfAbsent(rowId, createSide(Conflict.Action.MOVE, row.id, row.id));
          } else if (cell.isInSpan(span)
              && !hasCompetingCopies(cell)
              && records.hasUnseenValue(all, cell, rowId, column)) {
            if (unseenValues.isEmpty()) {
              unseenValues.add(createValueSide(cell));
            }
            long recordId = all.isEmpty() ? row.id : all.getFirst().id();
            unseenRows.putIfAbsent(rowId, createSide(Conflict.Action.KEEP, recordId, row.id));
          }
        });
  }

  /** {@link RowCopies} lists those. */
  private static boolean hasCompetingCopies(Slots.Cell cell) {
    return cell.entries.size() > 1
        && cell.entries.stream().allMatch(EntryCopies::isCopy)
        && cell.entries.stream().map(SpanIds::getSpanId).distinct().count() == 1;
  }

  private Conflict.Side createValueSide(Slots.Cell cell) {
    long entry = nodes.sites.pack(cell.entries.getFirst().id());
    List<SlotRecord> changes = records.listContentRecords(cell);
    long change =
        changes.stream()
            .filter(each -> changes.size() == 1 || each.contentHash() == cell.hashContent())
            .mapToLong(SlotRecord::id)
            .findFirst()
            .orElse(changes.isEmpty() ? entry : changes.getLast().id());
    return createSide(Conflict.Action.EDIT, change, entry);
  }

  /** {@link UncoveredSlots} needs no records, so it also examines the edits of earlier formats. */
  private boolean isLossListedOnEntry(Predicate<Node> hasLateEdit) {
    return slots.rows.stream()
        .flatMap(row -> slots.getCells(row).values().stream())
        .filter(cell -> cell.isInSpan(span))
        .distinct()
        .flatMap(cell -> cell.entries.stream().map(NodeView::id))
        .map(id -> nodes.getNode(nodes.sites.pack(id)))
        .flatMap(entry -> TableConflicts.findSides(nodes, entry, hasLateEdit).stream())
        .collect(Collectors.toSet())
        .containsAll(lostRows.values());
  }

  /**
   * Returns the rows in {@code direction} from {@code start} up to {@code marginRowCount} after the
   * last of the span, and above it those from which another span reaches {@code start}.
   */
  private List<Node> listRowsBeyond(Node start, int direction, int marginRowCount) {
    List<Node> rows = new ArrayList<>();
    int count = marginRowCount;
    Node previous = start;
    // The entries of these spans are out of reach, and StoredTable stands in for them.
    Node distant =
        direction > 0 ? null : ChildLists.findSibling(nodes, start, -SpanRows.MAX_GAP_LENGTH - 1);
    IntSet distantSpans = distant == null ? IntSet.of() : listSpans(distant);
    for (Node row = ChildLists.findSibling(nodes, start, direction);
        row != null;
        row = ChildLists.findSibling(nodes, row, direction)) {
      IntSet spans = listSpans(row);
      if (rows.size() >= count
          && (direction > 0
              || rows.size() >= SpanRows.MAX_GAP_LENGTH
              || listSpans(previous)
                  .intStream()
                  .noneMatch(each -> spans.contains(each) && !distantSpans.contains(each)))) {
        break;
      }
      if (row.type.equals("row")) {
        rows.add(row);
        count = spans.contains(span) ? rows.size() + marginRowCount : count;
      }
      previous = row;
    }
    return rows;
  }

  private static IntSet listSpans(Node row) {
    return row.type.equals("row")
        ? IntOpenHashSet.toSet(
            row.<SlotRecord>getList(EntryKind.SLOT).stream().mapToInt(SlotRecord::span))
        : IntSet.of();
  }

  private Conflict.Side createSide(Conflict.Action action, long id, long target) {
    return new Conflict.Side(action, nodes.sites.unpack(id), null, nodes.sites.unpack(target));
  }
}
