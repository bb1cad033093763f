package keel.peer.api.context;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.peer.http.MergeOffloader;
import keel.replication.engine.Replicator;
import keel.storage.Replica;

/** Runs at most one merge for each text, however many requests wait for it. */
public final class TextMergeQueue implements MergeOffloader {
  private final Replica replica;
  private final Replicator replicator;
  private final Executor worker;

  /** Owned by the event loop. */
  private final Map<Id, CompletableFuture<?>> mergesByNode = new HashMap<>();

  public TextMergeQueue(Replica replica, Replicator replicator, Executor worker) {
    this.replica = replica;
    this.replicator = replicator;
    this.worker = worker;
  }

  @Override
  public CompletableFuture<?> mergeText(Id node) {
    mergesByNode.values().removeIf(CompletableFuture::isDone);
    return mergesByNode.computeIfAbsent(node, this::startMerge);
  }

  @Override
  public CompletableFuture<?> suspendRemoteEdits(CompletableFuture<?> end) {
    return replicator.suspendMerges(end);
  }

  private CompletableFuture<?> startMerge(Id node) {
    DocumentSnapshot snapshot = replica.getDocument().createSnapshot();
    return CompletableFuture.runAsync(() -> snapshot.shareTextMerge(node), worker);
  }
}
