package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.conflict.ConflictFinder;
import keel.core.conflict.UndoneMoves;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.SeenSubtree;
import keel.core.edit.context.Withdrawals;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.DeleteContext;
import keel.core.tree.DocumentOrder;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/**
 * Writes and withdraws targets and delete markers. The callers resolve the tree, and add inverses.
 */
public final class TreeEntries {
  /** A move keeps this many of the latest placements, so as many undos in a row write no target. */
  private static final int RECENT_PLACEMENT_COUNT = 2;

  /** The number of earlier parents that a rejected move can fall back to. */
  private static final int MAX_ORIGIN_COUNT = 3;

  /** Bounds the rejections that each move and deletion examines, and that a restart recomputes. */
  private static final int MAX_REJECTING_NODE_COUNT = 16;

  private final EditContext edit;
  private final TreeResolver tree;
  private final TreeSummary summary;
  private final BoundaryCopies copies;
  private final long[] initialRejectingNodes;

  /**
   * Losing targets or delete markers that a new target does not supersede, as its author has not
   * chosen among them.
   */
  LongList keptTargets = LongList.of();

  public TreeEntries(EditContext edit, TreeResolver tree, TreeSummary summary) {
    this.edit = edit;
    this.tree = tree;
    this.summary = summary;
    initialRejectingNodes = summary.rejectingNodes;
    copies = new BoundaryCopies(edit);
  }

  /**
   * Retires the rejected candidates, so that a change of {@code changed} does not bring a rejected
   * move to life. An unrelated change leaves them, as the crossing move may be undone concurrently.
   */
  void skipRejectedCandidates(Node changed) {
    tree.resolve();
    skipCandidates(summary.rejectingNodes, changed);
  }

  /**
   * As {@link #skipRejectedCandidates}, but a rejection that this undo has caused ends with its
   * redo.
   */
  void skipEarlierRejections(Node changed) {
    tree.resolve();
    skipCandidates(
        Arrays.stream(summary.rejectingNodes)
            .filter(LongList.of(initialRejectingNodes)::contains)
            .toArray(),
        changed);
  }

  private void skipCandidates(long[] rejectingNodes, Node changed) {
    if (rejectingNodes.length <= MAX_REJECTING_NODE_COUNT
        && Arrays.stream(rejectingNodes)
            .mapToObj(edit.nodes::getNode)
            .noneMatch(
                node ->
                    DocumentOrder.isInside(edit.nodes, node, changed)
                        || DocumentOrder.isInside(edit.nodes, changed, node))) {
      return;
    }
    for (long id : rejectingNodes) {
      Node node = edit.nodes.getNode(id);
      for (Entry.Placement first = Candidates.getFirst(node);
          first.id() != node.placement.id();
          first = Candidates.getFirst(node)) {
        edit.insertEntry(id, new Entry.Skip(edit.createId(), first.id(), copies.getExtent(node)));
      }
    }
    tree.resolve();
  }

  /**
   * Gives {@code node} a target that has seen the targets and delete markers of {@code seen}: at
   * least the nodes whose text it will show.
   */
  void insertTarget(Node node, long family, int[] key, List<Node> seen) {
    Extent extent = copies.getSeenExtent(node);
    removeOutdatedEntries(node, extent, edit.findOwner(family, key));
    removeConflictMarkers(node);
    long id = edit.createId();
    edit.insertEntry(
        node.id,
        Entry.Placement.createTarget(id, edit.timestamp, family, key)
            .withScope(extent, listSeenIds(seen)));
    copies.copyAll(node, id);
    copies.copyAnchors(family, key, id);
  }

  /** Removes the markers by which a move of {@code node} conflicts with a split or old join. */
  void removeConflictMarkers(Node node) {
    for (Entry marker : node.getList(EntryKind.SPLIT)) {
      if (edit.hasSeen(marker.id())) {
        edit.removeEntry(node.id, marker.id());
      }
    }
    for (Entry.JoinMarker marker : node.<Entry.JoinMarker>getList(EntryKind.JOIN_MARKER)) {
      if (marker.member() != node.id && edit.hasSeen(marker.id())) {
        edit.removeEntry(node.id, marker.id());
      }
    }
  }

  /**
   * Deletes what the author saw in the subtree of {@code node}. Returns the id of the marker.
   *
   * @param joinTarget the node to which {@code node} is being joined, or null
   */
  long insertDeleteMarker(Node node, boolean isWeak, @Nullable Node joinTarget) {
    List<Node> retainedRoots = new ArrayList<>(0);
    Entry.DeleteMarker marker = createDeleteMarker(node, isWeak, retainedRoots);
    if (!isWeak) {
      insertMarker(node, marker);
      retainedRoots.forEach(this::keepLateEditsListed);
      return marker.id();
    }
    LongList context = new LongArrayList(marker.context());
    LongList named = new LongArrayList(marker.nodes());
    if (joinTarget == null) {
      named.add(node.id);
    } else {
      context.add(joinTarget.id);
    }
    named.sort(null);
    return insertMarker(
        node,
        new Entry.DeleteMarker(
            marker.id(),
            marker.timestamp(),
            joinTarget == null ? marker.context() : PackedIds.createContext(context),
            marker.extent(),
            named.toLongArray(),
            true));
  }

  private Entry.DeleteMarker createDeleteMarker(
      Node node, boolean isWeak, List<Node> retainedRoots) {
    if (node.id == summary.rootId) {
      throw Arguments.createBadRequest("the root cannot be deleted");
    }
    skipRejectedCandidates(node);
    Extent extent = copies.getSeenExtent(node);
    BaseVersion base = edit.baseVersion;
    long id = edit.createId();
    if (base != null
        && !(base.containsSubtree(tree, node)
            && base.listSeparatedTails(node).isEmpty()
            && copies.getExtent(node).contains(extent, edit.sites))) {
      long[] named = new SeenSubtree(edit, base, node).listNamedNodes();
      return new Entry.DeleteMarker(
          id, edit.timestamp, base.createDeleteContext(), extent, named, isWeak);
    }
    DeleteContext context = tree.prepareDelete(node);
    retainedRoots.addAll(context.getRetainedRoots());
    return context.createMarker(id, edit.timestamp, extent, isWeak);
  }

  /**
   * A marker's context also covers what an inner deletion hid from its author. If that has a late
   * edit, the inner deletion is repeated, so that its concurrent undo does not close the conflict.
   */
  private void keepLateEditsListed(Node inner) {
    tree.resolve();
    if (ConflictFinder.hasOpenLateEdit(edit.nodes, inner)) {
      // Repeating the earlier repetitions too would double the markers at each outer deletion.
      Set<List<Object>> effects = new HashSet<>();
      for (Entry.DeleteMarker marker : inner.getDeleteMarkers()) {
        if (effects.add(
            List.of(LongList.of(marker.context()), LongList.of(marker.nodes()), marker.isWeak()))) {
          repeatDeleteMarker(inner, marker);
        }
      }
      edit.inverses.add(new Inverse.RevertDelete(inner.id, edit.timestamp, false));
    }
  }

  /** Deletes what the withdrawn marker {@code earlier} had deleted of {@code node}. */
  void repeatDeleteMarker(Node node, Entry.DeleteMarker earlier) {
    edit.removeEntries(node, EntryKind.SPLIT);
    insertMarker(
        node,
        new Entry.DeleteMarker(
            edit.createId(),
            edit.timestamp,
            earlier.context(),
            copies.getExtent(node),
            earlier.nodes(),
            earlier.isWeak()));
  }

  /** Removes a target or delete marker of {@code node}, as if it had never been written. */
  void withdrawEntry(Node node, Entry.Ranged entry) {
    new Withdrawals(edit).recordRemoval(node, entry);
    copies.removeEntry(node, entry);
  }

  /** Removes the undone {@code target}, which a later one has replaced, if no part needs it. */
  void removeReplacedTarget(Node node, Entry.Placement target) {
    if (target.kind() == EntryKind.TARGET
        && edit.isByUndoingAuthor(target.id())
        && isRemovable(node, target, copies.getExtent(node))) {
      withdrawEntry(node, target);
    }
  }

  /** Returns {@code holder} and the parts that have inherited its {@code entry}. */
  List<Node> listAffectedNodes(Node holder, Entry.Ranged entry) {
    List<Node> affected = new ArrayList<>(List.of(holder));
    for (int index = 0; index < affected.size(); index++) {
      for (EntryKind kind : Boundaries.KINDS) {
        Entry.Boundary end = copies.findEnd(affected.get(index), kind);
        Node part =
            end == null || (index == 0 && !entry.extent().contains(end, edit.sites))
                ? null
                : edit.nodes.getNode(end.member());
        if (part != null
            && part.getInheritedEntries().stream().anyMatch(other -> other.id() == entry.id())) {
          affected.add(part);
        }
      }
    }
    return affected;
  }

  /** Gives {@code holder} an undo marker for {@code node}, in place of an earlier one. */
  void insertUndoMarker(Node holder, long node, Extent extent) {
    for (Entry.UndoMarker marker : holder.<Entry.UndoMarker>getList(EntryKind.UNDO)) {
      if (marker.node() == node && extent.contains(marker.extent(), edit.sites)) {
        edit.removeEntry(holder.id, marker.id());
      }
    }
    edit.insertEntry(holder.id, new Entry.UndoMarker(edit.createId(), node, extent));
  }

  private long insertMarker(Node node, Entry.DeleteMarker marker) {
    edit.insertEntry(node.id, marker);
    copies.copyAll(node, marker.id());
    return marker.id();
  }

  /**
   * Removes the placements that neither an undo nor a rejected move will return to, with their skip
   * markers and the delete markers that they supersede. An entry beyond {@code extent} stays,
   * because another part has inherited it.
   */
  private void removeOutdatedEntries(Node node, Extent extent, long newParent) {
    LongSet parents = LongOpenHashSet.of(newParent);
    List<Entry.Placement> outdated = new ArrayList<>(1);
    Entry[] entries = node.getEffectiveEntries();
    List<Entry.Placement> otherSiteTargets = new ArrayList<>(1);
    for (int index = 0; entries[index].kind() != EntryKind.INITIAL; index++) {
      Entry.Placement placement = (Entry.Placement) entries[index];
      boolean isOrigin =
          parents.size() <= MAX_ORIGIN_COUNT
              && !Candidates.isSkipped(node, placement.id())
              && parents.add(edit.findOwner(placement.family(), placement.key()));
      boolean isCurrent =
          placement.id() == node.placement.id()
              || (placement.kind() == EntryKind.TARGET && !node.isSuperseded(placement.id()));
      // The undos of all this site's moves return to the latest ones of other sites, whose authors
      // may undo those concurrently.
      boolean isBase =
          !edit.isOwnSite(placement.id())
              && otherSiteTargets.stream()
                      .filter(
                          later ->
                              later.supersedes(placement.id())
                                  || placement.kind() != EntryKind.TARGET)
                      .count()
                  <= RECENT_PLACEMENT_COUNT;
      if (!edit.isOwnSite(placement.id())) {
        otherSiteTargets.add(placement);
      }
      if (index >= RECENT_PLACEMENT_COUNT
          && !isBase
          && !isOrigin
          && !isCurrent
          && !overridesUnseenDeletion(node, placement)
          && isRemovable(node, placement, extent)) {
        outdated.add(placement);
      }
    }
    for (Entry.Placement placement : outdated) {
      for (Entry entry : node.getEntries()) {
        if (entry.id() == placement.id()
            || (entry instanceof Entry.Skip skip && skip.placementId() == placement.id())
            || (entry instanceof Entry.DeleteMarker marker
                && placement.supersedes(marker.id())
                && isRemovable(node, marker, extent))) {
          copies.removeEntry(node, entry);
        }
      }
    }
  }

  /** Without {@code placement}, the undos of the later ones would let that deletion apply. */
  private static boolean overridesUnseenDeletion(Node node, Entry.Placement placement) {
    return node.<Entry.DeleteMarker>getEffectiveList(EntryKind.DELETE).stream()
        .anyMatch(marker -> !marker.covers(placement.id()) && !placement.supersedes(marker.id()));
  }

  private boolean isRemovable(Node node, Entry.Ranged entry, Extent extent) {
    return node.findEntry(entry.id()) >= 0 && extent.contains(entry.extent(), edit.sites);
  }

  private long[] listSeenIds(List<Node> holders) {
    LongList ids = new LongArrayList();
    for (Node node : holders) {
      Entry.Boundary end =
          node.hasDeleteMarker() ? copies.findEnd(node, EntryKind.TEXT_BOUNDARY) : null;
      if (end != null) { // A part of a joined node that this author has not seen is a conflict.
        ids.add(end.member());
      }
      Node family = edit.nodes.findFetchedNode(node.childFamily);
      List<Entry.Crossing> crossings =
          family == null ? List.of() : family.getList(EntryKind.CROSSING);
      for (Entry.Crossing crossing : crossings) {
        if (crossing.parent() != PackedIds.NONE) {
          ids.add(crossing.id());
        }
      }
      UndoneMoves.listRecords(node).forEach(undo -> ids.add(undo.id()));
      if (edit.baseVersion != null) {
        edit.baseVersion
            .listWithdrawnEntries(node, EntryKind.TARGET)
            .forEach(target -> ids.add(target.entryId()));
      }
      for (Entry entry : node.getEffectiveEntries()) {
        if (entry.kind() == EntryKind.TARGET
            || entry.kind() == EntryKind.DELETE
            || entry.kind() == EntryKind.UNDO
            || entry.kind() == EntryKind.KEEP) {
          ids.add(entry.id());
        }
      }
    }
    LongList ownSiteIds = LongArrayList.toList(ids.longStream().filter(edit::isOwnSite));
    ids.removeIf((long id) -> edit.isOwnSite(id) || !edit.hasSeen(id));
    for (long kept : keptTargets) {
      ids.removeIf(
          (long id) -> id >= kept && PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(kept));
    }
    LongList seen = new LongArrayList(PackedIds.createContext(ids));
    if (edit.baseVersion != null) {
      seen.addAll(edit.baseVersion.listGapBounds(ownSiteIds));
    }
    keptTargets
        .longStream()
        .filter(edit::isOwnSite)
        .forEach(kept -> seen.addAll(LongList.of(kept - 1, kept)));
    seen.removeIf((long id) -> PackedIds.getCounter(id) == 0);
    seen.sort(null);
    return seen.toLongArray();
  }
}
