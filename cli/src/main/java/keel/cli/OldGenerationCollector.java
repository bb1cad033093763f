package keel.cli;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps the heap proportional to the live data. Java 25's serial collector grows the old generation
 * up to the maximum heap size before it collects it, and that maximum has to suit the largest
 * manual. Runs on its own daemon thread. See journal/jvm-memory.md.
 */
final class OldGenerationCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final String SERIAL_POOL_NAME = "Tenured Gen";

  private OldGenerationCollector() {}

  static void startThread(BooleanSupplier isCatchingUp) {
    Thread.ofPlatform().name("keel-heap").daemon().start(() -> watchHeap(isCatchingUp));
  }

  /** For a command that reads the whole history; it collects as rarely as during a catch-up. */
  static void startThreadForBulkWork() {
    startThread(() -> true);
  }

  private static void watchHeap(BooleanSupplier isCatchingUp) {
    try {
      // The management classes load after the start of the peer, and not at all in a short command.
      Thread.sleep(POLL_INTERVAL.multipliedBy(2));
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals(SERIAL_POOL_NAME)) {
          watchPool(pool, isCatchingUp);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void watchPool(MemoryPoolMXBean pool, BooleanSupplier isCatchingUp)
      throws InterruptedException {
    CollectionSchedule schedule = new CollectionSchedule();
    while (true) {
      if (schedule.pollDue(pool.getUsage().getUsed(), isCatchingUp.getAsBoolean())) {
        System.gc();
        schedule.recordCollection(pool.getUsage().getUsed());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
