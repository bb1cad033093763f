package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import keel.core.Change;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.NodeView;
import keel.core.Position;
import keel.core.WorkScope;
import keel.core.codec.EncodedComposition;
import keel.core.conflict.ChoiceConflicts;
import keel.core.conflict.SideTypists;
import keel.core.history.ChangeFinder;
import keel.core.history.ChangeHistory;
import keel.core.history.ChangeReader;
import keel.core.history.ComparedState;
import keel.core.history.ConflictBase;
import keel.core.history.EditReader;
import keel.core.history.EditSubjects;
import keel.core.history.HistoryCheck;
import keel.core.history.KnownSides;
import keel.core.history.MemoryArea;
import keel.core.history.NodeHistory;
import keel.core.history.PastTree;
import keel.core.history.ReadMark;
import keel.core.history.SideHistory;
import keel.core.history.SubtreeEdits;
import keel.core.paragraph.NodeViews;
import keel.core.paragraph.TextResolution;
import keel.core.revert.RevertPlanner;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.Joins;
import keel.core.tree.ParentFinder;
import keel.core.tree.Placements;
import keel.core.view.ConflictIndex;
import keel.core.view.Header;
import keel.core.view.RecordIndex;
import keel.core.view.StateView;
import org.jspecify.annotations.Nullable;

/**
 * The state of a document at one moment, unaffected by later edits. It may be handed to another
 * thread, and is used by one thread at a time.
 */
public final class DocumentSnapshot extends StateView {
  /** A walk that needs more lookups than this loads the index of unlisted nodes instead. */
  private static final int MAX_INDEX_LOOKUP_COUNT = 2000;

  /** A power of 2. A parent has its whole child list, and often many deleted children. */
  private static final int CACHED_PARENT_COUNT = 256;

  private static final int CACHED_LARGE_NODE_COUNT = 64;
  private static final int CACHED_MEMBER_COUNT = 1 << 15;

  /** A node with this many children is not decoded again for each of them. */
  private static final int MIN_CACHED_CHILD_COUNT = 256;

  /** Testing this many edits one by one costs about as much as listing a section. */
  private static final int SHORT_SCAN_EDIT_COUNT = 4000;

  final NodeRecords records;

  private final NodeSource nodes;
  private @Nullable UnlistedIndex unlistedByFamily;

  /** Built for a walk of the whole memory area. */
  private @Nullable UnlistedIndex unlistedByParent;

  private final ParentFinder parentFinder;
  private long indexLookupCount;
  private long @Nullable [] changedIds;

  /** For each split family that a walk has met, the unlisted children of each member. */
  private final Long2ObjectOpenHashMap<Long2ObjectOpenHashMap<LongArrayList>> unlistedByMember =
      new Long2ObjectOpenHashMap<>();

  DocumentSnapshot(Header header, NodeRecords records) {
    super(header);
    this.records = records;
    nodes =
        new NodeSource(header.sites) {
          private final @Nullable Node[] parents = new Node[CACHED_PARENT_COUNT];
          private final Long2ObjectLinkedOpenHashMap<Node> largeNodes =
              new Long2ObjectLinkedOpenHashMap<>(1);
          private final Long2ObjectLinkedOpenHashMap<Node> members =
              new Long2ObjectLinkedOpenHashMap<>(0);

          @Override
          public void retainMember(Node member) {
            members.putAndMoveToLast(member.id, member);
            if (members.size() > CACHED_MEMBER_COUNT) {
              members.removeFirst();
            }
          }

          @Override
          public @Nullable Node getParent(Node node) {
            if (node.placement.family() == PackedIds.NONE) {
              return null;
            }
            Node family = getCachedNode(node.placement.family());
            return getCachedNode(
                KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, node.placement.key(), sites));
          }

          private Node getCachedNode(long id) {
            int slot = (int) Hashes.mix(id) & (CACHED_PARENT_COUNT - 1);
            Node cached = parents[slot];
            if (cached == null || cached.id != id) {
              cached = getNode(id);
              parents[slot] = cached;
            }
            return cached;
          }

          @Override
          public @Nullable Node findNode(long id) {
            WorkScope.checkCancellation();
            Node node = largeNodes.getAndMoveToLast(id);
            node = node == null ? members.getAndMoveToLast(id) : node;
            if (node == null) {
              node = records.loadNode(id);
              if (node != null
                  && (node.isLargeTextFamily() || node.getChildCount() >= MIN_CACHED_CHILD_COUNT)) {
                largeNodes.put(id, node);
              }
              if (largeNodes.size() > CACHED_LARGE_NODE_COUNT) {
                largeNodes.removeFirst();
              }
            }
            return node;
          }

          @Override
          public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
            return records.readOutline(id, outline, detail);
          }

          @Override
          public boolean isCommitted() {
            return true;
          }
        };
    nodes.setSharedMerges(header.merges);
    parentFinder = new ParentFinder(nodes);
  }

  /** Returns an independent snapshot of the same state. */
  public DocumentSnapshot createCopy() {
    Header copy = header.copy();
    return new DocumentSnapshot(copy, records.copy(copy));
  }

  /** Returns the checkpoint from which {@link #encodeChangedRecords} differ. */
  public NodeStore getStore() {
    return records.getStore();
  }

  /** Returns the header of a checkpoint of this state. */
  public byte[] encodeHeader() {

    return header.encode();
  }

  /** Returns about how many records {@link #encodeChangedRecords} has. */
  public int countChangedRecords() {
    return getChangedIds().length;
  }

  /** Returns the records that differ from the document's store, in ascending order of key. */
  public Iterator<NodeRecord> encodeChangedRecords() {

    LongOpenHashSet cycleNodes = findCycleNodes();
    LongArrayList ids = new LongArrayList(getChangedIds());
    for (long id : cycleNodes.toLongArray()) {
      if (Arrays.binarySearch(getChangedIds(), id) < 0) {
        ids.add(id);
      }
    }
    // Sorting within the stream would make its iterator create every record at once.
    long[] sortedIds = ids.toLongArray();
    Arrays.sort(sortedIds);
    return Arrays.stream(sortedIds)
        .mapToObj(id -> createRecord(id, cycleNodes.contains(id)))
        .iterator();
  }

  /**
   * Returns the composition of all edits of this state, for a receiver that cannot get them in
   * another form. It reads every node.
   *
   * @throws keel.core.ArchiveUnavailableException unless the state is {@linkplain
   *     Document#isComplete complete}
   */
  public EncodedComposition composeState() {
    return StateComposer.compose(header, records);
  }

  /**
   * Returns the number of open conflicts, in time proportional to the changes since the last call.
   */
  public int countConflicts() {
    return queryConflicts(ConflictIndex::getConflictCount);
  }

  /** As {@link #listConflicts}, for {@code root} and its descendants, deleted ones too. */
  public List<Conflict> listSubtreeConflicts(Id root) {
    long rootId = lookUp(root).id;
    return rootId == header.summary.rootId
        ? listConflicts()
        : queryConflicts(index -> index.listConflicts(nodes, rootId));
  }

  /** Merges the text of {@code id}, so that the document and its other snapshots need not. */
  public void shareTextMerge(Id id) {
    // Only a scope measures the merge.
    WorkScope.callUnlimited(() -> TextResolution.of(nodes, nodes.getTextFamily(lookUp(id))));
  }

  /** Returns the parent of {@code id}, or null for the root. It merges no text. */
  public @Nullable Id findParent(Id id) {
    Node node = lookUp(id);
    return node.id == header.summary.rootId
        ? null
        : header.sites.unpack(parentFinder.findParentId(node));
  }

  /** Returns a test for {@code root} and its descendants, deleted ones too. It merges no text. */
  public Predicate<Id> createSubtreeFilter(Id root) {
    long rootId = lookUp(root).id;
    if (rootId == header.summary.rootId) {
      return _ -> true;
    }
    return id -> {
      long packedId = header.sites.pack(id);
      if (packedId == rootId) {
        return true;
      }
      long ancestor = parentFinder.findParentId(lookUp(id));
      while (ancestor != PackedIds.NONE && ancestor != rootId) {
        ancestor = parentFinder.findParentOfAncestor(ancestor);
      }
      return ancestor == rootId;
    };
  }

  /** Returns a test for the edits of the subtree of {@code root}; see {@link SubtreeEdits}. */
  public Predicate<Edit> createSubtreeEditFilter(Id root) {
    return createSubtreeEditFilter(
        root, header.hasMemoryArea ? SHORT_SCAN_EDIT_COUNT : Long.MAX_VALUE);
  }

  /**
   * The test lists the subtree after {@code unlistedEditCount} edits, which changes only its speed.
   */
  public Predicate<Edit> createSubtreeEditFilter(Id root, long unlistedEditCount) {
    return new SubtreeEdits(
        nodes,
        createEditSubjects(),
        lookUp(root).id,
        createSubtreeFilter(root),
        this::listAllChildren,
        unlistedEditCount);
  }

  /**
   * Names how {@code candidates} differ from the state {@code before}, which may be concurrent. Of
   * an inserted or deleted subtree, only the root is listed.
   */
  public List<Change> listChangesSince(DocumentSnapshot before, Collection<Id> candidates) {
    return ChangeFinder.listOutermostChanges(
        before.toComparedState(), toComparedState(), candidates);
  }

  public ReadMark createReadMark() {
    NodeOutline outline = new NodeOutline();
    return new ReadMark(
        FixedVersion.copyOf(header.version),
        Set.copyOf(
            Arrays.stream(findIndexed(RecordIndex.RETAINED))
                .filter(
                    id ->
                        nodes.readOutline(id, outline, NodeOutline.Detail.STATE)
                            && outline.state == NodeState.RETAINED)
                .mapToObj(header.sites::unpack)
                .toList()));
  }

  /** Reads the changes that {@code ids} had up to this state. */
  public ChangeHistory readChangeHistory(Collection<Id> ids, EditReader edits, boolean hasGaps) {
    return new ChangeHistory(toComparedState(), ids, edits, hasGaps);
  }

  public PastTree createPastTree(ReadMark mark, ChangeReader reader, EditReader edits) {
    return new PastTree(toComparedState(), mark, reader, edits);
  }

  /** Starts to check whether a history with gaps suffices to replay {@code ids}. */
  public HistoryCheck startHistoryCheck(Collection<Id> ids) {
    return new HistoryCheck(toComparedState(), ids);
  }

  /** Starts to plan the revert of {@code edits}, which this state must hold. */
  public RevertPlanner startRevert(Collection<Edit> edits) {
    return new RevertPlanner(nodes, header.version, createEditSubjects(), edits, null);
  }

  /** As above, for a caller of {@link RevertPlanner#retainSubtree}. It replays fewer nodes. */
  public RevertPlanner startRevert(Collection<Edit> edits, Id root) {
    return new RevertPlanner(
        nodes, header.version, createEditSubjects(), edits, header.sites.unpack(lookUp(root).id));
  }

  public EditSubjects createEditSubjects() {
    return new EditSubjects(nodes, parentFinder, header.summary.rootId);
  }

  /** Returns the deleted subtrees of this state. */
  public MemoryArea getMemoryArea() {
    return new MemoryArea(getNodes(), parentFinder, new StoreScanner());
  }

  /** See {@link SideHistory#readSides}. */
  public KnownSides readSides(Conflict conflict, EditReader edits) {
    return SideHistory.readSides(toComparedState(), conflict, edits);
  }

  /** See {@link SideTypists#creditMergedAuthors}; {@link #startConflictBase} needs those. */
  public Conflict creditMergedAuthors(Conflict conflict) {
    return SideTypists.creditMergedAuthors(nodes, conflict);
  }

  /** Starts a replay of the text from which the sides of {@code conflict} started. */
  public ConflictBase startConflictBase(Conflict conflict, Map<Id, Edit> sideEdits) {
    return new ConflictBase(nodes, conflict, sideEdits);
  }

  /** Starts a replay of the versions that the node {@code id} had up to this state. */
  public NodeHistory startHistory(Id id) {
    return new NodeHistory(getNodes(), lookUp(id), header.version);
  }

  /**
   * Returns where the move {@code entry} would put node {@code id} now; null if it has no such
   * move.
   */
  public @Nullable Position findMovePosition(Id id, Id entry) {
    Node node = lookUp(id);
    Entry.Placement placement =
        header.version.contains(entry)
            ? ChoiceConflicts.findPlacement(node, header.sites.pack(entry))
            : null;
    // A retained parent hides the siblings that the mover saw.
    return placement == null || nodes.getOwner(placement).state == NodeState.RETAINED
        ? null
        : Placements.findPosition(nodes, node, placement);
  }

  @Override
  public NodeSource getNodes() {
    return nodes;
  }

  @Override
  public void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    records.forEachIndexed(mask, family, consumer);
  }

  /** Reads the unlisted nodes of a split family once, and not once for each member. */
  @Override
  public LongArrayList findUnlistedChildren(Node parent) {
    if (unlistedByParent != null) {
      return unlistedByParent.findNodes(parent.id);
    }
    if (parent.childFamily == parent.id && !parent.hasKind(EntryKind.CHILD_BOUNDARY)) {
      return findUnlisted(parent.id);
    }
    Long2ObjectOpenHashMap<LongArrayList> members = unlistedByMember.get(parent.childFamily);
    if (members == null) {
      members = new Long2ObjectOpenHashMap<>(2);
      Node family = getNodes().getNode(parent.childFamily);
      for (long id : findUnlisted(family.id).toLongArray()) {
        int[] key = getNodes().getNode(id).placement.key();
        long member = KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, key, header.sites);
        members.computeIfAbsent(member, _ -> new LongArrayList(2)).add(id);
      }
      unlistedByMember.put(family.id, members);
    }
    return members.getOrDefault(parent.id, new LongArrayList());
  }

  @Override
  public LongArrayList findUnlisted(long family) {
    if (indexLookupCount < MAX_INDEX_LOOKUP_COUNT) {
      indexLookupCount++;
      return super.findUnlisted(family);
    }
    if (unlistedByFamily == null) {
      unlistedByFamily = UnlistedIndex.groupByFamily(records);
    }
    return unlistedByFamily.findNodes(family);
  }

  @Override
  public LongArrayList findUnlistedRoots() {
    if (unlistedByParent == null) {
      unlistedByParent =
          UnlistedIndex.groupByParent(nodes, findIndexed(RecordIndex.UNLISTED), parentFinder);
    }
    return unlistedByParent.selectNodes(parent -> nodes.getNode(parent).state.isVisible());
  }

  @Override
  public NodeView createView(Node node) {
    long parent = parentFinder.findParentId(node);
    return NodeViews.createView(
        nodes, node, parent == PackedIds.NONE ? null : header.sites.unpack(parent));
  }

  private ComparedState toComparedState() {
    return new ComparedState(nodes, header.version, nodes);
  }

  private long[] getChangedIds() {
    if (changedIds == null) {
      changedIds = records.listChangedIds();
    }
    return changedIds;
  }

  /** Returns the nodes that the next local move reads to resolve the rejected candidates again. */
  private LongOpenHashSet findCycleNodes() {
    LongOpenHashSet ids = new LongOpenHashSet();
    LongArrayList stack = new LongArrayList(header.summary.rejectingNodes);
    while (!stack.isEmpty()) {
      long id = stack.popLong();
      if (ids.add(id)) {
        Node node = nodes.getNode(id);
        for (int index = 0; index <= node.findPlacement(node.placement.id()); index++) {
          Entry.Placement placement = (Entry.Placement) node.getEffectiveEntries()[index];
          if (placement.family() != PackedIds.NONE
              && (placement.id() == node.placement.id()
                  || !Candidates.isSkipped(node, placement.id()))) {
            stack.push(placement.family());
            stack.push(nodes.getOwner(placement).id);
          }
        }
      }
    }
    return ids;
  }

  private NodeRecord createRecord(long id, boolean isCycleNode) {
    byte[] bytes = Objects.requireNonNull(records.findRecord(id));
    Node node = records.decodeCurrentNode(id, bytes);
    return new NodeRecord(
        id,
        bytes,
        !isCycleNode && isArchivable(node),
        RecordIndex.getFlags(node, header.sites, -1),
        node.isListed ? 0 : node.placement.family(),
        node.isListed ? 0 : MemoryArea.getDeletionMillis(node));
  }

  /**
   * A deleted node stays in the live tier while it holds the boundaries of a member there, and for
   * good once a join names it.
   */
  private boolean isArchivable(Node node) {
    if (node.isVisibleOrPinned() || node.hasKind(EntryKind.JOIN) || Joins.wasJoined(nodes, node)) {
      return false;
    }
    for (Entry entry : node.getEntries()) {
      if (entry instanceof Entry.Boundary boundary
          && getNodes().findVisibleOrPinnedNode(boundary.member()) != null) {
        return false;
      }
    }
    return true;
  }

  private final class StoreScanner implements MemoryArea.Scanner {
    @Override
    public void forEachUnlisted(MemoryArea.UnlistedConsumer consumer) {
      requireMemoryArea();
      forEachIndexed(
          RecordIndex.UNLISTED, NodeStore.ANY_VALUE, (id, _, _, time) -> consumer.accept(id, time));
    }

    @Override
    public void walkSubtree(Id root, Visitor visitor) {
      DocumentSnapshot.this.walkSubtree(root, visitor);
    }

    @Override
    public long[] findRetained() {
      return findIndexed(RecordIndex.RETAINED);
    }

    @Override
    public void forEachRecord(
        NodeStore.RecordVisitor liveVisitor, NodeStore.RecordVisitor archiveVisitor) {
      requireMemoryArea();
      records.forEachArchivedRecord(archiveVisitor);
      records.forEachLiveRecord(liveVisitor);
    }
  }
}
