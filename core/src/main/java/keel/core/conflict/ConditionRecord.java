package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.Entry.CrossingContext;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * Says under which conditions an author saw some content. It is stored as a {@link CrossingContext}
 * whose key has all but the context. See journal/conditions.md.
 *
 * @param origin for typing, the id of the first character; for a closed conflict, its node; else
 *     the id of this record, of the one that a split has copied, or of its dismissal
 * @param hash the {@link ConditionPath#hash} of the node that showed the content
 * @param parentHash that of its parent
 * @param context covers the changes on that path, and for a change also the ids in the subtree
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ConditionRecord(
    long id, Kind kind, long origin, int hash, int parentHash, long[] context) {
  /** The order is stored. */
  public enum Kind {
    /** For the characters that its site has put into this text family from the origin on. */
    TYPING,
    /** For the position of this node. */
    ARRIVAL,
    /** For all that the context covers in the subtree of this node. */
    CHANGE,
    /** For content whose open conflict a split, join or undo would otherwise have closed. */
    UNREVIEWED,
    /** For a conflict of the origin that this edit has closed. It is only in the edit's steps. */
    CLOSED,
    /** As {@link #CLOSED}, for words of a conflict that the edit has erased from this family. */
    ERASED,
    /** Follows {@link #CLOSED}: its node ended at the origin, so any part before that is later. */
    NEXT_PART,
    /** As {@link #CLOSED}, for a joined part that lacked a concurrent mark of this node. */
    JOINED_PART
  }

  /**
   * Stands for other conditions than the present ones, such as those that a delayed request saw.
   */
  public static final int UNKNOWN_HASH = (1 << 27) - 1;

  private static final int KIND_BITS = 3;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** No node has this key. */
  private static final int[] KEY_PREFIX = OrderKeys.addOffset(OrderKeys.getInitialKey(3), -1);

  private static final int FIRST_SEGMENT = KEY_PREFIX.length;
  private static final int SECOND_SEGMENT = FIRST_SEGMENT + OrderKeys.SEGMENT_LENGTH;

  public static boolean isRecordKey(int[] key) {
    return key.length == SECOND_SEGMENT + OrderKeys.SEGMENT_LENGTH
        && OrderKeys.getCommonLength(key, KEY_PREFIX) == KEY_PREFIX.length;
  }

  public static Entry createEntry(
      long id, Kind kind, long origin, int hash, int parentHash, LongList seenIds) {
    int[] key =
        OrderKeys.appendSegment(
            KEY_PREFIX,
            FIRST_SEGMENT,
            hash << KIND_BITS | kind.ordinal(),
            PackedIds.getSiteIndex(origin),
            OrderKeys.OFFSET_STEP * PackedIds.getCounter(origin));
    return new CrossingContext(
        id,
        OrderKeys.appendSegment(
            key, key.length, parentHash, SiteTable.INITIAL_SITE, OrderKeys.OFFSET_STEP),
        PackedIds.createContext(seenIds));
  }

  public static List<ConditionRecord> listRecords(Node node) {
    if (!node.hasKind(EntryKind.CROSSING_CONTEXT)) {
      return List.of();
    }
    List<ConditionRecord> records = new ArrayList<>(0);
    for (CrossingContext entry : node.<CrossingContext>getList(EntryKind.CROSSING_CONTEXT)) {
      if (isRecordKey(entry.key())) {
        records.add(fromEntry(entry));
      }
    }
    return records;
  }

  /** The key of {@code entry} must be that of a record. */
  public static ConditionRecord fromEntry(CrossingContext entry) {
    int[] key = entry.key();
    return new ConditionRecord(
        entry.id(),
        KINDS.get(key[FIRST_SEGMENT] & ((1 << KIND_BITS) - 1)),
        PackedIds.pack(key[FIRST_SEGMENT + 1], key[FIRST_SEGMENT + 2] / OrderKeys.OFFSET_STEP),
        key[FIRST_SEGMENT] >> KIND_BITS,
        key[SECOND_SEGMENT],
        entry.context());
  }

  /** Returns whether {@code entry} names a conflict that the revert of its edit must reopen. */
  public static boolean isClosure(CrossingContext entry) {
    return isRecordKey(entry.key()) && fromEntry(entry).kind.compareTo(Kind.CLOSED) >= 0;
  }

  public static List<ConditionRecord> listRecords(Node node, Kind kind) {
    List<ConditionRecord> records = listRecords(node);
    return records.isEmpty()
        ? records
        : records.stream().filter(record -> record.kind == kind).toList();
  }

  /** Returns them in ascending order of their packed origins, which differs between peers. */
  public static List<ConditionRecord> listTypingRecords(Node family) {
    return listRecords(family, Kind.TYPING).stream()
        .sorted(Comparator.comparingLong(ConditionRecord::origin))
        .toList();
  }

  public Entry createCopy(long newId) {
    return createEntry(newId, kind, origin, hash, parentHash, LongList.of(context));
  }

  public boolean coversId(long otherId) {
    return PackedIds.isCovered(otherId, context);
  }

  /** Returns whether this record is {@code other}, a copy of it, or has seen one of those. */
  public boolean coversRecord(ConditionRecord other) {
    return (origin == other.origin && kind == other.kind)
        || coversId(other.origin)
        || coversId(other.id);
  }
}
