package keel.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an undo needs to revert one change of a local edit. It names nodes and characters by their
 * identities, so it is valid in every later state. Ids are {@link PackedIds packed}.
 */
public sealed interface Inverse {
  /** The node to change; for text and marks, the text family. */
  long node();

  /** Reverts an insert. */
  record DeleteNode(long node) implements Inverse {}

  /** Reverts a delete. */
  record RestoreNode(long node) implements Inverse {}

  /** Reverts a join. */
  record SeparateText(long node) implements Inverse {}

  /**
   * Reverts a move to {@code key}, or a restore.
   *
   * @param deleteMarkers the markers under which the node was deleted, if it was
   * @param joinFamily the text family that the node was joined to, or none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RevertMove(
      long node,
      int[] key,
      Entry.Placement previous,
      List<Entry.DeleteMarker> deleteMarkers,
      long joinFamily)
      implements Inverse {}

  /** Reverts the split of a child list that created the node. */
  record JoinChildren(long node) implements Inverse {}

  /** Reverts a {@link JoinChildren}, whose {@code steps} have these inverses. */
  record SplitChildren(long node, List<Inverse> steps) implements Inverse {}

  /** Reverts the split of a text of {@code family} that created the node. */
  record JoinText(long node, long family) implements Inverse {}

  /** Reverts the change of a label or attribute from {@code previous} to {@code value}. */
  record RevertValue(
      long node, EntryKind kind, String name, @Nullable String value, @Nullable String previous)
      implements Inverse {}

  /** Reverts a splice. Only the keys of {@code inserted} matter. */
  record RevertSplice(long node, Text removed, Text inserted) implements Inverse {}

  /** Reverts the insertion or the removal of {@code markup}. */
  record RevertMark(long node, Entry.Markup markup, boolean wasInserted) implements Inverse {}
}
