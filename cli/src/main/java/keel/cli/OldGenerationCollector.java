package keel.cli;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Keeps the heap proportional to the live data. Java 25's serial collector grows the old generation
 * up to the maximum heap size before it collects it, and that maximum has to suit the largest
 * manual. Runs on its own daemon thread. See journal/jvm-memory.md.
 */
final class OldGenerationCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long HEADROOM_BYTES = 24L << 20;
  private static final long MAX_POSTPONED_BYTES = 128L << 20;
  private static final int GROWTH_FACTOR = 8;
  private static final String SERIAL_POOL_NAME = "Tenured Gen";

  private long liveBytes;
  private long usedBytes;

  /** The growth of all intervals, of which a quarter is forgotten in each. */
  private long recentGrowthBytes;

  static void startThread() {
    Thread.ofPlatform().name("keel-heap").daemon().start(OldGenerationCollector::watchHeap);
  }

  private static void watchHeap() {
    try {
      // The management classes load after the start of the peer, and not at all in a short command.
      Thread.sleep(POLL_INTERVAL.multipliedBy(2));
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals(SERIAL_POOL_NAME)) {
          watchPool(pool);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void watchPool(MemoryPoolMXBean pool) throws InterruptedException {
    OldGenerationCollector collector = new OldGenerationCollector();
    while (true) {
      if (collector.pollDue(pool.getUsage().getUsed())) {
        System.gc();
        collector.recordCollection(pool.getUsage().getUsed());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Is called once in each interval. The headroom grows with the live data, which keeps the total
   * cost of collections linear. A collection stalls every save and frees little during a merge, so
   * recent growth postpones it, within a limit that bounds the peak.
   */
  boolean pollDue(long currentBytes) {
    recentGrowthBytes = recentGrowthBytes * 3 / 4 + Math.max(0, currentBytes - usedBytes);
    usedBytes = currentBytes;
    long postponedBytes = Math.min(GROWTH_FACTOR * recentGrowthBytes, MAX_POSTPONED_BYTES);
    return usedBytes > liveBytes + liveBytes / 2 + HEADROOM_BYTES + postponedBytes;
  }

  void recordCollection(long remainingBytes) {
    liveBytes = remainingBytes;
    usedBytes = remainingBytes;
  }
}
