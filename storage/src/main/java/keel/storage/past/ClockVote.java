package keel.storage.past;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import keel.core.Edit;

/**
 * Selects the hybrid timestamp that stands for a time. An edit that is early by its clock and late
 * by its timestamp has a slow clock, or follows an edit with a fast one. The selected timestamp
 * needs the fewest devices to have a wrong clock; of equal ones, the fewest edits.
 */
final class ClockVote {
  private static final int MICROS_PER_MILLI = 1000;

  /** Clocks that differ by less are taken to agree. */
  private static final long MAX_SKEW_MILLIS = 60_000;

  /**
   * @param isAmbiguous whether as many devices support another cut, which dates an edit with a
   *     disagreeing clock differently
   */
  record Result(long timestamp, boolean isAmbiguous) {}

  private final long timeMillis;
  private final LongArrayList candidates = new LongArrayList();
  private final ToIntFunction<Edit> deviceIds;
  private long maxTimestamp;

  /** The candidates for which {@link #isClockBehind} holds. */
  private final LongArrayList skewedCandidates = new LongArrayList();

  /** The edits that are late by a clock which agrees with their timestamp. */
  private final LongArrayList lateTimestamps = new LongArrayList();

  /** By device id: its clock is slow if the cut is below this timestamp. */
  private final Map<Integer, Long> minCuts = new HashMap<>();

  /** By device id: its clock is fast if the cut is at or above this timestamp. */
  private final Map<Integer, Long> firstLateTimestamps = new HashMap<>();

  ClockVote(long timeMillis, ToIntFunction<Edit> deviceIds) {
    this.deviceIds = deviceIds;
    this.timeMillis = timeMillis;
    maxTimestamp = getMinTimestamp();
  }

  /** Returns whether {@code edit} has inherited its timestamp from a clock far ahead of its own. */
  static boolean isClockBehind(Edit edit) {
    return edit.timestamp() / MICROS_PER_MILLI - edit.wallClockMillis() > MAX_SKEW_MILLIS;
  }

  /** Returns the cut if all clocks are right. */
  long getMinTimestamp() {
    return computeMinTimestamp(timeMillis);
  }

  static long computeMinTimestamp(long timeMillis) {
    return (timeMillis + 1) * MICROS_PER_MILLI - 1;
  }

  /** Returns the timestamp above which no edit is counted. */
  long getMaxTimestamp() {
    return maxTimestamp;
  }

  boolean hasCandidates() {
    return !candidates.isEmpty();
  }

  /** The first pass, over at least the edits above {@link #getMinTimestamp}. */
  void addCandidate(Edit edit) {

    if (edit.timestamp() > getMinTimestamp() && edit.wallClockMillis() <= timeMillis) {
      candidates.add(edit.timestamp());
      if (isClockBehind(edit)) {
        skewedCandidates.add(edit.timestamp());
      }
      maxTimestamp = Math.max(maxTimestamp, edit.timestamp() + MAX_SKEW_MILLIS * MICROS_PER_MILLI);
    }
  }

  /** The second pass, over the edits above {@link #getMinTimestamp}. */
  void countEdit(Edit edit) {
    if (edit.timestamp() > maxTimestamp) {
      return;
    }
    if (edit.wallClockMillis() <= timeMillis || isClockBehind(edit)) {
      minCuts.merge(deviceIds.applyAsInt(edit), edit.timestamp(), Math::max);
    } else {
      firstLateTimestamps.merge(deviceIds.applyAsInt(edit), edit.timestamp(), Math::min);
      lateTimestamps.add(edit.timestamp());
    }
  }

  /** Call it after both passes, if there are candidates. */
  Result selectTimestamp() {
    long[] early = candidates.longStream().sorted().toArray();
    long[] late = lateTimestamps.longStream().sorted().toArray();
    // The cuts from which on, and before which, the clock of a device is right.
    LongArrayList starts = new LongArrayList();
    LongArrayList ends = new LongArrayList();
    Set<Integer> voterIds = new HashSet<>(minCuts.keySet());
    voterIds.addAll(firstLateTimestamps.keySet());
    for (int deviceId : voterIds) {
      long start =
          Math.min(minCuts.getOrDefault(deviceId, Long.MIN_VALUE), early[early.length - 1]);
      long end = firstLateTimestamps.getOrDefault(deviceId, Long.MAX_VALUE);
      if (start < end) {
        starts.add(start);
        ends.add(end);
      }
    }
    long[] sortedStarts = starts.longStream().sorted().toArray();
    long[] sortedEnds = ends.longStream().sorted().toArray();
    LongToIntFunction voteCounter =
        cut -> countUpTo(sortedStarts, cut) - countUpTo(sortedEnds, cut);
    long[] cuts =
        LongStream.concat(LongStream.of(getMinTimestamp()), LongStream.of(early)).toArray();
    int maxVoteCount = LongStream.of(cuts).mapToInt(voteCounter).max().orElseThrow();
    long[] tiedCuts =
        LongStream.of(cuts).filter(cut -> voteCounter.applyAsInt(cut) == maxVoteCount).toArray();
    return new Result(
        LongStream.of(tiedCuts)
            .boxed()
            .max(
                Comparator.<Long>comparingInt(cut -> countUpTo(early, cut) - countUpTo(late, cut))
                    .thenComparing(Comparator.reverseOrder()))
            .orElseThrow(),
        skewedCandidates
            .longStream()
            .anyMatch(
                timestamp ->
                    tiedCuts[0] < timestamp && timestamp <= tiedCuts[tiedCuts.length - 1]));
  }

  /** Returns how many of the ascending {@code values} are at most {@code max}. */
  private static int countUpTo(long[] values, long max) {
    return ~LongArrays.binarySearch(values, max, (value, bound) -> value <= bound ? -1 : 1);
  }
}
