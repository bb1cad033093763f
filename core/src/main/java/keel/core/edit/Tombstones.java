package keel.core.edit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;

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

  /** A tombstone counts once more for this many of its characters. */
  private static final int CHARACTERS_PER_COUNT = 64;

  private static final int MAX_GAP_COUNT = 8;

  /** The keys from {@code first} to {@code last} of the tombstone or gap {@code id}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Removal(int[] first, int[] last, long id) {}

  private Tombstones() {}

  static int getNextGeneration(Node family) {
    int generation = 0;
    for (Entry.Tombstone tombstone : family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      generation = Math.max(generation, tombstone.generation() + 1);
    }
    return generation;
  }

  /** Above the limit, keeps the latest tombstones up to half of it. */
  static void prune(EditContext edit, Node family) {
    int limit =
        Math.min(
            MAX_COUNT_LIMIT, MIN_COUNT_LIMIT + family.text.length() / CHARACTERS_PER_TOMBSTONE);
    List<Entry.Tombstone> tombstones = family.getList(EntryKind.TOMBSTONE);
    int count = 0;
    for (Entry.Tombstone tombstone : tombstones) {
      count += getWeight(tombstone);
    }
    if (count + family.getList(EntryKind.TEXT_MERGE).size() <= limit) {
      return;
    }
    List<Removal> removals = new ArrayList<>();
    for (Entry.Tombstone tombstone :
        tombstones.stream().sorted(Comparator.comparingInt(Entry.Tombstone::generation)).toList()) {
      if (count <= limit / 2) {
        break;
      }
      count -= getWeight(tombstone);
      int length = tombstone.characters().length();
      if (length == 0) {
        edit.removeEntry(family.id, tombstone.id());
      } else {
        int[] last = OrderKeys.addOffset(tombstone.key(), OrderKeys.OFFSET_STEP * (length - 1));
        removals.add(new Removal(tombstone.key(), last, tombstone.id()));
      }
    }
    for (Entry.TextGap gap : family.<Entry.TextGap>getList(EntryKind.TEXT_GAP)) {
      removals.add(new Removal(gap.first(), gap.last(), gap.id()));
    }
    removals.sort((a, b) -> OrderKeys.compare(a.first, b.first, edit.sites));
    insertGaps(edit, family, removals);
    removeMergeRecords(edit, family);
  }

  private static int getWeight(Entry.Tombstone tombstone) {
    return 1 + tombstone.characters().length() / CHARACTERS_PER_COUNT;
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
    edit.insertEntry(
        family.id,
        new Entry.TextGap(edit.createId(), removals.getFirst().first, last, context.toIds()));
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
