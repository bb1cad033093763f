package keel.core.edit.context;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.edit.context.SeenTree.Gap;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * The gaps between children that a move passes if it passes no content, as an indent does. Between
 * two consecutive texts of the manual there is one such gap on each level.
 *
 * @param gaps from the old position to the new one
 */
public record CrossedGaps(boolean isForward, List<Gap> gaps) {
  /** Above the depth of a manual. It ends the search in a long list of empty nodes. */
  private static final int MAX_GAP_COUNT = 64;

  /**
   * Returns null if a move of {@code node} into {@code parent}, after {@code key}, reorders
   * content. A null key is the start.
   */
  public static @Nullable CrossedGaps find(
      SeenTree tree, Node node, Node parent, int @Nullable [] key) {
    CrossedGaps path =
        tree.isLive(node) && tree.isVisible(parent)
            ? findInEitherDirection(tree, node, tree.findGap(parent, key, PackedIds.NONE))
            : null;
    return path == null || path.gaps.getFirst().parent().id == path.gaps.getLast().parent().id
        ? null
        : path;
  }

  /**
   * As {@link #find}, for a live {@code node} and a {@code target} in any visible parent, also its
   * own.
   */
  public static boolean passesContent(SeenTree tree, Node node, Gap target) {
    return findInEitherDirection(tree, node, target) == null;
  }

  private static @Nullable CrossedGaps findInEitherDirection(SeenTree tree, Node node, Gap target) {
    CrossedGaps backward = findPath(tree, node, target, false);
    return backward != null ? backward : findPath(tree, node, target, true);
  }

  private static @Nullable CrossedGaps findPath(
      SeenTree tree, Node node, Gap target, boolean isForward) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap gap = tree.findGapBeside(node, isForward);
        gap != null && gaps.size() < MAX_GAP_COUNT;
        gap = findAdjacentGap(tree, gap, isForward)) {
      gaps.add(gap);
      if (gap.parent().id == target.parent().id
          && Arrays.equals(gap.keys().left(), target.keys().left())) {
        return new CrossedGaps(isForward, gaps);
      }
    }
    return null;
  }

  /** Returns null if a label or text, or the end of the manual, comes first. */
  private static @Nullable Gap findAdjacentGap(SeenTree tree, Gap gap, boolean isForward) {
    Node child = isForward ? gap.next() : gap.previous();
    if (child == null) {
      return !isForward && tree.hasOwnContent(gap.parent())
          ? null
          : tree.findGapBeside(gap.parent(), isForward);
    }
    if (isForward) {
      return tree.hasOwnContent(child) ? null : tree.findGap(child, null, PackedIds.NONE);
    }
    return tree.findLastGap(child);
  }
}
