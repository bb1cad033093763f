package keel.peer.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import keel.core.Id;
import keel.core.MergeLimitException;
import keel.core.WorkScope;
import keel.core.document.Document;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a step on the event loop until workers have done its costly text merges. If a text keeps
 * changing meanwhile, remote edits wait for the step. Event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // After a failed merge, the step meets the failure.
final class RepeatableStep {
  /** Of one text, before and again during the suspension. The first may have begun earlier. */
  private static final int MAX_MERGE_COUNT = 2;

  private final Supplier<@Nullable MergeLimitException> step;
  private final MergeOffloader offloader;
  private final Executor eventLoop;
  private final List<Id> offloadedNodes = new ArrayList<>(0);

  /** Ends the suspension of remote edits; null before it. */
  private @Nullable CompletableFuture<Void> suspensionEnd;

  /** {@code step} returns null once it has ended. */
  RepeatableStep(
      Supplier<@Nullable MergeLimitException> step, MergeOffloader offloader, Executor eventLoop) {
    this.step = step;
    this.offloader = offloader;
    this.eventLoop = eventLoop;
  }

  void run() {
    CompletableFuture<?> preparation = null;
    try {
      MergeLimitException exceeded = WorkScope.callWithMergeLimit(Document.MERGE_WORK_LIMIT, step);
      if (exceeded != null) {
        preparation = prepareAttempt(exceeded.getNode());
        if (preparation == null) {
          WorkScope.callUnlimited(step);
        }
      }
    } finally {
      if (preparation != null) {
        preparation.whenCompleteAsync((_, _) -> run(), eventLoop);
      } else if (suspensionEnd != null) {
        suspensionEnd.complete(null);
      }
    }
  }

  /** Returns null if no worker can help, as the step merges a state that only its edit has. */
  private @Nullable CompletableFuture<?> prepareAttempt(@Nullable Id node) {
    if (node == null) {
      return null;
    }
    if (Collections.frequency(offloadedNodes, node) < MAX_MERGE_COUNT) {
      offloadedNodes.add(node);
      try {
        return offloader.mergeText(node);
      } catch (RuntimeException e) { // As a rejection by the worker.
        return CompletableFuture.failedFuture(e);
      }
    }
    if (suspensionEnd != null) {
      return null;
    }
    offloadedNodes.clear();
    suspensionEnd = new CompletableFuture<>();
    return offloader.suspendRemoteEdits(suspensionEnd);
  }
}
