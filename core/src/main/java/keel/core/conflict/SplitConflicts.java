package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.ChildLists;
import keel.core.tree.Deletion;
import keel.core.tree.Joins;

/** Finds the splits that another author did not see, for the node of {@code text}. */
record SplitConflicts(NodeSource nodes, NodeText text, ConflictSink sink) {
  void addConflicts() {
    List<Conflict.Side> sides = findUnseenSplits();
    if (sides.isEmpty()) {
      addEqualSplitConflicts();
    } else {
      sink.addConflict(Conflict.Kind.CONCURRENT_SPLIT, sides);
    }
    addSeparatedInsertConflict();
    addOverriddenUndoConflict();
    addDeletedPartConflict();
    addRegroupedPartConflict();
  }

  private void addRegroupedPartConflict() {
    Node part = text.getNode();
    Entry.Crossing crossing =
        part.state.isVisible() ? UndoneMoves.findUnseenRegrouping(nodes, part) : null;
    if (crossing != null) {
      sink.addConflict(
          Conflict.Kind.CONCURRENT_SPLIT,
          List.of(
              createSide(Conflict.Action.SPLIT, part.id, part.id),
              TreeConflicts.createMoveSide(nodes, part.placement)));
    }
  }

  /**
   * An indent or outdent has taken content out of a part that was concurrently split off and
   * deleted.
   */
  private void addDeletedPartConflict() {
    Node part = text.getNode();
    if (part.state.isVisible() || nodes.getRules() == MergeRules.FORMAT_2) {
      return;
    }
    List<Conflict.Side> sides = new ArrayList<>(0);
    for (Entry.Crossing crossing :
        Regroupings.selectUnreverted(UnseenCrossings.listExitsFromPart(nodes, part))) {
      Node content = Regroupings.findContent(nodes, crossing);
      if (content != null) {
        sides.add(createSide(Conflict.Action.REGROUP, crossing.id(), content.id));
      }
    }
    if (!sides.isEmpty()) {
      sides.addFirst(createSide(Conflict.Action.SPLIT, part.id, part.id));
      sink.addConflict(Conflict.Kind.CHANGED_ORDER, sides);
    }
  }

  /**
   * A concurrent edit has kept the next text part, whose split was undone. A child whose author did
   * not rely on that boundary now lies between the halves.
   */
  private void addOverriddenUndoConflict() {
    Node node = text.getNode();
    Entry.Boundary end =
        node.state.isVisible()
            ? text.segments().getLast().slice().findEndBoundary(nodes.sites)
            : null;
    if (end == null || node.getChildCount() == 0 || !Joins.isShown(nodes, end.member())) {
      return;
    }
    List<Long> owners =
        nodes
            .getTextFamily(text.listMembers().getLast())
            .<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY)
            .stream()
            .filter(copy -> copy.member() == end.member())
            .map(Entry.Boundary::owner)
            .toList();
    if (end.isPermanent() || owners.contains(end.member())) {
      return;
    }
    ChildLists.getVisibleChildren(nodes, node)
        .longStream()
        .mapToObj(nodes::getNode)
        .filter(
            child ->
                !owners.contains(child.placement.id()) && Displacement.find(nodes, child) == null)
        .findFirst()
        .ifPresent(
            child ->
                sink.addConflict(
                    Conflict.Kind.CONCURRENT_SPLIT,
                    List.of(
                        createSide(Conflict.Action.SPLIT, end.member(), end.member()),
                        createSide(Conflict.Action.INSERT, child.placement.id(), child.id))));
  }

  /** A move removes the split markers that it saw, and a deletion's context covers those it saw. */
  private List<Conflict.Side> findUnseenSplits() {
    Node node = text.getNode();
    List<Conflict.Side> sides = new ArrayList<>();
    boolean wasMoved = false;
    boolean wasDeleted = false;
    for (Entry.SplitMarker marker : node.<Entry.SplitMarker>getList(EntryKind.SPLIT)) {
      boolean missedMove = marker.placementId() != node.getFirstPlacement().id();
      boolean missedDelete =
          node.state != NodeState.LIVE
              && node.hasDeleteMarker()
              && !Joins.excludeJoinDeletions(nodes, node).covers(marker.id());
      if (missedMove || missedDelete) {
        sides.add(createSide(Conflict.Action.SPLIT, marker.id(), marker.sibling()));
      }
      wasMoved |= missedMove;
      wasDeleted |= missedDelete;
    }
    if (wasMoved) {
      sides.add(TreeConflicts.createMoveSide(nodes, node.getFirstPlacement()));
    }
    if (wasDeleted) {
      sides.addAll(Deletion.of(node).createSides(nodes.sites));
    }
    return sides;
  }

  /**
   * Two splits at one offset leave an empty part between them, which nobody asked for. A split
   * removes the markers that it saw, so those of one node are concurrent.
   */
  private void addEqualSplitConflicts() {
    List<Entry.SplitMarker> markers = text.getNode().getList(EntryKind.SPLIT);
    for (Entry.SplitMarker first : markers.size() > 1 ? markers : List.<Entry.SplitMarker>of()) {
      Node part = nodes.findVisibleNode(first.sibling());
      if (part == null
          || part.getChildCount() > 0
          || !NodeText.of(nodes, part).getCharacters().isEmpty()) {
        continue;
      }
      Node last = NodeText.of(nodes, part).listMembers().getLast();
      long nextMember = Joins.findNextMember(nodes.getTextFamily(last), last.id);
      for (Entry.SplitMarker second : markers) {
        if (second.sibling() == nextMember && nodes.findVisibleNode(nextMember) != null) {
          sink.addConflict(
              Conflict.Kind.CONCURRENT_SPLIT,
              List.of(
                  createSide(Conflict.Action.SPLIT, first.id(), part.id),
                  createSide(Conflict.Action.SPLIT, second.id(), nextMember)));
        }
      }
    }
  }

  /**
   * One of the last children was inserted before a node that now is in a later part. A splitter who
   * saw the insert has removed its {@link Entry.NextSibling}.
   */
  private void addSeparatedInsertConflict() {
    Node node = text.getNode();
    if (!node.state.isVisible()
        || (node.childFamily == node.id && !node.hasKind(EntryKind.CHILD_BOUNDARY))) {
      return;
    }
    Node family = node.childFamily == node.id ? node : nodes.getNode(node.childFamily);
    Entry.Boundary end = family.getBoundaries(EntryKind.CHILD_BOUNDARY).findEnd(node.id);
    if (end == null) {
      return;
    }
    for (Node child : SeparatedInserts.findChildren(nodes, node, end)) {
      Entry.NextSibling link = child.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).getFirst();

      sink.addConflict(
          Conflict.Kind.CONCURRENT_SPLIT,
          List.of(
              createSide(Conflict.Action.SPLIT, end.member(), end.member()),
              createSide(Conflict.Action.INSERT, link.id(), child.id)));
    }
  }

  private Conflict.Side createSide(Conflict.Action action, long entryId, long target) {
    return new Conflict.Side(action, nodes.sites.unpack(entryId), null, nodes.sites.unpack(target));
  }
}
