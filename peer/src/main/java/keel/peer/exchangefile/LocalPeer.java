package keel.peer.exchangefile;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.peer.access.AccessControl;
import keel.peer.blob.BlobService;
import keel.peer.sync.TypingBursts;
import keel.replication.engine.Replicator;
import keel.storage.Replica;

/**
 * The parts of a running peer. They belong to {@code eventLoop}, so a worker uses them through this
 * record's methods.
 */
public record LocalPeer(
    Replica replica,
    Replicator replicator,
    TypingBursts bursts,
    AccessControl access,
    BlobService blobs,
    Executor eventLoop) {
  /** Runs {@code task} on the event loop, and blocks until it has a result. */
  <T> T callTask(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        });
    return result.join();
  }

  /** Starts {@code task} on the event loop, and blocks until its future completes. */
  <T> T awaitTask(Callable<CompletableFuture<T>> task) {
    return callTask(task).join();
  }
}
