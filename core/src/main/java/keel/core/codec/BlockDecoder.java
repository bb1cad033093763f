package keel.core.codec;

import java.util.List;
import java.util.function.Consumer;
import keel.core.composition.NodeDelta;

/** Reads net steps in the blocks of a {@link BlockOrder}. Used by one thread at a time. */
public interface BlockDecoder {
  /** Returns the tasks that must end before the first block is read. They may run concurrently. */
  default List<Runnable> listPreparationTasks() {
    return List.of();
  }

  boolean hasRemainingBlocks();

  /** Passes the normalized steps on each node of the next block to {@code consumer}. */
  void readBlock(Consumer<NodeDelta> consumer);
}
