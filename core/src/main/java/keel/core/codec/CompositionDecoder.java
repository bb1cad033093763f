package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.codec.CompositionModel.Field;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks that {@link CompositionEncoder} wrote, and checks what {@link EditDecoder}
 * checks of an edit. Bad input throws {@link MalformedDataException}. Used by one thread at a time.
 */
public final class CompositionDecoder extends EntryDecoder implements BlockDecoder {
  /** Far above the segments of a key and the sites of a context, and it bounds an allocation. */
  private static final int MAX_ELEMENT_COUNT = 1 << 22;

  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final List<String> symbols;
  private final RangeDecoder input;
  private final CompositionText text;
  private final CompositionModel model = new CompositionModel();

  /** By site code. */
  private final List<CounterRange> ranges = new ArrayList<>();

  private final Int2ObjectOpenHashMap<CounterRange> rangesBySite = new Int2ObjectOpenHashMap<>();
  private int remainingBlockCount;
  private long previousNumber;
  private boolean isNodeCreated;

  /**
   * Creates a decoder whose ids are packed with {@code sites}, which must have every site of {@code
   * composition}. If {@code version} is given, a reference to anything outside it is malformed.
   */
  public CompositionDecoder(
      EncodedComposition composition, SiteTable sites, @Nullable VersionVector version) {
    this.sites = sites;
    this.version = version;
    symbols = composition.getSymbols();
    input = composition.openSteps();
    text = composition.openText();
    remainingBlockCount = composition.getBlockCount();
    for (EncodedComposition.Site site : composition.getSites()) {
      CounterRange range = new CounterRange(sites.findIndex(site.id()), site.from(), site.to());
      ranges.add(range);
      rangesBySite.put(range.siteIndex(), range);
    }
    checkEnd();
  }

  @Override
  public boolean hasRemainingBlocks() {
    return remainingBlockCount > 0;
  }

  @Override
  public void readBlock(Consumer<NodeDelta> consumer) {
    for (int step = readStep(); step != CompositionModel.END_BLOCK; ) {
      NodeDelta delta = readNode(step);
      do {
        step = readStep();
      } while (addStep(delta, step));
      delta.normalize();
      consumer.accept(delta);
    }
    remainingBlockCount--;
    checkEnd();
  }

  private void checkEnd() {
    if (remainingBlockCount == 0 && (input.countRemainingBytes() > 0 || text.hasRemaining())) {
      throw createError("has data after its last block");
    }
  }

  private int readStep() {
    int step =
        checkNumber(readField(Field.STEP, isNodeCreated ? 1 : 0), CompositionModel.STEP_COUNT - 1);
    model.startStep(step);
    previousNumber = 0;
    return step;
  }

  private NodeDelta readNode(int step) {
    long[] bases = model.recentIds.ids;
    isNodeCreated = step == CompositionModel.CREATE_NODE;
    if (step == CompositionModel.SELECT_NODE) {
      int distance = readInt(Edit.MAX_COUNTER);
      long node =
          checkSeenId(
              checkId(distance == 0 ? readId() : bases[RecentIds.EXISTING_NODE] + distance, 1));
      bases[RecentIds.EXISTING_NODE] = node;
      bases[RecentIds.NODE] = node;
      return new NodeDelta(node);
    }
    if (!isNodeCreated) {
      throw createError("has a step of type " + step + " without a node");
    }
    long node = readId();
    checkNewId(node);
    bases[RecentIds.NODE] = node;
    String type = readSymbol();
    NodeDelta delta = new NodeDelta(node);
    delta.creation =
        new NodeDelta.Creation(
            Entry.Placement.createInitial(node, readSeenId(), readKey()),
            type,
            readFamily(node),
            readFamily(node),
            readContent());
    return delta;
  }

  /** Reads the fields of {@code step}. Returns false if it ends the steps on the node. */
  private boolean addStep(NodeDelta delta, int step) {
    switch (step) {
      case CompositionModel.SELECT_NODE,
          CompositionModel.CREATE_NODE,
          CompositionModel.END_BLOCK -> {
        return false;
      }
      case CompositionModel.INSERT_TEXT -> delta.insertedText.add(readInsertion(delta));
      case CompositionModel.REMOVE_TEXT -> {
        int[] segment = new int[OrderKeys.SEGMENT_LENGTH];
        readSegment(segment, 0);
        delta.removedText.add(
            CharacterRange.ofIds(segment[1], segment[2], readInt(Edit.MAX_COUNTER), readSeenId()));
      }
      case CompositionModel.REMOVE_ENTRY -> delta.removedEntries.add(readSeenId());
      default -> {
        Entry entry = readEntry(CompositionModel.toEntryTag(step));
        long id = entry.id();
        checkNewId(id);
        if (id == delta.node) {
          throw createError("gives an entry the id of node " + sites.unpack(id));
        }
        delta.insertedEntries.add(entry);
      }
    }
    return true;
  }

  private long readFamily(long node) {
    long family = readSeenId();
    return family == PackedIds.NONE ? node : family;
  }

  private CharacterRange readInsertion(NodeDelta delta) {
    CharacterRange range = CharacterRange.ofText(readKey(), readContent(), readId());
    CounterRange counters = rangesBySite.get(range.getAuthorIndex(delta.node));
    CharacterRange inRange =
        counters == null ? null : range.selectCounters(delta.node, counters.from(), counters.to());
    // A whole state creates a node without text, and inserts what remains of its initial text.
    boolean repeatsInitialText =
        !range.isTyped()
            && range.copy() == Run.ORIGINAL
            && (delta.creation == null || !delta.creation.text().isEmpty());
    if (range.length() == 0
        || range.offset() % OrderKeys.OFFSET_STEP != 0
        || inRange == null
        || inRange.length() < range.length()
        || repeatsInitialText) {
      throw createError(
          "inserts " + range.length() + " characters at the invalid offset " + range.offset());
    }
    return range;
  }

  private void checkNewId(long id) {
    CounterRange range = rangesBySite.get(PackedIds.getSiteIndex(id));
    if (range == null || !range.contains(PackedIds.getCounter(id))) {
      throw createError("creates " + sites.unpack(id) + ", which is outside its range");
    }
  }

  private long readSeenId() {
    return checkSeenId(readId());
  }

  private long checkSeenId(long id) {
    if (version != null && !version.containsPacked(id)) {
      throw createError("depends on " + sites.unpack(id) + ", which this peer lacks");
    }
    return id;
  }

  private static long checkId(long id, int minCounter) {
    return packId(PackedIds.getSiteIndex(id), PackedIds.getCounter(id), minCounter);
  }

  private static int checkNumber(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw createError("has the number " + value + ", expected 0 to " + maximum);
    }
    return (int) value;
  }

  private long readField(Field field, long context) {
    return input.readNumber(model.selectModel(field, context));
  }

  private long readNumber() {
    previousNumber = readField(Field.NUMBER, previousNumber);
    return previousNumber;
  }

  @Override
  int readInt(int maximum) {
    return checkNumber(readNumber(), maximum);
  }

  @Override
  int readCount() {
    long byteCount = input.countRemainingBytes() + (long) Integer.BYTES;
    return readInt(
        (int) Math.min(MAX_ELEMENT_COUNT, byteCount * NumberModel.MAX_DECISIONS_PER_BYTE));
  }

  @Override
  long readSignedNumber() {
    return decodeZigzag(readNumber());
  }

  @Override
  long readLong() {
    return input.readRawBits(Long.SIZE);
  }

  @Override
  long readId(int minCounter) {
    long id = readId(Field.ID_BASE, Field.ID_DISTANCE);
    return id == PackedIds.NONE ? id : checkId(id, minCounter);
  }

  /** The counter of a key's segment may be outside the range of ids. */
  private long readId(Field baseField, Field distanceField) {
    int code =
        checkNumber(
            readField(baseField, previousNumber),
            CompositionModel.FIRST_BASE + RecentIds.COUNT - 1);
    if (code == CompositionModel.NO_ID) {
      return PackedIds.NONE;
    }
    int base = code - CompositionModel.FIRST_BASE;
    long id;
    if (base >= 0) {
      id = addDistance(model.recentIds.ids[base], decodeZigzag(readField(distanceField, base)));
    } else if (code == CompositionModel.NEW_ID) {
      CounterRange range = readRange(model.newSites);
      id =
          addDistance(
              PackedIds.pack(range.siteIndex(), range.from()), input.readNumber(model.newCounters));
    } else {
      id =
          addDistance(
              PackedIds.pack(readRange(model.otherSites).siteIndex(), 0),
              input.readNumber(model.otherCounters));
    }
    model.recentIds.addId(id, base);
    return id;
  }

  private CounterRange readRange(NumberModel siteCodes) {
    return ranges.get(checkNumber(input.readNumber(siteCodes), ranges.size() - 1));
  }

  private static long addDistance(long base, long distance) {
    if (PackedIds.getSiteIndex(base + distance) != PackedIds.getSiteIndex(base)) {
      throw createError(
          "has an id at distance " + distance + " from counter " + PackedIds.getCounter(base));
    }
    return base + distance;
  }

  @Override
  void readSegment(int[] key, int at) {
    long tag = readField(Field.SEGMENT_TAG, previousNumber);
    KeySegments.setSegment(
        key,
        at,
        tag,
        KeySegments.isInitial(tag)
            ? decodeZigzag(readField(Field.SEGMENT_OFFSET, 0))
            : readId(Field.SEGMENT_BASE, Field.SEGMENT_DISTANCE));
  }

  @Override
  long readTimestamp(long id) {
    long code = readField(Field.TIME, 0);
    if (code == CompositionModel.ZERO_TIMESTAMP) {
      return 0;
    }
    if (code != CompositionModel.SAME_TIMESTAMP) {
      long millis =
          model.timestamps.predictTimestamp(id) / 1000
              + decodeZigzag(code - CompositionModel.FIRST_TIME_ERROR);
      model.timestamps.addTimestamp(id, millis * 1000 + readField(Field.MICROSECONDS, 0));
    }
    return model.timestamps.getLatestTimestamp();
  }

  @Override
  String readSymbol() {
    previousNumber = readField(Field.SYMBOL, 0);
    return symbols.get(checkNumber(previousNumber, symbols.size() - 1));
  }

  @Override
  String readContent() {
    int code =
        checkNumber(
            readField(Field.CONTENT, previousNumber),
            CompositionModel.FIRST_CHARACTER + Character.MAX_VALUE);
    return switch (code) {
      case CompositionModel.LONG_STRING -> text.readString();
      case CompositionModel.EMPTY_STRING -> "";
      default -> String.valueOf((char) (code - CompositionModel.FIRST_CHARACTER));
    };
  }

  private static MalformedDataException createError(String problem) {
    return new MalformedDataException("composition " + problem);
  }
}
