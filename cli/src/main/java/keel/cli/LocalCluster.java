package keel.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import keel.peer.Endpoint;
import keel.peer.access.StoredAccess;
import keel.peer.link.Invitation;
import keel.storage.Manifest;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Starts and supervises the peer processes of one machine. Each peer gets the manual by an ordinary
 * join from peers that are ready, so no single peer serves all of them.
 *
 * <p>A peer that exits is reported and not restarted, so that a test can kill one. Each peer exits
 * when its standard input closes, and therefore also when this process is killed. One thread uses
 * an instance; {@link #close} may be called from any thread.
 */
final class LocalCluster implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** The number of ready peers whose addresses a starting peer receives. */
  private static final int CONTACT_COUNT = 3;

  /** Limits the starting peers of each ready one, which may have to send each the whole manual. */
  private static final int MAX_STARTS_PER_READY_PEER = 4;

  /** The exit status after Ctrl-C, which the terminal sends to the peers and to this process. */
  private static final int SIGINT_EXIT_STATUS = 130;

  private record Member(int index, Process process, Path logFile, long logOffset) {}

  private final ClusterLayout layout;
  private final List<String> externalAddresses;
  private final ChildProcesses children = new ChildProcesses();
  private final SortedMap<Integer, Endpoint> readyEndpoints = new TreeMap<>();
  private final List<CompletableFuture<?>> exits = new ArrayList<>();

  /** Every peer also tries each HOST:PORT of {@code externalAddresses}. */
  LocalCluster(ClusterLayout layout, List<String> externalAddresses) {
    this.layout = layout;
    this.externalAddresses = externalAddresses;
  }

  /** Returns the index of the first peer whose directory holds a manual, or -1. */
  int findPeerWithManual() {
    for (int index = 0; index < layout.peerCount(); index++) {
      if (InitCommand.holdsManual(layout.getDataDirectory(index))) {
        return index;
      }
    }
    return -1;
  }

  /** Runs {@code keel init} for peer 0, in a process that returns the import's memory on exit. */
  void createManual(@Nullable Path importFile) throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of("init", "--data=" + layout.getDataDirectory(0)));
    // The key must not reach standard error, which is usually a log here.
    Path directory =
        Files.createDirectories(layout.getDataDirectory(0).resolveSibling("").toAbsolutePath());
    Path keyFile = directory.resolve("admin.key");
    for (int number = 2; Files.exists(keyFile); number++) {
      keyFile = directory.resolve("admin-" + number + ".key");
    }
    arguments.add("--admin-key=" + keyFile);
    if (importFile != null) {
      arguments.add("--import=" + importFile);
    }
    ProcessBuilder builder = ChildProcesses.createBuilder(arguments).inheritIO();
    if (children.startProcess(builder).waitFor() != 0) {
      throw new IOException("cannot create the manual in " + layout.getDataDirectory(0));
    }
  }

  /**
   * Starts all peers and returns their endpoints, in order, once every one is ready.
   *
   * @param invitation may be null if a peer's directory holds the manual
   */
  List<Endpoint> startPeers(@Nullable Invitation invitation)
      throws IOException, InterruptedException {
    Files.createDirectories(layout.directory());
    int firstIndex = Math.max(0, findPeerWithManual());
    List<Member> startingMembers = new ArrayList<>(List.of(startPeer(firstIndex, invitation)));
    while (readyEndpoints.isEmpty()) {
      collectReadyPeers(startingMembers);
    }

    DataDirectory firstDirectory = new DataDirectory(layout.getDataDirectory(firstIndex));
    Manifest manifest = Objects.requireNonNull(firstDirectory.readManifest());
    Deque<Integer> pendingIndexes = new ArrayDeque<>();
    for (int index = 0; index < layout.peerCount(); index++) {
      if (index != firstIndex) {
        pendingIndexes.add(index);
      }
    }
    int maxStartCount = Runtime.getRuntime().availableProcessors();
    while (readyEndpoints.size() < layout.peerCount()) {
      int startLimit = Math.min(maxStartCount, MAX_STARTS_PER_READY_PEER * readyEndpoints.size());
      while (!pendingIndexes.isEmpty() && startingMembers.size() < startLimit) {
        int index = pendingIndexes.remove();
        // A member needs only the addresses, and must start even while no secret is current.
        byte[] secret =
            InitCommand.holdsManual(layout.getDataDirectory(index))
                ? manifest.secret()
                : StoredAccess.readCurrentSecret(firstDirectory, manifest);
        startingMembers.add(
            startPeer(index, new Invitation(manifest.manualId(), secret, chooseContacts())));
      }
      collectReadyPeers(startingMembers);
    }
    return List.copyOf(readyEndpoints.values());
  }

  /** Blocks until every peer has exited; throws unless {@link #close} was the cause. */
  void awaitTermination() throws IOException {
    exits.forEach(CompletableFuture::join);
    if (!children.isClosed()) {
      throw new IOException("all peers have exited");
    }
  }

  @Override
  public void close() {
    children.close();
  }

  private List<String> chooseContacts() {
    List<Endpoint> candidates = new ArrayList<>(readyEndpoints.values());
    Collections.shuffle(candidates);
    return candidates.stream().limit(CONTACT_COUNT).map(Endpoint::listen).toList();
  }

  private Member startPeer(int index, @Nullable Invitation invitation) throws IOException {
    Path dataDirectory = layout.getDataDirectory(index);
    List<String> arguments = new ArrayList<>(List.of("serve", "--data=" + dataDirectory));
    arguments.addAll(layout.getAddressOptions(index));
    arguments.addAll(List.of("--no-discovery", ServeCommand.SUPERVISED_OPTION));
    externalAddresses.forEach(address -> arguments.add("--peer=" + address));

    Path logFile = dataDirectory.resolveSibling(dataDirectory.getFileName() + ".log");
    long logOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
    ProcessBuilder builder =
        ChildProcesses.createBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder
        .environment()
        .put(JoinOptions.INVITATION_VARIABLE, invitation == null ? "" : invitation.encode());
    return new Member(index, children.startProcess(builder), logFile, logOffset);
  }

  /** Waits for one poll interval, then removes the peers that are ready from the argument. */
  private void collectReadyPeers(List<Member> startingMembers)
      throws IOException, InterruptedException {
    Thread.sleep(POLL_INTERVAL);
    for (Iterator<Member> iterator = startingMembers.iterator(); iterator.hasNext(); ) {
      Member member = iterator.next();
      boolean isAlive = member.process().isAlive();
      Endpoint endpoint = Endpoint.read(layout.getDataDirectory(member.index()));
      if (endpoint != null && endpoint.pid() == member.process().pid()) {
        iterator.remove();
        readyEndpoints.put(member.index(), endpoint);
        exits.add(member.process().onExit().thenRun(() -> reportExit(member)));
      } else if (!isAlive) {
        throw new IOException(
            "peer-%d exited with status %d before it was ready%n%s"
                .formatted(member.index(), member.process().exitValue(), readLog(member)));
      }
    }
  }

  private void reportExit(Member member) {
    int exitStatus = member.process().exitValue();
    if (!children.isClosed() && exitStatus != SIGINT_EXIT_STATUS) {
      System.err.printf(
          "keel: peer-%d exited with status %d; its log is %s%n",
          member.index(), exitStatus, member.logFile());
    }
  }

  private static String readLog(Member member) throws IOException {
    try (var input = Files.newInputStream(member.logFile())) {
      input.skipNBytes(member.logOffset());
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }
}
