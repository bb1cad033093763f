package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecodedBlockCacheTest {
  private static final int BLOCK_COUNT = 3000;

  private final DecodedBlockCache cache = new DecodedBlockCache(BLOCK_COUNT);
  private final List<CompressedRecords> blocks =
      IntStream.range(0, BLOCK_COUNT)
          .mapToObj(_ -> new CompressedRecords(CompressedRecords.encode(List.of())))
          .toList();

  @Test
  void onePassKeepsFewBlocks() {
    readBlocks(BLOCK_COUNT);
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
  void blocksThatShareASlotAreNotConfused() {
    for (int pass = 0; pass < 3; pass++) {
      readBlocks(BLOCK_COUNT);
    }
    for (int index = 0; index < BLOCK_COUNT; index++) {
      assertThat(cache.findBlock(index)).isIn(null, blocks.get(index));
    }
  }

  private void readBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      if (cache.findBlock(index) == null) {
        cache.addBlock(index, blocks.get(index));
      }
    }
  }

  private long countCachedBlocks() {
    return IntStream.range(0, BLOCK_COUNT).filter(index -> cache.findBlock(index) != null).count();
  }
}
