package keel.peer.api.presentation;

import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.DocumentView;
import org.jspecify.annotations.Nullable;

/**
 * A value that takes a walk of the manual to build. Readers use the latest one, which may be older
 * than their state, so each must check what it finds. Thread-safe.
 */
public final class BackgroundIndex<T> {
  /** The first request waits for the index of a manual up to this size, which takes about 50 ms. */
  private static final int MAX_AWAITED_NODE_COUNT = 30_000;

  /**
   * The pause after a build, in multiples of its duration, so rebuilding takes at most 2% of a
   * core.
   */
  private static final int PAUSE_FACTOR = 50;

  private record Build<V>(V value, long versionDigest, long nextBuildNanos) {}

  private final Function<DocumentView, T> builder;
  private final Executor executor;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private volatile @Nullable Build<T> latest;

  public BackgroundIndex(Function<DocumentView, T> builder, Executor executor) {
    this.builder = builder;
    this.executor = executor;
  }

  public T getValueOrDefault(T defaultValue) {
    Build<T> build = latest;
    return build == null ? defaultValue : build.value;
  }

  public boolean isOutdated(DocumentView document) {
    Build<T> build = latest;
    return build == null || build.versionDigest != document.getVersion().getDigest();
  }

  /** Returns whether there is no value yet, and a request should wait for {@link #buildValue}. */
  public boolean isAwaited(DocumentView document) {
    return latest == null && isBuildShort(document);
  }

  /** Returns whether a request can afford to wait for {@link #buildValue} of {@code document}. */
  public static boolean isBuildShort(DocumentView document) {
    return document.getNodeCount() <= MAX_AWAITED_NODE_COUNT;
  }

  /** Returns the value of {@code snapshot}, which it builds on this thread unless it is current. */
  public synchronized T buildValue(DocumentView snapshot) {
    if (isOutdated(snapshot)) {
      long startNanos = System.nanoTime();
      T value = builder.apply(snapshot);
      long endNanos = System.nanoTime();
      latest =
          new Build<>(
              value,
              snapshot.getVersion().getDigest(),
              endNanos + PAUSE_FACTOR * (endNanos - startNanos));
    }
    return Objects.requireNonNull(latest).value;
  }

  /**
   * Starts a build, unless one runs or has just ended. It takes over what {@code snapshot} returns.
   */
  public void scheduleBuild(Supplier<DocumentView> snapshot) {
    Build<T> build = latest;
    if ((build != null && System.nanoTime() - build.nextBuildNanos < 0) || isScheduled.get()) {
      return;
    }
    DocumentView state = snapshot.get();
    try {
      if (isScheduled.compareAndSet(false, true)) {
        executor.execute(
            () -> {
              try {
                buildValue(state);
              } finally {
                isScheduled.set(false);
              }
            });
      }
    } catch (RejectedExecutionException e) {
      isScheduled.set(false); // A later request tries again.
    }
  }
}
