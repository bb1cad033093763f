package keel.storage.table;

import java.util.function.IntFunction;
import keel.core.ByteReader;
import keel.core.NodeStore;

/** Searches the blocks that {@link TableIndexWriter} wrote. Immutable. */
final class TableIndex {
  private final byte[] flags;
  private final long[] minValues;
  private final long[] maxValues;

  TableIndex(ByteReader metadata, int blockCount) {
    flags = new byte[blockCount];
    minValues = new long[blockCount];
    maxValues = new long[blockCount];
    for (int index = 0; index < blockCount; index++) {
      flags[index] = (byte) metadata.readByte();
      minValues[index] = metadata.readVarint();
      maxValues[index] = minValues[index] + metadata.readVarint();
    }
  }

  /** Implements {@link NodeStore#forEachIndexed}; {@code blocks} reads an index block. */
  void forEachEntry(
      int mask, long value, IntFunction<byte[]> blocks, NodeStore.IndexConsumer consumer) {
    boolean isAnyValue = value == NodeStore.ANY_VALUE;
    for (int index = 0; index < flags.length; index++) {
      int blockFlags = flags[index] & 0xff;
      if ((blockFlags & mask) == 0
          || !(isAnyValue || (minValues[index] <= value && value <= maxValues[index]))) {
        continue;
      }
      long entryValue = 0;
      long key = 0;
      long time = 0;
      for (ByteReader reader = new ByteReader(blocks.apply(index)); reader.hasRemaining(); ) {
        entryValue += reader.readVarint();
        key += reader.readSignedVarint();
        time += reader.readSignedVarint();
        if (isAnyValue || entryValue == value) {
          consumer.accept(key, blockFlags, entryValue, time);
        }
      }
    }
  }
}
