package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.Inverse;
import keel.core.table.SlotRecords;
import keel.core.table.Slots;
import keel.core.table.SpanIds;
import org.jspecify.annotations.Nullable;

/**
 * Tells for which slots of a merged cell the author of an edit has chosen its content. A delayed
 * request chooses those of its base version, and an undo those that each undone edit had chosen.
 */
final class SeenSlots {
  /** The product of {@code rows} and {@code columns}. */
  record Area(List<Id> rows, List<String> columns) {}

  /** What the author saw, or null for the present state. */
  @Nullable BaseVersion base;

  private final EditContext edit;
  private final DocumentView view;

  /** The content records of the undone edits. */
  private final Map<Integer, List<SlotRecord>> undoneRecordsBySpan = new HashMap<>(0);

  private final Map<Long, Set<Id>> undoneEditsByTextFamily = new HashMap<>(0);
  private boolean isUndo;

  SeenSlots(EditContext edit, DocumentView view) {
    this.edit = edit;
    this.view = view;
  }

  /** {@code editId} is null if {@code inverses} can belong to several edits. */
  void addUndoneEdit(@Nullable Id editId, List<Inverse> inverses) {
    isUndo = true;
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertEntry(long node, SlotRecord record, _)
          && record.entry() == node) {
        undoneRecordsBySpan.computeIfAbsent(record.span(), _ -> new ArrayList<>(1)).add(record);
      } else if (inverse instanceof Inverse.RevertSplice && editId != null) {
        undoneEditsByTextFamily.computeIfAbsent(inverse.node(), _ -> new HashSet<>(2)).add(editId);
      }
    }
  }

  /** Returns false if an edit that the author has not seen has changed the slot of the record. */
  boolean hasSeenRecord(SlotRecord record) {
    return base == null
        || record.contentHash() == SlotRecords.ANY_HASH
        || base.containsId(record.id());
  }

  /** Returns the chosen slots of {@code cell}, which was {@code former} before this edit. */
  Area findChosenArea(Slots.Cell former, Slots.Cell cell) {
    Set<Id> formerRows = new HashSet<>(former.rows);
    Area area =
        new Area(
            cell.rows.stream().filter(formerRows::contains).toList(),
            cell.columns.stream().filter(former.columns::contains).toList());
    if (base != null) {
      area = narrowArea(area, this::hasSeenSlot);
    }
    if (!isUndo) {
      return area;
    }
    List<SlotRecord> records = undoneRecordsBySpan.getOrDefault(cell.hashSpan(), List.of());
    // An edit of a cell that was not merged has no record.
    if (records.size() < Math.max(1, countUndoneEdits(cell))) {
      return narrowArea(area, (_, _) -> false);
    }
    for (SlotRecord record : records) {
      LongSet rows = new LongOpenHashSet(record.rows());
      Set<String> columns = new HashSet<>(SpanIds.parseIds(record.columns()));
      area =
          narrowArea(
              area,
              (row, column) -> rows.contains(edit.sites.pack(row)) && columns.contains(column));
    }
    return area;
  }

  private boolean hasSeenSlot(Id row, String column) {
    long id = edit.sites.pack(row);
    return (base == null || base.containsId(id))
        && SlotRecords.listRecords(edit.nodes.getNode(id), column).stream()
            .allMatch(this::hasSeenRecord);
  }

  /** Counts the undone edits that have changed a text in {@code cell}. */
  private int countUndoneEdits(Slots.Cell cell) {
    Set<Id> edits = new HashSet<>();
    for (Id entry : cell.listEntryIds()) {
      view.walkSubtree(
          entry,
          (node, _) -> {
            long family = edit.getNode(node.id()).textFamily;
            edits.addAll(undoneEditsByTextFamily.getOrDefault(family, Set.of()));
            return true;
          });
    }
    return edits.size();
  }

  /**
   * Returns a part of {@code area} with its first slot, whose other slots pass {@code isChosen}.
   */
  private static Area narrowArea(Area area, BiPredicate<Id, String> isChosen) {
    if (area.rows.isEmpty() || area.columns.isEmpty()) {
      return area;
    }
    Id firstRow = area.rows.getFirst();
    List<String> columns =
        area.columns.stream()
            .filter(
                column ->
                    column.equals(area.columns.getFirst())
                        || area.rows.stream().anyMatch(row -> isChosen.test(row, column)))
            .toList();
    return new Area(
        area.rows.stream()
            .filter(
                row ->
                    columns.stream()
                        .allMatch(
                            column ->
                                isChosen.test(row, column)
                                    || (row.equals(firstRow) && column.equals(columns.getFirst()))))
            .toList(),
        columns);
  }
}
