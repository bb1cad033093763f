package keel.core.tree;

import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * The start or the end of a node's own text, as a key of its text {@code family}. It stays between
 * the same characters through every split and join, and one node id names it.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TextAnchor(long family, int[] key) {
  private static final int[] MIN_KEY = {Integer.MIN_VALUE, SiteTable.INITIAL_SITE, 1};
  private static final int[] MAX_KEY = {Integer.MAX_VALUE, SiteTable.INITIAL_SITE, 1};

  /** Returns the id that names the end of {@code member}: the next part, or else the family. */
  public static long getEndId(NodeSource nodes, Node member) {
    long next = Joins.findNextMember(nodes.getTextFamily(member), member.id);
    return next == PackedIds.NONE ? member.textFamily : next;
  }

  /** Returns the start of the node {@code id}, or null if that is not fetched. */
  public static @Nullable TextAnchor findStart(NodeSource nodes, long id) {
    TextAnchor end = findEnd(nodes, id);
    return end == null
        ? null
        : new TextAnchor(end.family, end.family == id ? MIN_KEY : OrderKeys.getBoundAfter(end.key));
  }

  /** As {@link #findStart}, for a result of {@link #getEndId}. */
  public static @Nullable TextAnchor findEnd(NodeSource nodes, long endId) {
    Node node = nodes.findFetchedNode(endId);
    if (node == null) {
      return null;
    }
    if (node.textFamily == node.id || node.isPart()) {
      return new TextAnchor(
          node.textFamily, node.textFamily == node.id ? MAX_KEY : node.getBoundaryKey());
    }
    Node family = nodes.findFetchedNode(node.textFamily); // It has the boundary of format 1.
    Entry.Boundary start =
        family == null ? null : family.getBoundaries(EntryKind.TEXT_BOUNDARY).findStart(endId);
    return start == null ? null : new TextAnchor(node.textFamily, start.key());
  }

  /** Returns the member of the family that has this anchor, or null unless its text is shown. */
  public @Nullable Node findShownMember(NodeSource nodes) {
    Node root = nodes.findFetchedNode(family);
    Node member =
        root == null
            ? null
            : nodes.findFetchedNode(
                KeyRange.findOwner(root, EntryKind.TEXT_BOUNDARY, key, nodes.sites));
    return member != null && (member.state.isVisible() || Joins.isShown(nodes, member.id))
        ? member
        : null;
  }
}
