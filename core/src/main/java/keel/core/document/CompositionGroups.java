package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import keel.core.codec.EncodedComposition;

/** Decides which consecutive compositions one {@link CompositionMerge} combines. */
final class CompositionGroups {
  /** Decoding a smaller composition takes too little time to be worth a separate pass. */
  static final int MIN_SEPARATE_EDIT_COUNT = 4096;

  private CompositionGroups() {}

  /**
   * Divides {@code compositions} into runs in which the ranges of each site follow each other
   * without a gap or an overlap. A whole state stays alone.
   */
  static List<List<EncodedComposition>> divideCompositions(List<EncodedComposition> compositions) {
    List<List<EncodedComposition>> groups = new ArrayList<>();
    Long2IntMap endCounters = new Long2IntOpenHashMap();
    int start = 0;
    for (int index = 0; index < compositions.size(); index++) {
      List<EncodedComposition.Site> ranges =
          compositions.get(index).getSites().stream()
              .filter(site -> site.to() > site.from())
              .toList();
      if (compositions.get(index).getEditCount() == 0
          || compositions.get(start).getEditCount() == 0
          || ranges.stream()
              .anyMatch(site -> endCounters.getOrDefault(site.id(), site.from()) != site.from())) {
        addRun(compositions.subList(start, index), groups);
        start = index;
        endCounters.clear();
      }
      ranges.forEach(site -> endCounters.put(site.id(), site.to()));
    }
    addRun(compositions.subList(start, compositions.size()), groups);
    return groups;
  }

  /**
   * A composition with most edits of {@code run} stays alone. Combining would save few records, and
   * its decoding could no longer overlap its merge.
   */
  private static void addRun(List<EncodedComposition> run, List<List<EncodedComposition>> groups) {
    if (run.isEmpty()) {
      return;
    }
    EncodedComposition largest =
        Collections.max(run, Comparator.comparingInt(EncodedComposition::getEditCount));
    long editCount = run.stream().mapToLong(EncodedComposition::getEditCount).sum();
    if (largest.getEditCount() < MIN_SEPARATE_EDIT_COUNT
        || 2L * largest.getEditCount() <= editCount) {
      groups.add(run);
      return;
    }
    int index = run.indexOf(largest);
    addRun(run.subList(0, index), groups);
    groups.add(List.of(largest));
    addRun(run.subList(index + 1, run.size()), groups);
  }
}
