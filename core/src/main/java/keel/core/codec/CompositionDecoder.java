package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.MalformedDataException;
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
 * checks of an edit. Bad input throws {@link MalformedDataException}. Used by one thread.
 */
public final class CompositionDecoder extends EntryDecoder {

  private final EncodedComposition composition;
  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final List<String> symbols;

  /** By site code. */
  private final List<CounterRange> ranges = new ArrayList<>();

  private final Int2ObjectOpenHashMap<CounterRange> rangesBySite = new Int2ObjectOpenHashMap<>();
  private final ByteReader[] columns = new ByteReader[CompositionColumn.COUNT];
  private RecentIds recentIds = new RecentIds();
  private long previousTimestamp;
  private boolean isEntryIdNext;

  /**
   * Creates a decoder whose ids are packed with {@code sites}, which must have every site of {@code
   * composition}. If {@code version} is given, a reference to anything outside it is malformed.
   */
  public CompositionDecoder(
      EncodedComposition composition, SiteTable sites, @Nullable VersionVector version) {
    this.composition = composition;
    this.sites = sites;
    this.version = version;
    symbols = composition.getSymbols();
    ranges.add(new CounterRange(SiteTable.INITIAL_SITE, 0, 0));
    for (EncodedComposition.Site site : composition.getSites()) {
      CounterRange range = new CounterRange(sites.findIndex(site.id()), site.from(), site.to());
      ranges.add(range);
      rangesBySite.put(range.siteIndex(), range);
    }
  }

  /** Passes the normalized steps on each node of a block to {@code consumer}. */
  public void readBlock(int block, Consumer<NodeDelta> consumer) {
    Arrays.setAll(columns, column -> composition.openColumn(block, column));
    ByteReader otherFields = getColumn(CompositionColumn.OTHER_FIELDS);
    // A count there is checked against the bytes after it, but its elements may be in any column.
    int blockBytes =
        Arrays.stream(columns).mapToInt(column -> column.getEnd() - column.getPosition()).sum();
    byte[] padded =
        Arrays.copyOf(
            otherFields.readBytes(otherFields.getEnd() - otherFields.getPosition()), blockBytes);
    reset(padded, 0, blockBytes, PackedIds.NONE);
    recentIds = new RecentIds();
    previousTimestamp = 0;
    long node = PackedIds.NONE;
    for (ByteReader nodes = getColumn(CompositionColumn.NODES); nodes.hasRemaining(); ) {
      int code = nodes.readInt(Integer.MAX_VALUE);
      node = checkSeenId(checkId(code >> 1 == 0 ? readSpelledId() : node + (code >> 1)));
      recentIds.addBase(node);
      consumer.accept(readDelta(node, (code & 1) != 0));
    }
  }

  private NodeDelta readDelta(long node, boolean isCreated) {
    NodeDelta delta = new NodeDelta(node);
    int counts = getColumn(CompositionColumn.STEP_COUNTS).readByte();
    if (isCreated) {
      checkNewId(node);
      delta.creation =
          new NodeDelta.Creation(
              Entry.Placement.createInitial(node, readSeenId(), readKey()),
              readSymbol(),
              readFamily(node),
              readFamily(node),
              readContent());
    }
    for (int count = readCount(counts, 0); count > 0; count--) {
      delta.insertedText.add(readInsertion(delta));
    }
    for (int count = readCount(counts, 1); count > 0; count--) {
      int[] segment = new int[OrderKeys.SEGMENT_LENGTH];
      readSegment(segment, 0);
      int length = getColumn(CompositionColumn.LENGTHS).readInt(Edit.MAX_COUNTER);
      delta.removedText.add(CharacterRange.ofIds(segment[1], segment[2], length, readSeenId()));
    }
    for (int count = readCount(counts, 2); count > 0; count--) {
      Entry entry = readEntry();
      checkNewId(entry.id());
      if (entry.id() == node) {
        throw createError("gives an entry the id of node " + sites.unpack(node));
      }
      delta.insertedEntries.add(entry);
    }
    for (int count = readCount(counts, 3); count > 0; count--) {
      delta.removedEntries.add(readSeenId());
    }
    delta.normalize();
    return delta;
  }

  private int readCount(int counts, int index) {
    int count =
        (counts >> (CompositionEncoder.COUNT_BITS * index)) & CompositionEncoder.MAX_INLINE_COUNT;
    return count < CompositionEncoder.MAX_INLINE_COUNT
        ? count
        : count + getColumn(CompositionColumn.STEP_COUNTS).readInt(Edit.MAX_COUNTER);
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

  private static long checkId(long id) {
    return packId(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
  }

  @Override
  int readEntryTag() {
    isEntryIdNext = true;
    return getColumn(CompositionColumn.ENTRY_KINDS).readByte();
  }

  @Override
  long readId() {
    long id =
        readId(
            getColumn(isEntryIdNext ? CompositionColumn.ENTRY_IDS : CompositionColumn.OTHER_IDS));
    isEntryIdNext = false;
    return id == PackedIds.NONE ? id : checkId(id);
  }

  /** The counter of a key's segment may be outside the range of ids. */
  private long readId(ByteReader column) {
    int code = column.readInt(Integer.MAX_VALUE);
    if (code == CompositionEncoder.NO_ID) {
      return PackedIds.NONE;
    }
    if (code == CompositionEncoder.SPELLED_ID) {
      long id = readSpelledId();
      recentIds.addBase(id);
      return id;
    }
    code -= CompositionEncoder.FIRST_NEAR_ID;
    int base = code % RecentIds.COUNT;
    long id = addDistance(recentIds.ids[base], decodeZigzag(code / RecentIds.COUNT));
    recentIds.replaceBase(base, id);
    return id;
  }

  private long readSpelledId() {
    CounterRange range = readRange();
    long highBits = getColumn(CompositionColumn.COUNTER_HIGH_BITS).readSignedVarint();
    return addDistance(
        PackedIds.pack(range.siteIndex(), range.from()),
        highBits << Byte.SIZE | getColumn(CompositionColumn.COUNTER_LOW_BYTES).readByte());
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
    long tag = getColumn(CompositionColumn.SEGMENT_TAGS).readVarint();
    KeySegments.setSegment(
        key,
        at,
        tag,
        KeySegments.isInitial(tag)
            ? getColumn(CompositionColumn.INITIAL_OFFSETS).readSignedVarint()
            : readId(getColumn(CompositionColumn.KEY_IDS)));
  }

  @Override
  long readTimestamp(long id) {
    long code = getColumn(CompositionColumn.MILLISECONDS).readVarint();
    if (code == CompositionEncoder.ZERO_TIMESTAMP) {
      return 0;
    }
    if (code != CompositionEncoder.SAME_TIMESTAMP) {
      long millis =
          getTimeBase(id) / 1000 + decodeZigzag(code - CompositionEncoder.FIRST_TIME_DELTA);
      previousTimestamp = millis * 1000 + getColumn(CompositionColumn.MICROSECONDS).readVarint();
    }
    return previousTimestamp;
  }

  @Override
  long getTimeBase(long id) {
    return previousTimestamp;
  }

  @Override
  String readContent() {
    int byteCount = getColumn(CompositionColumn.LENGTHS).readInt(Integer.MAX_VALUE);
    ByteReader column = getColumn(CompositionColumn.CONTENT);
    return new String(
        column.getArray(), column.advance(byteCount), byteCount, StandardCharsets.UTF_8);
  }

  @Override
  int readSite() {
    return readRange().siteIndex();
  }

  private CounterRange readRange() {
    return ranges.get(getColumn(CompositionColumn.SITES).readInt(ranges.size() - 1));
  }

  @Override
  String readSymbol() {
    return symbols.get(getColumn(CompositionColumn.SYMBOLS).readInt(symbols.size() - 1));
  }

  private ByteReader getColumn(CompositionColumn column) {
    return columns[column.ordinal()];
  }

  private static MalformedDataException createError(String problem) {
    return new MalformedDataException("composition " + problem);
  }
}
