package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import keel.core.Mark;
import keel.core.state.ChoiceOutcome;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.HiddenSide;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * Divides keys and entries into fields, for {@link EntryDecoder}. A key is written after the
 * segments that it shares with the previous key. A subclass defines how each type of field is
 * coded.
 */
abstract class EntryEncoder {
  /** Precedes the count of an entry's sides, which is never 0, if each has a {@code baseDelta}. */
  static final int SIDES_WITH_BASES = 0;

  /**
   * Precedes both, if the entry {@code isReopened}. Twice, before that, it precedes a {@code
   * generation} above 0.
   */
  static final int REOPENED_SIDES = 1;

  /** The bits of an entry's tag that hold bits 0 to 4 of its kind's ordinal. */
  private static final int LOW_KIND_MASK = 31;

  /** The bit of an entry's tag that holds bit 5 of that ordinal. It is 0 in formats 1 to 3. */
  private static final int HIGH_KIND_BIT = 128;

  private static final int HIGH_KIND_SHIFT = 2;

  /** In a stored record, the tag of an entry that the node inherits. */
  static final int IS_INHERITED = 32;

  /**
   * The tag of an entry that ends with a scope; see {@link #writeScope}. A text entry has none, and
   * the flag selects the form of {@link SharedEntryEncoder}.
   */
  static final int HAS_SCOPE = 64;

  static final int HAS_CHILD_END = 1;
  static final int HAS_TEXT_END = 2;
  static final int IS_WEAK = 4;
  static final int SCOPE_ID_SHIFT = 3;

  /** The bits below a tombstone's generation, which hold its order of removal. */
  static final int REMOVAL_ORDER_BITS = 2;

  static final int HAS_LOWER_BOUND = 1;
  static final int HAS_UPPER_BOUND = 2;
  static final int CAUSE_SHIFT = 2;

  /** The kinds of entries that can have a scope. */
  private static final long SCOPED_MASK =
      EntryKind.selectMask(
          kind ->
              kind.isRanged()
                  || kind.isBoundary()
                  || kind == EntryKind.LABEL
                  || kind == EntryKind.ATTRIBUTE);

  private static final int[] NO_KEY = {};

  private int[] previousKey = NO_KEY;
  private @Nullable SharedEntryEncoder sharedEntries;

  /** Returns the tag, without flags, of the kind with {@code ordinal}. */
  static int encodeKindOrdinal(int ordinal) {
    return (ordinal & LOW_KIND_MASK) | ((ordinal << HIGH_KIND_SHIFT) & HIGH_KIND_BIT);
  }

  static int decodeKindOrdinal(int tag) {
    return (tag & LOW_KIND_MASK) | ((tag & HIGH_KIND_BIT) >> HIGH_KIND_SHIFT);
  }

  abstract void writeEntryTag(int tag);

  /** Writes a non-negative number that is usually small. */
  abstract void writeNumber(long value);

  /** Writes 64 unpredictable bits. */
  abstract void writeLong(long value);

  abstract void writeId(long id);

  /** Writes the segment of {@code key} that starts at the index {@code at}. */
  abstract void writeSegment(int[] key, int at);

  /** Writes the timestamp of the entry {@code id}, which is 0 for initial content. */
  abstract void writeTimestamp(long timestamp, long id);

  abstract void writeSymbol(String symbol);

  /** Writes a string that a user wrote. */
  abstract void writeContent(String content);

  final void writeSignedNumber(long value) {
    writeNumber(NodeEncoder.encodeZigzag(value));
  }

  /** Makes the following keys and entries independent of all earlier ones. */
  final void clearPreviousKey() {
    previousKey = NO_KEY;
    sharedEntries = null;
  }

  /**
   * Writes an odd number for an initial key. Otherwise writes the count of shared segments, whether
   * the next segment differs from the previous key's only in its offset, and the other segments.
   */
  void writeKey(int[] key) {
    int initialIndex = OrderKeys.getInitialIndex(key);
    if (initialIndex >= 0) {
      writeNumber(2L * initialIndex + 1);
    } else {
      int at = OrderKeys.getCommonLength(key, previousKey);
      boolean sharesSite =
          at < key.length
              && at < previousKey.length
              && key[at] == previousKey[at]
              && key[at + 1] == previousKey[at + 1];
      writeNumber(4L * (at / OrderKeys.SEGMENT_LENGTH) + (sharesSite ? 2 : 0));
      if (sharesSite) {
        writeSignedNumber((long) key[at + 2] - previousKey[at + 2]);
        at += OrderKeys.SEGMENT_LENGTH;
      }
      writeNumber((key.length - at) / OrderKeys.SEGMENT_LENGTH);
      for (; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
        writeSegment(key, at);
      }
    }
    previousKey = key;
  }

  /** Writes the kind, the id and the other components in the order of their declaration. */
  final void writeEntry(Entry entry) {
    writeEntry(entry, 0);
  }

  /** As {@link #writeEntry(Entry)}, with {@code flags} in the tag. */
  final void writeEntry(Entry entry, int flags) {
    EntryKind kind = Entry.getKind(entry);
    int tag = encodeKindOrdinal(kind.ordinal()) | flags;
    if ((kind.getMask() & SCOPED_MASK) != 0) {
      writeScopedEntry(entry, kind, tag);
    } else if (!SharedEntryEncoder.mayShare(entry, kind) || !tryWriteShared(entry)) {
      writeEntryTag(tag);
      writeFields(entry, kind);
    }
  }

  @SuppressWarnings("IfChainToSwitch") // See writeFields.
  private void writeScopedEntry(Entry entry, EntryKind kind, int tag) {
    Extent extent = Extent.UNBOUNDED;
    long[] ids = LongArrays.EMPTY_ARRAY;
    boolean isWeak = false;
    if (entry instanceof Entry.Placement placement) {
      extent = placement.extent();
      ids = placement.seen();
    } else if (entry instanceof Entry.Value value) {
      ids = value.origin() == value.id() ? ids : new long[] {value.origin()};
    } else if (entry instanceof Entry.DeleteMarker marker) {
      extent = marker.extent();
      ids = marker.nodes();
      isWeak = marker.isWeak();
    } else if (entry instanceof Entry.Boundary boundary) {
      ids = boundary.isPermanent() ? ids : new long[] {boundary.owner()};
    } else {
      extent = ((Entry.Ranged) entry).extent();
    }
    boolean hasScope = isWeak || !extent.isUnbounded() || ids.length > 0;
    writeEntryTag(hasScope ? tag | HAS_SCOPE : tag);
    writeFields(entry, kind);
    if (hasScope) {
      writeScope(extent, ids, isWeak);
    }
  }

  private boolean tryWriteShared(Entry entry) {
    SharedEntryEncoder shared =
        sharedEntries == null ? new SharedEntryEncoder(this) : sharedEntries;
    boolean isWritten = shared.tryWriteEntry(entry);
    sharedEntries = shared.isFull() ? null : shared;
    return isWritten;
  }

  /** Writes the components that format 1 lacks: the count of ids with flags, ends, and ids. */
  private void writeScope(Extent extent, long[] ids, boolean isWeak) {
    int[] childEnd = extent.childEnd();
    int[] textEnd = extent.textEnd();
    writeNumber(
        (long) ids.length << SCOPE_ID_SHIFT
            | (isWeak ? IS_WEAK : 0)
            | (childEnd == null ? 0 : HAS_CHILD_END)
            | (textEnd == null ? 0 : HAS_TEXT_END));
    if (childEnd != null) {
      writeKey(childEnd);
    }
    if (textEnd != null) {
      writeKey(textEnd);
    }
    for (long id : ids) {
      writeId(id);
    }
  }

  private void writeFields(Entry entry, EntryKind kind) {
    writeId(Entry.getId(entry));
    // A switch on the type would be a chain of method handles in the first compiler tier.
    switch (kind) {
      case TARGET, ORIGIN, INITIAL -> writePlacement((Entry.Placement) entry);
      case LABEL, ATTRIBUTE -> writeValue((Entry.Value) entry);
      case DELETE -> writeDeleteMarker((Entry.DeleteMarker) entry);
      case SKIP -> writeId(((Entry.Skip) entry).placementId());
      case KEEP -> writeKeepMarker((Entry.KeepMarker) entry);
      case UNDO -> writeId(((Entry.UndoMarker) entry).node());
      case NEXT_SIBLING -> writeKey(((Entry.NextSibling) entry).key());
      case CROSSING -> writeCrossing((Entry.Crossing) entry);
      case CROSSING_CONTEXT -> {
        Entry.CrossingContext seen = (Entry.CrossingContext) entry;
        writeKey(seen.key());
        writeContext(seen.context());
      }
      case SEEN_ORDER -> writeSeenOrder((Entry.SeenOrder) entry);
      case WITHDRAWAL -> writeWithdrawal((Entry.Withdrawal) entry);
      case SLOT -> writeSlotRecord((Entry.SlotRecord) entry);
      case SIDE_TYPIST -> writeSideTypist((Entry.SideTypist) entry);
      case REVERSAL -> writeReversal((Entry.Reversal) entry);
      case SPLIT -> {
        Entry.SplitMarker marker = (Entry.SplitMarker) entry;
        writeId(marker.placementId());
        writeId(marker.sibling());
      }
      case REPETITION -> {
        Entry.Repetition repetition = (Entry.Repetition) entry;
        writeId(repetition.firstEdit());
        writeId(repetition.secondEdit());
      }
      case RETRACTION -> writeId(((Entry.Retraction) entry).origin());
      case STATEMENT -> writeContent(((Entry.Statement) entry).content());
      case RELEASE -> writeRelease((Entry.ReleaseMarker) entry);
      case CHOICE -> writeChoice((Entry.Choice) entry);
      case DISMISSAL -> writeLong(((Entry.Dismissal) entry).fingerprint());
      case CHILD_BOUNDARY, TEXT_BOUNDARY -> {
        Entry.Boundary boundary = (Entry.Boundary) entry;
        writeKey(boundary.key());
        writeId(boundary.member());
      }
      case MARK -> writeMarkup((Entry.Markup) entry);
      case JOIN -> {
        Entry.Join join = (Entry.Join) entry;
        writeId(join.member());
        writeId(join.markerId());
        writeId(join.family());
        writeId(join.nextMember());
      }
      case JOIN_MARKER -> {
        Entry.JoinMarker marker = (Entry.JoinMarker) entry;
        writeId(marker.placementId());
        writeId(marker.member());
      }
      case WORD_CHANGE -> {
        Entry.WordChange change = (Entry.WordChange) entry;
        writeKey(change.first());
        writeKey(change.last());
        writeContent(change.word());
      }
      case TEXT_HEAD -> {
        Entry.TextHead head = (Entry.TextHead) entry;
        writeTimestamp(head.timestamp(), head.id());
        writeHeadContext(head.context());
      }
      case TOMBSTONE -> writeTombstone((Entry.Tombstone) entry);
      case TEXT_GAP -> writeGap((Entry.PrunedRange) entry);
      case TEXT_SIDE -> writeTextSides((Entry.TextSides) entry);
      case TEXT_MERGE -> {
        Entry.TextMerge merge = (Entry.TextMerge) entry;
        writeId(merge.firstId());
        writeNumber(merge.generation());
        writeNumber(merge.tombstones().size());
        merge.tombstones().forEach(this::writeTombstone);
      }
      case JOIN_CONTEXT -> {
        Entry.JoinContext join = (Entry.JoinContext) entry;
        writeId(join.markerId());
        writeContext(join.context());
      }
      case MARK_TOMBSTONE -> writeMarkup(((Entry.MarkTombstone) entry).markup());
      case CHARACTER ->
          throw new IllegalArgumentException("characters are written as runs: " + entry);
    }
  }

  /** The rules are the upper bits of the last number, which were 0 in format 2. */
  private void writeRelease(Entry.ReleaseMarker release) {
    writeContent(release.name());
    writeContent(release.author());
    writeSignedNumber(release.timeMillis());
    writeLong(release.versionDigest());
    writeContent(release.sha256());
    writeNumber(
        (release.rules().ordinal() << EntryDecoder.CONFLICT_COUNT_BITS) | release.conflictCount());
  }

  private void writeChoice(Entry.Choice choice) {
    ChoiceOutcome outcome = choice.outcome();
    writeTimestamp(choice.timestamp(), choice.id());
    writeLong(choice.fingerprint());
    writeNumber(outcome.type().ordinal());
    writeNumber(outcome.sideIndex());
    writeContent(outcome.name());
    writeContent(outcome.value());
    writeId(outcome.reference());
    if (outcome.key() != null) {
      writeKey(outcome.key());
    }
  }

  private void writeValue(Entry.Value value) {
    writeTimestamp(value.timestamp(), value.id());
    if (value.kind() == EntryKind.ATTRIBUTE) {
      writeSymbol(value.name());
    }
    writeContent(value.value());
  }

  /** Writes three ids, the generation, the cause with a flag for each bound, and the bounds. */
  private void writeCrossing(Entry.Crossing crossing) {
    int[] lower = crossing.range().lower();
    int[] upper = crossing.range().upper();
    writeId(crossing.node());
    writeId(crossing.parent());
    writeId(crossing.placementId());
    writeNumber(crossing.generation());
    writeNumber(
        crossing.cause().ordinal() << CAUSE_SHIFT
            | (lower == null ? 0 : HAS_LOWER_BOUND)
            | (upper == null ? 0 : HAS_UPPER_BOUND));
    if (lower != null) {
      writeKey(lower);
    }
    if (upper != null) {
      writeKey(upper);
    }
  }

  private void writeSeenOrder(Entry.SeenOrder order) {
    writeNumber(order.anchors().length / 2);
    for (long anchor : order.anchors()) {
      writeId(anchor);
    }
    writeContext(order.context());
    writeContext(order.moves());
    writeNumber(order.isReordering() ? 1 : 0);
  }

  private void writeWithdrawal(Entry.Withdrawal withdrawal) {
    writeNumber(withdrawal.entryKind().ordinal());
    writeId(withdrawal.entryId());
    writeSignedNumber(withdrawal.timestamp());
    writeId(withdrawal.reference());
    writeKey(withdrawal.key());
  }

  private void writeSlotRecord(Entry.SlotRecord slots) {
    writeNumber(slots.status().ordinal());
    writeId(slots.entry());
    writeNumber(slots.span());
    writeLong(slots.contentHash());
    writeContent(slots.columns());
    writeNumber(slots.rows().length);
    for (long row : slots.rows()) {
      writeId(row);
    }
  }

  private void writeSideTypist(Entry.SideTypist typist) {
    int[] removedKey = typist.removedKey();
    writeTimestamp(typist.timestamp(), typist.id());
    writeId(typist.winner());
    writeId(typist.firstId());
    writeNumber(removedKey == null ? 0 : 1);
    if (removedKey != null) {
      writeKey(removedKey);
    }
  }

  private void writeReversal(Entry.Reversal reversal) {
    writeId(reversal.edit());
    writeContent(reversal.property());
    writeNumber(reversal.depth());
    writeNumber(reversal.baseDepth());
    writeLong(reversal.resultHash());
  }

  private void writeDeleteMarker(Entry.DeleteMarker marker) {
    writeTimestamp(marker.timestamp(), marker.id());
    writeContext(marker.context());
  }

  void writeHeadContext(long[] context) {
    writeContext(context);
  }

  private void writeContext(long[] context) {
    writeNumber(context.length);
    for (long id : context) {
      writeId(id);
    }
  }

  final void writeGap(Entry.PrunedRange gap) {
    writeKey(gap.first());
    writeKey(gap.last());
    writeId(gap.firstInsertion());
    writeContext(gap.context());
  }

  final void writeTombstone(Entry.Tombstone tombstone) {
    writeNumber((long) tombstone.generation() << REMOVAL_ORDER_BITS | tombstone.order().ordinal());
    writeKey(tombstone.key());
    writeContent(tombstone.characters());
    writeId(tombstone.copy());
  }

  final void writeSideRange(Entry.TextSides entry) {
    writeId(entry.winner());
    writeKey(entry.lower());
    writeId(entry.upperFamily());
    writeKey(entry.upper());
  }

  /** After the keys, writes twice the number of sides, plus 1 if they are closed. */
  private void writeTextSides(Entry.TextSides entry) {
    writeSideRange(entry);
    if (entry.generation() > 0) {
      writeNumber(REOPENED_SIDES);
      writeNumber(REOPENED_SIDES);
      writeNumber(entry.generation());
    }
    if (entry.isReopened()) {
      writeNumber(REOPENED_SIDES);
    }
    boolean hasBases = entry.sides().stream().anyMatch(side -> side.baseDelta() != 0);
    if (hasBases) {
      writeNumber(SIDES_WITH_BASES);
    }
    writeNumber(2L * entry.sides().size() + (entry.isClosed() ? 1 : 0));
    for (HiddenSide side : entry.sides()) {
      writeHiddenSide(side);
      if (hasBases) {
        writeLong(side.baseDelta());
      }
    }
  }

  private void writeHiddenSide(HiddenSide side) {
    writeId(side.author());
    writeContent(side.text());
    writeNumber(side.marks().size());
    for (Mark mark : side.marks()) {
      writeNumber(mark.from());
      writeNumber(mark.to() - mark.from() - 1);
      writeSymbol(mark.type());
      writeAttributes(mark.attributes());
    }
    writeNumber(side.sources().size());
    for (HiddenSide.Source source : side.sources()) {
      writeNumber(source.offset());
      writeNumber(source.run().length() - 1);
      writeId(source.family());
      writeKey(source.run().key());
    }
  }

  private void writePlacement(Entry.Placement placement) {
    if (placement.kind() != EntryKind.INITIAL) {
      writeTimestamp(placement.timestamp(), placement.id());
    }
    writeId(placement.family());
    writeKey(placement.key());
    if (placement.kind() == EntryKind.ORIGIN) {
      writeId(placement.moveId());
      writeTimestamp(placement.moveTimestamp(), placement.moveId());
    }
  }

  private void writeMarkup(Entry.Markup markup) {
    writeKey(markup.first());
    writeKey(markup.last());
    writeSymbol(markup.type());
    writeAttributes(markup.attributes());
  }

  final void writeAttributes(Map<String, String> attributes) {
    writeNumber(attributes.size());
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      writeSymbol(attribute.getKey());
      writeContent(attribute.getValue());
    }
  }

  /** No owner is absent, so an absent id announces the longer form. */
  private void writeKeepMarker(Entry.KeepMarker marker) {
    if (marker.joinCondition() == PackedIds.NONE) {
      writeId(marker.owner());
    } else {
      writeId(PackedIds.NONE);
      writeId(marker.owner());
      writeId(marker.joinCondition());
    }
  }
}
