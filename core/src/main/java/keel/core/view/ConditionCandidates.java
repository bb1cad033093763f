package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.ConditionConflicts;
import keel.core.conflict.ConditionRecords;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;

/**
 * Finds the nodes to which the change of an ancestor may have given a conflict of conditions. A
 * search records no read of ancestors for that, or each change of a chapter would repeat the
 * searches of all its nodes, also in a manual without conditions.
 */
final class ConditionCandidates {

  private final LongSet visitedIds = new LongOpenHashSet(0);
  private ReadRecorder nodes;

  ConditionCandidates(NodeSource source) {

    nodes = new ReadRecorder(source);
  }

  /** {@code changes} are as in a {@link ChangeLog}, and ascend. */
  void forEachCandidate(long[] changes, LongConsumer candidates) {
    for (long id : Arrays.stream(changes).filter(change -> change >= 0).toArray()) {
      nodes = nodes.createSuccessor();
      Node node = nodes.findFetchedNode(id);
      if (node != null && node.isUndonePart()) {
        Node family = nodes.findFetchedNode(node.getFamily(node.getSplitKind()));
        node =
            family == null
                ? null
                : nodes.findVisibleNode(
                    KeyRange.findOwner(
                        family, node.getSplitKind(), node.getBoundaryKey(), nodes.sites));
      }
      if (node != null && !ConditionRecords.listChanges(node).isEmpty()) {
        for (Node part : AttributeScopes.listPartsUnderCondition(nodes, node)) {
          addDescendants(part, candidates);
        }
      }
      if (node != null
          && node.state.isVisible()
          && node.getChildCount() > 0
          && isUnderChange(node)) {
        addDescendants(node, candidates);
      }
    }
  }

  private boolean isUnderChange(Node node) {
    return !ConditionRecords.listChanges(node).isEmpty()
        || ConditionRecords.listAncestors(nodes, node).stream()
            .anyMatch(ancestor -> !ConditionRecords.listChanges(ancestor).isEmpty());
  }

  private void addDescendants(Node root, LongConsumer candidates) {
    for (LongArrayList stack = LongArrayList.of(root.id); !stack.isEmpty(); ) {
      nodes = nodes.createSuccessor();
      Node node = nodes.findVisibleNode(stack.popLong());
      if (node != null && visitedIds.add(node.id)) {
        if (ConditionConflicts.hasUnseenChange(nodes, Joins.listMembers(nodes, node))) {
          candidates.accept(node.id);
        }
        ChildLists.pushChildren(node, stack);
      }
    }
  }
}
