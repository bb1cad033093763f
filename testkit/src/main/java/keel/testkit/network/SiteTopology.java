package keel.testkit.network;

import java.util.ArrayList;
import java.util.List;

/** The standard layouts of sites, scaled to a peer count. The last site is the smallest. */
public enum SiteTopology {
  /** Two halves, joined by 50 Mbit/s and 80 ms. */
  TWO_SITES,
  /** 40, 25, 20, 10 and 5% of the peers; each pair has 50 Mbit/s, 30 to 200 ms and 0.1% loss. */
  FIVE_SITES,
  /** Up to 8 peers behind 1 Mbit/s down, 256 kbit/s up, 700 ms and 2% loss. */
  SHIP;

  private static final int MAX_SHIP_PEER_COUNT = 8;
  private static final List<Integer> SMALLER_SITE_PERCENTAGES = List.of(25, 20, 10, 5);
  private static final int[][] FIVE_SITE_ROUND_TRIP_MILLIS = {
    {0, 30, 80, 120, 200},
    {30, 0, 60, 100, 180},
    {80, 60, 0, 50, 140},
    {120, 100, 50, 0, 100},
    {200, 180, 140, 100, 0}
  };

  public int getSiteCount() {
    return this == FIVE_SITES ? 5 : 2;
  }

  /** Throws {@link IllegalArgumentException} if {@code peerCount} is less than the site count. */
  public Sites dividePeers(int peerCount) {
    if (peerCount < getSiteCount()) {
      throw new IllegalArgumentException(
          "%s requires at least %d peers, not %d".formatted(this, getSiteCount(), peerCount));
    }
    List<Integer> peerCounts =
        new ArrayList<>(
            switch (this) {
              case TWO_SITES -> List.of(peerCount / 2);
              case SHIP -> List.of(Math.min(MAX_SHIP_PEER_COUNT, peerCount / 2));
              case FIVE_SITES ->
                  SMALLER_SITE_PERCENTAGES.stream()
                      .map(percentage -> Math.max(1, peerCount * percentage / 100))
                      .toList();
            });
    peerCounts.addFirst(peerCount - peerCounts.stream().mapToInt(Integer::intValue).sum());
    return new Sites(peerCounts);
  }

  public LinkProperties getLink(int sourceSite, int targetSite) {
    return switch (this) {
      case TWO_SITES -> new LinkProperties(80, 50, 0);
      case FIVE_SITES ->
          new LinkProperties(FIVE_SITE_ROUND_TRIP_MILLIS[sourceSite][targetSite], 50, 0.1);
      case SHIP -> new LinkProperties(700, sourceSite == 0 ? 1 : 0.256, 2);
    };
  }
}
