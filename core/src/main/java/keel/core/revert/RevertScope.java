package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import keel.core.history.EditSubjects;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;

/**
 * Decides which changes a revert in a subtree covers: those made while their node was in it, and
 * all those of a node that the revert returns to it. A move or split that is not reverted counts as
 * if it had preceded the others. Used by one thread.
 */
final class RevertScope {
  private final NodeSource current;
  private final EditSubjects subjects;
  private final long rootId;

  /** By node, and by the timestamp of a reverted move or split: the node that held it before. */
  private final Long2ObjectMap<NavigableMap<Long, Long>> formerHolders =
      new Long2ObjectOpenHashMap<>();

  RevertScope(NodeSource current, EditSubjects subjects, long rootId) {
    this.current = current;
    this.subjects = subjects;
    this.rootId = rootId;
  }

  /** Call it in causal order. {@code timestamp} is that of the reverted edit. */
  void addInverse(Inverse inverse, long timestamp) {
    switch (inverse) {
      case Inverse.RevertMove move ->
          addHolder(move.node(), timestamp, current.getOwner(move.previous()).id);
      case Inverse.RepeatMove move ->
          addHolder(move.node(), timestamp, current.getOwner(move.target()).id);
      case Inverse.RevertBreak change ->
          change.steps().forEach(step -> addInverse(step, timestamp));
      case Inverse.RemoveSplit _, Inverse.JoinText _ -> {
        Node part = current.getNode(inverse.node());
        if (part.isPart()) {
          addHolder(part.id, timestamp, subjects.findSplitSource(part));
        }
      }
      default -> {}
    }
  }

  boolean containsChange(long nodeId, long timestamp) {
    return wasInSubtree(nodeId, Long.MIN_VALUE)
        || (!formerHolders.isEmpty()
            && (wasInSubtree(nodeId, timestamp) || wasInSubtree(nodeId, timestamp + 1)));
  }

  private void addHolder(long nodeId, long timestamp, long holderId) {
    formerHolders.computeIfAbsent(nodeId, _ -> new TreeMap<>()).putIfAbsent(timestamp, holderId);
  }

  /** Looks at the tree before {@code timestamp}. Other moves can make that cyclic. */
  private boolean wasInSubtree(long nodeId, long timestamp) {
    LongSet visited = new LongOpenHashSet();
    long id = nodeId;
    while (id != rootId && visited.add(id)) {
      Map.Entry<Long, Long> holder =
          formerHolders.getOrDefault(id, Collections.emptyNavigableMap()).ceilingEntry(timestamp);
      Node node = current.getNode(id);
      id =
          holder != null
              ? holder.getValue()
              : Objects.requireNonNullElse(current.getParent(node), node).id;
    }
    return id == rootId;
  }
}
