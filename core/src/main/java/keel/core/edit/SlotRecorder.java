package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.Entry.SlotRecord.Status;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.table.ColumnPins;
import keel.core.table.SlotRecords;
import keel.core.table.Slots;
import keel.core.table.SpanIds;
import keel.core.table.TableAttributes;
import keel.core.table.command.SlotReader;
import keel.core.table.command.TableSummaries;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link SlotRecords} of one edit. It compares the grids before and after the open
 * transaction, and so knows no command.
 */
final class SlotRecorder {
  private record Slot(Id row, String column) {}

  private final EditContext edit;
  private final DocumentView view;
  private final TableSummaries tables;
  private final SeenSlots seenSlots;

  /** The slots to which the undone edits had extended a span. */
  private final Set<Slot> undoneSlots = new HashSet<>(0);

  SlotRecorder(EditContext edit, DocumentView view, TableSummaries tables) {
    this.edit = edit;
    this.view = view;
    this.tables = tables;
    seenSlots = new SeenSlots(edit, view);
  }

  void addUndoneEdit(@Nullable Id editId, List<Inverse> inverses) {
    seenSlots.addUndoneEdit(editId, inverses);
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertEntry(long row, SlotRecord record, _)
          && record.entry() != row) {
        undoneSlots.add(new Slot(edit.sites.unpack(row), record.columns()));
      }
    }
  }

  /**
   * Call it after {@code operations}. It runs {@code textFinisher} before it reads a text.
   *
   * @param base what the author saw, or null for the present state
   */
  void recordSlots(List<Operation> operations, @Nullable BaseVersion base, Runnable textFinisher) {
    seenSlots.base = base;
    NodeSource before = edit.nodes.createSourceBeforeTransaction();
    if (!operations.isEmpty() && operations.stream().allMatch(each -> isPin(each, before))) {
      return; // Pins change no slot. A command saves many edits of them, and then has the records.
    }
    ChangedSlots changes = new ChangedSlots(edit.nodes, before);
    changes.addChangedTexts(operations);
    if (!changes.rows.isEmpty() || !changes.entries.isEmpty()) {
      textFinisher.run();
      new Comparison(before, operations).recordChanges(changes);
    }
  }

  /** The pin of an entry's column can follow that of its last column in the next edit. */
  private boolean isPin(Operation operation, NodeSource before) {
    if (!(operation instanceof Operation.SetAttribute change)
        || change.value() == null
        || !change.name().startsWith(TableAttributes.PREFIX)) {
      return false;
    }
    Node former = before.findVisibleNode(edit.sites.pack(change.node()));
    return former != null
        && ColumnPins.isPin(
            change.name(),
            NodeViews.getAttributes(former).keySet(),
            Set.of(TableAttributes.COLUMN));
  }

  /** The author of such an operation has not chosen what it does to the slots of a merged cell. */
  private boolean hasImplicitResult(Operation operation) {
    return operation instanceof Operation.Undo
        || operation instanceof Operation.Revert
        || operation instanceof Operation.Restore
        || operation instanceof Operation.Resolve
        || (operation instanceof Operation.Move move
            && edit.getNode(move.node()).type.equals("row"));
  }

  private final class Comparison {
    private final SlotReader formerSlots;
    private final SlotReader presentSlots;
    private final SlotRecords formerRecords;
    private final SlotRecords presentRecords = new SlotRecords(edit.nodes);
    private final boolean isExplicit;
    private final Set<Id> narrowedEntries = new LinkedHashSet<>(0);
    private final Set<Slots.Cell> changedCells = new HashSet<>(0);

    /** Their authors have chosen which slots they cover, even if that changes no slot. */
    private final Set<Integer> resizedSpans = new HashSet<>(0);

    Comparison(NodeSource before, List<Operation> operations) {
      formerSlots = new SlotReader(view, before, tables);
      presentSlots = new SlotReader(view, edit.nodes.createUncachedSource(), tables);
      formerRecords = new SlotRecords(before);
      isExplicit = operations.stream().noneMatch(SlotRecorder.this::hasImplicitResult);
      List<Operation.SetAttribute> changes =
          operations.stream()
              .filter(Operation.SetAttribute.class::isInstance)
              .map(Operation.SetAttribute.class::cast)
              .toList();
      if (changes.stream().noneMatch(change -> TableAttributes.isColumnChange(change.name()))) {
        changes.stream()
            .filter(change -> change.name().startsWith(SpanIds.COLUMNS))
            .map(change -> Slots.hashSpanId(SpanIds.getSpanId(view.getNode(change.node()))))
            .forEach(resizedSpans::add);
      }
    }

    void recordChanges(ChangedSlots changes) {
      if (changes.hasChangedParts) {
        formerSlots.disableWindows();
      }
      List<Id> changedRows = new ArrayList<>();
      for (Node row : changes.rows) {
        Node former = formerSlots.nodes.findVisibleNode(row.id);
        if (former != null) {
          formerSlots.includeFormerRow(former);
        }
        if (row.hasKind(EntryKind.SLOT)
            || (former != null && formerSlots.mayHaveSpans(former))
            || (row.state.isVisible() && presentSlots.mayHaveSpans(row))) {
          changedRows.add(edit.sites.unpack(row.id));
        }
      }
      changes.entries.forEach(this::recordContent);
      Set<Id> rows = addJoinedRows(changedRows);
      rows.forEach(row -> recordRow(row, /* includesUnchanged= */ true));
      changedCells.stream()
          .flatMap(cell -> cell.rows.stream())
          .filter(row -> !rows.contains(row))
          .distinct()
          .sorted()
          .forEach(row -> recordRow(row, /* includesUnchanged= */ false));
      new NarrowedCells(edit, view).recordGuards(narrowedEntries);
    }

    /** Returns {@code changedRows}, and the rows that spans join to them in either state. */
    private Set<Id> addJoinedRows(List<Id> changedRows) {
      Set<Id> rows = new LinkedHashSet<>(changedRows);
      Set<List<Id>> visitedWindows = Collections.newSetFromMap(new IdentityHashMap<>());
      for (int index = 0; index < changedRows.size(); index++) {
        for (SlotReader reader : List.of(formerSlots, presentSlots)) {
          List<Id> joined = reader.listJoinedRows(changedRows.get(index));
          if (visitedWindows.add(joined)) {
            joined.stream().filter(rows::add).forEach(changedRows::add);
          }
        }
      }
      return rows;
    }

    /** Gives the changed {@code entry} a record of the slots that its author saw. */
    private void recordContent(Node entry) {
      Node formerEntry = formerSlots.nodes.findVisibleNode(entry.id);
      Slots.Cell former = formerEntry == null ? null : findCell(formerSlots, formerEntry);
      Slots.Cell cell = findCell(presentSlots, entry);
      if (former == null
          || cell == null
          || former.hashContent() == cell.hashContent()
          || !changedCells.add(cell)) {
        return;
      }
      List<SlotRecord> earlier = presentRecords.listContentRecords(cell);
      if (SpanIds.mayBeSpan(entry)) {
        SeenSlots.Area area = seenSlots.findChosenArea(former, cell);
        SlotRecord record =
            new SlotRecord(
                edit.createId(),
                Status.COVERED,
                entry.id,
                cell.hashSpan(),
                cell.hashContent(),
                SpanIds.formatIds(area.columns()),
                area.rows().stream().mapToLong(edit.sites::pack).toArray());
        edit.insertEntry(entry.id, record);
        edit.inverses.add(new Inverse.RevertEntry(entry.id, record, true));
      }
      earlier.forEach(record -> edit.removeEntry(record.entry(), record.id()));
    }

    private Slots.@Nullable Cell findCell(SlotReader reader, Node entry) {
      Node row = reader.nodes.getOwner(entry.placement);
      Id id = edit.sites.unpack(entry.id);
      return row.type.equals("row")
          ? reader.getCells(edit.sites.unpack(row.id)).values().stream()
              .filter(cell -> cell.listEntryIds().contains(id))
              .findFirst()
              .orElse(null)
          : null;
    }

    private void recordRow(Id rowId, boolean includesUnchanged) {
      Map<String, Slots.Cell> formerCells = formerSlots.getCells(rowId);
      Map<String, Slots.Cell> cells = presentSlots.getCells(rowId);
      Set<String> columns = new TreeSet<>(formerCells.keySet());
      columns.addAll(cells.keySet());
      Node row = edit.nodes.getNode(edit.sites.pack(rowId));
      // Whoever changes a slot that lacks its merged value accepts the other values of its row.
      Set<Integer> settledSpans = new HashSet<>(0);
      for (String column : columns) {
        Slots.Cell former = formerCells.get(column);
        Slots.Cell cell = cells.get(column);
        if (isExplicit
            && former != null
            && cell != null
            && (!former.hasSameEntries(cell) || changedCells.contains(cell))) {
          SlotRecords.listRecords(row, column).stream()
              .filter(each -> !SlotRecords.isReleased(each) && !former.isInSpan(each.span()))
              .filter(seenSlots::hasSeenRecord)
              .forEach(each -> settledSpans.add(each.span()));
        }
      }
      for (String column : columns) {
        Slots.Cell former = formerCells.get(column);
        Slots.Cell cell = cells.get(column);
        List<SlotRecord> records = SlotRecords.listRecords(row, column);
        if (cell != null
            && !cell.isMerged()
            && !records.stream().allMatch(seenSlots::hasSeenRecord)) {
          continue; // As in a concurrent edit, the author releases no slot of an unseen merge.
        }
        Slot slot = new Slot(rowId, column);
        List<SlotRecord> result;
        if (former == null || cell == null || !former.hasSameEntries(cell)) {
          result = planChangedSlot(slot, records, former, cell);
        } else {
          result = planKeptSlot(slot, records, cell, includesUnchanged);
          result.replaceAll(
              each ->
                  !cell.isInSpan(each.span())
                          && (resizedSpans.contains(each.span())
                              || (settledSpans.contains(each.span())
                                  && cell.hashContent() != Slots.EMPTY_HASH))
                      ? copyAsReleased(each)
                      : each);
        }
        replaceRecords(row, records, result);
      }
    }

    /** Returns the records of a slot that has the same entries as before. */
    private List<SlotRecord> planKeptSlot(
        Slot slot, List<SlotRecord> records, Slots.Cell cell, boolean addsFirstRecord) {
      List<SlotRecord> result = new ArrayList<>(records);
      if (!cell.isMerged()) {
        return result;
      }
      boolean isEmpty = cell.hashContent() == Slots.EMPTY_HASH;
      List<SlotRecord> own = records.stream().filter(each -> cell.isInSpan(each.span())).toList();
      if (own.isEmpty()) {
        if (addsFirstRecord
            && !formerRecords.hasUnseenValue(records, cell, slot.row, slot.column)) {
          result.add(
              createRecord(
                  slot, cell, Status.COVERED, isEmpty ? Slots.EMPTY_HASH : SlotRecords.ANY_HASH));
        }
      } else if (!isEmpty
          && own.stream()
              .anyMatch(
                  each -> SlotRecords.isReleased(each) || each.contentHash() == Slots.EMPTY_HASH)
          && !presentRecords.hasUnseenValue(records, cell, slot.row, slot.column)) {
        result.removeAll(own);
        result.add(createRecord(slot, cell, Status.COVERED, cell.hashContent()));
      }
      return result;
    }

    /** A null cell stands for a deleted row or column. */
    private List<SlotRecord> planChangedSlot(
        Slot slot,
        List<SlotRecord> records,
        Slots.@Nullable Cell former,
        Slots.@Nullable Cell cell) {
      List<SlotRecord> result = new ArrayList<>(records);
      long unseenHash = SlotRecords.ANY_HASH;
      if (former != null && former.isMerged()) {
        result.removeIf(each -> former.isInSpan(each.span()) || SlotRecords.isReleased(each));
        long hash = former.hashContent();
        if (formerRecords.hasUnseenValue(records, former, slot.row, slot.column)) {
          unseenHash = hash;
          hash = findRecordedHash(records);
        }
        result.add(createRecord(slot, former, Status.COVERED, hash));
        if (cell == null || !cell.isInSpan(former.hashSpan())) {
          narrowedEntries.addAll(former.listEntryIds());
        }
      }
      if (cell == null) {
        return result;
      }
      boolean isChosen = isExplicit && (former != null || records.isEmpty());
      // The edits of earlier formats have recorded no slots.
      if (former != null && (isChosen || undoneSlots.contains(slot) || records.isEmpty())) {
        result.replaceAll(each -> cell.isInSpan(each.span()) ? each : copyAsReleased(each));
      }
      if (cell.isMerged()) {
        long hash = cell.hashContent();
        if (hash == unseenHash) {
          hash = SlotRecords.UNSEEN_HASH; // A copy keeps the conflict of its source.
        } else if (!isChosen
            && !result.isEmpty()
            && presentRecords.hasUnseenValue(result, cell, slot.row, slot.column)) {
          hash = findRecordedHash(result);
        } else if (!isChosen
            && result.isEmpty()
            && !cell.startsAt(slot.row, slot.column)
            && formerRecords.hasAnyRecord(cell)) {
          hash = SlotRecords.UNSEEN_HASH;
        }
        boolean isAdded = former != null && !former.isInSpan(cell.hashSpan());
        result.removeIf(each -> cell.isInSpan(each.span()));
        result.add(createRecord(slot, cell, isAdded ? Status.ADDED : Status.COVERED, hash));
      }
      return result;
    }
  }

  private static long findRecordedHash(List<SlotRecord> records) {
    return records.stream()
        .mapToLong(SlotRecord::contentHash)
        .filter(hash -> hash != SlotRecords.ANY_HASH)
        .findFirst()
        .orElse(SlotRecords.UNSEEN_HASH);
  }

  /** The result has no id yet. */
  private SlotRecord createRecord(Slot slot, Slots.Cell cell, Status status, long contentHash) {
    return new SlotRecord(
        PackedIds.NONE,
        status,
        edit.sites.pack(cell.entries.getFirst().id()),
        cell.hashSpan(),
        contentHash,
        slot.column,
        LongArrays.EMPTY_ARRAY);
  }

  private static SlotRecord copyAsReleased(SlotRecord record) {
    return SlotRecords.isReleased(record)
        ? record
        : copyRecord(record, PackedIds.NONE, Status.RELEASED);
  }

  private static SlotRecord copyRecord(SlotRecord record, long id, Status status) {
    return new SlotRecord(
        id,
        status,
        record.entry(),
        record.span(),
        record.contentHash(),
        record.columns(),
        record.rows());
  }

  /** The insertions come first, so that a revert can tell what the removals are. */
  private void replaceRecords(Node row, List<SlotRecord> records, List<SlotRecord> result) {
    for (SlotRecord planned : result) {
      if (planned.id() == PackedIds.NONE) {
        SlotRecord record = copyRecord(planned, edit.createId(), planned.status());
        edit.insertEntry(row.id, record);
        if (Inverse.isReadByUndo(record)) {
          edit.inverses.add(new Inverse.RevertEntry(row.id, record, true));
        }
      }
    }
    for (SlotRecord record : records) {
      if (result.stream().noneMatch(kept -> kept.id() == record.id())) {
        edit.removeEntry(row.id, record.id());
      }
    }
  }
}
