package keel.storage.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.Document;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.checkpoint.ReplyIndex;

/**
 * Restores the idempotency keys of this device's edits that come back from other peers, as they do
 * after a start from an old copy of the directory. A retry then gets the first reply. If the retry
 * came first and was applied again, an edit marks the two as a conflict. Used on the owner thread.
 */
final class ReturnedEdits implements ReplicaListener {
  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final ReplyIndex replies;

  /** The operations that have not been saved, by their idempotency key. */
  private final Map<String, Operation> unsavedMarks = new LinkedHashMap<>();

  ReturnedEdits(DurableReplica replica, StorageEnvironment environment, ReplyIndex replies) {
    this.replica = replica;
    this.environment = environment;
    this.replies = replies;
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    if (!isLocal && examineEdits(edits)) {
      environment
          .owner()
          .execute(
              () -> {
                var _ = saveMarks();
              });
    }
  }

  /** Examines edits that the document holds, and returns whether one is of this device. */
  boolean examineEdits(List<Edit> edits) {
    Checkpointer checkpointer = replica.getCheckpointer();
    long minMillis = environment.clock().millis() - ReplyIndex.RETENTION_MILLIS;
    boolean hasOwnEdit = false;
    for (Edit edit : edits) {
      if (edit.getRequestHash() <= 0
          || edit.wallClockMillis() < minMillis
          || !replica.getDocument().isSiteOfDevice(edit.site(), replica.getManifest().deviceId())) {
        continue;
      }
      hasOwnEdit = true;
      Id answer =
          replies.findEdit(edit.getRequestHash(), checkpointer.getCheckpoint().replyTables());
      if (answer == null) {
        replies.addReplyOfEdit(edit);
        checkpointer.addLogBytes(Long.BYTES);
      } else if (!answer.equals(edit.getId())
          && replica.getDocument().getVersion().contains(answer)) {
        Id node =
            Stream.concat(
                    Document.listCreatedNodes(edit).stream(),
                    Document.listEditedNodes(edit).stream())
                .findFirst()
                .orElseGet(replica.getDocument()::getRootId);
        // No header can hold a line feed, so no client's key is the same.
        unsavedMarks.put(
            "\nrepeated " + edit.getId(), new Operation.MarkRepetition(node, edit.getId(), answer));
      }
    }
    return hasOwnEdit;
  }

  /**
   * As {@link #examineEdits} for fetched history, which no start replays. The future completes once
   * the outcome is durable.
   */
  CompletableFuture<Void> examineHistory(List<Edit> edits) {
    return CompletableFuture.completedFuture(edits)
        .thenApply(this::examineEdits)
        .thenCompose(
            hasOwnEdit ->
                hasOwnEdit
                    ? saveMarks().thenCompose(_ -> replica.writeCheckpoint())
                    : CompletableFuture.completedFuture(null));
  }

  /** Saves the marks, each once. The next call repeats those that fail. */
  CompletableFuture<Void> saveMarks() {
    List<CompletableFuture<?>> saves = new ArrayList<>();
    new LinkedHashMap<>(unsavedMarks)
        .forEach(
            (key, mark) ->
                saves.add(
                    replica
                        .submitEdit("", List.of(mark), key)
                        .thenRun(() -> unsavedMarks.remove(key))));
    return CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new));
  }
}
