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
  private static final long HEADROOM_BYTES = 16L << 20;
  private static final int GROWTH_FACTOR = 12;
  private static final String SERIAL_POOL_NAME = "Tenured Gen";

  private OldGenerationCollector() {}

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

  /**
   * The factor keeps the total cost of collections linear while the live data grows. What the last
   * interval has added is probably live too, as in a merge, and counts several times.
   */
  private static void watchPool(MemoryPoolMXBean pool) throws InterruptedException {
    long liveBytes = 0;
    long usedBytes = 0;
    while (true) {
      long previousBytes = usedBytes;
      usedBytes = pool.getUsage().getUsed();
      if (usedBytes
          > 2 * liveBytes + HEADROOM_BYTES + GROWTH_FACTOR * (usedBytes - previousBytes)) {
        System.gc();
        liveBytes = pool.getUsage().getUsed();
        usedBytes = liveBytes;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
