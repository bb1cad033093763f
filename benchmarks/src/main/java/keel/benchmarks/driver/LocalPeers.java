package keel.benchmarks.driver;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import keel.benchmarks.driver.UsageMeter.PeerUsage;
import keel.testkit.network.Partition;
import keel.testkit.network.PeerAddresses;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerProcess;

/** The peer processes that the benchmark starts itself, and their resource use. Thread-safe. */
final class LocalPeers implements AutoCloseable {
  private final Launcher launcher;
  private final Launcher peerLauncher;
  private final Path directory;
  private final PeerAddresses addresses;
  private final boolean usesProxy;
  private final Map<Integer, PeerProcess> processes = new ConcurrentHashMap<>();
  private int firstPinnedCore;
  private int coreCountPerPeer;
  private boolean closed;

  LocalPeers(
      Launcher launcher,
      String peerJavaOptions,
      Path directory,
      PeerAddresses addresses,
      boolean usesProxy) {
    this.launcher = launcher;
    peerLauncher =
        peerJavaOptions.isEmpty()
            ? launcher
            : launcher.withEnvironment("KEEL_JAVA_OPTS", peerJavaOptions);
    this.directory = directory;
    this.addresses = addresses;
    this.usesProxy = usesProxy;
  }

  /**
   * Pins each peer that starts later to its own {@code coreCount} cores, from {@code firstCore} up.
   */
  synchronized void pinPeers(int firstCore, int coreCount) {
    firstPinnedCore = firstCore;
    coreCountPerPeer = coreCount;
  }

  /** Imports {@code manual} into peer 0, and joins the others in batches of increasing size. */
  List<Endpoint> startPeers(Path manual, int peerCount) throws Exception {
    launcher.runCommand("init", "--data", getDataDirectory(0), "--import", manual).requireSuccess();
    List<Endpoint> endpoints = new ArrayList<>(List.of(startPeer(0)));
    int concurrency = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    while (endpoints.size() < peerCount) {
      int startedCount = endpoints.size();
      int endIndex = Math.min(peerCount, startedCount + Math.min(startedCount, concurrency));
      endpoints.addAll(
          Tasks.mapConcurrently(
              Partition.listRange(startedCount, endIndex),
              concurrency,
              peer -> joinPeer(peer, createInvitation(peer - (endIndex - startedCount)))));
    }
    return endpoints;
  }

  String createInvitation(int peer) throws IOException, InterruptedException {
    return launcher.runCommand("invite", "--data", getDataDirectory(peer)).requireSuccess().strip();
  }

  Endpoint joinPeer(int peer, String invitation) throws IOException, InterruptedException {
    return startPeer(peer, "--join", invitation);
  }

  /** Starts a peer from its data directory alone. */
  Endpoint restartPeer(int peer) throws IOException, InterruptedException {
    return startPeer(peer);
  }

  private Endpoint startPeer(int peer, String... extraOptions)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    options.addAll(List.of("--listen", formatAddress(addresses.getListenAddress(peer))));
    if (usesProxy) {
      options.addAll(List.of("--advertise", formatAddress(addresses.getProxyAddress(peer))));
    }
    PeerProcess process;
    synchronized (this) {
      if (closed) {
        throw new IOException("the benchmark ended before peer " + peer + " started");
      }
      process =
          PeerProcess.launch(
              getPeerLauncher(peer), getDataDirectory(peer), options.toArray(String[]::new));
      processes.put(peer, process);
    }
    return process.awaitEndpoint();
  }

  private Launcher getPeerLauncher(int peer) {
    int firstCore = firstPinnedCore + peer * coreCountPerPeer;
    return coreCountPerPeer == 0
        ? peerLauncher
        : peerLauncher.withPrefix(
            "taskset", "-c", firstCore + "-" + (firstCore + coreCountPerPeer - 1));
  }

  /** Sends SIGKILL and waits for the process to exit. */
  void killPeer(int peer) {
    PeerProcess process = processes.remove(peer);
    if (process != null) {
      process.kill();
    }
  }

  boolean isStarted(int peer) {
    return processes.containsKey(peer);
  }

  Path getDataDirectory(int peer) {
    return directory.resolve("peer-" + peer);
  }

  /** Returns the indexes of peers that have exited without {@link #killPeer}. */
  List<Integer> listCrashedPeers() {
    return processes.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the resource use of each running peer, by index. */
  Map<Integer, PeerUsage> readUsage(boolean includesMemory) throws IOException {
    Map<Integer, PeerUsage> usages = new HashMap<>();
    for (Map.Entry<Integer, PeerProcess> entry : processes.entrySet()) {
      long pid = entry.getValue().getPid();
      Duration cpuTime =
          ProcessHandle.of(pid).flatMap(handle -> handle.info().totalCpuDuration()).orElse(null);
      if (cpuTime != null) {
        Map<String, Double> memory = includesMemory ? readMemoryMegabytes(pid) : Map.of();
        usages.put(entry.getKey(), new PeerUsage(cpuTime.toNanos(), 0, memory));
      }
    }
    return usages;
  }

  private static Map<String, Double> readMemoryMegabytes(long pid) throws IOException {
    Map<String, Double> values = new HashMap<>();
    try {
      for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
        for (UsageMeter.MemoryField field : UsageMeter.MEMORY_FIELDS) {
          if (line.startsWith(field.linuxName() + ":")) {
            values.put(field.reportName(), Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1e6);
          }
        }
      }
    } catch (NoSuchFileException e) {
      // The process has exited, which listCrashedPeers reports.
    }
    return values;
  }

  /** Returns the resident memory of a running peer. */
  double readMemoryMegabytes(int peer, String reportName) throws IOException {
    long pid = Objects.requireNonNull(processes.get(peer)).getPid();
    return Objects.requireNonNull(readMemoryMegabytes(pid).get(reportName));
  }

  static void deleteRecursively(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  @Override
  public synchronized void close() {
    closed = true;
    processes.values().parallelStream().forEach(PeerProcess::kill);
    processes.clear();
  }
}
