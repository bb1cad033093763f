package keel.core;

import java.util.List;

/** One step of a catch-up, which is merged after the steps before it. */
public sealed interface Difference {
  int editCount();

  /** Edits in causal order, for which a composition would gain little. They are their history. */
  record Edits(List<Edit> edits) implements Difference {
    @Override
    public int editCount() {
      return edits.size();
    }
  }

  /**
   * The net effect of the edits in {@code range}. Merging it leaves a gap in the history.
   *
   * @param editCount 0 for a whole state
   * @param bytes the compressed encoding; never modified
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Composition(EditRange range, int editCount, byte[] bytes) implements Difference {}
}
