package keel.storage.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import org.junit.jupiter.api.Test;

class DecodedBlockCacheTest {
  private static final int BLOCK_COUNT = 5000;
  private static final List<byte[]> BLOCKS =
      IntStream.range(0, BLOCK_COUNT)
          .mapToObj(index -> CompressedRecords.encode(createRecords(index)))
          .toList();

  private final DecodedBlockCache cache = new DecodedBlockCache();

  @Test
  void onePassKeepsFewBlocks() {
    readBlocks(BLOCK_COUNT);
    assertThat(countCachedBlocks()).isEqualTo(32);
  }

  @Test
  void fewLookupsDoNotGrowTheCache() {
    for (int pass = 0; pass < 5; pass++) {
      readBlocks(100);
    }
    assertThat(countCachedBlocks()).isEqualTo(32);
  }

  @Test
  void blocksThatAreDecodedAgainStayUntilAnIntervalIsIdle() {
    for (int pass = 0; pass < 3; pass++) {
      readBlocks(1000);
    }
    cache.endInterval();
    assertThat(countCachedBlocks()).isEqualTo(1000);
    cache.endInterval(); // The count made this interval busy too.
    cache.endInterval();
    assertThat(countCachedBlocks()).isZero();
  }

  @Test
  void capacityIsBounded() {
    for (int pass = 0; pass < 3; pass++) {
      readBlocks(BLOCK_COUNT);
    }
    assertThat(countCachedBlocks()).isEqualTo(4096);
  }

  @Test
  void segmentsShareTheCapacity() {
    cache.shareCapacity(4);
    for (int pass = 0; pass < 3; pass++) {
      readBlocks(BLOCK_COUNT);
    }
    assertThat(countCachedBlocks()).isEqualTo(2048);
  }

  @Test
  void largeRecordsDoNotMultiplyTheRetainedBytes() {
    byte[] large =
        CompressedRecords.encode(List.of(new NodeRecord(1, new byte[200_000], true, 0, 0, 0)));
    cache.shareCapacity(8);
    for (int lookup = 0; lookup < 4 * BLOCK_COUNT; lookup++) {
      int index = lookup % BLOCK_COUNT;
      if (cache.findBlock(index) == null) {
        cache.addBlock(index, new ByteReader(index % 7 == 0 ? large : BLOCKS.get(index)));
      }
    }
    assertThat(
            IntStream.range(0, BLOCK_COUNT)
                .mapToObj(cache::findBlock)
                .mapToLong(block -> block == null ? 0 : block.countRetainedBytes())
                .sum())
        .isBetween(1L << 20, 17L << 20);
  }

  @Test
  void truncatedBlockIsNotCachedAndDamagesNoOtherBlock() {
    readBlocks(32);
    byte[] encoded = BLOCKS.get(32);
    assertThatThrownBy(() -> cache.addBlock(32, new ByteReader(encoded, 0, encoded.length - 1)))
        .isInstanceOf(MalformedDataException.class);
    assertThat(cache.findBlock(32)).isNull();
    readBlocks(33);
  }

  /** Also checks that a reused object has the records of its block, and none of an earlier one. */
  private void readBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      CompressedRecords block = cache.findBlock(index);
      if (block == null) {
        block = cache.addBlock(index, new ByteReader(BLOCKS.get(index)));
      }
      List<NodeRecord> records = createRecords(index);
      for (NodeRecord record : records) {
        assertThat(block.findRecord(record.key())).isEqualTo(record.bytes());
      }
      assertThat(block.findRecord(records.size() + 1)).isNull();
    }
  }

  /** The blocks have the same first keys, and differ in the number and size of their records. */
  private static List<NodeRecord> createRecords(int blockIndex) {
    return IntStream.rangeClosed(1, 1 + blockIndex % 5)
        .mapToObj(
            key -> {
              ByteWriter record = new ByteWriter(32);
              record.writeByte(key);
              record.writeString("text ".repeat(blockIndex % 7));
              record.writeVarint(blockIndex);
              return new NodeRecord(key, record.toByteArray(), true, 0, 0, 0);
            })
        .toList();
  }

  private long countCachedBlocks() {
    return IntStream.range(0, BLOCK_COUNT).filter(index -> cache.findBlock(index) != null).count();
  }
}
