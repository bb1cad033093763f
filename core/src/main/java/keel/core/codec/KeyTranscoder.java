package keel.core.codec;

/** The part of {@link NodeTranscoder} for one kind of order key, which has its own columns. */
final class KeyTranscoder {
  private final FieldCopier fields;

  /** By whether the code has a prediction. */
  private final Column[] codes;

  private final Column segmentCounts;

  /** By whether the segment is the first one that is written (1), and the last (2). */
  private final Column[] tags;

  private final Column offsetDeltas;
  private final Column initialOffsets;
  private final Column innerIds;
  private final Column lastIds;

  KeyTranscoder(ColumnSet set, FieldCopier fields) {
    this.fields = fields;
    codes = set.nextColumns(2);
    segmentCounts = set.nextColumn();
    tags = set.nextColumns(4);
    offsetDeltas = set.nextColumn();
    initialOffsets = set.nextColumn();
    innerIds = set.nextColumn();
    lastIds = set.nextColumn();
  }

  /** See {@link EntryEncoder#writeKey}; {@code predictedCode} is its first number, or 0. */
  void copyKey(long predictedId, long predictedCode) {
    long code = fields.copyPredictedVarint(codes[predictedCode == 0 ? 0 : 1], predictedCode);
    if ((code & 1) == 0) {
      if ((code & 2) != 0) {
        fields.copyVarint(offsetDeltas);
      }
      copySegments(fields.copyVarint(segmentCounts), predictedId);
    }
  }

  void copySegments(long segmentCount, long predictedId) {
    for (long count = segmentCount; count > 0; count--) {
      Column column = tags[(count == segmentCount ? 1 : 0) | (count == 1 ? 2 : 0)];
      if ((fields.copyRepeatedVarint(column) & NodeEncoder.IS_INITIAL_SEGMENT) != 0) {
        fields.copyVarint(initialOffsets);
      } else {
        fields.copyId(count == 1 ? lastIds : innerIds, predictedId);
      }
    }
  }
}
