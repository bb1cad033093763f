package keel.core.codec;

import keel.core.Hashes;
import keel.core.MalformedDataException;
import keel.core.RecordScan;
import keel.core.state.EntryKind;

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

  /** The columns of one kind of order key. */
  private record KeyColumns(
      Column codes, Column lengths, Column tags, Column offsets, Column innerIds, Column lastIds) {
    KeyColumns(ColumnSet set) {
      this(
          set.nextColumn(),
          set.nextColumn(),
          set.nextColumn(),
          set.nextColumn(),
          set.nextColumn(),
          set.nextColumn());
    }
  }

  private final FieldCopier fields;
  private final Column nodeFlags;
  private final Column types;
  private final Column families;
  private final Column entryCounts;
  private final Column movedEntryCounts;
  private final Column entryKinds;
  private final Column entryIds;
  private final Column timestamps;
  private final Column timestampRemainders;
  private final Column placementFamilies;
  private final Column otherIds;
  private final Column otherNumbers;
  private final Column childCounts;
  private final Column childIds;
  private final Column childKeys;
  private final Column runCounts;
  private final Column runLengths;
  private final Column changeCounts;
  private final Column changeFlags;
  private final Column changeStarts;
  private final Column changeDistances;
  private final KeyColumns initialKeys;
  private final KeyColumns entryKeys;
  private final KeyColumns runKeys;
  private final KeyColumns changeKeys;

  /** By the low bits of a child's id: that id, its parent, and the code of its initial key or 0. */
  private final long[] listedChildren = new long[CHILD_WINDOW];

  private final long[] listedParents = new long[CHILD_WINDOW];
  private final long[] listedKeyCodes = new long[CHILD_WINDOW];

  /** By a hash of a range of ids: that range, and the latest timestamp in it. */
  private final long[] timestampRanges = new long[TIMESTAMP_SLOT_COUNT];

  private final long[] recentTimestamps = new long[TIMESTAMP_SLOT_COUNT];

  NodeTranscoder(ColumnSet set, BitStream bits) {
    fields = new FieldCopier(set, bits);
    nodeFlags = set.nextColumn();
    types = set.nextColumn();
    families = set.nextColumn();
    entryCounts = set.nextColumn();
    movedEntryCounts = set.nextColumn();
    entryKinds = set.nextColumn();
    entryIds = set.nextColumn();
    timestamps = set.nextColumn();
    timestampRemainders = set.nextColumn();
    placementFamilies = set.nextColumn();
    otherIds = set.nextColumn();
    otherNumbers = set.nextColumn();
    childCounts = set.nextColumn();
    childIds = set.nextColumn();
    childKeys = set.nextColumn();
    runCounts = set.nextColumn();
    runLengths = set.nextColumn();
    changeCounts = set.nextColumn();
    changeFlags = set.nextColumn();
    changeStarts = set.nextColumn();
    changeDistances = set.nextColumn();
    initialKeys = new KeyColumns(set);
    entryKeys = new KeyColumns(set);
    runKeys = new KeyColumns(set);
    changeKeys = new KeyColumns(set);
  }

  /** Copies the current record of {@code scan} to the columns, or the reverse. */
  void copyRecord(RecordScan scan) {
    long id = scan.key;
    fields.startRecord(scan);
    int flags = fields.copyByte(nodeFlags);
    fields.copyString();
    fields.copyVarint(types);
    if ((flags & NodeEncoder.IS_MEMBER) != 0) {
      fields.copyId(otherIds, id);
      fields.copyId(otherIds, id);
    }
    boolean isUnmoved = (flags & NodeEncoder.IS_UNMOVED) != 0;
    if (isUnmoved) {
      copyInitialPlacement(id);
    }
    boolean hasRuns = (flags & NodeEncoder.HAS_RUNS) != 0;
    long changeCount = hasRuns ? fields.copyVarint(changeCounts) : 0;
    long entryId = id;
    for (long count = fields.copyVarint(isUnmoved ? entryCounts : movedEntryCounts);
        count > 0;
        count--) {
      entryId = copyEntry(id, entryId);
    }
    if (!isUnmoved) {
      fields.copyVarint(otherNumbers);
    }
    if ((flags & NodeEncoder.HAS_CHILDREN) != 0) {
      copyChildren(id);
    }
    if (hasRuns) {
      copyRuns(id);
      for (; changeCount > 0; changeCount--) {
        copyWordChange(id);
      }
    }
    fields.finishRecord(scan);
  }

  private void copyInitialPlacement(long id) {
    int slot = (int) id & (CHILD_WINDOW - 1);
    boolean isListed = listedChildren[slot] == id;
    fields.copyId(families, isListed ? listedParents[slot] : id);
    copyKey(initialKeys, id, isListed ? listedKeyCodes[slot] : 0);
  }

  private void copyChildren(long parent) {
    long child = parent;
    long keyCode = -1;
    for (long count = fields.copyVarint(childCounts); count > 0; count--) {
      child = fields.copyId(childIds, child);
      long distance = fields.copyVarint(childKeys);
      keyCode += 2 * distance;
      if (child > parent && child - parent < CHILD_WINDOW) {
        int slot = (int) child & (CHILD_WINDOW - 1);
        listedChildren[slot] = child;
        listedParents[slot] = parent;
        listedKeyCodes[slot] = distance > 0 ? keyCode : 0;
      }
    }
  }

  /** Returns the id of the entry. */
  private long copyEntry(long node, long previousId) {
    EntryKind kind = EntryKind.fromOrdinal(fields.copyByte(entryKinds));
    long id = fields.copyId(entryIds, kind == EntryKind.ORIGIN ? previousId : node);
    switch (kind) {
      case INITIAL -> copyInitialPlacement(id);
      case TARGET, ORIGIN -> {
        copyTimestamp(id);
        fields.copyId(placementFamilies, id);
        copyKey(entryKeys, id, 0);
        if (kind == EntryKind.ORIGIN) {
          copyTimestamp(fields.copyId(otherIds, id));
        }
      }
      case LABEL, ATTRIBUTE -> {
        copyTimestamp(id);
        if (kind == EntryKind.ATTRIBUTE) {
          fields.copyVarint(otherNumbers);
        }
        fields.copyString();
      }
      case DELETE -> {
        copyTimestamp(id);
        copyIds(fields.copyVarint(otherNumbers), id);
      }
      case SKIP -> copyIds(1, id);
      case SPLIT, JOIN_MARKER -> copyIds(2, id);
      case JOIN -> copyIds(4, id);
      case DISMISSAL -> {
        for (int index = 0; index < Long.BYTES; index++) {
          fields.copyByte(otherNumbers);
        }
      }
      case CHILD_BOUNDARY, TEXT_BOUNDARY -> {
        copyKey(entryKeys, id, 0);
        copyIds(1, id);
      }
      case MARK -> copyMarkup(id);
      case WORD_CHANGE, CHARACTER ->
          throw new MalformedDataException("entry of kind " + kind + " outside the runs");
    }
    return id;
  }

  private void copyMarkup(long id) {
    copyKey(entryKeys, id, 0);
    copyKey(entryKeys, id, 0);
    fields.copyVarint(otherNumbers);
    for (long count = fields.copyVarint(otherNumbers); count > 0; count--) {
      fields.copyVarint(otherNumbers);
      fields.copyString();
    }
  }

  private void copyIds(long idCount, long prediction) {
    for (long count = idCount; count > 0; count--) {
      fields.copyId(otherIds, prediction);
    }
  }

  private void copyTimestamp(long id) {
    long range = id >>> TIMESTAMP_RANGE_BITS;
    int slot = (int) Hashes.mix(range) & (TIMESTAMP_SLOT_COUNT - 1);
    long prediction = timestampRanges[slot] == range ? recentTimestamps[slot] : 0;
    long timestamp = fields.copyTimestamp(timestamps, timestampRemainders, prediction);
    if (timestamp != 0) {
      recentTimestamps[slot] = timestamp;
      timestampRanges[slot] = range;
    }
  }

  /** See {@link EntryEncoder#writeKey}. */
  private void copyKey(KeyColumns columns, long id, long predictedCode) {
    long code = fields.copyPredictedVarint(columns.codes, predictedCode);
    if ((code & 1) == 0) {
      if ((code & 2) != 0) {
        fields.copyVarint(columns.offsets);
      }
      copySegments(columns, fields.copyVarint(columns.lengths), id);
    }
  }

  private void copySegments(KeyColumns columns, long segmentCount, long id) {
    for (long count = segmentCount; count > 0; count--) {
      if ((fields.copyRepeatedVarint(columns.tags) & NodeEncoder.IS_INITIAL_SEGMENT) != 0) {
        fields.copyVarint(columns.offsets);
      } else {
        fields.copyId(count == 1 ? columns.lastIds : columns.innerIds, id);
      }
    }
  }

  private void copyRuns(long id) {
    for (long count = fields.copyVarint(runCounts); count > 0; count--) {
      long tag = copyRunKey(runKeys, id);
      if (count > 1) {
        fields.copyVarint(runLengths);
      }
      if ((tag & 1) != 0) {
        copyIds(fields.copyVarint(otherNumbers), id);
      }
    }
  }

  /** Returns the tag of the key. */
  private long copyRunKey(KeyColumns columns, long id) {
    long tag = fields.copyVarint(columns.codes);
    long addedCount = tag >> 2 & RunEncoder.MAX_INLINE_SEGMENT_COUNT;
    if (addedCount == RunEncoder.MAX_INLINE_SEGMENT_COUNT) {
      addedCount += fields.copyVarint(otherNumbers);
    }
    if ((tag & RunEncoder.HAS_OFFSET_DELTA) != 0) {
      fields.copyVarint(columns.lengths);
    }
    copySegments(columns, addedCount, id);
    return tag;
  }

  private void copyWordChange(long id) {
    int flags = fields.copyByte(changeFlags);
    if ((flags & RunEncoder.FOLLOWS_PREVIOUS) == 0) {
      fields.copyVarint(changeStarts);
    }
    if ((flags & RunEncoder.IS_WHOLE_WORD) == 0) {
      fields.copyVarint(otherNumbers);
    }
    if ((flags & RunEncoder.HAS_FIRST_CHARACTER) == 0) {
      copyRunKey(changeKeys, id);
    }
    if ((flags & RunEncoder.HAS_LAST_CHARACTER) == 0) {
      copyRunKey(changeKeys, id);
    }
    if ((flags & RunEncoder.IS_SHOWN) == 0) {
      fields.copyString();
    }
    if (RunEncoder.getBaseRun(flags) == RunEncoder.NO_BASE_RUN) {
      copyIds(1, id);
    } else if ((flags & RunEncoder.HAS_PREDICTED_ID) == 0) {
      fields.copyVarint(changeDistances);
    }
  }
}
