package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Conflict;
import keel.core.WorkScope;
import keel.core.conflict.ConflictFinder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * The open conflicts of one state, by node and by subtree. A <i>search</i> finds the conflicts that
 * one indexed node leads to. It is repeated only if a node that it has read changes, so the index
 * knows no merge rule. The listings are valid while no search is pending. Used by one thread at a
 * time.
 */
public final class ConflictIndex {
  /** Ordering decodes each node once more, which pays only if many share their ancestors. */
  private static final int MIN_ORDERED_COUNT = 16;

  /** A search takes about as long as finding that this many nodes need none. */
  private static final int OMISSIONS_PER_SEARCH = 8;

  private final ReaderIndex readers;

  /** For each search, the other nodes in which it has found a conflict, or that it has covered. */
  private final IdMultimap results = new IdMultimap();

  private final Long2ObjectOpenHashMap<List<Conflict>> conflictsById =
      new Long2ObjectOpenHashMap<>(0);

  /** The searches that are due. Each is in one of the next two lists, which may have others too. */
  private final LongOpenHashSet pendingIds = new LongOpenHashSet(0);

  private LongArrayList unorderedIds = new LongArrayList(0);

  /** The next search is last. */
  private final LongArrayList orderedIds = new LongArrayList(0);

  /** The due searches that also look for {@link ConditionCandidates} in their subtrees. */
  private final LongOpenHashSet subtreeSearchIds = new LongOpenHashSet(0);

  private int conflictCount;

  /** The searches since the index was created, decoded or encoded. */
  private int unstoredSearchCount;

  /** Null after a change. */
  private @Nullable List<Conflict> allConflicts;

  /** Null until the first listing of a subtree. */
  private @Nullable AncestorIndex ancestors;

  /** Creates an index in which all searches of {@code view} are pending. */
  ConflictIndex(StateView view) {
    readers = new ReaderIndex(new byte[0]);
    for (long id : view.findIndexed(RecordIndex.MAY_HAVE_CONFLICT)) {
      addSubtreeSearch(id);
    }
  }

  /** Decodes the result of {@link #encodeIndex}. */
  ConflictIndex(ByteReader input) {
    readers = new ReaderIndex(input.readBytes(input.readCount()));
    for (long id : SortedIds.readIds(input)) {
      for (long result : SortedIds.readIds(input)) {
        results.addValue(id, result);
      }
    }
    for (long id : SortedIds.readIds(input)) {
      List<Conflict> conflicts = ConflictCodec.readConflicts(input);
      conflictsById.put(id, conflicts);
      conflictCount += conflicts.size();
    }
  }

  static ConflictIndex searchAll(StateView view) {
    ConflictIndex index = new ConflictIndex(view);
    index.runSearches(view.getNodes());
    return index;
  }

  /** Layout: the {@link ReaderIndex}, the results and the conflicts. No search may be pending. */
  byte[] encodeIndex() {
    byte[] pairs = readers.encodePairs();
    ByteWriter output = new ByteWriter(pairs.length + 160 * conflictCount + 64);
    output.writeVarint(pairs.length);
    output.writeBytes(pairs);
    long[] searchIds = results.listSortedKeys();
    SortedIds.writeIds(output, searchIds);
    for (long id : searchIds) {
      SortedIds.writeIds(output, sortIds(results.getValues(id)));
    }
    long[] nodeIds = sortIds(conflictsById.keySet());
    SortedIds.writeIds(output, nodeIds);
    for (long id : nodeIds) {
      ConflictCodec.writeConflicts(output, conflictsById.get(id));
    }
    unstoredSearchCount = 0;
    return output.toByteArray();
  }

  public int getConflictCount() {
    return conflictCount;
  }

  int getUnstoredSearchCount() {
    return unstoredSearchCount;
  }

  int getPendingSearchCount() {
    return pendingIds.size();
  }

  /**
   * Moves to the state {@code nodes}, and leaves the affected searches pending. {@code changes} are
   * as in a {@link ChangeLog}, distinct and ascending.
   */
  void applyChanges(NodeSource nodes, long[] changes) {
    if (ancestors != null) {
      ancestors.applyChanges(nodes, changes);
    }
    LongArrayList changedIds = new LongArrayList();
    for (long change : changes) {
      if (!NodeAspects.isChildList(change)) {
        changedIds.add(NodeAspects.getNodeId(change));
      }
      if (NodeAspects.isConditions(change)) {
        subtreeSearchIds.add(NodeAspects.getNodeId(change));
        readers.takeSearches(change, this::addSubtreeSearch);
      } else {
        readers.takeSearches(change, this::addPendingSearch);
      }
    }
    changedIds.forEach(this::addPendingSearch);
  }

  /**
   * Runs the pending searches. If the {@link WorkScope} cancels it, the next call continues. Any
   * other exception leaves the index incomplete.
   */
  void runSearches(NodeSource source) {
    ReadRecorder nodes = new ReadRecorder(source);
    ConditionCandidates conditions = new ConditionCandidates(source);
    while (!pendingIds.isEmpty()) {
      WorkScope.checkCancellation();
      if (orderedIds.isEmpty()) {
        orderSearches(source, conditions);
      } else if (pendingIds.remove(orderedIds.topLong())) {
        ReadRecorder recorder = nodes.createSuccessor();
        nodes = recorder;
        WorkScope.runUnlimited(() -> runSearch(recorder, source, conditions, orderedIds.popLong()));
      } else {
        orderedIds.popLong();
      }
    }
    pendingIds.trim();
    subtreeSearchIds.clear();
    subtreeSearchIds.trim();
    unorderedIds = new LongArrayList(0);
    orderedIds.clear();
    orderedIds.trim();
  }

  /** Returns an immutable list, in ascending order of node id. */
  List<Conflict> listConflicts(NodeSource nodes) {
    if (allConflicts == null) {
      allConflicts =
          Collections.unmodifiableList(
              collectConflicts(nodes, new LongArrayList(conflictsById.keySet())));
    }
    return allConflicts;
  }

  /** As above, for {@code root} and its descendants, deleted ones too. */
  public List<Conflict> listConflicts(NodeSource nodes, long root) {
    if (ancestors == null) {
      AncestorIndex index = new AncestorIndex(conflictsById::containsKey);
      conflictsById.keySet().longStream().sorted().forEach(id -> index.addPath(nodes, id));
      ancestors = index;
    }
    return collectConflicts(nodes, ancestors.listMembers(root));
  }

  private List<Conflict> collectConflicts(NodeSource nodes, LongArrayList ids) {
    ids.unstableSort(nodes.sites::compareIds);
    List<Conflict> conflicts = new ArrayList<>(ids.size());
    ids.forEach(id -> conflicts.addAll(conflictsById.get(id)));
    return conflicts;
  }

  private static long[] sortIds(LongSet ids) {
    return SortedIds.sortDistinct(ids.toLongArray(), ids.size());
  }

  private void addPendingSearch(long id) {
    if (pendingIds.add(id)) {
      unorderedIds.add(id);
      readers.removeSearch(id);
    }
  }

  private void addSubtreeSearch(long id) {
    subtreeSearchIds.add(id);
    addPendingSearch(id);
  }

  /** All sources have the same state. */
  private void runSearch(
      ReadRecorder nodes, NodeSource source, ConditionCandidates conditions, long id) {
    unstoredSearchCount++;
    LongSet former = new LongOpenHashSet(results.removeKey(id));
    former.add(id);
    LongSet coveredIds = LongOpenHashSet.of(id);
    LongSet candidates = new LongOpenHashSet(2);
    Node node = nodes.findFetchedNode(id); // A state that is older than the index may lack it.
    if (node != null && ConflictFinder.mayHaveConflict(node, nodes.sites)) {
      StateView.addConflictCandidates(nodes, node, candidates);
    } else if (node != null && conditions.isUnderChange(node)) {
      candidates.add(id);
    }
    if (node != null && Joins.hasJoinInFamily(nodes, node)) {
      for (Node member : listConnectedMembers(nodes, node)) {
        if (coveredIds.add(member.id)) {
          pendingIds.remove(member.id);
          former.addAll(results.removeKey(member.id));
          former.add(member.id);
          results.addValue(id, member.id);
          if (ConflictFinder.mayHaveConflict(member, nodes.sites)) {
            StateView.addConflictCandidates(nodes, member, candidates);
          }
        }
      }
    }
    for (long candidate : candidates.toLongArray()) {
      if (updateConflicts(nodes, source, candidate) && candidate != id) {
        results.addValue(id, candidate);
      }
    }
    readers.addSearch(id, nodes.listReads());
    for (long covered : coveredIds) {
      Node root = subtreeSearchIds.remove(covered) ? nodes.findFetchedNode(covered) : null;
      if (root != null) {
        conditions.forEachCandidate(root, this::addPendingSearch);
      }
    }
    for (long other : former.toLongArray()) {
      // If it still has a conflict, another search leads to it.
      if (!candidates.contains(other) && conflictsById.containsKey(other)) {
        updateConflicts(source, source, other);
      }
      // A node that a join no longer connects needs a search of its own again.
      if (!candidates.contains(other) && !coveredIds.contains(other)) {
        addPendingSearch(other);
      }
    }
  }

  /**
   * Omits the nodes whose search has found nothing, and will find nothing. A cancellation changes
   * no field.
   */
  private void orderSearches(NodeSource nodes, ConditionCandidates conditions) {
    long[] ids = SortedIds.sortDistinct(unorderedIds.toLongArray(), unorderedIds.size());
    if (ids.length >= MIN_ORDERED_COUNT) {
      SearchOrder order = new SearchOrder(nodes);
      LongArrayList missingIds = new LongArrayList(0);
      LongArrayList omittedIds = new LongArrayList(0);
      for (long id : ids) { // Neighbours share their block.
        Node node = nodes.findFetchedNode(id);
        if (node == null) {
          missingIds.add(id);
        } else if (ConflictFinder.mayHaveConflict(node, nodes.sites)
            || node.textFamily != id
            || Joins.hasJoinInFamily(nodes, node)
            || conflictsById.containsKey(id)
            || !results.getValues(id).isEmpty()
            || conditions.isUnderChange(node)) {
          order.addNode(node);
        } else {
          omittedIds.add(id);
        }
      }
      omittedIds.forEach(pendingIds::remove);
      unstoredSearchCount += omittedIds.size() / OMISSIONS_PER_SEARCH;
      missingIds.addElements(0, order.takeIds());
      ids = missingIds.toLongArray();
    }
    unorderedIds = new LongArrayList(0);
    for (int index = ids.length - 1; index >= 0; index--) {
      orderedIds.add(ids[index]);
    }
  }

  /** The texts that joins connect are merged together, so one search covers all their nodes. */
  private static List<Node> listConnectedMembers(NodeSource nodes, Node node) {
    return Joins.listConnectedFamilies(nodes, node).stream()
        .flatMapToLong(family -> TextSlice.listMembers(family).longStream())
        .mapToObj(nodes::findFetchedNode)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether the node {@code id} has a conflict. Both sources have the same state. */
  private boolean updateConflicts(NodeSource nodes, NodeSource unrecordedNodes, long id) {
    Node node = nodes.findFetchedNode(id);
    List<Conflict> conflicts =
        node == null ? List.of() : List.copyOf(StateView.findConflicts(nodes, node));
    List<Conflict> previous = conflictsById.getOrDefault(id, List.of());
    if (conflicts.equals(previous)) {
      return !conflicts.isEmpty();
    }
    allConflicts = null;
    conflictCount += conflicts.size() - previous.size();
    if (conflicts.isEmpty()) {
      conflictsById.remove(id);
      if (ancestors != null) {
        ancestors.removeUnusedPath(id);
      }
      return false;
    }
    conflictsById.put(id, conflicts);
    if (ancestors != null) {
      ancestors.addPath(unrecordedNodes, id);
    }
    return true;
  }
}
