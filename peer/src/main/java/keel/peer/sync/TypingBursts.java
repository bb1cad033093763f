package keel.peer.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.replication.ReplicationListener;
import keel.replication.Scheduler;
import keel.storage.StorageException;

/**
 * The bursts of typing in this peer's editors. A burst <i>holds</i> the nodes in which it types:
 * remote edits of them are deferred, and other bursts are not granted them. While a burst has an
 * unfinished word, local edits are withheld from other peers. The editor decides when a word or a
 * burst ends; the timeouts here cover one that has crashed, or whose requests are late. See
 * journal/typing-bursts.md. Owner thread only.
 */
public final class TypingBursts {
  /**
   * A burst ends this long after its user's latest input. It exceeds the pause that ends a word.
   */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(7);

  /** No edit is deferred or withheld for longer, whatever the editors request. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  /** Once an edit has waited this long, overlapping bursts pause until it has moved. */
  private static final long DUE_MILLIS = 6500;

  private static final int MAX_ENDED_COUNT = 4096;
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /**
   * What an editor learns of its burst.
   *
   * @param isGranted false while it waits for another burst
   * @param isContended whether it must end after its word, because of another burst
   * @param waitingMillis the age of the oldest remote edit that it defers, or -1
   */
  public record Status(boolean isGranted, boolean isContended, long waitingMillis) {}

  private enum End {
    DELETED,
    /** New input starts such a burst again, but a renewal does not. */
    EXPIRED
  }

  private static final class Burst {
    final Set<Id> ids = new HashSet<>();
    boolean isGranted;
    boolean hasUnfinishedWord;
    long inputNanos;
    long renewalNanos;

    /** The {@link DeferredEdits#getGroupCount} at its latest edit. */
    long earlierGroupCount;

    Burst(long nowNanos) {
      inputNanos = nowNanos;
      renewalNanos = nowNanos;
    }

    boolean overlaps(Burst other) {
      return other != this && !Collections.disjoint(ids, other.ids);
    }
  }

  private final Consumer<Edit> withholder;
  private final Runnable publisher;
  private final DeferredEdits deferredEdits;
  private final Scheduler scheduler;
  private final ReplicationListener listener;

  /** In the order of their first requests, which is the order of granting. */
  private final Map<String, Burst> bursts = new LinkedHashMap<>();

  /** A request that arrives after the end of its burst must not start it again. */
  private final SequencedMap<String, End> endsById = new LinkedHashMap<>();

  private final List<CompletableFuture<Void>> wordWaiters = new ArrayList<>();
  private boolean isCheckScheduled;
  private boolean isWithholding;
  private long withholdingStartNanos;

  /** {@code publisher} sends the edits that {@code withholder} has received. */
  TypingBursts(
      Consumer<Edit> withholder,
      Runnable publisher,
      DeferredEdits deferredEdits,
      Scheduler scheduler,
      ReplicationListener listener) {
    this.withholder = withholder;
    this.publisher = publisher;
    this.deferredEdits = deferredEdits;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  /**
   * Starts or renews the burst {@code id}, which holds {@code ids} once no earlier one does.
   *
   * @param idleMillis the time from the user's latest input to the sending of a renewal, or -1 for
   *     a start, which does not prolong a granted burst
   */
  public Status requestNodes(String id, Set<Id> ids, long idleMillis) {
    End end = bursts.containsKey(id) ? null : endsById.get(id);
    if (end == End.DELETED || (end == End.EXPIRED && idleMillis >= 0)) {
      return new Status(true, false, -1);
    }
    Burst burst = openBurst(id);
    long nowNanos = scheduler.getNanoTime();
    if (!burst.isGranted) {
      burst.inputNanos = nowNanos;
    } else if (idleMillis >= 0) {
      // However long this request took, it was sent after the previous renewal had arrived.
      long inputNanos = burst.renewalNanos - TimeUnit.MILLISECONDS.toNanos(idleMillis);
      burst.inputNanos += Math.max(0, inputNanos - burst.inputNanos);
      burst.renewalNanos = nowNanos;
    }
    burst.ids.addAll(ids);
    burst.isGranted = burst.isGranted || !isBlocked(burst);
    updateHeldIds();
    return new Status(
        burst.isGranted,
        bursts.values().stream()
            .anyMatch(
                other ->
                    other.overlaps(burst)
                        || (other != burst && other.hasUnfinishedWord && isPublicationDue())),
        deferredEdits.findWaitingMillis(burst.ids));
  }

  /**
   * Ends the burst {@code previousId} and starts {@code id} in one step. The deferred edits of
   * {@code ids} stay deferred, so the keys after a caret movement act on the text that was shown.
   */
  public Status replaceBurst(String previousId, String id, Set<Id> ids) {
    removeBurst(previousId, End.DELETED);
    Status status = requestNodes(id, ids, -1);
    releaseEdits();
    return status;
  }

  /**
   * Ends the burst {@code id}, and merges the deferred edits that arrived before its latest edit.
   * Its version is then the latest, which a conflict shows unless only another changed a number.
   * Call {@link #replaceBurst} next, which keeps the other edits deferred.
   */
  public void mergeEarlierEdits(String id) {
    Burst burst = bursts.get(id);
    if (burst != null) {
      removeBurst(id, End.DELETED);
      publishFinishedWords();
      updateHeldIds();
      runMerge(() -> deferredEdits.mergeReadyEdits(burst.earlierGroupCount));
    }
  }

  /**
   * Call it before an edit of the burst {@code id}, which is never refused, changes {@code ids}.
   */
  public void beginEdit(String id, Set<Id> ids, boolean isWordUnfinished) {
    if (endsById.get(id) == End.DELETED) {
      return;
    }
    Burst burst = openBurst(id);
    burst.inputNanos = scheduler.getNanoTime();
    burst.earlierGroupCount = deferredEdits.getGroupCount();
    burst.hasUnfinishedWord |= isWordUnfinished;
    if (burst.ids.addAll(ids) || !burst.isGranted) {
      burst.isGranted = true;
      updateHeldIds();
    }
  }

  /** Call it once that edit is durable. A refused edit finishes no word. */
  public void finishEdit(String id, Set<Id> createdIds, boolean isWordUnfinished) {
    Burst burst = bursts.get(id);
    if (burst != null) {
      burst.hasUnfinishedWord = isWordUnfinished;
      if (burst.ids.addAll(createdIds)) {
        updateHeldIds();
      }
      publishFinishedWords();
    }
  }

  public void endBurst(String id) {
    removeBurst(id, End.DELETED);
    releaseEdits();
  }

  /**
   * Completes at the next moment at which the document has no unfinished word. Its dependents run
   * before the next key, so they can capture a state for others.
   */
  public CompletableFuture<Void> awaitFinishedWords() {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    wordWaiters.add(finished);
    publishFinishedWords();
    return finished;
  }

  /** As {@link #awaitFinishedWords}, but waits only as long as a pause takes to finish a word. */
  public CompletableFuture<Void> awaitLastWords() {
    CompletableFuture<Void> finished = awaitFinishedWords();
    if (!finished.isDone()) {
      scheduler.schedule(
          () -> finished.complete(null),
          TimeUnit.NANOSECONDS.toMillis(LEASE_NANOS) + 2 * CHECK_INTERVAL_MILLIS);
    }
    return finished;
  }

  /** Merges the deferred edits. An unfinished word stays unsent until the next start. */
  void close() {
    bursts.values().forEach(burst -> burst.ids.clear());
    releaseEdits();
  }

  void publishLocalEdit(Edit edit) {
    withholder.accept(edit);
    if (!isWithholding) {
      isWithholding = true;
      withholdingStartNanos = scheduler.getNanoTime();
    }
    publishFinishedWords();
  }

  private Burst openBurst(String id) {
    scheduleCheck();
    return bursts.computeIfAbsent(id, _ -> new Burst(scheduler.getNanoTime()));
  }

  private void removeBurst(String id, End end) {
    bursts.remove(id);
    endsById.putLast(id, end);
    if (endsById.size() > MAX_ENDED_COUNT) {
      endsById.pollFirstEntry();
    }
  }

  private boolean isBlocked(Burst burst) {
    boolean isEarlier = true;
    for (Burst other : bursts.values()) {
      isEarlier &= other != burst;
      if (((isEarlier || other.isGranted) && other.overlaps(burst))
          || (other.isGranted && delaysDueEdit(other, burst))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether both would delay one due edit, which moves only in a pause that they have in common.
   */
  private boolean delaysDueEdit(Burst granted, Burst requested) {
    return (granted.hasUnfinishedWord && isPublicationDue())
        || (deferredEdits.findWaitingMillis(granted.ids) >= DUE_MILLIS
            && deferredEdits.findWaitingMillis(requested.ids) >= DUE_MILLIS);
  }

  private boolean isPublicationDue() {
    return getWithholdingMillis() >= DUE_MILLIS;
  }

  private long getWithholdingMillis() {
    return isWithholding
        ? TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - withholdingStartNanos)
        : 0;
  }

  private Set<Id> updateHeldIds() {
    Set<Id> heldIds = new HashSet<>();
    for (Burst burst : bursts.values()) {
      if (burst.isGranted) {
        heldIds.addAll(burst.ids);
      }
    }
    deferredEdits.setHeldIds(heldIds);
    return heldIds;
  }

  /** All editors share one site, whose edits are published in order. */
  private void publishFinishedWords() {
    if (getWithholdingMillis() <= MAX_DELAY_MILLIS
        && bursts.values().stream().anyMatch(burst -> burst.hasUnfinishedWord)) {
      return;
    }
    if (isWithholding) {
      isWithholding = false;
      publisher.run();
    }
    while (!wordWaiters.isEmpty()) {
      wordWaiters.removeFirst().complete(null);
    }
  }

  private void releaseEdits() {
    publishFinishedWords();
    boolean isOverdue = deferredEdits.findWaitingMillis(updateHeldIds()) > MAX_DELAY_MILLIS;
    runMerge(isOverdue ? deferredEdits::mergeAllEdits : deferredEdits::mergeReadyEdits);
  }

  private void runMerge(Runnable merge) {
    try {
      merge.run();
    } catch (StorageException | ArchiveUnavailableException e) {
      // The next check repeats the merge, and replication pauses at its next edit.
      listener.onTrace("cannot store deferred edits: " + e.getMessage());
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.schedule(this::checkTimeouts, CHECK_INTERVAL_MILLIS);
    }
  }

  private void checkTimeouts() {
    isCheckScheduled = false;
    if (!bursts.isEmpty() || !deferredEdits.isEmpty()) {
      scheduleCheck();
      new LinkedHashMap<>(bursts)
          .forEach(
              (id, burst) -> {
                if (scheduler.getNanoTime() - burst.inputNanos > LEASE_NANOS) {
                  removeBurst(id, End.EXPIRED);
                }
              });
      releaseEdits();
    }
  }
}
