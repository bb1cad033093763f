package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import keel.core.conflict.ConditionConflicts;
import keel.core.conflict.ConditionPath;
import keel.core.conflict.ConditionRecord;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.Joins;

/**
 * Finds the nodes of one state that may have a conflict of conditions although they have no record
 * of one. Such a node lies under a change record. It may have no search, and a search records no
 * read of its ancestors, so a manual without conditions keeps nothing for them.
 */
final class ConditionCandidates {
  private record Visit(long id, ConditionPath parentPath) {}

  private final LongSet visitedIds = new LongOpenHashSet(0);

  // The examined parents without parts, by whether they are under a change.
  private final LongSet changedParentIds = new LongOpenHashSet(0);
  private final LongSet unchangedParentIds = new LongOpenHashSet(0);

  private ReadRecorder nodes;

  ConditionCandidates(NodeSource source) {
    nodes = new ReadRecorder(source);
  }

  /** Returns whether {@code node} is visible, and it or an ancestor has a change record. */
  boolean isUnderChange(Node node) {
    nodes = nodes.createSuccessor();
    LongArrayList familyIds = new LongArrayList(0);
    Node step = node.state.isVisible() ? node : null;
    boolean hasChange = false;
    while (step != null) {
      long family = step.placement.family();
      hasChange = !ConditionRecord.listRecords(step, ConditionRecord.Kind.CHANGE).isEmpty();
      hasChange |= changedParentIds.contains(family);
      if (hasChange || unchangedParentIds.contains(family)) {
        step = null;
      } else {
        step = nodes.getParent(step);
        if (step != null && step.id == family && !step.hasKind(EntryKind.CHILD_BOUNDARY)) {
          familyIds.add(family);
        }
      }
    }
    (hasChange ? changedParentIds : unchangedParentIds).addAll(familyIds);
    return hasChange;
  }

  /** Reports the candidates in the subtrees of {@code family} and of its parts. */
  void forEachCandidate(Node family, LongConsumer candidates) {
    if (family.getChildCount() > 0) {
      walkSubtree(family.id, candidates);
    }
    family
        .getBoundaries(EntryKind.CHILD_BOUNDARY)
        .forEach(boundary -> walkSubtree(boundary.member(), candidates));
  }

  private void walkSubtree(long rootId, LongConsumer candidates) {
    Node root = nodes.findVisibleNode(rootId);
    if (root == null
        || root.getChildCount() == 0
        || !isUnderChange(root)
        || !visitedIds.add(rootId)) {
      return;
    }
    List<Visit> stack = new ArrayList<>();
    pushChildren(root, ConditionPath.read(nodes, List.of(root)), stack);
    while (!stack.isEmpty()) {
      nodes = nodes.createSuccessor();
      Visit visit = stack.removeLast();
      Node node = nodes.findVisibleNode(visit.id);
      if (node == null) {
        continue;
      }
      List<Node> members = Joins.listMembers(nodes, node);
      ConditionPath path = new ConditionPath(visit.parentPath, members);
      if (ConditionConflicts.mayHaveConflict(nodes, path, members)) {
        candidates.accept(node.id);
      }
      if (node.getChildCount() > 0 && visitedIds.add(node.id)) {
        pushChildren(
            node,
            members.size() == 1 ? path : new ConditionPath(visit.parentPath, List.of(node)),
            stack);
      }
    }
  }

  private static void pushChildren(Node node, ConditionPath path, List<Visit> stack) {
    for (int index = node.getChildCount() - 1; index >= 0; index--) {
      stack.add(new Visit(node.getChild(index), path));
    }
  }
}
