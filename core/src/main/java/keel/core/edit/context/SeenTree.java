package keel.core.edit.context;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.NodeState;
import keel.core.paragraph.NodeViews;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * The tree that the author of the current operation saw: the present one without the inserts,
 * moves, splits and joins that its {@link BaseVersion} lacks.
 */
public record SeenTree(EditContext edit) {
  /** A position between two children, of which a null one is an end of the list. */
  public record Gap(Node parent, @Nullable Node previous, @Nullable Node next, KeyInterval keys) {}

  private static final int[] MAX_KEY = {Integer.MAX_VALUE, 0, 1};

  /**
   * Call it before a move of {@code node} that has no crossing, so that a delayed request finds it,
   * and a later hull mark covers it. A paste moves a deleted node.
   */
  public void recordDeparture(Node node) {
    if (!node.state.isVisible() && edit.nodes.findVisibleNode(node.placement.family()) == null) {
      return;
    }
    Node family = edit.nodes.getNode(node.placement.family());
    List<Entry.Crossing> earlier = listDepartures(family);
    List<Entry.Crossing> outdated =
        earlier.subList(0, Math.max(0, earlier.size() + 1 - Entry.Crossing.MAX_DEPARTURE_COUNT));
    if (outdated.stream().anyMatch(each -> edit.isNew(each.id()))) {
      outdated = List.of(earlier.getLast()); // The record of the first node of a long run stays.
    }
    outdated.forEach(each -> edit.removeEntry(family.id, each.id()));
    edit.insertEntry(
        family.id,
        new Entry.Crossing(
            edit.createId(),
            node.id,
            PackedIds.NONE,
            findFirstOwnDeparture(earlier),
            earlier.isEmpty() ? 0 : earlier.getLast().generation() + 1,
            Entry.Crossing.Cause.DEPARTURE,
            new KeyRange(null, null)));
  }

  /** Returns the id from which the family has always had a departure of this site, or none. */
  private long findFirstOwnDeparture(List<Entry.Crossing> departures) {
    return departures.stream()
        .filter(each -> edit.isOwnSite(each.id()))
        .mapToLong(each -> each.placementId() == PackedIds.NONE ? each.id() : each.placementId())
        .min()
        .orElse(PackedIds.NONE);
  }

  /** Returns those that {@code family} still names, oldest first. */
  private static List<Entry.Crossing> listDepartures(Node family) {
    return family.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(each -> each.cause() == Entry.Crossing.Cause.DEPARTURE)
        .sorted(Comparator.comparingInt(Entry.Crossing::generation))
        .toList();
  }

  public Entry.Placement getPlacement(Node node) {
    return edit.baseVersion == null ? node.placement : edit.baseVersion.findSeenPlacement(node);
  }

  public boolean isLive(Node node) {
    return node.state == NodeState.LIVE || hasUnseenJoin(node);
  }

  public boolean isVisible(Node node) {
    return node.state.isVisible() || hasUnseenJoin(node);
  }

  public boolean hasUnseenJoin(Node node) {
    return edit.baseVersion != null
        && Joins.isJoined(edit.nodes, node)
        && node.getDeleteMarkers().stream().noneMatch(marker -> edit.hasSeen(marker.id()));
  }

  boolean hasOwnContent(Node node) {
    return listParts(node, EntryKind.TEXT_BOUNDARY).stream()
        .anyMatch(part -> NodeViews.hasOwnContent(edit.nodes, part));
  }

  /** Returns whether the author saw the boundary of {@code member} in effect. */
  boolean hasSeenSplit(long member) {
    return edit.baseVersion == null || edit.baseVersion.hasSeenSplit(edit.nodes.getNode(member));
  }

  public boolean hasUnseenPart(Node node) {
    return Boundaries.KINDS.stream().anyMatch(kind -> listParts(node, kind).size() > 1);
  }

  /** Returns {@code node} and the parts that later edits have split off it, in order. */
  List<Node> listParts(Node node, EntryKind kind) {
    return edit.baseVersion == null ? List.of(node) : edit.baseVersion.listParts(node, kind);
  }

  /** Returns the gap that {@code node} would leave, or null for the root. */
  public @Nullable Gap findGapAround(Node node) {
    Entry.Placement placement = getPlacement(node);
    return placement.family() == PackedIds.NONE
        ? null
        : findGap(edit.nodes.getOwner(placement), placement.key(), node.id);
  }

  /** Returns the gap on one side of {@code node}, or null for the root. */
  @Nullable Gap findGapBeside(Node node, boolean isAfter) {
    Gap gap = findGapAround(node);
    if (gap == null) {
      return null;
    }
    int[] key = getPlacement(node).key();
    return isAfter
        ? new Gap(gap.parent, node, gap.next, new KeyInterval(key, gap.keys.right()))
        : new Gap(gap.parent, gap.previous, node, new KeyInterval(gap.keys.left(), key));
  }

  public Gap findLastGap(Node parent) {
    return findGap(parent, MAX_KEY, PackedIds.NONE);
  }

  /**
   * Returns the gap after {@code key} in {@code member}, or its first one for null, ignoring the
   * child {@code excluded}.
   */
  public Gap findGap(Node member, int @Nullable [] key, long excluded) {
    List<Node> parts = listParts(findFirstPart(member), EntryKind.CHILD_BOUNDARY);
    Node family = edit.nodes.getNode(member.childFamily);
    int[] left = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, parts.getFirst().id).lower();
    int[] right = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, parts.getLast().id).upper();
    Node previous = null;
    Node next = null;
    for (Node child : listCandidates(family, parts, key, excluded)) {
      Entry.Placement placement = getPlacement(child);
      if (child.id != excluded
          && hasSeenSplit(child.id)
          && isVisible(child)
          && placement.family() == family.id
          && new KeyRange(left, right).contains(placement.key(), edit.sites)) {
        if (edit.keys.isOrdered(key, placement.key())) {
          next = child;
          right = placement.key();
        } else {
          previous = child;
          left = placement.key();
        }
      }
    }
    return new Gap(parts.getFirst(), previous, next, new KeyInterval(left, right));
  }

  /** Returns the member in which the author saw the children of {@code member}. */
  private Node findFirstPart(Node member) {
    if (hasSeenSplit(member.id)) {
      return member;
    }
    Boundaries boundaries =
        edit.nodes.getNode(member.childFamily).getBoundaries(EntryKind.CHILD_BOUNDARY);
    int index = boundaries.findMember(member.id);
    while (index > 0 && !hasSeenSplit(boundaries.getMember(index))) {
      index--;
    }
    return index < 0 ? member : edit.nodes.getNode(boundaries.getMember(index));
  }

  /** Returns at least the children that the author saw on both sides of {@code key}. */
  private List<Node> listCandidates(
      Node family, List<Node> parts, int @Nullable [] key, long excluded) {
    List<Node> candidates = new ArrayList<>();
    for (Node part : parts) {
      int index =
          key == null
              ? 0
              : ChildLists.getRank(edit.nodes, part, OrderKeys.getBoundAfter(key), PackedIds.NONE);
      addChildren(part, index - 1, -1, excluded, candidates);
      addChildren(part, index, 1, excluded, candidates);
    }
    if (edit.baseVersion == null) {
      return candidates;
    }
    candidates.addAll(parts); // A first child can be joined to its parent.
    for (Entry.Crossing crossing : family.<Entry.Crossing>getList(EntryKind.CROSSING)) {
      Node moved = edit.hasSeen(crossing.id()) ? null : edit.nodes.findFetchedNode(crossing.node());
      if (moved != null) {
        candidates.add(moved);
      }
    }
    if (listDepartures(family).stream().filter(each -> !edit.hasSeen(each.id())).count()
        >= Entry.Crossing.MAX_DEPARTURE_COUNT) {
      candidates.addAll(edit.baseVersion.listDepartedChildren(family));
    }
    return candidates.stream()
        .filter(this::isVisible)
        .flatMap(node -> Joins.listMembers(edit.nodes, node).stream())
        .toList();
  }

  /**
   * Adds the visible children from {@code startIndex} up to the first that the author saw there.
   */
  private void addChildren(
      Node parent, int startIndex, int step, long excluded, List<Node> children) {
    for (int index = startIndex; 0 <= index && index < parent.getChildCount(); index += step) {
      Node child = edit.nodes.findVisibleNode(parent.getChild(index));
      if (child != null) {
        children.add(child);
        if (child.id != excluded
            && hasSeenSplit(child.id)
            && getPlacement(child).id() == child.placement.id()) {
          return;
        }
      }
    }
  }
}
