package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.Mark;
import keel.core.MergeRules;
import keel.core.state.ChoiceOutcome;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.HiddenSide;
import keel.core.state.KeyRange;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Reads what {@link EntryEncoder} wrote. Bad input throws {@link MalformedDataException}. */
abstract class EntryDecoder {
  static final int CONFLICT_COUNT_BITS = 27;

  private static final int INITIAL_ID_COUNT = 256;
  private static final int MAX_INSERTION_SORT_COUNT = 32;
  private static final int[] NO_KEY = {};
  private static final Entry.Crossing.Cause[] CAUSES = Entry.Crossing.Cause.values();
  private static final Entry.Tombstone.RemovalOrder[] REMOVAL_ORDERS =
      Entry.Tombstone.RemovalOrder.values();

  private int[] previousKey = NO_KEY;
  private @Nullable SharedEntryDecoder sharedEntries;

  /** Reads a number from 0 to {@code maximum}. */
  abstract int readInt(int maximum);

  /** Reads the count of following elements, which the rest of the input must be able to hold. */
  abstract int readCount();

  abstract long readSignedNumber();

  abstract long readLong();

  /** Reads {@link PackedIds#NONE}, or an id whose counter is at least {@code minCounter}. */
  abstract long readId(int minCounter);

  final long readId() {
    return readId(1);
  }

  abstract void readSegment(int[] key, int at);

  abstract long readTimestamp(long id);

  abstract String readSymbol();

  /** Reads a string that a user wrote. */
  abstract String readContent();

  final void clearPreviousKey() {
    previousKey = NO_KEY;
    sharedEntries = null;
  }

  static long packId(int siteIndex, long counter, int minCounter) {
    if (siteIndex == SiteTable.INITIAL_SITE || counter < minCounter || counter > Edit.MAX_COUNTER) {
      throw new MalformedDataException(
          "id with site index " + siteIndex + " and counter " + counter);
    }
    return PackedIds.pack(siteIndex, (int) counter);
  }

  int[] readKey() {
    int code = readInt(Integer.MAX_VALUE - 2);
    previousKey = (code & 1) != 0 ? OrderKeys.getInitialKey(code >> 1) : readSegments(code);
    return previousKey;
  }

  /** Reads the entry that follows {@code tag}. */
  final Entry readEntry(int tag) {
    int ordinal = EntryEncoder.decodeKindOrdinal(tag);
    if (ordinal > EntryKind.CHARACTER.ordinal() || (tag & EntryEncoder.IS_INHERITED) != 0) {
      throw new MalformedDataException("entry with unknown tag " + tag);
    }
    EntryKind kind = EntryKind.fromOrdinal(ordinal);
    if (SharedEntryDecoder.isShared(kind, tag)) {
      return readShared(kind);
    }
    Entry entry = readFields(kind);
    return (tag & EntryEncoder.HAS_SCOPE) == 0 ? entry : readScope(entry);
  }

  private Entry readShared(EntryKind kind) {
    SharedEntryDecoder shared =
        sharedEntries == null ? new SharedEntryDecoder(this) : sharedEntries;
    Entry entry = shared.readEntry(kind);
    sharedEntries = shared.isFull() ? null : shared;
    return entry;
  }

  private Entry readScope(Entry entry) {
    int header = readInt(Integer.MAX_VALUE);
    Extent extent =
        (header & (EntryEncoder.HAS_CHILD_END | EntryEncoder.HAS_TEXT_END)) == 0
            ? Extent.UNBOUNDED
            : new Extent(
                (header & EntryEncoder.HAS_CHILD_END) == 0 ? null : readKey(),
                (header & EntryEncoder.HAS_TEXT_END) == 0 ? null : readKey());
    long[] ids = sortIds(readIds(header >> EntryEncoder.SCOPE_ID_SHIFT));
    // A switch on the type would be a chain of method handles in the first compiler tier.
    if (entry instanceof Entry.Placement placement) {
      return placement.withScope(extent, ids);
    }
    if (entry instanceof Entry.DeleteMarker marker) {
      return marker.withScope(extent, ids, (header & EntryEncoder.IS_WEAK) != 0);
    }
    return switch (entry) {
      case Entry.Value value when ids.length == 1 -> value.withIds(value.id(), ids[0]);
      case Entry.Skip skip -> new Entry.Skip(skip.id(), skip.placementId(), extent);
      case Entry.UndoMarker marker -> new Entry.UndoMarker(marker.id(), marker.node(), extent);
      case Entry.Boundary boundary when ids.length == 1 ->
          new Entry.Boundary(
              boundary.id(), boundary.kind(), boundary.key(), boundary.member(), ids[0]);
      default ->
          throw new MalformedDataException(
              "entry of kind " + entry.kind() + " with a scope of " + ids.length + " ids");
    };
  }

  /** The input may end long before {@code count} ids, so the array grows as they are read. */
  final long[] readIds(int count) {
    long[] ids = count == 0 ? LongArrays.EMPTY_ARRAY : new long[Math.min(count, INITIAL_ID_COUNT)];
    for (int index = 0; index < count; index++) {
      if (index == ids.length) {
        ids = Arrays.copyOf(ids, (int) Math.min(count, 2L * index));
      }
      ids[index] = readId();
    }
    return ids;
  }

  /** Stored ids already ascend, and most received lists are short. */
  static long[] sortIds(long[] ids) {
    for (int count = 1; count < ids.length; count++) {
      long id = ids[count];
      int index = count;
      if (count > MAX_INSERTION_SORT_COUNT && ids[index - 1] > id) {
        Arrays.sort(ids);
        break;
      }
      for (; index > 0 && ids[index - 1] > id; index--) {
        ids[index] = ids[index - 1];
      }
      ids[index] = id;
    }
    return ids;
  }

  private Entry readFields(EntryKind kind) {
    long id = readId();
    return switch (kind) {
      case INITIAL -> Entry.Placement.createInitial(id, readId(), readKey());
      case TARGET -> Entry.Placement.createTarget(id, readTimestamp(id), readId(), readKey());
      case ORIGIN -> readOrigin(id);
      case LABEL -> new Entry.Value(id, kind, readTimestamp(id), "", readContent());
      case ATTRIBUTE -> new Entry.Value(id, kind, readTimestamp(id), readSymbol(), readContent());
      case DELETE -> new Entry.DeleteMarker(id, readTimestamp(id), readContext());
      case SKIP -> new Entry.Skip(id, readId(), Extent.UNBOUNDED);
      case KEEP -> {
        long owner = readId();
        yield owner == PackedIds.NONE
            ? new Entry.KeepMarker(id, readId(), readId())
            : new Entry.KeepMarker(id, owner);
      }
      case UNDO -> new Entry.UndoMarker(id, readId(), Extent.UNBOUNDED);
      case NEXT_SIBLING -> new Entry.NextSibling(id, readKey());
      case CROSSING -> readCrossing(id);
      case CROSSING_CONTEXT -> new Entry.CrossingContext(id, readKey(), readContext());
      case SEEN_ORDER -> readSeenOrder(id);
      case WITHDRAWAL -> readWithdrawal(id);
      case SLOT -> readSlotRecord(id);
      case SIDE_TYPIST ->
          new Entry.SideTypist(
              id, readTimestamp(id), readId(), readId(), readInt(1) == 0 ? null : readKey());
      case REVERSAL -> readReversal(id);
      case SPLIT -> new Entry.SplitMarker(id, readId(), readId());
      case REPETITION -> new Entry.Repetition(id, readId(), readId());
      case RETRACTION -> new Entry.Retraction(id, readId());
      case STATEMENT -> new Entry.Statement(id, readContent());
      case RELEASE -> readRelease(id);
      case CHOICE -> new Entry.Choice(id, readTimestamp(id), readLong(), readOutcome());
      case DISMISSAL -> new Entry.Dismissal(id, readLong());
      case CHILD_BOUNDARY, TEXT_BOUNDARY ->
          new Entry.Boundary(id, kind, readKey(), readId(), PackedIds.NONE);
      case MARK -> readMarkup(id);
      case JOIN -> new Entry.Join(id, readId(), readId(), readId(), readId());
      case JOIN_MARKER -> new Entry.JoinMarker(id, readId(), readId());
      case WORD_CHANGE -> new Entry.WordChange(id, readKey(), readKey(), readContent());
      case TEXT_HEAD -> new Entry.TextHead(id, readTimestamp(id), readHeadContext());
      case TOMBSTONE -> readTombstone(id);
      case TEXT_GAP -> readGap(id);
      case TEXT_SIDE -> readTextSides(id);
      case TEXT_MERGE -> readTextMerge(id);
      case JOIN_CONTEXT -> new Entry.JoinContext(id, readId(), readContext());
      case MARK_TOMBSTONE -> new Entry.MarkTombstone(id, readMarkup(id));
      case CHARACTER -> throw new MalformedDataException("character outside a run");
    };
  }

  private int[] readSegments(int code) {
    int sharedCount = (code >> 2) + ((code & 2) >> 1);
    if (sharedCount > previousKey.length / OrderKeys.SEGMENT_LENGTH) {
      throw new MalformedDataException(
          "key shares " + sharedCount + " segments with a shorter key");
    }
    int at = sharedCount * OrderKeys.SEGMENT_LENGTH;
    int offsetDelta = (code & 2) != 0 ? (int) readSignedNumber() : 0;
    int length = at + readCount() * OrderKeys.SEGMENT_LENGTH;
    if (length <= 0) {
      throw new MalformedDataException("key of length " + length);
    }
    if (at == length && at == previousKey.length && offsetDelta == 0) {
      return previousKey;
    }
    int[] key = new int[length];
    System.arraycopy(previousKey, 0, key, 0, at);
    if (offsetDelta != 0) {
      key[at - 1] += offsetDelta;
    }
    for (; at < length; at += OrderKeys.SEGMENT_LENGTH) {
      readSegment(key, at);
    }
    return key;
  }

  private ChoiceOutcome readOutcome() {
    ChoiceOutcome.Type[] types = ChoiceOutcome.Type.values();
    ChoiceOutcome.Type type = types[readInt(types.length - 1)];
    return new ChoiceOutcome(
        type,
        readInt(Integer.MAX_VALUE),
        readContent(),
        readContent(),
        readId(),
        type == ChoiceOutcome.Type.POSITION ? readKey() : null);
  }

  private Entry readOrigin(long id) {
    long timestamp = readTimestamp(id);
    long family = readId();
    int[] key = readKey();
    long moveId = readId();
    return new Entry.Placement(
        id, EntryKind.ORIGIN, timestamp, family, key, readTimestamp(moveId), moveId);
  }

  private Entry readCrossing(long id) {
    long node = readId();
    long parent = readId();
    long placementId = readId();
    int generation = readInt(Integer.MAX_VALUE - 1);
    int header = readInt((CAUSES.length << EntryEncoder.CAUSE_SHIFT) - 1);
    KeyRange range =
        new KeyRange(
            (header & EntryEncoder.HAS_LOWER_BOUND) == 0 ? null : readKey(),
            (header & EntryEncoder.HAS_UPPER_BOUND) == 0 ? null : readKey());
    return new Entry.Crossing(
        id,
        node,
        parent,
        placementId,
        generation,
        CAUSES[header >> EntryEncoder.CAUSE_SHIFT],
        range);
  }

  private Entry readSeenOrder(long id) {
    long[] anchors = readIds(2 * readCount());
    return new Entry.SeenOrder(id, anchors, readContext(), readContext(), readInt(1) == 1);
  }

  private Entry readWithdrawal(long id) {
    EntryKind entryKind = EntryKind.fromOrdinal(readInt(EntryKind.TEXT_BOUNDARY.ordinal()));
    return new Entry.Withdrawal(id, entryKind, readId(), readSignedNumber(), readId(), readKey());
  }

  private Entry readSlotRecord(long id) {
    Entry.SlotRecord.Status[] statuses = Entry.SlotRecord.Status.values();
    return new Entry.SlotRecord(
        id,
        statuses[readInt(statuses.length - 1)],
        readId(),
        readInt(Integer.MAX_VALUE),
        readLong(),
        readContent(),
        readIds(readCount()));
  }

  private Entry readReversal(long id) {
    int maxDepth = Integer.MAX_VALUE - 2;
    return new Entry.Reversal(
        id, readId(), readContent(), readInt(maxDepth), readInt(maxDepth), readLong());
  }

  private Entry.ReleaseMarker readRelease(long id) {
    String name = readContent();
    String author = readContent();
    long timeMillis = readSignedNumber();
    long versionDigest = readLong();
    String sha256 = readContent();
    int packed = readInt((MergeRules.values().length << CONFLICT_COUNT_BITS) - 1);
    return new Entry.ReleaseMarker(
        id,
        name,
        author,
        timeMillis,
        versionDigest,
        sha256,
        packed & ((1 << CONFLICT_COUNT_BITS) - 1),
        MergeRules.values()[packed >>> CONFLICT_COUNT_BITS]);
  }

  private Entry.Markup readMarkup(long id) {
    return new Entry.Markup(id, readKey(), readKey(), readSymbol(), readAttributes());
  }

  final Entry.PrunedRange readGap(long id) {
    return new Entry.PrunedRange(id, readKey(), readKey(), readId(), readContext());
  }

  final Entry.Tombstone readTombstone(long id) {
    int code = readInt(Integer.MAX_VALUE);
    int generation = code >> EntryEncoder.REMOVAL_ORDER_BITS;
    int order = code - (generation << EntryEncoder.REMOVAL_ORDER_BITS);
    if (order >= REMOVAL_ORDERS.length) {
      throw new MalformedDataException("tombstone with removal order " + order);
    }
    return new Entry.Tombstone(
        id, generation, readKey(), readContent(), readId(), REMOVAL_ORDERS[order]);
  }

  private Entry readTextMerge(long id) {
    long firstId = readId();
    int generation = readInt(Integer.MAX_VALUE);
    List<Entry.Tombstone> tombstones = new ArrayList<>();
    for (int count = readCount(); count > 0; count--) {
      tombstones.add(readTombstone(id));
    }
    return new Entry.TextMerge(id, firstId, generation, tombstones);
  }

  /**
   * Reads the id that names a text side. In a site's first edit, format 2 could write the counter
   * 0. It is read as 1, the first counter of that edit.
   */
  final long readChangeId() {
    long id = readId(0);
    return id != PackedIds.NONE && PackedIds.getCounter(id) == 0 ? id + 1 : id;
  }

  private Entry readTextSides(long id) {
    long winner = readChangeId();
    int[] lower = readKey();
    long upperFamily = readId();
    int[] upper = readKey();
    int code = readInt(Integer.MAX_VALUE);
    boolean isReopened = code == EntryEncoder.REOPENED_SIDES;
    code = isReopened ? readInt(Integer.MAX_VALUE) : code;
    int generation = 0;
    if (code == EntryEncoder.REOPENED_SIDES) {
      generation = readInt(Integer.MAX_VALUE);
      code = readInt(Integer.MAX_VALUE);
      isReopened = code == EntryEncoder.REOPENED_SIDES;
      code = isReopened ? readInt(Integer.MAX_VALUE) : code;
    }
    boolean hasBases = code == EntryEncoder.SIDES_WITH_BASES;
    code = hasBases ? readInt(Integer.MAX_VALUE) : code;
    if (code / 2 == 0) {
      throw new MalformedDataException("an entry of text sides has no side");
    }
    List<HiddenSide> sides = new ArrayList<>();
    while (sides.size() < code / 2) {
      sides.add(readHiddenSide().withBaseDelta(hasBases ? readLong() : 0));
    }
    return new Entry.TextSides(
        id, winner, lower, upperFamily, upper, code % 2 != 0, sides, isReopened, generation);
  }

  private HiddenSide readHiddenSide() {
    long author = readChangeId();
    String text = readContent();
    List<Mark> marks = new ArrayList<>(0);
    for (int count = readCount(); count > 0; count--) {
      int from = readInt(text.length() - 1);
      int to = from + 1 + readInt(text.length() - from - 1);
      marks.add(new Mark(from, to, readSymbol(), readAttributes()));
    }
    List<HiddenSide.Source> sources = new ArrayList<>(2);
    for (int count = readCount(); count > 0; count--) {
      int offset = readInt(text.length() - 1);
      int length = 1 + readInt(text.length() - offset - 1);
      sources.add(
          new HiddenSide.Source(offset, readId(), new Run(readKey(), length, Run.ORIGINAL_ONLY)));
    }
    return new HiddenSide(author, text, marks, sources);
  }

  long[] readHeadContext() {
    return readContext();
  }

  final long[] readContext() {
    return sortIds(readIds(readCount()));
  }

  final Map<String, String> readAttributes() {
    int count = readCount();
    if (count == 0) {
      return Map.of();
    }
    Map<String, String> attributes = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      attributes.put(readSymbol(), readContent());
    }
    return Collections.unmodifiableMap(attributes);
  }

  static long decodeZigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }
}
