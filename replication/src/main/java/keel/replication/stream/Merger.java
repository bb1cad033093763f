package keel.replication.stream;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keel.core.ArchiveUnavailableException;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Timer;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Merges streamed edits and downloaded differences into the replica, and publishes them to the
 * streams in the order merged. Work happens in <i>rounds</i>, which end with the writes that are
 * due, and between which local saves are served.
 */
public final class Merger {
  private static final long ROUND_NANOS = 1_000_000;

  /**
   * A round that had to wait may take half as long as it waited, up to this time. Otherwise slow
   * saves would starve it, and each save of a text would merge ever more concurrent edits.
   */
  private static final long MAX_ROUND_NANOS = 100_000_000;

  /** Downloaded edits are merged in groups of about this size, so that a round can end. */
  private static final int GROUP_BYTES = 32 << 10;

  /** So many edits at once are no live traffic, which has about 25 in a message. */
  private static final int BULK_EDIT_COUNT = 128;

  /** Forwarded compositions use no credit, so they are dropped behind this many queued edits. */
  private static final int MAX_FORWARDED_EDIT_COUNT = 1 << 21;

  /** A merge that cannot be stored is retried after this many times its duration, up to 2 s. */
  private static final int RETRY_DELAY_FACTOR = 4;

  public final MergeQueue queue;

  private final Context context;
  private final Streams streams;
  private final Runnable afterRound;
  private final Runnable onQueueCleared;
  private final Timer timer;

  private long pausedUntilMillis;

  /** The calls of {@link #suspendMerges} that have not ended. */
  private int suspensionCount;

  private boolean isForwarding;

  /** Whether the latest background merge could not be stored. One entry at a time is then tried. */
  private boolean isRetrying;

  /** Whether a round is requested as soon as possible, and since when. */
  private boolean isRoundDue;

  private long dueNanos;

  /** The stream at which the last round ran out of time, so that none starves. */
  private int firstInboxIndex;

  /** {@code onQueueCleared} must cancel the downloads, which may depend on dropped differences. */
  public Merger(Context context, Streams streams, Runnable afterRound, Runnable onQueueCleared) {
    this.onQueueCleared = onQueueCleared;
    this.context = context;
    this.streams = streams;
    this.queue = streams.queue;
    this.afterRound = afterRound;
    this.timer = new Timer(context, this::runRound);
  }

  /** Requests a round at {@code millis}; 0 means as soon as possible. */
  public void scheduleRound(long millis) {
    if (millis == 0 && !isRoundDue) {
      isRoundDue = true;
      dueNanos = context.scheduler.getNanoTime();
    }
    timer.scheduleAt(millis);
  }

  public void publishWithheldEdits() {
    streams.publishWithheldEdits();
    scheduleRound(0);
  }

  /** Publishes what the replica has gained other than by edits, and ends a pause. */
  public void resume() {
    streams.publishVersion();
    pausedUntilMillis = 0;
    scheduleRound(0);
  }

  /**
   * Queues a difference whose causal predecessors are merged or queued.
   *
   * @param bounds for some sites, a counter above which {@code difference} depends on no edit
   * @return completes once it has left the queue
   */
  public CompletableFuture<Void> enqueueDifference(
      @Nullable Connection source, Difference difference, Counters bounds) {
    scheduleRound(0);
    if (difference instanceof Difference.Composition composition
        && composition.editCount() > 0
        && Counters.copyOf(composition.range().to())
            .isCoveredBy(context.version, queue.getVersion())) {
      return CompletableFuture.completedFuture(null); // It was forwarded during its download.
    }
    return queue.addEntry(difference, bounds, source).removal;
  }

  /**
   * As {@link #enqueueDifference}, for a user who waits. The result fails as soon as the replica
   * cannot store a queued difference, although the merge is still retried.
   */
  public CompletableFuture<Void> importDifference(Difference difference) {
    scheduleRound(0);
    MergeQueue.Entry entry = queue.addEntry(difference, new Counters(), null);
    var _ = entry.firstFailure.thenAccept(entry.removal::completeExceptionally);
    return entry.removal;
  }

  /**
   * Starts no merge until {@code end} completes. The result completes, on any thread, once the
   * merges that have started have ended. Senders meanwhile wait for credit.
   */
  public CompletableFuture<Void> suspendMerges(CompletableFuture<?> end) {
    suspensionCount++;
    context.awaitResult(end, _ -> endSuspension(), _ -> endSuspension());
    return CompletableFuture.allOf(
        queue.entries.stream()
            .map(entry -> entry.merge)
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void endSuspension() {
    suspensionCount--;
    scheduleRound(0);
  }

  private boolean mayMerge() {
    return suspensionCount == 0 && !isPaused();
  }

  /** Returns whether differences wait, or the replica has refused edits. */
  public boolean hasBacklog() {
    return !queue.entries.isEmpty() || isPaused();
  }

  /** Returns whether the replica has just refused edits. */
  public boolean isPaused() {
    return context.getMillis() < pausedUntilMillis;
  }

  private void runRound() {
    long startNanos = context.scheduler.getNanoTime();
    long waitNanos = isRoundDue ? startNanos - dueNanos : 0;
    long deadlineNanos = startNanos + Math.clamp(waitNanos / 2, ROUND_NANOS, MAX_ROUND_NANOS);
    isRoundDue = false;
    streams.publishLeakedEdits(queue.getVersion());
    repeatUntil(deadlineNanos, () -> mergeNextItems(deadlineNanos));
    for (Inbox inbox : streams.listInboxes()) {
      if (!isPaused()) {
        inbox.removeForwardedIf(forwarded -> tryEnqueue(inbox.connection, forwarded));
      }
    }
    streams.publishLeakedEdits(queue.getVersion());
    streams.forwardCompositions(queue);
    if (repeatUntil(deadlineNanos, this::mergeQueued)) {
      scheduleRound(0); // It may have covered a marker.
    }
    if (isPaused()) {
      scheduleRound(pausedUntilMillis);
    }
    scheduleRound(streams.writeDueStreams(isForwarding));
    isForwarding = false;
    afterRound.run();
  }

  /** Runs {@code step} at least once, and returns whether it has made progress. */
  private boolean repeatUntil(long deadlineNanos, BooleanSupplier step) {
    boolean hasProgress = false;
    while (step.getAsBoolean()) {
      hasProgress = true;
      if (context.scheduler.getNanoTime() - deadlineNanos >= 0) {
        scheduleRound(0);
        break;
      }
    }
    return hasProgress;
  }

  /**
   * Merges the first item of each stream, until {@code deadlineNanos}; returns whether there was
   * any.
   */
  private boolean mergeNextItems(long deadlineNanos) {
    boolean hasProgress = false;
    List<Inbox> inboxes = streams.listInboxes();
    for (int count = 0; count < inboxes.size(); count++) {
      int index = (firstInboxIndex + count) % inboxes.size();
      if (hasProgress && context.scheduler.getNanoTime() - deadlineNanos >= 0) {
        firstInboxIndex = index;
        break;
      }
      Inbox inbox = inboxes.get(index);
      StreamItem item = inbox.peekItem();
      if (item != null && mayMerge() && !inbox.connection.isClosed()) {
        hasProgress = true;
        try {
          if (mergeItem(inbox.connection, item)) {
            inbox.consumeItem();
          }
        } catch (RuntimeException e) {
          handleFailure(inbox.connection, e);
        }
      }
    }
    return hasProgress;
  }

  /** Returns whether nothing of {@code item} remains. */
  private boolean mergeItem(Connection source, StreamItem item) {
    if (item instanceof StreamItem.Edits(List<Edit> edits)) {
      isForwarding |= source.isParent;
      return mergeGroup(edits);
    }
    if (item instanceof StreamItem.Forwarded forwarded) {
      var _ = tryEnqueue(source, forwarded);
    }
    return true;
  }

  /** Returns false if a predecessor of {@code forwarded} is neither merged nor queued. */
  private boolean tryEnqueue(Connection source, StreamItem.Forwarded forwarded) {
    Version[] held = {context.version, queue.getVersion()};
    if (!forwarded.predecessors().isCoveredBy(held)
        || queue.getEditCount() >= MAX_FORWARDED_EDIT_COUNT) {
      return false;
    }
    EditRange range = forwarded.composition().range();
    long lackingIdCount = EditRanges.countIds(EditRanges.subtract(range.to(), held));
    if (MergeQueue.isWorthForwarding(forwarded.composition(), lackingIdCount)
        && !(queue.isSaturated() && MergeQueue.isSmall(forwarded.composition(), lackingIdCount))) {
      context.trace("is forwarded a composition by", source);
      var _ = queue.addEntry(forwarded.composition(), forwarded.bounds(), null);
    }
    return true;
  }

  /** Works on the first entry of the queue; returns false if that waits for the replica. */
  private boolean mergeQueued() {
    if (!mayMerge() || queue.entries.isEmpty()) {
      return false;
    }
    if (queue.getEditCount() >= BULK_EDIT_COUNT) {
      context.listener.onBulkMerge();
    }
    startBackgroundMerges();
    MergeQueue.Entry first = queue.entries.element();
    if (first.merge != null && !first.merge.isDone()) {
      return false;
    }
    isForwarding = true;
    try {
      if (first.merge != null) {
        first.merge.join();
        isRetrying = false;
        context.trace("has merged it");
        if (!first.end.isCoveredBy(context.version)) {
          streams.publishVersion(); // It visits every site, so a batch does it once.
        }
        queue.removeFirstEntry();
      } else if (mergeGroup(((Difference.Edits) first.difference).edits())) {
        queue.removeFirstEntry();
      }
    } catch (RuntimeException e) {
      failQueued(first, Context.unwrapFailure(e));
    }
    return true;
  }

  /** Passes the compositions and large edits at the start of the queue to the replica. */
  private void startBackgroundMerges() {
    for (MergeQueue.Entry entry : queue.entries) {
      if (entry.merge == null) {
        if (entry.difference instanceof Difference.Edits(List<Edit> edits)
            && (edits.size() != 1 || edits.getFirst().bytes().length <= GROUP_BYTES)) {
          return;
        }
        entry.startMillis = context.getMillis();
        entry.merge = startMerge(entry);
        context.awaitResult(entry.merge, _ -> scheduleRound(0), _ -> scheduleRound(0));
      }
      if (isRetrying) {
        return;
      }
      if (entry.merge.isDone()) {
        return; // It has failed, or has used up this round.
      }
    }
  }

  private CompletableFuture<Void> startMerge(MergeQueue.Entry entry) {
    if (entry.end.isCoveredBy(context.version)) {
      return CompletableFuture.completedFuture(null);
    }
    context.trace("merges a composition of edits:", entry.difference.editCount());
    context.trace("lacked its ids:", entry.idCount);
    try {
      return switch (entry.difference) {
        case Difference.Composition composition ->
            context.replica.mergeComposition(composition, context.version);
        case Difference.Edits(List<Edit> edits) -> context.replica.mergeLargeEdit(edits.getFirst());
      };
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The merges behind {@code failed} fail too. If it is refused, all entries are dropped. */
  private void failQueued(MergeQueue.Entry failed, Throwable failure) {
    handleFailure(failed.source, failure);
    long spentMillis = failed.merge == null ? 0 : context.getMillis() - failed.startMillis;
    queue.entries.forEach(entry -> entry.merge = null);
    if (failure instanceof MalformedDataException) {
      while (!queue.entries.isEmpty()) {
        queue.removeFirstEntry();
      }
      onQueueCleared.run();
    } else if (!(failure instanceof ArchiveUnavailableException)) {
      isRetrying = true;
      pausedUntilMillis =
          context.getMillis()
              + Math.clamp(
                  RETRY_DELAY_FACTOR * spentMillis, Tuning.RETRY_MILLIS, Tuning.FALLBACK_MILLIS);
      List.copyOf(queue.entries).forEach(entry -> entry.firstFailure.complete(failure));
    }
  }

  /** Merges the first group of the edits that are not held; returns whether no more remain. */
  private boolean mergeGroup(List<Edit> edits) {
    List<Edit> group = new ArrayList<>();
    Counters reached = new Counters();
    Iterator<Edit> remaining = edits.iterator();
    for (long byteCount = 0; byteCount < GROUP_BYTES && remaining.hasNext(); ) {
      Edit edit = remaining.next();
      int held = Math.max(reached.getCounter(edit.site()), context.version.getCounter(edit.site()));
      if (edit.lastCounter() > held) {
        if (edit.firstCounter() != held + 1) {
          throw new MalformedDataException(edit + " does not follow the held counter " + held);
        }
        group.add(edit);
        reached.setCounter(edit.site(), edit.lastCounter());
        byteCount += edit.bytes().length;
      }
    }
    if (!group.isEmpty()) {
      if (group.size() >= BULK_EDIT_COUNT) {
        context.listener.onBulkMerge();
      }
      context.replica.mergeEdits(group);
      streams.publishEdits(group);
    }
    return !remaining.hasNext();
  }

  private void handleFailure(@Nullable Connection source, Throwable failure) {
    streams.publishVersion(); // A prefix may have taken effect.
    if (failure instanceof MalformedDataException) {
      if (source != null) {
        source.fail("invalid edit: " + failure.getMessage());
      }
      return;
    }
    if (!(failure instanceof ArchiveUnavailableException)) {
      context.reportWarning("cannot store remote edits, and will retry: " + failure);
    }
    pausedUntilMillis = context.getMillis() + Tuning.RETRY_MILLIS;
  }
}
