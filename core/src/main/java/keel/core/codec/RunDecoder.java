package keel.core.codec;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.core.state.OrderKeys;
import keel.core.state.Run;

/** Reads what {@link RunEncoder} wrote. Bad input throws {@link MalformedDataException}. */
final class RunDecoder {
  private final NodeDecoder decoder;
  private final ByteReader input;

  RunDecoder(NodeDecoder decoder) {
    this.decoder = decoder;
    this.input = decoder.input;
  }

  Run[] readRuns(int textLength) {
    Run[] runs = new Run[input.readInt(textLength)];
    Run previous = RunEncoder.START;
    int remainingLength = textLength;
    for (int index = 0; index < runs.length; index++) {
      int tag = input.readInt(Integer.MAX_VALUE);
      int[] key = readKey(tag, previous);
      int length = index < runs.length - 1 ? input.readInt(remainingLength) : remainingLength;
      remainingLength -= length;
      previous = new Run(key, length, (tag & 1) != 0 ? readCopies() : Run.ORIGINAL_ONLY);
      runs[index] = previous;
    }
    if (remainingLength > 0) {
      throw new MalformedDataException("text of length " + textLength + " has no run");
    }
    return runs;
  }

  int[] readKey(int tag, Run previous) {
    int end = (tag >> 4) * OrderKeys.SEGMENT_LENGTH;
    int addedCount = tag >> 2 & RunEncoder.MAX_INLINE_SEGMENT_COUNT;
    if (addedCount == RunEncoder.MAX_INLINE_SEGMENT_COUNT) {
      addedCount += input.readCount();
    }
    int length = end + addedCount * OrderKeys.SEGMENT_LENGTH;
    if (end > previous.key().length || length <= 0) {
      throw new MalformedDataException("key of length " + length + " with tag " + tag);
    }
    int[] key = Arrays.copyOf(previous.key(), length);
    int delta = (tag & RunEncoder.HAS_OFFSET_DELTA) != 0 ? (int) input.readSignedVarint() : 0;
    if (end > 0) {
      key[end - 1] = RunEncoder.predictOffset(previous, end, end == length) + delta;
    }
    for (int at = end; at < length; at += OrderKeys.SEGMENT_LENGTH) {
      decoder.readSegment(key, at);
    }
    return key;
  }

  private long[] readCopies() {
    long[] ids = new long[input.readCount()];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = decoder.readId();
    }
    return ids;
  }
}
