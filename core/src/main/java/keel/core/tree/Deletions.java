package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeOutline.Detail;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.Run;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Decides which deletions reach a node. The delete markers of one node act as one deletion, named
 * here by that node. It reaches a descendant if it observed every placement on the path between
 * them, both ends included. A node is live if no deletion reaches it.
 */
final class Deletions {
  /** A node that a walk has yet to enter, and the deletions that reach its parent. */
  record Visit(Node node, Node[] reachingParent) {}

  static final Node[] NONE = {};

  private Deletions() {}

  /** Returns the deletions that reach {@code node}, outermost first. */
  static Node[] findReaching(NodeSource nodes, @Nullable Node node) {
    int pathLength = 0;
    int depth = 0;
    for (Node ancestor = node; ancestor != null; ancestor = nodes.getParent(ancestor)) {
      depth++;
      if (ancestor.hasKind(EntryKind.DELETE)) {
        pathLength = depth;
      }
    }
    if (pathLength == 0) {
      return NONE;
    }
    Node[] path = new Node[pathLength];
    Node ancestor = node;
    for (int index = pathLength - 1; index >= 0; index--) {
      path[index] = Objects.requireNonNull(ancestor);
      ancestor = nodes.getParent(path[index]);
    }
    Node[] reaching = NONE;
    for (Node member : path) {
      reaching = descend(reaching, member);
    }
    return reaching;
  }

  /** Returns the deletions that reach {@code node}, given those that reach its parent. */
  static Node[] descend(Node[] reachingParent, Node node) {
    if (!node.hasKind(EntryKind.DELETE) && (reachingParent.length == 0 || isUnmoved(node))) {
      return reachingParent;
    }
    boolean hasMarker = node.hasKind(EntryKind.DELETE);
    Node[] reaching = new Node[reachingParent.length + (hasMarker ? 1 : 0)];
    int count = 0;
    for (Node deletion : reachingParent) {
      if (isObserved(node, deletion)) {
        reaching[count++] = deletion;
      }
    }
    if (hasMarker && isObserved(node, node)) {
      reaching[count++] = node;
    }
    return count == reaching.length ? reaching : count == 0 ? NONE : Arrays.copyOf(reaching, count);
  }

  /**
   * Returns whether {@code reaching} ends with the last deletion of {@code reachingAncestor} or
   * with one below that ancestor.
   */
  static boolean hasInnermost(Node[] reaching, Node[] reachingAncestor) {
    for (int index = 0; index < reachingAncestor.length - 1 && reaching.length > 0; index++) {
      if (reachingAncestor[index].id == reaching[reaching.length - 1].id) {
        return false;
      }
    }
    return reaching.length > 0;
  }

  /**
   * Returns whether the subtree of {@code root} is deleted whatever happens to its ancestors. Its
   * parent then need not list it, and a retained parent does not keep it in the live tier.
   */
  static boolean isSelfDeleted(NodeTable nodes, Node root) {
    if (!root.hasKind(EntryKind.DELETE)) {
      return false;
    }
    List<Visit> stack = new ArrayList<>(List.of(new Visit(root, NONE)));
    LongArrayList ids = new LongArrayList();
    NodeOutline outline = new NodeOutline();
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Node[] reaching = descend(visit.reachingParent(), visit.node());
      if (reaching.length == 0) {
        return false;
      }
      ChildLists.pushChildren(visit.node(), ids);
      while (!ids.isEmpty()) {
        long id = ids.popLong();
        if (nodes.readOutline(id, outline, Detail.STRUCTURE) && followsParent(outline, reaching)) {
          ChildLists.pushChildren(outline, ids);
        } else {
          stack.add(new Visit(nodes.getNode(id), reaching));
        }
      }
    }
    return true;
  }

  /** Returns true only if exactly the deletions that reach its parent reach {@code node}. */
  static boolean followsParent(NodeOutline node, Node[] reachingParent) {
    for (int index = 0; index < reachingParent.length && !node.moveIds.isEmpty(); index++) {
      if (!coversAll(reachingParent[index], node.moveIds)) {
        return false;
      }
    }
    return node.isPlain;
  }

  /** Returns a copy of {@code node} with only the delete markers whose ids pass {@code filter}. */
  static Node selectMarkers(Node node, LongPredicate filter) {
    Node copy = node.copy();
    for (Entry marker : node.getList(EntryKind.DELETE)) {
      if (!filter.test(marker.id())) {
        copy.removeEntry(copy.findEntry(marker.id()));
      }
    }
    return copy;
  }

  static boolean coversAll(Node deletion, LongArrayList ids) {
    for (int index = 0; index < ids.size(); index++) {
      if (!covers(deletion, ids.getLong(index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the context of a delete marker of {@code deletion} contains {@code id}. */
  static boolean covers(Node deletion, long id) {
    Entry[] entries = deletion.getEntries();
    for (int index = deletion.getStart(EntryKind.DELETE);
        index < entries.length && entries[index] instanceof Entry.DeleteMarker marker;
        index++) {
      if (marker.covers(id)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the ids of the content of {@code node} and {@code text} that the deleter did not see.
   */
  static LongArrayList findLateEdits(Node node, Text text, Node deletion) {
    LongArrayList ids = new LongArrayList();
    for (Entry entry : node.getEntries()) {
      EntryKind kind = entry.kind();
      if ((kind == EntryKind.INITIAL
              || kind == EntryKind.LABEL
              || kind == EntryKind.ATTRIBUTE
              || (kind == EntryKind.MARK && !node.hasKind(EntryKind.TEXT_BOUNDARY)))
          && !covers(deletion, entry.id())) {
        ids.add(entry.id());
      }
    }
    addLateText(text, deletion, ids);
    return ids;
  }

  /**
   * Adds to {@code ids} the {@link Run#forEachId ids} in {@code text} that the deleter did not see.
   */
  static void addLateText(Text text, Node deletion, LongArrayList ids) {
    if (!text.isInitial()) {
      for (Run run : text.getRuns()) {
        run.forEachId(
            id -> {
              if (!covers(deletion, id)) {
                ids.add(id);
              }
            });
      }
    }
  }

  private static boolean isUnmoved(Node node) {
    return !node.hasKind(EntryKind.TARGET) && !node.hasKind(EntryKind.ORIGIN);
  }

  /** The deleter saw all moves of the node, and saw the node under the placement now in effect. */
  static boolean isObserved(Node node, Node deletion) {
    Entry.Placement seen = null;
    for (Entry candidate : node.getEntries()) {
      Entry.Placement entry = (Entry.Placement) candidate;
      if (entry.kind() == EntryKind.INITIAL) {
        return (seen == null ? entry : seen).id() == node.placement.id();
      }
      if (!covers(deletion, entry.id())) {
        return false;
      }
      if (seen == null && !isSkippedWithin(node, entry.id(), deletion)) {
        seen = entry;
      }
    }
    throw new IllegalStateException("node without an initial placement");
  }

  private static boolean isSkippedWithin(Node node, long placementId, Node deletion) {
    for (int index = node.getStart(EntryKind.SKIP), end = node.getEnd(EntryKind.SKIP);
        index < end;
        index++) {
      Entry.Skip skip = (Entry.Skip) node.getEntries()[index];
      if (skip.placementId() == placementId && covers(deletion, skip.id())) {
        return true;
      }
    }
    return false;
  }
}
