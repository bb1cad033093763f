package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;

/**
 * The part of the tree that leads to a set of nodes, the members. It lists the members in a subtree
 * without reading a record. Used by one thread at a time.
 */
final class AncestorIndex {
  private final Long2LongOpenHashMap parents = new Long2LongOpenHashMap(0);
  private final IdMultimap children = new IdMultimap();
  private final LongPredicate isMember;

  AncestorIndex(LongPredicate isMember) {
    this.isMember = isMember;
  }

  /** Follows the moves and splits among {@code changes}, in the notation of {@link ChangeLog}. */
  void applyChanges(NodeSource nodes, long[] changes) {
    LongSet candidates = new LongOpenHashSet();
    for (long change : changes) {
      if (parents.containsKey(change)) {
        candidates.add(change);
      }
      // A split gives children another parent without changing them.
      candidates.addAll(children.getValues(change < 0 ? ~change : change));
    }
    LongArrayList formerParents = new LongArrayList();
    for (long id : candidates.toLongArray()) {
      long former = parents.get(id);
      if (findParent(nodes, id) != former) {
        children.removeValue(parents.remove(id), id);
        formerParents.add(former);
        addPath(nodes, id);
      }
    }
    formerParents.forEach(this::removeUnusedPath);
  }

  /** Call it for a new member. */
  void addPath(NodeSource nodes, long member) {
    for (long id = member; id != PackedIds.NONE && !parents.containsKey(id); ) {
      long parent = findParent(nodes, id);
      parents.put(id, parent);
      children.addValue(parent, id);
      id = parent;
    }
  }

  /** Call it for a former member. */
  void removeUnusedPath(long former) {
    long id = former;
    while (parents.containsKey(id) && !isMember.test(id) && children.getValues(id).isEmpty()) {
      long parent = parents.remove(id);
      children.removeValue(parent, id);
      id = parent;
    }
  }

  /** Returns the members among {@code root} and its descendants, in any order. */
  LongArrayList listMembers(long root) {
    LongArrayList ids = LongArrayList.of(root);
    for (int index = 0; index < ids.size(); index++) {
      ids.addAll(children.getValues(ids.getLong(index)));
    }
    ids.removeIf(id -> !isMember.test(id));
    return ids;
  }

  /** A state that is older than the index may lack the node. */
  private static long findParent(NodeSource nodes, long id) {
    Node node = nodes.findFetchedNode(id);
    Node parent = node == null ? null : nodes.getParent(node);
    return parent == null ? PackedIds.NONE : parent.id;
  }
}
