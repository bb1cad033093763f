package keel.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ScheduledNetworkTest {
  /** Partitions of 40 minutes begin each hour, the first of them {@code minutes} ago. */
  private static ScheduledNetwork createSchedule(int minutes, int slotCount) {
    Instant start = Instant.now().minus(Duration.ofMinutes(minutes));
    return new ScheduledNetwork(start, Duration.ofMinutes(40), Duration.ofHours(1), slotCount);
  }

  @Test
  void usesAPartitionThatHasJustBegun() throws Exception {
    ScheduledNetwork network = createSchedule(61, 2);
    network.applyPartition(Partition.separateGroup(2, 1));
    assertThat(network.getTimeUntilChange().orElseThrow().toMinutes()).isBetween(35L, 39L);
  }

  @Test
  void skipsAPartitionThatIsHalfOver() {
    ScheduledNetwork network = createSchedule(20, 2);
    assertThat(network.findUsableSlot()).isTrue();
    assertThat(network.getTimeUntilChange().orElseThrow().toMinutes()).isBetween(35L, 39L);
    assertThat(createSchedule(20, 1).findUsableSlot()).isFalse();
  }

  @Test
  void missedHealLeavesTheNextSlotUsable() {
    ScheduledNetwork network = createSchedule(41, 2);
    assertThatThrownBy(network::healPartition).isInstanceOf(MissedSlotException.class);
    assertThat(network.findUsableSlot()).isTrue();
  }
}
