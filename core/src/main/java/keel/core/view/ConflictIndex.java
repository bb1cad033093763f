package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.conflict.ConflictFinder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * The open conflicts of one state, by node and by subtree. A <i>search</i> finds the conflicts that
 * one indexed node leads to. It is repeated only if a node that it has read changes, so the index
 * knows no merge rule. Used by one thread at a time.
 */
public final class ConflictIndex {
  /** Ordering decodes each node once more, which pays only if many share their ancestors. */
  private static final int MIN_ORDERED_COUNT = 16;

  /** For each node and child list, at least the other nodes whose latest search has read it. */
  private final IdMultimap readers = new IdMultimap();

  /** For each search, the other nodes in which it has found a conflict. */
  private final IdMultimap results = new IdMultimap();

  private final Long2ObjectOpenHashMap<List<Conflict>> conflictsById =
      new Long2ObjectOpenHashMap<>(0);
  private final Map<Id, List<Conflict>> sortedConflicts = new TreeMap<>();
  private int conflictCount;

  /** Null after a change. */
  private @Nullable List<Conflict> allConflicts;

  /** Null until the first listing of a subtree. */
  private @Nullable AncestorIndex ancestors;

  /** Searches the whole of {@code view}. */
  ConflictIndex(StateView view) {
    repeatSearches(view.getNodes(), view.findIndexed(RecordIndex.MAY_HAVE_CONFLICT));
  }

  public int getConflictCount() {
    return conflictCount;
  }

  /** Moves to the state {@code nodes}; {@code changes} are as in a {@link ChangeLog}. */
  void applyChanges(NodeSource nodes, LongSet changes) {
    if (ancestors != null) {
      ancestors.applyChanges(nodes, changes);
    }
    LongSet stale = new LongOpenHashSet(changes.size());
    changes.forEach(
        change -> {
          if (change >= 0) {
            stale.add(change);
          }
          stale.addAll(readers.removeKey(change));
        });
    new ConditionCandidates(nodes).addCandidates(changes, stale);
    long[] ids = stale.toLongArray();
    Arrays.sort(ids); // Neighbours share their block.
    repeatSearches(nodes, ids);
  }

  /** Returns an immutable list, in ascending order of node id. */
  List<Conflict> listConflicts() {
    if (allConflicts == null) {
      List<Conflict> conflicts = new ArrayList<>(conflictCount);
      sortedConflicts.values().forEach(each -> each.forEach(conflicts::add));
      allConflicts = Collections.unmodifiableList(conflicts);
    }
    return allConflicts;
  }

  /** As {@link #listConflicts()}, for {@code root} and its descendants, deleted ones too. */
  public List<Conflict> listConflicts(NodeSource nodes, long root) {
    if (ancestors == null) {
      AncestorIndex index = new AncestorIndex(conflictsById::containsKey);
      conflictsById.keySet().longStream().sorted().forEach(id -> index.addPath(nodes, id));
      ancestors = index;
    }
    LongArrayList ids = ancestors.listMembers(root);
    ids.unstableSort(nodes.sites::compareIds);
    List<Conflict> conflicts = new ArrayList<>(ids.size());
    ids.forEach(id -> conflicts.addAll(conflictsById.get(id)));
    return conflicts;
  }

  private void repeatSearches(NodeSource source, long[] ids) {
    ReadRecorder nodes = new ReadRecorder(source);
    LongSet searchedIds = new LongOpenHashSet(0);
    for (long id : ids.length < MIN_ORDERED_COUNT ? ids : orderSearches(source, ids)) {
      if (searchedIds.contains(id)) {
        continue;
      }
      nodes = nodes.createSuccessor();
      LongSet former = new LongOpenHashSet(results.removeKey(id));
      Node node = nodes.findFetchedNode(id); // A state that is older than the index may lack it.
      LongSet candidates = LongSet.of();
      if (node != null && ConflictFinder.mayHaveConflict(node, nodes.sites)) {
        candidates = new LongOpenHashSet(2);
        StateView.addConflictCandidates(nodes, node, candidates);
      }
      if (node != null && Joins.hasJoinInFamily(nodes, node)) {
        candidates = new LongOpenHashSet(candidates);
        for (Node member : listConnectedMembers(nodes, node)) {
          searchedIds.add(member.id);
          former.addAll(results.removeKey(member.id));
          if (conflictsById.containsKey(member.id)) {
            former.add(member.id);
          }
          if (ConflictFinder.mayHaveConflict(member, nodes.sites)) {
            StateView.addConflictCandidates(nodes, member, candidates);
          }
        }
      }
      for (long candidate : candidates.toLongArray()) {
        if (updateConflicts(nodes, source, candidate) && candidate != id) {
          results.addValue(id, candidate);
        }
      }
      for (long read : nodes.listReads()) {
        if (read != id) {
          readers.addValue(read, id);
        }
      }
      // If one of these still has a conflict, another search leads to it.
      if (!candidates.contains(id) && conflictsById.containsKey(id)) {
        updateConflicts(source, source, id);
      }
      for (long other : former.toLongArray()) {
        if (!candidates.contains(other)) {
          updateConflicts(source, source, other);
        }
      }
    }
  }

  /** Omits the nodes whose search has found nothing, and will find nothing. */
  private long[] orderSearches(NodeSource nodes, long[] ids) {
    SearchOrder order = new SearchOrder(nodes);
    LongArrayList missingIds = new LongArrayList(0);
    for (long id : ids) {
      Node node = nodes.findFetchedNode(id);
      if (node == null) {
        missingIds.add(id);
      } else if (ConflictFinder.mayHaveConflict(node, nodes.sites)
          || node.textFamily != id
          || Joins.hasJoinInFamily(nodes, node)
          || conflictsById.containsKey(id)
          || !results.getValues(id).isEmpty()) {
        order.addNode(node);
      }
    }
    missingIds.addElements(0, order.takeIds());
    return missingIds.toLongArray();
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
      sortedConflicts.remove(previous.getFirst().node());
      if (ancestors != null) {
        ancestors.removeUnusedPath(id);
      }
      return false;
    }
    conflictsById.put(id, conflicts);
    sortedConflicts.put(conflicts.getFirst().node(), conflicts);
    if (ancestors != null) {
      ancestors.addPath(unrecordedNodes, id);
    }
    return true;
  }
}
