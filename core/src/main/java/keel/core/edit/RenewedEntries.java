package keel.core.edit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.NodeState;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.TableSource;
import org.jspecify.annotations.Nullable;

/**
 * A row's move to another table renews the placement of each entry with content. An undo or redo
 * changes those targets only together with the move of their row or row group.
 */
record RenewedEntries(NodeSource nodes) {
  /** Returns the {@code inverses} of one edit without the renewals that no longer apply. */
  List<Inverse> removeOutdatedRenewals(List<Inverse> inverses) {
    Map<Long, Boolean> isCurrentById = new HashMap<>(0);
    for (Inverse inverse : inverses) {
      int[] key = findMoveKey(inverse);
      if (key != null) {
        Node node = nodes.getNode(inverse.node());
        if (node.type.equals("row") || TableSource.GROUP_TYPES.contains(node.type)) {
          isCurrentById.merge(
              node.id, Arrays.equals(node.placement.key(), key), Boolean::logicalOr);
        }
      }
    }
    return isCurrentById.isEmpty()
        ? inverses
        : inverses.stream().filter(inverse -> !isOutdatedRenewal(inverse, isCurrentById)).toList();
  }

  private boolean isOutdatedRenewal(Inverse inverse, Map<Long, Boolean> isCurrentById) {
    Node entry = keepsPosition(inverse) ? nodes.getNode(inverse.node()) : null;
    if (entry == null || !TableSource.isEntry(entry.type)) {
      return false;
    }
    for (Node node = nodes.getParent(entry); node != null; node = nodes.getParent(node)) {
      Boolean isCurrent = isCurrentById.get(node.id);
      if (isCurrent != null) {
        return !isCurrent || entry.state != NodeState.LIVE;
      }
    }
    return false;
  }

  private static int @Nullable [] findMoveKey(Inverse inverse) {
    return switch (inverse) {
      case Inverse.RevertMove move -> move.key();
      case Inverse.RepeatMove move -> move.key();
      default -> null;
    };
  }

  private static boolean keepsPosition(Inverse inverse) {
    return switch (inverse) {
      case Inverse.RevertMove move ->
          move.prior().state() == NodeState.LIVE
              && Arrays.equals(move.key(), move.previous().key());
      case Inverse.RepeatMove move ->
          move.state() == NodeState.LIVE && Arrays.equals(move.key(), move.target().key());
      default -> false;
    };
  }
}
