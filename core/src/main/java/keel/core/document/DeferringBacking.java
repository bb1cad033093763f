package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.NodeStore;
import keel.core.codec.EditDecoder;
import keel.core.ot.ContentIntegrator;
import keel.core.state.Node;
import keel.core.state.NodeBacking;
import keel.core.state.NodeOutline;
import keel.core.state.PackedIds;
import keel.core.state.StateOverlay;
import keel.core.tree.NodeHashes;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a state, each of which is its record in {@link NodeRecords} plus its chain in {@link
 * DeferredEdits}. Loading applies the chain to the new object only, and saving the node removes the
 * chain. It belongs to the thread of its document or snapshot.
 */
final class DeferringBacking implements NodeBacking {
  private record AppliedChain(long node, long hashChange) {}

  final DeferredEdits deferred;

  private final Header header;
  private final NodeRecords records;
  private final EditDecoder decoder;

  /** Only in a snapshot: the chains that it has applied, which its checkpoint includes. */
  private final @Nullable List<AppliedChain> appliedChains;

  /** What the removed chains add to the tree hash, until {@link #takeHashChange}. */
  private long hashChange;

  DeferringBacking(Header header, NodeStore store) {
    this(header, new NodeRecords(header, store), new DeferredEdits(), null);
  }

  private DeferringBacking(
      Header header,
      NodeRecords records,
      DeferredEdits deferred,
      @Nullable List<AppliedChain> appliedChains) {
    this.header = header;
    this.records = records;
    this.deferred = deferred;
    this.appliedChains = appliedChains;
    decoder = new EditDecoder(header.sites, header.version);
  }

  /** Returns a copy for another thread, which reads it with {@code headerCopy}. */
  DeferringBacking copy(Header headerCopy) {
    return new DeferringBacking(
        headerCopy, records.copy(headerCopy), deferred.copy(), new ArrayList<>());
  }

  @Override
  public @Nullable Node loadNode(long id) {
    Node node = records.loadNode(id);
    if (node != null && deferred.hasChain(id)) {
      applyChain(node);
    }
    return node;
  }

  @Override
  public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
    return (detail == NodeOutline.Detail.STATE || !deferred.hasChain(id))
        && records.readOutline(id, outline, detail);
  }

  @Override
  public int @Nullable [] readPlacementKey(long id) {
    return records.readPlacementKey(id);
  }

  @Override
  public void saveNode(Node node) {
    records.saveNode(node);
    if (deferred.removeChain(node.id)) {
      hashChange += node.deferredHashChange;
      if (appliedChains != null) {
        appliedChains.add(new AppliedChain(node.id, node.deferredHashChange));
      }
    }
  }

  @Override
  public void saveStates(StateOverlay states) {
    records.saveStates(states);
  }

  @Override
  public boolean wasSavedRecently(long id) {
    return records.isChanged(id);
  }

  /** Returns whether every record is readable, which deferring an edit relies on. */
  boolean hasMemoryArea() {
    return records.hasMemoryArea();
  }

  int getChangeCount() {
    return records.getChangeCount() + deferred.getNodeCount();
  }

  /** Writes all deferred edits into the records, and returns those. */
  NodeRecords completeRecords() {
    applyDeferredEdits(Integer.MAX_VALUE);
    return records;
  }

  /** Writes the deferred edits of up to {@code nodeCount} nodes into their records. */
  void applyDeferredEdits(int nodeCount) {
    long id = deferred.findNextNode();
    for (int count = 0; count < nodeCount && id != PackedIds.NONE; count++) {
      Node node = loadNode(id);
      if (node == null) {
        deferred.removeChain(id); // The edits name an id that is not a node, so they are no-ops.
      } else {
        saveNode(node);
      }
      id = deferred.findNextNode();
    }
  }

  /** Returns what the deferred edits applied since the previous call add to the tree hash. */
  long takeHashChange() {
    long change = hashChange;
    hashChange = 0;
    return change;
  }

  /** See {@link NodeRecords#forEachIndexed}. */
  void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    boolean dependsOnContent = (mask & RecordIndex.MAY_HAVE_CONFLICT) != 0;
    (dependsOnContent ? completeRecords() : records).forEachIndexed(mask, family, consumer);
  }

  /**
   * Switches to {@code newStore}, which holds the nodes of {@code saved}. No node that was loaded
   * before may be saved afterwards.
   */
  void installCheckpoint(DeferringBacking saved, NodeStore newStore) {
    long savedPosition = saved.deferred.getEndPosition();
    LongArrayList outdatedIds = new LongArrayList();
    for (AppliedChain chain : Objects.requireNonNull(saved.appliedChains)) {
      if (deferred.hasEditBefore(chain.node(), savedPosition)) {
        hashChange += chain.hashChange();
        outdatedIds.add(chain.node());
      }
    }
    deferred.releaseBefore(savedPosition);
    records.installCheckpoint(saved.records, outdatedIds, newStore);
  }

  private void applyChain(Node node) {
    Node before = node.copy();
    ContentIntegrator integrator = new ContentIntegrator(node, header.sites, null);
    deferred.readChain(node.id, decoder, integrator);
    node.deferredHashChange =
        integrator.getEntryHashChange() + NodeHashes.hashChange(before, node, header.sites);
  }
}
