package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;

/**
 * Rewrites the live state of a joiner so that it names no <i>lost</i> node: one that was created
 * and deleted by edits which only the joiner's source had. A lost part of a split is created again
 * without its deletion, and a placement in a lost node is dropped. The result is provisional, and
 * is replaced if a complete checkpoint arrives. One use.
 */
final class LostNodes {
  private final NodeSource nodes;
  private final long root;
  private final LongSet createdIds = new LongOpenHashSet();

  LostNodes(NodeSource nodes, long root) {
    this.nodes = nodes;
    this.root = root;
  }

  /** Changes the transformed {@code deltas}, and adds those of the lost parts. */
  void removeReferences(List<NodeDelta> deltas) {
    deltas.stream()
        .filter(delta -> delta.creation != null)
        .forEach(delta -> createdIds.add(delta.node));
    for (NodeDelta delta : List.copyOf(deltas)) {
      for (Entry entry : delta.insertedEntries) {
        if (entry instanceof Entry.Boundary boundary && isLost(boundary.member())) {
          deltas.add(createPart(delta, boundary));
          createdIds.add(boundary.member());
        }
      }
    }
    for (NodeDelta delta : deltas) {
      delta.insertedEntries.removeIf(
          entry -> entry instanceof Entry.Placement placement && isLost(placement.family()));
      if (delta.creation != null) {
        delta.creation = removeReferences(delta.creation);
      }
    }
  }

  /**
   * A node that was inserted into a lost one starts under the root, and a part of one is a whole.
   */
  private NodeDelta.Creation removeReferences(NodeDelta.Creation creation) {
    Entry.Placement initial = creation.initial();
    boolean isFamilyLost = isLost(creation.childFamily()) || isLost(creation.textFamily());
    return new NodeDelta.Creation(
        Entry.Placement.createInitial(
            initial.id(),
            isLost(initial.family()) ? root : initial.family(),
            isFamilyLost
                ? OrderKeys.concatenate(initial.key(), OrderKeys.getInitialKey(0))
                : initial.key()),
        creation.type(),
        isFamilyLost ? initial.id() : creation.childFamily(),
        isFamilyLost ? initial.id() : creation.textFamily(),
        creation.text());
  }

  private NodeDelta createPart(NodeDelta family, Entry.Boundary boundary) {
    NodeDelta.Creation head =
        family.creation != null
            ? family.creation
            : Objects.requireNonNull(NodeDelta.fromState(nodes.getNode(family.node)).creation);
    boolean dividesChildren = boundary.kind() == EntryKind.CHILD_BOUNDARY;
    // A permanent boundary is of format 1, whose members are not parts.
    int[] key =
        boundary.isPermanent()
            ? OrderKeys.addOffset(head.initial().key(), 1)
            : PartKeys.createPartKey(head.initial().key(), boundary.kind(), boundary.key());
    NodeDelta part = new NodeDelta(boundary.member());
    part.creation =
        new NodeDelta.Creation(
            Entry.Placement.createInitial(part.node, head.initial().family(), key),
            head.type(),
            dividesChildren ? family.node : part.node,
            dividesChildren ? part.node : family.node,
            "");
    return part;
  }

  private boolean isLost(long id) {
    return id != PackedIds.NONE && !createdIds.contains(id) && nodes.findFetchedNode(id) == null;
  }
}
