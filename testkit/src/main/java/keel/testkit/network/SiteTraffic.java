package keel.testkit.network;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Counters of IP bytes. Immutable.
 *
 * @param inboundBytesBySite what the other sites sent to each site
 * @param receivedBytesByPeer what each peer received from all other peers
 */
public record SiteTraffic(List<Long> inboundBytesBySite, List<Long> receivedBytesByPeer) {
  public SiteTraffic {
    inboundBytesBySite = List.copyOf(inboundBytesBySite);
    receivedBytesByPeer = List.copyOf(receivedBytesByPeer);
  }

  public SiteTraffic add(SiteTraffic other) {
    return addMultiple(1, other);
  }

  public SiteTraffic subtract(SiteTraffic other) {
    return addMultiple(-1, other);
  }

  private SiteTraffic addMultiple(int factor, SiteTraffic other) {
    return new SiteTraffic(
        addMultiple(inboundBytesBySite, factor, other.inboundBytesBySite),
        addMultiple(receivedBytesByPeer, factor, other.receivedBytesByPeer));
  }

  private static List<Long> addMultiple(List<Long> first, int factor, List<Long> second) {
    return IntStream.range(0, first.size())
        .mapToObj(index -> first.get(index) + factor * second.get(index))
        .toList();
  }

  /** Returns the lower median of the bytes that {@code peers} received. */
  public long getMedianReceivedBytes(List<Integer> peers) {
    return peers.stream()
        .map(receivedBytesByPeer::get)
        .sorted()
        .toList()
        .get((peers.size() - 1) / 2);
  }
}
