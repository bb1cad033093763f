package keel.core.state;

import java.util.List;
import keel.core.NodeState;
import org.jspecify.annotations.Nullable;

/**
 * What an undo needs to revert one change of a local edit. It names nodes and characters by their
 * identities, so it is valid in every later state. Ids are {@link PackedIds packed}.
 */
public sealed interface Inverse {
  /** The node to change; for text and marks, the text family. */
  long node();

  /** Returns whether the {@link RevertEntry} of {@code entry} only informs an undo. */
  static boolean isReadByUndo(Entry entry) {
    return entry instanceof Entry.Reversal
        || (entry instanceof Entry.SlotRecord slots
            && slots.status() == Entry.SlotRecord.Status.ADDED);
  }

  /** Reverts an insert. */
  record DeleteNode(long node) implements Inverse {}

  /** Reverts the delete that was made at {@code timestamp}. */
  record RevertDelete(long node, long timestamp, boolean wasLive) implements Inverse {}

  /** Reverts a {@link RevertDelete} that withdrew {@code marker}. */
  record RepeatDelete(long node, Entry.DeleteMarker marker, PriorState prior) implements Inverse {}

  /**
   * A node before an operation that may have restored it.
   *
   * @param context the highest id of each site in its subtree, ascending; empty if it was live
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record PriorState(NodeState state, long[] context) {}

  /** Reverts a join. */
  record SeparateText(long node) implements Inverse {}

  /**
   * Reverts a move to {@code key}, or a restore.
   *
   * @param joinFamily the text family that the node was joined to, or none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RevertMove(
      long node, int[] key, Entry.Placement previous, PriorState prior, long joinFamily)
      implements Inverse {}

  /**
   * Reverts a {@link RevertMove} that withdrew {@code target}, and left {@code key} and {@code
   * state}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RepeatMove(long node, int[] key, Entry.Placement target, NodeState state)
      implements Inverse {}

  /** Reverts the split of a child list that created the node. */
  record RemoveSplit(long node) implements Inverse {}

  /** Reverts the undo of the split that created the node. */
  record RepeatSplit(long node) implements Inverse {}

  /** Reverts the split of a text of {@code family} that created the node. */
  record JoinText(long node, long family) implements Inverse {}

  /**
   * Reverts the change of one label or attribute. Several values are the sides of a conflict. A
   * value from format 1 has no origin.
   */
  record RevertValues(long node, List<Entry.Value> before, List<Entry.Value> after)
      implements Inverse {}

  /**
   * Reverts a splice. Only the keys of {@code inserted} matter.
   *
   * @param before with {@code after}, the words that the splice left beside it; null in format 1
   * @param markHash of the marks that it left on parts of a number; 0 if unknown
   * @param sentenceHash of the rest of the sentence that it left; 0 if unknown
   */
  record RevertSplice(
      long node,
      Text removed,
      Text inserted,
      @Nullable String before,
      @Nullable String after,
      int markHash,
      int sentenceHash)
      implements Inverse {
    public RevertSplice(
        long node, Text removed, Text inserted, @Nullable String before, @Nullable String after) {
      this(node, removed, inserted, before, after, 0, 0);
    }
  }

  /**
   * Applies {@code steps}, which add or remove the paragraph break before the node, unless that
   * would cut or form another word than with the words {@code before} and {@code after} it.
   */
  record RevertBreak(long node, String before, String after, List<Inverse> steps)
      implements Inverse {}

  /** Reverts the insertion or the removal of a dismissal, or of the hidden side of a conflict. */
  record RevertEntry(long node, Entry entry, boolean wasInserted) implements Inverse {}

  /** What an undo of format 3 did to a hidden side. It is only read, and its redo is skipped. */
  record RevertSideChange(long node, List<Inverse> steps, List<Inverse> splices)
      implements Inverse {}

  /** Reverts nothing. It records that the edit, an undo, left the node alone. */
  record Skipped(long node) implements Inverse {}

  /** Reverts the insertion or the removal of {@code markup}. */
  record RevertMark(long node, Entry.Markup markup, boolean wasInserted) implements Inverse {}

  /** Reverts the change of a mark's range from that of {@code before} to that of {@code after}. */
  record RevertResize(long node, Entry.Markup before, Entry.Markup after) implements Inverse {}
}
