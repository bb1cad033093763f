package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.testkit.network.PeerAddresses;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.Polling;
import keel.testkit.workload.EditGenerator;
import keel.testkit.workload.EditGenerator.Mix;
import keel.testkit.workload.ManualModel;
import keel.testkit.workload.Operations;
import org.jspecify.annotations.Nullable;

/**
 * One of the two manuals of {@link AgingCommand}: a peer that edits and restarts, one that only
 * receives, and one that joins anew in each round. Single-threaded.
 */
final class AgingSubject implements AutoCloseable {
  private static final int EDITOR = 0;
  private static final int RECEIVER = 1;
  private static final int JOINER = 2;
  private static final double USUAL_RATE = 1000;
  private static final double UNLIMITED_RATE = 1e9;
  private static final int USUAL_EDIT_COUNT = 4000;
  private static final int BULK_EDIT_COUNT = 50_000;

  /** A copy needs an identity of its own, and must not contact the peers that the source knew. */
  private static final Set<String> DEVICE_FILE_NAMES =
      Set.of("device.key", "endpoint.json", "last-run", "peers");

  final Map<String, List<Double>> samples = new LinkedHashMap<>();
  private final LocalPeers peers;
  private final EditLedger ledger = new EditLedger(2);
  private @Nullable Cluster cluster;
  private @Nullable LoadDriver load;

  AgingSubject(Launcher launcher, Path directory, int port) {
    peers = new LocalPeers(launcher, "", directory, new PeerAddresses(port), false);
  }

  List<Double> getSamples(String name) {
    return Objects.requireNonNull(samples.get(name));
  }

  /** Starts two copies of {@code source}. */
  void startCopies(Path source) throws Exception {
    for (int peer : List.of(EDITOR, RECEIVER)) {
      copyManual(source, peers.getDataDirectory(peer));
    }
    Endpoint editor = peers.restartPeer(EDITOR);
    cluster =
        new Cluster(List.of(editor, peers.joinPeer(RECEIVER, peers.createInvitation(EDITOR))));
    try (InputStream export = cluster.openExport(EDITOR, "manual")) {
      load =
          new LoadDriver(cluster, new EditGenerator(new ManualModel(export, 1), 1), ledger, null);
    }
    restartEditor();
  }

  /** Does not use {@code keel backup}, whose verification reads the whole history. */
  private static void copyManual(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        if (!DEVICE_FILE_NAMES.contains(file.getFileName().toString())) {
          Files.copy(file, target.resolve(file.getFileName()));
        }
      }
    }
  }

  /**
   * Each round leaves the editor with a log of {@link #USUAL_EDIT_COUNT} edits, as a join cuts it.
   */
  void measureRound() throws Exception {
    runLoad(USUAL_RATE, USUAL_EDIT_COUNT);
    addSample("residentMB", peers.readMemoryMegabytes(EDITOR, "residentMB"));
    addSample("receiverResidentMB", peers.readMemoryMegabytes(RECEIVER, "residentMB"));
    PeerClient joiner = measureJoin();
    Polling.waitUntil(
        "the joiner has the memory area",
        () -> joiner.getStatus().required("hasMemoryArea").asBoolean());
    runLoad(USUAL_RATE, USUAL_EDIT_COUNT);
    addSample("residentAfterJoinMB", peers.readMemoryMegabytes(JOINER, "residentMB"));
    peers.killPeer(JOINER);
    long startNanos = System.nanoTime();
    saveMarker(peers.restartPeer(JOINER));
    addSample("restartAfterJoinMs", Tasks.measureMillisSince(startNanos));
    peers.killPeer(JOINER);
    LocalPeers.deleteRecursively(peers.getDataDirectory(JOINER));
    addSample("restartMs", restartEditor());
  }

  void measureBulkLoad() throws Exception {
    runLoad(UNLIMITED_RATE, BULK_EDIT_COUNT);
    addSample("residentAfterBulkLoadMB", peers.readMemoryMegabytes(EDITOR, "residentMB"));
    addSample("restartAfterBulkLoadMs", restartEditor());
    runLoad(USUAL_RATE, USUAL_EDIT_COUNT);
    addSample("residentAfterThatRestartMB", peers.readMemoryMegabytes(EDITOR, "residentMB"));
    addSample("receiverResidentAfterThatMB", peers.readMemoryMegabytes(RECEIVER, "residentMB"));
  }

  /** Checks the exports of the editor and the receiver, and the acknowledged edits. */
  ObjectNode verifyExports() throws Exception {
    int createdCount = ledger.listCreatedNodes().size();
    Verifier.Result result =
        new Verifier(Objects.requireNonNull(cluster), ledger, 2).verifyCluster();
    return Json.MAPPER.<ObjectNode>valueToTree(result).put("createdNodes", createdCount);
  }

  private PeerClient measureJoin() throws Exception {
    String invitation = peers.createInvitation(EDITOR);
    long startBytes = countSentBytes();
    long startNanos = System.nanoTime();
    Endpoint joiner = peers.joinPeer(JOINER, invitation);
    saveMarker(joiner);
    addSample("joinMs", Tasks.measureMillisSince(startNanos));
    addSample("joinMB", (countSentBytes() - startBytes) / 1e6);
    return new PeerClient(joiner);
  }

  /** Kills the editor, and returns the time from its start to its first saved edit. */
  private double restartEditor() throws Exception {
    Cluster running = Objects.requireNonNull(cluster);
    peers.killPeer(EDITOR);
    long startNanos = System.nanoTime();
    running.getClient(EDITOR).setEndpoint(peers.restartPeer(EDITOR));
    running.saveMarker(EDITOR);
    double millis = Tasks.measureMillisSince(startNanos);
    new Verifier(running, ledger, 2).awaitSameVersion();
    return millis;
  }

  private void runLoad(double editsPerSecond, long editCount) throws Exception {
    Objects.requireNonNull(load)
        .startStream(Mix.USUAL, List.of(EDITOR), editsPerSecond, editCount, Phase::new)
        .awaitCompletion();
  }

  private long countSentBytes() throws Exception {
    long byteCount = 0;
    for (int peer : List.of(EDITOR, RECEIVER)) {
      byteCount +=
          Tasks.awaitResult(
                  Objects.requireNonNull(cluster).getClient(peer).getJson("/status?process=true"))
              .required("sentBytes")
              .asLong();
    }
    return byteCount;
  }

  private static void saveMarker(Endpoint endpoint) throws Exception {
    String operation = Operations.formatSetAttribute("root", "marker", "joiner");
    new PeerClient(endpoint)
        .sendRequest("POST", "/edits", "{\"operations\":[" + operation + "]}")
        .requireSuccess();
  }

  private void addSample(String name, double value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
    }
    peers.close();
  }
}
