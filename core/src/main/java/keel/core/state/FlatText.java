package keel.core.state;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A text as one string and one array of runs, which an update copies. */
final class FlatText extends Text {
  // Above these sizes an update makes a TreeText. journal/paragraph-cost.md has the measurements.
  static final int MAX_RUN_COUNT = 128;
  static final int MAX_LENGTH = 4096;

  private static final int MAX_SUMMED_RUN_COUNT = 32;
  private static final Run[] NO_RUNS = {};

  private final String characters;

  /** Null while the text is the one that its node was created with. */
  private final Run @Nullable [] runs;

  /** The index of each run's first character, if there are many and one has been looked up. */
  private int @Nullable [] runStarts;

  FlatText(String characters, Run @Nullable [] runs) {
    this.characters = characters;
    this.runs = runs;
  }

  @Override
  public int length() {
    return characters.length();
  }

  @Override
  public boolean isInitial() {
    return runs == null;
  }

  @Override
  public char charAt(int index) {
    return characters.charAt(index);
  }

  @Override
  public String substring(int from, int to) {
    return characters.substring(from, to);
  }

  @Override
  public Run[] getRuns() {
    if (runs != null) {
      return runs;
    }
    return characters.isEmpty()
        ? NO_RUNS
        : new Run[] {new Run(OrderKeys.getInitialKey(0), length(), Run.ORIGINAL_ONLY)};
  }

  @Override
  public RunCursor openRunCursor() {
    return RunCursor.open(getRuns());
  }

  @Override
  public int[] getKey(int index) {
    Objects.checkIndex(index, length());
    if (runs == null) {
      return OrderKeys.getInitialKey(index);
    }
    int runIndex = 0;
    int rest = index;
    if (runs.length > MAX_RUN_COUNT) {
      int[] starts = getRunStarts();
      int found = Arrays.binarySearch(starts, index);
      runIndex = found >= 0 ? found : ~found - 1;
      rest -= starts[runIndex];
    }
    while (rest >= runs[runIndex].length()) {
      rest -= runs[runIndex++].length();
    }
    return runs[runIndex].getKey(rest);
  }

  @Override
  int countKeys(int[] bound, boolean isInclusive, SiteTable sites) {
    Run[] all = getRuns();
    int limit = isInclusive ? 1 : 0;
    int low = 0;
    int high = all.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (OrderKeys.compare(all[middle].key(), bound, sites) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    int rank = low == 0 ? 0 : all[low - 1].countKeys(bound, isInclusive);
    if (low > MAX_SUMMED_RUN_COUNT) {
      return rank + getRunStarts()[low - 1];
    }
    for (int index = 0; index < low - 1; index++) {
      rank += all[index].length();
    }
    return rank;
  }

  @Override
  public @Nullable Piece findPiece(int siteIndex, long start, long end, SiteTable sites) {
    Piece lowest = null;
    long limit = end;
    int index = 0;
    for (Run run : getRuns()) {
      if (limit <= start) {
        break;
      }
      Piece piece = run.getSiteIndex() == siteIndex ? run.findPiece(index, start, limit) : null;
      if (piece != null) {
        lowest = piece;
        limit = piece.run().getOffset();
      }
      index += run.length();
    }
    return lowest;
  }

  @Override
  public boolean hasRecentId(IntPredicate siteFilter, int count, LongPredicate test) {
    for (Run run : getRuns()) {
      if (test.test(run.getNewestId())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public List<Run> listRecentRuns(LongPredicate isOld) {
    return Arrays.asList(getRuns());
  }

  @Override
  public Text slice(int from, int to) {
    if (to - from == length()) {
      return this;
    }
    return new FlatText(characters.substring(from, to), Runs.slice(getRuns(), from, to));
  }

  @Override
  public Text replace(int index, int count, @Nullable Run run, String replacement) {
    if (isLong()) {
      return toIndexed().replace(index, count, run, replacement);
    }
    String updated =
        new StringBuilder(length() - count + replacement.length())
            .append(characters, 0, index)
            .append(replacement)
            .append(characters, index + count, length())
            .toString();
    return new FlatText(updated, Runs.replace(getRuns(), index, index + count, run));
  }

  @Override
  public Text toIndexed() {
    return isLong() ? new TreeText(characters, getRuns()) : this;
  }

  @Override
  public int hashCharacters() {
    return characters.hashCode();
  }

  @Override
  public long hashIdentities(SiteTable sites) {
    long hash = 0;
    for (Run run : getRuns()) {
      hash += hashRun(run.getSiteIndex(), run.getOffset(), run.length(), sites);
    }
    return hash;
  }

  @Override
  public @Nullable Lineage getLineage() {
    return null;
  }

  private boolean isLong() {
    return length() > MAX_LENGTH || (runs != null && runs.length > MAX_RUN_COUNT);
  }

  private int[] getRunStarts() {
    if (runStarts == null) {
      Run[] all = getRuns();
      int[] starts = new int[all.length];
      for (int index = 1; index < all.length; index++) {
        starts[index] = starts[index - 1] + all[index - 1].length();
      }
      runStarts = starts;
    }
    return runStarts;
  }
}
