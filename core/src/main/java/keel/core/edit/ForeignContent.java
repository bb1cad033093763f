package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;
import keel.core.tree.NodeText;

/**
 * Finds what other devices have added to a node, which the undo of its creation or restoration must
 * not delete.
 *
 * @param deleteMarkers earlier deletions of the node; what one of them saw does not count
 */
record ForeignContent(EditContext edit, List<Entry.DeleteMarker> deleteMarkers) {
  /**
   * Includes the nodes that others have inserted or moved below {@code root}. Without delete
   * markers, it also includes what this device has moved or joined into the subtree. With them it
   * cannot: a redo repeats a move or join under an id that no marker has seen.
   */
  boolean isInSubtree(Node root) {
    NodeSource nodes = edit.nodes.createUncachedSource();
    LongSet subtreeFamilies = LongOpenHashSet.of(root.childFamily);
    LongSet initialFamilies = new LongOpenHashSet();
    addJoinedFamilies(root, initialFamilies);
    LongArrayList ids = new LongArrayList();
    ChildLists.pushChildren(root, ids);
    while (!ids.isEmpty()) {
      Node node = nodes.getNode(ids.popLong());
      if (isForeign(node.id) || isForeign(node.placement.id()) || isInNode(node)) {
        return true;
      }
      subtreeFamilies.add(node.childFamily);
      initialFamilies.add(node.getInitialPlacement().family());
      addJoinedFamilies(node, initialFamilies);
      ChildLists.pushChildren(node, ids);
    }
    return isInNode(root)
        || (deleteMarkers.isEmpty() && !subtreeFamilies.containsAll(initialFamilies));
  }

  /**
   * Adds the child families in which the nodes of other texts that {@code host} shows were created.
   */
  private void addJoinedFamilies(Node host, LongSet families) {
    for (NodeText.Segment segment : NodeText.of(edit.nodes, host).segments()) {
      if (segment.member().textFamily != host.textFamily) {
        families.add(segment.member().getInitialPlacement().family());
      }
    }
  }

  /** Returns whether others have written a label of {@code node}, or typed or joined its text. */
  boolean isInNode(Node node) {
    if (hasForeignEntry(node, EntryKind.LABEL)) {
      return true;
    }
    for (NodeText.Segment segment : NodeText.of(edit.nodes, node).segments()) {
      if (segment.member().id != node.id && hasForeignEntry(segment.member(), EntryKind.DELETE)) {
        return true;
      }
      for (Run run : segment.slice().getText().getRuns()) {
        if (isForeign(run, segment.member())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Initial text has the author of its family, and is seen with the {@code member} that has it. */
  private boolean isForeign(Run run, Node member) {
    LongArrayList ids = new LongArrayList();
    run.forEachId(ids::add);
    if (run.getSiteIndex() == SiteTable.INITIAL_SITE && !wasDeleted(member.id)) {
      ids.add(member.textFamily);
    }
    return ids.longStream().anyMatch(this::isForeign);
  }

  private boolean isForeign(long id) {
    return !edit.keys.isOwn(id) && !wasDeleted(id);
  }

  private boolean wasDeleted(long id) {
    return deleteMarkers.stream().anyMatch(marker -> marker.covers(id));
  }

  private boolean hasForeignEntry(Node node, EntryKind kind) {
    return node.getList(kind).stream().anyMatch(entry -> isForeign(entry.id()));
  }
}
