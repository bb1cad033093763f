package keel.core;

import java.util.List;

/**
 * The compositions that bring a receiver up to date, in causal order. Each may be merged once the
 * receiver holds the ranges of those before it, from whichever source.
 */
public record CatchUpPlan(List<CompositionInfo> compositions, End end) {
  /** What follows the last composition. */
  public enum End {
    /** Nothing: the plan covers the requested range. */
    COMPLETE,
    /** Further compositions, which another plan lists. */
    MORE,
    /** Edits that the source holds only as part of its whole state. */
    NEEDS_STATE
  }
}
