package keel.core.codec;

import keel.core.ByteWriter;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/**
 * Writes the runs of a stored record, for {@link RunDecoder}. They are most of what typing adds to
 * a live node, so each is written as its difference from what the text predicts.
 *
 * <p>The runs are their count and, for each, a key, the length unless it is the last run, and the
 * copies if the key's extra bit is set. A key follows the last character of the previous run. It is
 * a tag (the number of segments that agree in digit and site, the number of further segments in two
 * bits, {@link #HAS_OFFSET_DELTA} and the extra bit); the rest of the second number if it is 3 or
 * more; the difference of the last agreeing offset from the expected one; and the further segments.
 */
final class RunEncoder {
  static final int HAS_OFFSET_DELTA = 2;
  static final int MAX_INLINE_SEGMENT_COUNT = 3;

  /** What the first run follows. */
  static final Run START = new Run(new int[] {0, SiteTable.INITIAL_SITE, 0}, 1, Run.ORIGINAL_ONLY);

  private final NodeEncoder encoder;
  private final ByteWriter output;

  RunEncoder(NodeEncoder encoder) {
    this.encoder = encoder;
    this.output = encoder.output;
  }

  /** Returns the offset that a key is expected to have in the segment that ends at {@code end}. */
  static int predictOffset(Run previous, int end, boolean isLastSegment) {
    int stepCount = (end == previous.key().length ? previous.length() - 1 : 0);
    return previous.key()[end - 1] + OrderKeys.OFFSET_STEP * (stepCount + (isLastSegment ? 1 : 0));
  }

  void writeRuns(Run[] runs) {
    output.writeVarint(runs.length);
    Run previous = START;
    for (int index = 0; index < runs.length; index++) {
      Run run = runs[index];
      boolean isRestored = run.copies().length > 1 || run.copies()[0] != Run.ORIGINAL;
      writeKey(run.key(), previous, isRestored);
      if (index < runs.length - 1) {
        output.writeVarint(run.length());
      }
      if (isRestored) {
        output.writeVarint(run.copies().length);
        for (long copy : run.copies()) {
          encoder.writeId(copy);
        }
      }
      previous = run;
    }
  }

  private void writeKey(int[] key, Run previous, boolean extraBit) {
    int[] base = previous.key();
    int end = 0;
    while (end < key.length
        && end < base.length
        && key[end] == base[end]
        && key[end + 1] == base[end + 1]
        && (end == 0 || key[end - 1] == base[end - 1])) {
      end += OrderKeys.SEGMENT_LENGTH;
    }
    int delta = end == 0 ? 0 : key[end - 1] - predictOffset(previous, end, end == key.length);
    int addedCount = (key.length - end) / OrderKeys.SEGMENT_LENGTH;
    output.writeVarint(
        (long) (end / OrderKeys.SEGMENT_LENGTH) << 4
            | Math.min(addedCount, MAX_INLINE_SEGMENT_COUNT) << 2
            | (delta != 0 ? HAS_OFFSET_DELTA : 0)
            | (extraBit ? 1 : 0));
    if (addedCount >= MAX_INLINE_SEGMENT_COUNT) {
      output.writeVarint(addedCount - MAX_INLINE_SEGMENT_COUNT);
    }
    if (delta != 0) {
      output.writeSignedVarint(delta);
    }
    for (int at = end; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
      encoder.writeSegment(key, at);
    }
  }
}
