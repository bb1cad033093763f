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
  private final Map<Long, List<Entry.Placement>> candidates = new TreeMap<>();
  private final Map<Long, List<Long>> children = new TreeMap<>();
  private final Map<Long, StringBuilder> texts = new TreeMap<>();
  private final Set<Long> liveNodes = new HashSet<>();
  private final Set<Long> visibleNodes = new HashSet<>();

  /** Visits the cycles in an order drawn from {@code random}. */
  RecomputedTree(ListState state, SiteTable sites, Random random) {
    this.state = state;
    this.sites = sites;
    for (long node : state.entries.keySet()) {
      List<Entry.Placement> placements = new ArrayList<>(getEntries(node, Entry.Placement.class));
      getEntries(node, Entry.Skip.class)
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
                      order.compareTimes(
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
  }

  /** Returns the lines of {@link Dumps#describeStructure} for the subtree of {@code node}. */
  List<String> describeStructure(long node) {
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
            texts.getOrDefault(node, new StringBuilder()).toString()));
    children.getOrDefault(node, List.of()).stream()
        .sorted(
            (a, b) ->
                OrderKeys.compare(
                    candidates.get(a).getFirst().key(), candidates.get(b).getFirst().key(), sites))
        .forEach(child -> lines.addAll(describeStructure(child)));
    return lines;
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
      List<Entry.DeleteMarker> markers = getEntries(path.get(depth), Entry.DeleteMarker.class);
      if (!markers.isEmpty()
          && path.subList(0, depth + 1).stream().allMatch(member -> isObserved(member, markers))) {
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
        getEntries(node, Entry.Skip.class).stream()
            .filter(isCovered)
            .map(Entry.Skip::placementId)
            .toList();
    List<Entry.Placement> placements = getEntries(node, Entry.Placement.class);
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
}
