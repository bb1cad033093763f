package keel.core.edit.context;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.Hashes;
import keel.core.state.Entry;
import keel.core.state.Entry.Tombstone.RemovalOrder;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Markups;
import keel.core.text.RangeIndex;
import keel.core.text.SideIndex;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a text keeps of its past, by passing its oldest tombstones to a {@link GapWriter}.
 * See journal/text-rule.md for the limits.
 */
final class Tombstones {
  private static final int MIN_COUNT_LIMIT = 96;
  private static final int MAX_COUNT_LIMIT = 1024;

  /** A longer text may keep one more tombstone for this many characters. */
  private static final int CHARACTERS_PER_TOMBSTONE = 16;

  private static final int TOMBSTONES_PER_CONFLICT = 32;
  private static final int MIN_CONTENDED_CONFLICT_COUNT = 4;

  /** The weight of a tombstone, without its characters. */
  private static final int TOMBSTONE_WEIGHT = 64;

  private static final int CHARACTERS_PER_WEIGHT = 128;

  /** The weight of a tombstone that adjoins the previous tombstone, as when Backspace is held. */
  private static final int CONTINUATION_WEIGHT = 8;

  /** Bounds what a keystroke writes when it extends a tombstone. */
  private static final int MAX_EXTENDED_LENGTH = 32;

  /** The merges of this many generations stay, however many peers have stored them. */
  private static final int RECENT_MERGE_GENERATION_COUNT = 3;

  /** A site counts as active in a text if it has stored a merge of the last so many generations. */
  private static final int ACTIVE_GENERATION_COUNT = 16;

  private Tombstones() {}

  /** Extends the tombstone of the previous keystroke if it can, which cancels in a composition. */
  static void insertTombstone(EditContext edit, Node family, Entry.Tombstone tombstone) {
    long previousId = tombstone.id() - Entry.Tombstone.IDS_PER_REMOVAL;
    int index = edit.isNew(previousId) ? -1 : family.findEntry(previousId);
    Entry.Tombstone extended = null;
    if (index >= 0 && family.getEntries()[index] instanceof Entry.Tombstone previous) {
      extended = extendTombstone(previous, tombstone);
      if (extended != null) {
        edit.removeEntry(family.id, previous.id());
      }
    }
    edit.insertEntry(family.id, extended == null ? tombstone : extended);
  }

  private static Entry.@Nullable Tombstone extendTombstone(
      Entry.Tombstone previous, Entry.Tombstone next) {
    boolean isForward = previous.toRun().isContinuedBy(next.toRun());
    RemovalOrder order = isForward ? RemovalOrder.FORWARD : RemovalOrder.BACKWARD;
    Entry.Tombstone left = isForward ? previous : next;
    Entry.Tombstone right = isForward ? next : previous;
    return next.characters().length() == 1
            && previous.copy() == next.copy()
            && left.toRun().isContinuedBy(right.toRun())
            && (previous.characters().length() == 1 || previous.order() == order)
            && previous.characters().length() < MAX_EXTENDED_LENGTH
        ? new Entry.Tombstone(
            next.id(),
            next.generation(),
            left.key(),
            left.characters() + right.characters(),
            next.copy(),
            order)
        : null;
  }

  static int getNextMergeGeneration(Node family) {
    int generation = 0;
    for (Entry.TextMerge merge : family.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE)) {
      generation = Math.max(generation, merge.generation() + 1);
    }
    return generation;
  }

  static int getNextGeneration(Node family) {
    int generation = 0;
    for (Entry.Tombstone tombstone : family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      generation = Math.max(generation, tombstone.generation() + 1);
    }
    return generation;
  }

  /** The end of a join is never pruned, as the join itself stays. */
  static void prune(EditContext edit, Node family) {
    int count = MIN_COUNT_LIMIT + family.text.length() / CHARACTERS_PER_TOMBSTONE;
    // In a contended text, each pruned run makes versions unknown, and so widens the next conflict.
    count += family.getList(EntryKind.TEXT_SIDE).size() * TOMBSTONES_PER_CONFLICT;
    int maxWeight = Math.min(MAX_COUNT_LIMIT, count) * TOMBSTONE_WEIGHT;
    List<Entry.Tombstone> tombstones = new ArrayList<>(family.getList(EntryKind.TOMBSTONE));
    tombstones.removeIf(Entry.Tombstone::endsJoin);
    long threshold = computeThreshold(edit, family, maxWeight);
    long weight = 0;
    long initialWeight = 0;
    for (int index = 0; index < tombstones.size(); index++) {
      if (isInitial(tombstones.get(index))) {
        initialWeight += getWeight(tombstones, index);
      } else {
        weight += getWeight(tombstones, index);
      }
    }
    List<Entry.Tombstone> excess =
        Math.max(weight, initialWeight) > threshold
            ? selectExcess(edit, tombstones, maxWeight)
            : new ArrayList<>();
    excess.forEach(tombstone -> edit.removeEntry(family.id, tombstone.id()));
    for (Entry.TextMerge merge : selectExcessMerges(family, maxWeight, threshold)) {
      edit.removeEntry(family.id, merge.id());
      excess.addAll(merge.tombstones());
    }
    if (!excess.isEmpty()) {
      new GapWriter(edit, family, excess).replaceTombstones();
      removeUnusedMarks(edit, family);
      // These only spare a concurrent author a second conflict.
      new SideIndex(family)
          .listUnusedClosedEntries()
          .forEach(entry -> edit.removeEntry(family.id, entry.id()));
    }
  }

  /** A mark's tombstone stays as long as that of one of its characters. */
  private static void removeUnusedMarks(EditContext edit, Node family) {
    if (!family.hasKind(EntryKind.MARK_TOMBSTONE)) {
      return;
    }
    RangeIndex<Entry.Tombstone> kept =
        new RangeIndex<>(
            family.listTombstones(), Entry.Tombstone::key, Entry.Tombstone::getLastKey, edit.sites);
    for (Entry.MarkTombstone tombstone :
        family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      if (!Markups.isErasure(tombstone)
          && kept.listOverlapping(tombstone.markup().first(), tombstone.markup().last())
              .isEmpty()) {
        edit.removeEntry(family.id, tombstone.id());
      }
    }
  }

  /**
   * Returns the weight above which this edit prunes. Peers that prune concurrently each write the
   * same gaps. In a contended text one site therefore prunes first; the others have a much higher,
   * pseudo-random threshold, in case that site has left.
   */
  private static long computeThreshold(EditContext edit, Node family, int maxWeight) {
    if (family.getList(EntryKind.TEXT_SIDE).size() < MIN_CONTENDED_CONFLICT_COUNT) {
      return maxWeight;
    }
    if (isFirstRecentSite(edit, family)) {
      return maxWeight * 3L / 2;
    }
    double uniform =
        (Hashes.mix(edit.sites.hashId(edit.getFirstId())) >>> 1) / (double) Long.MAX_VALUE;
    return (long) (maxWeight * (3 + 2 * StrictMath.cbrt(uniform)));
  }

  /** Returns whether no site that precedes this edit's has stored one of the latest merges. */
  private static boolean isFirstRecentSite(EditContext edit, Node family) {
    int firstRecent = getNextMergeGeneration(family) - ACTIVE_GENERATION_COUNT;
    return family.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE).stream()
        .filter(merge -> merge.generation() >= firstRecent)
        .limit(1) // The list is ordered by site.
        .allMatch(
            merge ->
                edit.isOwnSite(merge.id())
                    || edit.sites.compareIds(edit.getFirstId(), merge.id()) < 0);
  }

  /** Merges have a limit of their own. */
  private static List<Entry.TextMerge> selectExcessMerges(
      Node family, int maxWeight, long threshold) {
    int firstRecent = getNextMergeGeneration(family) - RECENT_MERGE_GENERATION_COUNT;
    List<Entry.TextMerge> older = new ArrayList<>(family.getList(EntryKind.TEXT_MERGE));
    older.removeIf(merge -> merge.generation() >= firstRecent);
    if (older.stream().mapToLong(Tombstones::getMergeWeight).sum() <= threshold) {
      return List.of();
    }
    older.sort(Comparator.comparingInt(merge -> -merge.generation()));
    long weight = 0;
    int keptCount = 0;
    for (Entry.TextMerge merge : older) {
      weight += getMergeWeight(merge);
      keptCount += weight <= maxWeight / 4 * 3L ? 1 : 0;
    }
    return older.subList(keptCount, older.size());
  }

  private static long getMergeWeight(Entry.TextMerge merge) {
    long weight = TOMBSTONE_WEIGHT;
    for (Entry.Tombstone tombstone : merge.tombstones()) {
      weight += CONTINUATION_WEIGHT + getCharacterWeight(tombstone.characters().length());
    }
    return weight;
  }

  /**
   * Keeps the latest up to a quarter of the limit, then up to three quarters but no corrections.
   * Initial text, which every author has seen, has three quarters of its own.
   */
  private static List<Entry.Tombstone> selectExcess(
      EditContext edit, List<Entry.Tombstone> tombstones, int maxWeight) {
    int[] indexes = IntStream.range(0, tombstones.size()).toArray();
    IntArrays.stableSort(
        indexes, (a, b) -> tombstones.get(b).generation() - tombstones.get(a).generation());
    List<Entry.Tombstone> excess = new ArrayList<>();
    int[] keptWeights = new int[2];
    for (int index : indexes) {
      Entry.Tombstone tombstone = tombstones.get(index);
      int budget = isInitial(tombstone) ? 1 : 0;
      int limit = maxWeight / 4 * (edit.isOwnSite(tombstone.getInsertionId()) ? 1 : 3);
      if (getWeight(tombstones, index) <= limit - keptWeights[budget]) {
        keptWeights[budget] += getWeight(tombstones, index);
      } else {
        excess.add(tombstone);
      }
    }
    return excess;
  }

  private static boolean isInitial(Entry.Tombstone tombstone) {
    return PackedIds.getSiteIndex(tombstone.getInsertionId()) == SiteTable.INITIAL_SITE;
  }

  private static int getWeight(List<Entry.Tombstone> tombstones, int index) {
    Run run = tombstones.get(index).toRun();
    Run previous = tombstones.get(Math.max(0, index - 1)).toRun();
    boolean adjoins =
        run.length() > 0
            && run.getSiteIndex() == previous.getSiteIndex()
            && (run.getEndOffset() == previous.getOffset()
                || previous.getEndOffset() == run.getOffset());
    return getCharacterWeight(run.length()) + (adjoins ? CONTINUATION_WEIGHT : TOMBSTONE_WEIGHT);
  }

  /** One long removal must not exceed the limit, or it would be pruned at once. */
  private static int getCharacterWeight(int length) {
    return Math.min(length, TOMBSTONE_WEIGHT) + length / CHARACTERS_PER_WEIGHT;
  }
}
