package keel.core.history;

import java.util.List;
import keel.core.Id;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * A root of the memory area.
 *
 * @param deletion an id that the deleting edit spent
 * @param nodeCount the number of nodes that a restore brings back
 * @param path the labels from the manual's root to the parent
 * @param match the node that a search found in the subtree, or null without a search
 * @param nested the innermost subtree that holds {@code match} and was deleted separately, if any
 */
public record DeletedSubtree(
    SortKey key,
    NodeView root,
    Id deletion,
    int nodeCount,
    List<String> path,
    @Nullable NodeView match,
    @Nullable DeletedSubtree nested) {
  /** Orders subtrees by the logical time of their deletion, latest first, on every peer alike. */
  public record SortKey(long timeMillis, Id node) implements Comparable<SortKey> {
    @Override
    public int compareTo(SortKey other) {
      int order = Long.compare(other.timeMillis, timeMillis);
      return order != 0 ? order : other.node.compareTo(node);
    }
  }
}
