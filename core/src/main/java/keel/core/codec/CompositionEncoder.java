package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.Version;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;

/** Writes one {@link EncodedComposition}, a node at a time. Used by one thread. */
public final class CompositionEncoder extends EntryEncoder {
  static final int NO_ID = 0;
  static final int SPELLED_ID = 1;

  /** From this code on: the zigzag distance times {@link RecentIds#COUNT}, plus the base. */
  static final int FIRST_NEAR_ID = 2;

  static final int ZERO_TIMESTAMP = 0;
  static final int SAME_TIMESTAMP = 1;
  static final int FIRST_TIME_DELTA = 2;

  /** A step count takes this many bits; the highest value means that the rest follows. */
  static final int COUNT_BITS = 2;

  static final int MAX_INLINE_COUNT = (1 << COUNT_BITS) - 1;

  private static final int MAX_ID_DISTANCE = 1 << 10;

  /** Merging a block of this many nodes and steps takes a few milliseconds. */
  private static final int BLOCK_SIZE = 4096;

  private final SiteTable sites;
  private final int blockSize;
  private final ByteWriter[] columns = new ByteWriter[CompositionColumn.COUNT];
  private final Int2IntOpenHashMap siteCodes = new Int2IntOpenHashMap();

  /** By site code; code 0 is the pseudo-site of initial content. */
  private final List<CounterRange> ranges = new ArrayList<>();

  private final SymbolTable symbols = new SymbolTable();
  private final ByteWriter blockLengths = new ByteWriter(64);
  private final int[] blockOffsets = new int[CompositionColumn.COUNT];
  private RecentIds recentIds = new RecentIds();
  private int blockCount;
  private int openBlockSize;
  private long previousNode;
  private long previousTimestamp;
  private boolean isEntryIdNext;

  /** Starts the composition of the edits in {@code editRanges}. */
  public CompositionEncoder(SiteTable sites, Collection<CounterRange> editRanges) {
    this(sites, editRanges, BLOCK_SIZE);
  }

  CompositionEncoder(SiteTable sites, Collection<CounterRange> editRanges, int blockSize) {
    this.sites = sites;
    this.blockSize = blockSize;
    Arrays.setAll(columns, _ -> new ByteWriter(64));

    addSite(new CounterRange(SiteTable.INITIAL_SITE, 0, 0));
    editRanges.forEach(this::addSite);
  }

  /** Adds the normalized steps on a node whose id is above those of all earlier ones. */
  public void addNode(NodeDelta delta) {
    NodeDelta.Creation creation = delta.creation;
    writeNode(delta.node, creation != null);
    writeCounts(
        delta.insertedText.size(),
        delta.removedText.size(),
        delta.insertedEntries.size(),
        delta.removedEntries.size());
    if (creation != null) {
      writeId(creation.initial().family());
      writeKey(creation.initial().key());
      writeSymbol(creation.type());
      writeId(creation.childFamily() == delta.node ? PackedIds.NONE : creation.childFamily());
      writeId(creation.textFamily() == delta.node ? PackedIds.NONE : creation.textFamily());
      writeContent(creation.text());
    }
    for (CharacterRange range : delta.insertedText) {
      writeKey(range.key());
      writeContent(range.characters());
      writeId(range.copy());
    }
    for (CharacterRange range : delta.removedText) {
      writeSegment(new int[] {0, range.siteIndex(), range.offset()}, 0);
      getColumn(CompositionColumn.LENGTHS).writeVarint(range.length());
      writeId(range.copy());
    }
    delta.insertedEntries.forEach(this::writeEntry);
    for (int index = 0; index < delta.removedEntries.size(); index++) {
      writeId(delta.removedEntries.getLong(index));
    }
    openBlockSize += 1 + delta.countSteps();
    if (openBlockSize >= blockSize) {
      finishBlock();
    }
  }

  /** Returns the composition; see {@link EncodedComposition.Site} for {@code omitted}. */
  public EncodedComposition finish(
      int editCount, long clock, Version omitted, boolean isProvisional) {
    if (openBlockSize > 0) {
      finishBlock();
    }
    ByteWriter header = getColumn(CompositionColumn.HEADER);
    header.writeVarint(editCount);
    if (editCount == 0) {
      header.writeVarint(isProvisional ? 1 : 0);
    }
    header.writeVarint(clock);
    header.writeVarint(ranges.size() - 1);
    for (CounterRange range : ranges.subList(1, ranges.size())) {
      int index = range.siteIndex();
      long site = sites.getSite(index);
      EncodedComposition.writeSite(
          header,
          new EncodedComposition.Site(
              site,
              range.from(),
              range.to(),
              Math.min(range.to(), omitted.getCounter(site)),
              sites.getDeviceId(index),
              sites.getStartTimestamp(index)));
    }
    header.writeVarint(symbols.size());
    for (int index = 0; index < symbols.size(); index++) {
      header.writeString(symbols.getSymbol(index));
    }
    header.writeVarint(blockCount);
    header.writeBytes(blockLengths.toByteArray());
    return new EncodedComposition(Arrays.stream(columns).map(ByteWriter::toByteArray).toList());
  }

  private void finishBlock() {
    getColumn(CompositionColumn.OTHER_FIELDS).writeBytes(output.toByteArray());
    for (int column = 1; column < columns.length; column++) {
      blockLengths.writeVarint(columns[column].size() - blockOffsets[column]);
      blockOffsets[column] = columns[column].size();
    }
    blockCount++;
    openBlockSize = 0;
    previousNode = PackedIds.NONE;
    previousTimestamp = 0;
    recentIds = new RecentIds();
    reset(PackedIds.NONE);
  }

  private void writeNode(long node, boolean isCreated) {
    ByteWriter column = getColumn(CompositionColumn.NODES);
    boolean isSameSite = PackedIds.getSiteIndex(node) == PackedIds.getSiteIndex(previousNode);
    column.writeVarint((isSameSite ? node - previousNode : 0) << 1 | (isCreated ? 1 : 0));
    if (!isSameSite) {
      spellId(node);
    }
    previousNode = node;
    recentIds.addBase(node);
  }

  private void writeCounts(int... counts) {
    ByteWriter column = getColumn(CompositionColumn.STEP_COUNTS);
    int packed = 0;
    for (int index = 0; index < counts.length; index++) {
      packed |= Math.min(counts[index], MAX_INLINE_COUNT) << (COUNT_BITS * index);
    }
    column.writeByte(packed);
    for (int count : counts) {
      if (count >= MAX_INLINE_COUNT) {
        column.writeVarint(count - MAX_INLINE_COUNT);
      }
    }
  }

  @Override
  void writeEntryTag(int tag) {
    getColumn(CompositionColumn.ENTRY_KINDS).writeByte(tag);
    isEntryIdNext = true;
  }

  @Override
  void writeId(long id) {
    writeId(
        getColumn(isEntryIdNext ? CompositionColumn.ENTRY_IDS : CompositionColumn.OTHER_IDS), id);
    isEntryIdNext = false;
  }

  private void writeId(ByteWriter column, long id) {
    if (id == PackedIds.NONE) {
      column.writeByte(NO_ID);
      return;
    }
    int base = 0;
    for (int index = 1; index < RecentIds.COUNT; index++) {
      if (Math.abs(id - recentIds.ids[index]) < Math.abs(id - recentIds.ids[base])) {
        base = index;
      }
    }
    long distance = id - recentIds.ids[base];
    if (Math.abs(distance) < MAX_ID_DISTANCE) {
      column.writeVarint(
          FIRST_NEAR_ID + NodeEncoder.encodeZigzag(distance) * RecentIds.COUNT + base);
      recentIds.replaceBase(base, id);
    } else {
      column.writeByte(SPELLED_ID);
      spellId(id);
      recentIds.addBase(id);
    }
  }

  /** Writes the site, and the distance of the counter from the start of the site's range. */
  private void spellId(long id) {
    int code = getSiteCode(PackedIds.getSiteIndex(id));
    getColumn(CompositionColumn.SITES).writeVarint(code);
    int distance = PackedIds.getCounter(id) - ranges.get(code).from();
    getColumn(CompositionColumn.COUNTER_LOW_BYTES).writeByte(distance);
    getColumn(CompositionColumn.COUNTER_HIGH_BITS).writeSignedVarint(distance >> Byte.SIZE);
  }

  @Override
  void writeSegment(int[] key, int at) {
    getColumn(CompositionColumn.SEGMENT_TAGS).writeVarint(KeySegments.getTag(key, at));
    if (key[at + 1] == SiteTable.INITIAL_SITE) {
      getColumn(CompositionColumn.INITIAL_OFFSETS).writeSignedVarint(key[at + 2]);
    } else {
      writeId(getColumn(CompositionColumn.KEY_IDS), KeySegments.getId(key, at));
    }
  }

  @Override
  void writeTimestamp(long timestamp, long id) {
    ByteWriter column = getColumn(CompositionColumn.MILLISECONDS);
    if (timestamp == 0 || timestamp == previousTimestamp) {
      column.writeByte(timestamp == 0 ? ZERO_TIMESTAMP : SAME_TIMESTAMP);
      return;
    }
    column.writeVarint(
        FIRST_TIME_DELTA + NodeEncoder.encodeZigzag(timestamp / 1000 - getTimeBase(id) / 1000));
    getColumn(CompositionColumn.MICROSECONDS).writeVarint(timestamp % 1000);
    previousTimestamp = timestamp;
  }

  @Override
  long getTimeBase(long id) {
    return previousTimestamp;
  }

  @Override
  void writeContent(String content) {
    byte[] bytes = content.getBytes(StandardCharsets.UTF_8);
    getColumn(CompositionColumn.LENGTHS).writeVarint(bytes.length);
    getColumn(CompositionColumn.CONTENT).writeBytes(bytes);
  }

  @Override
  void writeSite(int siteIndex) {
    getColumn(CompositionColumn.SITES).writeVarint(getSiteCode(siteIndex));
  }

  @Override
  void writeSymbol(String symbol) {
    getColumn(CompositionColumn.SYMBOLS).writeVarint(symbols.intern(symbol));
  }

  private int getSiteCode(int siteIndex) {
    int code = siteCodes.getOrDefault(siteIndex, ranges.size());
    if (code == ranges.size()) {
      addSite(new CounterRange(siteIndex, 0, 0));
    }
    return code;
  }

  private void addSite(CounterRange range) {
    siteCodes.put(range.siteIndex(), ranges.size());
    ranges.add(range);
  }

  private ByteWriter getColumn(CompositionColumn column) {
    return columns[column.ordinal()];
  }
}
