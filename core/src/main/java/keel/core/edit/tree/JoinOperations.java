package keel.core.edit.tree;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.conflict.AttributeScopes;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeText.Segment;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/** Joins the text of a node to the one before it; see {@link Joins}. A restore reverts that. */
public final class JoinOperations {
  private final EditContext edit;
  private final NodeTable nodes;
  private final MoveOperations moves;
  private final DeleteOperations deletes;

  public JoinOperations(EditContext edit, MoveOperations moves, DeleteOperations deletes) {
    this.edit = edit;
    this.nodes = edit.nodes;
    this.moves = moves;
    this.deletes = deletes;
  }

  /** Does nothing if {@code target} shows the text of {@code node} already. */
  public void joinText(Node node, Node target) {
    Node host = nodes.getNode(Joins.findHost(nodes, target.id));
    if (node.id != host.id && Joins.findHost(nodes, node.id) == host.id) {
      return;
    }
    Arguments.checkLive(node, edit.sites);
    Arguments.checkLive(host, edit.sites);
    if (nodes.getParent(node) == null || findPredecessor(node).id != host.id) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "target "
              + edit.sites.unpack(target.id)
              + " is neither the previous sibling of node "
              + edit.sites.unpack(node.id)
              + " nor the parent of which it is the first child");
    }
    if (host.id == nodes.getOwner(node.placement).id && hasUnseenTail(host)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "target " + edit.sites.unpack(target.id) + " has been split since base.version");
    }
    applyJoin(node, host);
  }

  /** Returns the text of {@code target} if a join would fuse a word that its author did not see. */
  public @Nullable NodeText findTextBeforeUnseenWord(Node node, Node target) {
    BaseVersion version = edit.requestVersion;
    Node host = nodes.getNode(Joins.findHost(nodes, target.id));
    if (version == null || node.state != NodeState.LIVE || host.state != NodeState.LIVE) {
      return null;
    }
    edit.texts.openText(host);
    edit.texts.openText(node);
    NodeText text = NodeText.of(nodes, host);
    return new JoinJunction(edit, version).formsUnseenWord(text, NodeText.of(nodes, node))
        ? text
        : null;
  }

  private boolean hasUnseenTail(Node host) {
    return edit.requestVersion != null
        && edit.requestVersion
                .listParts(Joins.listMembers(nodes, host).getLast(), EntryKind.TEXT_BOUNDARY)
                .size()
            > 1;
  }

  /**
   * Reverts a split or repeats a join. Returns false unless the node before {@code node} still ends
   * with text of {@code family}, so it keeps what others have moved or inserted between them, or
   * into {@code node}.
   */
  public boolean rejoinText(Node node, long family) {
    if (node.state != NodeState.LIVE) {
      return node.isUndonePart() || Joins.isJoined(nodes, node);
    }
    Node target = findPredecessor(node);
    boolean isAdjacent =
        target.state == NodeState.LIVE
            && !new Crossings(edit).hasChildBefore(target, node)
            && endsWithFamily(target, family)
            && !holdsPreviousPart(target, node)
            && !AttributeScopes.hasChangeOfOnePart(nodes, target, node)
            && ChildLists.getVisibleChildren(nodes, node)
                .longStream()
                .allMatch(child -> edit.isByUndoingAuthor(nodes.getNode(child).placement.id()));
    if (isAdjacent) {
      applyJoin(node, target);
    } else {
      returnMovedChildren(node);
    }
    return isAdjacent;
  }

  /** The redo of a join has moved the children of {@code node} before the join is skipped. */
  private void returnMovedChildren(Node node) {
    for (Inverse inverse : List.copyOf(edit.inverses)) {
      if (inverse instanceof Inverse.RevertMove move
          && move.previous().family() == node.childFamily) {
        Node child = nodes.getNode(move.node());
        if (!edit.nodes.isAncestorOrSelf(child, node)) {
          moves.placeNode(child, node.childFamily, move.previous().key());
        }
      }
    }
  }

  /** Returns whether the text before that of {@code part} has been indented into {@code target}. */
  private boolean holdsPreviousPart(Node target, Node part) {
    Boundaries boundaries = nodes.getTextFamily(part).getBoundaries(EntryKind.TEXT_BOUNDARY);
    int index = boundaries.findMember(part.id);
    Node host =
        index < 1
            ? null
            : nodes.findVisibleNode(Joins.findHost(nodes, boundaries.getMember(index - 1)));
    return host != null
        && host.id != target.id
        && nodes.getOwner(part.placement).id != target.id
        && edit.nodes.isAncestorOrSelf(target, host)
        && !new Crossings(edit).wasJoinedTo(target, part);
  }

  private boolean endsWithFamily(Node host, long family) {
    for (Segment segment : NodeText.of(nodes, host).segments().reversed()) {
      if (segment.member().textFamily == family || segment.slice().length() > 0) {
        return segment.member().textFamily == family;
      }
    }
    return false;
  }

  /** Reverts a join. Does nothing if it is no longer in effect, or someone has deleted its text. */
  public void separateText(Node node) {
    for (Entry.DeleteMarker marker : node.listOverriddenMarkers()) {
      if (edit.isByUndoingAuthor(marker.id())) {
        new BoundaryCopies(edit).removeEntry(node, marker);
      }
    }
    Entry.Join join = Joins.findJoin(nodes, node);
    if (join == null
        || deletes.listOwnMarkers(node).isEmpty()
        || Joins.isDeletedAfterJoin(nodes, node)) {
      return;
    }
    Node host = nodes.getNode(Joins.findHost(nodes, node));
    boolean wasMovedWithHost =
        NodeText.of(nodes, host).listMembers().stream()
            .anyMatch(
                member ->
                    member.placement.kind() == EntryKind.TARGET
                        && node.getDeleteMarkers().stream()
                            .anyMatch(marker -> member.placement.supersedes(marker.id())));
    new Crossings(edit).recordSeparation(node);
    for (Entry.DeleteMarker marker : node.getDeleteMarkers()) {
      new BoundaryCopies(edit).removeCopies(nodes.getNode(join.family()), marker.id());
      deletes.withdrawMarker(node, marker, true);
    }
    if (host.state.isVisible()
        && wasMovedWithHost
        && nodes.getOwner(node.placement).id != host.id
        && nodes.getParent(host) != null
        && !edit.nodes.isAncestorOrSelf(node, host)) {
      edit.runWithoutInverses(() -> moves.moveDirectlyAfter(node, host));
    } else if (host.state.isVisible()) { // Others may have deleted its former parent.
      edit.runWithoutInverses(() -> moves.restoreNode(node));
    }

    if (node.state == NodeState.LIVE
        && nodes.getOwner(node.placement).id == host.id
        && new ChildKeys(edit).findPreviousSibling(node) != null) {
      // As part of the host's text, it preceded the children that were inserted since.
      edit.runWithoutInverses(() -> moves.moveNode(node, host, Position.FIRST));
    }
    edit.removeEntries(node, EntryKind.JOIN_MARKER);
    edit.inverses.add(new Inverse.JoinText(node.id, join.family()));
  }

  /**
   * Makes {@code sibling} show all of {@code tail}, the segments that followed its split point. A
   * boundary takes along only what was joined to the member that it divides, and concurrent joins
   * can attach several nodes to an earlier member.
   */
  void moveTail(Node sibling, List<Segment> tail) {
    NodeText text = NodeText.of(nodes, sibling);
    while (text.segments().size() <= tail.size()) {
      Node member = tail.get(text.segments().size() - 1).member();
      Node family = nodes.getTextFamily(member);
      for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
        if (join.member() == member.id
            && member.findEntry(join.markerId()) >= 0
            && !member.isSuperseded(join.markerId())) {
          retireJoin(family, join);
          insertJoin(member, join.markerId(), text);
        }
      }
      text = NodeText.of(nodes, sibling);
    }
  }

  /**
   * Replaces {@code join} in the member's {@code family} by one that names no marker. It keeps the
   * link to the former target, which a merge or a history of the member's text needs.
   */
  private void retireJoin(Node family, Entry.Join join) {
    edit.removeEntry(family.id, join.id());
    if (join.family() != family.id) {
      long id = edit.createId();
      edit.insertEntry(
          family.id, new Entry.Join(id, join.member(), id, join.family(), join.nextMember()));
    }
  }

  private void applyJoin(Node node, Node target) {
    edit.texts.openText(target);
    edit.texts.openText(node);
    if (node.hasDeleteMarker()) { // The marker that a move overrode would hide the text.
      moves.placeNode(node, node.placement.family(), node.placement.key());
    }

    edit.removeEntries(node, EntryKind.JOIN_MARKER);
    if (nodes.getOwner(node.placement).id != target.id) {
      edit.insertEntry(
          node.id, new Entry.JoinMarker(edit.createId(), node.placement.id(), node.id));
      new Crossings(edit).recordTextMove(target, node, false);
    } else {
      new Crossings(edit).recordJoinToParent(target, node);
    }
    moveChildren(node, target);
    new KeepMarkers(edit).removeNewMarkers(node);
    NodeText text = NodeText.of(nodes, target);
    long markerId = deletes.insertJoinMarker(node, target);
    insertJoin(node, markerId, text);
    edit.texts.insertJoinContext(node, markerId);
    new Crossings(edit).markEarlierSplitsSeen(target);
    new AttributeCopier(edit, target).recordDifferences(node, markerId);
    edit.inverses.add(new Inverse.SeparateText(node.id));
  }

  /** Keeps the document order, also if {@code target} is the parent. */
  private void moveChildren(Node node, Node target) {
    boolean isParent = nodes.getOwner(node.placement).id == target.id;
    Node previous = node;
    Map<Long, int[]> moved = node.getChildCount() == 0 ? Map.of() : listMovedChildren(node);
    int[] prefix =
        isParent || !moved.isEmpty() ? null : new ChildKeys(edit).createJoinPrefix(node, target);
    while (node.getChildCount() > 0) {
      Node child = nodes.getNode(node.getChild(0));
      moves.moveWithoutRestoring(
          child,
          target,
          isParent
              ? new Position.After(edit.sites.unpack(previous.id))
              : findPositionInTarget(child, target, moved),
          prefix);
      previous = child;
    }
  }

  /**
   * Returns the former keys of the children that this undo or redo has taken out of {@code node}.
   */
  private Map<Long, int[]> listMovedChildren(Node node) {
    Map<Long, int[]> keys = new HashMap<>();
    for (Inverse inverse : edit.inverses) {
      Entry.Placement former =
          switch (inverse) {
            case Inverse.RevertMove move -> move.previous();
            case Inverse.RepeatMove move -> move.target();
            default -> null;
          };
      if (former != null && former.family() == node.childFamily) {
        keys.put(inverse.node(), former.key());
      }
    }
    return keys;
  }

  /** Returns the position before the later siblings of {@code child} that are in {@code target}. */
  private Position findPositionInTarget(Node child, Node target, Map<Long, int[]> formerKeys) {
    for (int index = 0; index < target.getChildCount() && !formerKeys.isEmpty(); index++) {
      int[] key = formerKeys.get(target.getChild(index));
      if (key != null && edit.keys.isOrdered(child.placement.key(), key)) {
        Node sibling = nodes.getNode(target.getChild(index));
        return Placements.findPosition(nodes, sibling, sibling.placement);
      }
    }
    return Position.LAST;
  }

  private void insertJoin(Node member, long markerId, NodeText target) {
    Segment last = target.segments().getLast();
    Node family = last.slice().family();
    long nextMember = Joins.findNextMember(family, last.member().id);
    new BoundaryCopies(edit).copyEnd(last.member(), EntryKind.TEXT_BOUNDARY, markerId);
    new BoundaryCopies(edit).renewForText(family);
    edit.insertEntry(
        family.id, new Entry.Join(edit.createId(), member.id, markerId, family.id, nextMember));
    if (member.textFamily != family.id) {
      edit.insertEntry(
          member.textFamily,
          new Entry.Join(edit.createId(), member.id, markerId, family.id, nextMember));
    }
  }

  /** Returns the previous visible sibling of the live {@code node}, or else its parent. */
  private Node findPredecessor(Node node) {
    Node sibling = new ChildKeys(edit).findPreviousSibling(node);
    return sibling != null ? sibling : nodes.getOwner(node.placement);
  }
}
