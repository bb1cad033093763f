package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds when each peer shows every edit acknowledged so far and has no postponed merge work. Each
 * peer gets one long poll for the {@linkplain EditLedger frontier} of all peers, and is then asked
 * for its tree hash, which needs all merges to be complete. The clock is late by one and a half
 * round trips to the driver.
 */
final class HealClock {
  /**
   * When {@code peer} showed all edits, as a {@link System#nanoTime}.
   *
   * @param wasDisconnected whether the peer lost its connections meanwhile, as by a crash
   * @param receivedBytes the peer's count of bytes from other peers at that moment
   */
  record Completion(int peer, long nanos, boolean wasDisconnected, long receivedBytes) {}

  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration TREE_HASH_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration HISTORY_POLL_INTERVAL = Duration.ofMillis(200);

  private HealClock() {}

  /** Returns the completions of {@code observers}, the earliest first. */
  static List<Completion> awaitAcknowledgedEdits(
      Cluster cluster, EditLedger ledger, List<Integer> observers) throws Exception {
    EditQuery query = new EditQuery(ledger.listFrontier(cluster.listPeers()));
    List<Completion> completions =
        Tasks.mapConcurrently(
            observers,
            observers.size(),
            peer -> {
              AsyncPeerClient client = cluster.getClient(peer);
              long disconnectCount = client.getDisconnectCount();
              query.requireEdits(cluster, peer, TIMEOUT);
              JsonNode status =
                  pollStatus(
                      cluster, peer, TREE_HASH_POLL_INTERVAL, each -> each.hasNonNull("treeHash"));
              return new Completion(
                  peer,
                  System.nanoTime(),
                  client.getDisconnectCount() != disconnectCount,
                  status.path("receivedBytes").asLong());
            });
    return completions.stream().sorted((a, b) -> Long.signum(a.nanos() - b.nanos())).toList();
  }

  /** Returns the {@link System#nanoTime} by which each observer has had its whole history. */
  static long awaitHistory(Cluster cluster, List<Integer> observers) throws Exception {
    Tasks.mapConcurrently(
        observers,
        observers.size(),
        peer ->
            pollStatus(
                cluster,
                peer,
                HISTORY_POLL_INTERVAL,
                each -> each.path("hasHistory").asBoolean(true)));
    return System.nanoTime();
  }

  private static JsonNode pollStatus(
      Cluster cluster, int peer, Duration interval, Predicate<JsonNode> condition)
      throws Exception {
    for (long startNanos = System.nanoTime(); ; Thread.sleep(interval)) {
      JsonNode status = cluster.getStatus(peer);
      if (condition.test(status)) {
        return status;
      } else if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "peer %d has not caught up after %s: %s".formatted(peer, TIMEOUT, status));
      }
    }
  }

  /** Throws unless {@code peer} shows each of {@code editIds} within {@code timeout}. */
  static void requireEdits(Cluster cluster, int peer, List<String> editIds, Duration timeout)
      throws Exception {
    new EditQuery(editIds).requireEdits(cluster, peer, timeout);
  }
}
