package keel.replication.engine;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Version;
import keel.replication.Replica;
import keel.replication.version.Counters;

/**
 * The counters of this device's sites that no other peer has confirmed. The sites come from the
 * document, and a counter is unconfirmed unless a saved record says otherwise, so a lost record
 * never lowers the count. Each range counts as one edit until {@link #splitRange} divides it.
 */
final class UnconfirmedRanges {
  /**
   * The confirmed counters of an earlier run.
   *
   * @param omissionMillis formats 1 and 2 omit the confirmed sites that started before this time
   */
  record Saved(Counters counters, long omissionMillis) {
    static Saved createEmpty() {
      return new Saved(new Counters(), 0);
    }
  }

  private final LongUnaryOperator localStartMillis;

  /** For each site, the counter up to which its ranges are added. */
  private final Counters knownCounters = new Counters();

  /** For each site with a range, in the order added: the counter before a range by its last one. */
  private final Map<Long, TreeMap<Integer, Integer>> rangesBySite = new LinkedHashMap<>();

  private Counters unsplitFrom = new Counters();
  private Counters unsplitTo = new Counters();
  private int rangeCount;

  /** {@code localStartMillis} is {@link Replica#findLocalStartMillis}. */
  UnconfirmedRanges(Saved saved, Version version, LongUnaryOperator localStartMillis) {
    this.localStartMillis = localStartMillis;
    // A restored backup has another device id, but still counts the original's unsent edits.
    Set<Long> savedSites = new HashSet<>();
    saved.counters.forEachEntry((site, _) -> savedSites.add(site));
    version.forEachSite(
        (site, counter) -> {
          long startMillis = localStartMillis.applyAsLong(site);
          if (savedSites.contains(site)) {
            knownCounters.setCounter(site, saved.counters.getCounter(site));
            extendSite(site, counter);
          } else if (startMillis >= saved.omissionMillis) {
            extendSite(site, counter);
          } else if (startMillis >= 0) {
            knownCounters.setCounter(site, counter);
          }
        });
  }

  int getRangeCount() {
    return rangeCount;
  }

  int getSiteCount() {
    return rangesBySite.size();
  }

  /** Adds the counters up to {@code counter} as one range, and returns whether any is new. */
  boolean extendSite(long site, int counter) {
    int from = knownCounters.getCounter(site);
    knownCounters.raiseCounter(site, counter);
    addRange(site, from, counter);
    if (counter > from && unsplitTo.setCounter(site, counter) == 0) {
      unsplitFrom.setCounter(site, from);
    }
    return counter > from;
  }

  /** Adds a local edit, whose bounds need not be read. */
  void addEdit(Edit edit) {
    addRange(edit.site(), knownCounters.getCounter(edit.site()), edit.lastCounter());
    knownCounters.raiseCounter(edit.site(), edit.lastCounter());
  }

  /** Returns what {@link #extendSite} has added since the last call. */
  EditRange takeUnsplitRange() {
    EditRange range = new EditRange(unsplitFrom, unsplitTo);
    unsplitFrom = new Counters();
    unsplitTo = new Counters();
    return range;
  }

  /** Makes {@code edit} a range of its own, if it is unconfirmed. */
  void splitRange(Edit edit) {
    if (removeRange(edit.site(), edit.firstCounter() - 1, edit.lastCounter())) {
      addRange(edit.site(), edit.firstCounter() - 1, edit.lastCounter());
    }
  }

  /** Confirms the counters above {@code from}, up to {@code to}. */
  void confirmRange(long site, int from, int to) {
    removeRange(site, from, to);
    rangesBySite.computeIfPresent(site, (_, ranges) -> ranges.isEmpty() ? null : ranges);
  }

  /** Makes all known counters unconfirmed, as one range for each site. */
  void discardConfirmations() {
    Counters known = Counters.copyOf(knownCounters);
    rangesBySite.clear();
    rangeCount = 0;
    var _ = takeUnsplitRange();
    known.forEachSite(
        (site, counter) -> {
          knownCounters.setCounter(site, 0);
          extendSite(site, counter);
        });
  }

  int getConfirmedCounter(long site) {
    TreeMap<Integer, Integer> ranges = rangesBySite.get(site);
    return ranges == null ? knownCounters.getCounter(site) : ranges.firstEntry().getValue();
  }

  /** Returns the confirmed counters of the first {@code maxCount} sites that have a range. */
  Counters listUnconfirmedSites(int maxCount) {
    Counters counters = new Counters();
    rangesBySite.keySet().stream()
        .limit(maxCount)
        .forEach(site -> counters.setCounter(site, getConfirmedCounter(site)));
    return counters;
  }

  /** Returns the counters of {@link Saved}. */
  Counters listConfirmedCounters() {
    Counters counters = new Counters();
    knownCounters.forEachSite(
        (site, _) -> {
          if (rangesBySite.containsKey(site) || localStartMillis.applyAsLong(site) >= 0) {
            counters.setCounter(site, getConfirmedCounter(site));
          }
        });
    return counters;
  }

  private void addRange(long site, int from, int to) {
    if (from < to) {
      rangesBySite.computeIfAbsent(site, _ -> new TreeMap<>()).put(to, from);
      rangeCount++;
    }
  }

  /** Returns whether any counter was removed. The site keeps its position, even without a range. */
  private boolean removeRange(long site, int from, int to) {
    TreeMap<Integer, Integer> ranges = rangesBySite.get(site);
    if (ranges == null || from >= to) {
      return false;
    }
    boolean hasRemoved = false;
    for (var range = ranges.higherEntry(from);
        range != null && range.getValue() < to;
        range = ranges.higherEntry(from)) {
      ranges.remove(range.getKey());
      rangeCount--;
      addRange(site, range.getValue(), from);
      addRange(site, to, range.getKey());
      hasRemoved = true;
    }
    return hasRemoved;
  }
}
