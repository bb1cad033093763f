package keel.core.codec;

/** The part of {@link NodeTranscoder} for what {@link RunEncoder} writes. */
final class RunTranscoder {
  /** The classes of a key's tag; see {@link #classifyTag}. One more stands for no earlier run. */
  private static final int TAG_CLASS_COUNT = 6;

  private final FieldCopier fields;
  private final Column otherNumbers;
  private final Column otherIds;
  private final Column runCounts;

  /** By the class of the previous run's tag. */
  private final Column[] runTags;

  private final Column runOffsetDeltas;
  private final Column runLengths;
  private final KeyTranscoder runKeys;

  /** For the first change of a node, and for the others. */
  private final Column[] changeFlags;

  private final Column changeStarts;
  private final Column changeDistances;
  private final Column changeTags;
  private final Column changeOffsetDeltas;
  private final KeyTranscoder changeKeys;

  RunTranscoder(ColumnSet set, FieldCopier fields) {
    this.fields = fields;
    otherNumbers = set.nextColumn();
    otherIds = set.nextColumn();
    runCounts = set.nextColumn();
    runTags = set.nextColumns(TAG_CLASS_COUNT + 1);
    runOffsetDeltas = set.nextColumn();
    runLengths = set.nextColumn();
    runKeys = new KeyTranscoder(set, fields);
    changeFlags = set.nextColumns(2);
    changeStarts = set.nextColumn();
    changeDistances = set.nextColumn();
    changeTags = set.nextColumn();
    changeOffsetDeltas = set.nextColumn();
    changeKeys = new KeyTranscoder(set, fields);
  }

  void copyRuns(long node, long changeCount) {
    int tagClass = TAG_CLASS_COUNT;
    for (long count = fields.copyVarint(runCounts); count > 0; count--) {
      long tag = fields.copyVarint(runTags[tagClass]);
      tagClass = classifyTag(tag);
      copyKeyAfterTag(tag, runOffsetDeltas, runKeys, node);
      if (count > 1) {
        fields.copyVarint(runLengths);
      }
      if ((tag & 1) != 0) {
        fields.copyIds(otherIds, fields.copyVarint(otherNumbers), node);
      }
    }
    for (long index = 0; index < changeCount; index++) {
      copyWordChange(fields.copyByte(changeFlags[index == 0 ? 0 : 1]), node);
    }
  }

  /** Returns twice the number of shared segments, up to 2, plus 1 if the key adds segments. */
  private static int classifyTag(long tag) {
    return 2 * (int) Math.min(tag >>> 4, 2) + (getInlineSegmentCount(tag) > 0 ? 1 : 0);
  }

  private static long getInlineSegmentCount(long tag) {
    return tag >> 2 & RunEncoder.MAX_INLINE_SEGMENT_COUNT;
  }

  private void copyKeyAfterTag(long tag, Column offsetDeltas, KeyTranscoder keys, long node) {
    long addedCount = getInlineSegmentCount(tag);
    if (addedCount == RunEncoder.MAX_INLINE_SEGMENT_COUNT) {
      addedCount += fields.copyVarint(otherNumbers);
    }
    if ((tag & RunEncoder.HAS_OFFSET_DELTA) != 0) {
      fields.copyVarint(offsetDeltas);
    }
    keys.copySegments(addedCount, node, node);
  }

  private void copyWordChange(int flags, long node) {
    if ((flags & WordChangeDecoder.FOLLOWS_PREVIOUS) == 0) {
      fields.copyVarint(changeStarts);
    }
    if ((flags & WordChangeDecoder.IS_WHOLE_WORD) == 0) {
      fields.copyVarint(otherNumbers);
    }
    if ((flags & WordChangeDecoder.HAS_FIRST_CHARACTER) == 0) {
      copyKeyAfterTag(fields.copyVarint(changeTags), changeOffsetDeltas, changeKeys, node);
    }
    if ((flags & WordChangeDecoder.HAS_LAST_CHARACTER) == 0) {
      copyKeyAfterTag(fields.copyVarint(changeTags), changeOffsetDeltas, changeKeys, node);
    }
    if ((flags & WordChangeDecoder.IS_SHOWN) == 0) {
      fields.copyString();
    }
    if (WordChangeDecoder.getBaseRun(flags) == WordChangeDecoder.NO_BASE_RUN) {
      fields.copyId(otherIds, node);
    } else if ((flags & WordChangeDecoder.HAS_PREDICTED_ID) == 0) {
      fields.copyVarint(changeDistances);
    }
  }
}
