package keel.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private record Range(int first, int last) {
    static Range generate(Random random) {
      int first = random.nextInt(200);
      return new Range(first, first + random.nextInt(1 << random.nextInt(8)));
    }
  }

  @Test
  void queriesEqualAScan() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<Range> ranges = Stream.generate(() -> Range.generate(random)).limit(seed).toList();
      RangeIndex<Range> index =
          new RangeIndex<>(
              ranges,
              range -> OrderKeys.getInitialKey(range.first),
              range -> OrderKeys.getInitialKey(range.last),
              new SiteTable());
      for (int count = 0; count < 20; count++) {
        Range query = Range.generate(random);
        assertThat(
                index.listOverlapping(
                    OrderKeys.getInitialKey(query.first), OrderKeys.getInitialKey(query.last)))
            .isEqualTo(
                ranges.stream()
                    .filter(range -> range.first <= query.last && query.first <= range.last)
                    .toList());
      }
    }
  }
}
