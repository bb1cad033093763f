package keel.storage.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Id;
import keel.core.KeyedRequest;
import keel.core.NodeView;
import keel.core.codec.LatestRequests;
import keel.core.document.Document;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.checkpoint.ReplyIndex;
import org.jspecify.annotations.Nullable;

/**
 * Restores the idempotency keys of this device's edits that come back from other peers, as they do
 * after a start from an old copy of the directory. A retry then gets the first reply. If the retry
 * came first and was applied again, an edit marks the two as a conflict. Used on the owner thread.
 */
final class ReturnedEdits implements ReplicaListener {
  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final ReplyIndex replies;

  private final RepetitionMarks marks;

  /** The own sites with a recent request. The keys of those in a history gap may be unknown. */
  private final Set<Long> recentSites = new HashSet<>();

  ReturnedEdits(
      DurableReplica replica,
      StorageEnvironment environment,
      ReplyIndex replies,
      RepetitionMarks marks) {
    this.marks = marks;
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
                var _ = marks.saveMarks();
              });
    }
  }

  @Override
  public void onDocumentReplaced() {
    examineLatestRequests();
  }

  /**
   * Without its key, a retry shows only by inserting what an edit in a history gap has inserted.
   */
  @Override
  public void onLocalEditApplied(Edit edit) {
    if (recentSites.isEmpty() || edit.getRequestHash() <= 0 || replica.hasHistory()) {
      return;
    }
    List<Id> created = Document.listCreatedNodes(edit);
    Id twin =
        created.isEmpty() ? null : findTwinInGap(replica.getDocument().getNode(created.getFirst()));
    if (twin != null) {
      marks.addTwin(twin, edit.getId());
    }
  }

  private @Nullable Id findTwinInGap(NodeView node) {
    Document document = replica.getDocument();
    List<EditRange> gaps =
        replica.listHistoryGaps().stream()
            .filter(
                gap ->
                    recentSites.stream()
                        .anyMatch(site -> gap.to().getCounter(site) > gap.from().getCounter(site)))
            .toList();
    if (gaps.isEmpty()
        || node.parent() == null
        || (node.text().isEmpty() && node.label().isEmpty())) {
      return null;
    }
    for (Id sibling : document.getChildren(node.parent())) {
      if (recentSites.contains(sibling.site())
          && gaps.stream()
              .anyMatch(gap -> gap.to().contains(sibling) && !gap.from().contains(sibling))
          && containsContent(document.getNode(sibling), node)
          && document.listLatestRequests().stream()
              .noneMatch(request -> request.created().contains(sibling))) {
        return sibling;
      }
    }
    return null;
  }

  /** Later edits may have added attributes and descendants to {@code earlier}. */
  private boolean containsContent(NodeView earlier, NodeView inserted) {
    if (!earlier.type().equals(inserted.type())
        || !earlier.label().equals(inserted.label())
        || !earlier.text().equals(inserted.text())
        || !earlier.attributes().entrySet().containsAll(inserted.attributes().entrySet())) {
      return false;
    }
    Document document = replica.getDocument();
    List<Id> children = document.getChildren(inserted.id());
    int matchCount = 0;
    for (Id candidate : document.getChildren(earlier.id())) {
      if (matchCount < children.size()
          && containsContent(
              document.getNode(candidate), document.getNode(children.get(matchCount)))) {
        matchCount++;
      }
    }
    return matchCount == children.size();
  }

  /** Examines the requests that came as part of the state. The maintenance saves their marks. */
  void examineLatestRequests() {
    for (KeyedRequest request : replica.getDocument().listLatestRequests()) {
      if (isRecentOwnEdit(request.edit().site(), request.wallClockMillis())) {
        recentSites.add(request.edit().site());
        Id answer = examineRequest(request.hash(), request.edit(), () -> request);
        if (answer != null) {
          marks.addPair(request, answer);
        }
      }
    }
  }

  /** Examines edits that the document holds, and returns whether one is of this device. */
  boolean examineEdits(List<Edit> edits) {
    boolean hasOwnEdit = false;
    for (Edit edit : edits) {
      if (edit.getRequestHash() > 0 && isRecentOwnEdit(edit.site(), edit.wallClockMillis())) {
        hasOwnEdit = true;
        Id answer =
            examineRequest(
                edit.getRequestHash(), edit.getId(), () -> LatestRequests.describeEdit(edit));
        if (answer != null) {
          marks.addPair(edit, answer);
        }
      }
    }
    return hasOwnEdit;
  }

  private boolean isRecentOwnEdit(long site, long wallClockMillis) {
    return replica.isOwnSite(site)
        && wallClockMillis >= environment.clock().millis() - ReplyIndex.RETENTION_MILLIS;
  }

  /** Adds the reply of {@code edit}, or returns the other held edit that answers its key. */
  private @Nullable Id examineRequest(long hash, Id edit, Supplier<KeyedRequest> request) {
    Checkpointer checkpointer = replica.getCheckpointer();
    Id answer;
    try {
      answer = replies.findEdit(hash, checkpointer.getCheckpoint().replyTables());
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.CORRUPT) {
        throw e;
      }
      return null; // The repair of the reply table examines every edit of this device again.
    }
    if (answer == null) {
      replies.addReplyOfRequest(request.get());
      checkpointer.addLogBytes(Long.BYTES);
      return null;
    }
    return !answer.equals(edit) && replica.getDocument().getVersion().contains(answer)
        ? answer
        : null;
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
                    ? marks.saveMarks().thenCompose(_ -> replica.writeCheckpoint())
                    : CompletableFuture.completedFuture(null));
  }

  /** Adds {@code reply} if the document holds its edit, and returns whether it does. */
  boolean addSalvagedReply(byte[] reply) {
    if (!replica.getDocument().getVersion().contains(ReplyIndex.decodeReceipt(reply).edit())) {
      return false;
    }
    replies.addUnlessAnswered(reply, replica.getCheckpointer().getCheckpoint().replyTables());
    replica.getCheckpointer().addLogBytes(reply.length);
    return true;
  }
}
