package keel.testkit.network;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * One radio channel of a {@link KernelNetwork}: every packet from or to one of its peers waits in
 * one rate-limited queue. The queue is on the receiving hook, so senders see it as they would an
 * access point's, through delay and loss only.
 */
public final class SharedMedium implements AutoCloseable {
  private static final String DEVICE = "ifb0";
  private static final int QUEUE_MILLIS = 100;

  private final List<Integer> peers;
  private @Nullable FutureTask<Void> resetTask;

  SharedMedium(List<Integer> peers, double megabitsPerSecond)
      throws IOException, InterruptedException {
    this.peers = List.copyOf(peers);
    Nftables.runCommand(List.of("ip", "link", "add", DEVICE, "up", "type", "ifb"), "");
    long kilobitsPerSecond = Math.round(megabitsPerSecond * 1000);
    long burstBytes = Math.max(4000, kilobitsPerSecond / 4); // 2 ms at the full rate.
    StringBuilder script = new StringBuilder("qdisc add dev lo ingress\n");
    script.append(
        "qdisc add dev %s root tbf rate %dkbit burst %d latency %dms\n"
            .formatted(DEVICE, kilobitsPerSecond, burstBytes, QUEUE_MILLIS));
    for (int peer : peers) {
      for (String direction : List.of("src", "dst")) {
        script.append("filter add dev lo ingress protocol ip prio 1 u32 match ip ");
        script.append(direction + " " + PeerAddresses.getHost(peer) + "/32");
        script.append(" action mirred egress redirect dev " + DEVICE + "\n");
      }
    }
    Nftables.runCommand(List.of("tc", "-batch", "-"), script.toString());
  }

  /** Resets all TCP connections of this medium's peers once in each {@code period}. */
  public void startResets(Duration period) {
    resetTask =
        new FutureTask<>(
            () -> {
              while (true) {
                Thread.sleep(period);
                for (int peer : peers) {
                  String host = PeerAddresses.getHost(peer);
                  Nftables.runCommand(
                      List.of("ss", "--kill", "--tcp", "state", "established", "src", host), "");
                }
              }
            });
    Thread.startVirtualThread(resetTask);
  }

  /** Stops the resets, and throws if one has failed. The rate limit ends with the namespace. */
  @Override
  public void close() throws ExecutionException {
    if (resetTask != null && !resetTask.cancel(true)) {
      throw new ExecutionException("connections were not reset", resetTask.exceptionNow());
    }
  }
}
