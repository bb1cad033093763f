package keel.storage.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.Version;
import keel.storage.StorageException;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The futures that wait for an fsync, in log order. As a {@link Version}, it is the document's
 * version without the local edits that wait here. Used on the owner thread.
 */
final class CommitQueue implements Version {
  private record Waiter<T>(
      long ticket, @Nullable Edit edit, CompletableFuture<T> future, @Nullable T result) {
    void complete() {
      future.complete(result);
    }
  }

  private record UnsyncedEdits(long ticket, SiteRanges ranges) {}

  private final Supplier<Version> documentVersion;
  private final ArrayDeque<UnsyncedEdits> unsyncedRemoteEdits = new ArrayDeque<>();
  private final ArrayDeque<Waiter<?>> waiters = new ArrayDeque<>();

  /** The last durable counter of each site that has a waiting edit. */
  private final Map<Long, Integer> durableCounters = new HashMap<>();

  CommitQueue(Supplier<Version> documentVersion) {
    this.documentVersion = documentVersion;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns a future that yields {@code result} once {@code ticket} is durable. */
  <T> CompletableFuture<T> addWaiter(long ticket, @Nullable Edit edit, @Nullable T result) {
    CompletableFuture<T> future = new CompletableFuture<>();
    waiters.add(new Waiter<>(ticket, edit, future, result));
    holdBack(edit);
    return future;
  }

  /** Records received edits that are durable once {@code ticket} is. */
  void addRemoteEdits(long ticket, SiteRanges ranges) {
    unsyncedRemoteEdits.add(new UnsyncedEdits(ticket, ranges));
  }

  /** Implements {@link keel.storage.Replica#getDurableCounter}. */
  int getDurableCounter(long site) {
    for (UnsyncedEdits edits : unsyncedRemoteEdits) {
      if (edits.ranges().getLastCounter(site) > 0) {
        return edits.ranges().getFirstCounter(site) - 1;
      }
    }
    return getCounter(site);
  }

  /** Reports the edits up to {@code ticket} as sendable, then completes their futures. */
  void completeWaiters(long ticket, Consumer<List<Edit>> sendableListener) {
    unsyncedRemoteEdits.removeIf(unsynced -> unsynced.ticket() <= ticket);
    List<Waiter<?>> durable = new ArrayList<>();
    List<Edit> edits = new ArrayList<>();
    while (!waiters.isEmpty() && waiters.getFirst().ticket() <= ticket) {
      Waiter<?> waiter = waiters.removeFirst();
      durable.add(waiter);
      if (waiter.edit() != null) {
        edits.add(waiter.edit());
      }
    }
    durableCounters.clear();
    for (Waiter<?> waiter : waiters) {
      holdBack(waiter.edit());
    }
    if (!edits.isEmpty()) {
      sendableListener.accept(edits);
    }
    for (Waiter<?> waiter : durable) {
      waiter.complete();
    }
  }

  /** Fails all futures. Their edits never become sendable. */
  void failWaiters(StorageException cause) {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().future().completeExceptionally(cause);
    }
  }

  @Override
  public int getCounter(long site) {
    Integer durableCounter = durableCounters.isEmpty() ? null : durableCounters.get(site);
    return durableCounter != null ? durableCounter : documentVersion.get().getCounter(site);
  }

  @Override
  public void forEachSite(SiteConsumer consumer) {
    documentVersion
        .get()
        .forEachSite(
            (site, counter) -> {
              int sendable =
                  durableCounters.isEmpty() ? counter : durableCounters.getOrDefault(site, counter);
              if (sendable > 0) {
                consumer.accept(site, sendable);
              }
            });
  }

  @Override
  public long getDigest() {
    Version version = documentVersion.get();
    long digest = version.getDigest();
    for (Map.Entry<Long, Integer> entry : durableCounters.entrySet()) {
      long site = entry.getKey();
      digest -= Version.hashComponent(site, version.getCounter(site));
      digest += Version.hashComponent(site, entry.getValue());
    }
    return digest;
  }

  private void holdBack(@Nullable Edit edit) {
    if (edit != null) {
      durableCounters.putIfAbsent(edit.site(), edit.firstCounter() - 1);
    }
  }
}
