package keel.replication.wire;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keel.replication.Replica;
import keel.replication.ReplicationListener;
import keel.replication.Scheduler;
import keel.replication.version.VersionTree;

/** What the parts of one replicator share. */
public final class Context {
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  /**
   * Reports each link, transfer and bulk merge, for the timeline of a heal. It is off because that
   * is many lines a second. See journal/replication-catch-up.md.
   */
  private static final boolean IS_TRACING = Boolean.getBoolean("keel.replication.trace");

  public final Replica replica;
  public final Scheduler scheduler;
  public final RandomGenerator random;
  public final ReplicationListener listener;

  /** Random for each process; it tells a second link to a neighbour from a link to a clone. */
  public final long instanceId;

  /** The published edits: those that the streams and version exchanges report. */
  public final VersionTree version = new VersionTree();

  /** The admitted connections. One may close during an iteration. */
  public final List<Connection> neighbors = new CopyOnWriteArrayList<>();

  public final StallMeter stalls = new StallMeter();

  public long sentByteCount;
  public long receivedByteCount;

  /** Once true, no timer runs. */
  public boolean isStopped;

  private final long originNanos;
  private String lastWarning = "";
  private long lastWarningMillis;
  private long observedMillis;
  private long unobservedMillis;

  public Context(
      Replica replica, Scheduler scheduler, RandomGenerator random, ReplicationListener listener) {
    this.replica = replica;
    this.scheduler = scheduler;
    this.random = random;
    this.listener = listener;
    this.instanceId = random.nextLong() | 1;
    this.originNanos = scheduler.getNanoTime();
  }

  /** Returns the monotonic time since construction. */
  public long getMillis() {
    long millis = (scheduler.getNanoTime() - originNanos) / 1_000_000;
    if (millis - observedMillis > 3 * Tuning.POLL_MILLIS / 2) {
      unobservedMillis += millis - observedMillis;
    }
    observedMillis = millis;
    return millis;
  }

  /**
   * Returns the total of the long intervals between calls of {@link #getMillis}. While a timer runs
   * every {@link Tuning#POLL_MILLIS}, they are stalls of this process.
   */
  long getUnobservedMillis() {
    var _ = getMillis();
    return unobservedMillis;
  }

  /** Returns a random duration from 0.5 to 1.5 times {@code meanMillis}. */
  public long addJitter(long meanMillis) {
    return meanMillis / 2 + random.nextLong(meanMillis + 1);
  }

  public <T> T pickRandom(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Reports {@code message}, unless it repeats the previous one within a minute. */
  public void reportWarning(String message) {
    if (!message.equals(lastWarning) || getMillis() - lastWarningMillis > WARNING_INTERVAL_MILLIS) {
      lastWarning = message;
      lastWarningMillis = getMillis();
      listener.onWarning(message);
    }
  }

  /** Reports an event with its wall-clock time, if tracing is on. */
  public void trace(Object... words) {
    if (IS_TRACING) {
      StringBuilder line = new StringBuilder().append(scheduler.getWallClockMillis());
      for (Object word : words) {
        line.append(' ').append(word);
      }
      listener.onTrace(line.toString());
    }
  }

  /** Returns the failure of a future, without the wrapper that a dependent stage adds. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Runs one of the callbacks in a later task of the scheduler's thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only hands its result to the scheduler.
  public <T> void awaitResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (result, failure) ->
            scheduler.execute(
                () -> {
                  if (failure == null) {
                    onSuccess.accept(result);
                  } else {
                    onFailure.accept(unwrapFailure(failure));
                  }
                }));
  }
}
