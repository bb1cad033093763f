package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.testkit.network.Partition;
import keel.testkit.workload.EditGenerator;
import keel.testkit.workload.ManualModel;
import keel.testkit.workload.Operations;

/**
 * Two members that edit offline at the start of {@link LongHistory}, stay away throughout, and
 * return at its end. Meanwhile the others delete the chapters that these members edit.
 * Single-threaded.
 */
final class AbsentMembers {
  private static final int SECTION_COUNT = 100;
  private static final int PARAGRAPH_COUNT = 9;
  private static final int OFFLINE_EDIT_COUNT = 20_000;
  private static final String TYPED_TEXT = "Typed while absent. ";

  /** A node, with the parent, state and start of text that it must have after the return. */
  private record Expectation(String node, String parent, String state, String textPrefix) {}

  private final Testbed testbed;
  private final Cluster cluster;
  private final List<Integer> writers;
  private final int joiner;
  private final List<Expectation> expectations = new ArrayList<>();

  /** The nodes of a chapter that is deleted at the start and restored at the end. */
  private List<String> restoredNodes = List.of();

  private List<JsonNode> restoredContent = List.of();

  AbsentMembers(Testbed testbed, List<Integer> writers, int joiner) {
    this.testbed = testbed;
    this.cluster = testbed.cluster;
    this.writers = writers;
    this.joiner = joiner;
  }

  void departWithEdits() throws Exception {
    List<LoadDriver> drivers = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      // A model of its own keeps the unsent edits out of the other peers' traffic.
      try (InputStream export = cluster.openExport(0, "manual")) {
        long seed = testbed.options.seed;
        EditGenerator generator =
            new EditGenerator(new ManualModel(export, seed), seed + index + 1);
        drivers.add(new LoadDriver(cluster, generator, testbed.ledger, null));
      }
    }
    restoredNodes = insertChapter();
    restoredContent = readNodes(0, restoredNodes);
    testbed.saveEdit(0, Operations.formatDelete(restoredNodes.getFirst()));
    for (int index = 0; index < 2; index++) {
      int peer = joiner + 1 + index;
      List<String> archived = insertChapter();
      List<String> kept = insertChapter();
      testbed.verifier.awaitSameVersion(List.of(0, peer));
      cluster.setOnline(peer, false);
      drivers
          .get(index)
          .setPartition(Partition.isolatePeers(cluster.getPeerCount(), List.of(peer)));
      int editCount = editChapters(peer, archived, kept);
      long remainingCount = testbed.options.scaleCount(OFFLINE_EDIT_COUNT - editCount);
      drivers
          .get(index)
          .startStream(
              testbed.options.mix,
              List.of(peer),
              testbed.options.bulkRate,
              remainingCount,
              Phase::new)
          .awaitCompletion();
      testbed.getLocalPeers().killPeer(peer);
      testbed.saveEdit(0, Operations.formatDelete(archived.getFirst()));
    }
  }

  /** Types in {@code archived}, and moves nodes out of it and into it; returns the edit count. */
  private int editChapters(int peer, List<String> archived, List<String> kept) throws Exception {
    for (int section = 0; section < SECTION_COUNT; section++) {
      int start = 1 + section * (1 + PARAGRAPH_COUNT);
      String typed = archived.get(start + 1);
      testbed.saveEdit(peer, Operations.formatText(typed, 0, 0, TYPED_TEXT));
      expectations.add(new Expectation(typed, archived.get(start), "deleted", TYPED_TEXT));
      testbed.saveEdit(peer, Operations.formatMove(archived.get(start + 2), kept.get(start), null));
      expectations.add(new Expectation(archived.get(start + 2), kept.get(start), "live", ""));
      testbed.saveEdit(peer, Operations.formatMove(kept.get(start + 3), archived.get(start), null));
      expectations.add(new Expectation(kept.get(start + 3), archived.get(start), "live", ""));
    }
    return 3 * SECTION_COUNT;
  }

  /**
   * The first member returns while its only reachable peer has no old edits, having just joined.
   */
  void returnThroughJoiner() throws Exception {
    testbed.replaceWithJoiner(joiner, 0);
    cluster.awaitStatus(joiner, "hasMemoryArea");
    List<Integer> present = new ArrayList<>(writers);
    present.add(joiner);
    testbed.verifier.awaitSameVersion(present);
    for (int writer : writers) {
      cluster.setOnline(writer, false);
    }
    testbed.getReport().putValue("joinerHadHistory", cluster.getStatus(joiner).get("hasHistory"));
    measureReturn("returnThroughJoinerMs", joiner + 1, List.of(joiner, joiner + 1));
    for (int writer : writers) {
      cluster.setOnline(writer, true);
    }
    present.add(joiner + 1);
    testbed.verifier.awaitSameVersion(present);
  }

  void returnDirectly() throws Exception {
    measureReturn("returnMs", joiner + 2, cluster.listPeers());
    List<JsonNode> nodes = readNodes(0, expectations.stream().map(Expectation::node).toList());
    for (int index = 0; index < nodes.size(); index++) {
      Expectation expected = expectations.get(index);
      JsonNode node = nodes.get(index);
      if (!node.required("parent").asText().equals(expected.parent())
          || !node.required("state").asText().equals(expected.state())
          || !node.required("text").asText().startsWith(expected.textPrefix())) {
        throw new IllegalStateException("node is " + node + ", expected " + expected);
      }
    }
  }

  /** Restores the chapter that was deleted at the start, on the peer that joined at the end. */
  void restoreChapter() throws Exception {
    long startNanos = System.nanoTime();
    testbed.saveEdit(joiner, Operations.formatRestore(restoredNodes.getFirst()));
    testbed.getReport().addSample("restoreChapterMs", Tasks.measureMillisSince(startNanos));
    if (!readNodes(joiner, restoredNodes).equals(restoredContent)) {
      throw new IllegalStateException("chapter " + restoredNodes.getFirst() + " differs");
    }
  }

  /** Times from the start of the member's process until {@code peers} report one version. */
  private void measureReturn(String name, int member, List<Integer> peers) throws Exception {
    long startNanos = System.nanoTime();
    cluster.getClient(member).setEndpoint(testbed.getLocalPeers().restartPeer(member));
    testbed.verifier.awaitSameVersion(peers);
    testbed.recordHealTime(name, Tasks.measureMillisSince(startNanos));
  }

  private List<String> insertChapter() throws Exception {
    String chapter = testbed.generator.generateChapter(SECTION_COUNT, PARAGRAPH_COUNT);
    // The traffic generators' models do not hold the chapter, so nothing else edits it.
    return testbed.saveEdit(0, Operations.formatInsert("root", null, chapter));
  }

  private List<JsonNode> readNodes(int peer, List<String> ids) throws Exception {
    List<CompletableFuture<JsonNode>> replies =
        ids.stream().map(id -> cluster.getClient(peer).getJson("/nodes/" + id)).toList();
    List<JsonNode> nodes = new ArrayList<>();
    for (CompletableFuture<JsonNode> reply : replies) {
      nodes.add(Tasks.awaitResult(reply).<ObjectNode>require().without("revision"));
    }
    return nodes;
  }
}
