package keel.storage.composition;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import keel.core.document.CompositionMerge;
import keel.storage.task.ParallelTasks;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link CompositionMerge} on two cores: the calling worker applies the blocks, and a task
 * of another worker decodes ahead of it. If that task has not started, the caller decodes the block
 * itself.
 */
public final class BlockPipeline {
  /** Amortizes the start of a task. More decoded blocks would outlive a collection. */
  private static final int MAX_DECODED_COUNT = 8;

  private final CompositionMerge merge;
  private final Executor workers;
  private final Queue<CompositionMerge.Block> decodedBlocks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isTaskPending = new AtomicBoolean();

  /**
   * Guards the decoder and {@link #failure}. It is fair, so the caller waits for one block at most.
   */
  private final ReentrantLock decoderLock = new ReentrantLock(true);

  private @Nullable RuntimeException failure;

  private BlockPipeline(CompositionMerge merge, Executor workers) {
    this.merge = merge;
    this.workers = workers;
  }

  /** Decodes and applies all blocks of {@code merge}. */
  public static void mergeBlocks(CompositionMerge merge, Executor workers) {
    ParallelTasks.runAll(merge.listPreparationTasks(), workers);
    merge.applyBlocks(new BlockPipeline(merge, workers)::takeBlock);
  }

  private CompositionMerge.@Nullable Block takeBlock() {
    boolean mayHaveMore = !decodedBlocks.isEmpty() || decodeBlock(1);
    if (mayHaveMore
        && decodedBlocks.size() <= MAX_DECODED_COUNT / 2
        && !isTaskPending.getAndSet(true)) {
      workers.execute(this::decodeAhead);
    }
    return decodedBlocks.poll();
  }

  private void decodeAhead() {
    try {
      while (decodedBlocks.size() < MAX_DECODED_COUNT) {
        if (!decodeBlock(MAX_DECODED_COUNT)) {
          return;
        }
      }
      isTaskPending.set(false);
    } catch (RuntimeException ignored) {
      // The caller gets it after the blocks that precede it.
    }
  }

  /** Decodes a block unless {@code limit} of them wait. Returns false if there is none left. */
  private boolean decodeBlock(int limit) {
    decoderLock.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      if (decodedBlocks.size() >= limit) {
        return true;
      }
      CompositionMerge.Block block = merge.decodeBlock();
      return block != null && decodedBlocks.add(block);
    } catch (RuntimeException | Error e) {
      failure = e instanceof RuntimeException exception ? exception : new IllegalStateException(e);
      throw failure;
    } finally {
      decoderLock.unlock();
    }
  }
}
