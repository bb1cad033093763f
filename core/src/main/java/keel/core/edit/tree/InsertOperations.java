package keel.core.edit.tree;

import java.util.ArrayList;
import java.util.List;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.SeenTree;
import keel.core.state.Entry;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/** Inserts subtrees. */
public final class InsertOperations {

  private record PendingNode(NodeContent content, long family, int[] key) {}

  private static final int PART_NODE_COUNT = 1024;

  private final EditContext edit;
  private final TreeResolver tree;
  private final TreeSummary summary;
  private final MoveOperations moves;

  /** See {@link EditBuilder#setPartCommitter}. */
  public @Nullable Runnable partCommitter;

  public InsertOperations(
      EditContext edit, TreeResolver tree, TreeSummary summary, MoveOperations moves) {
    this.edit = edit;
    this.tree = tree;
    this.summary = summary;
    this.moves = moves;
  }

  public void insertRoot(NodeContent content) {
    if (summary.rootId != PackedIds.NONE) {
      throw Arguments.createBadRequest("parent is required: the manual has a root");
    }
    createSubtree(
        new PendingNode(content, PackedIds.NONE, OrderKeys.getInitialKey(0)), edit.createId());
    tree.resolve();
  }

  public void insertSubtree(Node parent, Position position, NodeContent content) {
    boolean isParentRetained = parent.state == NodeState.RETAINED;
    ChildKeys keys = new ChildKeys(edit);
    int index = keys.findIndex(parent, position);

    long id = edit.createId();
    int[] key = keys.createKey(parent, index, PackedIds.NONE, id);
    int[] nextKey = findNextKey(parent, index, key);
    createSubtree(new PendingNode(content, parent.childFamily, key), id);
    if (nextKey != null) {
      edit.insertEntry(id, new Entry.NextSibling(edit.createId(), nextKey));
    }
    new BoundaryCopies(edit).copyAnchors(parent.childFamily, key, id);
    tree.resolve();
    if (isParentRetained) { // A target that the deleter has not seen keeps the new node visible.
      edit.runWithoutInverses(
          () -> moves.placeNode(edit.nodes.getNode(id), parent.childFamily, key));
    } else {
      new KeepMarkers(edit).keepParent(edit.nodes.getNode(id));
      tree.resolve(); // The marker can override a join that the author has not seen.
      new KeepMarkers(edit).keepSuccessor(edit.nodes.getNode(id));
      tree.resolve();
    }
    new Crossings(edit).markSeen(edit.nodes.getNode(id));
    edit.inverses.add(new Inverse.DeleteNode(id));
  }

  /** Returns the key of the sibling that the author saw after {@code key}, or null. */
  private int @Nullable [] findNextKey(Node parent, int index, int[] key) {
    if (parent.state != NodeState.LIVE) {
      for (int next = index; next < parent.getChildCount(); next++) {
        if (edit.nodes.getNode(parent.getChild(next)).state.isVisible()
            == parent.state.isVisible()) {
          return ChildLists.getChildKey(edit.nodes, parent, next);
        }
      }
      return null;
    }
    SeenTree.Gap gap = edit.getSeenTree().findGap(parent, key, PackedIds.NONE);
    return gap.next() == null ? null : gap.keys().right();
  }

  private void createSubtree(PendingNode root, long rootId) {
    List<PendingNode> stack = new ArrayList<>();
    createNode(root, rootId, stack);
    while (!stack.isEmpty()) {
      if (partCommitter != null && edit.createdNodes.size() % PART_NODE_COUNT == 0) {
        tree.resolve();
        partCommitter.run();
      }
      createNode(stack.removeLast(), edit.createId(), stack);
    }
  }

  private void createNode(PendingNode pending, long id, List<PendingNode> stack) {
    NodeContent content = pending.content();
    edit.createNode(
        Entry.Placement.createInitial(id, pending.family(), pending.key()),
        Arguments.checkName("type", content.type()),
        id,
        id,
        Arguments.checkText("text", content.text()));
    edit.insertInitialValues(
        id,
        Arguments.checkText("label", content.label()),
        Arguments.checkAttributes(content.attributes()));
    for (Mark mark : content.marks()) {
      Arguments.checkMarkRange(content.text(), mark.from(), mark.to());
      edit.insertEntry(
          id,
          new Entry.Markup(
              edit.createId(),
              OrderKeys.getInitialKey(mark.from()),
              OrderKeys.getInitialKey(mark.to() - 1),
              Arguments.checkName("mark type", mark.type()),
              Arguments.checkAttributes(mark.attributes())));
    }
    for (int index = content.children().size() - 1; index >= 0; index--) {
      stack.add(new PendingNode(content.children().get(index), id, OrderKeys.getInitialKey(index)));
    }
  }
}
