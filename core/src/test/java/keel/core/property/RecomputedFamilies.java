package keel.core.property;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import keel.core.state.SiteTable;

/** Which entries apply to each node, by key ranges and without the product's inheritance chain. */
final class RecomputedFamilies {
  private final ListState state;
  private final SiteTable sites;
  private final Map<Long, Entry.Boundary> starts = new HashMap<>();
  private final Map<Long, Long> heads = new HashMap<>();
  private final Map<Long, List<Entry>> applyingEntries = new HashMap<>();

  RecomputedFamilies(ListState state, SiteTable sites) {
    this.state = state;
    this.sites = sites;
    state.entries.forEach(
        (holder, entries) -> {
          for (Entry entry : entries) {
            if (entry instanceof Entry.Boundary boundary) {
              starts.put(boundary.member(), boundary);
              heads.put(boundary.member(), holder);
            }
          }
        });
  }

  /** Returns the first node of the family from which {@code node} is split off, or itself. */
  long findHead(long node) {
    return heads.getOrDefault(node, node);
  }

  List<Entry> listApplyingEntries(long node) {
    if (!applyingEntries.containsKey(node)) {
      List<Entry> entries = new ArrayList<>(state.entries.get(node));
      if (starts.containsKey(node)) {
        addFamilyEntries(node, entries);
      } else if (entries.stream()
          .anyMatch(
              entry ->
                  entry.id() == node
                      && entry instanceof Entry.Placement initial
                      && PartKeys.isPartKey(initial.key()))) {
        entries.add(
            new Entry.DeleteMarker(
                node,
                0,
                entries.stream()
                    .filter(Entry.Ranged.class::isInstance)
                    .map(Entry::id)
                    .collect(Collectors.toMap(PackedIds::getSiteIndex, id -> id, Math::max))
                    .values()
                    .stream()
                    .mapToLong(id -> id)
                    .sorted()
                    .toArray()));
      }
      entries.sort(new EntryOrder(sites));
      applyingEntries.put(node, entries);
    }
    return applyingEntries.get(node);
  }

  private void addFamilyEntries(long part, List<Entry> entries) {
    long head = heads.get(part);
    Entry.Boundary start = starts.get(part);
    for (Entry entry : listApplyingEntries(head)) {
      addEntry(head, entry, start, !state.entries.get(head).contains(entry), entries);
    }
    for (Entry.Boundary earlier : starts.values()) {
      if (heads.get(earlier.member()) == head
          && earlier.kind() == start.kind()
          && OrderKeys.compare(earlier.key(), start.key(), sites) < 0) {
        state
            .entries
            .get(earlier.member())
            .forEach(entry -> addEntry(earlier.member(), entry, start, false, entries));
      }
    }
  }

  private void addEntry(
      long holder, Entry entry, Entry.Boundary start, boolean isUnbounded, List<Entry> entries) {
    if (entry instanceof Entry.Ranged ranged
        && entry.id() != holder
        && (isUnbounded || ranged.extent().contains(start, sites))
        && !(entry instanceof Entry.DeleteMarker marker && marker.isWeak())) {
      entries.add(
          entry instanceof Entry.Placement placement
              ? placement.withKey(
                  PartKeys.createPartKey(placement.key(), start.kind(), start.key()))
              : entry);
    }
  }
}
