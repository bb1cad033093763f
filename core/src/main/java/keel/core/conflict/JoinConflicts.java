package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.MergeRules;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;
import keel.core.tree.Deletion;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;

/**
 * Finds the joins that were overridden, or that put text where another author did not expect it.
 * Also finds the joins and splits that a deleter did not see.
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

  /** Returns the sides of the one conflict about the joins of and in {@code text}, or none. */
  static List<Conflict.Side> findSides(NodeSource nodes, NodeText text) {
    Node host = text.getNode();
    if (!Joins.hasJoinInFamily(nodes, host)) {
      return List.of();
    }
    JoinConflicts finder = new JoinConflicts(nodes, host);
    if (host.state.isVisible()) {
      List<Node> members = text.listMembers();
      members.forEach(finder::addOverriddenJoins);
      finder.addMissedMove();
      if (nodes.getRules() != MergeRules.FORMAT_2) {
        finder.addPartsOfDeletedTails();
      }
      for (int index = 1; index < members.size(); index++) {
        finder.addCompetingJoins(members.get(index));
        finder.addUnseenPlacements(members, index);
        finder.addUnseenOutdents(members.get(index));
      }
    } else if (host.hasDeleteMarker()) {
      finder.addSurvivingParts(text, Deletion.of(host));
      finder.addSeparatedTails();
    } else if (nodes.getRules() != MergeRules.FORMAT_2 && finder.hasVisibleTail()) {
      Deletion[] reaching = Deletions.findReaching(nodes, host);
      finder.addSurvivingParts(text, reaching[reaching.length - 1]);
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
          .forEach(
              segment ->
                  addUnseenJoins(
                      resolver,
                      segment.member(),
                      single,
                      isOutside(segment.member(), text, single),
                      ids));
      idsByDeleter.add(ids);
    }
    return Collections.min(idsByDeleter, Comparator.comparingInt(LongArrayList::size));
  }

  /**
   * Adds to {@code ids} the delete markers of the joined {@code member} that the author of {@code
   * deletion} did not see, unless a marker that they saw joins it in the same way.
   */
  private static void addUnseenJoins(
      Joins resolver, Node member, Deletion deletion, boolean isOutside, LongArrayList ids) {
    List<Entry.Join> joins = resolver.listCandidates(member);
    Deletion seen =
        Deletion.of(member)
            .selectMarkers(
                marker -> deletion.covers(marker.id()) && !(isOutside && marker.isWeak()));
    List<Entry.Join> seenJoins = resolver.listCandidates(seen);
    if (seenJoins.isEmpty() || !Joins.hasSameTarget(seenJoins.getLast(), joins.getLast())) {
      for (Entry marker : member.getDeleteMarkers()) {
        if (!seen.hasMarker(marker.id())) {
          ids.add(marker.id());
        }
      }
    }
  }

  /** Returns true only if the one author of {@code deletion} saw {@code member} elsewhere. */
  private static boolean isOutside(Node member, NodeText text, Deletion deletion) {
    Entry.DeleteMarker marker = deletion.markers().getFirst();
    return !marker.namesNode(member.id)
        && (marker.nodes().length > 0 || deletion.node().id == text.getNode().id);
  }

  private boolean hasVisibleTail() {
    return resolver.listFormerTails(host).longStream().anyMatch(id -> Joins.isShown(nodes, id));
  }

  /** The host was moved with a joined text, which someone has concurrently split and deleted. */
  private void addPartsOfDeletedTails() {
    for (long id : resolver.listFormerTails(host).toLongArray()) {
      Node tail = Joins.isShown(nodes, id) ? null : nodes.findFetchedNode(id);
      Entry.JoinMarker carried = tail == null ? null : Joins.findCarriedMarker(tail);
      if (tail != null && carried != null && carried.placementId() == host.placement.id()) {
        addPartLeftBehind(tail, carried.id(), host.placement);
      }
    }
  }

  /** A part that is split off a joined node does not inherit the deletion of its host. */
  private void addSurvivingParts(NodeText text, Deletion deletion) {
    List<Node> members = new ArrayList<>(text.listMembers());
    members.removeFirst();
    for (long id : resolver.listFormerTails(host).toLongArray()) {
      // A concurrent deletion of the tail has ended its join.
      if (!nodes.isVisible(id)
          && deletion.markers().stream().anyMatch(marker -> marker.namesNode(id))) {
        members.add(nodes.getNode(id));
      }
    }
    for (Node member : members) {
      Entry.Boundary end =
          nodes.getTextFamily(member).getBoundaries(EntryKind.TEXT_BOUNDARY).findEnd(member.id);
      List<Entry.Join> joins = resolver.listCandidates(member);
      if (joins.isEmpty()) {
        joins = resolver.getIndex(member.textFamily).listJoinsOf(member.id);
      }
      // A part of format 1 outlives a deleted ancestor through its own move, which is listed.
      if (end != null
          && (deletion.node().id == host.id || !end.isPermanent())
          && !joins.isEmpty()
          && deletion.markers().stream()
              .anyMatch(
                  marker ->
                      !marker.covers(end.member())
                          || (deletion.node().id == host.id
                              && hasMissedBoundary(marker, member, end)))
          && Joins.isShown(nodes, end.member())) {
        addJoinSide(joins.getLast().id(), member);
        addSide(Conflict.Action.SPLIT, end.member(), end.member());
        sides.addAll(deletion.createSides(sites));
      }
    }
  }

  /** A deleter who saw {@code end} in effect has copied it, or has named the part as joined. */
  private boolean hasMissedBoundary(Entry.DeleteMarker marker, Node member, Entry.Boundary end) {
    boolean countsOtherBoundaries = nodes.getRules().compareTo(MergeRules.FORMAT_4) < 0;
    return !end.isPermanent()
        && resolver.listMembers(host).getLast().id == member.id
        && marker.namesNode(member.id)
        && !marker.namesNode(end.member())
        && nodes.getTextFamily(member).<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY).stream()
            .filter(copy -> copy.member() == end.member() || countsOtherBoundaries)
            .noneMatch(copy -> copy.owner() == marker.id());
  }

  /** The deleter saw a text in the host that a concurrent undo of its join has taken out. */
  private void addSeparatedTails() {
    for (long id : resolver.listFormerTails(host).toLongArray()) {
      for (Entry.DeleteMarker marker : host.getDeleteMarkers()) {
        if (marker.namesNode(id) && nodes.findVisibleNode(Joins.findHost(nodes, id)) != null) {
          for (Entry undo : listSeparatingUndos(nodes.getNode(id))) {
            if (!marker.covers(undo.id())) {
              addSide(Conflict.Action.SPLIT, undo.id(), id);
              addSide(Conflict.Action.DELETE, marker.id(), host.id);
            }
          }
        }
      }
    }
  }

  /**
   * The redo of a split part's join undoes the split, in the host, and the deletion overrides that.
   */
  private List<Entry> listSeparatingUndos(Node tail) {
    boolean isRedone =
        tail.isPart()
            && !tail.hasKind(EntryKind.UNDO)
            && !tail.hasKind(EntryKind.TARGET)
            && nodes.getRules().compareTo(MergeRules.FORMAT_4) >= 0;
    return (isRedone ? host : tail).getList(EntryKind.UNDO);
  }

  /** An overridden join agrees with one in effect that has the same target. */
  private void addOverriddenJoins(Node member) {
    for (Entry.DeleteMarker marker : member.listOverriddenMarkers()) {
      for (Entry.Join join : resolver.getIndex(member.textFamily).listJoinsOf(member.id)) {
        if (join.markerId() == marker.id()
            && resolver.listCandidates(member).stream()
                .noneMatch(other -> Joins.hasSameTarget(join, other))) {
          addJoinSide(marker.id(), member);
        }
      }
    }
  }

  /** A mover saw the text as part of another, and its join was undone concurrently. */
  private void addMissedMove() {
    Entry.JoinMarker carried = Joins.findCarriedMarker(host);
    if (carried != null) {
      host.getList(EntryKind.UNDO)
          .forEach(undo -> addSide(Conflict.Action.SPLIT, undo.id(), host.id));
      if (sides.isEmpty()
          && PackedIds.getSiteIndex(carried.id()) == PackedIds.getSiteIndex(host.placement.id())
          && host.placement.kind() == EntryKind.TARGET) {
        addSide(Conflict.Action.SPLIT, host.placement.id(), host.id); // A restore has separated it.
      }
      sides.add(
          new Conflict.Side(Conflict.Action.MOVE, sites.unpack(carried.placementId()), null, null));
    }
  }

  /** A concurrent outdent has passed the joined {@code member}, which no displacement can name. */
  private void addUnseenOutdents(Node member) {
    if (!isAfter(member, host) || !OrderDetector.hasContent(nodes, host)) {
      return;
    }
    int[] key = member.placement.key();
    long joinId = member.getDeleteMarkers().getFirst().id();
    for (Entry.Crossing crossing :
        Regroupings.selectUnreverted(
            UnseenCrossings.listCrossingsOver(
                nodes, nodes.getNode(member.placement.family()), key))) {
      Node outdented =
          crossing.cause() == Entry.Crossing.Cause.FORWARD_MOVE
              ? nodes.findVisibleNode(crossing.node())
              : null;
      if (outdented != null
          && isAfter(outdented, member)
          && crossing.endsAt(outdented.placement.key())
          && outdented.hasKind(EntryKind.SEEN_ORDER)
          && member.hasKind(EntryKind.SEEN_ORDER)
          && !Regroupings.isSeen(member, key, crossing)
          && !OrderDetector.hasSeenEntry(member, crossing.id())
          && !OrderDetector.hasSeenEntry(outdented, joinId)) {
        addJoinSide(joinId, member);
        addSide(Conflict.Action.REGROUP, crossing.id(), outdented.id);
      }
    }
  }

  private void addCompetingJoins(Node member) {
    List<Entry.Join> joins = resolver.listCandidates(member);
    if (joins.stream().anyMatch(join -> !Joins.hasSameTarget(join, joins.getLast()))) {
      joins.reversed().forEach(join -> addJoinSide(join.id(), member));
    }
  }

  /**
   * A joined node's own position directly follows the text before it, as later siblings go after
   * it, unless someone has moved that text together with it.
   */
  private void addUnseenPlacements(List<Node> members, int index) {
    Node member = members.get(index);
    Entry.DeleteMarker marker = member.getDeleteMarkers().getFirst();
    long joinId = findJoinMarker(marker.isWeak() ? member : host, member);
    if (joinId == PackedIds.NONE
        || member.childFamily != member.id
        || host.placement.family() == PackedIds.NONE) {
      return;
    }
    for (Node predecessor : members.subList(0, index)) {
      if (marker.isWeak()
          && predecessor.id != host.id
          && findJoinMarker(predecessor, predecessor) == PackedIds.NONE) {
        return; // It was joined to its parent, and the member with it.
      }

      if (predecessor.placement.kind() == EntryKind.TARGET
          && predecessor.placement.supersedes(marker.id())
          && (!marker.isWeak()
              || nodes.getRules() == MergeRules.FORMAT_2
              || Joins.findCarriedMarker(member) != null)) {
        addPartLeftBehind(member, joinId, predecessor.placement);
        return;
      }
    }
    Node parent = nodes.getOwner(host.placement);
    if (!isAfter(member, host) || nodes.getOwner(member.placement).id != parent.id) {
      addJoinSide(joinId, member);
      addSide(Conflict.Action.MOVE, host.getFirstPlacement().id(), parent.id);
      return;
    }
    for (Node sibling : listSiblingsBefore(members, index, parent)) {
      addJoinSide(joinId, member);
      addSide(Conflict.Action.INSERT, sibling.placement.id(), sibling.id);
    }
  }

  private List<Node> listSiblingsBefore(List<Node> members, int memberIndex, Node parent) {
    Node member = members.get(memberIndex);
    // A sibling that has been joined behind the member since is still on its other side.
    List<Node> siblings =
        new ArrayList<>(
            members.subList(memberIndex + 1, members.size()).stream()
                .takeWhile(later -> isAfter(member, later) && isAfter(later, host))
                .filter(later -> getJoinTimestamp(later) > getJoinTimestamp(member))
                .toList());
    for (int index = ChildLists.findChild(nodes, parent, host.id) + 1;
        index < parent.getChildCount();
        index++) {
      Node sibling = nodes.getNode(parent.getChild(index));
      if (isAfter(sibling, member)) {
        break;
      }

      if (sibling.state.isVisible()) {
        siblings.add(sibling);
      }
    }
    return siblings;
  }

  private static long getJoinTimestamp(Node member) {
    return member.getDeleteMarkers().getFirst().timestamp();
  }

  /** A part that is split off a joined node does not inherit the {@code move} of its host. */
  private void addPartLeftBehind(Node member, long joinId, Entry.Placement move) {
    Node family = nodes.getTextFamily(member);
    long partId = Joins.findNextMember(family, member.id);
    while (partId != PackedIds.NONE && isPlacedApart(partId, member, move)) {
      partId = Joins.findNextMember(family, partId);
    }
    if (partId == PackedIds.NONE || move.supersedes(partId)) {
      return;
    }
    Node partHost = nodes.findVisibleNode(Joins.findHost(nodes, partId));
    Node parent = nodes.getOwner(host.placement);
    if (partHost != null
        && partHost.id != host.id
        && !nodes.getNode(partId).hasKind(EntryKind.TARGET)
        && ChildLists.findChild(nodes, parent, partHost.id)
            != ChildLists.findChild(nodes, parent, host.id) + 1) {
      addJoinSide(joinId, member);
      addSide(Conflict.Action.SPLIT, partId, partId);
      sides.add(TreeConflicts.createMoveSide(nodes, move));
    }
  }

  /** Returns whether a part that the mover did not see has another target than {@code member}. */
  private boolean isPlacedApart(long partId, Node member, Entry.Placement move) {
    Node part = move.supersedes(partId) ? null : nodes.findVisibleNode(partId);
    return part != null
        && part.placement.kind() == EntryKind.TARGET
        && part.placement.id() != member.placement.id();
  }

  /** Returns the id of the marker for {@code member}, or none. */
  private static long findJoinMarker(Node holder, Node member) {
    return holder.<Entry.JoinMarker>getList(EntryKind.JOIN_MARKER).stream()
        .filter(marker -> marker.member() == member.id)
        .mapToLong(Entry::id)
        .findFirst()
        .orElse(PackedIds.NONE);
  }

  private boolean isAfter(Node node, Node other) {
    return node.placement.family() == other.placement.family()
        && OrderKeys.compare(node.placement.key(), other.placement.key(), sites) > 0;
  }

  private void addJoinSide(long entryId, Node member) {
    addSide(Conflict.Action.JOIN, entryId, member.id);
  }

  private void addSide(Conflict.Action action, long entryId, long target) {
    sides.add(new Conflict.Side(action, sites.unpack(entryId), null, sites.unpack(target)));
  }
}
