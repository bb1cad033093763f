package keel.core.text;

import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Run;
import org.jspecify.annotations.Nullable;

/**
 * The insertion of one copy of some characters, a boundary or a join, and one removal of that copy.
 * A copy that two authors removed has two lifetimes.
 */
public record Lifetime(long copy, Change insertion, @Nullable Change removal) {
  /** That of content which every head has. */
  public static final Lifetime COMMON = new Lifetime(Run.ORIGINAL - 1, Change.COMMON, null);

  boolean isRestoredByMerge() {
    return copy != Run.ORIGINAL && !insertion.isAuthored();
  }

  public boolean hasDisputedRemoval() {
    return removal != null && !removal.isCommon();
  }

  /**
   * Returns whether a copy exists for someone who has seen the changes that pass {@code isSeen}.
   */
  static boolean hasCopy(List<Lifetime> lifetimes, Predicate<Change> isSeen) {
    for (Lifetime lifetime : lifetimes) {
      if (isSeen.test(lifetime.insertion) && !isRemoved(lifetime.copy, lifetimes, isSeen)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isRemoved(long copy, List<Lifetime> lifetimes, Predicate<Change> isSeen) {
    for (Lifetime lifetime : lifetimes) {
      if (lifetime.copy == copy && lifetime.removal != null && isSeen.test(lifetime.removal)) {
        return true;
      }
    }
    return false;
  }
}
