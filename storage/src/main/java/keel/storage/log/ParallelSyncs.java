package keel.storage.log;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import keel.storage.file.Failures;
import keel.storage.task.ParallelTasks;

/**
 * Syncs several files at once. Each composition of a catch-up has a log and a mirror, and the next
 * save waits for all of them. Concurrent syncs share the file system's commits and the disk's
 * flushes.
 */
final class ParallelSyncs {
  private ParallelSyncs() {}

  /**
   * Runs all of {@code syncs}, on this thread and on idle {@code workers}. Throws a {@link
   * FileSystemException} only if every failure is one, since the caller retries that failure, and a
   * retry would hide a failed fsync.
   */
  static void runAll(List<Failures.IoAction> syncs, Executor workers) throws IOException {
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        syncs.stream().<Runnable>map(sync -> () -> runSync(sync, failures)).toList(), workers);
    for (IOException failure : failures) {
      if (!(failure instanceof FileSystemException)) {
        throw failure;
      }
    }
    if (!failures.isEmpty()) {
      throw failures.element();
    }
  }

  private static void runSync(Failures.IoAction sync, Queue<IOException> failures) {
    try {
      sync.run();
    } catch (IOException e) {
      failures.add(e);
    }
  }
}
