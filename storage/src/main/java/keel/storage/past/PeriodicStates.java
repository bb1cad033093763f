package keel.storage.past;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Selects the checkpoints that stay stored, so that the replay to a recent date is short. Ages are
 * in counters behind the present. See journal/aged-dates.md.
 *
 * @param intervalCounterCount the length of the longest replay from the newest state
 */
record PeriodicStates(long intervalCounterCount) {
  static final String KEY_PREFIX = "periodic-";

  /** About 200,000 edits, which replay in 6 s. */
  static final PeriodicStates DEFAULT = new PeriodicStates(1_000_000);

  /** Each has live tables of its own. Together they reach back up to 15 intervals. */
  private static final int MAX_STATE_COUNT = 4;

  /**
   * Returns the oldest state in each of the ranges of age 0 to 1, 1 to 3, 3 to 7 intervals, etc.
   */
  Set<String> selectKeptKeys(Map<String, Long> agesByKey) {
    Map<Integer, String> keysByRange = new HashMap<>();
    agesByKey.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> keysByRange.put(findRange(entry.getValue()), entry.getKey()));
    keysByRange.keySet().removeIf(range -> range >= MAX_STATE_COUNT);
    return new HashSet<>(keysByRange.values());
  }

  private int findRange(long age) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(age / intervalCounterCount + 1);
  }
}
