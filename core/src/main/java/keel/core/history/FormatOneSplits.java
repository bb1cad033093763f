package keel.core.history;

import java.util.Arrays;
import keel.core.NodeState;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * The undo of a split of format 1 keeps the boundary, moves the children in front of it, and
 * deletes the second half. An earlier position in that half therefore means one in the first.
 */
public final class FormatOneSplits {
  public static final String UNDONE_ATTRIBUTE = "keel-split-undone";

  private static final int MAPPED_DIGIT = 1 << 21;

  private FormatOneSplits() {}

  /** Returns {@code earlier} with a key outside all such halves. */
  public static Entry.Placement resolvePlacement(NodeSource nodes, Entry.Placement earlier) {
    Node owner = nodes.getOwner(earlier);
    if (owner.state == NodeState.LIVE
        || !owner.hasKind(EntryKind.DELETE)
        || !NodeViews.getAttributes(owner).containsKey(UNDONE_ATTRIBUTE)) {
      return earlier;
    }
    Node family = nodes.getNode(owner.childFamily);
    int[] boundary = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, owner.id).lower();
    if (boundary == null) {
      return earlier;
    }
    int[] key = mapKeyBeforeBoundary(earlier.key(), boundary);
    return resolvePlacement(
        nodes, Entry.Placement.createInitial(earlier.id(), earlier.family(), key));
  }

  /** Returns the key that the undo gives to a child with {@code key}. */
  public static int[] mapKeyBeforeBoundary(int[] key, int[] boundary) {
    int commonLength = OrderKeys.getCommonLength(key, boundary);
    int[] prefix =
        OrderKeys.appendSegment(
            OrderKeys.addOffset(boundary, -1),
            boundary.length,
            MAPPED_DIGIT - commonLength,
            SiteTable.INITIAL_SITE,
            1);
    return OrderKeys.concatenate(prefix, Arrays.copyOfRange(key, commonLength, key.length));
  }
}
