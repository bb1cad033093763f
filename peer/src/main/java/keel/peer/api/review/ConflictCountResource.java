package keel.peer.api.review;

import java.util.concurrent.CompletableFuture;
import keel.core.document.DocumentSnapshot;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /conflicts/count}, which every open editor polls. Counting searches each node that has
 * changed, so it has a budget, and waits for the end of a catch-up. Meanwhile the reply is the
 * previous count. Owned by the event loop.
 */
final class ConflictCountResource implements Handler {
  /** The pause after counting, in multiples of its duration: it takes at most 5% of a core. */
  private static final int PAUSE_FACTOR = 20;

  private record Count(int value, long versionDigest, long nextCountNanos) {}

  private final ApiContext context;
  private @Nullable Count latest;
  private boolean isCounting;

  ConflictCountResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    boolean isExact = "true".equals(exchange.getQueryParameter("exact"));
    if (isCurrent() || !(isExact || isDue())) {
      exchange.sendJson(encodeCount(latest, !isCurrent()));
      return;
    }
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    CompletableFuture<Count> count =
        CompletableFuture.supplyAsync(() -> countConflicts(snapshot), context.requestWorker());
    isCounting = true;
    boolean isComplete = context.replica().hasMemoryArea();
    exchange.sendJsonWhenDone(
        count.whenCompleteAsync(
            (result, _) -> {
              isCounting = false;
              if (result != null) {
                // The memory area adds conflicts when it arrives, at the same version.
                latest = isComplete ? result : new Count(result.value, 0, result.nextCountNanos);
              }
            },
            exchange.getEventLoop()),
        result -> encodeCount(result, !isComplete));
  }

  private boolean isCurrent() {
    return latest != null
        && latest.versionDigest == context.replica().getDocument().getVersion().getDigest();
  }

  private boolean isDue() {
    return !isCounting
        && (latest == null || System.nanoTime() - latest.nextCountNanos >= 0)
        && !context.network().getStatus().isCatchingUp();
  }

  private static Count countConflicts(DocumentSnapshot snapshot) {
    long startNanos = System.nanoTime();
    int count = snapshot.countConflicts();
    long endNanos = System.nanoTime();
    return new Count(
        count,
        snapshot.getVersion().getDigest(),
        endNanos + PAUSE_FACTOR * (endNanos - startNanos));
  }

  private static JsonFields encodeCount(@Nullable Count count, boolean isStale) {
    return json -> {
      json.writeNumberField("count", count == null ? 0 : count.value);
      json.writeBooleanField("isStale", isStale);
    };
  }
}
