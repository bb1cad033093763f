package keel.core.document;

import keel.core.codec.EncodedComposition;

/**
 * Merges a composition into a fork of a document, so that the document's thread goes on editing.
 * Any threads call {@link #mergeBlock} for each block, then one calls {@link #resolveTree}, and
 * then the document's thread calls {@link #commit} or, also after a failure, {@link #abort}. The
 * caller orders these stages.
 */
public final class BulkMerge {
  private final Document document;
  private final Transaction fork;
  private final CompositionMerge merge;

  BulkMerge(Document document, Transaction fork, EncodedComposition composition) {
    this.document = document;
    this.fork = fork;
    merge = new CompositionMerge(fork, composition);
  }

  /** Validates a block, and rewrites those of its nodes whose steps do not affect the tree. */
  public void mergeBlock(int block) {
    merge.mergeBlock(block);
  }

  /** Applies the other steps, and resolves cycles and deletions. */
  public void resolveTree() {
    fork.commit(merge.finish());
    fork.nodes.evictAllNodes();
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
