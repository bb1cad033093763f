package keel.core.table;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.IdentityHashMap;
import java.util.List;
import keel.core.Id;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a slot shows in one state with its {@link SlotRecord records}, which say what
 * authors saw there. It knows no command. See journal/slot-records.md.
 */
public final class SlotRecords {
  /**
   * The content hash of a slot that no edit has changed, which each typist of its entry has seen.
   */
  public static final long ANY_HASH = 0;

  /** The content hash of a slot in which nobody has seen any value of its span. */
  public static final long UNSEEN_HASH = 2;

  private final NodeSource nodes;
  private final IdentityHashMap<SlotRecord, LongSet> rowsByRecord = new IdentityHashMap<>(0);
  private final IdentityHashMap<Slots.Cell, Boolean> hasRecordByCell = new IdentityHashMap<>(0);

  public SlotRecords(NodeSource nodes) {
    this.nodes = nodes;
  }

  public static List<SlotRecord> listRecords(Node row, String column) {
    return row.<SlotRecord>getList(EntryKind.SLOT).stream()
        .filter(record -> record.columns().equals(column))
        .toList();
  }

  public static boolean isReleased(SlotRecord record) {
    return record.status() == SlotRecord.Status.RELEASED;
  }

  /** Returns a record of a merged value that {@code cell} lacks, and that nobody has released. */
  public static @Nullable SlotRecord findLostValue(List<SlotRecord> records, Slots.Cell cell) {
    return records.stream()
        .filter(
            record ->
                record.contentHash() != Slots.EMPTY_HASH
                    && !cell.isInSpan(record.span())
                    && records.stream()
                        .noneMatch(other -> isReleased(other) && other.span() == record.span())
                    && record.contentHash() != cell.hashContent())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether no author saw the content of {@code cell} in the slot that has {@code records}.
   * Whoever types in an entry sees the slot in which it starts.
   */
  public boolean hasUnseenValue(List<SlotRecord> records, Slots.Cell cell, Id row, String column) {
    if (cell.startsAt(row, column)
        ? records.stream().noneMatch(each -> !isReleased(each) && each.contentHash() == UNSEEN_HASH)
        : !mayHaveUnseenValue(records, cell)) {
      return false;
    }
    if (cell.hashContent() == Slots.EMPTY_HASH
        || records.stream().anyMatch(record -> record.contentHash() == cell.hashContent())) {
      return false;
    }
    List<SlotRecord> changes = listContentRecords(cell);
    List<SlotRecord> covering =
        changes.stream().filter(change -> coversSlot(change, row, column)).toList();
    // The merge of concurrent changes can have the content of none.
    return covering.stream().noneMatch(change -> change.contentHash() == cell.hashContent())
        && (changes.size() < 2 || covering.size() < changes.size());
  }

  /** Returns the records of the latest changes of the content of {@code cell}. */
  public List<SlotRecord> listContentRecords(Slots.Cell cell) {
    return cell.listEntryIds().stream()
        .map(id -> nodes.getNode(nodes.sites.pack(id)))
        .flatMap(entry -> entry.<SlotRecord>getList(EntryKind.SLOT).stream())
        .toList();
  }

  /** Returns false if only the edits of earlier formats have changed the slots of {@code cell}. */
  public boolean hasAnyRecord(Slots.Cell cell) {
    return hasRecordByCell.computeIfAbsent(
        cell, _ -> cell.rows.stream().anyMatch(row -> hasRecordInRow(cell, row)));
  }

  /**
   * An edit records all slots of a cell, so only a merge has extended it to one without a record.
   */
  private boolean mayHaveUnseenValue(List<SlotRecord> records, Slots.Cell cell) {
    return records.isEmpty()
        ? hasAnyRecord(cell)
        : records.stream()
            .anyMatch(
                record ->
                    record.contentHash() != ANY_HASH
                        || !cell.listEntryIds().contains(nodes.sites.unpack(record.entry())));
  }

  private boolean hasRecordInRow(Slots.Cell cell, Id id) {
    Node row = nodes.findNode(nodes.sites.pack(id));
    return row != null
        && row.<SlotRecord>getList(EntryKind.SLOT).stream()
            .anyMatch(record -> cell.isInSpan(record.span()));
  }

  private boolean coversSlot(SlotRecord change, Id row, String column) {
    return rowsByRecord
            .computeIfAbsent(change, _ -> new LongOpenHashSet(change.rows()))
            .contains(nodes.sites.pack(row))
        && SpanIds.parseIds(change.columns()).contains(column);
  }
}
