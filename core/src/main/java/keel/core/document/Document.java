package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeStore;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.codec.EditDecoder;
import keel.core.edit.EditBuilder;
import keel.core.edit.RevisionCache;
import keel.core.edit.UndoHistory;
import keel.core.ot.ContentIntegrator;
import keel.core.ot.IndexedIntegrator;
import keel.core.ot.Step;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import keel.core.tree.ExecutedForm;
import keel.core.tree.NodeHashes;
import keel.core.tree.NodeText;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/**
 * One peer's copy of a manual: makes local edits and integrates remote ones. One thread owns it.
 *
 * <p>Every edit, local or remote, passes the same stages. {@link IndexedIntegrator} transforms each
 * step and applies it at the resulting index; {@link TreeResolver} resolves cycles and deletions;
 * {@link ExecutedForm} states the outcome as plain tree operations. The stages run in a
 * transaction, so a failure changes nothing.
 *
 * <p>In a batch, a content edit of a node that is not cached is only validated and added to that
 * node's {@link DeferredEdits}. Every read applies those, so they are visible at once, and {@link
 * #applyDeferredEdits} later rewrites each record once for all its edits.
 */
public final class Document extends StateView {
  /** A site is replaced at this counter, which leaves the other half for a single edit. */
  private static final int SITE_RENEWAL_COUNTER = Edit.MAX_COUNTER / 2;

  private static final int NO_SITE = -1;

  /** Smaller batches are live traffic, whose edits would not share a record's rewrite. */
  private static final int MIN_DEFERRED_BATCH_SIZE = 48;

  /** Above this size, each batch first applies deferred edits. */
  private static final int MAX_DEFERRED_BYTES = 24 << 20;

  private final int deviceId;
  private final RandomGenerator random;
  private final NodeTable nodes;
  private final NodeSource uncachedNodes;
  private final TreeResolver tree;
  private final IndexedIntegrator integrator;
  private final EditBuilder.Workspace workspace;

  /** What a rollback restores: the summary, and each advanced counter as a packed id. */
  private final TreeSummary committedSummary = new TreeSummary();

  private final LongArrayList previousCounters = new LongArrayList();
  private final NodeRecords records;
  private final EditDecoder decoder;
  private final @Nullable Consumer<Step> observer;
  private int minDeferredBatchSize = MIN_DEFERRED_BATCH_SIZE;
  private @Nullable ChangeListener listener;
  private int siteIndex = NO_SITE;
  private boolean isEditPending;

  /** Whether the latest edit had too many changes for the listener. */
  private boolean isOverflow;

  private Document(
      Header header,
      NodeStore store,
      int deviceId,
      RandomGenerator random,
      @Nullable Consumer<Step> observer) {
    super(header);
    if (deviceId < 0) {
      throw new IllegalArgumentException(
          "deviceId=" + deviceId + ", expected a non-negative value");
    }
    records = new NodeRecords(header, store);
    decoder = new EditDecoder(header.sites, header.version);
    this.deviceId = deviceId;
    this.random = random;
    this.observer = observer;
    nodes = new NodeTable(header.sites, records);
    uncachedNodes = nodes.createUncachedSource();
    tree = new TreeResolver(nodes, header.summary);
    integrator = new IndexedIntegrator(nodes, tree, observer);
    workspace =
        new EditBuilder.Workspace(
            nodes,
            header.version,
            header.summary,
            tree,
            integrator,
            new RevisionCache(header.sites),
            new UndoHistory());
    committedSummary.assignFrom(header.summary);
  }

  /**
   * Opens the state of {@code store}. Takes time in proportion to the number of sites only.
   *
   * @param deviceId non-negative and the same at each start; it only keeps runs of inserts together
   * @param random the source of site ids
   */
  public static Document open(NodeStore store, int deviceId, RandomGenerator random) {
    return new Document(Header.decode(store.readHeader()), store, deviceId, random, null);
  }

  /**
   * Returns an empty document that reports each transformed step to {@code observer}. Documents of
   * one thread that share {@code sites} have comparable steps, which the reference integrator
   * needs.
   */
  public static Document createObserved(
      SiteTable sites, int deviceId, RandomGenerator random, Consumer<Step> observer) {
    return new Document(new Header(sites), MemoryNodeStore.EMPTY, deviceId, random, observer);
  }

  /** Returns the nodes that the steps of {@code edit} name; for text, the first of its family. */
  public static List<Id> listEditedNodes(Edit edit) {
    return EditedNodes.list(edit);
  }

  /**
   * Applies {@code operations} as one tentative edit.
   *
   * @throws InvalidOperationException if an operation is invalid; nothing has changed
   */
  public PendingEdit prepareEdit(String author, List<Operation> operations, long wallClockMillis) {
    checkNoPendingEdit();
    long timestamp = Math.max(header.clock + 1, Math.multiplyExact(wallClockMillis, 1000));
    prepareSite(timestamp);
    boolean isPrepared = false;
    try {
      rememberCounter(siteIndex);
      EditBuilder builder = new EditBuilder(workspace, siteIndex, timestamp);
      for (Operation operation : operations) {
        builder.applyOperation(operation);
      }
      PendingEdit pending =
          new LocalEdit(builder, builder.finish(wallClockMillis, author), computeChanges());
      isEditPending = true;
      isPrepared = true;
      return pending;
    } finally {
      if (!isPrepared) {
        rollBack();
      }
    }
  }

  /**
   * Transforms and applies remote edits, which are in causal order and not yet held. The call is
   * atomic; with a change listener, each edit is.
   *
   * @throws MalformedDataException if an edit is invalid or a predecessor is missing
   * @throws ArchiveUnavailableException if an edit needs an archived node that is not fetched
   */
  public void integrate(List<Edit> edits) {
    checkNoPendingEdit();
    if (listener != null) {
      edits.forEach(edit -> integrateBatch(List.of(edit)));
    } else if (!edits.isEmpty()) {
      if (records.deferred.getByteCount() > MAX_DEFERRED_BYTES) {
        applyDeferredEdits(2 * edits.size());
      }
      integrateBatch(edits);
    }
  }

  /** Returns how many nodes have edits that their records lack. */
  public int getDeferredNodeCount() {
    return records.deferred.getNodeCount();
  }

  /**
   * Writes the deferred edits of up to {@code nodeCount} nodes into their records. No read gives
   * another result afterwards, but reads get faster and memory is freed.
   */
  public void applyDeferredEdits(int nodeCount) {
    checkNoPendingEdit();
    records.applyDeferredEdits(nodeCount);
  }

  /**
   * Sets the size from which batches defer their content edits; the state does not depend on it.
   */
  public void setMinDeferredBatchSize(int editCount) {
    minDeferredBatchSize = editCount;
  }

  /** Applies all deferred edits first. */
  @Override
  public long getTreeHash() {
    records.applyDeferredEdits();
    addDeferredHashChange();
    return super.getTreeHash();
  }

  /**
   * Adds the edits that {@code other}, a state of the same manual, holds, without needing them. It
   * is atomic, reads every node of both states, and does not call the change listener.
   *
   * @throws ArchiveUnavailableException if either state lacks its memory area
   */
  public void mergeState(DocumentSnapshot other) {
    checkNoPendingEdit();
    boolean isMerged = false;
    try {
      VersionVector otherVersion =
          new StateMerger(uncachedNodes, header.version, integrator, other).emitSteps();
      for (int index = 1; index < header.sites.size(); index++) {
        rememberCounter(index);
        header.version.setCounterAt(
            index, Math.max(header.version.getCounterAt(index), otherVersion.getCounterAt(index)));
      }
      tree.resolve();
      isMerged = true;
    } finally {
      if (!isMerged) {
        rollBack();
      }
    }
    commit(other.header.clock);
  }

  public void setChangeListener(@Nullable ChangeListener changeListener) {
    listener = changeListener;
  }

  /** Returns the revision of a node's text, and remembers that text for later operations. */
  public String getRevision(Id id) {
    Node node = lookUp(id);
    return workspace.revisions().issueRevision(NodeText.of(uncachedNodes, node));
  }

  /** Returns about how many nodes differ from the store; 0 only if none does. */
  public int getChangedNodeCount() {
    return records.getChangeCount() + nodes.getUnsavedCount();
  }

  /** Takes time in proportion to {@link #getChangedNodeCount} and the number of sites. */
  public DocumentSnapshot createSnapshot() {
    checkNoPendingEdit();
    nodes.saveNodes();
    addDeferredHashChange();
    Header copy = header.copy();
    return new DocumentSnapshot(copy, records.copy(copy));
  }

  /**
   * Switches to {@code newStore}, which holds the state of {@code source}, and frees the records
   * that have not changed since. {@code source} must have been created after the previous switch.
   */
  public void installCheckpoint(DocumentSnapshot source, NodeStore newStore) {
    checkNoPendingEdit();
    nodes.evictAllNodes(); // What was hot before the checkpoint would otherwise stay for good.
    records.installCheckpoint(source.records, newStore);
  }

  @Override
  NodeSource getNodes() {
    return uncachedNodes;
  }

  @Override
  void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    checkNoPendingEdit();
    nodes.saveNodes();
    records.forEachIndexed(mask, family, consumer);
  }

  private void integrateBatch(List<Edit> edits) {
    long timestamp = 0;
    List<TreeChange> changes = null;
    boolean mayDefer =
        edits.size() >= minDeferredBatchSize
            && listener == null
            && observer == null
            && records.hasMemoryArea();
    try {
      for (Edit edit : edits) {
        integrateEdit(edit, mayDefer);
        timestamp = Math.max(timestamp, edit.timestamp());
      }
      tree.resolve();
      changes = computeChanges();
    } finally {
      if (changes == null) {
        rollBack();
      }
    }
    commit(timestamp);
    notifyListener(edits.getLast(), changes);
  }

  private void integrateEdit(Edit edit, boolean mayDefer) {
    decoder.open(edit, advanceVersion(edit));
    long id = decoder.getContentNode();
    if (id == PackedIds.NONE) {
      decoder.readSteps(integrator);
      return;
    }
    boolean isDeferred = mayDefer && !nodes.isCached(id) && records.deferred.addEdit(id, decoder);
    Node node = isDeferred ? null : nodes.findNode(id);
    if (node == null) {
      decoder.validateSteps();
    } else {
      nodes.touch(node);
      ContentIntegrator content = new ContentIntegrator(node, header.sites, observer);
      decoder.readSteps(content);
      header.summary.treeHash += content.getEntryHashChange();
    }
  }

  private void addDeferredHashChange() {
    long change = records.takeHashChange();
    header.summary.treeHash += change;
    committedSummary.treeHash += change;
  }

  /** Adds {@code edit} to the version and returns the index of its site. */
  private int advanceVersion(Edit edit) {
    int heldCounter = header.version.getCounter(edit.site());
    if (edit.firstCounter() != heldCounter + 1) {
      throw new MalformedDataException(
          edit + " starts at counter " + edit.firstCounter() + ", expected " + (heldCounter + 1));
    }
    int index =
        heldCounter == 0
            ? header.sites.defineSite(edit.site(), edit.deviceId(), edit.timestamp())
            : header.sites.findIndex(edit.site());
    rememberCounter(index);
    header.version.setCounterAt(index, edit.lastCounter());
    return index;
  }

  /** Takes a site at the first edit. Until an edit is committed, its declaration is renewed. */
  private void prepareSite(long timestamp) {
    if (siteIndex == NO_SITE || header.version.getCounterAt(siteIndex) > SITE_RENEWAL_COUNTER) {
      long site;
      do {
        site = random.nextLong() >>> 1;
      } while (site == 0 || header.sites.findIndex(site) >= 0);
      siteIndex = header.sites.defineSite(site, deviceId, timestamp);
    } else if (header.version.getCounterAt(siteIndex) == 0) {
      header.sites.defineSite(header.sites.getSite(siteIndex), deviceId, timestamp);
    }
  }

  private void rememberCounter(int index) {
    previousCounters.add(PackedIds.pack(index, header.version.getCounterAt(index)));
  }

  private List<TreeChange> computeChanges() {
    // Each node that becomes visible is one change.
    isOverflow =
        listener != null
            && header.summary.visibleNodeCount - committedSummary.visibleNodeCount
                > listener.getMaxChangeCount();
    return listener == null || isOverflow
        ? List.of()
        : ExecutedForm.compute(nodes, workspace.revisions());
  }

  private void commit(long timestamp) {
    for (Node node : nodes.getTouchedNodes()) {
      header.summary.treeHash +=
          NodeHashes.hashChange(NodeTable.getBefore(node), node, header.sites);
    }
    header.summary.treeHash += nodes.pendingStates.getHashChange();
    records.deferred.commit();
    nodes.commit();
    header.clock = Math.max(header.clock, timestamp);
    committedSummary.assignFrom(header.summary);
    previousCounters.clear();
  }

  private void notifyListener(Edit edit, List<TreeChange> changes) {
    if (listener != null && isOverflow) {
      listener.onOverflow(edit);
    } else if (listener != null) {
      listener.onEdit(edit, changes);
    }
  }

  private void rollBack() {
    tree.discardPending();
    boolean hadDeferredEdits = records.deferred.rollBack();
    nodes.rollBack();
    if (hadDeferredEdits) {
      nodes.evictAllNodes(); // A node that was loaded with such an edit must be loaded again.
    }
    header.summary.assignFrom(committedSummary);
    while (!previousCounters.isEmpty()) {
      long id = previousCounters.popLong();
      header.version.setCounterAt(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
    }
  }

  private void checkNoPendingEdit() {
    if (isEditPending) {
      throw new IllegalStateException("a local edit is neither committed nor aborted");
    }
  }

  private final class LocalEdit implements PendingEdit {
    private final EditBuilder builder;
    private final Edit edit;
    private final List<TreeChange> changes;
    private boolean isEnded;

    LocalEdit(EditBuilder builder, Edit edit, List<TreeChange> changes) {
      this.builder = builder;
      this.edit = edit;
      this.changes = changes;
    }

    @Override
    public Edit getEdit() {
      return edit;
    }

    @Override
    public List<Id> getCreated() {
      return builder.getCreatedNodes();
    }

    @Override
    public void commit() {
      end();
      workspace.undoHistory().addEdit(edit.getId(), builder);
      Document.this.commit(edit.timestamp());
      notifyListener(edit, changes);
    }

    @Override
    public void abort() {
      end();
      rollBack();
    }

    private void end() {
      if (isEnded) {
        throw new IllegalStateException(edit + " is already committed or aborted");
      }
      isEnded = true;
      isEditPending = false;
    }
  }
}
