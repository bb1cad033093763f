package keel.core.paragraph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import keel.core.paragraph.FormatOneText.Location;
import keel.core.paragraph.FormatOneText.Symbol;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Change;
import keel.core.text.Gap;
import keel.core.text.Lifetime;
import keel.core.text.RangeIndex;

/**
 * Infers what the edits of format 1 removed from one text family. Such an edit writes no tombstone,
 * only a key range of whole words and the word that it left there. A removed character is therefore
 * unknown, unless a later format has removed it too.
 */
final class FormatOneRemovals {
  /**
   * Receives the removal of the code units of {@code tombstone} from {@code from} to {@code to}.
   */
  interface RemovalConsumer {
    void accept(Entry.Tombstone tombstone, int from, int to, Change removal);
  }

  private final Node family;
  private final TextHeads heads;
  private final SiteTable sites;
  private final List<Entry.WordChange> changes;
  private final FormatOneText text;
  private final Map<Symbol, List<Entry.WordChange>> removers = new LinkedHashMap<>();

  FormatOneRemovals(Node family, TextHeads heads, SiteTable sites) {
    this.family = family;
    this.heads = heads;
    this.sites = sites;
    changes = family.getList(EntryKind.WORD_CHANGE);
    text = new FormatOneText(family, heads.upgradedSites, sites);
    changes.forEach(this::removeWordParts);
    removeSeparators();
  }

  /** Returns where a head that has not seen a change may have had unknown characters. */
  List<Gap> listGaps() {
    List<Gap> gaps = new ArrayList<>();
    for (Entry.WordChange change : changes) {
      Change removal = heads.getChange(family, change.id());
      if (!removal.isCommon() && mayHaveUnknownText(change)) {
        gaps.add(
            new Gap(
                change.first(),
                change.last(),
                new Lifetime(change.id(), findFirstInsertion(change), removal),
                true));
      }
    }
    return gaps;
  }

  /** Reports the characters with a tombstone that an edit of format 1 has removed too. */
  void forEachSharedRemoval(RemovalConsumer consumer) {
    removers.forEach(
        (symbol, removing) -> {
          for (Entry.WordChange change : removing) {
            for (Location location : symbol.locations) {
              consumer.accept(
                  location.tombstone(),
                  location.index(),
                  location.tombstone().characters().offsetByCodePoints(location.index(), 1),
                  heads.getChange(family, change.id()));
            }
          }
        });
  }

  /** Whatever lies between two keys of one run was typed after the earlier of them. */
  private Change findFirstInsertion(Entry.WordChange change) {
    return change.first().length == change.last().length
            && OrderKeys.sharesRunPrefix(change.first(), change.last())
        ? heads.getChange(
            family, Math.min(Run.getNewestId(change.first(), 1), Run.getNewestId(change.last(), 1)))
        : Change.COMMON;
  }

  /**
   * Returns false if the range of {@code change} is one run of known characters, and the edit
   * either left all of them, or the next one is known too.
   */
  private boolean mayHaveUnknownText(Entry.WordChange change) {
    int[] next = change.first();
    boolean hasRemoval = false;
    for (Symbol symbol : text.listSymbols(change)) {
      if (!Arrays.equals(symbol.key, next)) {
        return true;
      }
      hasRemoval |= !symbol.owners.contains(change);
      next = symbol.getNextKey();
    }
    return !Arrays.equals(next, getNextKey(change))
        || (hasRemoval && !text.symbols.containsKey(next));
  }

  private static int[] getNextKey(Entry.WordChange change) {
    return OrderKeys.addOffset(change.last(), OrderKeys.OFFSET_STEP);
  }

  private void removeWordParts(Entry.WordChange change) {
    List<Symbol> range = new ArrayList<>(text.listSymbols(change));
    // A range can start at the last key of a removed word, of which no part has stayed.
    int[] next = change.first();
    for (Symbol symbol : text.symbols.headMap(next, false).descendingMap().values()) {
      if (symbol.isStored || symbol.isSeparator() || !Arrays.equals(symbol.getNextKey(), next)) {
        break;
      }
      range.add(symbol);
      next = symbol.key;
    }
    for (Symbol symbol : range) {
      // The author of the change has not seen what the author of another one typed into its word.
      int typist = OrderKeys.getSiteIndex(symbol.key);
      if (!symbol.isStored
          && !symbol.isSeparator()
          && symbol.owners.stream()
              .noneMatch(
                  owner ->
                      owner.id() == change.id() || PackedIds.getSiteIndex(owner.id()) == typist)) {
        removers.computeIfAbsent(symbol, _ -> new ArrayList<>(1)).add(change);
      }
    }
  }

  /** A change records no white space, so it is taken to leave one separator after a word. */
  private void removeSeparators() {
    RangeIndex<Entry.WordChange> index =
        new RangeIndex<>(changes, Entry.WordChange::first, Entry.WordChange::last, sites);
    NavigableMap<int[], Symbol> rest = text.symbols;
    for (Entry.Boundary boundary : family.<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY)) {
      if (text.isFormatOne(boundary.id())) {
        removeSeparators(List.copyOf(rest.headMap(boundary.key()).values()), index);
        rest = text.symbols.tailMap(boundary.key(), true);
      }
    }
    removeSeparators(List.copyOf(rest.values()), index);
  }

  private void removeSeparators(List<Symbol> paragraph, RangeIndex<Entry.WordChange> changeIndex) {
    int size = paragraph.size();
    for (int start = 0, end = 0; start < size; start = ++end) {
      while (end < size
          && (paragraph.get(end).isSeparator() || removers.containsKey(paragraph.get(end)))) {
        end++;
      }
      boolean needsSeparator =
          start > 0
              && paragraph.subList(start, end).stream().noneMatch(symbol -> symbol.isStored)
              && (end == size
                  || Collections.disjoint(
                      paragraph.get(start - 1).owners, paragraph.get(end).owners));
      for (int index = start; index < end; index++) {
        Symbol symbol = paragraph.get(index);
        if (!symbol.isStored && symbol.isSeparator()) {
          if (!needsSeparator) {
            int[] previous = paragraph.get(Math.max(0, index - 1)).key;
            int[] next = paragraph.get(Math.min(size - 1, index + 1)).key;
            List<Entry.WordChange> before = changeIndex.listOverlapping(previous, symbol.key);
            removers.put(
                symbol, before.isEmpty() ? changeIndex.listOverlapping(symbol.key, next) : before);
          }
          needsSeparator = false;
        }
      }
    }
  }
}
