package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * Visits a subtree in document order, without recursion.
 *
 * @param <T> what the walk reads of each node
 */
interface PreorderWalk<T> {
  T readChild(long id, T parent);

  /** Returns the children to visit. */
  LongList enterNode(T node, int depth);

  default void leaveNode(T node, int depth) {}

  default void walkFrom(T root) {
    record Frame<N>(N node, LongIterator children) {}
    List<Frame<T>> path = new ArrayList<>();
    path.add(new Frame<>(root, enterNode(root, 0).iterator()));
    while (!path.isEmpty()) {
      Frame<T> frame = path.getLast();
      if (!frame.children().hasNext()) {
        path.removeLast();
        leaveNode(frame.node(), path.size());
        continue;
      }
      T child = readChild(frame.children().nextLong(), frame.node());
      LongList children = enterNode(child, path.size());
      if (children.isEmpty()) {
        leaveNode(child, path.size());
      } else {
        path.add(new Frame<>(child, children.iterator()));
      }
    }
  }
}
