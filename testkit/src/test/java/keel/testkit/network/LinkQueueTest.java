package keel.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkQueueTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final LinkQueue queue = new LinkQueue(new SplittableRandom(1), 0);

  private List<Long> scheduleBurst(LinkProperties link, int packetCount, long nowNanos) {
    return IntStream.range(0, packetCount)
        .boxed()
        .flatMapToLong(_ -> queue.schedulePacket(link, 1250, nowNanos).stream())
        .boxed()
        .toList();
  }

  @Test
  void packetsArriveAtTheRateAfterHalfTheRoundTrip() {
    LinkProperties link = new LinkProperties(80, 1, 0);

    assertThat(scheduleBurst(link, 2, 0))
        .containsExactly(50 * MILLISECOND_NANOS, 60 * MILLISECOND_NANOS);
    assertThat(scheduleBurst(link, 1, 1000 * MILLISECOND_NANOS))
        .containsExactly(1050 * MILLISECOND_NANOS);
  }

  @Test
  void fullQueueDropsPacketsWithoutCountingThem() {
    // One packet is in transmission, and 70 packets of 10 ms wait.
    assertThat(scheduleBurst(new LinkProperties(700, 1, 0), 200, 0)).hasSize(71);
    assertThat(queue.getTransmittedBytes()).isEqualTo(71 * 1250);
  }

  @Test
  void lostPacketsAreCounted() {
    assertThat(scheduleBurst(new LinkProperties(80, 0, 2), 10_000, 0)).hasSizeBetween(9750, 9850);
    assertThat(queue.getTransmittedBytes()).isEqualTo(10_000 * 1250);
  }
}
