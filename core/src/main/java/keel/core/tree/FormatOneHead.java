package keel.core.tree;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import keel.core.Edit;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/**
 * Edits of format 1 write no head. A later edit removes the word changes that its author saw, so
 * those beside a head are concurrent with it, and one derived head stands for all of them.
 */
final class FormatOneHead {
  /** A code unit of the stored text, or the one at {@code index} of {@code tombstone}. */
  record CodeUnit(char value, Entry.@Nullable Tombstone tombstone, int index) {}

  private FormatOneHead() {}

  static boolean isNeeded(Node family) {
    return family.hasKind(EntryKind.WORD_CHANGE) && family.hasKind(EntryKind.TEXT_HEAD);
  }

  /** Returns a head that has seen everything but the changes of upgraded sites. */
  static Entry.TextHead createHead(IntSet upgradedSites, SiteTable sites) {
    long[] context =
        IntStream.range(1, sites.size())
            .filter(site -> !upgradedSites.contains(site))
            .mapToLong(site -> PackedIds.pack(site, Edit.MAX_COUNTER))
            .toArray();
    return new Entry.TextHead(PackedIds.NONE, 0, context);
  }

  /**
   * Returns the code units with a tombstone that {@code change} has removed too, as its word lacks
   * them.
   */
  static List<CodeUnit> findSharedRemovals(
      Node family,
      Entry.WordChange change,
      List<Entry.Tombstone> tombstones,
      IntSet upgradedSites,
      SiteTable sites) {
    NavigableMap<int[], CodeUnit> unitsByKey =
        new TreeMap<>((left, right) -> OrderKeys.compare(left, right, sites));
    for (Entry.Tombstone tombstone : tombstones) {
      for (int index = 0; index < tombstone.characters().length(); index++) {
        unitsByKey.put(
            tombstone.toRun().getKey(index),
            new CodeUnit(tombstone.characters().charAt(index), tombstone, index));
      }
    }
    int end = family.text.getRankAfter(change.last(), sites);
    for (int index = family.text.getRank(change.first(), sites); index < end; index++) {
      unitsByKey.put(family.text.getKey(index), new CodeUnit(family.text.charAt(index), null, 0));
    }
    // The range includes white space that was typed around the word.
    unitsByKey.values().removeIf(unit -> unit.tombstone == null && Words.isSeparator(unit.value));
    unitsByKey.keySet().removeIf(key -> upgradedSites.contains(OrderKeys.getSiteIndex(key)));
    return listUnmatched(
        List.copyOf(unitsByKey.subMap(change.first(), true, change.last(), true).values()),
        change.word());
  }

  /** Returns units with a tombstone, without which {@code units} read {@code word}; or none. */
  private static List<CodeUnit> listUnmatched(List<CodeUnit> units, String word) {
    // For each index, the offsets from which the units from there on can give the rest of the word.
    BitSet[] starts = new BitSet[units.size() + 1];
    starts[units.size()] = new BitSet();
    starts[units.size()].set(word.length());
    for (int index = units.size() - 1; index >= 0; index--) {
      CodeUnit unit = units.get(index);
      starts[index] = unit.tombstone == null ? new BitSet() : (BitSet) starts[index + 1].clone();
      starts[index + 1].stream()
          .map(next -> next - 1)
          .filter(offset -> offset >= 0 && word.charAt(offset) == unit.value)
          .forEach(starts[index]::set);
    }
    List<CodeUnit> unmatched = new ArrayList<>();
    for (int index = 0, offset = 0; index < units.size() && starts[0].get(0); index++) {
      if (starts[index + 1].get(offset + 1) && word.charAt(offset) == units.get(index).value) {
        offset++;
      } else {
        unmatched.add(units.get(index));
      }
    }
    return unmatched;
  }

  /** Returns the sites that have written an entry of a kind which format 1 lacks. */
  static IntSet findUpgradedSites(List<Node> families) {
    IntSet siteIndexes = new IntOpenHashSet(2);
    for (Node family : families) {
      for (Entry entry : family.getEntries()) {
        if (entry.kind().compareTo(EntryKind.WORD_CHANGE) > 0) {
          siteIndexes.add(PackedIds.getSiteIndex(entry.id()));
        }
      }
    }
    return siteIndexes;
  }
}
