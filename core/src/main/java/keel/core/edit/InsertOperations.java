package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.NodeViews;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/** Insert subtree and the two splits: the operations that create nodes. */
final class InsertOperations {
  /** Attributes that identify an element, which a split-off sibling must not repeat. */
  private static final Set<String> IDENTIFYING_ATTRIBUTES = Set.of("id", "xml:id");

  private record PendingNode(NodeContent content, long family, int[] key) {}

  private final EditContext edit;
  private final TreeResolver tree;
  private final TreeSummary summary;
  private final MoveOperations moves;
  private final JoinOperations joins;

  InsertOperations(
      EditContext edit,
      TreeResolver tree,
      TreeSummary summary,
      MoveOperations moves,
      JoinOperations joins) {
    this.joins = joins;
    this.edit = edit;
    this.tree = tree;
    this.summary = summary;
    this.moves = moves;
  }

  void insertRoot(NodeContent content) {
    if (summary.rootId != PackedIds.NONE) {
      throw Arguments.createBadRequest("parent is required: the manual has a root");
    }
    createSubtree(
        new PendingNode(content, PackedIds.NONE, OrderKeys.getInitialKey(0)), edit.createId());
  }

  void insertSubtree(Node parent, Position position, NodeContent content) {
    boolean isParentRetained = parent.state == NodeState.RETAINED;
    long id = edit.createId();
    int[] key = moves.createChildKey(parent, position, PackedIds.NONE, id);
    createSubtree(new PendingNode(content, parent.childFamily, key), id);
    if (isParentRetained) { // A target that the deleter has not seen keeps the new node visible.
      moves.placeNode(edit.nodes.getNode(id), parent.childFamily, key);
    }
    edit.inverses.add(new Inverse.DeleteNode(id));
  }

  void splitChildren(Node node, Node at, @Nullable String label) {
    checkSplittable(node);
    int index = ChildLists.findChild(edit.nodes, node, at.id);
    if (index < 0) {
      throw Arguments.createBadRequest(
          "at="
              + edit.sites.unpack(at.id)
              + " is not a visible child of node "
              + edit.sites.unpack(node.id));
    }
    String siblingLabel =
        label == null ? NodeViews.getLabel(node) : Arguments.checkText("label", label);
    ChildGap gap = ChildGap.before(edit.nodes, node, index, PackedIds.NONE);
    NodeText text = NodeText.of(edit.nodes, node);
    long sibling =
        createSibling(
            text,
            text.segments().size(),
            EntryKind.CHILD_BOUNDARY,
            moves.skipJoinedMembers(node, index, PackedIds.NONE, gap),
            gap.right(),
            siblingLabel);
    edit.inverses.add(new Inverse.JoinChildren(sibling));
  }

  /** Splits the node that shows the text at {@code cursor}. */
  void splitText(TextCursor cursor) {
    Node node = edit.nodes.getNode(Joins.findHost(edit.nodes, cursor.member()));
    checkSplittable(node);
    NodeText text = NodeText.of(edit.nodes, node);
    int headCount = text.findSegment(cursor.member()) + 1;
    long sibling =
        createSibling(
            text,
            headCount,
            EntryKind.TEXT_BOUNDARY,
            cursor.getLeftKey(),
            cursor.getRightKey(),
            "");
    joins.moveTail(
        edit.nodes.getNode(sibling), text.segments().subList(headCount, text.segments().size()));
    edit.inverses.add(new Inverse.JoinText(sibling, cursor.slice().family().id));
  }

  private void createSubtree(PendingNode root, long rootId) {
    List<PendingNode> stack = new ArrayList<>();
    createNode(root, rootId, stack);
    while (!stack.isEmpty()) {
      createNode(stack.removeLast(), edit.createId(), stack);
    }
    tree.resolve();
  }

  private void createNode(PendingNode pending, long id, List<PendingNode> stack) {
    NodeContent content = pending.content();
    edit.createNode(
        Entry.Placement.createInitial(id, pending.family(), pending.key()),
        Arguments.checkName("type", content.type()),
        id,
        id,
        Arguments.checkText("text", content.text()));
    addInitialValues(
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

  /** Every later value causally follows an initial one, so these need no timestamp. */
  private void addInitialValues(long node, String label, Map<String, String> attributes) {
    if (!label.isEmpty()) {
      edit.insertEntry(node, new Entry.Value(edit.createId(), EntryKind.LABEL, 0, "", label));
    }
    attributes.forEach(
        (name, value) ->
            edit.insertEntry(
                node, new Entry.Value(edit.createId(), EntryKind.ATTRIBUTE, 0, name, value)));
  }

  private void checkSplittable(Node node) {
    if (node.id == summary.rootId) {
      throw Arguments.createBadRequest("the root cannot be split");
    }
    Arguments.checkLive(node, edit.sites);
  }

  /**
   * Inserts a boundary of {@code kind} between two keys, and the sibling that it gives the rest.
   *
   * @param headCount the number of segments of {@code text} that its node keeps; a text boundary
   *     divides the last of them
   */
  private long createSibling(
      NodeText text,
      int headCount,
      EntryKind kind,
      int @Nullable [] left,
      int @Nullable [] right,
      String label) {
    moves.skipRejectedCandidates();
    Node node = text.getNode();
    boolean dividesChildren = kind == EntryKind.CHILD_BOUNDARY;
    Node family =
        dividesChildren
            ? edit.nodes.getNode(node.childFamily)
            : text.segments().get(headCount - 1).slice().family();
    Node parent = Objects.requireNonNull(edit.nodes.getParent(node));
    int[] nextKey =
        ChildGap.before(
                edit.nodes,
                parent,
                ChildLists.findChild(edit.nodes, parent, node.id) + 1,
                PackedIds.NONE)
            .right();
    Node previous = text.findLastAdjacentMember(headCount, nextKey, edit.sites);
    boolean isMember = (dividesChildren ? previous.childFamily : previous.textFamily) == family.id;
    int[] previousBoundary = isMember ? KeyRange.ofMember(family, kind, previous.id).lower() : null;

    SplitKeyFactory keys = new SplitKeyFactory(edit.keys);
    // The initial placement is beside the node's own, and so in a family older than both.
    long sibling = edit.createId();
    Entry.Placement initial = node.getInitialPlacement();
    boolean isSplitOff = (dividesChildren ? node.childFamily : node.textFamily) != node.id;
    int prefixLength = initial.key().length - (isSplitOff ? OrderKeys.SEGMENT_LENGTH : 0);
    edit.createNode(
        Entry.Placement.createInitial(
            sibling,
            initial.family(),
            keys.createNestedKey(initial.key(), prefixLength, PackedIds.getCounter(sibling))),
        node.type,
        dividesChildren ? family.id : sibling,
        dividesChildren ? sibling : family.id,
        "");

    long boundaryId = edit.createId();
    int[] boundary = keys.createBoundaryKey(left, right, PackedIds.getCounter(boundaryId));
    edit.insertEntry(family.id, new Entry.Boundary(boundaryId, kind, boundary, sibling));
    long targetId = edit.createId();
    int[] key =
        keys.createSiblingKey(
            kind,
            previous.placement.key(),
            previousBoundary,
            boundary,
            nextKey,
            PackedIds.getCounter(targetId));
    edit.insertEntry(
        sibling,
        Entry.Placement.createTarget(targetId, edit.timestamp, node.placement.family(), key));

    Map<String, String> attributes = new TreeMap<>(NodeViews.getAttributes(node));
    attributes.keySet().removeAll(IDENTIFYING_ATTRIBUTES);
    addInitialValues(sibling, label, attributes);
    edit.removeEntries(node, EntryKind.SPLIT);
    edit.insertEntry(
        node.id, new Entry.SplitMarker(edit.createId(), node.getEntries()[0].id(), sibling));
    tree.resolve();
    return sibling;
  }
}
