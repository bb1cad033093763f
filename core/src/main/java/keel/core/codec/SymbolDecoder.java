package keel.core.codec;

import static keel.core.codec.FrequencyTable.SYMBOL_COUNT;
import static keel.core.codec.FrequencyTable.readGamma;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.LittleEndian;
import keel.core.MalformedDataException;

/**
 * Reads what {@link SymbolEncoder} wrote. The runs of a segment are decoded at once, each while its
 * table is in the processor's cache. Reading a symbol then only finds its run. Bad input throws
 * {@link MalformedDataException}, or {@link IndexOutOfBoundsException} as a {@link Column} does.
 * Used by one thread at a time.
 */
final class SymbolDecoder {
  private static final int FIELD_COUNT = SYMBOL_COUNT * SYMBOL_COUNT;

  /** The leaf of a field or context without symbols. A lower leaf is its only symbol. */
  private static final int MISSING = SYMBOL_COUNT;

  private static final int FIRST_RUN = MISSING + 1;

  /** A negative node has the offset of its children, and then the shift of its feature. */
  private static final int SHIFT_BITS = 6;

  private static final int MAX_NODE_COUNT = 1 << (Integer.SIZE - 1 - SHIFT_BITS);

  private final byte[] bytes;
  private final ByteReader segments;
  private final Column rawColumn;
  final BitStream rawBits;
  private final FrequencyTable table = new FrequencyTable();

  // The rest describes the open segment.
  private int remainingSymbolCount;

  /** By the high byte of a field, the offset of its group among the {@link #nodes}. */
  private final int[] groups = new int[SYMBOL_COUNT];

  /** The roots of a group, and the children of a node, are 256 elements. The first are missing. */
  private int[] nodes = new int[SYMBOL_COUNT];

  private int nodeCount;

  /** The runs, and one more byte for the cursor at their end. */
  private byte[] symbols = {};

  /**
   * By leaf, the index of its next symbol, and in the low byte that symbol, so that no read waits
   * for the run. The index of the missing leaf is out of bounds.
   */
  private int[] cursors = new int[FIRST_RUN];

  private final IntArrayList runEnds = new IntArrayList();
  private int symbolCount;
  private long state;

  SymbolDecoder(byte[] bytes) {
    this.bytes = bytes;
    segments = new ByteReader(bytes);
    rawColumn = new Column(bytes);
    rawBits = new BitStream(rawColumn);
    if (bytes.length > 0) {
      rawColumn.position = segments.advance(segments.readCount());
    }
    rawColumn.limit = segments.getPosition();
    cursors[MISSING] = -1;
    Arrays.fill(nodes, MISSING);
  }

  /** Returns an upper bound of the number of further symbols. */
  long getMaxRemainingCount() {
    return remainingSymbolCount
        + (long) (bytes.length - segments.getPosition()) * SymbolEncoder.MAX_SYMBOLS_PER_BYTE;
  }

  int readSymbol(int field, long context) {
    if (--remainingSymbolCount < 0) {
      openSegment();
    }
    int node = nodes[groups[field >>> Byte.SIZE] + (field & 0xff)];
    while (node < 0) {
      // A shift uses only the low six bits of its distance.
      node = nodes[(node << 1 >>> (SHIFT_BITS + 1)) + ((int) (context >>> node) & 0xff)];
    }
    return node < MISSING ? node : takeSymbol(node);
  }

  private int takeSymbol(int leaf) {
    int cursor = cursors[leaf];
    cursors[leaf] = createCursor((cursor >>> Byte.SIZE) + 1);
    return cursor & 0xff;
  }

  private int createCursor(int index) {
    return index << Byte.SIZE | (symbols[index] & 0xff);
  }

  long readNumber(int field, long context) {
    return NumberCode.readValue(rawBits, readSymbol(field, context));
  }

  /** Throws unless the whole input was read. */
  void checkEnd() {
    checkRunsRead();
    rawBits.finishBits();
    if (remainingSymbolCount > 0
        || segments.hasRemaining()
        || rawColumn.position != rawColumn.limit) {
      throw new MalformedDataException("composition has data after its last block");
    }
  }

  private void checkRunsRead() {
    for (int run = 0; run < runEnds.size(); run++) {
      if (cursors[FIRST_RUN + run] >>> Byte.SIZE != runEnds.getInt(run)) {
        throw createSegmentError("symbols that do not match its fields");
      }
    }
  }

  private void openSegment() {
    checkRunsRead();
    int count = segments.readInt(SymbolEncoder.MAX_SEGMENT_SYMBOL_COUNT);
    int totalRunLength = segments.readInt(count);
    Column trees = openSection();
    Column words = openSection();
    if (count == 0 || openSection().limit - trees.position < SymbolEncoder.getMinLength(count)) {
      throw createSegmentError(count + " symbols");
    }
    remainingSymbolCount = count - 1;
    symbols = new byte[totalRunLength + 1];
    state = LittleEndian.getLong(bytes, words.position);
    words.position += Long.BYTES;
    readTrees(new BitStream(trees), words);
    // Nearly any damage leaves another state than the encoder started with.
    if (state != FrequencyTable.MIN_STATE
        || trees.position != trees.limit
        || words.position != words.limit
        || symbolCount != totalRunLength) {
      throw createSegmentError("invalid symbols");
    }
  }

  private Column openSection() {
    Column section = new Column(bytes);
    section.position = segments.advance(segments.readCount());
    section.limit = segments.getPosition();
    return section;
  }

  private void readTrees(BitStream input, Column words) {
    Arrays.fill(groups, 0);
    nodeCount = SYMBOL_COUNT;
    runEnds.clear();
    symbolCount = 0;
    int field = -1;
    for (int count = readGamma(input, FIELD_COUNT); count > 0; count--) {
      field += readGamma(input, FIELD_COUNT - 1 - field);
      if (groups[field >>> Byte.SIZE] == 0) {
        groups[field >>> Byte.SIZE] = addNodes(MISSING);
      }
      int root = readNode(input, words, 0);
      nodes[groups[field >>> Byte.SIZE] + (field & 0xff)] = root;
    }
    input.finishBits();
  }

  private int readNode(BitStream input, Column words, int depth) {
    if (input.readBits(1) == 0) {
      return readLeaf(input, words);
    }
    int feature = (int) input.readBits(ContextTreeWriter.FEATURE_INDEX_BITS);
    if (depth == ContextTreeWriter.MAX_DEPTH || feature >= ContextTreeWriter.FEATURE_COUNT) {
      throw createSegmentError("a tree with feature " + feature + " at depth " + depth);
    }
    int[] values = new int[readGamma(input, SYMBOL_COUNT)];
    for (int index = 0, value = -1; index < values.length; index++) {
      value += readGamma(input, SYMBOL_COUNT - 1 - value);
      values[index] = value;
    }
    int offset = addNodes(input.readBits(1) == 0 ? MISSING : readNode(input, words, depth + 1));
    for (int value : values) {
      int child = readNode(input, words, depth + 1);
      nodes[offset + value] = child;
    }
    return Integer.MIN_VALUE | offset << SHIFT_BITS | (Byte.SIZE * feature);
  }

  private int readLeaf(BitStream input, Column words) {
    table.readDistribution(input);
    if (table.size == 1) {
      return table.symbols[0];
    }
    int leaf = FIRST_RUN + runEnds.size();
    cursors = IntArrays.grow(cursors, leaf + 1);
    state = table.decodeRun(symbols, symbolCount, state, words);
    cursors[leaf] = createCursor(symbolCount);
    symbolCount += table.runLength;
    runEnds.add(symbolCount);
    return leaf;
  }

  /** Adds 256 times {@code node}, and returns their offset. */
  private int addNodes(int node) {
    int offset = nodeCount;
    nodeCount += SYMBOL_COUNT;
    if (nodeCount > MAX_NODE_COUNT) {
      throw createSegmentError("trees of more than " + MAX_NODE_COUNT + " nodes");
    }
    nodes = IntArrays.grow(nodes, nodeCount);
    Arrays.fill(nodes, offset, nodeCount, node);
    return offset;
  }

  private MalformedDataException createSegmentError(String problem) {
    return new MalformedDataException(
        "composition has " + problem + " before offset " + segments.getPosition());
  }
}
