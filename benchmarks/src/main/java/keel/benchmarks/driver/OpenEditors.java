package keel.benchmarks.driver;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Loads each peer as one open browser editor does: an event stream, reads of a page, and refreshes
 * of the conflict count. A failed request is counted and repeated, since scenarios kill peers.
 * Thread-safe.
 */
final class OpenEditors implements AutoCloseable {
  private static final Duration PAGE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_EDITOR_COUNT = 150;

  private final Cluster cluster;
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<Double> pageMillis = new ConcurrentLinkedQueue<>();
  private final Queue<Double> conflictMillis = new ConcurrentLinkedQueue<>();
  private final AtomicLong failureCount = new AtomicLong();

  OpenEditors(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Opens editors on up to 150 evenly spaced peers, each on a section from {@code sections}. */
  void openAll(Supplier<String> sections) {
    int editorCount = Math.min(MAX_EDITOR_COUNT, cluster.getPeerCount());
    for (int index = 0; index < editorCount; index++) {
      int peer = index * cluster.getPeerCount() / editorCount;
      String section = sections.get();
      startLoop(() -> readEvents(peer));
      startLoop(
          () -> {
            pageMillis.add(timeRequest(peer, "/pages/" + section));
            return PAGE_INTERVAL;
          });
      startLoop(
          () -> {
            double millis = timeRequest(peer, "/conflicts/count");
            conflictMillis.add(millis);
            // The editor waits in proportion to the duration of the request.
            return Duration.ofMillis(Math.clamp(Math.round(8 * millis), 1500, 10_000));
          });
    }
  }

  /** Moves the figures since the previous call to {@code report}. */
  void drainFigures(Report report) {
    if (!threads.isEmpty()) {
      report.putValue("pageReadMs", Report.summarize(drainSamples(pageMillis)));
      report.putValue("conflictRefreshMs", Report.summarize(drainSamples(conflictMillis)));
      report.putValue("failedEditorRequests", failureCount.getAndSet(0));
    }
  }

  private static List<Double> drainSamples(Queue<Double> queue) {
    List<Double> samples = new ArrayList<>();
    queue.removeIf(samples::add);
    return samples;
  }

  private Duration readEvents(int peer) throws IOException, InterruptedException {
    try (InputStream events = cluster.openStream(peer, "/events?intervalMillis=30")) {
      events.transferTo(OutputStream.nullOutputStream());
    }
    return PAGE_INTERVAL;
  }

  private double timeRequest(int peer, String path) throws Exception {
    long startNanos = System.nanoTime();
    AsyncPeerClient.Response response =
        Tasks.awaitResult(cluster.getClient(peer).getAsEditor(path));
    if (response.statusCode() != 200) {
      throw new IOException(response.describe());
    }
    return Tasks.measureMillisSince(startNanos);
  }

  /** Repeats {@code step}, which returns the delay before its next call, until {@link #close}. */
  private void startLoop(Callable<Duration> step) {
    Runnable loop =
        () -> {
          Duration delay =
              Duration.ofMillis(ThreadLocalRandom.current().nextLong(PAGE_INTERVAL.toMillis()));
          while (true) {
            try {
              Thread.sleep(delay);
              delay = step.call();
            } catch (InterruptedException closed) {
              return;
            } catch (Exception failure) {
              failureCount.incrementAndGet();
              delay = PAGE_INTERVAL;
            }
          }
        };
    threads.add(Thread.startVirtualThread(loop));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
