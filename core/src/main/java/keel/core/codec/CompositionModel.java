package keel.core.codec;

import keel.core.state.EntryKind;

/**
 * Gives the field and the context of each symbol of a composition's steps; see {@link
 * SymbolEncoder}. A field is the code of the step, the type of the value and its position in the
 * step, so a new kind of entry needs no change here. The features are the latest five symbols and
 * the two previous steps. The encoder and the decoder each have one, and make the same calls.
 */
final class CompositionModel {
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

  // The fields of a step, by their low byte. A range of them is indexed by the position.
  static final int NEXT_STEP = 0;
  static final int NODE_DISTANCE = 1;
  static final int HAS_FAMILIES = 2;
  static final int TIME = 3;
  private static final int SYMBOL = 4;
  private static final int CONTENT = 8;
  private static final int NUMBER = 12;
  private static final int KEY_SHAPE = 20;
  static final int SEGMENT_TAG = 22;
  static final int SEGMENT_OFFSET = 26;
  static final int SEGMENT_ID = 30;
  static final int NODE_ID = 34;
  private static final int ID = 35;

  /** Added to the field of an id, it gives that of a distance which follows. */
  static final int DISTANCE_OFFSET = 70;

  /** Added to the field of an id, it gives that of an age which follows. */
  static final int AGE_OFFSET = 2 * DISTANCE_OFFSET;

  // The fields that all steps share.
  private static final int SHARED_GROUP = STEP_COUNT << Byte.SIZE;
  static final int OLD_SITE = SHARED_GROUP;
  static final int OLD_AGE = SHARED_GROUP + 1;
  static final int OTHER_SITE = SHARED_GROUP + 2;
  static final int OTHER_COUNTER = SHARED_GROUP + 3;
  static final int TIME_ERROR = SHARED_GROUP + 4;
  static final int MICROSECONDS = SHARED_GROUP + 5;
  static final int CHARACTER = SHARED_GROUP + 6;
  static final int CHARACTER_PAGE = SHARED_GROUP + 7;
  static final int RARE_NUMBER = SHARED_GROUP + 8;

  /** The symbols of numbers from this on are a difference from the field's previous number. */
  static final int FIRST_DIFFERENCE = NumberCode.SYMBOL_COUNT;

  static final int MIN_DIFFERENCE = -16;
  static final int MAX_DIFFERENCE = MIN_DIFFERENCE + 0xff - FIRST_DIFFERENCE;

  /**
   * The node is coded as an id. The next symbols count the mentioned ids after the previous
   * existing node, and the rest are those of a distance from it.
   */
  static final int UNRELATED_NODE = 0;

  static final int MAX_MENTION_RANK = 4;
  static final int FIRST_NODE_DISTANCE = MAX_MENTION_RANK + 1;

  /** The symbol of content up to this long is its length, and the characters follow. */
  static final int MAX_SHORT_LENGTH = 4;

  /** The content is the next string of its group in the {@link TextModel}. */
  static final int LONG_STRING = MAX_SHORT_LENGTH + 1;

  /** The symbol of a character below this is its code. Others are followed by their page. */
  static final int PAGE_SIZE = 128;

  private static final int MAX_POSITION = 7;
  private static final int MAX_STRING_POSITION = 3;
  private static final int HISTORY_BITS = 5 * Byte.SIZE;
  private static final long HISTORY_MASK = (1L << HISTORY_BITS) - 1;

  /** The context of the next symbol. */
  long context;

  int step = END_BLOCK;

  /** By the low byte of a field of the step, its previous id or number. */
  long[] previousValues = {};

  /** 1 more than the index of the step's latest type or attribute name, or 0. */
  int symbolNumber;

  private final long[][] previousValuesByStep = new long[STEP_COUNT][];
  private int previousStep;

  // The counts of the step's fields so far. That of the ids starts again after a number.
  private int numberCount;
  private int idCount;
  private int stringCount;
  private int keyCount;

  static int toStep(int entryTag) {
    return FIRST_ENTRY
        + 2 * EntryEncoder.decodeKindOrdinal(entryTag)
        + (entryTag & EntryEncoder.HAS_SCOPE) / EntryEncoder.HAS_SCOPE;
  }

  static int toEntryTag(int step) {
    return EntryEncoder.encodeKindOrdinal((step - FIRST_ENTRY) / 2)
        + (step - FIRST_ENTRY) % 2 * EntryEncoder.HAS_SCOPE;
  }

  void startStep(int newStep) {
    context = (context & HISTORY_MASK) | (long) (previousStep << Byte.SIZE | step) << HISTORY_BITS;
    previousStep = step;
    step = newStep;
    if (previousValuesByStep[newStep] == null) {
      previousValuesByStep[newStep] = new long[DISTANCE_OFFSET + SEGMENT_ID];
    }
    previousValues = previousValuesByStep[newStep];
    numberCount = 0;
    idCount = 0;
    stringCount = 0;
    keyCount = 0;
    symbolNumber = 0;
  }

  /** Returns whether the previous step was of the same kind, and so on the same node. */
  boolean isRepeatedStep() {
    return step == previousStep;
  }

  /**
   * Returns false after the step's second number, where ids are nearly always those of contexts.
   */
  boolean mayNameNode() {
    return numberCount < 2;
  }

  void addSymbol(int symbol) {
    context = (context & ~HISTORY_MASK) | (context << Byte.SIZE & HISTORY_MASK) | symbol;
  }

  /** Returns the field of the step whose low byte is {@code index}. */
  int getField(int index) {
    return step << Byte.SIZE | index;
  }

  // These return the low byte of the next field of a type.

  int nextNumber() {
    idCount = 0;
    return NUMBER + Math.min(MAX_POSITION, numberCount++);
  }

  int nextId() {
    return ID
        + (MAX_POSITION + 1) * Math.min(MAX_POSITION, numberCount)
        + Math.min(MAX_POSITION, idCount++);
  }

  int nextSymbol() {
    return SYMBOL + Math.min(MAX_STRING_POSITION, stringCount++);
  }

  int nextContent() {
    return CONTENT + Math.min(MAX_STRING_POSITION, stringCount++);
  }

  int nextKey() {
    return KEY_SHAPE + Math.min(1, keyCount++);
  }

  /** Returns what is added to the fields of a segment of the latest key. */
  int getSegmentPosition(boolean isLast) {
    return (keyCount > 1 ? 2 : 0) + (isLast ? 0 : 1);
  }

  /** Returns the key of the group of a long string. */
  int getTextKey() {
    return Math.min(symbolNumber, 0xff) * STEP_COUNT + step;
  }

  /** Returns the context of a character of a short string; {@code history} has the earlier ones. */
  long getCharacterContext(int history, int remainingCount) {
    return (history & 0xffff) | (long) remainingCount << 16 | (long) step << 24;
  }
}
