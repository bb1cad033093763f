package keel.core.tree;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.RangeIndex;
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
    List<Entry.Tombstone> seen =
        tombstones.stream()
            .filter(each -> !upgradedSites.contains(PackedIds.getSiteIndex(each.getInsertionId())))
            .toList();
    for (Entry.Tombstone tombstone : seen) {
      listUnits(tombstone)
          .forEach(unit -> unitsByKey.put(tombstone.toRun().getKey(unit.index), unit));
    }
    StringBuilder stored = new StringBuilder();
    sliceText(family, change, sites)
        .forEachRun(
            (run, characters) -> {
              if (hasOldCopy(run, upgradedSites)) {
                stored.append(characters);
                // The range includes white space that was typed around the word.
                IntStream.range(0, run.length())
                    .filter(index -> !Words.isSeparator(characters.charAt(index)))
                    .forEach(
                        index ->
                            unitsByKey.put(
                                run.getKey(index),
                                new CodeUnit(characters.charAt(index), null, 0)));
              }
            });
    List<CodeUnit> units =
        List.copyOf(unitsByKey.subMap(change.first(), true, change.last(), true).values());
    Set<CodeUnit> removals =
        new LinkedHashSet<>(
            stored.indexOf(change.word()) >= 0
                ? units.stream().filter(unit -> unit.tombstone != null).toList()
                : listUnmatched(units, change.word()));
    // A change records no white space, so that shares the fate of the words in its tombstone.
    for (Entry.Tombstone tombstone : seen) {
      List<CodeUnit> all = listUnits(tombstone);
      // The range may start at the last key of a removed word, and no part of that stayed.
      for (int index = all.size() - 2; index >= 0; index--) {
        int[] key = tombstone.toRun().getKey(index);
        if (removals.contains(all.get(index + 1))
            && Words.isInsideWord(tombstone.characters(), index + 1)
            && OrderKeys.compare(key, change.first(), sites) < 0
            && family.text.getRank(key, sites) == family.text.getRank(change.first(), sites)) {
          removals.add(all.get(index));
        }
      }
      boolean isRemoved =
          all.stream().allMatch(unit -> Words.isSeparator(unit.value) || removals.contains(unit));
      for (CodeUnit unit : all.stream().filter(each -> Words.isSeparator(each.value)).toList()) {
        if (isRemoved
            && !fusesWords(
                family.text, tombstone.toRun().getKey(unit.index), upgradedSites, sites)) {
          removals.add(unit);
        } else if (!isRemoved
            && unit.index > 0
            && tombstone.characters().substring(0, unit.index).equals(change.word())) {
          removals.remove(unit);
        }
      }
    }
    return List.copyOf(removals);
  }

  /** Returns a test for the separators after a word that none of {@code removals} has. */
  static BiPredicate<Entry.WordChange, CodeUnit> findKeptSeparators(
      Text text,
      Collection<List<CodeUnit>> removals,
      RangeIndex<Entry.Tombstone> tombstones,
      SiteTable sites) {
    Set<int[]> removedKeys = new TreeSet<>((left, right) -> OrderKeys.compare(left, right, sites));
    removals.forEach(units -> units.forEach(unit -> removedKeys.add(getKey(unit))));
    return (change, unit) -> {
      int[] previous = OrderKeys.addOffset(getKey(unit), -OrderKeys.OFFSET_STEP);
      String characters = Objects.requireNonNull(unit.tombstone).characters();
      boolean precedesWord =
          OrderKeys.compare(previous, change.first(), sites) < 0
              && text.getRankAfter(previous, sites) == text.getRank(getKey(unit), sites);
      boolean followsWord = characters.substring(0, unit.index).endsWith(change.word());
      return Words.isSeparator(unit.value)
          && (characters.isBlank() || precedesWord || followsWord)
          && !removedKeys.contains(previous)
          && tombstones.listOverlapping(previous, previous).stream()
              .flatMap(tombstone -> listUnits(tombstone).stream())
              .anyMatch(
                  other ->
                      !Words.isSeparator(other.value) && Arrays.equals(getKey(other), previous));
    };
  }

  private static int[] getKey(CodeUnit unit) {
    return Objects.requireNonNull(unit.tombstone).toRun().getKey(unit.index);
  }

  /** A removed last word also took the separator that was typed after it. */
  static int[] findLastKey(
      Node family, Entry.WordChange change, IntSet upgradedSites, SiteTable sites) {
    Text text = sliceText(family, change, sites);
    boolean isRemoved =
        Arrays.stream(text.getRuns())
            .noneMatch(
                run ->
                    hasOldCopy(run, upgradedSites)
                        && Arrays.equals(run.getKey(run.length() - 1), change.last()));
    return isRemoved ? OrderKeys.addOffset(change.last(), OrderKeys.OFFSET_STEP) : change.last();
  }

  private static boolean hasOldCopy(Run run, IntSet upgradedSites) {
    return Arrays.stream(run.copies())
        .map(copy -> copy == Run.ORIGINAL ? run.getNewestId() : copy)
        .anyMatch(id -> !upgradedSites.contains(PackedIds.getSiteIndex(id)));
  }

  private static List<CodeUnit> listUnits(Entry.Tombstone tombstone) {
    return IntStream.range(0, tombstone.characters().length())
        .mapToObj(index -> new CodeUnit(tombstone.characters().charAt(index), tombstone, index))
        .toList();
  }

  private static Text sliceText(Node family, Entry.WordChange change, SiteTable sites) {
    return family.text.slice(
        family.text.getRank(change.first(), sites), family.text.getRankAfter(change.last(), sites));
  }

  /** Returns whether no separator that format 1 saw is stored beside {@code key}. */
  private static boolean fusesWords(Text text, int[] key, IntSet upgradedSites, SiteTable sites) {
    int left = text.getRank(key, sites) - 1;
    int right = text.getRankAfter(key, sites);
    while (left >= 0 && !hasOldCopy(text.slice(left, left + 1).getRuns()[0], upgradedSites)) {
      left--;
    }
    while (right < text.length()
        && !hasOldCopy(text.slice(right, right + 1).getRuns()[0], upgradedSites)) {
      right++;
    }
    return left >= 0
        && right < text.length()
        && !Words.isSeparator(text.charAt(left))
        && !Words.isSeparator(text.charAt(right));
  }

  /**
   * Returns false if the keys of {@code change} lie in one tombstone of whole words, or in one run
   * that no recorded head has seen.
   */
  static boolean mayHaveUnknownText(
      Node family,
      Entry.WordChange change,
      List<Entry.Tombstone> tombstones,
      TextHeads heads,
      SiteTable sites) {
    Run[] runs = sliceText(family, change, sites).getRuns();
    if (runs.length == 1 && hasBothKeys(runs[0], change)) {
      return heads
              .getChange(family, Run.getNewestId(change.first(), 1))
              .getViewers(heads.size())
              .cardinality()
          > 1;
    }
    return fusesWords(family.text, change.first(), heads.upgradedSites, sites)
        || tombstones.stream()
            .filter(tombstone -> tombstone.characters().contains(" "))
            .noneMatch(tombstone -> hasBothKeys(tombstone.toRun(), change));
  }

  private static boolean hasBothKeys(Run run, Entry.WordChange change) {
    return Stream.of(change.first(), change.last())
        .allMatch(key -> run.countSharedCharacters(new Run(key, 1, Run.ORIGINAL_ONLY)) == 1);
  }

  /** Returns units with a tombstone, without which {@code units} read {@code word}; or none. */
  private static List<CodeUnit> listUnmatched(List<CodeUnit> units, String word) {
    // A word that was typed whole must not be pieced together from removed neighbours.
    StringBuilder characters = new StringBuilder();
    units.forEach(unit -> characters.append(unit.value));
    for (int start = word.isEmpty() ? -1 : characters.indexOf(word);
        start >= 0;
        start = characters.indexOf(word, start + 1)) {
      List<CodeUnit> others = new ArrayList<>(units);
      others.subList(start, start + word.length()).clear();
      if (others.stream().allMatch(unit -> unit.tombstone != null)) {
        return others;
      }
    }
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
