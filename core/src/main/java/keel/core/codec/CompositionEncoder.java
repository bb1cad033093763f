package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.KeyedRequest;
import keel.core.codec.CompositionModel.Field;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link EncodedComposition}, with the codes of {@link CompositionModel}. Used by one
 * thread.
 */
public final class CompositionEncoder extends EntryEncoder {
  private final SiteTable sites;
  private final RangeEncoder output = new RangeEncoder();
  private final CompositionModel model = new CompositionModel();
  private final CompositionText text = new CompositionText();
  private final Int2IntOpenHashMap siteCodes = new Int2IntOpenHashMap();

  /** By site code. */
  private final List<CounterRange> ranges = new ArrayList<>();

  private final SymbolTable symbols = new SymbolTable();
  private int blockCount;
  private int openBlockSize;
  private long previousNumber;
  private boolean isNodeCreated;

  /** Starts the composition of the edits in {@code editRanges}. */
  public CompositionEncoder(SiteTable sites, Collection<CounterRange> editRanges) {
    this.sites = sites;
    editRanges.forEach(this::addSite);
  }

  /** Adds {@code deltas}, which ascend, in blocks of about {@code blockSize} nodes and steps. */
  void addBlocks(List<NodeDelta> deltas, int blockSize) {
    BlockOrder nodes = new BlockOrder(deltas.size());
    for (NodeDelta delta : deltas) {
      int slot = nodes.addNode(delta.node);
      if (delta.creation != null) {
        nodes.addCreation(slot, delta.creation.initial().family());
      }
    }
    nodes.sortNodes();
    while (nodes.hasNext()) {
      NodeDelta delta = deltas.get(nodes.takeNext());
      nodes.onNodeTaken(delta);
      addNode(delta);
      if (nodes.canEndBlock()) {
        finishBlockIfFull(blockSize);
      }
    }
  }

  void finishBlockIfFull(int blockSize) {
    if (openBlockSize >= blockSize) {
      finishBlock();
    }
  }

  /** Adds the normalized steps on one more node to the open block. */
  public void addNode(NodeDelta delta) {
    writeNode(delta.node, delta.creation);
    for (int index = 0; index < delta.insertedText.size(); index++) {
      CharacterRange range = delta.insertedText.get(index);
      writeStep(CompositionModel.INSERT_TEXT);
      writeKey(range.key());
      writeContent(range.characters());
      writeId(range.copy());
    }
    for (int index = 0; index < delta.removedText.size(); index++) {
      CharacterRange range = delta.removedText.get(index);
      writeStep(CompositionModel.REMOVE_TEXT);
      writeSegment(new int[] {0, range.siteIndex(), range.offset()}, 0);
      writeNumber(range.length());
      writeId(range.copy());
    }
    delta.insertedEntries.forEach(this::writeEntry);
    for (int index = 0; index < delta.removedEntries.size(); index++) {
      writeStep(CompositionModel.REMOVE_ENTRY);
      writeId(delta.removedEntries.getLong(index));
    }
    openBlockSize += 1 + delta.countSteps();
  }

  /** Returns the composition; {@code editCount} is 0 for a whole state. */
  public EncodedComposition finish(int editCount, long clock, List<KeyedRequest> requests) {
    if (openBlockSize > 0) {
      finishBlock();
    }
    ByteWriter header = new ByteWriter(64);
    header.writeVarint(editCount);
    if (editCount == 0) {
      header.writeVarint(0); // Not provisional.
    }
    header.writeVarint(clock);
    header.writeVarint(ranges.size());
    for (CounterRange range : ranges) {
      int index = range.siteIndex();
      long site = sites.getSite(index);
      EncodedComposition.writeSite(
          header,
          new EncodedComposition.Site(
              site,
              range.from(),
              range.to(),
              /* omittedCounter= */ 0,
              sites.getDeviceId(index),
              sites.getStartTimestamp(index)));
    }
    header.writeVarint(symbols.size());
    for (int index = 0; index < symbols.size(); index++) {
      header.writeString(symbols.getSymbol(index));
    }
    header.writeVarint(blockCount);
    if (!requests.isEmpty()) {
      LatestRequests.writeRequests(header, requests);
    }
    List<byte[]> columns = new ArrayList<>(List.of(header.toByteArray(), output.finish()));
    columns.addAll(text.encode());
    return new EncodedComposition(columns);
  }

  private void finishBlock() {
    writeStep(CompositionModel.END_BLOCK);
    blockCount++;
    openBlockSize = 0;
  }

  private void writeNode(long node, NodeDelta.@Nullable Creation creation) {
    long[] bases = model.recentIds.ids;
    writeStep(creation == null ? CompositionModel.SELECT_NODE : CompositionModel.CREATE_NODE);
    isNodeCreated = creation != null;
    if (creation == null) {
      long previous = bases[RecentIds.EXISTING_NODE];
      boolean follows =
          node > previous && PackedIds.getSiteIndex(node) == PackedIds.getSiteIndex(previous);
      writeNumber(follows ? node - previous : 0);
      if (!follows) {
        writeId(node);
      }
      bases[RecentIds.EXISTING_NODE] = node;
      bases[RecentIds.NODE] = node;
      return;
    }
    writeId(node);
    bases[RecentIds.NODE] = node;
    writeSymbol(creation.type());
    writeId(creation.initial().family());
    writeKey(creation.initial().key());
    writeId(creation.childFamily() == node ? PackedIds.NONE : creation.childFamily());
    writeId(creation.textFamily() == node ? PackedIds.NONE : creation.textFamily());
    writeContent(creation.text());
  }

  private void writeStep(int step) {
    writeField(Field.STEP, isNodeCreated ? 1 : 0, step);
    model.startStep(step);
    previousNumber = 0;
  }

  private void writeField(Field field, long context, long value) {
    output.writeNumber(model.selectModel(field, context), value);
  }

  @Override
  void writeEntryTag(int tag) {
    writeStep(CompositionModel.toStep(tag));
  }

  @Override
  void writeNumber(long value) {
    writeField(Field.NUMBER, previousNumber, value);
    previousNumber = value;
  }

  @Override
  void writeLong(long value) {
    output.writeRawBits(value, Long.SIZE);
  }

  @Override
  void writeId(long id) {
    writeId(id, Field.ID_BASE, Field.ID_DISTANCE);
  }

  private void writeId(long id, Field baseField, Field distanceField) {
    NumberModel codes = model.selectModel(baseField, previousNumber);
    if (id == PackedIds.NONE) {
      output.writeNumber(codes, CompositionModel.NO_ID);
      return;
    }
    int base = model.recentIds.findBase(id);
    if (base >= 0) {
      output.writeNumber(codes, CompositionModel.FIRST_BASE + base);
      writeField(distanceField, base, NodeEncoder.encodeZigzag(id - model.recentIds.ids[base]));
    } else {
      int siteCode = getSiteCode(PackedIds.getSiteIndex(id));
      int counter = PackedIds.getCounter(id);
      CounterRange range = ranges.get(siteCode);
      if (range.contains(counter)) {
        output.writeNumber(codes, CompositionModel.NEW_ID);
        output.writeNumber(model.newSites, siteCode);
        output.writeNumber(model.newCounters, counter - range.from());
      } else {
        output.writeNumber(codes, CompositionModel.OTHER_ID);
        output.writeNumber(model.otherSites, siteCode);
        output.writeNumber(model.otherCounters, counter);
      }
    }
    model.recentIds.addId(id, base);
  }

  @Override
  void writeSegment(int[] key, int at) {
    writeField(Field.SEGMENT_TAG, previousNumber, KeySegments.getTag(key, at));
    if (key[at + 1] == SiteTable.INITIAL_SITE) {
      writeField(Field.SEGMENT_OFFSET, 0, NodeEncoder.encodeZigzag(key[at + 2]));
    } else {
      writeId(KeySegments.getId(key, at), Field.SEGMENT_BASE, Field.SEGMENT_DISTANCE);
    }
  }

  @Override
  void writeTimestamp(long timestamp, long id) {
    if (timestamp == 0 || timestamp == model.timestamps.getLatestTimestamp()) {
      writeField(
          Field.TIME,
          0,
          timestamp == 0 ? CompositionModel.ZERO_TIMESTAMP : CompositionModel.SAME_TIMESTAMP);
      return;
    }
    long errorMillis = timestamp / 1000 - model.timestamps.predictTimestamp(id) / 1000;
    writeField(
        Field.TIME, 0, CompositionModel.FIRST_TIME_ERROR + NodeEncoder.encodeZigzag(errorMillis));
    writeField(Field.MICROSECONDS, 0, timestamp % 1000);
    model.timestamps.addTimestamp(id, timestamp);
  }

  @Override
  void writeSymbol(String symbol) {
    int code = symbols.intern(symbol);
    writeField(Field.SYMBOL, 0, code);
    previousNumber = code;
  }

  @Override
  void writeContent(String content) {
    int code =
        switch (content.length()) {
          case 0 -> CompositionModel.EMPTY_STRING;
          case 1 -> CompositionModel.FIRST_CHARACTER + content.charAt(0);
          default -> CompositionModel.LONG_STRING;
        };
    writeField(Field.CONTENT, previousNumber, code);
    if (code == CompositionModel.LONG_STRING) {
      text.writeString(content);
    }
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
}
