package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import keel.core.Edit;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.simulator.network.SimulatedNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * If any member of one group can dial a known address in another, their edits cross within 10
 * virtual seconds. A seed draws two or three sites, of which one dials no other. The others often
 * dial from a single peer. A series of faults follows.
 */
class OneWayTopologyTest {
  private static final long MAX_DELIVERY_MILLIS = 10_000;
  private static final List<Long> DURATIONS_MILLIS = List.of(1000L, 6000L, 20_000L, 240_000L);

  private enum Fault {
    NONE,
    OFFLINE,
    STOP,
    POWER_LOSS,
    SLEEP,
    PAUSE,
    RESET,
    /** A NAT forgets the connections between sites, and tells neither end. */
    FORGOTTEN_LINKS,
    /** The peers of the dialed site that have far links never return. */
    LOST_LINK_ENDS
  }

  private SplittableRandom random;
  private SimulatedCluster cluster;
  private SimulatedNetwork network;

  /** The site that all others dial, and that dials none. */
  private int dialedZone;

  private final List<String> steps = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("keel.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void editsCrossWithinTenSecondsOfEachFault(long seed) {
    random = new SplittableRandom(seed);
    createSites(seed);
    for (int step = 0; step < 5; step++) {
      network.runFor(pickElement(DURATIONS_MILLIS));
      applyFault(pickElement(List.of(Fault.values())));
      // A site without edits of its own has no reason to suspect its links.
      int silentZone = random.nextInt(4);
      List<Edit> edits =
          cluster.peers.stream()
              .filter(peer -> peer.zone != silentZone)
              .map(peer -> peer.makeEdit(30))
              .toList();

      assertThatCode(() -> network.runUntil(() -> hasDelivered(edits), MAX_DELIVERY_MILLIS))
          .as("%s", steps)
          .doesNotThrowAnyException();
    }
  }

  private boolean hasDelivered(List<Edit> edits) {
    return cluster.peers.stream()
        .allMatch(
            peer -> edits.stream().allMatch(edit -> peer.replica.version.contains(edit.getId())));
  }

  /** The founder, which becomes the root, is in zone 0. */
  private void createSites(long seed) {
    int zoneCount = random.nextInt(4) == 0 ? 3 : 2;
    int roundTripMillis = pickElement(List.of(0, 40, 80, 200));
    dialedZone = random.nextInt(zoneCount);
    List<Integer> zones = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      for (int count = random.nextInt(1, 10) + (seed % 10 == 0 ? 20 : 0); count > 0; count--) {
        zones.add(zone);
      }
    }
    cluster =
        new SimulatedCluster(
            seed,
            zones.size(),
            created -> {
              for (int zone = 0; zone < 3; zone++) {
                created.network.connectZones(
                    zone, (zone + 1) % 3, new AccessLink(50, roundTripMillis));
              }
              for (int index = 0; index < zones.size(); index++) {
                created.peers.get(index).zone = zones.get(index);
              }
            });
    network = cluster.network;
    boolean hasOneUplink = random.nextBoolean();
    cluster.peers.forEach(peer -> peer.dialsOnlyOwnZone = hasOneUplink || peer.zone == dialedZone);
    for (int zone = 0; zone < zoneCount; zone++) {
      if (zone != dialedZone) {
        SimulatedPeer uplink = pickElement(listPeers(zone));
        uplink.dialsOnlyOwnZone = false;
        uplink.replicator.addAddress(pickElement(listPeers(dialedZone)).address);
      }
    }
    listFarLinks().forEach(SimulatedLink::reset);
    network.runFor(20_000);
    steps.add(
        "zones %s dial %d, %d ms, one uplink: %b"
            .formatted(zones, dialedZone, roundTripMillis, hasOneUplink));
  }

  private void applyFault(Fault fault) {
    int zone = random.nextInt(4);
    List<SimulatedPeer> targets =
        cluster.peers.stream()
            .filter(
                peer -> zone == 3 ? hasFarLink(peer) : peer.zone == zone || random.nextInt(4) == 0)
            .toList();
    boolean isCut = fault == Fault.NONE || random.nextInt(3) == 0;
    long durationMillis = pickElement(DURATIONS_MILLIS);
    steps.add(
        "%s of %s for %d ms, cut: %b"
            .formatted(
                fault,
                targets.stream().map(peer -> peer.address.host()).toList(),
                durationMillis,
                isCut));
    switch (fault) {
      case FORGOTTEN_LINKS -> listFarLinks().forEach(SimulatedLink::dropAllPackets);
      case LOST_LINK_ENDS ->
          listPeers(dialedZone).stream()
              .skip(1)
              .filter(OneWayTopologyTest::hasFarLink)
              .toList()
              .forEach(cluster::killPeer);
      default -> {
        cluster.peers.forEach(peer -> peer.side = isCut ? peer.zone : 0);
        targets.forEach(peer -> startFault(fault, peer));
        network.runFor(durationMillis);
        targets.forEach(peer -> endFault(fault, peer));
        network.runFor(isCut ? pickElement(DURATIONS_MILLIS) : 0);
        cluster.heal();
      }
    }
  }

  private static void startFault(Fault fault, SimulatedPeer peer) {
    switch (fault) {
      case OFFLINE -> peer.replicator.setOnline(false);
      case STOP -> {
        peer.replicator.stop();
        peer.stop(false);
      }
      case POWER_LOSS -> peer.stop(true);
      case SLEEP -> peer.setAsleep(true);
      case PAUSE -> peer.setPaused(true);
      case RESET -> peer.listOpenLinks().forEach(SimulatedLink::reset);
      default -> {}
    }
  }

  private void endFault(Fault fault, SimulatedPeer peer) {
    switch (fault) {
      case OFFLINE -> peer.replicator.setOnline(true);
      case STOP, POWER_LOSS ->
          cluster.restartPeer(peer, false).clockOffsetMillis = random.nextLong(-60_000, 60_000);
      case SLEEP -> peer.setAsleep(false);
      case PAUSE -> peer.setPaused(false);
      default -> {}
    }
  }

  private List<SimulatedPeer> listPeers(int zone) {
    return cluster.peers.stream().filter(peer -> peer.zone == zone).toList();
  }

  private List<SimulatedLink> listFarLinks() {
    return cluster.peers.stream()
        .flatMap(peer -> peer.listOpenLinks().stream())
        .filter(end -> end.getRemoteEnd().owner.zone != end.owner.zone)
        .toList();
  }

  private static boolean hasFarLink(SimulatedPeer peer) {
    return peer.listOpenLinks().stream()
        .anyMatch(end -> end.getRemoteEnd().owner.zone != peer.zone);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
