package keel.benchmarks.control;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The floor of a receiver's CPU time: six threads with a loopback TCP link between each two. In
 * each round a thread reads and writes each of its five links once, without TLS, merge or log.
 *
 * <p>It also prints the time of a load that misses the second-level cache. A peer wakes with cold
 * caches, so its CPU time follows that figure, which varies with the other guests of a host.
 *
 * <p>The arguments are the milliseconds between rounds, the bytes of a write, and the seconds.
 */
public final class ReceiverControl {
  private static final int PEER_COUNT = 6;
  private static final int CHASED_INT_COUNT = 2 << 20;

  private ReceiverControl() {}

  public static void main(String[] arguments) throws Exception {
    int roundMillis = Integer.parseInt(arguments[0]);
    int messageBytes = Integer.parseInt(arguments[1]);
    int roundCount = Integer.parseInt(arguments[2]) * 1000 / roundMillis;
    List<List<SocketChannel>> linksByPeer = new ArrayList<>();
    List<Callable<Double>> peers = new ArrayList<>();
    for (int peer = 0; peer < PEER_COUNT; peer++) {
      List<SocketChannel> links = new ArrayList<>();
      for (List<SocketChannel> otherLinks : linksByPeer) {
        SocketPair pair = SocketPair.open();
        pair.client().configureBlocking(false);
        pair.server().configureBlocking(false);
        links.add(pair.client());
        otherLinks.add(pair.server());
      }
      linksByPeer.add(links);
      int phaseMillis = peer * roundMillis / PEER_COUNT;
      peers.add(
          () -> {
            Thread.sleep(phaseMillis);
            return runRounds(links, roundMillis, roundCount, messageBytes);
          });
    }
    double shareSum = 0;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Double> share : threads.invokeAll(peers)) {
        shareSum += share.get();
      }
    }
    System.out.printf(
        "%.2f%% of a core for each peer; a dependent load within 8 MB takes %.0f ns%n",
        100 * shareSum / PEER_COUNT, measureLoadNanos());
  }

  /** Returns the share of a core that this thread used. */
  private static double runRounds(
      List<SocketChannel> links, int roundMillis, int roundCount, int messageBytes)
      throws IOException, InterruptedException {
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    ByteBuffer buffer = ByteBuffer.allocateDirect(16 * messageBytes);
    long startCpuNanos = threadBean.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    for (int round = 0; round < roundCount; round++) {
      Thread.sleep(roundMillis);
      for (SocketChannel link : links) {
        link.read(buffer.clear());
      }
      for (SocketChannel link : links) {
        link.write(buffer.clear().limit(messageBytes));
      }
    }
    return (threadBean.getCurrentThreadCpuTime() - startCpuNanos)
        / (double) (System.nanoTime() - startNanos);
  }

  /** Follows one random cycle through an array, which Sattolo's shuffle produces. */
  private static double measureLoadNanos() {
    int[] successors = new int[CHASED_INT_COUNT];
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 1; index < successors.length; index++) {
      int other = random.nextInt(index);
      successors[index] = successors[other];
      successors[other] = index;
    }
    long startNanos = System.nanoTime();
    int loadCount = 1;
    for (int index = successors[0]; index != 0; index = successors[index]) {
      loadCount++;
    }
    return (System.nanoTime() - startNanos) / (double) loadCount;
  }
}
