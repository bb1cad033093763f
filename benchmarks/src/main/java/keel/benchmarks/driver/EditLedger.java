package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Records what each peer has acknowledged since the last verification. Thread-safe.
 *
 * <p>A peer's <i>frontier</i> is the few acknowledged edits that no other is known to follow. An
 * edit follows every edit whose acknowledgement arrived before it was sent to the same peer, so a
 * peer that shows the frontier shows them all. Ids are opaque, so their order cannot be used.
 */
final class EditLedger {
  private record Acknowledgement(String editId, long receivedNanos) {}

  private final List<List<String>> editIds = new ArrayList<>();
  private final List<Deque<Acknowledgement>> frontiers = new ArrayList<>();
  private final List<String> createdIds = new ArrayList<>();

  EditLedger(int peerCount) {
    for (int peer = 0; peer < peerCount; peer++) {
      editIds.add(new ArrayList<>());
      frontiers.add(new ArrayDeque<>());
    }
  }

  /** Records the reply to an edit that was first sent at {@code sentNanos}; returns its nodes. */
  synchronized List<String> recordAcknowledgement(int peer, long sentNanos, JsonNode reply) {
    String editId = reply.required("edit").asText();
    Deque<Acknowledgement> frontier = frontiers.get(peer);
    while (!frontier.isEmpty() && frontier.getFirst().receivedNanos() - sentNanos < 0) {
      frontier.removeFirst();
    }
    frontier.addLast(new Acknowledgement(editId, System.nanoTime()));
    editIds.get(peer).add(editId);
    List<String> created = new ArrayList<>();
    reply.path("created").forEach(id -> created.add(id.asText()));
    createdIds.addAll(created);
    return created;
  }

  synchronized List<String> listFrontier(List<Integer> peers) {
    return peers.stream()
        .flatMap(peer -> frontiers.get(peer).stream())
        .map(Acknowledgement::editId)
        .toList();
  }

  synchronized List<String> listEdits(int peer) {
    return List.copyOf(editIds.get(peer));
  }

  synchronized List<String> listCreatedNodes() {
    return List.copyOf(createdIds);
  }

  /**
   * Keeps, for the checks, about 20,000 edits of each of {@code peers} and the last of each site. A
   * peer holds a prefix of a site's edits, so the last one stands for all.
   */
  synchronized void sampleEdits(List<Integer> peers) {
    for (int peer : peers) {
      List<String> all = editIds.get(peer);
      // The driver is compiled without the product, whose ids are SITE-COUNTER in base 36.
      Comparator<String> counterOrder =
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
      Map<String, String> lastBySite = new HashMap<>();
      for (String editId : all) {
        String site = editId.substring(0, editId.lastIndexOf('-'));
        lastBySite.merge(site, editId, BinaryOperator.maxBy(counterOrder));
      }
      List<String> sample = new ArrayList<>(lastBySite.values());
      for (int index = 0; index < all.size(); index += 1 + all.size() / 20_000) {
        sample.add(all.get(index));
      }
      editIds.set(peer, sample);
    }
  }

  /** Forgets all entries, once they are verified on every peer. */
  synchronized void clear() {
    editIds.forEach(List::clear);
    frontiers.forEach(Deque::clear);
    createdIds.clear();
  }
}
