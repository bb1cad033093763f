package keel.core.edit;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;

/**
 * Bounds what a text keeps of its past. The oldest tombstones give way to a few {@link
 * Entry.TextGap gaps}, so an author who missed them gets a wider conflict, and still no fused word.
 * See journal/text-rule.md for the limits.
 */
final class Tombstones {
  private static final int MIN_COUNT_LIMIT = 96;
  private static final int MAX_COUNT_LIMIT = 1024;

  /** A longer text may keep one more tombstone for this many characters. */
  private static final int CHARACTERS_PER_TOMBSTONE = 16;

  /** The weight of a tombstone, to which each of its characters adds 1. */
  private static final int TOMBSTONE_WEIGHT = 64;

  /** The same if it adjoins the previous tombstone, as when Backspace is held. */
  private static final int CONTINUATION_WEIGHT = 8;

  private static final int MAX_GAP_COUNT = 8;

  /** A tombstone or a gap, with the fields of {@link Entry.TextGap}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Removal(long id, int[] first, int[] last, long firstInsertion) {}

  private Tombstones() {}

  static int getNextGeneration(Node family) {
    int generation = 0;
    for (Entry.Tombstone tombstone : family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      generation = Math.max(generation, tombstone.generation() + 1);
    }
    return generation;
  }

  /**
   * Corrections, which remove what this site typed, go first and get gaps of their own. Those do
   * not affect an author who never saw that typing.
   */
  static void prune(EditContext edit, Node family) {
    int count = MIN_COUNT_LIMIT + family.text.length() / CHARACTERS_PER_TOMBSTONE;
    int maxWeight = Math.min(MAX_COUNT_LIMIT, count) * TOMBSTONE_WEIGHT;
    List<Entry.Tombstone> tombstones = family.getList(EntryKind.TOMBSTONE);
    long weight = (long) family.getList(EntryKind.TEXT_MERGE).size() * TOMBSTONE_WEIGHT;
    for (int index = 0; index < tombstones.size(); index++) {
      weight += getWeight(tombstones, index);
    }
    if (weight <= maxWeight) {
      return;
    }
    List<Removal> corrections = new ArrayList<>();
    List<Removal> others = new ArrayList<>();
    for (Entry.Tombstone tombstone : selectExcess(edit, tombstones, maxWeight)) {
      Run run = tombstone.toRun();
      if (run.length() == 0) {
        edit.removeEntry(family.id, tombstone.id());
        continue;
      }
      int[] last = run.getKey(run.length() - 1);
      long firstId = run.getNewestId() - run.length() + 1;
      if (isCorrection(edit, tombstone)) {
        corrections.add(new Removal(tombstone.id(), run.key(), last, firstId));
      } else {
        others.add(new Removal(tombstone.id(), run.key(), last, PackedIds.NONE));
      }
    }
    mergeGaps(edit, family, corrections, true);
    mergeGaps(edit, family, others, false);
    removeMergeRecords(edit, family);
  }

  /**
   * Keeps the latest up to a quarter of the limit, then up to three quarters but no corrections.
   */
  private static List<Entry.Tombstone> selectExcess(
      EditContext edit, List<Entry.Tombstone> tombstones, int maxWeight) {
    int[] indexes = IntStream.range(0, tombstones.size()).toArray();
    IntArrays.stableSort(
        indexes, (a, b) -> tombstones.get(b).generation() - tombstones.get(a).generation());
    List<Entry.Tombstone> excess = new ArrayList<>();
    int keptWeight = 0;
    for (int index : indexes) {
      int limit = maxWeight / 4 * (isCorrection(edit, tombstones.get(index)) ? 1 : 3);
      if (getWeight(tombstones, index) <= limit - keptWeight) {
        keptWeight += getWeight(tombstones, index);
      } else {
        excess.add(tombstones.get(index));
      }
    }
    return excess;
  }

  private static boolean isCorrection(EditContext edit, Entry.Tombstone tombstone) {
    return !tombstone.characters().isEmpty() && edit.isOwnSite(KeyFactory.getId(tombstone.key()));
  }

  private static int getWeight(List<Entry.Tombstone> tombstones, int index) {
    Run run = tombstones.get(index).toRun();
    Run previous = tombstones.get(Math.max(0, index - 1)).toRun();
    boolean adjoins =
        run.length() > 0
            && run.getSiteIndex() == previous.getSiteIndex()
            && (run.getEndOffset() == previous.getOffset()
                || previous.getEndOffset() == run.getOffset());
    return run.length() + (adjoins ? CONTINUATION_WEIGHT : TOMBSTONE_WEIGHT);
  }

  private static void mergeGaps(
      EditContext edit, Node family, List<Removal> removals, boolean areCorrections) {
    boolean hasTombstone = !removals.isEmpty();
    for (Entry.TextGap gap : family.<Entry.TextGap>getList(EntryKind.TEXT_GAP)) {
      if (edit.isOwnSite(gap.firstInsertion()) == areCorrections) {
        long firstInsertion = areCorrections ? gap.firstInsertion() : PackedIds.NONE;
        removals.add(new Removal(gap.id(), gap.first(), gap.last(), firstInsertion));
      }
    }
    if (hasTombstone || removals.size() > MAX_GAP_COUNT) {
      removals.sort((a, b) -> OrderKeys.compare(a.first, b.first, edit.sites));
      insertGaps(edit, family, removals);
    }
  }

  /** Divides the {@code sorted} removals where the most characters lie between two of them. */
  private static void insertGaps(EditContext edit, Node family, List<Removal> sorted) {
    int[] distances = new int[sorted.size()];
    int end = 0;
    for (int index = 0; index < sorted.size(); index++) {
      distances[index] = family.text.getRank(sorted.get(index).first, edit.sites) - end;
      end = Math.max(end, family.text.getRankAfter(sorted.get(index).last, edit.sites));
    }
    List<Integer> cuts =
        IntStream.range(1, sorted.size())
            .filter(index -> distances[index] > 0)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -distances[index]))
            .limit(MAX_GAP_COUNT - 1)
            .toList();
    int start = 0;
    for (int index = 1; index <= sorted.size(); index++) {
      if (index == sorted.size() || cuts.contains(index)) {
        insertGap(edit, family, sorted.subList(start, index));
        start = index;
      }
    }
  }

  /** The id of a replaced gap stands for its context, which therefore does not grow. */
  private static void insertGap(EditContext edit, Node family, List<Removal> removals) {
    TextContext context = new TextContext();
    int[] last = removals.getFirst().last;
    for (Removal removal : removals) {
      last = OrderKeys.compare(last, removal.last, edit.sites) < 0 ? removal.last : last;
      context.addId(removal.id);
      edit.removeEntry(family.id, removal.id);
    }
    int[] first = removals.getFirst().first;
    long firstInsertion = removals.stream().mapToLong(Removal::firstInsertion).min().orElseThrow();
    edit.insertEntry(
        family.id,
        new Entry.TextGap(edit.createId(), first, last, firstInsertion, context.toIds()));
  }

  /** These only spare a concurrent author a second conflict, or keep the marks of their side. */
  private static void removeMergeRecords(EditContext edit, Node family) {
    edit.removeEntries(family, EntryKind.TEXT_MERGE);
    edit.removeEntries(family, EntryKind.JOIN_CONTEXT);
    edit.removeEntries(family, EntryKind.MARK_TOMBSTONE);
    for (Entry.TextSide side : family.<Entry.TextSide>getList(EntryKind.TEXT_SIDE)) {
      if (side.text() == null) {
        edit.removeEntry(family.id, side.id());
      }
    }
  }
}
