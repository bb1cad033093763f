package keel.core.state;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.state.Text.Piece;
import org.jspecify.annotations.Nullable;

/** Runs of one {@link TreeText} by site and offset, which is how a removal names them. */
record RunIndex(RunList runs) {
  static RunIndex of(Stream<Run> runs) {
    Run[] sorted = runs.toArray(Run[]::new);
    Arrays.sort(
        sorted, Comparator.comparingInt(Run::getSiteIndex).thenComparingInt(Run::getOffset));
    return new RunIndex(RunList.of(sorted));
  }

  RunIndex addRun(Run run) {
    int index = countBefore(run.getSiteIndex(), run.getOffset());
    return new RunIndex(runs.replace(index, index, run));
  }

  RunIndex removeRun(Run run) {
    int index = countBefore(run.getSiteIndex(), run.getOffset());
    return new RunIndex(runs.replace(index, index + run.length()));
  }

  /** Returns the run of a site that holds {@code offset}, or else its next one. */
  @Nullable Run findRun(int siteIndex, long offset) {
    int index = countBefore(siteIndex, offset);
    Run run = index < runs.length() ? runs.findRun(index).run() : null;
    return run != null && run.getSiteIndex() == siteIndex ? run : null;
  }

  /**
   * Visits the runs that each site typed forwards, and those that it typed backwards, from the
   * newest on. Each of these sequences gets a new visitor, and ends when that returns false.
   */
  void visitNewestRuns(Supplier<Predicate<Run>> visitors) {
    for (int end = runs.length(); end > 0; ) {
      int start = countBefore(runs.findRun(end - 1).run().getSiteIndex(), Long.MIN_VALUE);
      Predicate<Run> visitor = visitors.get();
      for (int index = end; index > start; ) {
        Piece piece = runs.findRun(index - 1);
        index = piece.run().getOffset() >= 0 && visitor.test(piece.run()) ? piece.index() : start;
      }
      visitor = visitors.get();
      for (int index = start; index < end; ) {
        Run run = runs.findRun(index).run();
        index = run.getOffset() < 0 && visitor.test(run) ? index + run.length() : end;
      }
      end = start;
    }
  }

  /** Counts the characters of the runs that end at or before {@code offset} of a site. */
  private int countBefore(int siteIndex, long offset) {
    Piece last =
        runs.findLast(
            run ->
                run.getSiteIndex() == siteIndex
                    ? run.getEndOffset() <= offset
                    : run.getSiteIndex() < siteIndex);
    return last == null ? 0 : last.index() + last.run().length();
  }
}
