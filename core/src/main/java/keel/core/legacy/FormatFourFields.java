package keel.core.legacy;

import java.util.List;
import keel.core.MalformedDataException;
import keel.core.composition.CounterRange;
import keel.core.state.EntryKind;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * Reads the range-coded fields of a composition of formats 2 to 4. The context of a field is the
 * kind of its step, its type, and the number of earlier fields of that type in the step. Bad input
 * throws {@link MalformedDataException}. Used by one thread at a time.
 */
public final class FormatFourFields {
  private enum Field {
    STEP,
    NUMBER,
    ID_BASE,
    ID_DISTANCE,
    SEGMENT_TAG,
    SEGMENT_OFFSET,
    SEGMENT_BASE,
    SEGMENT_DISTANCE,
    TIME,
    MICROSECONDS,
    SYMBOL,
    CONTENT
  }

  /** The code of the step that precedes the first. */
  private static final int END_BLOCK = 5;

  private static final int MAX_STEP = END_BLOCK + 2 * EntryKind.MAX_KIND_COUNT;

  // The codes of ids. A new id is in the composed range of its site.
  private static final int NO_ID = 0;
  private static final int NEW_ID = 1;

  /** From this code on: an index of {@link RecentIds}, which the distance follows. */
  private static final int FIRST_BASE = 3;

  private static final int ZERO_TIMESTAMP = 0;
  private static final int SAME_TIMESTAMP = 1;

  /** From this code on: the zigzag error of the {@link NearestTimestamps} in milliseconds. */
  private static final int FIRST_TIME_ERROR = 2;

  private static final int FIELD_COUNT = Field.values().length;
  private static final int CONTEXT_BITS = 2;
  private static final int MAX_CONTEXT = (1 << CONTEXT_BITS) - 1;

  private final RangeDecoder input;

  /** By site code. */
  private final List<CounterRange> ranges;

  private final RecentIds recentIds = new RecentIds();
  private final NearestTimestamps timestamps = new NearestTimestamps();
  private final NumberModel newSites = new NumberModel();
  private final NumberModel newCounters = new NumberModel();
  private final NumberModel otherSites = new NumberModel();
  private final NumberModel otherCounters = new NumberModel();
  private final @Nullable NumberModel[][] modelsByStep = new NumberModel[MAX_STEP + 1][0];
  private @Nullable NumberModel[] stepModels = {};

  /** For each type, in {@link #CONTEXT_BITS} bits, the number of its fields in the current step. */
  private int fieldCounts;

  private long previousNumber;

  public FormatFourFields(byte[] column, List<CounterRange> ranges) {
    input = new RangeDecoder(column);
    this.ranges = ranges;
    startStep(END_BLOCK);
  }

  public boolean hasRemaining() {
    return input.countRemainingBytes() > 0;
  }

  /** Returns an upper bound of the number of further fields. */
  public long getMaxRemainingCount() {
    return (input.countRemainingBytes() + (long) Integer.BYTES)
        * NumberModel.MAX_DECISIONS_PER_BYTE;
  }

  public int readStep(boolean isNodeCreated) {
    int step = checkCode(readField(Field.STEP, isNodeCreated ? 1 : 0), MAX_STEP);
    startStep(step);
    return step;
  }

  /** Reads the id of a node, which becomes a base of the following ids. */
  public long readNode(boolean isCreated) {
    long[] bases = recentIds.ids;
    long distance = isCreated ? 0 : readNumber();
    long node = distance == 0 ? readId() : addDistance(bases[RecentIds.EXISTING_NODE], distance);
    if (!isCreated) {
      bases[RecentIds.EXISTING_NODE] = node;
    }
    bases[RecentIds.NODE] = node;
    return node;
  }

  public long readNumber() {
    previousNumber = readField(Field.NUMBER, previousNumber);
    return previousNumber;
  }

  public long readLong() {
    return input.readRawBits(Long.SIZE);
  }

  public long readId() {
    return readId(Field.ID_BASE, Field.ID_DISTANCE);
  }

  public long readSegmentTag() {
    return readField(Field.SEGMENT_TAG, previousNumber);
  }

  /** Reads the offset of an initial segment, or else the id that its offset was made from. */
  public long readSegmentValue(boolean isInitial) {
    return isInitial
        ? decodeZigzag(readField(Field.SEGMENT_OFFSET, 0))
        : readId(Field.SEGMENT_BASE, Field.SEGMENT_DISTANCE);
  }

  public long readTimestamp(long id) {
    long code = readField(Field.TIME, 0);
    if (code == ZERO_TIMESTAMP) {
      return 0;
    }
    if (code != SAME_TIMESTAMP) {
      long millis = timestamps.predictTimestamp(id) / 1000 + decodeZigzag(code - FIRST_TIME_ERROR);
      timestamps.addTimestamp(id, millis * 1000 + readField(Field.MICROSECONDS, 0));
    }
    return timestamps.getLatestTimestamp();
  }

  public long readSymbolIndex() {
    previousNumber = readField(Field.SYMBOL, 0);
    return previousNumber;
  }

  public long readContentCode() {
    return readField(Field.CONTENT, previousNumber);
  }

  private long readId(Field baseField, Field distanceField) {
    int code = checkCode(readField(baseField, previousNumber), FIRST_BASE + RecentIds.COUNT - 1);
    if (code == NO_ID) {
      return PackedIds.NONE;
    }
    int base = code - FIRST_BASE;
    long id;
    if (base >= 0) {
      id = addDistance(recentIds.ids[base], decodeZigzag(readField(distanceField, base)));
    } else {
      boolean isNew = code == NEW_ID;
      CounterRange range =
          ranges.get(checkCode(input.readNumber(isNew ? newSites : otherSites), ranges.size() - 1));
      id =
          addDistance(
              PackedIds.pack(range.siteIndex(), isNew ? range.from() : 0),
              input.readNumber(isNew ? newCounters : otherCounters));
    }
    recentIds.addId(id, base);
    return id;
  }

  private void startStep(int step) {
    if (modelsByStep[step].length == 0) {
      modelsByStep[step] = new NumberModel[FIELD_COUNT << (2 * CONTEXT_BITS)];
    }
    stepModels = modelsByStep[step];
    fieldCounts = 0;
    previousNumber = 0;
  }

  /** The non-negative {@code context} selects among several models. */
  private long readField(Field field, long context) {
    int shift = CONTEXT_BITS * field.ordinal();
    int count = fieldCounts >> shift & MAX_CONTEXT;
    if (count < MAX_CONTEXT) {
      fieldCounts += 1 << shift;
    }
    int index =
        (field.ordinal() << CONTEXT_BITS | count) << CONTEXT_BITS
            | (context >>> CONTEXT_BITS == 0 ? (int) context : MAX_CONTEXT);
    NumberModel model = stepModels[index];
    if (model == null) {
      model = new NumberModel();
      stepModels[index] = model;
    }
    return input.readNumber(model);
  }

  private static long addDistance(long base, long distance) {
    if (PackedIds.getSiteIndex(base + distance) != PackedIds.getSiteIndex(base)) {
      throw new MalformedDataException(
          "composition has an id at distance %d from counter %d"
              .formatted(distance, PackedIds.getCounter(base)));
    }
    return base + distance;
  }

  private static int checkCode(long code, int maximum) {
    if (code < 0 || code > maximum) {
      throw new MalformedDataException(
          "composition has the code " + code + ", expected 0 to " + maximum);
    }
    return (int) code;
  }

  private static long decodeZigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }
}
