package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.MalformedDataException;
import keel.core.NodeState;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.Inheritance;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import org.jspecify.annotations.Nullable;

/**
 * Brings the parts of each family in line with its boundaries: divides the children among them, and
 * gives each its {@link Inheritance}. A change costs the family's boundaries, and reads only the
 * parts within the extents of the changed entries, so a local move or delete reads none.
 */
final class PartResolver {
  /** Receives what the later stages of resolution have to check. */
  interface Listener {
    void onChildrenTransferring(Node source, Node target);

    /** Reports that other deletions may reach {@code node}, which has a new parent. */
    void onReachChanged(Node node);

    void onInheritanceChanged(Node part);
  }

  private final NodeTable nodes;
  private final ChildLists childLists;
  private final Listener listener;
  private final LongLinkedOpenHashSet changedNodes = new LongLinkedOpenHashSet();
  private final LongLinkedOpenHashSet joinedFamilies = new LongLinkedOpenHashSet();
  private final LongLinkedOpenHashSet outdatedParts = new LongLinkedOpenHashSet();

  PartResolver(NodeTable nodes, ChildLists childLists, Listener listener) {
    this.nodes = nodes;
    this.childLists = childLists;
    this.listener = listener;
  }

  void onNodeCreated(Node node) {
    if (node.isPart()) {
      var _ = node.getBoundaryKey(); // Refuses a malformed key now, not at a later read.
      outdatedParts.add(node.id);
    }
  }

  /** Reports a change to the boundaries or ranged entries of the touched {@code node}. */
  void onListChanged(Node node, EntryKind kind) {
    if (kind.isBoundary()
        || node.childFamily != node.textFamily
        || node.hasKind(EntryKind.CHILD_BOUNDARY)
        || node.hasKind(EntryKind.TEXT_BOUNDARY)) {
      changedNodes.add(node.id);
    }
  }

  /** Reports a change to the joins of the touched {@code family}. */
  void onJoinsChanged(Node family) {
    joinedFamilies.add(family.id);
  }

  void resolve() {
    while (!joinedFamilies.isEmpty()) {
      Node family = nodes.getNode(joinedFamilies.removeFirstLong());
      invalidateJoinedParts(family, NodeTable.getBefore(family));
    }
    while (!changedNodes.isEmpty()) {
      Node node = nodes.getNode(changedNodes.removeFirstLong());
      Node old = node.lastResolved != null ? node.lastResolved : NodeTable.getBefore(node);
      for (EntryKind kind : Boundaries.KINDS) {
        updateMembers(
            node, kind, old == null ? new Boundaries(node.id, List.of()) : old.getBoundaries(kind));
      }
      invalidateExtents(node, node, old);
      if (old != null) {
        invalidateExtents(node, old, node);
      }
      if (node.isUndonePart()) {
        outdatedParts.add(node.id);
      }
      node.lastResolved = node.copy();
    }
    while (!outdatedParts.isEmpty()) {
      updateWithPredecessors(nodes.getNode(outdatedParts.removeFirstLong()));
    }
  }

  void discardPending() {
    joinedFamilies.clear();
    changedNodes.clear();
    outdatedParts.clear();
  }

  private void updateMembers(Node family, EntryKind kind, Boundaries old) {
    Boundaries current = family.getBoundaries(kind);
    long survivor = family.id;
    for (Entry.Boundary boundary : old) {
      if (current.findMember(boundary.member()) >= 0) {
        survivor = boundary.member();
      } else {
        removeMember(boundary, survivor);
      }
    }
    for (int index = 0; index < current.size(); index++) {
      Entry.Boundary boundary = current.get(index);
      Entry.Boundary earlier = old.findStart(boundary.member());
      if (earlier == null || !Arrays.equals(earlier.key(), boundary.key())) {
        addMember(family, boundary, current.getMember(index));
      }
    }
  }

  private void removeMember(Entry.Boundary boundary, long ownerId) {
    Node part = nodes.getNode(boundary.member());
    if (!part.isPart()) {
      throw createError(boundary, "cannot be removed");
    }
    outdatedParts.add(part.id);
    invalidateExtents(part, part, null);
    if (boundary.kind() == EntryKind.CHILD_BOUNDARY) {
      Node owner = nodes.getNode(ownerId);
      boolean areLive = part.state == NodeState.LIVE && owner.state == NodeState.LIVE;
      for (int index = 0; !areLive && index < part.getChildCount(); index++) {
        listener.onReachChanged(nodes.getNode(part.getChild(index)));
      }
      listener.onChildrenTransferring(part, owner);
      childLists.mergeChildren(part, owner);
    }
  }

  private void addMember(Node family, Entry.Boundary boundary, long ownerId) {
    Node member = nodes.getNode(boundary.member());
    boolean isOwnBoundary =
        member.isPart()
            ? !boundary.isPermanent() && Arrays.equals(member.getBoundaryKey(), boundary.key())
            : member.isNew() && boundary.isPermanent();
    if (!isOwnBoundary
        || member.id == family.id
        || member.getFamily(boundary.kind()) != family.id) {
      throw createError(boundary, "does not name a member that was split off at its key");
    }
    if (member.isPart()) {
      outdatedParts.add(member.id);
      invalidateExtents(member, member, null);
    } else {
      invalidateParts(member, Extent.UNBOUNDED);
    }
    if (boundary.kind() == EntryKind.CHILD_BOUNDARY) {
      Node owner = nodes.getNode(ownerId);
      listener.onChildrenTransferring(owner, member);
      childLists.splitChildren(owner, boundary.key(), member);
    }
  }

  /** Invalidates the parts within each entry that {@code version} has and {@code other} lacks. */
  private void invalidateExtents(Node node, Node version, @Nullable Node other) {
    for (Entry entry : version.getEntries()) {
      if (entry instanceof Entry.Ranged ranged
          && entry.kind() != EntryKind.INITIAL
          && (other == null || other.findEntry(entry.id()) < 0)) {
        invalidateParts(node, ranged.extent());
      }
    }
  }

  /** Only its join tells a marker of format 1 from a deletion, and a later block may bring that. */
  void invalidateJoinedParts(Node family, @Nullable Node old) {
    Set<Entry> oldJoins = old == null ? Set.of() : new HashSet<>(old.getList(EntryKind.JOIN));
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      if (!oldJoins.contains(join)) {
        Node member = nodes.getNode(join.member());
        member.getDeleteMarkers().stream()
            .filter(marker -> marker.id() == join.markerId() && !marker.isWeak())
            .forEach(marker -> invalidateParts(member, marker.extent()));
      }
    }
  }

  private void invalidateParts(Node node, Extent extent) {
    Boundaries.KINDS.forEach(kind -> invalidateParts(node, kind, extent));
  }

  private void invalidateParts(Node node, EntryKind kind, Extent extent) {
    Boundaries boundaries = nodes.getNode(node.getFamily(kind)).getBoundaries(kind);
    int index = boundaries.findMember(node.id);
    if (index < 0) {
      index = node.isPart() ? boundaries.countBefore(node.getBoundaryKey(), nodes.sites) : 0;
    }
    for (Entry.Boundary boundary : boundaries.subList(index, boundaries.size())) {
      if (boundary.isPermanent() || !extent.contains(boundary, nodes.sites)) {
        return;
      }
      outdatedParts.add(boundary.member());
    }
  }

  private void updateWithPredecessors(Node last) {
    List<Node> parts = new ArrayList<>(List.of(last));
    Node previous = Parts.findPreviousMember(nodes, last);
    while (previous != null && outdatedParts.remove(previous.id)) {
      parts.add(previous);
      previous = Parts.findPreviousMember(nodes, previous);
    }
    for (Node part : parts.reversed()) {
      updatePart(part, previous);
      previous = part;
    }
  }

  private void updatePart(Node part, @Nullable Node previous) {
    nodes.touch(part);
    Parts.updateInheritance(nodes, part, previous);
    listener.onInheritanceChanged(part);
    for (EntryKind kind : Boundaries.KINDS) {
      if (part.hasKind(kind) && part.getFamily(kind) == part.id) {
        invalidateParts(part, kind, Extent.UNBOUNDED);
      }
    }
  }

  private MalformedDataException createError(Entry.Boundary boundary, String problem) {
    return new MalformedDataException(
        "boundary " + nodes.sites.unpack(boundary.id()) + " " + problem);
  }
}
