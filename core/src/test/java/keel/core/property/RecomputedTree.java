package keel.core.property;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.DocumentView;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/** The tree of a state, recomputed from the definitions with no index and no incremental step. */
final class RecomputedTree {
  int rejectionCount;

  private final ListState state;
  private final SiteTable sites;
  private final RecomputedFamilies families;
  private final Map<Long, List<Entry.Placement>> candidates = new TreeMap<>();
  private final Map<Long, List<Long>> children = new TreeMap<>();
  private final Map<Long, StringBuilder> texts = new TreeMap<>();
  private final Map<Long, List<Long>> joinedNodes = new TreeMap<>();
  private final Set<Long> mergedTexts = new HashSet<>();
  private final Set<Long> liveNodes = new HashSet<>();
  private final Set<Long> visibleNodes = new HashSet<>();

  /** Visits the cycles in an order drawn from {@code random}. */
  RecomputedTree(ListState state, SiteTable sites, Random random) {
    this.state = state;
    this.sites = sites;
    families = new RecomputedFamilies(state, sites);
    for (long node : state.entries.keySet()) {
      List<Entry.Placement> placements = new ArrayList<>(getApplying(node, Entry.Placement.class));
      getApplying(node, Entry.Skip.class)
          .forEach(skip -> placements.removeIf(placement -> placement.id() == skip.placementId()));
      candidates.put(node, placements);
    }
    List<Long> nodes = new ArrayList<>(candidates.keySet());
    Collections.shuffle(nodes, random);
    EntryOrder order = new EntryOrder(sites);
    for (List<Long> cycle = findCycle(nodes); !cycle.isEmpty(); cycle = findCycle(nodes)) {
      cycle.stream()
          .map(candidates::get)
          .filter(stack -> stack.getFirst().kind() != EntryKind.INITIAL)
          .max(
              Comparator.comparing(
                  List::getFirst,
                  (a, b) ->
                      a.moveId() == b.moveId()
                          ? OrderKeys.compare(a.key(), b.key(), sites)
                          : order.compareTimes(
                              a.moveTimestamp(), a.moveId(), b.moveTimestamp(), b.moveId())))
          .orElseThrow()
          .removeFirst();
      rejectionCount++;
    }
    state.characters.forEach(this::addTexts);
    for (long node : nodes) {
      children.computeIfAbsent(getParent(node), _ -> new ArrayList<>()).add(node);
      if (!isReachedByDeletion(node)) {
        liveNodes.add(node);
        visibleNodes.addAll(getPath(node));
      }
    }
    addJoins();
    findMergedTexts();
  }

  /**
   * Finds the nodes whose text, with all that splits and joins connect it to, has several heads or
   * a join that is not in effect.
   */
  private void findMergedTexts() {
    Map<Long, Set<Long>> groups = new TreeMap<>();
    state.entries.keySet().forEach(node -> groups.put(node, new HashSet<>(Set.of(node))));
    for (long family : state.entries.keySet()) {
      List<Long> related = new ArrayList<>(listTextMembers(family));
      for (Entry entry : state.entries.get(family)) {
        if (entry instanceof Entry.Join join) {
          related.addAll(List.of(join.family(), join.member()));
        }
      }
      Set<Long> group = groups.get(family);
      related.forEach(node -> group.addAll(List.copyOf(groups.get(node))));
      group.forEach(node -> groups.put(node, group));
    }
    for (Set<Long> group : groups.values()) {
      if (group.stream()
              .flatMap(node -> state.entries.get(node).stream())
              .anyMatch(
                  entry ->
                      entry instanceof Entry.Join join
                          && (wasLastSeenEnded(join)
                              || joinedNodes.values().stream()
                                  .noneMatch(joined -> joined.contains(join.member()))))
          || group.stream()
                  .flatMap(node -> state.entries.get(node).stream())
                  .filter(Entry.TextHead.class::isInstance)
                  .count()
              > 1) {
        mergedTexts.addAll(group);
      }
    }
  }

  /**
   * Returns whether an author saw {@code join} overridden, and none who knew that saw it return.
   */
  private boolean wasLastSeenEnded(Entry.Join join) {
    List<Entry> entries = state.entries.values().stream().flatMap(List::stream).toList();
    return entries.stream()
        .filter(entry -> entry instanceof Entry.Tombstone end && end.copy() == join.markerId())
        .anyMatch(
            end ->
                entries.stream()
                    .noneMatch(
                        entry ->
                            entry instanceof Entry.JoinContext start
                                && start.markerId() == join.markerId()
                                && PackedIds.isCovered(end.id(), start.context())));
  }

  /**
   * Returns the lines of {@link Dumps#describeStructure} for the subtree of {@code node}. A text
   * with concurrent heads is taken from {@code document}; the intention checker covers those.
   */
  List<String> describeStructure(long node, DocumentView document) {
    List<String> lines = new ArrayList<>();
    NodeState nodeState =
        liveNodes.contains(node)
            ? NodeState.LIVE
            : visibleNodes.contains(node) ? NodeState.RETAINED : NodeState.DELETED;
    long parent = getParent(node);
    lines.add(
        Dumps.describeNode(
            sites.unpack(node),
            parent == PackedIds.NONE ? null : sites.unpack(parent),
            nodeState,
            mergedTexts.contains(node)
                ? document.getNode(sites.unpack(node)).text()
                : getShownText(node, node)));
    children.getOrDefault(node, List.of()).stream()
        .sorted(this::comparePositions)
        .forEach(child -> lines.addAll(describeStructure(child, document)));
    return lines;
  }

  /** Returns the text of {@code member}, and then that of each node joined to it but the host. */
  private String getShownText(long member, long host) {
    return texts.getOrDefault(member, new StringBuilder())
        + joinedNodes.getOrDefault(member, List.of()).stream()
            .filter(joined -> joined != host)
            .sorted(this::comparePositions)
            .map(joined -> getShownText(joined, host))
            .collect(Collectors.joining());
  }

  private int comparePositions(long first, long second) {
    return OrderKeys.compare(
        candidates.get(first).getFirst().key(), candidates.get(second).getFirst().key(), sites);
  }

  private void addJoins() {
    Map<Long, Long> textFamilies = new TreeMap<>();
    Map<Long, List<Entry.Join>> joins = new TreeMap<>();
    for (long holder : candidates.keySet()) {
      listTextMembers(holder).stream().skip(1).forEach(member -> textFamilies.put(member, holder));
    }
    for (long holder : candidates.keySet()) {
      for (Entry.Join join : getEntries(holder, Entry.Join.class)) {
        if (textFamilies.getOrDefault(join.member(), join.member()) == holder) {
          joins.computeIfAbsent(join.member(), _ -> new ArrayList<>()).add(join);
        }
      }
    }
    joins.forEach(
        (member, candidateJoins) -> {
          List<Entry.DeleteMarker> markers = listMarkers(member);
          Set<Long> markerIds = markers.stream().map(Entry::id).collect(Collectors.toSet());
          candidateJoins.removeIf(join -> !markerIds.contains(join.markerId()));
          candidateJoins.forEach(join -> markerIds.remove(join.markerId()));
          if (!markers.isEmpty()
              && markerIds.isEmpty()
              && !visibleNodes.contains(member)
              && isObserved(member, markers)) {
            Entry.Join join = candidateJoins.getLast();
            List<Long> members = listTextMembers(join.family());
            members.add(PackedIds.NONE);
            joinedNodes
                .computeIfAbsent(
                    members.get(members.indexOf(join.nextMember()) - 1), _ -> new ArrayList<>())
                .add(member);
          }
        });
  }

  private List<Long> listTextMembers(long family) {
    List<Long> members = new ArrayList<>(List.of(family));
    for (Entry.Boundary boundary : getEntries(family, Entry.Boundary.class)) {
      if (boundary.kind() == EntryKind.TEXT_BOUNDARY) {
        members.add(boundary.member());
      }
    }
    return members;
  }

  private void addTexts(long family, List<Entry> characters) {
    int[] previousKey = {};
    for (Entry entry : characters) {
      Entry.CodeUnit unit = (Entry.CodeUnit) entry;
      if (!Arrays.equals(unit.key(), previousKey)) {
        long owner = findOwner(family, EntryKind.TEXT_BOUNDARY, unit.key());
        texts.computeIfAbsent(owner, _ -> new StringBuilder()).append(unit.value());
      }
      previousKey = unit.key();
    }
  }

  private long getParent(long node) {
    Entry.Placement placement = candidates.get(node).getFirst();
    return placement.family() == PackedIds.NONE
        ? PackedIds.NONE
        : findOwner(placement.family(), EntryKind.CHILD_BOUNDARY, placement.key());
  }

  private long findOwner(long family, EntryKind kind, int[] key) {
    long owner = family;
    for (Entry entry : state.entries.get(family)) {
      if (entry instanceof Entry.Boundary boundary
          && boundary.kind() == kind
          && OrderKeys.compare(boundary.key(), key, sites) < 0) {
        owner = boundary.member();
      }
    }
    return owner;
  }

  private List<Long> getPath(long node) {
    List<Long> path = new ArrayList<>();
    for (long member = node;
        member != PackedIds.NONE && !path.contains(member);
        member = getParent(member)) {
      path.add(member);
    }
    return path;
  }

  private List<Long> findCycle(List<Long> nodes) {
    for (long node : nodes) {
      List<Long> path = getPath(node);
      int start = path.indexOf(getParent(path.getLast()));
      if (start >= 0) {
        return path.subList(start, path.size());
      }
    }
    return List.of();
  }

  private boolean isReachedByDeletion(long node) {
    List<Long> path = getPath(node);
    for (int depth = 0; depth < path.size(); depth++) {
      List<Entry.DeleteMarker> markers = listMarkers(path.get(depth));
      List<Long> below = path.subList(0, depth);
      if (isObserved(path.get(depth), markers)
          && markers.stream()
              .anyMatch(
                  marker -> below.stream().allMatch(member -> isObservedInside(member, marker)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isObserved(long node, List<Entry.DeleteMarker> markers) {
    Predicate<Entry> isCovered =
        entry ->
            markers.stream()
                .flatMapToLong(marker -> Arrays.stream(marker.context()))
                .anyMatch(
                    id ->
                        PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(entry.id())
                            && id >= entry.id());
    List<Long> skipped =
        getApplying(node, Entry.Skip.class).stream()
            .filter(isCovered)
            .map(Entry.Skip::placementId)
            .toList();
    List<Entry.Placement> placements = getApplying(node, Entry.Placement.class);
    Entry seen =
        placements.stream()
            .filter(placement -> !skipped.contains(placement.id()))
            .findFirst()
            .orElseThrow();
    return placements.stream()
            .allMatch(
                placement -> placement.kind() == EntryKind.INITIAL || isCovered.test(placement))
        && seen.id() == candidates.get(node).getFirst().id();
  }

  private <E extends Entry> List<E> getEntries(long node, Class<E> type) {
    return state.entries.get(node).stream().filter(type::isInstance).map(type::cast).toList();
  }

  private <E extends Entry> List<E> getApplying(long node, Class<E> type) {
    return families.listApplyingEntries(node).stream()
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  private List<Entry.DeleteMarker> listMarkers(long node) {
    List<Entry.DeleteMarker> markers = new ArrayList<>(getApplying(node, Entry.DeleteMarker.class));
    for (Entry.Placement target : getApplying(node, Entry.Placement.class)) {
      markers.removeIf(
          marker ->
              target.kind() == EntryKind.TARGET
                  && marker.id() != node
                  && target.supersedes(marker.id()));
    }
    markers.removeIf(marker -> isKept(node, marker));
    return markers;
  }

  private boolean isKept(long node, Entry.DeleteMarker marker) {
    return marker.isWeak()
        && getEntries(node, Entry.KeepMarker.class).stream()
            .filter(
                keep ->
                    keep.joinCondition() == PackedIds.NONE
                        || (marker.covers(keep.joinCondition()) && !marker.namesNode(node)))
            .anyMatch(keep -> !marker.covers(keep.id()));
  }

  private boolean isObservedInside(long node, Entry.DeleteMarker marker) {
    return isObserved(node, List.of(marker))
        && getApplying(node, Entry.UndoMarker.class).stream()
            .allMatch(
                undo ->
                    marker.covers(undo.id())
                        || marker.namesNode(undo.node())
                        || (!marker.covers(undo.node())
                            && marker.namesNode(families.findHead(node))));
  }
}
