package keel.core.codec;

import static keel.core.codec.IdPredictor.MAX_NEAR_DISTANCE;
import static keel.core.codec.IdPredictor.SYMBOLS_PER_BASE;
import static keel.core.codec.NodeEncoder.encodeZigzag;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;

/**
 * Writes the steps of a composition as the symbols of {@link CompositionModel} and its predictors,
 * for {@link PredictedStepDecoder}. Used by one thread.
 */
final class StepEncoder extends EntryEncoder {
  /** A smaller number is as cheap as its difference from another. */
  private static final int MIN_RELATIVE_NUMBER = 4;

  private final SymbolEncoder output = new SymbolEncoder();
  private final SegmentedTextEncoder text = new SegmentedTextEncoder();
  private final SymbolTable symbols = new SymbolTable();

  /** In the order of the header. The sites without composed edits are last. */
  private final List<CounterRange> ranges;

  /** By site index, the number that the {@link IdPredictor} uses. */
  private final Int2IntOpenHashMap siteNumbers = new Int2IntOpenHashMap();

  private final CompositionModel model = new CompositionModel();
  private final KeyModel keys = new KeyModel();
  private final IdPredictor ids;
  private final IdSymbolSelector selector;
  private final TimestampPredictor timestamps;

  /** Whether the next id is that of an entry. */
  private boolean isEntryIdNext;

  StepEncoder(Collection<CounterRange> editRanges) {
    ranges = new ArrayList<>(editRanges);
    ranges.sort(Comparator.comparingInt(CounterRange::siteIndex));
    ranges.forEach(range -> siteNumbers.put(range.siteIndex(), siteNumbers.size() + 1));
    ids = new IdPredictor(ranges);
    selector = new IdSymbolSelector(ids);
    timestamps = new TimestampPredictor(ids);
  }

  List<CounterRange> getRanges() {
    return ranges;
  }

  SymbolTable getSymbols() {
    return symbols;
  }

  byte[] finishSteps() {
    return output.finish();
  }

  byte[] finishText() {
    return text.finish();
  }

  void writeStep(int step) {
    writeSilentField(CompositionModel.NEXT_STEP, step);
    model.startStep(step);
  }

  /** Writes the normalized steps on one node. */
  void writeNode(NodeDelta delta) {
    text.finishSegmentIfFull();
    clearPreviousKey();
    if (delta.creation == null) {
      writeStep(CompositionModel.SELECT_NODE);
      long node = toLocalId(delta.node);
      writeNodeId(node);
      ids.bases[IdPredictor.CURSOR] = node;
      ids.bases[IdPredictor.NODE] = node;
      keys.previousKey = KeyModel.NO_KEY;
    } else {
      writeCreation(delta.node, delta.creation);
    }
    for (int index = 0; index < delta.insertedText.size(); index++) {
      CharacterRange range = delta.insertedText.get(index);
      writeStep(CompositionModel.INSERT_TEXT);
      writeKey(range.key());
      writeContent(range.characters());
      ids.bases[IdPredictor.SEGMENT] += range.length() - 1;
      writeId(range.copy());
    }
    for (int index = 0; index < delta.removedText.size(); index++) {
      CharacterRange range = delta.removedText.get(index);
      writeStep(CompositionModel.REMOVE_TEXT);
      writeSegment(new int[] {0, range.siteIndex(), range.offset()}, 0);
      writeNumber(range.length());
      ids.bases[IdPredictor.SEGMENT] += range.length() - 1;
      writeId(range.copy());
    }
    for (int index = 0; index < delta.insertedEntries.size(); index++) {
      writeEntry(delta.insertedEntries.get(index));
    }
    for (int index = 0; index < delta.removedEntries.size(); index++) {
      writeStep(CompositionModel.REMOVE_ENTRY);
      writeId(delta.removedEntries.getLong(index));
    }
  }

  private void writeCreation(long node, NodeDelta.Creation creation) {
    writeStep(CompositionModel.CREATE_NODE);
    writeNodeId(toLocalId(creation.initial().family()));
    long localId = toLocalId(node);
    writeLocalId(model.nextId(), localId);
    ids.bases[IdPredictor.NODE] = localId;
    ids.setStepId(localId);
    writeSymbol(creation.type());
    writeKey(creation.initial().key());
    boolean hasFamilies = creation.childFamily() != node || creation.textFamily() != node;
    writeSilentField(CompositionModel.HAS_FAMILIES, hasFamilies ? 1 : 0);
    if (hasFamilies) {
      writeId(creation.childFamily() == node ? PackedIds.NONE : creation.childFamily());
      writeId(creation.textFamily() == node ? PackedIds.NONE : creation.textFamily());
    }
    writeContent(creation.text());
  }

  /** Writes a node or a parent, and moves the cursor to it if it is ahead in the same site. */
  private void writeNodeId(long node) {
    long cursor = ids.bases[IdPredictor.CURSOR];
    if (node < cursor
        || PackedIds.getSiteIndex(node) != PackedIds.getSiteIndex(cursor)
        || (model.step == CompositionModel.CREATE_NODE && ids.findNewIndex(node) >= 0)) {
      writeField(CompositionModel.NODE_DISTANCE, CompositionModel.UNRELATED_NODE);
      writeLocalId(CompositionModel.NODE_ID, node);
      return;
    }
    ids.bases[IdPredictor.CURSOR] = node;
    long mentioned = cursor;
    for (int rank = 1; rank <= CompositionModel.MAX_MENTION_RANK && mentioned < node; rank++) {
      mentioned += ids.findNextMention(mentioned);
      if (mentioned == node) {
        writeField(CompositionModel.NODE_DISTANCE, rank);
        return;
      }
    }
    int symbol = NumberCode.getSymbol(node - cursor);
    writeField(CompositionModel.NODE_DISTANCE, CompositionModel.FIRST_NODE_DISTANCE + symbol);
    NumberCode.writeRawBits(output.rawBits, symbol, node - cursor);
  }

  /** Writes the symbol of the step's field whose low byte is {@code index}. */
  private void writeField(int index, int symbol) {
    writeSilentField(index, symbol);
    model.addSymbol(symbol);
  }

  /** As {@link #writeField}, for a symbol that becomes no feature. */
  private void writeSilentField(int index, int symbol) {
    output.writeSymbol(model.getField(index), model.context, symbol);
  }

  private void writeNumberField(int index, long value) {
    model.addSymbol(output.writeNumber(model.getField(index), model.context, value));
  }

  /** Writes {@code value} as its difference from {@code base}, if that is not -1 and near. */
  private void writeRelative(int index, long value, long base) {
    long difference = value - base;
    if (base != -1
        && difference >= CompositionModel.MIN_DIFFERENCE
        && difference <= CompositionModel.MAX_DIFFERENCE) {
      writeField(
          index,
          CompositionModel.FIRST_DIFFERENCE + (int) difference - CompositionModel.MIN_DIFFERENCE);
    } else {
      writeNumberField(index, value);
    }
  }

  @Override
  void writeEntryTag(int tag) {
    writeStep(CompositionModel.toStep(tag));
    isEntryIdNext = true;
  }

  @Override
  void writeNumber(long value) {
    int index = model.nextNumber();
    boolean isRelative =
        model.isRepeatedStep()
            && model.step >= CompositionModel.FIRST_ENTRY
            && value >= MIN_RELATIVE_NUMBER;
    writeRelative(index, value, isRelative ? model.previousValues[index] : -1);
    model.previousValues[index] = value;
  }

  @Override
  void writeLong(long value) {
    output.rawBits.writeBits(value, Integer.SIZE);
    output.rawBits.writeBits(value >>> Integer.SIZE, Integer.SIZE);
  }

  @Override
  void writeId(long id) {
    long localId = toLocalId(id);
    writeLocalId(model.nextId(), localId);
    if (isEntryIdNext) {
      isEntryIdNext = false;
      ids.setStepId(localId);
    } else if (localId != PackedIds.NONE && model.mayNameNode()) {
      ids.addMention(localId);
    }
  }

  private void writeLocalId(int index, long id) {
    if (id == PackedIds.NONE) {
      writeField(index, IdPredictor.NO_ID);
      return;
    }
    ids.bases[IdPredictor.PREVIOUS_IN_FIELD] = model.previousValues[index];
    model.previousValues[index] = id;
    int symbol = selector.selectSymbol(model.getField(index), id);
    writeField(index, symbol);
    int base = symbol / SYMBOLS_PER_BASE;
    if (symbol >= IdPredictor.NEW_ID) {
      writeAbsoluteId(symbol, id);
    } else if (base == IdPredictor.AGED) {
      ids.agedPosition = selector.selectedPosition;
      output.writeNumber(
          model.getField(index + CompositionModel.AGE_OFFSET),
          model.context,
          ids.historyLength - ids.agedPosition);
    } else if (base < IdPredictor.AGED) {
      if (symbol % SYMBOLS_PER_BASE == IdPredictor.FAR) {
        writeDistance(index + CompositionModel.DISTANCE_OFFSET, id - ids.getBase(base));
      }
      ids.agedPosition += base == IdPredictor.SUCCESSOR ? 1 : 0;
    }
    ids.addId(id, symbol);
    selector.indexHistory();
  }

  /** The symbol has the sign, and then that of the magnitude beyond the near distances. */
  private void writeDistance(int index, long distance) {
    long excess = Math.abs(distance) - MAX_NEAR_DISTANCE - 1;
    int symbol = NumberCode.getSymbol(excess);
    writeField(index, 2 * symbol + (distance < 0 ? 1 : 0));
    NumberCode.writeRawBits(output.rawBits, symbol, excess);
  }

  private void writeAbsoluteId(int symbol, long id) {
    int site = PackedIds.getSiteIndex(id);
    int counter = PackedIds.getCounter(id);
    if (symbol == IdPredictor.NEW_ID) {
      NumberCode.writeUniform(output.rawBits, ids.findNewIndex(id), ids.getNewIdCount());
    } else if (symbol == IdPredictor.OLD_ID) {
      output.writeNumber(CompositionModel.OLD_SITE, 0, site);
      output.writeNumber(CompositionModel.OLD_AGE, model.step, ids.starts[site] - counter);
    } else {
      int siteSymbol = output.writeNumber(CompositionModel.OTHER_SITE, 0, site);
      output.writeNumber(CompositionModel.OTHER_COUNTER, siteSymbol, counter);
    }
  }

  @Override
  void writeKey(int[] key) {
    int shapeField = model.nextKey();
    if (OrderKeys.getInitialIndex(key) >= 0) {
      writeField(shapeField, KeyModel.INITIAL_KEY);
      writeInitialOffset(key, 0);
    } else {
      int at = OrderKeys.getCommonLength(key, keys.previousKey);
      int sharedCount = at / OrderKeys.SEGMENT_LENGTH;
      int addedCount = KeyModel.countSegments(key) - sharedCount;
      writeField(
          shapeField,
          Math.min(sharedCount, KeyModel.LARGE_COUNT) << KeyModel.COUNT_BITS
              | Math.min(addedCount, KeyModel.LARGE_COUNT));
      if (sharedCount >= KeyModel.LARGE_COUNT) {
        writeRareNumber(KeyModel.countSegments(keys.previousKey) - sharedCount);
      }
      if (addedCount >= KeyModel.LARGE_COUNT) {
        writeRareNumber(addedCount);
      }
      for (; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
        writeSegment(key, at);
      }
    }
    keys.previousKey = key;
  }

  @Override
  void writeSegment(int[] key, int at) {
    int position = model.getSegmentPosition(at + OrderKeys.SEGMENT_LENGTH == key.length);
    long tag = KeySegments.getTag(key, at) | KeySegments.getOffsetFlags(key[at + 2]);
    int tagIndex = keys.tags.indexOf(tag);
    writeField(CompositionModel.SEGMENT_TAG + position, tagIndex < 0 ? KeyModel.NEW_TAG : tagIndex);
    if (tagIndex < 0) {
      writeRareNumber(tag);
      keys.addTag(tag);
    }
    if (key[at + 1] == SiteTable.INITIAL_SITE) {
      writeInitialOffset(key, at);
    } else {
      long id = toLocalId(KeySegments.getId(key, at));
      writeLocalId(CompositionModel.SEGMENT_ID + position, id);
      ids.bases[IdPredictor.SEGMENT] = id;
    }
  }

  private void writeInitialOffset(int[] key, int at) {
    int offset = PackedIds.getCounter(KeySegments.getId(key, at));
    int base = keys.findPreviousOffset(at);
    // The key of a created node follows that of an unrelated one, or of its previous sibling.
    boolean isRelative = model.step != CompositionModel.CREATE_NODE || offset == base + 1;
    writeRelative(
        CompositionModel.SEGMENT_OFFSET
            + model.getSegmentPosition(at + OrderKeys.SEGMENT_LENGTH == key.length),
        offset,
        isRelative ? base : -1);
  }

  private void writeRareNumber(long value) {
    output.writeNumber(CompositionModel.RARE_NUMBER, 0, value);
  }

  @Override
  void writeTimestamp(long timestamp, long id) {
    if (timestamp == 0) {
      writeSilentField(CompositionModel.TIME, TimestampPredictor.ZERO);
      return;
    }
    if (timestamp == timestamps.latestTimestamp) {
      writeSilentField(CompositionModel.TIME, TimestampPredictor.LATEST);
      return;
    }
    long localId = toLocalId(id);
    timestamps.predictTimestamp(localId);
    if (timestamp == timestamps.lowerTimestamp) {
      writeSilentField(CompositionModel.TIME, TimestampPredictor.LOWER);
    } else if (timestamp == timestamps.upperTimestamp) {
      writeSilentField(CompositionModel.TIME, TimestampPredictor.UPPER);
    } else {
      writeSilentField(CompositionModel.TIME, TimestampPredictor.PREDICTED);
      long error = Math.floorDiv(timestamp, 1000) - timestamps.predictedMillis;
      output.writeNumber(
          CompositionModel.TIME_ERROR,
          timestamps.errorContext,
          encodeZigzag(error >> timestamps.errorShift));
      output.rawBits.writeBits(error, timestamps.errorShift);
      output.writeNumber(CompositionModel.MICROSECONDS, 0, Math.floorMod(timestamp, 1000));
    }
    timestamps.addTimestamp(localId, timestamp);
  }

  @Override
  void writeSymbol(String symbol) {
    int index = symbols.intern(symbol);
    writeNumberField(model.nextSymbol(), index);
    model.symbolNumber = index + 1;
  }

  @Override
  void writeContent(String content) {
    int length = content.length();
    if (length > CompositionModel.MAX_SHORT_LENGTH) {
      writeField(model.nextContent(), CompositionModel.LONG_STRING);
      text.writeString(content, model.getTextKey());
      return;
    }
    writeField(model.nextContent(), length);
    for (int index = 0, history = 0; index < length; index++) {
      char character = content.charAt(index);
      int page = character / CompositionModel.PAGE_SIZE;
      int symbol =
          character % CompositionModel.PAGE_SIZE + (page == 0 ? 0 : CompositionModel.PAGE_SIZE);
      output.writeSymbol(
          CompositionModel.CHARACTER, model.getCharacterContext(history, length - index), symbol);
      if (page != 0) {
        output.writeNumber(CompositionModel.CHARACTER_PAGE, symbol, page);
      }
      history = history << Byte.SIZE | symbol;
    }
  }

  /** Adds the site of {@code id} to the header if it is not there. */
  private long toLocalId(long id) {
    if (id == PackedIds.NONE) {
      return id;
    }
    int siteIndex = PackedIds.getSiteIndex(id);
    int number = siteNumbers.get(siteIndex);
    if (number == 0) {
      ranges.add(new CounterRange(siteIndex, 0, 0));
      number = ranges.size();
      siteNumbers.put(siteIndex, number);
    }
    return PackedIds.pack(number, PackedIds.getCounter(id));
  }
}
