package keel.peer.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.document.Document;
import keel.replication.Replica.DifferenceReader;
import keel.replication.Scheduler;

/**
 * The remote edits that replication has accepted and relayed, but that the document lacks because
 * one of them changes a held node. Edits name no dependencies, so they are merged in their order of
 * arrival. They are not durable, and so are not confirmed. Owner thread only.
 */
final class DeferredEdits {
  /** Bounds the memory, and the time of the merge on the event loop. */
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** Bounds the age that an edit has on arrival, which depends on another device's clock. */
  private static final long MAX_INITIAL_AGE_MILLIS = 6000;

  /** Edits that arrived together. They end with a finished word, and a part of them may not. */
  private record Group(
      List<Edit> edits,
      Set<Id> nodes,
      long number,
      long originNanos,
      List<CompletableFuture<Void>> waiters) {
    boolean changesAny(Set<Id> ids) {
      return ids.stream().anyMatch(nodes::contains);
    }

    long countBytes() {
      return edits.stream().mapToLong(edit -> edit.bytes().length).sum();
    }
  }

  private final Consumer<List<Edit>> merger;
  private final Scheduler scheduler;
  private final ArrayDeque<Group> groups = new ArrayDeque<>();
  private Set<Id> heldIds = Set.of();
  private long byteCount;
  private long groupCount;

  /** {@code merger} behaves as {@link keel.storage.Replica#appendRemoteEdits}. */
  DeferredEdits(Consumer<List<Edit>> merger, Scheduler scheduler) {
    this.merger = merger;
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  int countEdits() {
    return groups.stream().mapToInt(group -> group.edits.size()).sum();
  }

  void setHeldIds(Set<Id> heldIds) {
    this.heldIds = heldIds;
  }

  /** Merges or defers {@code edits}. After an exception, none of them is deferred. */
  void addEdits(List<Edit> edits) {
    if (byteCount > MAX_BYTE_COUNT) {
      mergeAllEdits();
    }
    mergeReadyEdits();
    if (heldIds.isEmpty()) {
      merger.accept(edits);
      return;
    }
    Group group = createGroup(edits);
    if (groups.isEmpty() && isReady(group)) {
      merger.accept(edits);
    } else {
      groups.add(group);
      byteCount += group.countBytes();
    }
  }

  /** Merges the groups before the first that changes a held node. */
  void mergeReadyEdits() {
    mergeReadyEdits(groupCount);
  }

  /** Merges those of them that had arrived when {@link #getGroupCount} returned {@code count}. */
  void mergeReadyEdits(long count) {
    mergeGroups(
        groups.stream().takeWhile(group -> group.number < count && isReady(group)).toList());
  }

  /** Returns the number of groups that have arrived during a hold. */
  long getGroupCount() {
    return groupCount;
  }

  void mergeAllEdits() {
    mergeGroups(List.copyOf(groups));
  }

  /** Completes once the edits that are deferred now are merged, and fails if a merge fails. */
  CompletableFuture<Void> awaitMerge() {
    CompletableFuture<Void> merged = new CompletableFuture<>();
    if (groups.isEmpty()) {
      merged.complete(null);
    } else {
      groups.getLast().waiters.add(merged);
    }
    return merged;
  }

  /**
   * Returns the age of the oldest edit that a hold of {@code ids} delays, or -1 if there is none.
   */
  long findWaitingMillis(Set<Id> ids) {
    long nowNanos = scheduler.getNanoTime();
    return groups.stream()
        .dropWhile(group -> !group.changesAny(ids))
        .mapToLong(group -> TimeUnit.NANOSECONDS.toMillis(nowNanos - group.originNanos))
        .max()
        .orElse(-1);
  }

  /** Returns a reader of {@code stored}, and then of the deferred edits in {@code range}. */
  DifferenceReader extendReader(DifferenceReader stored, EditRange range) {
    List<Edit> edits =
        groups.stream()
            .flatMap(group -> group.edits.stream())
            .filter(edit -> range.to().contains(edit.getId()))
            .filter(edit -> !range.from().contains(edit.getId()))
            .toList();
    if (edits.isEmpty()) {
      return stored;
    }
    AtomicBoolean isAtEnd = new AtomicBoolean();
    return () ->
        isAtEnd.get()
            ? CompletableFuture.completedFuture(null)
            : stored
                .readNext()
                .thenApply(
                    difference -> {
                      isAtEnd.set(difference == null);
                      return difference == null ? new Difference.Edits(edits) : difference;
                    });
  }

  private boolean isReady(Group group) {
    return !group.changesAny(heldIds);
  }

  private Group createGroup(List<Edit> edits) {
    Set<Id> nodes = new HashSet<>();
    long ageMillis = 0;
    for (Edit edit : edits) {
      nodes.addAll(Document.listEditedNodes(edit));
      ageMillis =
          Math.clamp(
              scheduler.getWallClockMillis() - edit.wallClockMillis(),
              ageMillis,
              MAX_INITIAL_AGE_MILLIS);
    }
    long originNanos = scheduler.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    return new Group(List.copyOf(edits), nodes, groupCount++, originNanos, new ArrayList<>());
  }

  /** After an exception the {@code first} groups stay deferred. Invalid edits are dropped. */
  private void mergeGroups(List<Group> first) {
    if (first.isEmpty()) {
      return;
    }
    List<Edit> edits = first.stream().flatMap(group -> group.edits.stream()).toList();
    try {
      mergeBatch(edits);
    } catch (RuntimeException e) {
      groups.forEach(group -> group.waiters.forEach(waiter -> waiter.completeExceptionally(e)));
      throw e;
    }
    first.forEach(_ -> byteCount -= groups.remove().countBytes());
    first.forEach(group -> group.waiters.forEach(waiter -> waiter.complete(null)));
  }

  private void mergeBatch(List<Edit> edits) {
    try {
      merger.accept(edits);
    } catch (MalformedDataException e) {
      mergeValidEdits(edits);
    }
  }

  private void mergeValidEdits(List<Edit> edits) {
    for (Edit edit : edits) {
      try {
        merger.accept(List.of(edit));
      } catch (MalformedDataException e) {
        System.getLogger("keel.peer")
            .log(System.Logger.Level.WARNING, "dropped invalid " + edit + ": " + e.getMessage());
      }
    }
  }
}
