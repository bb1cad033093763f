package keel.testkit.checker.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import keel.testkit.network.PeerAddresses;
import keel.testkit.process.Directories;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerProcess;

/**
 * Peer processes with fixed addresses and one token, which outlive their data directories. One
 * thread uses an instance; {@link #close} may be called from any thread.
 */
final class LocalPeers implements AutoCloseable {
  private final Launcher launcher;
  private final Path directory;
  private final PeerAddresses addresses;
  private final int peerCount;
  private final boolean usesProxy;
  private final String token = UUID.randomUUID().toString();
  private final Map<Integer, PeerProcess> processes = new ConcurrentHashMap<>();
  private final Map<Integer, Launcher> upgradedLaunchers = new ConcurrentHashMap<>();
  private boolean isClosed;

  /** {@code launcher} starts each peer until {@link #upgradePeer}. */
  LocalPeers(
      Launcher launcher,
      Path directory,
      PeerAddresses addresses,
      int peerCount,
      boolean usesProxy) {
    this.usesProxy = usesProxy;
    this.launcher = launcher;
    this.directory = directory;
    this.addresses = addresses;
    this.peerCount = peerCount;
  }

  void startPeers(Path manual) throws IOException, InterruptedException {
    Files.writeString(directory.resolve("token"), token);
    launcher.runCommand("init", "--data", getDataDirectory(0), "--import", manual).requireSuccess();
    Files.writeString(
        directory.resolve("invitation"),
        launcher.runCommand("invite", "--data", getDataDirectory(0)).requireSuccess());
    for (int peer = 0; peer < peerCount; peer++) {
      launchPeer(peer);
    }
    for (int peer = 0; peer < peerCount; peer++) {
      getProcess(peer).awaitEndpoint();
    }
  }

  /** Starts a peer's process and returns at once. An empty directory joins from its neighbours. */
  synchronized void launchPeer(int peer) throws IOException {
    if (isClosed) {
      throw new IOException("the run ended before peer " + peer + " started");
    }
    List<String> options = new ArrayList<>();
    options.addAll(List.of("--listen", formatAddress(addresses.getListenAddress(peer))));
    options.addAll(List.of("--advertise", getAdvertisedAddress(peer)));
    options.addAll(List.of("--http", getHttpAddress(peer)));
    options.addAll(List.of("--token-file", directory.resolve("token").toString()));
    options.addAll(List.of("--join-file", directory.resolve("invitation").toString()));
    for (int contact : List.of(0, (peer + 1) % peerCount, (peer + peerCount - 1) % peerCount)) {
      if (contact != peer) {
        options.addAll(List.of("--peer", getAdvertisedAddress(contact)));
      }
    }
    processes.put(
        peer,
        PeerProcess.launch(
            upgradedLaunchers.getOrDefault(peer, launcher),
            getDataDirectory(peer),
            options.toArray(String[]::new)));
  }

  /** Starts a stopped peer, now and from now on, with another build. */
  void upgradePeer(int peer, Launcher upgraded) throws IOException {
    upgradedLaunchers.put(peer, upgraded);
    launchPeer(peer);
  }

  PeerProcess getProcess(int peer) {
    PeerProcess process = processes.get(peer);
    if (process == null) {
      throw new IllegalStateException("peer " + peer + " was never started");
    }
    return process;
  }

  /**
   * Copies a peer's directory as a file-system snapshot would, with its process stopped meanwhile.
   */
  Path copyDataDirectory(int peer, String name) throws IOException, InterruptedException {
    Path copy = directory.resolve(name);
    Directories.deleteRecursively(copy);
    getProcess(peer).pause();
    getProcess(peer).awaitPause();
    Directories.copyRecursively(getDataDirectory(peer), copy);
    getProcess(peer).resume();
    return copy;
  }

  Path getDataDirectory(int peer) {
    return directory.resolve("peer-" + peer);
  }

  List<String> listHttpAddresses() {
    return IntStream.range(0, peerCount).mapToObj(this::getHttpAddress).toList();
  }

  String getToken() {
    return token;
  }

  private String getAdvertisedAddress(int peer) {
    return formatAddress(
        usesProxy ? addresses.getProxyAddress(peer) : addresses.getListenAddress(peer));
  }

  private String getHttpAddress(int peer) {
    return PeerAddresses.getHost(peer) + ":" + getHttpPort();
  }

  int getHttpPort() {
    return addresses.listenPort() + 2;
  }

  private static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    processes.values().forEach(PeerProcess::kill);
  }
}
