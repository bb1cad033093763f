package keel.storage.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keel.core.RecordScan;
import keel.core.codec.ColumnSet;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;
import keel.storage.file.Compression;
import keel.storage.file.Compression.FastCompressor;

/**
 * Prints what the live part of a stopped peer's checkpoint takes in a transfer, and the order-0
 * entropy of its columns. The only argument is the data directory. See
 * journal/history-record-size.md.
 */
final class TransferSizeBenchmark {
  private static final int TEXT_COLUMN_COUNT = 4;
  private static final List<String> GROUPS = List.of("text", "raw bits", "structure symbols");

  private final long[] sentBytes = new long[GROUPS.size()];
  private final double[] entropyBytes = new double[GROUPS.size()];
  private int columnIndex;

  private TransferSizeBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    LiveRecords records = new LiveRecords(Path.of(arguments[0]));
    TokenDictionary dictionary = records.dictionary;
    System.out.printf("dictionary: %d bytes%n", Compression.compress(dictionary.getList()).length);
    TransferSizeBenchmark benchmark = new TransferSizeBenchmark();
    ColumnSet columns = new ColumnSet();
    records.forEachChunk(
        chunk -> {
          RecordColumns.encodeRecords(
              RecordScan.fromIterator(chunk.iterator()), dictionary, columns);
          benchmark.columnIndex = 0;
          columns.forEachColumn(benchmark::addColumn);
        });
    for (int group = 0; group < GROUPS.size(); group++) {
      System.out.printf(
          "%s: %d bytes, entropy %.0f%n",
          GROUPS.get(group), benchmark.sentBytes[group], benchmark.entropyBytes[group]);
    }
  }

  private void addColumn(byte[] bytes, int length, boolean isText) {
    int group = Math.clamp(columnIndex++ - TEXT_COLUMN_COUNT + 1, 0, GROUPS.size() - 1);
    try (FastCompressor compressor =
        isText ? new FastCompressor() : FastCompressor.createForSymbols()) {
      byte[] frame = new byte[Compression.getMaxFrameLength(length)];
      sentBytes[group] += Math.min(length, compressor.compress(bytes, length, frame));
    }
    int[] counts = new int[256];
    for (int index = 0; index < length; index++) {
      counts[bytes[index] & 0xff]++;
    }
    for (int count : counts) {
      if (count > 0) {
        entropyBytes[group] += count * Math.log(length / (double) count) / Math.log(2) / Byte.SIZE;
      }
    }
  }
}
