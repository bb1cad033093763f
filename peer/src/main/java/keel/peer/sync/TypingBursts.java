package keel.peer.sync;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.replication.ReplicationListener;
import keel.replication.Scheduler;
import keel.replication.engine.Replicator;
import keel.storage.StorageException;

/**
 * The bursts of typing in this peer's editors. A burst <i>holds</i> the nodes in which it types:
 * remote edits of them are deferred, and other bursts are not granted them. While a burst has an
 * unfinished word, local edits are withheld from other peers. The editor decides when a word or a
 * burst ends; the timeouts here cover one that has crashed. See journal/typing-bursts.md. Owner
 * thread only.
 */
public final class TypingBursts {
  /** A burst ends this long after its latest request. It exceeds the pause that ends a word. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(7);

  /** No edit is deferred or withheld for longer, whatever the editors request. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  /**
   * What an editor learns of its burst.
   *
   * @param isGranted whether the burst holds its nodes
   * @param isContended whether another burst waits for one of them
   * @param waitingMillis the age of the first remote edit that it defers, or -1
   */
  public record Status(boolean isGranted, boolean isContended, long waitingMillis) {}

  private static final class Burst {
    final Set<Id> ids = new HashSet<>();
    boolean isGranted;
    boolean hasUnfinishedWord;
    long renewalNanos;

    boolean overlaps(Burst other) {
      return other != this && !Collections.disjoint(ids, other.ids);
    }
  }

  private final Replicator replicator;
  private final DeferredEdits deferredEdits;
  private final Scheduler scheduler;
  private final ReplicationListener listener;

  /** In the order of their first requests, which is the order of granting. */
  private final Map<String, Burst> bursts = new LinkedHashMap<>();

  private boolean isCheckScheduled;
  private boolean isWithholding;
  private long withholdingStartNanos;

  TypingBursts(
      Replicator replicator,
      DeferredEdits deferredEdits,
      Scheduler scheduler,
      ReplicationListener listener) {
    this.replicator = replicator;
    this.deferredEdits = deferredEdits;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  /** Starts or renews the burst {@code id}, which holds {@code ids} once no earlier one does. */
  public Status requestNodes(String id, Set<Id> ids) {
    Burst burst = renewBurst(id);
    burst.ids.addAll(ids);
    burst.isGranted = burst.isGranted || !isBlocked(burst);
    updateHeldIds();
    return new Status(
        burst.isGranted,
        bursts.values().stream().anyMatch(other -> !other.isGranted && other.overlaps(burst)),
        deferredEdits.findWaitingMillis(burst.ids));
  }

  /**
   * Call it before an edit of the burst {@code id}, which is never refused, changes {@code ids}.
   */
  public void beginEdit(String id, Set<Id> ids, boolean isWordUnfinished) {
    Burst burst = renewBurst(id);
    burst.hasUnfinishedWord |= isWordUnfinished;
    if (burst.ids.addAll(ids) || !burst.isGranted) {
      burst.isGranted = true;
      updateHeldIds();
    }
  }

  /** Call it once that edit is durable or refused. */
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
    bursts.remove(id);
    releaseEdits();
  }

  void endAllBursts() {
    bursts.clear();
    releaseEdits();
  }

  void publishLocalEdit(Edit edit) {
    replicator.withholdLocalEdit(edit);
    if (!isWithholding) {
      isWithholding = true;
      withholdingStartNanos = scheduler.getNanoTime();
    }
    publishFinishedWords();
  }

  private Burst renewBurst(String id) {
    Burst burst = bursts.computeIfAbsent(id, _ -> new Burst());
    burst.renewalNanos = scheduler.getNanoTime();
    scheduleCheck();
    return burst;
  }

  private boolean isBlocked(Burst burst) {
    boolean isEarlier = true;
    for (Burst other : bursts.values()) {
      isEarlier &= other != burst;
      if ((isEarlier || other.isGranted) && other.overlaps(burst)) {
        return true;
      }
    }
    return false;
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
    long delayMillis =
        TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - withholdingStartNanos);
    if (isWithholding
        && (delayMillis > MAX_DELAY_MILLIS
            || bursts.values().stream().noneMatch(burst -> burst.hasUnfinishedWord))) {
      isWithholding = false;
      replicator.publishWithheldEdits();
    }
  }

  private void releaseEdits() {
    publishFinishedWords();
    try {
      if (deferredEdits.findWaitingMillis(updateHeldIds()) > MAX_DELAY_MILLIS) {
        deferredEdits.mergeAllEdits();
      }
      deferredEdits.mergeReadyEdits();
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
      bursts.values().removeIf(burst -> scheduler.getNanoTime() - burst.renewalNanos > LEASE_NANOS);
      releaseEdits();
    }
  }
}
