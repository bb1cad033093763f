package keel.core.text;

import keel.core.state.Run;
import org.jspecify.annotations.Nullable;

/**
 * The insertion of one copy of some characters, a boundary or a join, and one removal of that copy.
 * A copy that two authors removed has two lifetimes.
 */
public record Lifetime(long copy, Change insertion, @Nullable Change removal) {
  /** That of content which every head has. */
  public static final Lifetime COMMON = new Lifetime(Run.ORIGINAL - 1, Change.COMMON, null);

  public boolean hasDisputedRemoval() {
    return removal != null && !removal.isCommon();
  }
}
