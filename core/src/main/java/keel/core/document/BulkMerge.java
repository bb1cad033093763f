package keel.core.document;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;

/**
 * Merges consecutive compositions into a fork of a document, so that the document's thread goes on
 * editing. Any thread calls {@link #mergeBlocks}, and then the document's thread calls {@link
 * #commit} or, also after a failure, {@link #abort}.
 */
public final class BulkMerge {
  private final Document document;
  private final Transaction fork;

  /** What the next {@link #mergeBlocks} merges. */
  private Supplier<List<EncodedComposition>> pending;

  BulkMerge(Document document, Transaction fork, List<EncodedComposition> compositions) {
    this.document = document;
    this.fork = fork;
    pending = () -> compositions;
  }

  /** Validates, transforms and applies all steps. Throws as {@link Document#merge} does. */
  public void mergeBlocks() {
    mergeBlocks(
        merge -> {
          merge.listPreparationTasks().forEach(Runnable::run);
          merge.applyBlocks(merge::decodeBlock);
        });
  }

  /**
   * As {@link #mergeBlocks()}; {@code runner} prepares, decodes and applies the blocks of each
   * group of compositions.
   */
  public void mergeBlocks(Consumer<CompositionMerge> runner) {
    List<List<EncodedComposition>> groups = CompositionGroups.divideCompositions(pending.get());
    fork.nodes.minimizeCache();
    fork.records.startScan();
    for (List<EncodedComposition> group : groups) {
      runner.accept(new CompositionMerge(fork, group));
    }
    fork.nodes.evictAllNodes();
  }

  /**
   * Call it on the document's thread after {@link #mergeBlocks}. If the fork lacks {@code minCount}
   * or more edits of the document, has a further {@link #mergeBlocks} merge them, and returns true.
   * {@link #commit} would otherwise block that thread for them.
   */
  public boolean addRecentEdits(int minCount) {
    List<Edit> edits = document.listEditsSinceFork(fork);
    if (edits.size() < minCount || !document.isComplete()) {
      return false;
    }
    fork.header.sites.extendView(document.getNodes().sites);
    pending = () -> List.of(Composer.composeEdits(edits));
    return true;
  }

  /** Does all work on the document's thread. A failure changes nothing. */
  public void mergeAndCommit() {
    try {
      mergeBlocks();
      commit();
    } finally {
      abort();
    }
  }

  /** Shows the result, with the edits that the document has got meanwhile. It is atomic. */
  public void commit() {
    document.adoptFork(fork);
  }

  /** Discards the result, unless it is committed. */
  public void abort() {
    document.closeFork();
  }
}
