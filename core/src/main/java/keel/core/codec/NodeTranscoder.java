package keel.core.codec;

import keel.core.Hashes;
import keel.core.MalformedDataException;
import keel.core.RecordScan;
import keel.core.state.ChoiceOutcome;
import keel.core.state.EntryKind;
import keel.core.state.PackedIds;

/**
 * Walks the layout that {@link NodeEncoder} and {@link RunEncoder} write, and names the column and
 * the prediction of each field for a {@link FieldCopier}. It builds no node, which would take
 * several times as long. One object serves one run of records, on one thread.
 */
final class NodeTranscoder {
  /** The ids after a parent's own in which its children are remembered; a power of 2. */
  private static final int CHILD_WINDOW = 1 << 12;

  /** The ids of one site that differ only in these low bits were spent at about the same time. */
  private static final int TIMESTAMP_RANGE_BITS = 18;

  private static final int TIMESTAMP_SLOT_COUNT = 1 << 10;

  /** The kinds from this one on share their columns. */
  private static final int MAX_KIND_CONTEXT = EntryKind.ATTRIBUTE.ordinal();

  /** The flags from {@link NodeEncoder#HAS_CHILDREN} on are the <em>shape</em> of a record. */
  private static final int SHAPE_SHIFT = Integer.numberOfTrailingZeros(NodeEncoder.HAS_CHILDREN);

  private static final int SHAPE_COUNT = 1 << (Byte.SIZE - SHAPE_SHIFT);

  private final FieldCopier fields;

  /** By whether an earlier record lists the node as a child. */
  private final Column[] nodeFlags;

  private final Column[] families;

  /** By that, and by the shape. */
  private final Column[] types;

  /** By the shape. */
  private final Column[] entryCounts;

  /** By the kind of the previous entry, or else none. */
  private final Column[] entryKinds;

  /** By the kind of the entry. */
  private final Column[] entryIds;

  private final Column[] timestamps;
  private final Column moveTimestamps;
  private final Column timestampRemainders;
  private final Column placementFamilies;
  private final Column placementIndexes;
  private final Column moveIds;
  private final Column memberIds;
  private final Column otherIds;
  private final Column otherNumbers;
  private final Column childCounts;
  private final Column childIds;

  /** By whether the child's id is near the parent's. */
  private final Column[] childKeys;

  private final Column changeCounts;
  private final KeyTranscoder initialKeys;
  private final KeyTranscoder movedKeys;
  private final KeyTranscoder otherKeys;
  private final RunTranscoder runs;

  /** By the low bits of a child's id: that id, its parent, and the code of its initial key or 0. */
  private final long[] listedChildren = new long[CHILD_WINDOW];

  private final long[] listedParents = new long[CHILD_WINDOW];
  private final long[] listedKeyCodes = new long[CHILD_WINDOW];

  /** By a hash of a range of ids: that range, and the latest timestamp in it. */
  private final long[] timestampRanges = new long[TIMESTAMP_SLOT_COUNT];

  private final long[] recentTimestamps = new long[TIMESTAMP_SLOT_COUNT];

  NodeTranscoder(ColumnSet set, BitStream bits) {
    fields = new FieldCopier(set, bits);
    nodeFlags = set.nextColumns(2);
    families = set.nextColumns(2);
    types = set.nextColumns(2 * SHAPE_COUNT);
    entryCounts = set.nextColumns(SHAPE_COUNT);
    entryKinds = set.nextColumns(MAX_KIND_CONTEXT + 2);
    entryIds = set.nextColumns(MAX_KIND_CONTEXT + 1);
    timestamps = set.nextColumns(MAX_KIND_CONTEXT + 1);
    moveTimestamps = set.nextColumn();
    timestampRemainders = set.nextColumn();
    placementFamilies = set.nextColumn();
    placementIndexes = set.nextColumn();
    moveIds = set.nextColumn();
    memberIds = set.nextColumn();
    otherIds = set.nextColumn();
    otherNumbers = set.nextColumn();
    childCounts = set.nextColumn();
    childIds = set.nextColumn();
    childKeys = set.nextColumns(2);
    changeCounts = set.nextColumn();
    initialKeys = new KeyTranscoder(set, fields);
    movedKeys = new KeyTranscoder(set, fields);
    otherKeys = new KeyTranscoder(set, fields);
    runs = new RunTranscoder(set, fields);
  }

  /** Copies the current record of {@code scan} to the columns, or the reverse. */
  void copyRecord(RecordScan scan) {
    long id = scan.key;
    fields.startRecord(scan);
    int listedBit = listedChildren[(int) id & (CHILD_WINDOW - 1)] == id ? 1 : 0;
    int flags = fields.copyByte(nodeFlags[listedBit]);
    int shape = flags >> SHAPE_SHIFT;
    fields.copyString();
    fields.copyVarint(types[2 * shape + listedBit]);
    if ((flags & NodeEncoder.IS_MEMBER) != 0) {
      fields.copyIds(otherIds, 2, id);
    }
    boolean isUnmoved = (flags & NodeEncoder.IS_UNMOVED) != 0;
    if (isUnmoved) {
      copyInitialPlacement(id);
    }
    boolean hasRuns = (flags & NodeEncoder.HAS_RUNS) != 0;
    long changeCount = hasRuns ? fields.copyVarint(changeCounts) : 0;
    copyEntries(id, fields.copyVarint(entryCounts[shape]));
    if (!isUnmoved) {
      fields.copyVarint(placementIndexes);
    }
    if ((flags & NodeEncoder.HAS_CHILDREN) != 0) {
      copyChildren(id);
    }
    if (hasRuns) {
      runs.copyRuns(id, changeCount);
    }
    fields.finishRecord(scan);
  }

  private void copyInitialPlacement(long id) {
    int slot = (int) id & (CHILD_WINDOW - 1);
    boolean isListed = listedChildren[slot] == id;
    long family = fields.copyId(families[isListed ? 1 : 0], isListed ? listedParents[slot] : id);
    initialKeys.copyKey(id, isListed ? listedKeyCodes[slot] : 0, family);
  }

  private void copyChildren(long parent) {
    long child = parent;
    long keyCode = -1;
    for (long count = fields.copyVarint(childCounts); count > 0; count--) {
      long id = fields.copyId(childIds, child);
      boolean isNear = id > parent && id - parent < CHILD_WINDOW;
      long distance = fields.copyVarint(childKeys[isNear ? 1 : 0]);
      keyCode += 2 * distance;
      if (isNear) {
        child = id;
        int slot = (int) id & (CHILD_WINDOW - 1);
        listedChildren[slot] = id;
        listedParents[slot] = parent;
        listedKeyCodes[slot] = distance > 0 ? keyCode : 0;
      }
    }
  }

  private void copyEntries(long node, long entryCount) {
    long id = node;
    int context = MAX_KIND_CONTEXT + 1;
    for (long count = entryCount; count > 0; count--) {
      int tag = fields.copyByte(entryKinds[context]);
      EntryKind kind = EntryKind.fromOrdinal(EntryEncoder.decodeKindOrdinal(tag));
      context = Math.min(kind.ordinal(), MAX_KIND_CONTEXT);
      id = fields.copyId(entryIds[context], kind == EntryKind.ORIGIN ? id : node);
      if (SharedEntryDecoder.isShared(kind, tag)) {
        copySharedFields(kind, id, timestamps[context]);
        continue;
      }
      copyEntryFields(kind, id, timestamps[context]);
      if ((tag & EntryEncoder.HAS_SCOPE) != 0) {
        copyScope(id);
      }
    }
  }

  /** See {@link SharedEntryEncoder}. */
  private void copySharedFields(EntryKind kind, long id, Column entryTimestamps) {
    switch (kind) {
      case TEXT_HEAD -> {
        copyTimestamp(entryTimestamps, id);
        copyList(() -> fields.copyId(otherIds, id));
      }
      case TEXT_GAP -> {
        if (fields.copyVarint(otherNumbers) == 0) {
          copyEntryFields(kind, id, entryTimestamps);
        }
      }
      case TEXT_MERGE -> {
        fields.copyId(otherIds, id);
        fields.copyVarint(otherNumbers);
        copyList(() -> copyTombstone(id));
      }
      default -> {
        copySideRange(id);
        boolean hasBases = (fields.copyVarint(otherNumbers) & SharedEntryEncoder.HAS_BASES) != 0;
        fields.copyVarint(otherNumbers);
        copyPieces(id);
        copyPieces(id);
        copyList(() -> copySideBody(id, hasBases));
      }
    }
  }

  private void copySideBody(long id, boolean hasBase) {
    fields.copyId(otherIds, id);
    if (hasBase) {
      copyLong();
    }
    copySideMarks();
    copyPieces(id);
  }

  private void copyPieces(long id) {
    copyList(
        () -> {
          fields.copyString();
          if (fields.copyId(otherIds, id) != PackedIds.NONE) {
            otherKeys.copyKey(id, 0, id);
          }
        });
  }

  /** See {@link ElementWriter#writeList}. */
  private void copyList(Runnable literalCopier) {
    for (long code; (code = fields.copyVarint(otherNumbers)) != 0; ) {
      if (code % 2 != 0) {
        fields.copyVarint(otherNumbers);
      } else {
        for (long count = code / 2; count > 0; count--) {
          literalCopier.run();
        }
      }
    }
  }

  private void copyScope(long id) {
    long header = fields.copyVarint(otherNumbers);
    copyKeys(id, header & (EntryEncoder.HAS_CHILD_END | EntryEncoder.HAS_TEXT_END));
    fields.copyIds(otherIds, header >> EntryEncoder.SCOPE_ID_SHIFT, id);
  }

  /** Copies one key for each bit of {@code flags}. */
  private void copyKeys(long id, long flags) {
    for (int count = Long.bitCount(flags); count > 0; count--) {
      otherKeys.copyKey(id, 0, id);
    }
  }

  private void copyEntryFields(EntryKind kind, long id, Column entryTimestamps) {
    switch (kind) {
      case INITIAL -> copyInitialPlacement(id);
      case TARGET, ORIGIN -> {
        copyTimestamp(entryTimestamps, id);
        movedKeys.copyKey(id, 0, fields.copyId(placementFamilies, id));
        if (kind == EntryKind.ORIGIN) {
          copyTimestamp(moveTimestamps, fields.copyId(moveIds, id));
        }
      }
      case LABEL, ATTRIBUTE -> {
        copyTimestamp(entryTimestamps, id);
        if (kind == EntryKind.ATTRIBUTE) {
          fields.copyVarint(otherNumbers);
        }
        fields.copyString();
      }
      case DELETE, TEXT_HEAD -> {
        copyTimestamp(entryTimestamps, id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
      }
      case NEXT_SIBLING -> otherKeys.copyKey(id, 0, id);
      case CROSSING -> {
        fields.copyIds(otherIds, 3, id);
        fields.copyVarint(otherNumbers);
        copyKeys(
            id,
            fields.copyVarint(otherNumbers)
                & (EntryEncoder.HAS_LOWER_BOUND | EntryEncoder.HAS_UPPER_BOUND));
      }
      case CROSSING_CONTEXT -> {
        otherKeys.copyKey(id, 0, id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
      }
      case SEEN_ORDER -> {
        fields.copyIds(otherIds, 2 * fields.copyVarint(otherNumbers), id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
        fields.copyVarint(otherNumbers);
      }
      case WITHDRAWAL -> {
        fields.copyVarint(otherNumbers);
        fields.copyId(otherIds, id);
        fields.copyVarint(otherNumbers);
        fields.copyId(otherIds, id);
        otherKeys.copyKey(id, 0, id);
      }
      case SLOT -> {
        fields.copyVarint(otherNumbers);
        fields.copyId(otherIds, id);
        fields.copyVarint(otherNumbers);
        copyLong();
        fields.copyString();
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
      }
      case SIDE_TYPIST -> {
        copyTimestamp(entryTimestamps, id);
        fields.copyIds(otherIds, 2, id);
        copyKeys(id, fields.copyVarint(otherNumbers));
      }
      case REVERSAL -> {
        fields.copyId(otherIds, id);
        fields.copyString();
        fields.copyVarint(otherNumbers);
        fields.copyVarint(otherNumbers);
        copyLong();
      }
      case SPLIT, JOIN_MARKER, REPETITION -> fields.copyIds(otherIds, 2, id);
      case SKIP, UNDO, RETRACTION -> fields.copyId(otherIds, id);
      case KEEP ->
          fields.copyIds(otherIds, fields.copyId(otherIds, id) == PackedIds.NONE ? 2 : 0, id);
      case JOIN -> fields.copyIds(otherIds, 4, id);
      case STATEMENT -> fields.copyString();
      case RELEASE -> {
        fields.copyString();
        fields.copyString();
        fields.copyVarint(otherNumbers);
        copyLong();
        fields.copyString();
        fields.copyVarint(otherNumbers);
      }
      case CHOICE -> copyChoice(id, entryTimestamps);
      case DISMISSAL -> copyLong();
      case CHILD_BOUNDARY, TEXT_BOUNDARY -> {
        otherKeys.copyKey(id, 0, id);
        fields.copyId(memberIds, id);
      }
      case MARK, MARK_TOMBSTONE -> copyMarkup(id);
      case TOMBSTONE -> copyTombstone(id);
      case TEXT_GAP -> {
        otherKeys.copyKey(id, 0, id);
        otherKeys.copyKey(id, 0, id);
        fields.copyId(otherIds, id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
      }
      case TEXT_SIDE -> copyTextSides(id);
      case TEXT_MERGE -> {
        fields.copyId(otherIds, id);
        fields.copyVarint(otherNumbers);
        for (long count = fields.copyVarint(otherNumbers); count > 0; count--) {
          copyTombstone(id);
        }
      }
      case JOIN_CONTEXT -> {
        fields.copyId(otherIds, id);
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), id);
      }
      case WORD_CHANGE -> {
        otherKeys.copyKey(id, 0, id);
        otherKeys.copyKey(id, 0, id);
        fields.copyString();
      }
      case CHARACTER ->
          throw new MalformedDataException("entry of kind " + kind + " outside the runs");
    }
  }

  private void copyChoice(long id, Column entryTimestamps) {
    copyTimestamp(entryTimestamps, id);
    copyLong();
    long type = fields.copyVarint(otherNumbers);
    fields.copyVarint(otherNumbers);
    fields.copyString();
    fields.copyString();
    fields.copyId(otherIds, id);
    if (type == ChoiceOutcome.Type.POSITION.ordinal()) {
      otherKeys.copyKey(id, 0, id);
    }
  }

  private void copyLong() {
    for (int index = 0; index < Long.BYTES; index++) {
      fields.copyByte(otherNumbers);
    }
  }

  private void copyTombstone(long id) {
    fields.copyVarint(otherNumbers);
    otherKeys.copyKey(id, 0, id);
    fields.copyString();
    fields.copyId(otherIds, id);
  }

  private void copySideRange(long id) {
    fields.copyId(otherIds, id);
    otherKeys.copyKey(id, 0, id);
    fields.copyId(otherIds, id);
    otherKeys.copyKey(id, 0, id);
  }

  private void copyTextSides(long id) {
    copySideRange(id);
    long code = fields.copyVarint(otherNumbers);
    code = code == EntryEncoder.REOPENED_SIDES ? fields.copyVarint(otherNumbers) : code;
    if (code == EntryEncoder.REOPENED_SIDES) {
      fields.copyVarint(otherNumbers); // The generation.
      code = fields.copyVarint(otherNumbers);
      code = code == EntryEncoder.REOPENED_SIDES ? fields.copyVarint(otherNumbers) : code;
    }
    boolean hasBases = code == EntryEncoder.SIDES_WITH_BASES;
    code = hasBases ? fields.copyVarint(otherNumbers) : code;
    for (long count = code / 2; count > 0; count--) {
      copyHiddenSide(id);
      if (hasBases) {
        copyLong();
      }
    }
  }

  private void copySideMarks() {
    for (long count = fields.copyVarint(otherNumbers); count > 0; count--) {
      fields.copyVarint(otherNumbers);
      fields.copyVarint(otherNumbers);
      copyMarkValue();
    }
  }

  private void copyHiddenSide(long id) {
    fields.copyId(otherIds, id);
    fields.copyString();
    copySideMarks();
    for (long count = fields.copyVarint(otherNumbers); count > 0; count--) {
      fields.copyVarint(otherNumbers);
      fields.copyVarint(otherNumbers);
      fields.copyId(otherIds, id);
      otherKeys.copyKey(id, 0, id);
    }
  }

  private void copyMarkup(long id) {
    otherKeys.copyKey(id, 0, id);
    otherKeys.copyKey(id, 0, id);
    copyMarkValue();
  }

  /** Copies a mark's type and attributes. */
  private void copyMarkValue() {
    fields.copyVarint(otherNumbers);
    for (long count = fields.copyVarint(otherNumbers); count > 0; count--) {
      fields.copyVarint(otherNumbers);
      fields.copyString();
    }
  }

  private void copyTimestamp(Column column, long id) {
    long range = id >>> TIMESTAMP_RANGE_BITS;
    int slot = (int) Hashes.mix(range) & (TIMESTAMP_SLOT_COUNT - 1);
    long prediction = timestampRanges[slot] == range ? recentTimestamps[slot] : 0;
    long timestamp = fields.copyTimestamp(column, timestampRemainders, prediction);
    if (timestamp != 0) {
      recentTimestamps[slot] = timestamp;
      timestampRanges[slot] = range;
    }
  }
}
