package keel.core.tree;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;

/**
 * Finds the ancestors of many nodes of a snapshot in any order, and decodes each ancestor at most
 * twice. The record of a much edited section takes as long to decode as hundreds of paragraphs, so
 * this keeps only its parent and its boundaries. Used by one thread.
 */
public final class ParentFinder {
  private static final long UNRESOLVED = -1;

  private final NodeSource nodes;

  /** Has each family that has been decoded. */
  private final Long2LongOpenHashMap parentsByAncestor = new Long2LongOpenHashMap(0);

  private final Long2ObjectOpenHashMap<Boundaries> splitFamilies = new Long2ObjectOpenHashMap<>(0);

  public ParentFinder(NodeSource nodes) {
    this.nodes = nodes;
  }

  /** Returns {@link PackedIds#NONE} for the root. */
  public long findParentId(Node node) {
    return findOwnerId(node.placement);
  }

  /** As {@link #findParentId}, for a node that has children. */
  public long findParentOfAncestor(long id) {
    long parent = parentsByAncestor.getOrDefault(id, UNRESOLVED);
    if (parent == UNRESOLVED) {
      parent = findParentId(loadAncestor(id));
      parentsByAncestor.put(id, parent);
    }
    return parent;
  }

  /** Returns the id of {@link NodeSource#getOwner(Entry.Placement)}, or none for the root's. */
  public long findOwnerId(Entry.Placement placement) {
    long family = placement.family();
    if (family != PackedIds.NONE && !parentsByAncestor.containsKey(family)) {
      Node node = loadAncestor(family);
      // Resolving it in any other case would decode ancestors that the caller may not need.
      if (parentsByAncestor.containsKey(node.placement.family())) {
        parentsByAncestor.put(family, findParentId(node));
      }
    }
    Boundaries boundaries = splitFamilies.get(family);
    return boundaries == null
        ? family
        : boundaries.getMember(boundaries.countBefore(placement.key(), nodes.sites));
  }

  private Node loadAncestor(long id) {
    Node node = nodes.getNode(id);
    parentsByAncestor.put(id, UNRESOLVED);
    if (node.hasKind(EntryKind.CHILD_BOUNDARY)) {
      splitFamilies.put(id, node.getBoundaries(EntryKind.CHILD_BOUNDARY));
    }
    return node;
  }
}
