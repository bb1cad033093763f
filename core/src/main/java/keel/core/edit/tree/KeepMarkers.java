package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.NodeState;
import keel.core.conflict.SeparatedInserts;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.SeenTree;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import keel.core.tree.Restorations;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Entry.KeepMarker keep markers}, which override concurrent weak deletions. */
public record KeepMarkers(EditContext edit) {
  /**
   * A node keeps the previous marker too, in case the latest one is undone, and that of the
   * insertion of its previous sibling.
   */
  private static final int MAX_COUNT = 2;

  /** One edit or undo step can give a node several new predecessors and children. */
  private static final int MAX_CONDITIONAL_COUNT = 6;

  private void keepNode(Node node, long owner, long joinCondition) {
    List<Entry.KeepMarker> markers = new ArrayList<>(node.getList(EntryKind.KEEP));
    // A marker for typed text does not give way to one for a new predecessor.
    markers.removeIf(marker -> (marker.owner() == node.id) != (owner == node.id));
    if (markers.stream()
        .anyMatch(marker -> marker.owner() == owner && edit.hasSpent(marker.id()))) {
      return;
    }
    int maxCount = owner == node.id ? MAX_COUNT : MAX_CONDITIONAL_COUNT;
    if (markers.size() >= maxCount && node.state.isVisible()) {
      Node previous = ChildLists.findListedSibling(edit.nodes, node, -1);
      markers.stream()
          .filter(marker -> previous != null && marker.owner() == previous.id)
          .findFirst()
          .or(
              () ->
                  markers.reversed().stream()
                      .filter(marker -> isOfSibling(marker, node))
                      .findFirst())
          .ifPresent(markers::remove);
      for (Node inserted : SeparatedInserts.findLeftBehind(edit.nodes, node)) {
        markers.removeIf(marker -> marker.owner() == inserted.id); // A conflict relies on it.
      }
    }
    for (Entry.DeleteMarker overridden : node.listOverriddenMarkers()) {
      markers.stream()
          .filter(marker -> marker.overridesMarker(overridden, node.id))
          .findFirst()
          .ifPresent(markers::remove);
    }
    for (Entry marker : markers.subList(0, Math.max(0, markers.size() + 1 - maxCount))) {
      edit.removeEntry(node.id, marker.id());
    }
    edit.insertEntry(node.id, new Entry.KeepMarker(edit.createId(), owner, joinCondition));
  }

  private boolean isOfSibling(Entry.KeepMarker marker, Node node) {
    Node owner = edit.nodes.findVisibleNode(marker.owner());
    return owner != null
        && owner.id != node.id
        && owner.placement.family() == node.placement.family();
  }

  /**
   * Returns whether {@code node} is empty, or its only marker is that of {@link #isRevivedByOther
   * another site's revival}, and if so adds the inverse of {@link #setKept}. That must precede the
   * inverse of the typing, so that the node is empty again when it is applied.
   */
  public boolean prepareChange(Node node, boolean isKept) {
    boolean changesMarker =
        NodeText.of(edit.nodes, node).getCharacters().isEmpty()
            || (isRevivedByOther(node)
                && (!isKept || listTextMarkers(node).noneMatch(each -> edit.isOwnSite(each.id()))));
    // A marker that replaces a pruned one stays, as later undos can bring back that one's text.
    boolean prunesMarker = isKept && listTextMarkers(node).count() >= MAX_COUNT;
    if (changesMarker && !prunesMarker) {
      edit.inverses.add(
          new Inverse.RevertEntry(node.id, new Entry.KeepMarker(node.id, node.id), isKept));
    }
    return changesMarker;
  }

  /**
   * Returns whether another site has restored {@code node} and typed its first text. The undo of
   * that would delete it as empty, so this site's text needs a marker of its own.
   */
  public boolean isRevivedByOther(Node node) {
    return node.hasKind(EntryKind.KEEP)
        && listTextMarkers(node)
            .filter(marker -> !edit.isOwnSite(marker.id()))
            .anyMatch(
                marker ->
                    listWithWrappers(node).stream()
                        .flatMap(block -> Restorations.listRecords(block).stream())
                        .anyMatch(
                            record ->
                                PackedIds.getSiteIndex(record.id())
                                        == PackedIds.getSiteIndex(marker.id())
                                    && record.id() < marker.id()));
  }

  private static Stream<Entry.KeepMarker> listTextMarkers(Node node) {
    return node.<Entry.KeepMarker>getList(EntryKind.KEEP).stream()
        .filter(marker -> marker.owner() == node.id);
  }

  /**
   * Returns {@code node}, or a node that wraps only it, if that was deleted as empty and still is.
   * Its first text restores it, as that text would have overridden a concurrent deletion.
   */
  public Optional<Node> findDeletedEmptyBlock(Node node) {
    if (node.state != NodeState.DELETED || Joins.isJoined(edit.nodes, node)) {
      return Optional.empty();
    }
    for (Node block = node; block.state == NodeState.DELETED; ) {
      Node parent = edit.nodes.getOwner(block.placement);
      if (parent.state == NodeState.LIVE) {
        List<Entry.DeleteMarker> markers = block.getDeleteMarkers();
        boolean isWeak =
            !markers.isEmpty() && markers.stream().allMatch(Entry.DeleteMarker::isWeak);
        return Optional.of(block).filter(_ -> isWeak && isEmpty(node));
      }
      block = parent;
    }
    return Optional.empty();
  }

  /** Keeps a node that gets its first text, and the nodes that only wrap it, or releases them. */
  public void setKept(Node node, boolean isKept) {
    for (Node kept : listWithWrappers(node)) {
      if (isKept) {
        keepNode(kept, node.id, PackedIds.NONE);
      } else if (kept.listOverriddenMarkers().isEmpty()) { // Markers of earlier typing stay.
        kept.<Entry.KeepMarker>getList(EntryKind.KEEP).stream()
            .filter(marker -> marker.owner() == node.id && edit.isByUndoingAuthor(marker.id()))
            .mapToLong(Entry::id)
            .max()
            .ifPresent(id -> edit.removeEntry(kept.id, id));
      }
    }
  }

  /** Keeps the text of {@code node} from being joined to a predecessor that it no longer has. */
  void keepText(@Nullable Node node, long owner) {
    if (node != null) {
      keepText(node, owner, node.id);
    }
  }

  /** As above, but only against a joiner who saw the node {@code seenNode}. */
  void keepText(@Nullable Node node, long owner, long seenNode) {
    if (node != null
        && edit.getSeenTree().isLive(node)
        && !NodeText.of(edit.nodes, node).getCharacters().isEmpty()) {
      keepNode(node, owner, seenNode);
    }
  }

  /**
   * Also marks a next sibling whose text is in its children: a concurrent move of it may be a
   * conflict.
   */
  void keepSuccessor(Node inserted) {
    Node sibling = findNextSibling(inserted);
    if (sibling != null
        && edit.getSeenTree().isLive(sibling)
        && (!isEmpty(sibling) || hasPicture(sibling))) {
      keepNode(sibling, inserted.id, sibling.id);
    } else {
      keepText(findSuccessor(inserted), inserted.id);
    }
  }

  /** Records that this author takes {@code node} away from the known inserts before it. */
  void unlinkPrecedingInserts(Node node) {
    for (Entry.KeepMarker keep : node.<Entry.KeepMarker>getList(EntryKind.KEEP)) {
      Node inserted = edit.nodes.findVisibleNode(keep.owner());
      if (inserted != null && SeparatedInserts.wasInsertedBefore(inserted, node.placement)) {
        edit.removeEntries(inserted, EntryKind.NEXT_SIBLING);
      }
    }
  }

  /** A concurrent join of the new parent of {@code child} would not take {@code child} along. */
  void keepParent(Node child) {
    Node parent = edit.nodes.getOwner(child.placement);
    if (parent.placement.family() != PackedIds.NONE
        && parent.getList(EntryKind.KEEP).stream().noneMatch(keep -> edit.hasSpent(keep.id()))) {
      keepText(parent, child.placement.id());
    }
  }

  /** If the two were once in the other order, an opposite join would hide both texts. */
  void keepJoinTarget(Node target, Node joined, long markerId) {
    if (Placements.wasBefore(edit.nodes, joined, target)
        || Placements.wasAfter(edit.nodes, target, joined)) {
      keepNode(target, markerId, joined.id);
    }
  }

  /** Removes the markers of {@code owner}, unless this author has seen them override a deletion. */
  void releaseNode(@Nullable Node node, long owner) {
    if (node == null || !node.listOverriddenMarkers().isEmpty()) {
      return;
    }
    for (Entry.KeepMarker marker : node.<Entry.KeepMarker>getList(EntryKind.KEEP)) {
      if (marker.owner() == owner) {
        edit.removeEntry(node.id, marker.id());
      }
    }
  }

  /** Returns the node directly after {@code node}, if both are visible. */
  @Nullable Node findNextSibling(Node node) {
    if (edit.baseVersion == null) {
      return node.state.isVisible() ? ChildLists.findListedSibling(edit.nodes, node, 1) : null;
    }
    SeenTree.Gap gap =
        edit.getSeenTree().isVisible(node) ? edit.getSeenTree().findGapAround(node) : null;
    return gap == null ? null : gap.next();
  }

  /** Returns the node that follows the subtree of the visible {@code node} in document order. */
  @Nullable Node findSuccessor(Node node) {
    // With the moves of this edit, the placements that its author saw can form a cycle.
    LongSet visitedIds = new LongOpenHashSet();
    for (Node ancestor = node;
        visitedIds.add(ancestor.id)
            && edit.getSeenTree().isVisible(ancestor)
            && ancestor.placement.family() != PackedIds.NONE;
        ancestor = edit.nodes.getOwner(edit.getSeenTree().getPlacement(ancestor))) {
      Node sibling = findNextSibling(ancestor);
      if (sibling != null) {
        return sibling;
      }
    }
    return null;
  }

  /** Removes this edit's markers from a node that it joins: they would override an equal join. */
  void removeNewMarkers(Node node) {
    for (Entry marker : node.getList(EntryKind.KEEP)) {
      if (edit.hasSpent(marker.id())) {
        edit.removeEntry(node.id, marker.id());
      }
    }
  }

  /** Returns whether {@code root} is an empty paragraph or cell, or wraps nothing but one. */
  boolean isEmpty(Node root) {
    Node node = root;
    while (node.getChildCount() <= 1
        && !NodeViews.hasOwnContent(edit.nodes, node)
        && !edit.getSeenTree().hasUnseenPart(node)) {
      if (node.getChildCount() == 0) {
        return true;
      }
      node = edit.nodes.getNode(node.getChild(0));
    }
    return false;
  }

  /** {@code root} has at most one child on each level. */
  private boolean hasPicture(Node root) {
    Node leaf = root;
    while (leaf.getChildCount() > 0) {
      leaf = edit.nodes.getNode(leaf.getChild(0));
    }
    return NodeViews.getAttributes(leaf).containsKey(Blob.ATTRIBUTE);
  }

  private List<Node> listWithWrappers(Node innermost) {
    List<Node> path = new ArrayList<>();
    Node node = innermost;
    while (node != null
        && node.state == NodeState.LIVE
        && node.getChildCount() <= 1
        && NodeViews.getLabel(node).isEmpty()) {
      Node parent = edit.nodes.getParent(node);
      if (parent != null) {
        path.add(node);
      }
      node = parent;
    }
    return path;
  }
}
