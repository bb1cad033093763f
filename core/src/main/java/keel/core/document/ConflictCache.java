package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.tree.ConflictFinder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a document's list of conflicts between snapshots. Each result remembers what it has read,
 * and is computed again only if one of those nodes has changed. The document's thread reports
 * changes without waiting for a listing; listings run on any thread, one at a time.
 */
final class ConflictCache {
  /** The nodes with conflicts that one indexed node led to, and what that search has read. */
  private record Search(long[] conflictNodes, long[] reads) {}

  private final Long2ObjectOpenHashMap<Search> searches = new Long2ObjectOpenHashMap<>(0);
  private final Map<Id, List<Conflict>> conflictsByNode = new TreeMap<>();

  /** Null until the first snapshot. */
  private volatile @Nullable ChangeLog log;

  /** The position in the log that the results reflect, or -1. */
  private long resultPosition = -1;

  /** Returns the position of the document's present state. Call it on the document's thread. */
  long markPosition() {
    ChangeLog current = log;
    if (current == null) {
      current = new ChangeLog();
      log = current;
    }
    return current.getPosition();
  }

  /** Records the changes of the open transaction of {@code nodes}. */
  void addChanges(NodeTable nodes) {
    ChangeLog current = log;
    if (current == null) {
      return;
    }
    for (Node node : nodes.getTouchedNodes()) {
      Node before = NodeTable.getBefore(node);
      current.addChange(
          before != null && areEqualExceptChildren(before, node) ? ~node.id : node.id);
    }
    nodes.pendingStates.forEachId(current::addChange);
  }

  @SuppressWarnings("ReferenceEquality") // A text is immutable, and equals would read all of it.
  private static boolean areEqualExceptChildren(Node before, Node after) {
    return before.text == after.text
        && before.placement == after.placement
        && before.state == after.state
        && before.isListed == after.isListed
        && before.isPinned == after.isPinned
        && before.mayHaveLateEdit == after.mayHaveLateEdit
        && Arrays.equals(before.getEntries(), after.getEntries())
        && Arrays.equals(before.getEffectiveEntries(), after.getEffectiveEntries());
  }

  void addUnknownChanges() {
    ChangeLog current = log;
    if (current != null) {
      current.addUnknownChanges();
    }
  }

  /** Lists the conflicts of {@code view}, whose state was marked as {@code position}. */
  synchronized List<Conflict> listConflicts(StateView view, long position) {
    ChangeLog current = log;
    LongSet changes =
        current == null || resultPosition < 0
            ? null
            : current.listChanges(resultPosition, position);
    resultPosition = -1; // An exception leaves the results incomplete.
    if (changes == null) {
      searches.clear();
      conflictsByNode.clear();
    }
    ReadRecorder nodes = new ReadRecorder(view.getNodes());
    for (long id :
        changes == null ? view.findIndexed(RecordIndex.MAY_HAVE_CONFLICT) : findStale(changes)) {
      repeatSearch(nodes, id);
    }
    resultPosition = position;
    List<Conflict> conflicts = new ArrayList<>(conflictsByNode.size());
    conflictsByNode.values().forEach(conflicts::addAll);
    return conflicts;
  }

  private long[] findStale(LongSet changes) {
    LongOpenHashSet stale = new LongOpenHashSet();
    changes.longStream().filter(change -> change >= 0).forEach(stale::add);
    searches
        .long2ObjectEntrySet()
        .fastForEach(
            search -> {
              for (long read : search.getValue().reads) {
                if (changes.contains(read)) {
                  stale.add(search.getLongKey());
                  return;
                }
              }
            });
    return stale.toLongArray();
  }

  private void repeatSearch(ReadRecorder nodes, long id) {
    Search previous = searches.remove(id);
    Node node = nodes.getNode(id);
    LongSet candidates = new LongOpenHashSet(2);
    if (ConflictFinder.mayHaveConflict(node, nodes.sites)) {
      StateView.addConflictCandidates(nodes, node, candidates);
    }
    LongArrayList conflictNodes = new LongArrayList(0);
    for (long candidate : candidates.toLongArray()) {
      if (updateConflicts(nodes, candidate)) {
        conflictNodes.add(candidate);
      }
    }
    long[] reads = nodes.takeReads();
    if (!candidates.isEmpty()) {
      searches.put(id, new Search(conflictNodes.toLongArray(), reads));
    }
    if (previous != null) {
      for (long former : previous.conflictNodes) {
        if (!candidates.contains(former)) {
          updateConflicts(nodes, former); // If it still has one, another search leads to it.
        }
      }
      nodes.takeReads();
    }
  }

  /** Returns whether the node {@code id} has a conflict. */
  private boolean updateConflicts(NodeSource nodes, long id) {
    List<Conflict> conflicts = ConflictFinder.findOpen(nodes, nodes.getNode(id));
    return conflictsByNode.compute(
            nodes.sites.unpack(id), (_, _) -> conflicts.isEmpty() ? null : List.copyOf(conflicts))
        != null;
  }
}
