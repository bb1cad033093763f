package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import keel.core.state.PackedIds;
import org.junit.jupiter.api.Test;

class IdModelTest {
  @Test
  void restoresIdsOfAnySiteAndMagnitude() {
    SplittableRandom random = new SplittableRandom(1);
    long[] ids = new long[50_000];
    long[] predictions = new long[ids.length];
    for (int index = 0; index < ids.length; index++) {
      long base = ids[Math.max(0, index - random.nextInt(1, 5))];
      int siteIndex = PackedIds.getSiteIndex(base);
      ids[index] =
          random.nextBoolean()
              ? PackedIds.pack(createNumber(random, 20), createNumber(random, 31))
              : PackedIds.pack(siteIndex, PackedIds.getCounter(base) ^ createNumber(random, 31));
      predictions[index] = random.nextBoolean() ? base : ids[random.nextInt(index + 1)];
    }
    Column symbols = new Column(new byte[0]);
    Column sites = new Column(new byte[0]);
    Column rawBits = new Column(new byte[0]);
    IdModel writer = new IdModel(new BitStream(rawBits), sites);
    for (int index = 0; index < ids.length; index++) {
      writer.writeId(symbols, ids[index], predictions[index]);
    }

    rawBits.reserveBytes(2 * Long.BYTES);
    symbols.position = 0;
    sites.position = 0;
    rawBits.position = 0;
    IdModel reader = new IdModel(new BitStream(rawBits), sites);
    assertThat(Arrays.stream(predictions).map(id -> reader.readId(symbols, id)).toArray())
        .isEqualTo(ids);
  }

  /** Returns a number whose bit length is evenly distributed up to {@code maxBitCount}. */
  private static int createNumber(SplittableRandom random, int maxBitCount) {
    return (int) random.nextLong(1L << random.nextInt(maxBitCount + 1));
  }
}
