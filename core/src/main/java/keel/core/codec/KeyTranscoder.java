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
  void copyKey(long predictedId, long predictedCode, long family) {
    long code = fields.copyPredictedVarint(codes[predictedCode == 0 ? 0 : 1], predictedCode);
    if ((code & 1) == 0) {
      if ((code & 2) != 0) {
        fields.copyVarint(offsetDeltas);
      }
      copySegments(fields.copyVarint(segmentCounts), predictedId, family);
    }
  }

  /** The keys of one {@code family} share prefixes, so each segment predicts the next id. */
  void copySegments(long segmentCount, long predictedId, long family) {
    long prefix = family;
    for (long count = segmentCount; count > 0; count--) {
      long tag =
          fields.copyRepeatedVarint(tags[(count == segmentCount ? 1 : 0) | (count == 1 ? 2 : 0)]);
      if ((tag & NodeEncoder.IS_INITIAL_SEGMENT) != 0) {
        prefix = 31 * prefix + fields.copyVarint(initialOffsets);
      } else if (count == 1) {
        fields.copyId(lastIds, predictedId);
      } else {
        prefix = fields.copyRepeatedId(innerIds, 31 * prefix + tag, predictedId);
      }
    }
  }
}
