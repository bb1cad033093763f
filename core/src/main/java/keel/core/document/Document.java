package keel.core.document;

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
import keel.core.Version;
import keel.core.edit.EditBuilder;
import keel.core.edit.RevisionCache;
import keel.core.edit.UndoHistory;
import keel.core.ot.IndexedIntegrator;
import keel.core.ot.Step;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import keel.core.tree.ExecutedForm;
import keel.core.tree.NodeText;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * One peer's copy of a manual: makes local edits and integrates remote ones. One thread owns it.
 *
 * <p>Every edit, local or remote, passes the same stages. {@link IndexedIntegrator} transforms each
 * step and applies it at the resulting index; {@link TreeResolver} resolves cycles and deletions;
 * {@link ExecutedForm} states the outcome as plain tree operations. The stages run in a {@link
 * Transaction}, so a failure changes nothing.
 *
 * <p>In a batch, a content edit of a node that is not cached is only validated and added to that
 * node's {@link DeferredEdits}. Every read applies those, so they are visible at once, and {@link
 * #applyDeferredEdits} later rewrites each record once for all its edits.
 */
public final class Document extends StateView {
  /** Smaller batches are live traffic, whose edits would not share a record's rewrite. */
  public static final int MIN_DEFERRED_BATCH_SIZE = 48;

  /** Above this size, about 800,000 typed words, each batch first applies deferred edits. */
  private static final int MAX_DEFERRED_BYTES = 64 << 20;

  private final DeferringBacking backing;
  private final NodeTable nodes;
  private final NodeSource uncachedNodes;
  private final TreeResolver tree;
  private final IndexedIntegrator integrator;
  private final Transaction transaction;
  private final RemoteEditApplier remoteEdits;
  private final LocalSite localSite;
  private final EditBuilder.Workspace workspace;
  private @Nullable ChangeListener listener;
  private boolean isEditPending;

  private Document(
      Header header,
      NodeStore store,
      int deviceId,
      RandomGenerator random,
      @Nullable Consumer<Step> observer) {
    super(header);
    localSite = new LocalSite(header, deviceId, random);
    backing = new DeferringBacking(header, store);
    nodes = new NodeTable(header.sites, backing);
    uncachedNodes = nodes.createUncachedSource();
    tree = new TreeResolver(nodes, header.summary);
    integrator = new IndexedIntegrator(nodes, tree, observer);
    transaction = new Transaction(header, nodes, tree, backing);
    remoteEdits =
        new RemoteEditApplier(header, nodes, transaction, integrator, backing.deferred, observer);
    workspace =
        new EditBuilder.Workspace(
            nodes,
            header.version,
            header.summary,
            tree,
            integrator,
            new RevisionCache(header.sites),
            new UndoHistory());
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

  /** Returns a further site, so that one document can replay the trace of many connected peers. */
  public LocalSite createLocalSite(int deviceId, RandomGenerator random) {
    return new LocalSite(header, deviceId, random);
  }

  /**
   * Applies {@code operations} as one tentative edit.
   *
   * @throws InvalidOperationException if an operation is invalid; nothing has changed
   */
  public PendingEdit prepareEdit(String author, List<Operation> operations, long wallClockMillis) {
    return prepareEdit(localSite, author, operations, wallClockMillis);
  }

  /** As {@link #prepareEdit(String, List, long)}, under a site of {@link #createLocalSite}. */
  public PendingEdit prepareEdit(
      LocalSite site, String author, List<Operation> operations, long wallClockMillis) {
    checkNoPendingEdit();
    long timestamp = Math.max(header.clock + 1, Math.multiplyExact(wallClockMillis, 1000));
    int siteIndex = site.prepareSite(timestamp);
    boolean isPrepared = false;
    try {
      transaction.rememberCounter(siteIndex);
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
        transaction.rollBack();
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
    integrate(edits, MIN_DEFERRED_BATCH_SIZE);
  }

  /**
   * As {@link #integrate(List)}, which defers content edits if there are at least {@code
   * minDeferredBatchSize} edits. The state does not depend on that.
   */
  public void integrate(List<Edit> edits, int minDeferredBatchSize) {
    checkNoPendingEdit();
    if (listener != null) {
      edits.forEach(edit -> integrateBatch(List.of(edit), false));
    } else if (!edits.isEmpty()) {
      if (backing.deferred.getByteCount() > MAX_DEFERRED_BYTES) {
        backing.applyDeferredEdits(2 * edits.size());
      }
      integrateBatch(edits, edits.size() >= minDeferredBatchSize && backing.hasMemoryArea());
    }
  }

  /** Returns how many nodes have edits that their records lack. */
  public int getDeferredNodeCount() {
    return backing.deferred.getNodeCount();
  }

  /**
   * Writes the deferred edits of up to {@code nodeCount} nodes into their backing. No read gives
   * another result afterwards, but reads get faster and memory is freed.
   */
  public void applyDeferredEdits(int nodeCount) {
    checkNoPendingEdit();
    nodes.shrinkCache(nodeCount); // The next snapshot would otherwise encode them in one pause.
    backing.applyDeferredEdits(nodeCount);
  }

  /** Applies all deferred edits first. */
  @Override
  public long getTreeHash() {
    backing.completeRecords();
    transaction.addDeferredHashChange();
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
        transaction.rememberCounter(index);
        header.version.setCounterAt(
            index, Math.max(header.version.getCounterAt(index), otherVersion.getCounterAt(index)));
      }
      tree.resolve();
      isMerged = true;
    } finally {
      if (!isMerged) {
        transaction.rollBack();
      }
    }
    transaction.commit(other.header.clock);
  }

  public UndoHistory getUndoHistory() {
    return workspace.undoHistory();
  }

  public void setChangeListener(@Nullable ChangeListener changeListener) {
    listener = changeListener;
  }

  /** Returns the revision of a node's text, and remembers that text for later operations. */
  public String getRevision(Id id) {
    Node node = lookUp(id);
    return workspace.revisions().issueRevision(NodeText.of(uncachedNodes, node));
  }

  /** Returns the present version, which later edits do not change and any thread may read. */
  public Version copyVersion() {
    return header.version.copy(header.sites.createView());
  }

  /**
   * Returns about how many nodes differ from the store; 0 only if none does. A node that was only
   * deleted or restored with its parent counts as a fraction, as it is cheap to hold and to replay.
   */
  public int getChangedNodeCount() {
    return backing.getChangeCount() + nodes.getUnsavedCount();
  }

  /** Takes time in proportion to {@link #getChangedNodeCount} and the number of sites. */
  public DocumentSnapshot createSnapshot() {
    checkNoPendingEdit();
    nodes.saveNodes();
    transaction.addDeferredHashChange();
    Header copy = header.copy();
    return new DocumentSnapshot(copy, backing.copy(copy));
  }

  /**
   * Switches to {@code newStore}, which holds the state of {@code source}, and frees the records
   * that have not changed since. {@code source} must have been created after the previous switch.
   */
  public void installCheckpoint(DocumentSnapshot source, NodeStore newStore) {
    checkNoPendingEdit();
    nodes.evictAllNodes(); // What was hot before the checkpoint would otherwise stay for good.
    backing.installCheckpoint(source.backing, newStore);
  }

  @Override
  NodeSource getNodes() {
    return uncachedNodes;
  }

  @Override
  void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    checkNoPendingEdit();
    nodes.saveNodes();
    backing.forEachIndexed(mask, family, consumer);
  }

  private void integrateBatch(List<Edit> edits, boolean mayDefer) {
    long timestamp = 0;
    List<TreeChange> changes;
    boolean isResolved = false;
    try {
      for (Edit edit : edits) {
        remoteEdits.applyEdit(edit, mayDefer);
        timestamp = Math.max(timestamp, edit.timestamp());
      }
      tree.resolve();
      changes = computeChanges();
      isResolved = true;
    } finally {
      if (!isResolved) {
        transaction.rollBack();
      }
    }
    transaction.commit(timestamp);
    notifyListener(edits.getLast(), changes);
  }

  /** Returns the executed form, or null if there is no listener or it would be too long for it. */
  private @Nullable List<TreeChange> computeChanges() {
    // Each node that becomes visible is one change.
    return listener == null || transaction.getVisibleNodeIncrease() > listener.getMaxChangeCount()
        ? null
        : ExecutedForm.compute(nodes, workspace.revisions());
  }

  private void notifyListener(Edit edit, @Nullable List<TreeChange> changes) {
    if (listener == null) {
      return;
    }
    if (changes == null) {
      listener.onOverflow(edit);
    } else {
      listener.onEdit(edit, changes);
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
    private final @Nullable List<TreeChange> changes;
    private final byte[] inverses;
    private boolean isEnded;

    LocalEdit(EditBuilder builder, Edit edit, @Nullable List<TreeChange> changes) {
      this.builder = builder;
      this.edit = edit;
      this.changes = changes;
      inverses = builder.encodeInverses();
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
    public byte[] getInverses() {
      return inverses;
    }

    @Override
    public void commit() {
      end();
      workspace.undoHistory().addEdit(edit.getId(), inverses);
      transaction.commit(edit.timestamp());
      notifyListener(edit, changes);
    }

    @Override
    public void abort() {
      end();
      transaction.rollBack();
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
