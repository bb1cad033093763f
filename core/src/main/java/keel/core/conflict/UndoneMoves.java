package keel.core.conflict;

import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import org.jspecify.annotations.Nullable;

/**
 * The undo of a move writes no target, so any concurrent move overrides it. It leaves a {@link
 * Entry.CrossingContext} instead, whose context is the withdrawn target, and whose key is {@link
 * Regroupings#WITHDRAWN_KEY} followed by the key to which the node returned.
 */
public final class UndoneMoves {
  private UndoneMoves() {}

  /** Returns the record for {@code node}, whose {@code target} has just been withdrawn. */
  public static Entry.CrossingContext createRecord(long id, Node node, Entry.Placement target) {
    return new Entry.CrossingContext(id, createKey(node.placement), new long[] {target.id()});
  }

  public static List<Entry.CrossingContext> listRecords(Node node) {
    int length = Regroupings.WITHDRAWN_KEY.length;
    List<Entry.CrossingContext> contexts = node.getList(EntryKind.CROSSING_CONTEXT);
    return contexts.isEmpty()
        ? contexts
        : contexts.stream()
            .filter(
                each ->
                    each.key().length > length
                        && OrderKeys.getCommonLength(each.key(), Regroupings.WITHDRAWN_KEY)
                            == length)
            .toList();
  }

  /** Returns whether a concurrent move has overridden an undo of {@code node}. */
  static boolean isOverridden(Node node) {
    return listRecords(node).stream().anyMatch(undo -> isOverridden(node, undo));
  }

  private static boolean isOverridden(Node node, Entry.CrossingContext undo) {
    return node.placement.kind() == EntryKind.TARGET
        && node.findEntry(node.placement.id()) >= 0
        && !node.placement.supersedes(undo.id())
        && !Arrays.equals(undo.key(), createKey(node.placement));
  }

  /**
   * Returns the destination of an overridden undo of a move that the overriding author had seen, or
   * null. Reads no other node.
   */
  static Entry.@Nullable Placement findOverriddenDestination(Node node) {
    for (Entry.CrossingContext undo : listRecords(node)) {
      if (isOverridden(node, undo)
          && Arrays.stream(undo.context()).anyMatch(node.placement::supersedes)) {
        for (Entry entry : node.getEffectiveEntries()) {
          if (entry instanceof Entry.Placement placement
              && Arrays.equals(undo.key(), createKey(placement))) {
            return placement;
          }
        }
      }
    }
    return null;
  }

  /**
   * Returns the indent or outdent that has kept {@code part} from following a concurrent undo of a
   * move, or null.
   */
  static Entry.@Nullable Crossing findUnseenRegrouping(NodeSource nodes, Node part) {
    if (!part.isPart() || part.placement.kind() != EntryKind.TARGET) {
      return null;
    }
    for (Entry.UndoMarker marker : part.<Entry.UndoMarker>getEffectiveList(EntryKind.UNDO)) {
      Node holder =
          marker.node() == part.id || part.placement.supersedes(marker.id())
              ? null
              : nodes.findVisibleNode(marker.node());
      if (holder != null
          && listRecords(holder).stream()
              .flatMapToLong(undo -> Arrays.stream(undo.context()))
              .anyMatch(part.placement::supersedes)) {
        return Regroupings.listCrossings(nodes.getNode(part.placement.family()), part.id).stream()
            .filter(
                crossing ->
                    crossing.endsAt(part.placement.key())
                        && !Regroupings.isSeen(holder, Regroupings.WITHDRAWN_KEY, crossing))
            .findFirst()
            .orElse(null);
      }
    }
    return null;
  }

  private static int[] createKey(Entry.Placement destination) {
    return OrderKeys.concatenate(Regroupings.WITHDRAWN_KEY, destination.key());
  }
}
