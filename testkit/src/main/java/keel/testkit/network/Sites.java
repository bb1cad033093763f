package keel.testkit.network;

import java.util.List;

/** Divides peer indexes into consecutive ranges, one for each site. Immutable. */
public record Sites(List<Integer> peerCounts) {
  public Sites {
    peerCounts = List.copyOf(peerCounts);
    if (peerCounts.size() < 2 || peerCounts.stream().anyMatch(count -> count < 1)) {
      throw new IllegalArgumentException(
          "expected at least two sites with a peer each, not peerCounts=" + peerCounts);
    }
  }

  public int getSiteCount() {
    return peerCounts.size();
  }

  public int getPeerCount() {
    return getFirstPeer(getSiteCount());
  }

  public int getSiteOf(int peer) {
    int endIndex = 0;
    for (int site = 0; site < getSiteCount(); site++) {
      endIndex += peerCounts.get(site);
      if (peer < endIndex) {
        return site;
      }
    }
    throw new IllegalArgumentException("peer=" + peer + " is in no site of " + peerCounts);
  }

  public List<Integer> listPeers(int site) {
    return Partition.listRange(getFirstPeer(site), getFirstPeer(site + 1));
  }

  /** Puts {@code site} on the second side, and all other sites on the first. */
  public Partition separateSite(int site) {
    List<Integer> otherPeers =
        Partition.listRange(0, getPeerCount()).stream().filter(p -> getSiteOf(p) != site).toList();
    return new Partition(List.of(otherPeers, listPeers(site)));
  }

  private int getFirstPeer(int site) {
    return peerCounts.subList(0, site).stream().mapToInt(Integer::intValue).sum();
  }
}
