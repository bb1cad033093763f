package keel.core.codec;

import keel.core.state.EntryKind;
import org.jspecify.annotations.Nullable;

/**
 * Selects the distribution of each field of a composition. The context of a field is the kind of
 * its step, its type, and the number of earlier fields of that type in the step, so a new kind of
 * entry needs no change here. The encoder and the decoder each have one, and make the same calls.
 */
final class CompositionModel {
  /** The types of fields. */
  enum Field {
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

  // The codes of the steps. Each is followed by its fields.
  static final int SELECT_NODE = 0;
  static final int CREATE_NODE = 1;
  static final int INSERT_TEXT = 2;
  static final int REMOVE_ENTRY = 3;
  static final int REMOVE_TEXT = 4;
  static final int END_BLOCK = 5;

  /** From this code on: twice the kind of an inserted entry, plus 1 if it has a scope. */
  static final int FIRST_ENTRY = 6;

  static final int STEP_COUNT = FIRST_ENTRY + 2 * EntryKind.MAX_KIND_COUNT;

  // The codes of ids. A new id is in the composed range of its site.
  static final int NO_ID = 0;
  static final int NEW_ID = 1;
  static final int OTHER_ID = 2;

  /** From this code on: an index of {@link RecentIds}, which the distance follows. */
  static final int FIRST_BASE = 3;

  static final int ZERO_TIMESTAMP = 0;
  static final int SAME_TIMESTAMP = 1;

  /** From this code on: the zigzag error of the {@link TimestampPredictor} in milliseconds. */
  static final int FIRST_TIME_ERROR = 2;

  /** The string is the next one of the {@link CompositionText}. */
  static final int LONG_STRING = 0;

  static final int EMPTY_STRING = 1;

  /** From this code on: the only character of the string. */
  static final int FIRST_CHARACTER = 2;

  private static final int FIELD_COUNT = Field.values().length;
  private static final int CONTEXT_BITS = 2;
  private static final int MAX_CONTEXT = (1 << CONTEXT_BITS) - 1;

  final RecentIds recentIds = new RecentIds();
  final TimestampPredictor timestamps = new TimestampPredictor();
  final NumberModel newSites = new NumberModel();
  final NumberModel newCounters = new NumberModel();
  final NumberModel otherSites = new NumberModel();
  final NumberModel otherCounters = new NumberModel();

  private final @Nullable NumberModel[][] modelsByStep = new NumberModel[STEP_COUNT][0];
  private @Nullable NumberModel[] stepModels = {};

  /** For each type, in {@link #CONTEXT_BITS} bits, the number of its fields in the current step. */
  private int fieldCounts;

  CompositionModel() {
    startStep(END_BLOCK);
  }

  static int toStep(int entryTag) {
    return FIRST_ENTRY
        + 2 * EntryEncoder.decodeKindOrdinal(entryTag)
        + (entryTag & EntryEncoder.HAS_SCOPE) / EntryEncoder.HAS_SCOPE;
  }

  static int toEntryTag(int step) {
    return EntryEncoder.encodeKindOrdinal((step - FIRST_ENTRY) / 2)
        + (step - FIRST_ENTRY) % 2 * EntryEncoder.HAS_SCOPE;
  }

  void startStep(int step) {
    if (modelsByStep[step].length == 0) {
      modelsByStep[step] = new NumberModel[FIELD_COUNT << (2 * CONTEXT_BITS)];
    }
    stepModels = modelsByStep[step];
    fieldCounts = 0;
  }

  /**
   * Returns the model of the next field; the non-negative {@code context} selects among several.
   */
  NumberModel selectModel(Field field, long context) {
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
    return model;
  }
}
