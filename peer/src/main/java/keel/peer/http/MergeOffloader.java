package keel.peer.http;

import java.util.concurrent.CompletableFuture;
import keel.core.Id;

/** Merges a text on a worker, so that a step on the event loop finds the result. */
public interface MergeOffloader {
  /** Call it on the event loop. The result completes on any thread. */
  CompletableFuture<?> mergeText(Id node);

  /**
   * Merges no remote edit from the completion of the result until that of {@code end}. Call it on
   * the event loop.
   */
  CompletableFuture<?> suspendRemoteEdits(CompletableFuture<?> end);
}
