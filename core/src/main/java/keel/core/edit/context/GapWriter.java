package keel.core.edit.context;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.state.Entry;
import keel.core.state.Entry.PrunedRange;
import keel.core.state.Entry.Tombstone.Content;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.RangeIndex;
import keel.core.text.Words;

/**
 * Replaces tombstones by {@link PrunedRange gaps}. Those at one position of the text become one, so
 * the length of the text bounds their number, and a gap never spreads to another word.
 */
final class GapWriter {
  private final EditContext edit;
  private final Node family;
  private final Map<Content, PrunedRange> newGaps = new LinkedHashMap<>();
  private final RangeIndex<Entry.Tombstone> keptTombstones;

  /** The {@code pruned} tombstones have been removed from {@code family}. */
  GapWriter(EditContext edit, Node family, List<Entry.Tombstone> pruned) {
    this.edit = edit;
    this.family = family;
    Set<IntList> firstKeys = new HashSet<>();
    Stream.concat(pruned.stream(), family.listTombstones().stream())
        .forEach(each -> firstKeys.add(IntList.of(each.key())));
    pruned.forEach(
        each -> newGaps.merge(each.getContent(), createGap(each, firstKeys), this::uniteGaps));
    Map<Content, Entry.Tombstone> kept = new HashMap<>();
    family.listTombstones().forEach(each -> kept.put(each.getContent(), each));
    newGaps.keySet().forEach(kept::remove);
    keptTombstones =
        new RangeIndex<>(
            List.copyOf(kept.values()),
            Entry.Tombstone::key,
            Entry.Tombstone::getLastKey,
            edit.sites);
  }

  /**
   * Corrections, which remove what this site inserted, get gaps of their own. Those do not affect
   * an author who never saw the insertions.
   */
  void replaceTombstones() {
    List<PrunedRange> gaps = new ArrayList<>(family.getList(EntryKind.TEXT_GAP));
    gaps.addAll(newGaps.values());
    gaps.sort((a, b) -> OrderKeys.compare(a.first(), b.first(), edit.sites));
    writeGaps(gaps.stream().filter(gap -> edit.isOwnSite(gap.firstInsertion())).toList());
    writeGaps(gaps.stream().filter(gap -> !edit.isOwnSite(gap.firstInsertion())).toList());
  }

  /** A gap has no id until it is written. The removed runs start at {@code firstKeys}. */
  private static PrunedRange createGap(Entry.Tombstone tombstone, Set<IntList> firstKeys) {
    int lastIndex = Math.max(0, tombstone.characters().length() - 1);
    int[] last = tombstone.toRun().getKey(lastIndex);
    boolean endsWithSeparator =
        !tombstone.characters().isEmpty()
            && (Words.isSeparator(tombstone.characters().charAt(lastIndex))
                || firstKeys.contains(
                    IntList.of(OrderKeys.addOffset(last, OrderKeys.OFFSET_STEP))));
    long insertion = tombstone.getInsertionId();
    TextContext context = new TextContext();
    context.addId(tombstone.id());
    context.addId(insertion);
    return new PrunedRange(
        PackedIds.NONE,
        tombstone.key(),
        endsWithSeparator ? OrderKeys.getBoundAfter(last) : last,
        PackedIds.getSiteIndex(insertion) == SiteTable.INITIAL_SITE
            ? PackedIds.NONE
            : insertion - (tombstone.copy() == Run.ORIGINAL ? lastIndex : 0),
        context.toIds());
  }

  private void writeGaps(List<PrunedRange> sorted) {
    for (int start = 0, end; start < sorted.size(); start = end) {
      PrunedRange gap = sorted.get(start);
      for (end = start + 1; end < sorted.size() && areAdjacent(gap, sorted.get(end)); end++) {
        PrunedRange union = uniteGaps(gap, sorted.get(end));
        if (coversKnownCopy(union, gap, sorted.get(end))) {
          break;
        }
        gap = hasSameContent(gap, union) ? gap : union; // A copy is removed without a rewrite.
      }
      if (gap.id() == PackedIds.NONE) {
        for (PrunedRange replaced : sorted.subList(start, end)) {
          if (replaced.id() != PackedIds.NONE) {
            edit.removeEntry(family.id, replaced.id());
          }
        }
        long id = edit.createId();
        edit.insertEntry(
            family.id,
            new PrunedRange(
                id, gap.first(), gap.last(), gap.firstInsertion(), limitContext(gap, id)));
      }
    }
  }

  private static boolean hasSameContent(PrunedRange gap, PrunedRange union) {
    return gap.firstInsertion() == union.firstInsertion()
        && Arrays.equals(gap.last(), union.last())
        && Arrays.equals(gap.context(), union.context());
  }

  private boolean areAdjacent(PrunedRange first, PrunedRange second) {
    return family.text.getRank(second.first(), edit.sites)
            <= family.text.getRankAfter(first.last(), edit.sites)
        && KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, first.first(), edit.sites)
            == KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, second.first(), edit.sites);
  }

  private PrunedRange uniteGaps(PrunedRange first, PrunedRange second) {
    TextContext context = new TextContext();
    context.addIds(first.context());
    context.addIds(second.context());
    int[] last =
        OrderKeys.compare(first.last(), second.last(), edit.sites) < 0
            ? second.last()
            : first.last();
    if (first.endsWithSeparator() != second.endsWithSeparator() && OrderKeys.isBoundAfter(last)) {
      last = Arrays.copyOf(last, last.length - OrderKeys.SEGMENT_LENGTH);
    }
    boolean hasOneTypist =
        PackedIds.getSiteIndex(first.firstInsertion())
            == PackedIds.getSiteIndex(second.firstInsertion());
    return new PrunedRange(
        PackedIds.NONE,
        first.first(),
        last,
        hasOneTypist ? Math.min(first.firstInsertion(), second.firstInsertion()) : PackedIds.NONE,
        context.toIds());
  }

  /**
   * Returns whether {@code gap} would claim a copy that is stored, or that has a tombstone and is
   * in neither of its parts.
   */
  private boolean coversKnownCopy(PrunedRange gap, PrunedRange first, PrunedRange second) {
    int from = family.text.getRank(gap.first(), edit.sites);
    int to = family.text.getRankAfter(gap.last(), edit.sites);
    for (Run run : family.text.slice(from, to).getRuns()) {
      if (Arrays.stream(run.copies()).anyMatch(copy -> gap.coversAny(run, copy, edit.sites))) {
        return true;
      }
    }
    return keptTombstones.listOverlapping(gap.first(), gap.last()).stream()
            .anyMatch(each -> covers(gap, each) && !covers(first, each) && !covers(second, each))
        || family.<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY).stream()
            .anyMatch(each -> gap.covers(each.key(), each.id(), edit.sites));
  }

  private boolean covers(PrunedRange gap, Entry.Tombstone tombstone) {
    return gap.coversAny(tombstone.toRun(), tombstone.copy(), edit.sites);
  }

  /** Keeps the sites that started last. The gap's own {@code id} then stands for the others. */
  private long[] limitContext(PrunedRange gap, long id) {
    if (!gap.isTruncated()) {
      return gap.context();
    }
    TextContext context = new TextContext();
    context.addId(id);
    Arrays.stream(gap.context())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                each -> -edit.sites.getStartTimestamp(PackedIds.getSiteIndex(each))))
        .limit(PrunedRange.MAX_SITE_COUNT)
        .forEach(context::addId);
    return context.toIds();
  }
}
