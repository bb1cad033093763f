package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.Predicate;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.KeyFactory;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;

/**
 * Finds what other authors have added to a node, which the undo of its creation or restoration must
 * not delete.
 *
 * @param priorContext covers what the node had before it was restored; empty for a new node
 */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared.
record ForeignContent(EditContext edit, long[] priorContext) {
  /**
   * Includes the nodes that others have inserted or moved below {@code root}. It also includes what
   * this author has moved into the subtree, and for a new node what they have joined into it.
   */
  public boolean isInSubtree(Node root) {
    return isInSubtree(root, this::isInNode);
  }

  /** As {@link #isInSubtree(Node)}, or others have moved, split, shortened or formatted it. */
  boolean isInInsertedSubtree(Node root) {
    return (isForeign(root.placement.id())
            && !root.placement.hasSamePosition(root.getInitialPlacement()))
        || isInSubtree(root, node -> isInNode(node) || isRevised(node));
  }

  /** Returns whether others have moved {@code root} without {@code marker} having seen that. */
  boolean hasMoved(Node root, Entry.DeleteMarker marker) {
    return root.<Entry.Placement>getEffectiveList(EntryKind.TARGET).stream()
        .anyMatch(target -> isForeign(target.id()) && !marker.covers(target.id()));
  }

  private boolean isRevised(Node node) {
    return Arrays.stream(node.getEntries())
        .anyMatch(
            entry ->
                switch (entry) {
                  case Entry.Boundary boundary ->
                      isForeign(boundary.member())
                          && edit.nodes.findVisibleNode(boundary.member()) != null;
                  case Entry.Tombstone tombstone ->
                      isForeign(tombstone.id()) && isOwnTextMissing(node, tombstone);
                  case Entry.Markup markup -> isForeign(markup.id());
                  default -> false;
                });
  }

  private boolean isOwnTextMissing(Node family, Entry.Tombstone tombstone) {
    Run run = tombstone.toRun();
    return run.length() > 0
        && !isForeign(run, family)
        && family.text.getRankAfter(run.getKey(run.length() - 1), edit.sites)
                - family.text.getRank(run.key(), edit.sites)
            < run.length();
  }

  private boolean isInSubtree(Node root, Predicate<Node> isChanged) {
    return edit.nodes.queryFrozen(() -> searchSubtree(root, isChanged));
  }

  private boolean searchSubtree(Node root, Predicate<Node> isChanged) {
    NodeSource nodes = edit.nodes.createUncachedSource();
    LongSet subtreeFamilies = LongOpenHashSet.of(root.childFamily);
    LongSet initialFamilies = new LongOpenHashSet();
    addJoinedFamilies(root, initialFamilies);
    LongArrayList ids = new LongArrayList();
    ChildLists.pushChildren(root, ids);
    while (!ids.isEmpty()) {
      Node node = nodes.getNode(ids.popLong());
      if (isForeign(node.id) || isForeign(node.placement.id()) || isChanged.test(node)) {
        return true;
      }
      subtreeFamilies.add(node.childFamily);
      if (priorContext.length == 0 || hasNewKey(node)) {
        initialFamilies.add(node.getInitialPlacement().family());
      }
      addJoinedFamilies(node, initialFamilies);
      ChildLists.pushChildren(node, ids);
    }
    return isChanged.test(root) || !subtreeFamilies.containsAll(initialFamilies);
  }

  /** A redo repeats a move under a new id, but with its key. */
  private boolean hasNewKey(Node node) {
    long keyId = KeyFactory.getId(node.placement.key());
    return PackedIds.getSiteIndex(keyId) != SiteTable.INITIAL_SITE
        && !wasDeleted(keyId)
        && !wasDeleted(node.placement.id());
  }

  /**
   * Adds the child families in which the nodes of other texts that {@code host} shows were created.
   */
  private void addJoinedFamilies(Node host, LongSet families) {
    for (NodeText.Segment segment : NodeText.of(edit.nodes, host).segments()) {
      if (priorContext.length == 0 && segment.member().textFamily != host.textFamily) {
        families.add(segment.member().getInitialPlacement().family());
      }
    }
  }

  /** Returns whether others have written a value of {@code node}, or typed or joined its text. */
  boolean isInNode(Node node) {
    if (isInValues(node)) {
      return true;
    }
    for (NodeText.Segment segment : NodeText.of(edit.nodes, node).segments()) {
      if (segment.member().id != node.id
          && segment.member().getDeleteMarkers().stream()
              .anyMatch(marker -> isForeign(marker.id()))) {
        return true;
      }
      for (Run run : segment.slice().getText().getRuns()) {
        if (isForeign(run, segment.member())) {
          return true;
        }
      }
    }
    return priorContext.length == 0
        && TextConflicts.findOpen(edit.nodes, node).stream()
            .flatMap(conflict -> conflict.versions().stream())
            .anyMatch(side -> isForeign(side.author()));
  }

  /** Initial text has the author of its family, and is seen with the {@code member} that has it. */
  private boolean isForeign(Run run, Node member) {
    boolean isInitial = run.getSiteIndex() == SiteTable.INITIAL_SITE;
    if (priorContext.length == 0) { // Whoever restores erased characters has not written them.
      return isForeign(isInitial ? member.textFamily : run.getNewestId());
    }
    LongArrayList ids = new LongArrayList();
    run.forEachId(ids::add);
    // An undo on this device has restored such a copy, and a restart has forgotten its author.
    ids.removeIf((long id) -> id != run.getNewestId() && edit.keys.isOwn(id));
    if (isInitial && !wasDeleted(member.id)) {
      ids.add(member.textFamily);
    }
    return ids.longStream().anyMatch(this::isForeign);
  }

  private boolean isForeign(long id) {
    return !edit.isByUndoingAuthor(id) && !wasDeleted(id);
  }

  private boolean wasDeleted(long id) {
    return PackedIds.isCovered(id, priorContext);
  }

  /**
   * Returns whether others have written the label of {@code node}, or an attribute with content.
   */
  boolean isInValues(Node node) {
    return Arrays.stream(node.getEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Value value
                    && !value.isInitial()
                    && !value.isLayout()
                    && !wasDeleted(value.id())
                    && isForeign(value.origin()));
  }
}
