package keel.core.edit.context;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.DeleteContext;
import keel.core.tree.Joins;

/** The subtree of {@code root} as the author of a delayed deletion saw it. */
public record SeenSubtree(EditContext edit, BaseVersion base, Node root) {
  /**
   * Returns the descendants that the delete marker names, ascending. Only an unseen undo needs
   * them, as the marker reaches the node that it has returned only if the author saw that here.
   */
  public long[] listNamedNodes() {
    NodeSource nodes = edit.nodes.createUncachedSource();
    LongSet seenIds = new LongOpenHashSet();
    base.listSeparatedTails(root).forEach(tail -> seenIds.add(tail.id));
    LongSet returnedIds = new LongOpenHashSet(seenIds);
    LongArrayList stack = LongArrayList.of(root.id);
    base.listParts(root, EntryKind.CHILD_BOUNDARY).stream()
        .skip(1)
        .forEach(part -> stack.add(part.id));
    while (!stack.isEmpty()) {
      Node node = nodes.getNode(stack.popLong());
      for (Node member : Joins.listMembers(nodes, node)) {
        seenIds.add(member.id);
        member.<Entry.UndoMarker>getEffectiveList(EntryKind.UNDO).stream()
            .filter(undo -> !base.containsId(undo.id()))
            .forEach(undo -> returnedIds.add(undo.node()));
      }
      ChildLists.pushChildren(node, stack);
    }
    if (returnedIds.isEmpty() || seenIds.size() > DeleteContext.MAX_NAMED_NODE_COUNT) {
      return LongArrays.EMPTY_ARRAY;
    }
    seenIds.addAll(returnedIds);
    return seenIds
        .longStream()
        .filter(id -> id != root.id && base.containsId(id))
        .filter(id -> !returnedIds.contains(id) || wasInside(nodes, nodes.getNode(id)))
        .sorted()
        .toArray();
  }

  /** Returns false also if the withdrawals of a node on the path do not reach back to the base. */
  private boolean wasInside(NodeSource nodes, Node descendant) {
    // With the moves of this edit, the placements that its author saw can form a cycle.
    LongSet visitedIds = new LongOpenHashSet();
    for (Node node = descendant; visitedIds.add(node.id); ) {
      if (node.id == root.id
          || (node.childFamily == root.childFamily && !base.hasSeenSplit(node))) {
        return true;
      }
      Entry.Placement placement = base.findSeenPlacement(node);
      Entry.Withdrawal marker =
          base.listWithdrawnEntries(node, EntryKind.DELETE).stream().findFirst().orElse(null);
      if (placement.family() == PackedIds.NONE
          || (marker != null && marker.reference() == PackedIds.NONE)
          || hasUndescribedUndo(node)) {
        return false;
      }
      node = marker == null ? nodes.getOwner(placement) : nodes.getNode(marker.reference());
    }
    return false;
  }

  private boolean hasUndescribedUndo(Node node) {
    long unseenCount =
        Withdrawals.listAll(node).stream().filter(each -> !base.containsId(each.id())).count();
    return unseenCount >= Withdrawals.MAX_COUNT
        || (unseenCount == 0
            && node.<Entry.UndoMarker>getList(EntryKind.UNDO).stream()
                .anyMatch(undo -> undo.node() == node.id && !base.containsId(undo.id())));
  }
}
