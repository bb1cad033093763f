package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Operation;
import keel.core.conflict.Arrival;
import keel.core.conflict.OrderDetector;
import keel.core.edit.context.EditContext;
import keel.core.edit.tree.NeighbourFinder.Neighbours;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.tree.AnchorPair;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TextAnchor;
import org.jspecify.annotations.Nullable;

/**
 * Gives an {@link Entry.SeenOrder} to each node that the open transaction has positioned. It
 * compares the states before and after the transaction, and so knows no command.
 */
public final class OrderRecorder {
  /** The grid of a table orders these, and one column command moves an entry of every row. */
  private static final Set<String> GRID_TYPES = Set.of("row", "entry", "entrytbl", "colspec");

  /** The content of a new entry of {@code holder}. */
  private record Draft(Node holder, LongList anchors, LongList moveIds) {}

  private final EditContext edit;

  /** Uncached, as caching a neighbour in a restored subtree would make it a changed node. */
  private final NodeSource nodes;

  private final NodeSource before;
  private final Map<Long, Draft> draftsByHolder;

  /** The context of all new entries, as they have one author. */
  private final LongSet seenIds = new LongOpenHashSet();

  /** Whether the transaction has changed the order of any content, or has chosen one. */
  private boolean isReordering;

  private OrderRecorder(EditContext edit, boolean isChoice) {
    isReordering = isChoice;
    this.edit = edit;
    nodes = edit.nodes.createUncachedSource();
    before = edit.nodes.createSourceBeforeTransaction();
    draftsByHolder = new TreeMap<>(edit.sites::compareIds);
  }

  /**
   * Call it after the last of the {@code operations} of a transaction.
   *
   * @param textFinisher writes the pending text heads
   */
  public static void recordOrder(
      EditContext edit,
      List<Operation> operations,
      ConditionRecorder conditions,
      Runnable textFinisher) {
    List<Node> changed = new ArrayList<>(0);
    for (Node node : edit.nodes.getTouchedNodes()) {
      if (hasNewPlacement(node) || hasNewVisibility(node)) {
        changed.add(node);
      }
    }
    if (changed.isEmpty()) {
      conditions.closedConflicts().writeRecords();
    } else {
      textFinisher.run(); // The entries take the last ids, by which the next edit finds them.
      OrderRecorder recorder =
          new OrderRecorder(
              edit, operations.stream().anyMatch(Operation.Resolve.class::isInstance));
      List<Node> positioned = edit.nodes.queryFrozen(() -> recorder.addDrafts(changed));
      recorder.addReorderings(positioned);
      List<Node> gridNodes =
          edit.nodes.queryFrozen(() -> recorder.listPositionedGridNodes(changed));
      conditions.recordPositions(positioned, recorder.before);
      conditions.recordPositions(gridNodes, recorder.before);
      conditions.closedConflicts().writeRecords();
      recorder.writeEntries();
    }
  }

  /** Keeps a new undo marker of the hidden {@code node} from counting as a reordering. */
  static void recordUnchangedPosition(EditContext edit, Node node) {
    if (!node.state.isVisible() && !GRID_TYPES.contains(node.type)) {
      long[] none = {};
      edit.insertEntry(node.id, new Entry.SeenOrder(edit.createId(), none, none, none, false));
    }
  }

  /** Returns false for a new node, and true if the undo of a losing move has removed its target. */
  private static boolean hasNewPlacement(Node node) {
    Node former = NodeTable.getBefore(node);
    return former != null
        && (former.placement.id() != node.placement.id()
            || former.getEnd(EntryKind.TARGET) > node.getEnd(EntryKind.TARGET));
  }

  private static boolean hasNewVisibility(Node node) {
    Node former = NodeTable.getBefore(node);
    return former == null ? node.isNew() : former.state.isVisible() != node.state.isVisible();
  }

  /** Changes no state, and returns the positioned nodes. */
  private List<Node> addDrafts(List<Node> changed) {
    List<Node> positioned =
        changed.stream()
            .filter(node -> !GRID_TYPES.contains(node.type) && isPositioned(node))
            .flatMap(this::streamWithReturnedChildren)
            .toList();
    for (Node node : positioned) {
      Node holder = nodes.resolveUndonePart(node);
      if (Joins.isShown(nodes, holder.id)) {
        Draft draft = draftsByHolder.computeIfAbsent(holder.id, _ -> createDraft(holder));
        addNeighbours(draft, node);
        addInheritedMoves(draft, node);
        isReordering =
            isReordering || hasChosenPosition(node) || (wasShown(node) && hasPassedNode(node));
      }
    }
    return positioned;
  }

  private void addReorderings(List<Node> positioned) {
    Node followedPart = findFollowedPart(positioned);
    if (followedPart != null) {
      withdrawReordering(followedPart);
    } else if (isReordering) {
      draftsByHolder.values().forEach(this::addFormerNeighbours);
    }
  }

  /**
   * After the undo of a section's split, only the children of its part {@code node} can record that
   * one of the halves was moved.
   */
  private Stream<Node> streamWithReturnedChildren(Node node) {
    Node part = node.isUndonePart() ? before.findVisibleNode(node.id) : null;
    Node head = part == null ? null : before.findNode(nodes.resolveUndonePart(node).id);
    if (part == null
        || head == null
        || Set.copyOf(OrderDetector.listMoveIds(before, part))
            .equals(Set.copyOf(OrderDetector.listMoveIds(before, head)))) {
      return Stream.of(node);
    }
    return Stream.concat(
        Stream.of(node),
        ChildLists.getVisibleChildren(before, part).longStream().mapToObj(nodes::getNode));
  }

  /** A large insert has committed some of its new nodes already. */
  private boolean hasNewState(Node node) {
    Node former = NodeTable.getBefore(node);
    return edit.isNew(node.id) || (former != null && former.state != node.state);
  }

  private List<Node> listPositionedGridNodes(List<Node> changed) {
    return changed.stream()
        .filter(
            node ->
                GRID_TYPES.contains(node.type)
                    && Arrival.isPositioned(node)
                    && (edit.isNew(node.id) || isPositioned(node)))
        .toList();
  }

  /**
   * Returns false for a node that only appears or disappears through the state of its parent. The
   * transaction has touched such a node only if it was cached.
   */
  private boolean isPositioned(Node node) {
    if (node.placement.family() == PackedIds.NONE) {
      return false;
    }
    return node.state.isVisible()
        ? hasNewPlacement(node) || !hasNewState(edit.nodes.getOwner(node.placement))
        : node.isUndonePart() || Joins.isJoined(nodes, node);
  }

  /** Returns whether {@code node} has moved within its parent, or out of the memory area. */
  private boolean hasChosenPosition(Node node) {
    Node former = NodeTable.getBefore(node);
    if (former == null || !node.state.isVisible()) {
      return false;
    }
    return former.state.isVisible()
        ? before.getOwner(former.placement).id == nodes.getOwner(node.placement).id
        : !former.isUndonePart()
            && !Joins.isShown(before, node.id)
            && !former.placement.hasSamePosition(node.placement);
  }

  /**
   * Enter takes two edits: the new part passes the children of the split node, which then follow
   * it. Together they keep the order. Returns the part if this edit is the second, or else null.
   */
  private @Nullable Node findFollowedPart(List<Node> positioned) {
    Node part = positioned.isEmpty() ? null : nodes.getParent(positioned.getFirst());
    if (part == null
        || part.textFamily == part.id
        || !part.state.isVisible()
        || part.hasKind(EntryKind.TARGET)
        || part.hasKind(EntryKind.UNDO)
        || OrderDetector.listEntries(part).stream()
            .noneMatch(order -> order.isReordering() && order.id() == edit.getFirstId() - 1)) {
      return null;
    }
    Node head = ChildLists.findListedSibling(nodes, part, -1);
    Node formerHead = head == null ? null : NodeTable.getBefore(head);
    LongList children = ChildLists.getVisibleChildren(nodes, part);
    return formerHead != null
            && children.size() == positioned.size()
            && children.equals(ChildLists.getVisibleChildren(before, formerHead))
        ? part
        : null;
  }

  /** Replaces the entry by which the split of {@code part} has reordered it. */
  private void withdrawReordering(Node part) {
    long entryId = edit.getFirstId() - 1;
    draftsByHolder.values().forEach(child -> child.moveIds.rem(entryId));
    Draft draft = createDraft(part);
    addNeighbours(draft, part);
    OrderDetector.listEntries(part)
        .forEach(order -> draft.moveIds.addAll(LongList.of(order.moves())));
    draftsByHolder.put(part.id, draft);
    edit.removeEntry(part.id, entryId);
    isReordering = false;
  }

  private Draft createDraft(Node holder) {
    seenIds.addAll(OrderDetector.listPositionIds(holder));
    OrderDetector.listEntries(holder).forEach(order -> seenIds.add(order.id()));
    return new Draft(holder, new LongArrayList(), new LongArrayList());
  }

  /** An empty leaf counts, as its text may be typed later. */
  private boolean hasPassedNode(Node node) {
    Neighbours found =
        findNeighbours(
            node,
            each ->
                (each.getChildCount() == 0 || OrderDetector.hasContent(nodes, each))
                    && wasShown(each));
    return wasReversed(found.previous(), found.first()) || wasReversed(found.last(), found.next());
  }

  /** Returns whether the start of {@code node} was shown before the transaction. */
  private boolean wasShown(Node node) {
    TextAnchor start = TextAnchor.findStart(nodes, node.id);
    return start != null && start.findShownMember(before) != null;
  }

  private boolean wasReversed(@Nullable Node first, @Nullable Node second) {
    AnchorPair former =
        first == null || second == null
            ? null
            : findPair(before, TextAnchor.getEndId(nodes, first), second.id);
    return former != null && former.isReversed();
  }

  private @Nullable AnchorPair findPair(NodeSource state, long endId, long startId) {
    return AnchorPair.find(
        state, TextAnchor.findEnd(nodes, endId), TextAnchor.findStart(nodes, startId));
  }

  private Neighbours findNeighbours(Node node, Predicate<Node> isMatch) {
    NeighbourFinder finder = new NeighbourFinder(nodes, isMatch);
    return node.state.isVisible()
        ? finder.findAroundSubtree(node)
        : finder.findAroundText(nodes.resolveUndonePart(node));
  }

  private void addNeighbours(Draft draft, Node node) {
    Neighbours found = findNeighbours(node, each -> OrderDetector.hasContent(nodes, each));
    addPair(draft, nodes, found.previous(), found.first());
    addPair(draft, nodes, found.last(), found.next());
  }

  /** A concurrent edit can put either of them into the moved node without passing content. */
  private void addFormerNeighbours(Draft draft) {
    Node former = before.findVisibleNode(draft.holder.id);
    if (former != null) {
      Neighbours found =
          new NeighbourFinder(before, each -> OrderDetector.hasContent(before, each))
              .findAroundSubtree(former);
      addPair(draft, before, found.previous(), found.next());
    }
  }

  /** Adds the end of {@code first} and the start of {@code second}, both nodes of {@code state}. */
  private void addPair(Draft draft, NodeSource state, @Nullable Node first, @Nullable Node second) {
    if (first == null || second == null) {
      return;
    }
    long endId = TextAnchor.getEndId(state, first);
    AnchorPair present = findPair(nodes, endId, second.id);
    if (present == null || present.isReversed()) {
      return;
    }
    draft.anchors.addAll(LongList.of(endId, second.id));
    LongSet visitedIds = new LongOpenHashSet();
    for (Node member : List.of(first, second)) {
      // Outermost first, as a host lists the members of each of its members.
      for (Node carrier : AnchorPair.listCarriers(nodes, nodes.getNode(member.id)).reversed()) {
        seenIds.addAll(OrderDetector.listMoveIds(nodes, carrier));
        if (!visitedIds.contains(carrier.id)) {
          for (Node joined : Joins.listMembers(nodes, carrier)) {
            visitedIds.add(joined.id);
            OrderDetector.listEntries(joined).forEach(order -> seenIds.add(order.id()));
          }
        }
      }
    }
  }

  /**
   * Adds the moves of each carrier that the content of {@code node} has entered or left. They must
   * still account for the pairs that they have reversed.
   */
  private void addInheritedMoves(Draft draft, Node node) {
    Node source = findSource(edit, before, node);
    if (source == null) {
      return;
    }
    LongSet changedIds = new LongOpenHashSet();
    AnchorPair.listCarriers(before, source).forEach(carrier -> changedIds.add(carrier.id));
    for (Node carrier : AnchorPair.listCarriers(nodes, draft.holder)) {
      if (!changedIds.add(carrier.id)) {
        changedIds.remove(carrier.id);
      }
    }
    changedIds.add(draft.holder.id);
    for (long id : changedIds) {
      Node carrier = before.findNode(id);
      if (carrier != null) {
        draft.moveIds.addAll(OrderDetector.listMoveIds(before, carrier));
      }
    }
  }

  /** Returns the node that had the content of {@code node} before, or null for new content. */
  static @Nullable Node findSource(EditContext edit, NodeSource before, Node node) {
    Node former = before.findNode(node.id);
    if (!node.isPart() || (former != null && !former.isUndonePart())) {
      return former;
    }
    Node family = before.findNode(node.getFamily(node.getSplitKind()));
    return family == null
        ? null
        : before.findNode(
            KeyRange.findOwner(family, node.getSplitKind(), node.getBoundaryKey(), edit.sites));
  }

  private void writeEntries() {
    for (Draft draft : draftsByHolder.values()) {
      seenIds.addAll(draft.moveIds);
      if (isReordering && !draft.holder.isNew()) {
        draft.moveIds.clear(); // Whoever has seen this entry has seen those moves.
      }
    }
    seenIds.removeIf((long id) -> edit.isOwnSite(id));
    long[] context = PackedIds.createContext(new LongArrayList(seenIds));
    for (Draft draft : draftsByHolder.values()) {
      edit.insertEntry(
          draft.holder.id,
          new Entry.SeenOrder(
              edit.createId(),
              draft.anchors.toLongArray(),
              context,
              PackedIds.createContext(draft.moveIds),
              isReordering));
    }
    // An earlier entry stays while it is a conflict, as this author has not chosen that order.
    for (Draft draft : draftsByHolder.values()) {
      for (Entry.SeenOrder order : OrderDetector.listEntries(nodes.getNode(draft.holder.id))) {
        if (!edit.isNew(order.id()) && OrderDetector.listReversedPairs(nodes, order).isEmpty()) {
          edit.removeEntry(draft.holder.id, order.id());
        }
      }
      removeEntriesOfEnteredNodes(draft.holder);
    }
  }

  /** A move into an empty node passes no content, but passes a label that is typed later. */
  private void removeEntriesOfEnteredNodes(Node node) {
    for (Node parent = node.state.isVisible() ? nodes.getParent(node) : null;
        parent != null && !OrderDetector.hasContent(nodes, parent);
        parent = nodes.getParent(parent)) {
      for (Entry.SeenOrder order : OrderDetector.listEntries(parent)) {
        long parentId = parent.id;
        if (OrderDetector.listReversedPairs(nodes, order).stream()
            .anyMatch(pair -> pair.secondHost().id == parentId)) {
          edit.removeEntry(parentId, order.id());
        }
      }
    }
  }
}
