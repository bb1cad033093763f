package keel.benchmarks.driver;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.Partition;
import keel.testkit.network.SharedMedium;
import keel.testkit.network.SiteTopology;
import org.jspecify.annotations.Nullable;

/** How the peers reach each other. The laptops and the smallest site are the last peers. */
enum NetworkProfile {
  /** No rate limit. */
  LAN,
  /** The laptops share one channel of 10 Mbit/s for each of them. */
  WIFI,
  /** One laptop has 1 Mbit/s, and its connections are reset every 8 s. */
  WEAK_LINK,
  TWO_SITES,
  FIVE_SITES,
  SHIP;

  private static final int WIFI_MEGABITS_PER_LAPTOP = 10;

  /** Returns the layout of the sites, or null if all peers are in one. */
  @Nullable SiteTopology getTopology() {
    return switch (this) {
      case LAN, WIFI, WEAK_LINK -> null;
      case TWO_SITES -> SiteTopology.TWO_SITES;
      case FIVE_SITES -> SiteTopology.FIVE_SITES;
      case SHIP -> SiteTopology.SHIP;
    };
  }

  /** Limits the links of the last {@code laptopCount} of {@code peerCount} peers. */
  AutoCloseable applyLimits(KernelNetwork network, int peerCount, int laptopCount)
      throws IOException, InterruptedException {
    return switch (this) {
      case LAN, TWO_SITES, FIVE_SITES, SHIP -> () -> {};
      case WIFI ->
          network.addSharedMedium(
              Partition.listRange(peerCount - laptopCount, peerCount),
              WIFI_MEGABITS_PER_LAPTOP * laptopCount);
      case WEAK_LINK -> {
        SharedMedium medium = network.addSharedMedium(List.of(peerCount - 1), 1);
        medium.startResets(Duration.ofSeconds(8));
        yield medium;
      }
    };
  }
}
