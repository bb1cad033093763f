package keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeHistoryTest {
  @Test
  void denseHistoriesKeepEveryPromise() {
    long firstSeed = Long.getLong("keel.firstSeed", 0);
    assertThat(
            LongStream.range(firstSeed, firstSeed + Long.getLong("keel.seedCount", 3000))
                .mapToObj(TreeHistory::findFailure)
                .filter(Objects::nonNull))
        .isEmpty();
  }

  /** See journal/bugs/four-simulator-seeds-fail.md. */
  @ParameterizedTest
  @ValueSource(longs = {17072, 44639, 141307, 146338, 1026776, 1277558, 1465954, 1563926, 2170941})
  void historyThatHasFailedKeepsEveryPromise(long seed) {
    assertThat(TreeHistory.findFailure(seed)).isNull();
  }
}
