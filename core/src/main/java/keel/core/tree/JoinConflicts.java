package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * Finds the joins that put text where another author did not expect it: the node was also joined to
 * another target, the target was moved, or a sibling was placed between the two. Also finds the
 * joins and splits that a deleter did not see.
 */
final class JoinConflicts {
  private final NodeSource nodes;
  private final SiteTable sites;
  private final Node host;
  private final Joins resolver;
  private final Set<Conflict.Side> sides = new LinkedHashSet<>();

  private JoinConflicts(NodeSource nodes, Node host) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.host = host;
    resolver = new Joins(nodes);
  }

  /** Returns the sides of the one conflict about the joins in {@code text}, or none. */
  static List<Conflict.Side> findSides(NodeSource nodes, NodeText text) {
    if (text.segments().size() == 1 || !text.getNode().state.isVisible()) {
      return List.of();
    }
    JoinConflicts finder = new JoinConflicts(nodes, text.getNode());
    text.listJoinedSegments().forEach(segment -> finder.addCompetingJoins(segment.member()));
    for (Entry.JoinMarker marker : finder.host.<Entry.JoinMarker>getList(EntryKind.JOIN_MARKER)) {
      int index = text.findSegment(marker.member());
      if (index > 0) {
        finder.addUnseenPlacements(marker, text.segments().get(index).member());
      }
    }
    return new ArrayList<>(finder.sides);
  }

  /**
   * Returns the delete markers of the joins in {@code text} that the best-informed author of {@code
   * deletion} did not see. Two deleters who each saw a part of a chain did not see its end as
   * joined.
   */
  static LongArrayList findUnseenJoins(NodeSource nodes, NodeText text, Deletion deletion) {
    Joins resolver = new Joins(nodes);
    List<LongArrayList> idsByDeleter = new ArrayList<>();
    for (Entry.DeleteMarker marker : deletion.markers()) {
      Deletion single = new Deletion(deletion.node(), List.of(marker));
      LongArrayList ids = new LongArrayList();
      text.listJoinedSegments()
          .forEach(segment -> addUnseenJoins(resolver, segment.member(), single, ids));
      idsByDeleter.add(ids);
    }
    return Collections.min(idsByDeleter, Comparator.comparingInt(LongArrayList::size));
  }

  /**
   * Adds to {@code ids} the delete markers of the joined {@code member} that the author of {@code
   * deletion} did not see, unless a marker that they saw joins it in the same way.
   */
  private static void addUnseenJoins(
      Joins resolver, Node member, Deletion deletion, LongArrayList ids) {
    List<Entry.Join> joins = resolver.listCandidates(member);
    Deletion seen = Deletion.of(member).selectMarkers(marker -> deletion.covers(marker.id()));
    List<Entry.Join> seenJoins = resolver.listCandidates(seen);
    if (seenJoins.isEmpty() || !Joins.hasSameTarget(seenJoins.getLast(), joins.getLast())) {
      for (Entry marker : member.getDeleteMarkers()) {
        if (!seen.hasMarker(marker.id())) {
          ids.add(marker.id());
        }
      }
    }
  }

  /**
   * Returns the boundaries that keep visible a part of the text that the node's deleter saw. Their
   * split markers are on another node if the deleter had joined or split that text.
   */
  static List<Entry.Boundary> findUnseenBoundaries(NodeSource nodes, NodeText text) {
    Node node = text.getNode();
    if (node.state != NodeState.DELETED || !node.hasDeleteMarker()) {
      return List.of();
    }
    Deletion deletion = Joins.excludeJoinDeletions(nodes, node);
    int seenCount = findUnseenJoins(nodes, text, deletion).isEmpty() ? text.segments().size() : 1;
    List<Entry.Boundary> boundaries = new ArrayList<>();
    for (NodeText.Segment segment : text.segments().subList(0, seenCount)) {
      Entry.Boundary end = segment.slice().findEndBoundary(nodes.sites);
      if (end != null
          && !deletion.covers(end.member())
          && nodes.findVisibleNode(Joins.findHost(nodes, end.member())) != null) {
        boundaries.add(end);
      }
    }
    return boundaries;
  }

  private void addCompetingJoins(Node member) {
    List<Entry.Join> joins = resolver.listCandidates(member);
    if (joins.stream().anyMatch(join -> !Joins.hasSameTarget(join, joins.getLast()))) {
      joins.reversed().forEach(join -> addJoinSide(join.id(), member));
    }
  }

  /** A move removes the markers that it saw, and a later sibling follows the joined members. */
  private void addUnseenPlacements(Entry.JoinMarker marker, Node member) {
    Entry.Placement first = host.getFirstPlacement();
    if (marker.placementId() != first.id()) {
      addJoinSide(marker.id(), member);
      addSide(Conflict.Action.MOVE, first.id(), nodes.getOwner(host.placement).id);
    } else if (wasSibling(member)) {
      Node parent = nodes.getOwner(host.placement);
      for (int index = parent.findChild(host.id) + 1; index < parent.getChildCount(); index++) {
        Node sibling = nodes.getNode(parent.getChild(index));
        if (OrderKeys.compare(sibling.placement.key(), member.placement.key(), sites) > 0) {
          break;
        }
        if (sibling.state.isVisible()) {
          addJoinSide(marker.id(), member);
          addSide(Conflict.Action.INSERT, sibling.placement.id(), sibling.id);
        }
      }
    }
  }

  /** A host in the other half of its own split is in one family with its children. */
  private boolean wasSibling(Node member) {
    long family = member.placement.family();
    return family == host.placement.family()
        && (family != host.childFamily
            || nodes.getOwner(member.placement).id == nodes.getOwner(host.placement).id);
  }

  private void addJoinSide(long entryId, Node member) {
    addSide(Conflict.Action.JOIN, entryId, member.id);
  }

  private void addSide(Conflict.Action action, long entryId, long target) {
    sides.add(new Conflict.Side(action, sites.unpack(entryId), null, sites.unpack(target)));
  }
}
