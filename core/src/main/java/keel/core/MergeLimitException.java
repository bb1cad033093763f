package keel.core;

import org.jspecify.annotations.Nullable;

/** A text merge has exceeded the limit of its {@link WorkScope}. Nothing has changed. */
public final class MergeLimitException extends RuntimeException {
  private final @Nullable Id node;

  public MergeLimitException(@Nullable Id node) {
    super("merging the text of node=" + node + " exceeds the work limit", null, false, false);
    this.node = node;
  }

  /** Returns the first node of the merged text, or null if no such node is known. */
  public @Nullable Id getNode() {
    return node;
  }
}
