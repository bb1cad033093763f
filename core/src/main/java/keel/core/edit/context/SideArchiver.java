package keel.core.edit.context;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Hashes;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.text.SideIndex;

/**
 * Bounds the side texts that a range keeps in the state, by replacing its oldest entries with one
 * entry of {@linkplain HiddenSide#toArchived archived} sides. See journal/archived-sides.md.
 */
record SideArchiver(EditContext edit, Node family) {
  private record Bounds(IntList lower, long upperFamily, IntList upper) {}

  private static final int MAX_ENTRY_COUNT = 48;
  private static final int KEPT_ENTRY_COUNT = 32;

  void archiveOldSides() {
    List<TextSides> entries = family.getList(EntryKind.TEXT_SIDE);
    if (entries.size() <= MAX_ENTRY_COUNT) {
      return;
    }
    Map<Bounds, List<TextSides>> entriesByBounds = new LinkedHashMap<>();
    for (TextSides entry : entries) {
      if (!entry.isClosed() && !edit.isNew(entry.id())) {
        Bounds bounds =
            new Bounds(IntList.of(entry.lower()), entry.upperFamily(), IntList.of(entry.upper()));
        entriesByBounds.computeIfAbsent(bounds, _ -> new ArrayList<>()).add(entry);
      }
    }
    entriesByBounds.values().forEach(this::archiveRange);
  }

  private void archiveRange(List<TextSides> entries) {
    List<TextSides> inline =
        entries.stream()
            .filter(entry -> !entry.sides().getFirst().isArchived())
            .sorted(Comparator.comparing(TextSides::id, edit.sites::compareIds))
            .toList();
    if (inline.size() <= MAX_ENTRY_COUNT) {
      return;
    }
    List<TextSides> replaced = new ArrayList<>(inline.subList(0, inline.size() - KEPT_ENTRY_COUNT));
    int sideCount = replaced.stream().mapToInt(entry -> entry.sides().size()).sum();
    double maxSideCount = sideCount * drawGrowthFactor();
    for (TextSides archived :
        entries.stream()
            .filter(entry -> entry.sides().getFirst().isArchived())
            .sorted(Comparator.comparingInt(entry -> entry.sides().size()))
            .toList()) {
      if (sideCount + archived.sides().size() <= maxSideCount) {
        replaced.add(archived);
        sideCount += archived.sides().size();
      }
    }
    replaceEntries(replaced);
  }

  /**
   * Returns a pseudo-random factor that exceeds x with the probability 1 / x. Each id is so
   * rewritten a logarithmic number of times, and concurrent edits seldom rewrite the same large
   * entry.
   */
  private double drawGrowthFactor() {
    long hash = Hashes.mix(edit.sites.hashId(edit.getFirstId()) + 1);
    return Long.MAX_VALUE / (double) (hash >>> 1);
  }

  private void replaceEntries(List<TextSides> entries) {
    SideIndex index = new SideIndex(family);
    Set<HiddenSide> sides = new LinkedHashSet<>();
    for (TextSides entry : entries) {
      index.listOpenSides(entry).forEach(side -> sides.add(side.toArchived(entry.winner())));
    }
    entries.forEach(entry -> edit.removeEntry(family.id, entry.id()));
    if (!sides.isEmpty()) {
      TextSides first = entries.getFirst();
      TextSides archived = first.withSides(List.copyOf(sides)).copy(edit.createId(), false);
      edit.insertEntry(
          family.id,
          entries.stream().anyMatch(TextSides::isReopened) ? archived.copyAsReopened() : archived);
    }
  }
}
