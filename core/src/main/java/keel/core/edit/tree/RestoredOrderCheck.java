package keel.core.edit.tree;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keel.core.conflict.OrderDetector;
import keel.core.edit.context.EditContext;
import keel.core.edit.tree.NeighbourFinder.Neighbours;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.AnchorPair;
import keel.core.tree.TextAnchor;

/**
 * Compares the moves of the open transaction with the {@linkplain Entry.SeenOrder seen orders}.
 *
 * @param opponentId the node on the conflict's other side, whose order the reviewer has rejected if
 *     it is a part: a split passes the children that it leaves behind
 */
record RestoredOrderCheck(EditContext edit, long opponentId) {
  /**
   * Returns whether a moved node is still out of order, or has reversed a pair at either end of its
   * path.
   */
  boolean contradictsSeenOrder() {
    NodeSource before = edit.nodes.createSourceBeforeTransaction();
    List<Node> moved =
        edit.nodes.getTouchedNodes().stream()
            .filter(node -> node.state.isVisible() && edit.isNew(node.placement.id()))
            .toList();
    return moved.stream().flatMap(RestoredOrderCheck::streamEntries).anyMatch(this::isReversed)
        || moved.stream().anyMatch(node -> hasPassedNextPart(before, node))
        || moved.stream()
            .flatMap(
                node ->
                    Stream.of(before, edit.nodes).flatMap(state -> streamNearby(state, node.id)))
            .filter(node -> node.id != opponentId || !node.isPart())
            .distinct()
            .flatMap(RestoredOrderCheck::streamEntries)
            .anyMatch(this::isConcealed);
  }

  private boolean isReversed(Entry.SeenOrder order) {
    return !OrderDetector.listReversedPairs(
            edit.nodes, order, id -> order.covers(id) || edit.isNew(id))
        .isEmpty();
  }

  /** Returns whether the moves would make a reversed pair of {@code order} look deliberate. */
  private boolean isConcealed(Entry.SeenOrder order) {
    return isReversed(order) && OrderDetector.listReversedPairs(edit.nodes, order).isEmpty();
  }

  /** The parts of one text have an order even if no entry records it. */
  private boolean hasPassedNextPart(NodeSource before, Node node) {
    long partId = TextAnchor.getEndId(edit.nodes, node);
    return partId != node.textFamily
        && isPartReversed(edit.nodes, partId)
        && !isPartReversed(before, partId);
  }

  private static boolean isPartReversed(NodeSource state, long partId) {
    AnchorPair pair =
        AnchorPair.find(
            state, TextAnchor.findEnd(state, partId), TextAnchor.findStart(state, partId));
    return pair != null && pair.isReversed();
  }

  /** Returns the carriers of the node {@code id} and of its neighbours in {@code state}. */
  private static Stream<Node> streamNearby(NodeSource state, long id) {
    Node node = state.findVisibleNode(id);
    if (node == null) {
      return Stream.empty();
    }
    Neighbours found =
        new NeighbourFinder(state, each -> OrderDetector.hasContent(state, each))
            .findAroundSubtree(node);
    return Stream.of(found.previous(), found.first(), found.last(), found.next())
        .filter(Objects::nonNull)
        .flatMap(member -> AnchorPair.listCarriers(state, member).stream());
  }

  private static Stream<Entry.SeenOrder> streamEntries(Node node) {
    return OrderDetector.listEntries(node).stream();
  }
}
