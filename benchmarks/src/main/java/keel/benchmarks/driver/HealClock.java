package keel.benchmarks.driver;

import java.time.Duration;
import java.util.List;
import keel.testkit.process.Polling;

/**
 * Finds when each peer shows every edit acknowledged so far. Each peer gets one long poll for the
 * {@linkplain EditLedger frontier} of all peers, so the clock neither polls repeatedly nor saves an
 * edit. It is late by the time that a reply takes to reach the driver.
 */
final class HealClock {
  /**
   * When {@code peer} showed all edits, as a {@link System#nanoTime}.
   *
   * @param wasDisconnected whether the peer lost its connections meanwhile, as by a crash
   */
  record Completion(int peer, long nanos, boolean wasDisconnected) {}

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
              query.requireEdits(cluster, peer, Polling.DEFAULT_TIMEOUT);
              return new Completion(
                  peer, System.nanoTime(), client.getDisconnectCount() != disconnectCount);
            });
    return completions.stream().sorted((a, b) -> Long.signum(a.nanos() - b.nanos())).toList();
  }

  /** Throws unless {@code peer} shows each of {@code editIds} within {@code timeout}. */
  static void requireEdits(Cluster cluster, int peer, List<String> editIds, Duration timeout)
      throws Exception {
    new EditQuery(editIds).requireEdits(cluster, peer, timeout);
  }
}
