package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import keel.core.state.Extent;
import keel.core.state.Inheritance;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import org.jspecify.annotations.Nullable;

/** A part inherits from the member before it every entry whose extent contains its boundary. */
public final class Parts {
  private Parts() {}

  /** Returns the boundaries of the family from which {@code part} was split. */
  public static Boundaries getBoundaries(NodeSource nodes, Node part) {
    return nodes.getNode(part.getFamily(part.getSplitKind())).getBoundaries(part.getSplitKind());
  }

  /** Gives {@code part} what it inherits from {@code previous}, which is null if it is undone. */
  public static void updateInheritance(NodeSource nodes, Node part, @Nullable Node previous) {
    List<Entry.Ranged> entries =
        previous == null
            ? List.of(createUndoneMarker(part))
            : inheritEntries(nodes, previous, part);
    part.setInheritance(
        entries.isEmpty() ? null : new Inheritance(entries, new EntryOrder(nodes.sites)));
  }

  /** Returns null if the boundary of {@code part} has been removed. */
  public static @Nullable Node findPreviousMember(NodeSource nodes, Node part) {
    Boundaries boundaries = getBoundaries(nodes, part);
    int index = boundaries.findMember(part.id);
    return index < 0 ? null : nodes.getNode(boundaries.getMember(index - 1));
  }

  private static List<Entry.Ranged> inheritEntries(NodeSource nodes, Node previous, Node part) {
    Entry.Boundary boundary = Objects.requireNonNull(getBoundaries(nodes, part).findStart(part.id));
    List<Entry.Ranged> entries = new ArrayList<>(0);
    for (Entry entry : previous.getEffectiveEntries()) {
      // The initial placement and the marker of an undone part have the id of their node.
      if (entry instanceof Entry.Ranged ranged
          && entry.id() != previous.id
          && ranged.extent().contains(boundary, nodes.sites)
          && isInheritable(nodes, previous, entry)) {
        entries.add(adaptEntry(ranged, previous, boundary));
      }
    }
    return entries;
  }

  /** The other end of an extent lies in a family to which the part does not belong. */
  private static Entry.Ranged adaptEntry(
      Entry.Ranged entry, Node previous, Entry.Boundary boundary) {
    Extent extent =
        Extent.UNBOUNDED.withEnd(boundary.kind(), entry.extent().getEnd(boundary.kind()));
    return switch (entry) {
      case Entry.Placement placement ->
          placement
              .withKey(PartKeys.derivePartKey(previous, placement, boundary.kind(), boundary.key()))
              .withScope(extent, placement.seen());
      case Entry.DeleteMarker marker -> marker.withScope(extent, marker.nodes(), false);
      case Entry.Skip skip -> new Entry.Skip(skip.id(), skip.placementId(), extent);
      case Entry.UndoMarker marker -> new Entry.UndoMarker(marker.id(), marker.node(), extent);
    };
  }

  /** Returns a marker that deletes {@code part} wherever its own placements put it. */
  private static Entry.DeleteMarker createUndoneMarker(Node part) {
    long[] context =
        PackedIds.createContext(
            LongArrayList.toList(
                Arrays.stream(part.getEntries())
                    .filter(Entry.Ranged.class::isInstance)
                    .mapToLong(Entry::id)));
    return new Entry.DeleteMarker(part.id, 0, context);
  }

  /** Returns false for a weak marker of {@code node}, or that of a join in format 1. */
  public static boolean isInheritable(NodeSource nodes, Node node, Entry entry) {
    return !(entry instanceof Entry.DeleteMarker marker
        && (marker.isWeak() || Joins.isJoinMarker(nodes, node, marker)));
  }
}
