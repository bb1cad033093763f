package keel.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import keel.testkit.process.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Sends TCP through the links in a private network namespace. Times have only lower bounds. */
@EnabledOnOs(OS.LINUX)
class SiteLinksTest {
  private static final PeerAddresses ADDRESSES = new PeerAddresses(7000);
  private static final int TRANSFER_BYTES = 100_000;
  private static final String SET_UP = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ";

  @Test
  void onlyTrafficBetweenSitesIsDelayedLimitedAndCounted() throws Exception {
    String probe = SET_UP + "nft add table ip probe && ip tuntap add probe0 mode tun";
    assumeTrue(
        Launcher.runCommand(new ProcessBuilder("unshare", "-rn", "sh", "-c", probe)).exitStatus()
            == 0,
        "this system allows no network namespace with nft and a TUN interface");

    Launcher.runCommand(
            new ProcessBuilder(
                "unshare",
                "-rn",
                "sh",
                "-c",
                SET_UP + "exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SiteLinksTest.class.getName()))
        .requireSuccess();
  }

  /** Runs in the namespace. */
  public static void main(String[] arguments) throws Exception {
    try (KernelNetwork network = new KernelNetwork(0)) {
      SiteLinks links =
          network.addSites(new Sites(List.of(2, 2)), (_, _) -> new LinkProperties(200, 0, 0), 1);

      transferBytes(0, 1, TRANSFER_BYTES);
      SiteTraffic localTraffic = Objects.requireNonNull(network.countSiteTraffic());
      assertThat(localTraffic.inboundBytesBySite()).containsExactly(0L, 0L);
      assertThat(localTraffic.receivedBytesByPeer().get(1)).isGreaterThan(TRANSFER_BYTES);

      // The handshake takes one round trip, and the data half of one.
      assertThat(transferBytes(0, 2, 1)).isGreaterThanOrEqualTo(Duration.ofMillis(300));

      links.setLinks((_, _) -> new LinkProperties(2, 0.4, 0));
      FutureTask<List<Integer>> gateways =
          new FutureTask<>(() -> links.findGateways(Duration.ofSeconds(2), 1));
      Thread.startVirtualThread(gateways);
      assertThat(transferBytes(1, 3, TRANSFER_BYTES)).isGreaterThan(Duration.ofSeconds(2));
      assertThat(gateways.get()).containsExactly(1, 3);
      List<Long> inboundBytes =
          Objects.requireNonNull(network.countSiteTraffic()).inboundBytesBySite();
      assertThat(inboundBytes.get(0)).isBetween(1L, TRANSFER_BYTES / 4L);
      assertThat(inboundBytes.get(1)).isBetween((long) TRANSFER_BYTES, 2L * TRANSFER_BYTES);
    }
  }

  /** Returns the time from the start of the connection to the arrival of the last byte. */
  private static Duration transferBytes(int source, int target, int byteCount) throws Exception {
    try (ServerSocket server = new ServerSocket();
        Socket client = new Socket()) {
      server.bind(ADDRESSES.getListenAddress(target));
      client.bind(new InetSocketAddress(PeerAddresses.getHost(source), 0));
      FutureTask<Integer> receiver = new FutureTask<>(() -> countReceivedBytes(server));
      Thread.startVirtualThread(receiver);
      long startNanos = System.nanoTime();
      client.connect(ADDRESSES.getListenAddress(target));
      client.getOutputStream().write(new byte[byteCount]);
      client.shutdownOutput();
      assertThat(receiver.get()).isEqualTo(byteCount);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  private static int countReceivedBytes(ServerSocket server) throws IOException {
    try (Socket socket = server.accept()) {
      return socket.getInputStream().readAllBytes().length;
    }
  }
}
