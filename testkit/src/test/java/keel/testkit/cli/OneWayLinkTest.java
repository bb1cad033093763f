package keel.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import keel.testkit.network.PeerAddresses;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real links between an office and five ship peers, 80 ms apart. No advertised address answers, so
 * only a peer that is given an address can dial, and one such address leads to the other site.
 */
class OneWayLinkTest extends ProcessFixture {
  private static final int OFFICE_INDEX = 0;
  private static final int UPLINK_INDEX = 1;
  private static final int PEER_COUNT = 6;

  private final PeerAddresses addresses =
      new PeerAddresses(ThreadLocalRandom.current().nextInt(10_000, 30_000));
  private final List<PeerProcess> peers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {OFFICE_INDEX, UPLINK_INDEX})
  void editsCrossAfterEachEndWasOfflineAndAfterBothRestart(int dialerIndex) throws Exception {
    try (ProxyNetwork _ = new ProxyNetwork(addresses, 2, Duration.ofMillis(80), 0)) {
      String invitation = "";
      for (int index = 0; index < PEER_COUNT; index++) {
        List<String> options = new ArrayList<>();
        if (index != OFFICE_INDEX) {
          options.addAll(List.of("--join", invitation));
        }
        if (index == UPLINK_INDEX) {
          options.addAll(List.of("--peer", formatProxyAddress(OFFICE_INDEX)));
        }
        for (int nearIndex = UPLINK_INDEX; nearIndex < index; nearIndex++) {
          options.addAll(List.of("--peer", formatListenAddress(nearIndex)));
        }
        peers.add(startPeer(index, options));
        invitation = Workspace.queryPeer("invite", data).strip();
      }
      if (dialerIndex == OFFICE_INDEX) {
        peers.get(UPLINK_INDEX).stop();
        peers.get(OFFICE_INDEX).stop();
        Files.delete(getDataDirectory(UPLINK_INDEX).resolve("peers"));
        restartPeer(UPLINK_INDEX, List.of());
        restartPeer(OFFICE_INDEX, List.of("--peer", formatProxyAddress(UPLINK_INDEX)));
      }
      assertEditsCross("at first");

      for (int index : List.of(OFFICE_INDEX, UPLINK_INDEX)) {
        PeerClient client = peers.get(index).createClient();
        client.setOnline(false);
        client.postEdit(Workspace.createInsert("root", "While offline"));
        client.setOnline(true);
        assertEditsCross("after peer " + index + " was offline");
      }

      peers.get(UPLINK_INDEX).stop();
      peers.get(OFFICE_INDEX).stop();
      restartPeer(dialerIndex, List.of());
      restartPeer(1 - dialerIndex, List.of());
      assertEditsCross("after both restarted");
    }
  }

  private void assertEditsCross(String text) throws IOException, InterruptedException {
    List<PeerClient> ends =
        List.of(peers.get(OFFICE_INDEX).createClient(), peers.getLast().createClient());
    for (PeerClient client : ends) {
      client.postEdit(Workspace.createInsert("root", text));
    }
    PeerClient.awaitSameVersion(ends);
    assertThat(ends.getFirst().getExport("manual"))
        .contains(text)
        .isEqualTo(ends.getLast().getExport("manual"));
  }

  private void restartPeer(int index, List<String> options) throws Exception {
    peers.set(index, startPeer(index, options));
  }

  private PeerProcess startPeer(int index, List<String> options) throws Exception {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of("--listen", formatListenAddress(index)));
    arguments.addAll(List.of("--advertise", formatProxyAddress(PEER_COUNT + index)));
    return workspace.startPeer(getDataDirectory(index), arguments.toArray(String[]::new));
  }

  private Path getDataDirectory(int index) {
    return index == OFFICE_INDEX ? data : directory.resolve("ship-" + index);
  }

  private String formatListenAddress(int index) {
    return PeerAddresses.getHost(index) + ":" + addresses.listenPort();
  }

  private String formatProxyAddress(int index) {
    return PeerAddresses.getHost(index) + ":" + addresses.getProxyAddress(index).getPort();
  }
}
