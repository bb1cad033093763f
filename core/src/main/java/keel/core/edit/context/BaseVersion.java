package keel.core.edit.context;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.Position;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.AnchorPair;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * The version that the author of a request saw. An insert, move or delete is written as if it were
 * concurrent with all later edits, so the merge rules decide the race.
 */
public final class BaseVersion {
  private record Destination(Id parent, Position position) {}

  private final EditContext edit;
  private final long[] context;

  /** The last ids of the author's later edits, ascending. */
  private final NavigableSet<Long> ownEdits = new TreeSet<>();

  private final Long2LongMap firstIdsByEdit = new Long2LongOpenHashMap(0);
  private final UndoHistory history;

  /** The visible nodes whose position the author did not see, or null until they are needed. */
  private @Nullable LongArrayList movedIds;

  /** The key at which the author of the current operation saw its sibling {@code after}. */
  private int @Nullable [] siblingKey;

  public BaseVersion(EditContext edit, List<Id> version, List<Id> ownEdits, UndoHistory history) {
    this.edit = edit;
    this.history = history;
    LongArrayList ids = new LongArrayList();
    for (Id id : version) {
      // A peer that was restored from a backup can hold less than its client saw.
      int counter = Math.min(id.counter(), getHeldCounter(id));
      if (counter > 0) {
        ids.add(edit.sites.pack(new Id(id.site(), counter)));
      }
    }
    context = PackedIds.createContext(ids);
    for (Id id : ownEdits) {
      if (id.counter() > 0 && id.counter() <= getHeldCounter(id)) {
        this.ownEdits.add(edit.sites.pack(id));
      }
    }
  }

  private int getHeldCounter(Id id) {
    int siteIndex = edit.sites.findIndex(id.site());
    return siteIndex < 0 ? 0 : edit.getHeldCounter(siteIndex);
  }

  public boolean containsId(long id) {
    if (edit.isNew(id) || PackedIds.isCovered(id, context)) {
      return true;
    }
    long firstId = findNextOwnEdit(id);
    return firstId != PackedIds.NONE && firstId <= id;
  }

  /**
   * Returns the first id of the earliest own edit of its site that ends at or after {@code id}, or
   * none.
   */
  private long findNextOwnEdit(long id) {
    Long lastId = ownEdits.ceiling(id);
    if (lastId == null || PackedIds.getSiteIndex(lastId) != PackedIds.getSiteIndex(id)) {
      return edit.isOwnSite(id) ? edit.getFirstId() : PackedIds.NONE;
    }
    return firstIdsByEdit.computeIfAbsent(
        lastId.longValue(),
        (long last) -> last + 1 - history.countIds(edit.sites.unpack(last), edit.sites));
  }

  /** Returns the bounds of the unseen ranges that hold {@code ids} and precede an own edit. */
  public LongSortedSet listGapBounds(LongCollection ids) {
    LongSortedSet bounds = new LongRBTreeSet();
    long[] seenEnds =
        LongStream.concat(Arrays.stream(context), ownEdits.stream().mapToLong(id -> id)).toArray();
    for (long id : ids) {
      long firstId = containsId(id) ? PackedIds.NONE : findNextOwnEdit(id);
      if (firstId != PackedIds.NONE && bounds.add(firstId - 1)) {
        Arrays.stream(seenEnds)
            .filter(end -> end < id && PackedIds.getSiteIndex(end) == PackedIds.getSiteIndex(id))
            .max()
            .ifPresent(bounds::add);
      }
    }
    return bounds;
  }

  /** Returns whether the author saw all the content of the subtree of {@code root}. */
  public boolean containsSubtree(TreeResolver tree, Node root) {
    boolean[] isComplete = {true};
    var _ = tree.readContext(root, id -> isComplete[0] &= containsId(id));
    return isComplete[0];
  }

  /** Returns all that the author saw, with its gaps. Call it after this edit has spent an id. */
  public long[] createDeleteContext() {
    LongArrayList ends = new LongArrayList(ownEdits);
    ends.add(edit.getLatestId());
    LongSortedSet bounds =
        listGapBounds(
            LongArrayList.toList(
                ends.longStream()
                    .map(end -> findNextOwnEdit(end) - 1)
                    .filter(id -> PackedIds.getCounter(id) > 0)));
    ends.addElements(0, context);
    bounds.addAll(LongArrayList.wrap(PackedIds.createContext(ends)));
    return bounds.toLongArray();
  }

  /**
   * Restates the destination of an insert or move in the current tree.
   *
   * @param activator returns the node with an id, split off again if its split has been undone
   */
  public Operation transformOperation(Operation operation, Function<Id, Node> activator) {
    siblingKey = null;
    edit.requestVersion =
        switch (operation) {
          case Operation.Split _,
              Operation.SplitText _,
              Operation.JoinText _,
              Operation.SetAttribute _ ->
              this;
          default -> edit.baseVersion;
        };
    if (operation instanceof Operation.Insert insert && insert.parent() != null) {
      Destination destination =
          findDestination(activator.apply(insert.parent()), insert.position());
      return new Operation.Insert(destination.parent, destination.position, insert.content());
    }
    if (!(operation instanceof Operation.Move move)) {
      return operation;
    }
    Destination destination = findDestination(activator.apply(move.parent()), move.position());
    for (EntryKind kind : Boundaries.KINDS) {
      for (Node part : listParts(edit.getNode(move.node()), kind)) {
        if (edit.nodes.isAncestorOrSelf(part, edit.getNode(destination.parent))) {
          throw new InvalidOperationException(
              InvalidOperationException.Code.CYCLE,
              "parent " + destination.parent + " is in the subtree of node " + move.node());
        }
      }
    }
    return new Operation.Move(
        move.node(), destination.parent, destination.position, move.formerKey());
  }

  /**
   * Returns the part of {@code gap} in {@code parent} that lies between the siblings which the
   * author saw. It extends across an unseen boundary, so that a new key follows its next sibling.
   */
  KeyInterval narrowGap(Node parent, KeyInterval gap, long excluded) {
    boolean holdsSibling =
        siblingKey != null
            && new KeyRange(gap.left(), gap.right()).contains(siblingKey, edit.sites);
    int[] left = holdsSibling ? siblingKey : gap.left();
    int[] seenRight = edit.getSeenTree().findGap(parent, left, excluded).keys().right();
    Entry.Boundary end = new BoundaryCopies(edit).findEnd(parent, EntryKind.CHILD_BOUNDARY);
    boolean endsAtBoundary = end != null && Arrays.equals(end.key(), gap.right());
    return new KeyInterval(
        left,
        endsAtBoundary || (seenRight != null && edit.keys.isOrdered(seenRight, gap.right()))
            ? seenRight
            : gap.right());
  }

  private Destination findDestination(Node parent, Position position) {
    Destination unchanged = new Destination(edit.sites.unpack(parent.id), position);
    if (position instanceof Position.Last) {
      Node undoneEnd = findUndoneEnd(parent, EntryKind.CHILD_BOUNDARY).orElse(null);
      if (undoneEnd != null) {
        Node owner = edit.nodes.resolveUndonePart(undoneEnd);
        int[] end = undoneEnd.getBoundaryKey();
        siblingKey = edit.getSeenTree().findGap(owner, end, PackedIds.NONE).keys().left();
        return findDestinationBefore(owner, end);
      }
      Node last = listParts(parent, EntryKind.CHILD_BOUNDARY).getLast();
      siblingKey = edit.getSeenTree().findLastGap(last).keys().left();
      return new Destination(edit.sites.unpack(last.id), position);
    }
    if (!(position instanceof Position.After after)) {
      // The author saw the text of a separated child before all children.
      return listSeparatedTails(parent).stream()
          .flatMap(tail -> listParts(tail, EntryKind.TEXT_BOUNDARY).stream())
          .filter(tail -> tail.placement.family() == parent.childFamily)
          .map(tail -> OrderKeys.getBoundAfter(tail.placement.key()))
          .max((first, second) -> OrderKeys.compare(first, second, edit.sites))
          .map(bound -> findDestinationBefore(parent, bound))
          .orElse(unchanged);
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
    return findDestinationBefore(edit.nodes.getOwner(seen), OrderKeys.getBoundAfter(seen.key()));
  }

  private Destination findDestinationBefore(Node owner, int[] bound) {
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

  /**
   * Returns the nodes that the author saw in {@code family} and that have moved since. It reads the
   * whole manual, so call it only if {@code family} no longer names them.
   */
  List<Node> listDepartedChildren(Node family) {
    if (movedIds == null) {
      movedIds = findMovedIds(family);
    }
    NodeSource nodes = edit.nodes.createUncachedSource();
    return movedIds
        .longStream()
        .filter(id -> findSeenPlacement(nodes.getNode(id)).family() == family.id)
        .mapToObj(edit.nodes::getNode)
        .toList();
  }

  private LongArrayList findMovedIds(Node descendant) {
    NodeSource nodes = edit.nodes.createUncachedSource();
    LongArrayList ids = new LongArrayList();
    LongArrayList stack = LongArrayList.of(AnchorPair.listCarriers(nodes, descendant).getLast().id);
    while (!stack.isEmpty()) {
      Node node = nodes.getNode(stack.popLong());
      if (containsId(node.id) && findSeenPlacement(node).id() != node.placement.id()) {
        ids.add(node.id);
      }
      stack.addAll(ChildLists.getVisibleChildren(nodes, node));
    }
    return ids;
  }

  Entry.Placement findSeenPlacement(Node node) {
    Entry.Placement placement = node.placement;
    while (containsId(node.id)
        && placement.kind() != EntryKind.INITIAL
        && !containsId(placement.id())) {
      placement = Candidates.getNext(node, placement);
    }
    for (Entry.Withdrawal target : listWithdrawnEntries(node, EntryKind.TARGET)) {
      if (target.timestamp() > placement.timestamp()) {
        placement =
            Entry.Placement.createTarget(
                target.entryId(), target.timestamp(), target.reference(), target.key());
      }
    }
    return placement;
  }

  /** Returns the entries of {@code kind} that the author saw, and an unseen undo has removed. */
  public List<Entry.Withdrawal> listWithdrawnEntries(Node holder, EntryKind kind) {
    return Withdrawals.listAll(holder).stream()
        .filter(each -> each.entryKind() == kind)
        .filter(each -> containsId(each.entryId()) && !containsId(each.id()))
        .toList();
  }

  /** Returns the nodes that the author saw joined to {@code host}, and an undo has separated. */
  public List<Node> listSeparatedTails(Node host) {
    return Joins.listConnectedFamilies(edit.nodes, host).stream()
        .flatMap(family -> family.<Entry.Join>getList(EntryKind.JOIN).stream())
        .map(Entry.Join::member)
        .distinct()
        .map(edit.nodes::findVisibleNode)
        .filter(Objects::nonNull)
        .filter(
            tail ->
                listWithdrawnEntries(tail, EntryKind.DELETE).stream()
                    .anyMatch(marker -> marker.reference() == host.id))
        .toList();
  }

  /** Returns whether the author saw {@code member}, and not as a part whose split was undone. */
  boolean hasSeenSplit(Node member) {
    if (!member.isPart() || !containsId(member.id)) {
      return containsId(member.id);
    }
    EntryKind kind = member.getSplitKind();
    Node family = edit.nodes.getNode(member.getFamily(kind));
    return Withdrawals.listAll(family).stream()
            .noneMatch(each -> each.reference() == member.id && containsId(each.id()))
        || family.<Entry.Boundary>getList(kind).stream()
            .anyMatch(copy -> copy.member() == member.id && containsId(copy.id()))
        || listWithdrawnEntries(family, kind).stream()
            .anyMatch(each -> each.reference() == member.id);
  }

  /**
   * Returns the parts at which the author saw the nodes of {@code operation} end, and whose splits
   * have been undone since. A concurrent edit would have kept those splits.
   */
  public List<Node> listRequiredParts(Operation operation) {
    List<Node> parts = new ArrayList<>(0);
    switch (operation) {
      case Operation.Delete delete -> addUndoneEnds(delete.node(), Boundaries.KINDS, parts);
      case Operation.Insert insert when insert.parent() != null ->
          addUndoneAnchors(insert.parent(), insert.position(), parts);
      case Operation.Move move -> {
        addUndoneEnds(move.node(), Boundaries.KINDS, parts);
        addUndoneAnchors(move.parent(), move.position(), parts);
      }
      default -> {}
    }
    return parts;
  }

  private void addUndoneAnchors(Id parent, Position position, List<Node> parts) {
    addUndoneEnds(parent, List.of(EntryKind.TEXT_BOUNDARY), parts);
    if (position instanceof Position.After after) {
      addUndoneEnds(after.sibling(), Boundaries.KINDS, parts);
    }
  }

  private void addUndoneEnds(Id id, List<EntryKind> kinds, List<Node> parts) {
    Node node = edit.getNode(id);
    for (EntryKind kind : kinds) {
      List<Node> members =
          kind == EntryKind.TEXT_BOUNDARY && node.state.isVisible()
              ? Joins.listMembers(edit.nodes, node)
              : List.of(node);
      members.forEach(member -> findUndoneEnd(member, kind).ifPresent(parts::add));
    }
  }

  /** Returns the part before which the author saw {@code member} end, if its split is undone. */
  private Optional<Node> findUndoneEnd(Node member, EntryKind kind) {
    List<Entry.Withdrawal> boundaries =
        listWithdrawnEntries(edit.nodes.getNode(member.getFamily(kind)), kind);
    if (boundaries.isEmpty()) {
      return Optional.empty();
    }
    boolean isOfKind = member.isPart() && member.getSplitKind() == kind;
    int[] start = isOfKind ? member.getBoundaryKey() : null;
    List<Node> owners = listParts(isOfKind ? edit.nodes.resolveUndonePart(member) : member, kind);
    return boundaries.stream()
        .map(boundary -> edit.nodes.getNode(boundary.reference()))
        .filter(part -> part.isUndonePart() && edit.keys.isOrdered(start, part.getBoundaryKey()))
        .filter(
            part ->
                owners.stream().anyMatch(each -> each.id == edit.nodes.resolveUndonePart(part).id))
        .min(
            (first, second) ->
                OrderKeys.compare(first.getBoundaryKey(), second.getBoundaryKey(), edit.sites));
  }

  private Node findLastAdjacentPart(Node node) {
    List<Node> parts = listParts(node, EntryKind.CHILD_BOUNDARY);
    parts.addAll(
        listParts(NodeText.of(edit.nodes, node).listMembers().getLast(), EntryKind.TEXT_BOUNDARY));
    List<Node> tails = listSeparatedTails(node);
    tails.forEach(tail -> parts.addAll(listParts(tail, EntryKind.TEXT_BOUNDARY)));
    Node last = node;
    for (Node part : parts) {
      // A part that has no target of its own is still behind the node that it was split from.
      if (part.state.isVisible()
          && (!part.hasKind(EntryKind.TARGET)
              || (tails.contains(part) && part.equals(ChildLists.findSibling(edit.nodes, last, 1))))
          && part.placement.family() == node.placement.family()
          && edit.keys.isOrdered(last.placement.key(), part.placement.key())) {
        last = part;
      }
    }
    return last;
  }

  /** Returns {@code node} and the parts that later edits have split off it, in order. */
  public List<Node> listParts(Node node, EntryKind kind) {
    BoundaryCopies boundaries = new BoundaryCopies(edit);
    List<Node> parts = new ArrayList<>(List.of(node));
    for (Entry.Boundary end = boundaries.findEnd(node, kind);
        end != null && !hasSeenSplit(edit.nodes.getNode(end.member()));
        end = boundaries.findEnd(parts.getLast(), kind)) {
      parts.add(edit.nodes.getNode(end.member()));
    }
    return parts;
  }
}
