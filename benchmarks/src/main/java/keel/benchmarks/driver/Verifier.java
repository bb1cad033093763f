package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import keel.testkit.process.Polling;
import keel.testkit.workload.ExportValidator;
import keel.testkit.workload.ExportedNode;
import org.jspecify.annotations.Nullable;

/**
 * Checks a cluster that receives no edits, and throws at the first violation. Owned by the
 * scenario's thread.
 */
final class Verifier {
  /** What all peers were found to hold. */
  record Result(
      int visibleNodes,
      int deletedNodes,
      long checkedEdits,
      int checkedExports,
      String exportSha256) {}

  private final Cluster cluster;
  private final EditLedger ledger;
  private final int exportCount;
  private long expectedNodeCount = -1;

  /**
   * A check downloads {@code exportCount} exports, at least that of the first peer. The other peers
   * hash their exports themselves.
   */
  Verifier(Cluster cluster, EditLedger ledger, int exportCount) {
    this.exportCount = exportCount;
    this.cluster = cluster;
    this.ledger = ledger;
  }

  /** Waits until all peers report the same version, and returns it. Tree hashes must then agree. */
  String awaitSameVersion() throws Exception {
    return awaitSameVersion(cluster.listPeers());
  }

  String awaitSameVersion(List<Integer> peers) throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      List<CompletableFuture<JsonNode>> replies =
          peers.stream().map(p -> cluster.getClient(p).getJson("/status")).toList();
      List<String> versions = new ArrayList<>();
      List<String> treeHashes = new ArrayList<>();
      for (CompletableFuture<JsonNode> reply : replies) {
        JsonNode status = Tasks.awaitResult(reply);
        versions.add(status.required("version").asText());
        treeHashes.add(status.required("treeHash").asText());
      }
      if (versions.stream().allMatch(versions.getFirst()::equals)) {
        requireEqual("tree hashes at one version", treeHashes);
        return versions.getFirst();
      } else if (System.nanoTime() - startNanos > Polling.DEFAULT_TIMEOUT.toNanos()) {
        requireEqual("versions after " + Polling.DEFAULT_TIMEOUT, versions);
      }
      Thread.sleep(50);
    }
  }

  /**
   * Checks that all peers hold the same set of edits, that this set has every acknowledged edit,
   * and that all exports are the same bytes: a valid tree and memory area with exactly the nodes
   * whose creation was acknowledged. All conflict lists must be equal too. Clears the ledger.
   */
  Result verifyCluster() throws Exception {
    return verifyCluster(_ -> {});
  }

  /** Also passes each node of the export to {@code consumer}. */
  Result verifyCluster(Consumer<ExportedNode> consumer) throws Exception {
    long startNanos = System.nanoTime();
    String version = awaitSameVersion();
    double versionMillis = Tasks.measureMillisSince(startNanos);
    ExportValidator validator = new ExportValidator();
    List<Integer> peers = cluster.listPeers();
    int downloadStride = Math.ceilDiv(peers.size(), Math.clamp(exportCount, 1, peers.size()));
    Semaphore downloads = new Semaphore(Runtime.getRuntime().availableProcessors());
    List<String> hashes =
        Tasks.mapConcurrently(
            peers,
            peers.size(),
            peer -> {
              if (peer == 0) {
                return downloadExport(peer, consumer.andThen(validator::addNode));
              } else if (peer % downloadStride != 0) {
                return requestDigest(peer);
              }
              downloads.acquire();
              try {
                return downloadExport(peer, null);
              } finally {
                downloads.release();
              }
            });
    requireEqual("export hashes", hashes);
    validator.checkComplete();
    checkCreatedNodes(validator);
    double exportMillis = Tasks.measureMillisSince(startNanos);
    requireEqual("conflicts", ConflictLists.compareWithFirstPeer(cluster));
    double conflictMillis = Tasks.measureMillisSince(startNanos);
    // Equal versions are equal sets of edits, so each edit is looked up on one other peer.
    List<Integer> editCounts =
        Tasks.mapConcurrently(
            peers,
            peers.size(),
            author -> {
              List<String> edits = ledger.listEdits(author);
              HealClock.requireEdits(cluster, (author + 1) % peers.size(), edits, Duration.ZERO);
              return edits.size();
            });
    if (!awaitSameVersion().equals(version)) {
      throw new IOException("version " + version + " changed while the exports were checked");
    }
    System.err.printf(
        "  checked the versions at %.0f ms, the exports at %.0f ms, the conflicts at %.0f ms"
            + " and the edits at %.0f ms%n",
        versionMillis, exportMillis, conflictMillis, Tasks.measureMillisSince(startNanos));
    ledger.clear();
    return new Result(
        validator.getVisibleCount(),
        validator.getDeletedCount(),
        editCounts.stream().mapToLong(Integer::longValue).sum(),
        hashes.size(),
        hashes.getFirst());
  }

  /** Returns the SHA-256 of the export, and parses it if there is a {@code consumer}. */
  private String downloadExport(int peer, @Nullable Consumer<ExportedNode> consumer)
      throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (InputStream export = new DigestInputStream(cluster.openExport(peer, "all"), digest)) {
      if (consumer != null) {
        ExportedNode.readAll(export, consumer);
      } else {
        export.transferTo(OutputStream.nullOutputStream());
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private String requestDigest(int peer) throws Exception {
    String path = "/export/digest?format=jsonl&scope=all";
    return Tasks.awaitResult(cluster.getClient(peer).getJson(path)).required("sha256").asText();
  }

  /** A surplus node means that a retried or rejected edit took effect. */
  private void checkCreatedNodes(ExportValidator validator) {
    List<String> createdIds = ledger.listCreatedNodes();
    for (String id : createdIds) {
      if (!validator.containsNode(id)) {
        throw new IllegalStateException("acknowledged node " + id + " is not in the export");
      }
    }
    long nodeCount = (long) validator.getVisibleCount() + validator.getDeletedCount();
    if (expectedNodeCount >= 0 && nodeCount != expectedNodeCount + createdIds.size()) {
      throw new IllegalStateException(
          "the export has %d nodes; expected %d earlier and %d created ones"
              .formatted(nodeCount, expectedNodeCount, createdIds.size()));
    }
    expectedNodeCount = nodeCount;
  }

  private static void requireEqual(String description, List<String> valuesByPeer) {
    Map<String, List<Integer>> peersByValue = new TreeMap<>();
    for (int peer = 0; peer < valuesByPeer.size(); peer++) {
      peersByValue.computeIfAbsent(valuesByPeer.get(peer), _ -> new ArrayList<>()).add(peer);
    }
    if (peersByValue.size() > 1) {
      throw new IllegalStateException("peers differ in " + description + ": " + peersByValue);
    }
  }
}
