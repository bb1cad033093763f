package keel.core.codec;

import static keel.core.codec.FrequencyTable.SYMBOL_COUNT;
import static keel.core.codec.FrequencyTable.writeGamma;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import keel.core.LittleEndian;

/**
 * Finds and writes the trees of a segment of the {@link SymbolEncoder}. A node is split by the
 * feature that saves most bits, including those of the new tables, so a small composition gets few
 * tables. A <i>sample</i> is a context, shifted left by one byte, and its symbol. Used by one
 * thread.
 *
 * <p>Layout, with numbers and the differences of ascending lists in Elias gamma codes: the counted
 * fields, each with its tree. A leaf is a 0 bit and the distribution of a {@link FrequencyTable}.
 * Another node is a 1 bit, the index of a feature, the counted values of it that have a subtree, a
 * bit that is set if one more subtree serves all other values, that subtree, and the others. The
 * runs are the coder's state and its 32-bit words, for the leaves in that order.
 */
final class ContextTreeWriter {
  static final int FEATURE_COUNT = Long.BYTES - 1;
  static final int FEATURE_INDEX_BITS = 3;
  static final int MAX_DEPTH = 2;

  /** The estimated bits of a subtree, and of each symbol in its table apart from the count. */
  private static final float TABLE_BITS = 14;

  private static final float SYMBOL_BITS = 5;

  /** A split must save this much, and a share of a bit for each sample, as it takes time. */
  private static final float MIN_GAIN_BITS = 24;

  private static final float MIN_GAIN_BITS_PER_SAMPLE = 0.03f;

  /** With fewer samples for each level, a split rarely repays its search. */
  private static final int MIN_SPLIT_COUNT = 100;

  /** A large node chooses its feature by this many of its samples. */
  private static final int PRESELECTION_COUNT = 1 << 12;

  private static final int LOGARITHM_BITS = 10;
  private static final float[] LOGARITHMS = new float[1 << LOGARITHM_BITS];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) (StrictMath.log(value) / StrictMath.log(2));
    }
  }

  private final Column trees = new Column(new byte[0]);
  private final BitStream output = new BitStream(trees);
  private int previousField = -1;

  /** The symbols of all runs, and the position of each one's distribution among the trees' bits. */
  private final Column runs = new Column(new byte[0]);

  private final IntArrayList distributionPositions = new IntArrayList();

  /** Holds the samples of the children of a node, at the same indexes. */
  private long[] spareSamples = {};

  /** By symbol. It is 0 between the nodes. */
  private final int[] symbolCounts = new int[SYMBOL_COUNT];

  /** The distinct symbols of the node, and by symbol the index among them. */
  private final int[] symbols = new int[SYMBOL_COUNT];

  private final int[] symbolIndexes = new int[SYMBOL_COUNT];
  private int symbolCount;

  /** By the index of a symbol, its bits if the node is a leaf. */
  private final float[] leafBits = new float[SYMBOL_COUNT];

  /** By the value of a feature and the index of a symbol. It is 0 between the features. */
  private int[] pairCounts = {};

  /** By the value of a feature. It is 0 between the features. */
  private final int[] valueCounts = new int[SYMBOL_COUNT];

  /** The values of the latest evaluated feature that should get a subtree, ascending. */
  private final int[] splitValues = new int[SYMBOL_COUNT];

  private int splitCount;

  ContextTreeWriter(int fieldCount) {
    writeGamma(output, fieldCount);
  }

  /** Returns the binary logarithm of a positive {@code value}, within 0.003. */
  static float computeLogarithm(int value) {
    if (value < LOGARITHMS.length) {
      return LOGARITHMS[value];
    }
    int shift = BitStream.findHighestBit(value) + 1 - LOGARITHM_BITS;
    return shift + LOGARITHMS[value >> shift];
  }

  /** Writes the tree of the next higher {@code field}. It overwrites the {@code samples}. */
  void writeTree(int field, long[] samples, int sampleCount) {
    writeGamma(output, field - previousField);
    previousField = field;
    spareSamples = LongArrays.grow(spareSamples, sampleCount, 0);
    writeNode(samples, spareSamples, 0, sampleCount, 0);
  }

  Column finishTrees() {
    output.finishBits();
    trees.reserveBytes(Long.BYTES);
    return trees;
  }

  int getTotalRunLength() {
    return runs.position;
  }

  /** Call it after {@link #finishTrees}. */
  Column encodeRuns() {
    FrequencyTable table = new FrequencyTable();
    IntArrayList words = new IntArrayList();
    long state = FrequencyTable.MIN_STATE;
    // The decoder gets the symbols in the reverse of this order.
    for (int index = distributionPositions.size() - 1, end = runs.position; index >= 0; index--) {
      table.readDistribution(BitStream.openAt(trees.bytes, distributionPositions.getInt(index)));
      state = table.encodeRun(runs.bytes, end, state, words);
      end -= table.runLength;
    }
    words.add((int) (state >>> Integer.SIZE));
    words.add((int) state);
    Column section = new Column(new byte[Integer.BYTES * words.size()]);
    for (int index = words.size() - 1; index >= 0; index--) {
      LittleEndian.setInt(section.bytes, section.position, words.getInt(index));
      section.position += Integer.BYTES;
    }
    return section;
  }

  private void writeNode(long[] samples, long[] spare, int from, int to, int depth) {
    long varyingBits = countSymbols(samples, from, to);
    float bestGain = MIN_GAIN_BITS + MIN_GAIN_BITS_PER_SAMPLE * (to - from);
    int bestFeature = -1;
    int[] values = {};
    if (depth < MAX_DEPTH
        && to - from >= MIN_SPLIT_COUNT * (depth + 1)
        && computeLeafBits(to - from) > 2 * bestGain) {
      if (to - from > 2 * PRESELECTION_COUNT) {
        varyingBits = preselectFeature(samples, from, varyingBits);
      }
      for (int feature = 0; feature < FEATURE_COUNT; feature++) {
        int shift = Byte.SIZE * (feature + 1);
        float gain =
            (varyingBits >>> shift & 0xff) == 0 ? 0 : evaluateSplit(samples, from, to, shift);
        if (gain > bestGain) {
          bestGain = gain;
          bestFeature = feature;
          values = Arrays.copyOf(splitValues, splitCount);
        }
      }
    }
    output.writeBits(bestFeature < 0 ? 0 : 1, 1);
    if (bestFeature < 0) {
      writeLeaf(samples, from, to);
    }
    for (int index = 0; index < symbolCount; index++) {
      symbolCounts[symbols[index]] = 0;
    }
    if (bestFeature >= 0) {
      writeSplit(samples, spare, from, to, depth, bestFeature, values);
    }
  }

  /**
   * Returns the bits of the feature that is best for the first samples, or else all varying ones.
   */
  private long preselectFeature(long[] samples, int from, long varyingBits) {
    long bestBits = varyingBits;
    float bestGain = 0;
    for (int shift = Byte.SIZE; shift < Long.SIZE; shift += Byte.SIZE) {
      float gain =
          (varyingBits >>> shift & 0xff) == 0
              ? 0
              : evaluateSplit(samples, from, from + PRESELECTION_COUNT, shift);
      if (gain > bestGain) {
        bestGain = gain;
        bestBits = 0xffL << shift;
      }
    }
    return bestBits;
  }

  private void writeLeaf(long[] samples, int from, int to) {
    if (symbolCount > 1) {
      distributionPositions.add(output.getBitPosition());
      runs.reserveBytes(to - from);
      for (int index = from; index < to; index++) {
        runs.bytes[runs.position + index - from] = (byte) samples[index];
      }
      runs.position += to - from;
    }
    FrequencyTable.writeDistribution(output, symbols, symbolCount, symbolCounts);
  }

  /** Moves the samples to {@code spare}, and keeps their order within each child. */
  private void writeSplit(
      long[] samples, long[] spare, int from, int to, int depth, int feature, int[] values) {
    output.writeBits(feature, FEATURE_INDEX_BITS);
    writeGamma(output, values.length);
    int[] childIndexes = new int[SYMBOL_COUNT];
    Arrays.fill(childIndexes, values.length);
    for (int index = 0; index < values.length; index++) {
      writeGamma(output, values[index] - (index == 0 ? -1 : values[index - 1]));
      childIndexes[values[index]] = index;
    }
    int shift = Byte.SIZE * (feature + 1);
    int[] starts = new int[values.length + 1];
    for (int index = from; index < to; index++) {
      starts[childIndexes[(int) (samples[index] >>> shift) & 0xff]]++;
    }
    boolean hasOtherValues = starts[values.length] > 0;
    starts[0] += from;
    for (int index = 1; index < starts.length; index++) {
      starts[index] += starts[index - 1];
    }
    for (int index = to - 1; index >= from; index--) {
      spare[--starts[childIndexes[(int) (samples[index] >>> shift) & 0xff]]] = samples[index];
    }
    output.writeBits(hasOtherValues ? 1 : 0, 1);
    if (hasOtherValues) {
      writeNode(/* samples= */ spare, /* spare= */ samples, starts[values.length], to, depth + 1);
    }
    for (int index = 0; index < values.length; index++) {
      writeNode(
          /* samples= */ spare, /* spare= */ samples, starts[index], starts[index + 1], depth + 1);
    }
  }

  /** Returns the bits in which the samples differ. */
  private long countSymbols(long[] samples, int from, int to) {
    long varyingBits = 0;
    symbolCount = 0;
    for (int index = from; index < to; index++) {
      int symbol = (int) samples[index] & 0xff;
      if (symbolCounts[symbol]++ == 0) {
        symbols[symbolCount++] = symbol;
      }
      varyingBits |= samples[index] ^ samples[from];
    }
    Arrays.sort(symbols, 0, symbolCount);
    return varyingBits;
  }

  private float computeLeafBits(int sampleCount) {
    float total = 0;
    for (int index = 0; index < symbolCount; index++) {
      int count = symbolCounts[symbols[index]];
      symbolIndexes[symbols[index]] = index;
      leafBits[index] = computeLogarithm(sampleCount) - computeLogarithm(count);
      total += count * leafBits[index];
    }
    return total;
  }

  /** Sets {@link #splitValues} for the feature at {@code shift}, and returns the saved bits. */
  private float evaluateSplit(long[] samples, int from, int to, int shift) {
    int width = symbolCount;
    if (pairCounts.length < width * SYMBOL_COUNT) {
      pairCounts = new int[Math.min(2 * width, SYMBOL_COUNT) * SYMBOL_COUNT];
    }
    int[] pairs = pairCounts;
    int[] totals = valueCounts;
    int[] indexes = symbolIndexes;
    int[] values = splitValues;
    int valueCount = 0;
    for (int index = from; index < to; index++) {
      int value = (int) (samples[index] >>> shift) & 0xff;
      pairs[value * width + indexes[(int) samples[index] & 0xff]]++;
      if (totals[value]++ == 0) {
        values[valueCount++] = value;
      }
    }
    float gain = 0;
    splitCount = 0;
    for (int index = 0; index < valueCount; index++) {
      float valueGain = evaluateValue(values[index]);
      if (valueGain > 0) {
        gain += valueGain;
        values[splitCount++] = values[index];
      }
    }
    Arrays.sort(values, 0, splitCount);
    return gain;
  }

  /** Returns the bits that a table for {@code value} saves, and clears its counts. */
  private float evaluateValue(int value) {
    float totalLogarithm = computeLogarithm(valueCounts[value]);
    valueCounts[value] = 0;
    float gain = -TABLE_BITS;
    for (int index = 0, at = value * symbolCount; index < symbolCount; index++, at++) {
      int count = pairCounts[at];
      if (count > 0) {
        pairCounts[at] = 0;
        float logarithm = computeLogarithm(count);
        gain += count * (leafBits[index] - totalLogarithm + logarithm) - SYMBOL_BITS - logarithm;
      }
    }
    return gain;
  }
}
