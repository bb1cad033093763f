package keel.core.edit.tree;

import java.util.List;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.conflict.ChoiceConflicts;
import keel.core.conflict.Displacement;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.tree.Candidates;
import keel.core.tree.Placements;

/** Puts a node exactly where one side of a move conflict put it. */
public record MoveConflictResolver(EditContext edit, MoveOperations moves) {
  /** For a rejected move, first takes back the move that it crossed. */
  public void applyMove(Node node, Conflict conflict, Conflict.Side side) {
    Entry.Placement target =
        Objects.requireNonNull(ChoiceConflicts.findPlacement(node, edit.sites.pack(side.entry())));
    Node crossing = Placements.findCrossingNode(edit.nodes, node, target);
    if (crossing != null && conflict.kind() == Conflict.Kind.REJECTED_MOVE) {
      Entry.Placement previous = Candidates.getNext(crossing, crossing.placement);
      Node parent = edit.nodes.getOwner(previous);
      if (parent.state.isVisible() && !edit.nodes.isAncestorOrSelf(node, parent)) {
        moveToPlacement(crossing, previous);
      } else {
        Position afterNode = new Position.After(edit.sites.unpack(node.id));
        moves.moveNode(crossing, edit.nodes.getOwner(node.placement), afterNode);
      }
    }
    moveToPlacement(node, target);
  }

  /**
   * Moves the displaced {@code node} and its run back to the side on which their author saw them.
   * Refuses if that contradicts an order that was recorded around a moved node.
   */
  public void restoreOrder(Node node) {
    Displacement displacement = Objects.requireNonNull(Displacement.find(edit.nodes, node));
    moveDisplacedRun(node, displacement);
    if (new RestoredOrderCheck(edit, displacement.crossing().node()).contradictsSeenOrder()) {
      throw Arguments.createBadRequest(
          "the order cannot be restored, as other edits have rearranged the content around it;"
              + " move the item yourself");
    }
  }

  private void moveDisplacedRun(Node node, Displacement listed) {
    Displacement displacement = listed;
    if (displacement.neighbour().id == node.id
        || displacement.crossing().cause() == Entry.Crossing.Cause.TEXT_JOIN) {
      moves.restoreNode(edit.nodes.getNode(displacement.crossing().node()));
      displacement = Displacement.find(edit.nodes, node);
      if (displacement == null || displacement.neighbour().id == node.id) {
        return;
      }
    }
    Node successor = displacement.findFormerSuccessor(edit.nodes);
    Node neighbour = displacement.neighbour();
    List<Node> run = displacement.listRun(edit.nodes);
    if (successor != null) {
      moveRun(
          run,
          edit.nodes.getOwner(successor.placement),
          Placements.findPosition(edit.nodes, successor, successor.placement));
    } else if (displacement.crossing().cause() == Entry.Crossing.Cause.TEXT_SPLIT
        || displacement.crossing().cause() == Entry.Crossing.Cause.TEXT_END) {
      Node parent = displacement.findLastPart(edit.nodes);
      for (Node child : displacement.listRunWithKnownSiblings(edit.nodes)) {
        moves.moveNode(
            child, parent, Placements.findPositionAmongFormerSiblings(edit.nodes, child, parent));
      }
    } else {
      moveRun(
          run,
          edit.nodes.getOwner(neighbour.placement),
          new Position.After(edit.sites.unpack(neighbour.id)));
    }
  }

  /** Repeats the move of {@code node}, so that a concurrent, opposite choice conflicts with it. */
  public void confirmMove(Node node) {
    if (node.state == NodeState.LIVE) {
      edit.runWithoutInverses(
          () -> moves.placeNode(node, node.placement.family(), node.placement.key()));
    }
  }

  private void moveRun(List<Node> run, Node parent, Position start) {
    Position position = start;
    for (Node node : run) {
      moves.moveNode(node, parent, position);
      position = new Position.After(edit.sites.unpack(node.id));
    }
  }

  private void moveToPlacement(Node node, Entry.Placement placement) {
    moves.moveNode(
        node,
        edit.nodes.getOwner(placement),
        Placements.findPosition(edit.nodes, node, placement),
        placement.key());
  }
}
