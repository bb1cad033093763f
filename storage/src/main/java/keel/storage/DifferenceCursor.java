package keel.storage;

import java.util.concurrent.CompletableFuture;
import keel.core.Difference;
import org.jspecify.annotations.Nullable;

/** What another peer lacks, in causal order. Holds no resource, so it needs no closing. */
public interface DifferenceCursor {
  /**
   * Reads the next step on a worker, and yields null at the end. A composition may cover more than
   * was requested. Call it on the owner thread, and only after the previous call has completed.
   */
  CompletableFuture<@Nullable Difference> readNext();
}
