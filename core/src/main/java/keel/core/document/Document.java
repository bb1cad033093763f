package keel.core.document;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.EditStep;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.KeyedRequest;
import keel.core.MalformedDataException;
import keel.core.MergeLimitException;
import keel.core.NodeStore;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.Version;
import keel.core.WorkScope;
import keel.core.codec.EditSteps;
import keel.core.codec.EditedNodes;
import keel.core.codec.EncodedComposition;
import keel.core.edit.EditBuilder;
import keel.core.edit.context.Revision;
import keel.core.edit.context.UndoHistory;
import keel.core.edit.text.RevisionCache;
import keel.core.event.ExecutedForm;
import keel.core.ot.IndexedIntegrator;
import keel.core.ot.Step;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.SiteTable;
import keel.core.tree.TreeResolver;
import keel.core.view.Header;
import keel.core.view.StateView;
import org.jspecify.annotations.Nullable;

/**
 * One peer's copy of a manual: makes local edits and integrates remote ones. One thread owns it.
 *
 * <p>Every edit, local or remote, passes the same stages. {@link IndexedIntegrator} transforms each
 * step and applies it at the resulting index; {@link TreeResolver} resolves cycles and deletions;
 * {@link ExecutedForm} states the outcome as plain tree operations. The stages run in a {@link
 * Transaction}, so a failure changes nothing.
 *
 * <p>Remote edits are first composed to their net steps by node, if their sender has not done so.
 * Long work runs on a <i>fork</i> of the state, on other threads: see {@link BulkMerge} and {@link
 * BulkEdit}. At most one fork is open, and no checkpoint may start or be installed meanwhile.
 */
public final class Document extends StateView {
  /** What the document's thread spends on text merges in one step: about 100 ms. */
  public static final long MERGE_WORK_LIMIT = 5_000_000;

  private final NodeRecords records;
  private final NodeTable nodes;
  private final NodeSource uncachedNodes;

  private final Transaction transaction;
  private final RemoteEdits remoteEdits;
  private final LocalSite localSite;
  private final EditBuilder.Workspace workspace;
  private @Nullable ChangeListener listener;
  private boolean isEditPending;

  /** The edits since the open fork, which it lacks; null if there is none. */
  private @Nullable List<Edit> editsSinceFork;

  private Document(
      Header header,
      NodeStore store,
      int deviceId,
      RandomGenerator random,
      @Nullable Consumer<Step> observer) {
    super(header);
    localSite = new LocalSite(header, deviceId, random);
    header.hasMemoryArea = store.hasMemoryArea();
    records = new NodeRecords(header, store);
    transaction = new Transaction(header, records, observer);
    nodes = transaction.nodes;
    uncachedNodes = nodes.createUncachedSource();
    remoteEdits = new RemoteEdits(transaction);
    workspace = createWorkspace(transaction);
  }

  private static EditBuilder.Workspace createWorkspace(Transaction state) {
    return new EditBuilder.Workspace(
        state.nodes,
        state.header.version,
        state.header.summary,
        state.tree,
        state.steps,
        new RevisionCache(state.header.sites),
        new UndoHistory(),
        new TransactionView(state),
        state.tables);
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
   * As {@link #open}, for a state that further edits will extend. It corrects what an earlier
   * format has derived differently, which takes one pass over such a store.
   */
  public static Document openForEditing(NodeStore store, int deviceId, RandomGenerator random) {
    Document document = open(store, deviceId, random);
    if (document.header.storedFormatVersion < Edit.FORMAT_VERSION) {
      EarlierFormatRepair.repairRecords(store, document.transaction);
    }
    return document;
  }

  /** Returns an independent document with the state of {@code snapshot}, to try an edit on. */
  public static Document copyOf(DocumentSnapshot snapshot, RandomGenerator random) {
    Document copy =
        new Document(Header.decode(snapshot.encodeHeader()), snapshot.getStore(), 0, random, null);
    copy.records.exchangeChanges(snapshot.records.copy(copy.header));
    return copy;
  }

  /**
   * * Returns an empty document that reports each transformed step to {@code observer}. Documents
   * of one thread that share {@code sites} have comparable steps, which the reference integrator
   * needs.
   */
  public static Document createObserved(
      SiteTable sites, int deviceId, RandomGenerator random, Consumer<Step> observer) {
    return new Document(new Header(sites), EmptyNodeStore.INSTANCE, deviceId, random, observer);
  }

  /** Returns the nodes that the steps of {@code edit} name; for text, the first of its family. */
  public static List<Id> listEditedNodes(Edit edit) {
    return EditedNodes.list(edit);
  }

  /** Returns the nodes that {@code edit} creates, as {@link PendingEdit#getCreated} did. */
  public static List<Id> listCreatedNodes(Edit edit) {
    return EditedNodes.listCreated(edit);
  }

  public static List<EditStep> listSteps(Edit edit) {
    return EditSteps.listSteps(edit);
  }

  /** Returns the {@link keel.core.codec.LatestRequests}. */
  public List<KeyedRequest> listLatestRequests() {
    return header.requests.listRequests();
  }

  /** Returns whether {@code site} is known, and belongs to the device {@code deviceId}. */
  public boolean isSiteOfDevice(long site, int deviceId) {
    int index = header.sites.findIndex(site);
    return index >= 0 && header.sites.getDeviceId(index) == deviceId;
  }

  /** Returns the {@link Edit#timestamp} of the first edit of {@code site}, which must be known. */
  public long getStartTimestamp(long site) {
    return header.sites.getStartTimestamp(header.sites.findIndex(site));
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
    long timestamp = computeTimestamp(wallClockMillis);
    int siteIndex = site.prepareSite(timestamp);
    boolean isPrepared = false;
    try {
      transaction.rememberCounter(siteIndex);
      EditBuilder builder = new EditBuilder(workspace, siteIndex, timestamp);
      builder.setWallClock(wallClockMillis);
      builder.applyOperations(author, operations);
      PendingEdit pending = new LocalEdit(builder, wallClockMillis, author);
      isEditPending = true;
      isPrepared = true;
      WorkScope.removeMergeLimit();
      return pending;
    } finally {
      if (!isPrepared) {
        transaction.rollBack();
      }
    }
  }

  /**
   * Composes, transforms and applies remote edits, which are in causal order and not yet held. The
   * call is atomic; with a change listener, each edit is. The listener gets overflows instead of
   * the edits beyond the {@link EventBudget}.
   *
   * @throws MalformedDataException if an edit is invalid or a predecessor is missing
   * @throws ArchiveUnavailableException if an edit needs an archived node that is not fetched
   */
  public void integrate(List<Edit> edits) {
    checkNoPendingEdit();
    EventBudget budget = new EventBudget();
    int index = 0;
    while (listener != null && index < edits.size() && !budget.isExhausted(listener)) {
      integrateBatch(List.of(edits.get(index++)), budget);
    }
    if (index < edits.size()) {
      integrateBatch(edits.subList(index, edits.size()), null);
    }
  }

  /**
   * Transforms and applies a composition, of which the document may hold any part. It is atomic,
   * and does not call the change listener.
   *
   * @throws MalformedDataException if it is invalid or a predecessor is missing
   * @throws ArchiveUnavailableException if it needs an archived node that is not fetched
   */
  public void merge(EncodedComposition composition) {
    startMerge(List.of(composition), transaction.observer).mergeAndCommit();
  }

  /** As {@link #merge}, but another thread does the work. */
  public BulkMerge startBulkMerge(EncodedComposition composition) {
    return startBulkMerge(List.of(composition));
  }

  /** As {@link #startBulkMerge(EncodedComposition)}, for compositions in causal order. */
  public BulkMerge startBulkMerge(List<EncodedComposition> compositions) {
    return startMerge(compositions, null);
  }

  private BulkMerge startMerge(
      List<EncodedComposition> compositions, @Nullable Consumer<Step> observer) {
    checkNoFork();
    compositions.forEach(composition -> CompositionMerge.declareSites(header, composition));
    return new BulkMerge(this, openFork(observer), compositions);
  }

  /** Starts a local edit that another thread builds. It has a site of its own. */
  public BulkEdit startBulkEdit(long wallClockMillis) {
    checkNoFork();
    long timestamp = computeTimestamp(wallClockMillis);
    int siteIndex = localSite.takeSingleUseSite(timestamp);
    header.clock = timestamp;
    Transaction fork = openFork(null);
    return new BulkEdit(
        this, fork, new EditBuilder(createWorkspace(fork), siteIndex, timestamp), wallClockMillis);
  }

  /** As {@link #merge}, with the composition of all edits of {@code other}. */
  public void mergeState(DocumentSnapshot other) {
    merge(other.composeState());
  }

  /**
   * Returns whether the document holds every effect of its edits. Only a directory of format 1 or 2
   * may not: after an interrupted join it lacks the memory area, or holds a provisional one.
   */
  public boolean isComplete() {
    return header.isComplete();
  }

  /**
   * Returns whether steps on nodes that are not fetched were skipped. No checkpoint may then hold
   * this state: the edits since the last one are merged again when those nodes arrive.
   */
  public boolean hasPendingSteps() {
    return header.hasPendingSteps;
  }

  /** Returns the nodes that the local undo {@code edit} left alone, as they had changed since. */
  public List<Id> listSkippedNodes(Id edit) {
    return workspace.undoHistory().listSkippedNodes(edit, header.sites);
  }

  /** See {@link UndoHistory#expandLargeUndo}. */
  public Operation expandLargeUndo(Operation operation, int minCount) {
    return getUndoHistory().expandLargeUndo(operation, getVersion(), header.sites, minCount);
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

  /** Returns the text that a node had at {@code revision}; the present one if that is forgotten. */
  public AnchoredRanges.RevisionText readText(Id id, String revision) {
    Node node = lookUp(id);
    Revision earlier = workspace.revisions().findRevision(node.id, revision);
    return new AnchoredRanges.RevisionText(
        earlier != null ? earlier : Revision.of(NodeText.of(uncachedNodes, node)), header.sites);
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
    return records.getChangeCount() + nodes.getUnsavedCount();
  }

  /** Takes time in proportion to {@link #getChangedNodeCount} and the number of sites. */
  public DocumentSnapshot createSnapshot() {
    checkNoPendingEdit();
    nodes.saveNodes();

    Header copy = header.copy();
    return new DocumentSnapshot(copy, records.copy(copy));
  }

  /**
   * Returns true at least if a node or a mark has had the attribute {@code name}. It encodes no
   * node.
   */
  boolean mayHaveAttribute(String name) {
    checkNoPendingEdit();
    return header.symbols.contains(name)
        || nodes.hasUnsavedNode(
            node -> Arrays.stream(node.getEntries()).anyMatch(entry -> hasAttribute(entry, name)));
  }

  private static boolean hasAttribute(Entry entry, String name) {
    return switch (entry) {
      case Entry.Value value -> value.name().equals(name);
      case Entry.Markup markup -> markup.attributes().containsKey(name);
      case Entry.MarkTombstone tombstone -> hasAttribute(tombstone.markup(), name);
      case Entry.TextSides sides ->
          sides.sides().stream()
              .flatMap(side -> side.marks().stream())
              .anyMatch(mark -> mark.attributes().containsKey(name));
      default -> false;
    };
  }

  /**
   * Switches to {@code newStore}, which holds the state of {@code source}, and frees the records
   * that have not changed since. {@code source} must have been created after the previous switch.
   */
  public void installCheckpoint(DocumentSnapshot source, NodeStore newStore) {
    checkNoFork();
    nodes.evictAllNodes(); // What was hot before the checkpoint would otherwise stay for good.
    records.installCheckpoint(source.records, newStore);
    header.hasMemoryArea = newStore.hasMemoryArea();
  }

  @Override
  public NodeSource getNodes() {
    return uncachedNodes;
  }

  @Override
  public void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    checkNoPendingEdit();
    nodes.saveNodes();
    records.forEachIndexed(mask, family, consumer);
  }

  /** Computes no executed form if {@code budget} is null. */
  private void integrateBatch(List<Edit> edits, @Nullable EventBudget budget) {
    List<TreeChange> changes =
        transaction.<@Nullable List<TreeChange>>callOrRollBack(
            () -> {
              transaction.applySteps(remoteEdits.compose(edits));
              if (budget == null) {
                return null;
              }
              budget.addMerges(nodes.getTouchedNodes());
              if (listener == null || budget.isExhausted(listener)) {
                return null;
              }
              if (nodes.getTouchedNodes().stream().anyMatch(Node::hasDerivedText)) {
                listener.onTextMergeStarted();
              }
              return computeChangesWithinLimit();
            });
    commitEdits(edits);
    notifyListener(edits.getLast(), changes);
  }

  private void commitEdits(List<Edit> edits) {
    long timestamp = 0;
    for (Edit edit : edits) {
      timestamp = Math.max(timestamp, edit.timestamp());
      header.requests.addEdit(edit);
    }
    transaction.commit(timestamp);
    if (editsSinceFork != null) {
      editsSinceFork.addAll(edits);
    }
  }

  private long computeTimestamp(long wallClockMillis) {
    return Math.max(header.clock + 1, Math.multiplyExact(wallClockMillis, 1000));
  }

  private Transaction openFork(@Nullable Consumer<Step> observer) {
    Transaction fork = transaction.fork(observer);
    editsSinceFork = new ArrayList<>();
    return fork;
  }

  /** Switches to the state of {@code fork}, and transforms the edits that it lacks against it. */
  void adoptFork(Transaction fork) {
    checkNoPendingEdit();
    List<Edit> edits = listEditsSinceFork(fork);
    closeFork();
    transaction.exchangeState(fork);
    ChangeListener ownListener = listener;
    listener = null; // It has seen these edits.
    try {
      integrate(edits);
    } catch (RuntimeException e) {
      transaction.exchangeState(fork);
      throw e;
    } finally {
      listener = ownListener;
    }
  }

  /** Returns the edits that {@code fork}, which no other thread is using, lacks. */
  List<Edit> listEditsSinceFork(Transaction fork) {
    return Objects.requireNonNull(editsSinceFork, "no fork is open").stream()
        .filter(edit -> !fork.header.version.contains(edit.getId()))
        .toList();
  }

  void closeFork() {
    editsSinceFork = null;
  }

  private void checkNoFork() {
    checkNoPendingEdit();
    if (editsSinceFork != null) {
      throw new IllegalStateException("a bulk merge or edit is neither committed nor aborted");
    }
  }

  /** Returns null for an edit whose text merge would delay the local saves. */
  private @Nullable List<TreeChange> computeChangesWithinLimit() {
    try {
      return WorkScope.<@Nullable List<TreeChange>>callWithMergeLimit(
          MERGE_WORK_LIMIT, this::computeChanges);
    } catch (MergeLimitException _) {
      return null;
    }
  }

  /** Returns the executed form, or null if there is no listener or it would be too long for it. */
  private @Nullable List<TreeChange> computeChanges() {
    // Each node that becomes visible is one change.
    return listener == null || transaction.getVisibleNodeIncrease() > listener.getMaxChangeCount()
        ? null
        : ExecutedForm.compute(nodes, workspace.revisions());
  }

  void notifyListener(Edit edit, @Nullable List<TreeChange> changes) {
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

  private final class LocalEdit extends PendingEdit {
    private final @Nullable List<TreeChange> changes;
    private boolean isEnded;

    LocalEdit(EditBuilder builder, long wallClockMillis, String author) {
      super(builder);
      finishEdit(wallClockMillis, author);
      changes = computeChanges();
    }

    @Override
    public void commit() {
      end();
      Edit edit = getEdit();
      workspace.undoHistory().addEdit(edit, getInverses());
      commitEdits(List.of(edit));
      notifyListener(edit, changes);
    }

    @Override
    public void abort() {
      end();
      transaction.rollBack();
    }

    private void end() {
      if (isEnded) {
        throw new IllegalStateException(getEdit() + " is already committed or aborted");
      }
      isEnded = true;
      isEditPending = false;
    }
  }
}
