package keel.core.codec;

import static keel.core.codec.FrequencyTable.SYMBOL_COUNT;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import keel.core.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Codes byte symbols for {@link SymbolDecoder}. Each belongs to a <i>field</i>, a number below
 * 2^16, and has a <i>context</i>: a long whose low seven bytes are <i>features</i> that the decoder
 * knows, such as earlier symbols. A tree for each field divides its symbols by their features into
 * <i>runs</i>, which a {@link FrequencyTable} codes. Used by one thread.
 *
 * <p>Layout, unless there is no symbol: the length and the bytes of the {@link #rawBits}, then
 * segments. A segment is its symbol count, the total length of its runs, and three sections, each
 * after its length: the trees of a {@link ContextTreeWriter}, its runs, and padding up to {@link
 * #getMinLength}.
 */
final class SymbolEncoder {
  /** Bounds the memory of the encoder, which keeps a long for each symbol of a segment. */
  static final int MAX_SEGMENT_SYMBOL_COUNT = 1 << 21;

  /** A certain symbol takes no bit, so only this bounds the work that an input can cause. */
  static final int MAX_SYMBOLS_PER_BYTE = 1 << 10;

  private static final int MAX_CHUNK_LENGTH = 1 << 10;

  /** The samples of a field in the open segment; see {@link ContextTreeWriter}. */
  private static final class Samples {
    final int field;
    final List<long[]> fullChunks = new ArrayList<>(0);
    long[] chunk = new long[8];
    int chunkLength;

    /** The bits that are set in any sample, and those that are set in all. */
    long union;

    long intersection = -1;

    Samples(int field) {
      this.field = field;
    }
  }

  private final Column rawColumn = new Column(new byte[0]);

  /** The bits that no table predicts. */
  final BitStream rawBits = new BitStream(rawColumn);

  /** By the high and the low byte of a field. */
  private final @Nullable Samples[][] samplesByField = new Samples[SYMBOL_COUNT][];

  private final List<Samples> usedFields = new ArrayList<>();
  private int symbolCount;
  private final ByteWriter segments = new ByteWriter(64);

  SymbolEncoder() {
    Arrays.fill(samplesByField, new Samples[0]);
  }

  /** Returns the least length of the sections of a segment. */
  static int getMinLength(int symbolCount) {
    return symbolCount / MAX_SYMBOLS_PER_BYTE;
  }

  void writeSymbol(int field, long context, int symbol) {
    @Nullable Samples[] group = samplesByField[field >>> Byte.SIZE];
    Samples samples = group.length == 0 ? null : group[field & 0xff];
    if (samples == null) {
      samples = addField(field);
    } else if (samples.chunkLength == samples.chunk.length) {
      addChunk(samples);
    }
    long sample = context << Byte.SIZE | symbol;
    samples.chunk[samples.chunkLength++] = sample;
    samples.union |= sample;
    samples.intersection &= sample;
    if (++symbolCount == MAX_SEGMENT_SYMBOL_COUNT) {
      finishSegment();
    }
  }

  /** Writes an unsigned {@code value}, and returns its symbol. */
  int writeNumber(int field, long context, long value) {
    int symbol = NumberCode.getSymbol(value);
    writeSymbol(field, context, symbol);
    NumberCode.writeRawBits(rawBits, symbol, value);
    return symbol;
  }

  /** Raw bits need at least one symbol. */
  byte[] finish() {
    if (symbolCount > 0) {
      finishSegment();
    }
    if (segments.size() == 0) {
      return new byte[0];
    }
    rawBits.finishBits();
    ByteWriter output = new ByteWriter(rawColumn.position + segments.size() + Integer.BYTES);
    writeSection(output, rawColumn);
    output.writeBytes(segments.toByteArray());
    return output.toByteArray();
  }

  private Samples addField(int field) {
    if (samplesByField[field >>> Byte.SIZE].length == 0) {
      samplesByField[field >>> Byte.SIZE] = new Samples[SYMBOL_COUNT];
    }
    Samples samples = new Samples(field);
    samplesByField[field >>> Byte.SIZE][field & 0xff] = samples;
    usedFields.add(samples);
    return samples;
  }

  private static void addChunk(Samples samples) {
    samples.fullChunks.add(samples.chunk);
    samples.chunk = new long[Math.min(MAX_CHUNK_LENGTH, 2 * samples.chunkLength)];
    samples.chunkLength = 0;
  }

  private void finishSegment() {
    usedFields.sort(Comparator.comparingInt(samples -> samples.field));
    ContextTreeWriter trees = new ContextTreeWriter(usedFields.size());
    long[] joined = {};
    for (Samples samples : usedFields) {
      int count = 0;
      // The last chunk stands for all samples of a field whose symbol is certain.
      if ((byte) samples.union != (byte) samples.intersection) {
        for (long[] chunk : samples.fullChunks) {
          joined = LongArrays.grow(joined, count + chunk.length, count);
          System.arraycopy(chunk, 0, joined, count, chunk.length);
          count += chunk.length;
        }
      }
      joined = LongArrays.grow(joined, count + samples.chunkLength, count);
      System.arraycopy(samples.chunk, 0, joined, count, samples.chunkLength);
      trees.writeTree(samples.field, joined, count + samples.chunkLength);
      samplesByField[samples.field >>> Byte.SIZE][samples.field & 0xff] = null;
    }
    Column treeSection = trees.finishTrees();
    Column runSection = trees.encodeRuns();
    int paddingLength =
        Math.max(0, getMinLength(symbolCount) - treeSection.position - runSection.position);
    segments.writeVarint(symbolCount);
    segments.writeVarint(trees.getTotalRunLength());
    writeSection(segments, treeSection);
    writeSection(segments, runSection);
    segments.writeVarint(paddingLength);
    segments.writeBytes(new byte[paddingLength]);
    usedFields.clear();
    symbolCount = 0;
  }

  private static void writeSection(ByteWriter output, Column section) {
    output.writeVarint(section.position);
    output.writeBytes(section.bytes, 0, section.position);
  }
}
