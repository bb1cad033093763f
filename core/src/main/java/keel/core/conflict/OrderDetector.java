package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.Conflict;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PartKeys;
import keel.core.tree.AnchorPair;
import keel.core.tree.Placements;
import keel.core.tree.TextAnchor;

/**
 * Finds content that is no longer in the {@linkplain Entry.SeenOrder order that an author saw},
 * although nobody has moved it on purpose. It knows no command; see journal/order-detector.md.
 */
public final class OrderDetector {
  private OrderDetector() {}

  /** Adds one conflict for all reversed pairs of {@code text} that no other conflict explains. */
  static void addConflict(NodeSource nodes, NodeText text, ConflictSink sink) {
    Set<List<Conflict.Side>> sidePairs = new LinkedHashSet<>();
    for (NodeText.Segment segment : text.segments()) {
      for (Entry.SeenOrder order : listEntries(segment.member())) {
        for (AnchorPair pair : listReversedPairs(nodes, order)) {
          if (hasConcurrentEntry(pair, order)
              && hasContent(nodes, pair.firstHost())
              && hasContent(nodes, pair.secondHost())
              && !hasPositionConflict(nodes, pair)) {
            sidePairs.add(
                List.of(
                    createSide(nodes, order, pair.firstHost()),
                    createSide(nodes, order, pair.secondHost())));
          }
        }
      }
    }
    if (!sidePairs.isEmpty()) {
      sink.addConflict(
          Conflict.Kind.CHANGED_ORDER, sidePairs.stream().flatMap(List::stream).toList());
    }
  }

  private static Conflict.Side createSide(NodeSource nodes, Entry.SeenOrder order, Node target) {
    return new Conflict.Side(
        Conflict.Action.ORDER, nodes.sites.unpack(order.id()), null, nodes.sites.unpack(target.id));
  }

  public static List<Entry.SeenOrder> listEntries(Node node) {
    return node.getList(EntryKind.SEEN_ORDER);
  }

  /** Returns whether an author who positioned {@code node} had seen the entry {@code id}. */
  static boolean hasSeenEntry(Node node, long id) {
    return listEntries(node).stream().anyMatch(order -> order.covers(id));
  }

  /** Omits a pair of which an unseen move has carried one anchor. */
  public static List<AnchorPair> listReversedPairs(NodeSource nodes, Entry.SeenOrder order) {
    return listReversedPairs(nodes, order, order::covers);
  }

  /** Omits a pair of which a move that is not {@code isIgnored} has carried one anchor. */
  public static List<AnchorPair> listReversedPairs(
      NodeSource nodes, Entry.SeenOrder order, LongPredicate isIgnored) {
    List<AnchorPair> pairs = new ArrayList<>(0);
    long[] anchors = order.anchors();
    for (int index = 0; index < anchors.length; index += 2) {
      AnchorPair pair =
          AnchorPair.find(
              nodes,
              TextAnchor.findEnd(nodes, anchors[index]),
              TextAnchor.findStart(nodes, anchors[index + 1]));
      if (pair != null
          && pair.isReversed()
          && pair.exclusiveCarriers().stream()
              .allMatch(node -> listMoveIds(nodes, node).longStream().allMatch(isIgnored))) {
        pairs.add(pair);
      }
    }
    return pairs;
  }

  /** Returns whether {@code node} itself shows a label, text or picture. */
  public static boolean hasContent(NodeSource nodes, Node node) {
    return NodeViews.hasOwnContent(nodes, node)
        || NodeViews.getAttributes(node).containsKey(Blob.ATTRIBUTE);
  }

  /**
   * Returns the ids of the edits that may have reordered {@code node} on purpose. A move, undo or
   * rejection that no entry of the node covers, such as one of format 3, counts as such an edit.
   */
  public static LongList listMoveIds(NodeSource nodes, Node node) {
    LongList ids = listPositionIds(node);
    Node holder =
        node.placement.kind() == EntryKind.TARGET
            ? UnseenCrossings.findTargetHolder(nodes, node)
            : node;
    if (hasInheritedRestore(node)) {
      ids.rem(node.placement.id());
    } else if (holder.id != node.id) { // The entries of the holder say what its move was.
      ids.removeAll(listPositionIds(holder));
      ids.addAll(listMoveIds(nodes, holder));
    }
    List<Entry.SeenOrder> orders = listEntries(node);
    orders.forEach(order -> ids.removeIf((long id) -> order.covers(id)));
    for (Entry.SeenOrder order : orders) {
      ids.addElements(ids.size(), order.moves());
      if (order.isReordering()) {
        ids.add(order.id());
      }
    }
    return ids;
  }

  /** Returns the ids of the entries that have decided the position of {@code node}. */
  public static LongList listPositionIds(Node node) {
    LongList ids = new LongArrayList(0);
    if (node.placement.kind() != EntryKind.INITIAL) {
      ids.add(node.placement.id());
    }
    node.getEffectiveList(EntryKind.UNDO).forEach(undo -> ids.add(undo.id()));
    node.getEffectiveList(EntryKind.SKIP).forEach(skip -> ids.add(skip.id()));
    return ids;
  }

  /**
   * Returns whether {@code node} has inherited a target that left an earlier part at its derived
   * key, as a restore does. That part may have been moved or deleted since, so only keys are read.
   */
  private static boolean hasInheritedRestore(Node node) {
    Entry.Placement target = node.placement;
    if (target.kind() != EntryKind.TARGET || node.findEntry(target.id()) >= 0) {
      return false;
    }
    int[] holderKey = PartKeys.getBase(target.key());
    return PartKeys.isPartKey(holderKey)
        && Placements.hasPosition(
            node,
            target.withKey(
                PartKeys.createPartKey(
                    PartKeys.getBase(holderKey), node.getSplitKind(), node.getBoundaryKey())));
  }

  /** Returns whether an edit that is concurrent with {@code order} has positioned a carrier. */
  private static boolean hasConcurrentEntry(AnchorPair pair, Entry.SeenOrder order) {
    return pair.exclusiveCarriers().stream()
        .anyMatch(
            carrier ->
                (hasInheritedRestore(carrier) && !order.covers(carrier.placement.id()))
                    || listEntries(carrier).stream()
                        .anyMatch(other -> !order.covers(other.id()) && !other.covers(order.id())));
  }

  /** Such a conflict, open or dismissed, takes precedence, as it names the cause. */
  private static boolean hasPositionConflict(NodeSource nodes, AnchorPair pair) {
    List<Conflict.Side> sides = new ArrayList<>(0);
    for (Node node : pair.exclusiveCarriers()) {
      TreeConflicts conflicts =
          new TreeConflicts(nodes, NodeText.of(nodes, node), (_, found) -> sides.addAll(found));
      conflicts.addMoveConflicts();
      conflicts.addUnseenRegroupingConflict();
      if (!sides.isEmpty() || Displacement.find(nodes, node) != null) {
        return true;
      }
    }
    return Stream.of(pair.firstHost(), pair.secondHost())
        .anyMatch(host -> !JoinConflicts.findSides(nodes, NodeText.of(nodes, host)).isEmpty());
  }
}
