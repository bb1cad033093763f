package keel.storage;

import keel.core.Edit;

/**
 * The sizes at which a replica composes edits, and moves work off its owner thread. See
 * journal/composition.md.
 *
 * @param minEditCount fewer edits are sent as they are, which spares a transfer of their history
 * @param maxEditBytes the size of the edits at which a composition ends
 * @param minWorkerBytes a smaller composition is merged on the owner thread
 * @param minWorkerNodeCount a local edit that inserts fewer nodes is built on the owner thread
 */
public record CompositionPolicy(
    int minEditCount, int maxEditBytes, int minWorkerBytes, int minWorkerNodeCount) {
  public static final CompositionPolicy DEFAULT =
      new CompositionPolicy(256, 1536 << 10, 4 << 10, 2000);

  /** Returns whether {@code edit} is so large that sending it twice would outweigh any gain. */
  public boolean isSentAlone(Edit edit) {
    return edit.bytes().length >= maxEditBytes / 8;
  }
}
