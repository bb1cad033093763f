package keel.core.document;

import java.util.List;
import java.util.Objects;
import keel.core.codec.EncodedComposition;
import keel.core.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * Merges a composition into a fork of a document, so that the document's thread goes on editing.
 * Any threads call {@link #mergeBlock} for each block, then one calls {@link #resolveTree}, then
 * any call {@link #encodePart} for each part, and then the document's thread calls {@link #commit}
 * or, also after a failure, {@link #abort}. The caller orders these stages.
 */
public final class BulkMerge {
  private static final int PART_NODE_COUNT = 1024;

  private final Document document;
  private final Transaction fork;
  private final CompositionMerge merge;
  private List<Node> changedNodes = List.of();
  private @Nullable NodeRecords[] encodedParts = {};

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
    changedNodes = fork.commitUnsaved(merge.finish());
    encodedParts = new NodeRecords[Math.ceilDiv(changedNodes.size(), PART_NODE_COUNT)];
  }

  public int getPartCount() {
    return encodedParts.length;
  }

  /**
   * Encodes some of the nodes that {@link #resolveTree} has changed, or else {@link #commit} does.
   */
  public void encodePart(int part) {
    NodeRecords layer = fork.records.createLayer(fork.header);
    changedNodes
        .subList(
            part * PART_NODE_COUNT, Math.min(changedNodes.size(), (part + 1) * PART_NODE_COUNT))
        .forEach(layer::saveNode);
    encodedParts[part] = layer;
  }

  /** Shows the result, with the edits that the document has got meanwhile. It is atomic. */
  public void commit() {
    for (int part = 0; part < encodedParts.length; part++) {
      if (encodedParts[part] == null) {
        encodePart(part);
      }
      fork.records.addLayer(Objects.requireNonNull(encodedParts[part]));
    }
    document.adoptFork(fork);
  }

  /** Discards the result, unless it is committed. */
  public void abort() {
    document.closeFork();
  }
}
