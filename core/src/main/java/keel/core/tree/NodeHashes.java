package keel.core.tree;

import keel.core.Hashes;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Hashes that are the same on all peers that hold the same edits. */
public final class NodeHashes {
  private NodeHashes() {}

  /**
   * Returns how much the tree hash changes by the position, state and text of {@code node}.
   *
   * @param before null if the node is new
   */
  @SuppressWarnings("ReferenceEquality")
  public static long hashChange(@Nullable Node before, Node node, SiteTable sites) {
    long change = 0;
    if (before == null || before.placement != node.placement || before.state != node.state) {
      change += hashPosition(node, sites) - (before == null ? 0 : hashPosition(before, sites));
    }
    if (before == null || before.text != node.text) {
      change += hashText(node, sites) - (before == null ? 0 : hashText(before, sites));
    }
    return change;
  }

  private static long hashPosition(Node node, SiteTable sites) {
    return node.hashPosition(node.state, sites);
  }

  private static long hashText(Node node, SiteTable sites) {
    return Hashes.combine(sites.hashId(node.id), node.text.hashCharacters());
  }
}
