package keel.core.codec;

import static keel.core.codec.IdPredictor.MAX_NEAR_DISTANCE;
import static keel.core.codec.IdPredictor.SYMBOLS_PER_BASE;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import keel.core.Edit;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;

/** Reads what {@link StepEncoder} wrote. Used by one thread at a time. */
final class PredictedStepDecoder extends StepDecoder {
  /** Keystrokes and column numbers are mostly one of these. */
  private static final String[] ASCII_STRINGS = new String[CompositionModel.PAGE_SIZE];

  static {
    for (char character = 0; character < ASCII_STRINGS.length; character++) {
      ASCII_STRINGS[character] = String.valueOf(character);
    }
  }

  private final SymbolDecoder input;
  private final SegmentedTextDecoder text;

  /** By the number that the {@link IdPredictor} uses, the index of a site. */
  private final int[] siteIndexes;

  /** The inverse of {@link #siteIndexes}. */
  private final Int2IntOpenHashMap siteNumbers = new Int2IntOpenHashMap();

  private final CompositionModel model = new CompositionModel();
  private final KeyModel keys = new KeyModel();
  private final IdPredictor ids;
  private final TimestampPredictor timestamps;
  private final char[] characters = new char[CompositionModel.MAX_SHORT_LENGTH];

  /** Whether the next id is that of an entry. */
  private boolean isEntryIdNext;

  PredictedStepDecoder(EncodedComposition composition, List<CounterRange> ranges) {
    super(composition);
    input = new SymbolDecoder(composition.getColumns().get(EncodedComposition.STEP_COLUMN));
    text = new SegmentedTextDecoder(composition.getColumns().get(EncodedComposition.TEXT_COLUMN));
    siteIndexes = new int[ranges.size() + 1];
    for (int number = 1; number < siteIndexes.length; number++) {
      siteIndexes[number] = ranges.get(number - 1).siteIndex();
      siteNumbers.put(siteIndexes[number], number);
    }
    ids = new IdPredictor(ranges);
    timestamps = new TimestampPredictor(ids);
  }

  @Override
  int readStep() {
    int step =
        checkNumber(readSilentField(CompositionModel.NEXT_STEP), CompositionModel.STEP_COUNT - 1);
    model.startStep(step);
    isEntryIdNext = step >= CompositionModel.FIRST_ENTRY;
    return step;
  }

  @Override
  long readExistingNode() {
    clearPreviousKey();
    keys.previousKey = KeyModel.NO_KEY;
    long localId = readNodeId();
    long node = toId(localId, 1);
    ids.bases[IdPredictor.CURSOR] = localId;
    ids.bases[IdPredictor.NODE] = localId;
    return node;
  }

  @Override
  NodeDelta.Creation readCreation() {
    clearPreviousKey();
    long localParent = readNodeId();
    long parent = localParent == PackedIds.NONE ? localParent : toId(localParent, 1);
    long localId = readLocalId(model.nextId());
    long node = toId(localId, 1);
    ids.bases[IdPredictor.NODE] = localId;
    ids.setStepId(localId);
    String type = readSymbol();
    Entry.Placement initial = Entry.Placement.createInitial(node, parent, readKey());
    return readSilentField(CompositionModel.HAS_FAMILIES) == 0
        ? new NodeDelta.Creation(initial, type, node, node, readContent())
        : new NodeDelta.Creation(initial, type, readFamily(node), readFamily(node), readContent());
  }

  @Override
  CharacterRange readInsertedText() {
    int[] key = readKey();
    String content = readContent();
    ids.bases[IdPredictor.SEGMENT] += content.length() - 1;
    return CharacterRange.ofText(key, content, readId());
  }

  @Override
  CharacterRange readRemovedText() {
    int[] segment = new int[OrderKeys.SEGMENT_LENGTH];
    readSegment(segment, 0);
    int length = readInt(Edit.MAX_COUNTER);
    ids.bases[IdPredictor.SEGMENT] += length - 1;
    return CharacterRange.ofIds(segment[1], segment[2], length, readId());
  }

  @Override
  void checkEnd() {
    input.checkEnd();
    if (text.hasRemaining()) {
      throw createError("has more strings than its steps name");
    }
  }

  private long readNodeId() {
    int symbol = readField(CompositionModel.NODE_DISTANCE);
    if (symbol == CompositionModel.UNRELATED_NODE) {
      return readLocalId(CompositionModel.NODE_ID);
    }
    long node = ids.bases[IdPredictor.CURSOR];
    if (symbol >= CompositionModel.FIRST_NODE_DISTANCE) {
      node += NumberCode.readValue(input.rawBits, symbol - CompositionModel.FIRST_NODE_DISTANCE);
    } else {
      for (int rank = 0; rank < symbol; rank++) {
        node += ids.findNextMention(node);
      }
    }
    ids.bases[IdPredictor.CURSOR] = node;
    return node;
  }

  /** Reads the symbol of the step's field whose low byte is {@code index}. */
  private int readField(int index) {
    int symbol = input.readSymbol(model.getField(index), model.context);
    model.addSymbol(symbol);
    return symbol;
  }

  /** As {@link #readField}, for a symbol that becomes no feature. */
  private int readSilentField(int index) {
    return input.readSymbol(model.getField(index), model.context);
  }

  private long readRelative(int index, long base) {
    int symbol = readField(index);
    return symbol < CompositionModel.FIRST_DIFFERENCE
        ? NumberCode.readValue(input.rawBits, symbol)
        : base + symbol - CompositionModel.FIRST_DIFFERENCE + CompositionModel.MIN_DIFFERENCE;
  }

  private long readNumber() {
    int index = model.nextNumber();
    long value = readRelative(index, model.previousValues[index]);
    model.previousValues[index] = value;
    return value;
  }

  @Override
  int readInt(int maximum) {
    return checkNumber(readNumber(), maximum);
  }

  @Override
  int readCount() {
    return checkCount(readNumber());
  }

  private int checkCount(long count) {
    return checkNumber(count, (int) Math.min(MAX_ELEMENT_COUNT, input.getMaxRemainingCount()));
  }

  @Override
  long readSignedNumber() {
    return decodeZigzag(readNumber());
  }

  @Override
  long readLong() {
    return input.rawBits.readBits(Integer.SIZE)
        | input.rawBits.readBits(Integer.SIZE) << Integer.SIZE;
  }

  @Override
  long readId(int minCounter) {
    long localId = readLocalId(model.nextId());
    if (localId == PackedIds.NONE) {
      return localId;
    }
    long id = toId(localId, minCounter);
    if (isEntryIdNext) {
      isEntryIdNext = false;
      ids.setStepId(localId);
    } else if (model.mayNameNode()) {
      ids.addMention(localId);
    }
    return id;
  }

  private long readLocalId(int index) {
    int symbol = readField(index);
    if (symbol >= IdPredictor.NO_ID) {
      return PackedIds.NONE;
    }
    ids.bases[IdPredictor.PREVIOUS_IN_FIELD] = model.previousValues[index];
    int base = symbol / SYMBOLS_PER_BASE;
    long id;
    if (base <= IdPredictor.AGED) {
      id = base < IdPredictor.SUCCESSOR ? ids.getBase(base) : readAgedBase(index, base);
      int code = symbol - base * SYMBOLS_PER_BASE;
      id += code == IdPredictor.FAR ? readDistance(index) : code - MAX_NEAR_DISTANCE;
    } else {
      id = symbol < IdPredictor.NEW_ID ? ids.getHolder(symbol) : readAbsoluteId(symbol);
    }
    model.previousValues[index] = id;
    ids.addId(id, symbol);
    return id;
  }

  private long readAgedBase(int index, int base) {
    ids.agedPosition =
        base == IdPredictor.SUCCESSOR
            ? ids.agedPosition + 1
            : ids.historyLength
                - (int)
                    input.readNumber(
                        model.getField(index + CompositionModel.AGE_OFFSET), model.context);
    return ids.history[ids.agedPosition & (ids.history.length - 1)];
  }

  private long readDistance(int index) {
    int symbol = readField(index + CompositionModel.DISTANCE_OFFSET);
    long magnitude = NumberCode.readValue(input.rawBits, symbol >> 1) + MAX_NEAR_DISTANCE + 1;
    return (magnitude ^ -(symbol & 1)) + (symbol & 1);
  }

  private long readAbsoluteId(int symbol) {
    if (symbol == IdPredictor.NEW_ID) {
      if (ids.getNewIdCount() == 0) {
        throw createError("names a composed id, but its range is empty");
      }
      return ids.getNewId(NumberCode.readUniform(input.rawBits, ids.getNewIdCount()));
    }
    if (symbol == IdPredictor.OLD_ID) {
      int site = checkNumber(input.readNumber(CompositionModel.OLD_SITE, 0), ids.starts.length - 1);
      return PackedIds.pack(site, ids.starts[site])
          - input.readNumber(CompositionModel.OLD_AGE, model.step);
    }
    int siteSymbol = input.readSymbol(CompositionModel.OTHER_SITE, 0);
    return (NumberCode.readValue(input.rawBits, siteSymbol) << Integer.SIZE)
        + input.readNumber(CompositionModel.OTHER_COUNTER, siteSymbol);
  }

  @Override
  int[] readKey() {
    int shape = readField(model.nextKey());
    keys.previousKey =
        shape == KeyModel.INITIAL_KEY
            ? OrderKeys.getInitialKey(
                checkNumber(readInitialOffset(0, true) - 1, Edit.MAX_COUNTER - 1))
            : readSegments(shape);
    return keys.previousKey;
  }

  private int[] readSegments(int shape) {
    int[] previous = keys.previousKey;
    int previousCount = KeyModel.countSegments(previous);
    int sharedCode = shape >> KeyModel.COUNT_BITS;
    int sharedCount =
        checkNumber(
            sharedCode < KeyModel.LARGE_COUNT ? sharedCode : previousCount - readRareNumber(),
            previousCount);
    int addedCode = shape & KeyModel.LARGE_COUNT;
    int addedCount = addedCode < KeyModel.LARGE_COUNT ? addedCode : checkCount(readRareNumber());
    if (sharedCount + addedCount == 0) {
      throw createError("has a key of length 0");
    }
    if (addedCount == 0 && sharedCount == previousCount) {
      return previous;
    }
    int[] key = new int[(sharedCount + addedCount) * OrderKeys.SEGMENT_LENGTH];
    int at = sharedCount * OrderKeys.SEGMENT_LENGTH;
    System.arraycopy(previous, 0, key, 0, at);
    for (; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
      readSegment(key, at);
    }
    return key;
  }

  @Override
  void readSegment(int[] key, int at) {
    boolean isLast = at + OrderKeys.SEGMENT_LENGTH == key.length;
    int position = model.getSegmentPosition(isLast);
    int tagIndex = readField(CompositionModel.SEGMENT_TAG + position);
    long tag = tagIndex == KeyModel.NEW_TAG ? readRareNumber() : keys.tags.getLong(tagIndex);
    if (tagIndex == KeyModel.NEW_TAG) {
      keys.addTag(tag);
    }
    long id;
    if (KeySegments.isInitial(tag)) {
      id = checkNumber(readInitialOffset(at, isLast), Integer.MAX_VALUE);
    } else {
      long localId = readLocalId(CompositionModel.SEGMENT_ID + position);
      ids.bases[IdPredictor.SEGMENT] = localId;
      // The counter of a segment may be outside the range of ids.
      id =
          PackedIds.pack(
              getSiteIndex(localId), checkNumber(PackedIds.getCounter(localId), Integer.MAX_VALUE));
    }
    KeySegments.setSegment(key, at, tag & ~NodeEncoder.IS_INITIAL_SEGMENT, id);
  }

  private long readInitialOffset(int at, boolean isLast) {
    return readRelative(
        CompositionModel.SEGMENT_OFFSET + model.getSegmentPosition(isLast),
        keys.findPreviousOffset(at));
  }

  private long readRareNumber() {
    return input.readNumber(CompositionModel.RARE_NUMBER, 0);
  }

  @Override
  long readTimestamp(long id) {
    int symbol = readSilentField(CompositionModel.TIME);
    if (symbol <= TimestampPredictor.LATEST) {
      return symbol == TimestampPredictor.ZERO ? 0 : timestamps.latestTimestamp;
    }
    long localId =
        PackedIds.pack(siteNumbers.get(PackedIds.getSiteIndex(id)), PackedIds.getCounter(id));
    timestamps.predictTimestamp(localId);
    long timestamp =
        symbol == TimestampPredictor.LOWER ? timestamps.lowerTimestamp : timestamps.upperTimestamp;
    if (symbol >= TimestampPredictor.PREDICTED) {
      long error =
          decodeZigzag(input.readNumber(CompositionModel.TIME_ERROR, timestamps.errorContext))
                  << timestamps.errorShift
              | input.rawBits.readBits(timestamps.errorShift);
      timestamp =
          (timestamps.predictedMillis + error) * 1000
              + input.readNumber(CompositionModel.MICROSECONDS, 0);
    }
    timestamps.addTimestamp(localId, timestamp);
    return timestamp;
  }

  @Override
  String readSymbol() {
    long index = NumberCode.readValue(input.rawBits, readField(model.nextSymbol()));
    model.symbolNumber = (int) index + 1;
    return getSymbol(index);
  }

  @Override
  String readContent() {
    int code = readField(model.nextContent());
    if (code >= CompositionModel.LONG_STRING) {
      return text.readString(model.getTextKey());
    }
    return code == 0 ? "" : readShortString(code);
  }

  private String readShortString(int length) {
    for (int index = 0, history = 0; index < length; index++) {
      int symbol =
          input.readSymbol(
              CompositionModel.CHARACTER, model.getCharacterContext(history, length - index));
      long page =
          symbol < CompositionModel.PAGE_SIZE
              ? 0
              : input.readNumber(CompositionModel.CHARACTER_PAGE, symbol);
      characters[index] =
          (char) (page * CompositionModel.PAGE_SIZE + symbol % CompositionModel.PAGE_SIZE);
      history = history << Byte.SIZE | symbol;
    }
    return length == 1 && characters[0] < ASCII_STRINGS.length
        ? ASCII_STRINGS[characters[0]]
        : new String(characters, 0, length);
  }

  private long toId(long localId, int minCounter) {
    return packId(getSiteIndex(localId), PackedIds.getCounter(localId), minCounter);
  }

  private int getSiteIndex(long localId) {
    int number = PackedIds.getSiteIndex(localId);
    if (number <= 0 || number >= siteIndexes.length) {
      throw createError("names site " + number + ", expected 1 to " + (siteIndexes.length - 1));
    }
    return siteIndexes[number];
  }
}
