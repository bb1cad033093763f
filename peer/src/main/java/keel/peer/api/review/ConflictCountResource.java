package keel.peer.api.review;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.NetworkControl;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /conflicts/count}, which every open editor polls. Counting searches each node that has
 * changed, so it follows a {@link CountSchedule}. Meanwhile the reply is the previous count.
 * Without an editor it counts by itself, which keeps the stored index recent. Owned by the event
 * loop.
 */
final class ConflictCountResource implements Handler, NetworkControl.Listener {
  /** A longer count continues after the reply, unless that must be exact. */
  private static final int REPLY_TIMEOUT_MILLIS = 1000;

  /** A running count leaves its core to a catch-up within about this time. */
  private static final int POLL_INTERVAL_MILLIS = 100;

  private record Count(int value, long versionDigest, boolean isComplete) {}

  private final ApiContext context;
  private final CountSchedule schedule = new CountSchedule();
  private @Nullable Count latest;
  private int runningCount;

  ConflictCountResource(ApiContext context) {
    this.context = context;
    context.network().addListener(this);
  }

  @Override
  public void handleRequest(Exchange exchange) {
    if (isCurrent()) {
      exchange.sendJson(encodeCount(latest, false));
    } else if ("true".equals(exchange.getQueryParameter("exact"))) {
      exchange.sendJsonWhenDone(startCount(() -> false), this::encodeResult);
    } else if (runningCount == 0
        && schedule.isDue(isCatchingUp(), countWork(), System.nanoTime())) {
      CompletableFuture<@Nullable Count> reply = startSuspendableCount().copy();
      var _ =
          exchange
              .getEventLoop()
              .schedule(() -> reply.complete(null), REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      exchange.sendJsonWhenDone(reply, this::encodeResult);
    } else {
      exchange.sendJson(encodeCount(latest, true));
    }
  }

  @Override
  public void onMaintenance() {
    long work = countWork();
    schedule.recordSecond(isCatchingUp(), work);
    if (runningCount == 0
        && context.replica().hasMemoryArea()
        && schedule.isBackgroundCountDue(work, System.nanoTime())) {
      try {
        var _ = startSuspendableCount();
      } catch (RejectedExecutionException ignored) {
        // The next call tries again.
      }
    }
  }

  private CompletableFuture<@Nullable Count> startSuspendableCount() {
    schedule.recordStatus(isCatchingUp(), countWork());
    CompletableFuture<@Nullable Count> count = startCount(schedule::isSuspended);
    Future<?> polling =
        context
            .events()
            .getEventLoop()
            .scheduleWithFixedDelay(
                () -> schedule.recordStatus(isCatchingUp(), countWork()),
                POLL_INTERVAL_MILLIS,
                POLL_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    return count.whenComplete((_, _) -> polling.cancel(false));
  }

  /** The result is null if the count was cancelled. */
  private CompletableFuture<@Nullable Count> startCount(BooleanSupplier isCancelled) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    boolean isComplete = context.replica().hasMemoryArea();
    long startNanos = System.nanoTime();
    CompletableFuture<@Nullable Count> count =
        CompletableFuture.<@Nullable Count>supplyAsync(
            () -> countConflicts(snapshot, isComplete, isCancelled), context.requestWorker());
    runningCount++;
    return count.whenCompleteAsync(
        (result, failure) -> {
          runningCount--;
          latest = result != null ? result : latest;
          if (result != null || failure != null) {
            schedule.recordCount(startNanos, System.nanoTime());
          }
        },
        context.events().getEventLoop());
  }

  /** The memory area adds conflicts when it arrives, at the same version. */
  private boolean isCurrent() {
    return latest != null
        && latest.isComplete
        && latest.versionDigest == context.replica().getDocument().getVersion().getDigest();
  }

  private boolean isCatchingUp() {
    return context.network().getStatus().isCatchingUp();
  }

  private long countWork() {
    Document document = context.replica().getDocument();
    return document.header.conflicts.countPendingWork().orElse(document.getNodeCount());
  }

  private static @Nullable Count countConflicts(
      DocumentSnapshot snapshot, boolean isComplete, BooleanSupplier isCancelled) {
    try {
      return new Count(
          WorkScope.callCancellable(isCancelled, snapshot::countConflicts),
          snapshot.getVersion().getDigest(),
          isComplete);
    } catch (ReadCancelledException _) {
      return null;
    }
  }

  private JsonFields encodeResult(@Nullable Count result) {
    return result == null ? encodeCount(latest, true) : encodeCount(result, !result.isComplete);
  }

  private static JsonFields encodeCount(@Nullable Count count, boolean isStale) {
    return json -> {
      json.writeNumberField("count", count == null ? 0 : count.value);
      json.writeBooleanField("isStale", isStale);
    };
  }
}
