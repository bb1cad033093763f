package keel.core.edit;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.Position;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * The version that the author of a request saw. An insert, move or delete is written as if it were
 * concurrent with all later edits, so the merge rules decide the race.
 */
final class BaseVersion {
  /** The context of a delete marker, and whether it covers all the content of the subtree. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record SeenSubtree(long[] context, boolean isComplete) {}

  private record Destination(Id parent, Position position) {}

  private final EditContext edit;
  private final long[] context;

  /** Also covers the author's later edits, and so what others did before those on the same site. */
  private final long[] extendedContext;

  private final Predicate<Id> isByOtherAuthor;

  /** The key at which the author of the current operation saw its sibling {@code after}. */
  private int @Nullable [] siblingKey;

  BaseVersion(
      EditContext edit, List<Id> version, List<Id> ownEdits, Predicate<Id> isByOtherAuthor) {
    this.edit = edit;
    this.isByOtherAuthor = isByOtherAuthor;
    context = createContext(edit, version);
    extendedContext =
        createContext(edit, Stream.concat(version.stream(), ownEdits.stream()).toList());
  }

  private static long[] createContext(EditContext edit, List<Id> version) {
    LongArrayList ids = new LongArrayList();
    for (Id id : version) {
      int siteIndex = edit.sites.findIndex(id.site());
      // A peer that was restored from a backup can hold less than its client saw.
      int counter = siteIndex < 0 ? 0 : Math.min(id.counter(), edit.getHeldCounter(siteIndex));
      if (counter > 0) {
        ids.add(PackedIds.pack(siteIndex, counter));
      }
    }
    return PackedIds.createContext(ids);
  }

  boolean containsId(long id) {
    return edit.isNew(id)
        || PackedIds.isCovered(id, context)
        || (PackedIds.isCovered(id, extendedContext)
            && !isByOtherAuthor.test(edit.sites.unpack(id)));
  }

  /**
   * A context is a prefix of each site, so it ends before the first unseen id in the subtree of
   * {@code root}.
   */
  SeenSubtree readSeenSubtree(TreeResolver tree, Node root) {
    Int2LongOpenHashMap firstUnseenIds = new Int2LongOpenHashMap();
    long[] latestIds =
        tree.readContext(
            root,
            id -> {
              if (!containsId(id)) {
                firstUnseenIds.mergeLong(PackedIds.getSiteIndex(id), id, Math::min);
              }
            });
    LongArrayList seen = new LongArrayList(extendedContext);
    Arrays.stream(latestIds).filter(edit::isNew).forEach(seen::add);
    for (int index = 0; index < seen.size(); index++) {
      long id = seen.getLong(index);
      seen.set(
          index,
          Math.min(
              id, firstUnseenIds.getOrDefault(PackedIds.getSiteIndex(id), Long.MAX_VALUE) - 1));
    }
    seen.removeIf((long id) -> PackedIds.getCounter(id) == 0);
    return new SeenSubtree(PackedIds.createContext(seen), firstUnseenIds.isEmpty());
  }

  /** Restates the destination of an insert or move in the current tree. */
  Operation transformOperation(Operation operation, MoveOperations moves) {
    siblingKey = null;
    if (operation instanceof Operation.Insert insert && insert.parent() != null) {
      Destination destination = findDestination(insert.parent(), insert.position());
      return new Operation.Insert(destination.parent, destination.position, insert.content());
    }
    if (!(operation instanceof Operation.Move move)) {
      return operation;
    }
    Destination destination = findDestination(move.parent(), move.position());
    for (EntryKind kind : Boundaries.KINDS) {
      for (Node part : listParts(edit.getNode(move.node()), kind)) {
        if (moves.isAncestorOrSelf(part, edit.getNode(destination.parent))) {
          throw new InvalidOperationException(
              InvalidOperationException.Code.CYCLE,
              "parent " + destination.parent + " is in the subtree of node " + move.node());
        }
      }
    }
    return new Operation.Move(move.node(), destination.parent, destination.position);
  }

  /** Returns the part of {@code gap} that follows a sibling which has left it. */
  ChildGap narrowGap(ChildGap gap) {
    boolean holdsSibling =
        siblingKey != null
            && new KeyRange(gap.left(), gap.right()).contains(siblingKey, edit.sites);
    return holdsSibling ? new ChildGap(siblingKey, gap.right()) : gap;
  }

  private Destination findDestination(Id parentId, Position position) {
    Node parent = edit.getNode(parentId);
    Destination unchanged = new Destination(parentId, position);
    if (position instanceof Position.Last) {
      Node last = listParts(parent, EntryKind.CHILD_BOUNDARY).getLast();
      return new Destination(edit.sites.unpack(last.id), position);
    }
    if (!(position instanceof Position.After after) || parent.isUndonePart()) {
      return unchanged;
    }
    Node sibling = edit.nodes.resolveUndonePart(edit.getNode(after.sibling()));
    Entry.Placement seen = findSeenPlacement(sibling);
    if (seen.family() != parent.childFamily) {
      return unchanged;
    }
    if (seen.hasSamePosition(sibling.placement) && sibling.state.isVisible()) {
      seen = findLastAdjacentPart(sibling).placement;
    }
    siblingKey = seen.key();
    Node owner = edit.nodes.getOwner(seen);
    int[] bound = OrderKeys.getBoundAfter(seen.key());
    for (int index = ChildLists.getRank(edit.nodes, owner, bound, PackedIds.NONE) - 1;
        index >= 0;
        index--) {
      Node previous = edit.nodes.getNode(owner.getChild(index));
      if (previous.state.isVisible() == owner.state.isVisible()
          && Joins.findHost(edit.nodes, previous) == previous.id) {
        return new Destination(
            edit.sites.unpack(owner.id), new Position.After(edit.sites.unpack(previous.id)));
      }
    }
    return new Destination(edit.sites.unpack(owner.id), Position.FIRST);
  }

  private Entry.Placement findSeenPlacement(Node node) {
    Entry.Placement placement = node.placement;
    while (containsId(node.id)
        && placement.kind() != EntryKind.INITIAL
        && !containsId(placement.id())) {
      placement = Candidates.getNext(node, placement);
    }
    return placement;
  }

  private Node findLastAdjacentPart(Node node) {
    List<Node> parts = listParts(node, EntryKind.CHILD_BOUNDARY);
    parts.addAll(
        listParts(NodeText.of(edit.nodes, node).listMembers().getLast(), EntryKind.TEXT_BOUNDARY));
    Node last = node;
    for (Node part : parts) {
      // A part that has no target of its own is still behind the node that it was split from.
      if (part.state.isVisible()
          && !part.hasKind(EntryKind.TARGET)
          && part.placement.family() == node.placement.family()
          && edit.keys.isOrdered(last.placement.key(), part.placement.key())) {
        last = part;
      }
    }
    return last;
  }

  /** Returns {@code node} and the parts that later edits have split off it, in order. */
  private List<Node> listParts(Node node, EntryKind kind) {
    BoundaryCopies boundaries = new BoundaryCopies(edit);
    List<Node> parts = new ArrayList<>(List.of(node));
    for (Entry.Boundary end = boundaries.findEnd(node, kind);
        end != null && !containsId(end.member());
        end = boundaries.findEnd(parts.getLast(), kind)) {
      parts.add(edit.nodes.getNode(end.member()));
    }
    return parts;
  }
}
