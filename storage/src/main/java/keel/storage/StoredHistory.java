package keel.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.history.HistoryCheck;
import keel.core.revert.RevertPlanner;

/**
 * A snapshot with the stored edits that led to it. Created on the event loop, and used by one
 * worker.
 */
public record StoredHistory(DocumentSnapshot snapshot, StoredEdits edits) {
  /** The operations of a revert, and the edits that they revert at least in part. */
  public record RevertPlan(List<Operation> operations, List<Edit> edits) {}

  /** {@code isComplete} is false if a gap affects the node, so that it may have other versions. */
  public record NodeEdits(List<Edit> edits, boolean isComplete) {}

  public static StoredHistory open(Replica replica) {
    return new StoredHistory(replica.getDocument().createSnapshot(), replica.getStoredEdits());
  }

  /** Returns false if the history has a gap: edits that are not yet fetched, or lost. */
  public boolean isComplete() {
    return edits.hasEdits(FixedVersion.EMPTY, snapshot.getVersion());
  }

  /** The changes of a node that a gap affects have the kind {@code UNKNOWN}. */
  public ChangeHistory readChanges(Collection<Id> nodes) {
    return snapshot.readChangeHistory(nodes, edits.createEditReader(), !isComplete());
  }

  /**
   * Reports the edits of {@code sources} from which {@code node} is replayed: all of them if no gap
   * affects it, or else those after the last gap.
   */
  public void forEachEditOfNode(Id node, List<Id> sources, Consumer<Edit> consumer) {
    if (listReplayableNodes(List.of(node)).isEmpty()) {
      edits.forEachEditOfNodes(sources, consumer);
    } else {
      edits.forEachEditAcrossGaps(sources, consumer);
    }
  }

  /**
   * Returns the edits of {@code sources} from which the versions of {@code node} are replayed, in
   * causal order. If a gap affects it, they are those before the first gap, if they create it, or
   * else those after the last gap.
   */
  public NodeEdits readNodeEdits(Id node, List<Id> sources) {
    List<Edit> stored = new ArrayList<>();
    if (!listReplayableNodes(List.of(node)).isEmpty()) {
      edits.forEachEditAcrossGaps(sources, stored::add);
      return new NodeEdits(stored, true);
    }
    edits.forEachEditBeforeGaps(sources, stored::add);
    boolean hasCreation =
        stored.stream()
            .anyMatch(
                edit ->
                    edit.site() == node.site()
                        && edit.firstCounter() <= node.counter()
                        && node.counter() <= edit.lastCounter());
    if (!hasCreation) {
      stored.clear();
      edits.forEachEditOfNodes(sources, stored::add);
    }
    return new NodeEdits(stored, false);
  }

  /**
   * Returns the operations that revert what {@code reverted} changed in the subtree of {@code
   * root}.
   */
  public RevertPlan planRevert(List<Edit> reverted, Id root) {
    boolean isWhole = root.equals(snapshot.getRootId());
    RevertPlanner planner =
        isWhole ? snapshot.startRevert(reverted) : snapshot.startRevert(reverted, root);
    if (!planner.isComplete()) {
      List<Id> sources = planner.listSourceNodes();
      if (listReplayableNodes(sources).size() == sources.size()) {
        edits.forEachEditAcrossGaps(sources, planner::addEdit);
      } else {
        // The replay ends at the last reverted edit, so a later gap is irrelevant.
        edits.forEachEditBeforeGaps(sources, planner::addEdit);
      }
    }
    if (!planner.isComplete()) {
      throw createUnavailable("other edits of the same content, which the revert needs");
    }
    List<Edit> retained =
        isWhole
            ? reverted
            : reverted.stream().filter(planner.retainSubtree(snapshot.getNode(root).id())).toList();
    return new RevertPlan(planner.planOperations(), retained);
  }

  public static StorageException createUnavailable(String missingEdits) {
    return new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "this peer lacks " + missingEdits + "; retry after a peer that has them has connected");
  }

  private Collection<Id> listReplayableNodes(Collection<Id> nodes) {
    if (nodes.isEmpty() || isComplete()) {
      return nodes;
    }
    HistoryCheck check = snapshot.startHistoryCheck(nodes);
    edits.forEachEditAcrossGaps(check.listSourceNodes(), check::addEdit);
    return nodes.stream().filter(check::canReplay).toList();
  }
}
