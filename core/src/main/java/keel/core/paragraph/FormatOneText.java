package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/**
 * The stored and removed characters of a text family that authors of format 1 may have seen,
 * aligned with the words that their edits recorded.
 */
final class FormatOneText {
  record Location(Entry.Tombstone tombstone, int index) {}

  /** One code point. Compared by identity. */
  static final class Symbol {
    final int[] key;
    final int codePoint;
    final List<Location> locations = new ArrayList<>(0);

    /** The changes whose words have this character. */
    final List<Entry.WordChange> owners = new ArrayList<>(0);

    boolean isStored;

    private Symbol(int[] key, int codePoint) {
      this.key = key;
      this.codePoint = codePoint;
    }

    int[] getNextKey() {
      return OrderKeys.addOffset(key, OrderKeys.OFFSET_STEP * Character.charCount(codePoint));
    }

    boolean isSeparator() {
      return Character.isBmpCodePoint(codePoint) && Words.isSeparator((char) codePoint);
    }
  }

  final NavigableMap<int[], Symbol> symbols;

  private final List<Entry.WordChange> changes;
  private final IntSet upgradedSites;
  private final SiteTable sites;

  FormatOneText(Node family, IntSet upgradedSites, SiteTable sites) {
    this.upgradedSites = upgradedSites;
    this.sites = sites;
    changes = family.getList(EntryKind.WORD_CHANGE);
    symbols = new TreeMap<>((left, right) -> OrderKeys.compare(left, right, sites));
    family.text.forEachRun((run, characters) -> addSymbols(run, characters, null));
    for (Entry.Tombstone tombstone : family.listTombstones()) {
      addSymbols(tombstone.toRun(), tombstone.characters(), tombstone);
    }
    for (Entry.WordChange change : changes) {
      findWord(listSymbols(change), change.word().codePoints().boxed().toList())
          .forEach(symbol -> symbol.owners.add(change));
    }
  }

  boolean isFormatOne(long id) {
    return !upgradedSites.contains(PackedIds.getSiteIndex(id));
  }

  List<Symbol> listSymbols(Entry.WordChange change) {
    return OrderKeys.compare(change.first(), change.last(), sites) > 0
        ? List.of()
        : List.copyOf(symbols.subMap(change.first(), true, change.last(), true).values());
  }

  /**
   * Returns the sites that typed into a changed word, and of which no recorded word has a
   * character. An upgraded site that only inserted has no entry once its head is replaced.
   */
  IntSet findUnseenSites() {
    List<Symbol> inWords = new ArrayList<>();
    for (Entry.WordChange change : changes) {
      inWords.addAll(listSymbols(change));
      addNeighbor(change.first(), symbols.lowerKey(change.first()), -1, inWords);
      addNeighbor(change.last(), symbols.higherKey(change.last()), 1, inWords);
    }
    IntSet siteIndexes = new IntOpenHashSet(0);
    inWords.stream()
        .filter(symbol -> symbol.isStored && !symbol.isSeparator())
        .forEach(symbol -> siteIndexes.add(OrderKeys.getSiteIndex(symbol.key)));
    inWords.stream()
        .filter(symbol -> !symbol.owners.isEmpty())
        .forEach(symbol -> siteIndexes.remove(OrderKeys.getSiteIndex(symbol.key)));
    changes.forEach(change -> siteIndexes.remove(PackedIds.getSiteIndex(change.id())));
    siteIndexes.remove(SiteTable.INITIAL_SITE);
    return siteIndexes;
  }

  /** Adds the symbol at {@code key} if it was typed between {@code end} and the next of its run. */
  private void addNeighbor(int[] end, int @Nullable [] key, int direction, List<Symbol> result) {
    int[] limit = OrderKeys.addOffset(end, direction * OrderKeys.OFFSET_STEP);
    if (key != null && direction * OrderKeys.compare(key, limit, sites) < 0) {
      result.add(symbols.get(key));
    }
  }

  private void addSymbols(Run run, String characters, Entry.@Nullable Tombstone tombstone) {
    if (characters.isEmpty()
        || Arrays.stream(tombstone == null ? run.copies() : new long[] {tombstone.copy()})
            .noneMatch(copy -> isFormatOne(copy == Run.ORIGINAL ? run.getNewestId() : copy))) {
      return;
    }
    for (int index = 0; index < characters.length(); ) {
      int codePoint = characters.codePointAt(index);
      Symbol symbol = symbols.computeIfAbsent(run.getKey(index), key -> new Symbol(key, codePoint));
      if (tombstone == null) {
        symbol.isStored = true;
      } else {
        symbol.locations.add(new Location(tombstone, index));
      }
      index += Character.charCount(codePoint);
    }
  }

  /**
   * Returns the symbols of {@code range} that read {@code word}. Returns none if a concurrent edit
   * of format 1 has removed one of them, or its tombstone is pruned.
   */
  private static List<Symbol> findWord(List<Symbol> range, List<Integer> word) {
    List<Symbol> stored = range.stream().filter(symbol -> symbol.isStored).toList();
    for (List<Symbol> candidates : List.of(stored, range)) {
      int start =
          Collections.indexOfSubList(
              candidates.stream().map(symbol -> symbol.codePoint).toList(), word);
      if (start >= 0) {
        return candidates.subList(start, start + word.size());
      }
    }
    // Without a stored character, a word must not be pieced together from several removed ones.
    return stored.stream().allMatch(Symbol::isSeparator)
            && range.stream().anyMatch(Symbol::isSeparator)
        ? List.of()
        : findSubsequence(range.stream().filter(symbol -> !symbol.isSeparator()).toList(), word);
  }

  /** Returns a subsequence of {@code range} with all stored symbols that reads {@code word}. */
  private static List<Symbol> findSubsequence(List<Symbol> range, List<Integer> word) {
    // For each index, the offsets from which the symbols from there on give the rest of the word.
    BitSet[] starts = new BitSet[range.size() + 1];
    starts[range.size()] = new BitSet();
    starts[range.size()].set(word.size());
    for (int index = range.size() - 1; index >= 0; index--) {
      Symbol symbol = range.get(index);
      starts[index] = symbol.isStored ? new BitSet() : (BitSet) starts[index + 1].clone();
      starts[index + 1].stream()
          .map(next -> next - 1)
          .filter(offset -> offset >= 0 && word.get(offset) == symbol.codePoint)
          .forEach(starts[index]::set);
    }
    List<Symbol> matches = new ArrayList<>();
    for (int index = 0; index < range.size() && starts[0].get(0); index++) {
      if (starts[index + 1].get(matches.size() + 1)
          && word.get(matches.size()) == range.get(index).codePoint) {
        matches.add(range.get(index));
      }
    }
    return matches;
  }
}
