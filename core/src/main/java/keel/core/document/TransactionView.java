package keel.core.document;

import keel.core.NodeStore;
import keel.core.state.NodeSource;
import keel.core.view.StateView;

/** Reads the visible manual in the middle of an edit, also on a fork. */
final class TransactionView extends StateView {
  private final NodeSource nodes;

  TransactionView(Transaction transaction) {
    super(transaction.header);
    nodes = transaction.nodes.createUncachedSource();
  }

  @Override
  public NodeSource getNodes() {
    return nodes;
  }

  @Override
  public void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    throw new IllegalStateException("the record index cannot be read during an edit");
  }
}
