package keel.core.edit.context;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Writes a copy of each boundary that an entry relies on, so that a concurrent undo of the split
 * leaves the boundary. The entry owns its copies, and they are removed with it.
 */
public record BoundaryCopies(EditContext edit) {
  /** Returns where the children and the text of {@code node} end now. */
  public Extent getExtent(Node node) {
    return createExtent(
        findEnd(node, EntryKind.CHILD_BOUNDARY), findEnd(node, EntryKind.TEXT_BOUNDARY));
  }

  /** As {@link #getExtent}, with the parts whose splits the author has not seen. */
  public Extent getSeenExtent(Node node) {
    return createExtent(
        findSeenEnd(node, EntryKind.CHILD_BOUNDARY), findSeenEnd(node, EntryKind.TEXT_BOUNDARY));
  }

  private static Extent createExtent(
      Entry.@Nullable Boundary childEnd, Entry.@Nullable Boundary textEnd) {
    return new Extent(
        childEnd == null ? null : childEnd.key(), textEnd == null ? null : textEnd.key());
  }

  /** Copies the boundaries on all sides of {@code node}. */
  public void copyAll(Node node, long owner) {
    copyStart(node, owner);
    Boundaries.KINDS.forEach(kind -> copyEnd(node, kind, owner));
    listChildBoundaryKeys(node).forEach(key -> copyAnchors(node.childFamily, key, owner));
    Node last = findLastTextMember(node);
    if (last.id != node.id) {
      copyEnd(last, EntryKind.TEXT_BOUNDARY, owner);
    }
  }

  /** A section's boundary between the parts of a child relies on the boundary of those. */
  private List<int[]> listChildBoundaryKeys(Node node) {
    KeyRange range =
        KeyRange.ofMember(edit.nodes.getNode(node.childFamily), EntryKind.CHILD_BOUNDARY, node.id);
    return Stream.of(range.lower(), range.upper())
        .filter(key -> key != null && !PartKeys.listAnchors(key).isEmpty())
        .toList();
  }

  /** Copies the boundary at which {@code node} was split off, if any. */
  public void copyStart(Node node, long owner) {
    if (node.isPart()) {
      Node family = edit.nodes.getNode(node.getFamily(node.getSplitKind()));
      insertCopy(family.id, family.getBoundaries(node.getSplitKind()).findStart(node.id), owner);
    }
  }

  public void copyEnd(Node node, EntryKind kind, long owner) {
    insertCopy(node.getFamily(kind), findSeenEnd(node, kind), owner);
  }

  /** Gives {@code heir} a copy of each end of {@code part} of which {@code owner} has one. */
  public void passEnds(Node part, long owner, long heir) {
    for (EntryKind kind : Boundaries.KINDS) {
      Node last = kind == EntryKind.TEXT_BOUNDARY ? findLastTextMember(part) : part;
      Entry.Boundary end = findEnd(last, kind);
      if (end != null
          && listCopies(last.getFamily(kind), kind, owner).stream()
              .anyMatch(copy -> copy.member() == end.member())) {
        insertCopy(last.getFamily(kind), end, heir);
      }
    }
  }

  /**
   * Call it before {@code node} gets text, which the undo of a section's split could not pass on.
   */
  public void renewForText(Node node) {
    if (node.isPart() && node.getSplitKind() == EntryKind.CHILD_BOUNDARY) {
      List<Entry.Boundary> earlier =
          listCopies(node.childFamily, EntryKind.CHILD_BOUNDARY, node.id);
      copyStart(node, node.id);
      earlier.forEach(copy -> edit.removeEntry(node.childFamily, copy.id()));
    }
  }

  /** Copies the boundaries that the position {@code key} in {@code family} relies on. */
  public void copyAnchors(long family, int[] key, long owner) {
    listAnchors(family, key).forEach(part -> copyStart(part, owner));
  }

  /** As {@link #copyAnchors}, for the boundaries of which {@code owner} has no copy. */
  public void copyMissingAnchors(long family, int[] key, long owner) {
    for (Node part : listAnchors(family, key)) {
      if (listCopies(part.getFamily(part.getSplitKind()), part.getSplitKind(), owner).stream()
          .noneMatch(copy -> copy.member() == part.id)) {
        copyStart(part, owner);
      }
    }
  }

  /** Reverts {@link #copyAnchors}. */
  public void removeAnchorCopies(long family, int[] key, long owner) {
    listAnchors(family, key).forEach(part -> removeCopies(part, owner));
  }

  /**
   * Removes the copies of {@code owner} from the families of {@code node}. The last entry of a
   * boundary is replaced instead: this author has seen the split in effect.
   */
  public void removeCopies(Node node, long owner) {
    for (EntryKind kind : Boundaries.KINDS) {
      long family = node.getFamily(kind);
      for (Entry.Boundary copy : listCopies(family, kind, owner)) {
        if (edit.nodes.getNode(family).<Entry.Boundary>getList(kind).stream()
            .noneMatch(other -> other.member() == copy.member() && other.id() != copy.id())) {
          insertCopy(family, copy, owner == copy.member() ? owner : edit.createId());
        }
        edit.removeEntry(family, copy.id());
      }
    }
  }

  /** Removes {@code entry} from {@code node}, with its copies. */
  public void removeEntry(Node node, Entry entry) {
    edit.removeEntry(node.id, entry.id());
    removeCopies(node, entry.id());
    if (Joins.hasJoinInFamily(edit.nodes, node)) {
      removeCopies(findLastTextMember(node), entry.id());
    }
    removeChildAnchorCopies(node, entry.id());
    if (entry instanceof Entry.Placement placement) {
      removeAnchorCopies(placement.family(), placement.key(), entry.id());
    }
  }

  /** Finds only the copies in children of a visible {@code node}, or of its visible neighbour. */
  public void removeChildAnchorCopies(Node node, long owner) {
    listChildBoundaryKeys(node).forEach(key -> removeAnchorCopies(node.childFamily, key, owner));
  }

  /**
   * Returns whether a value of {@code part} has been written since it was last split off, or
   * restored by another site.
   */
  public boolean hasValueCopy(Node part) {
    EntryKind kind = part.getSplitKind();
    return Arrays.stream(part.getEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Value value
                    && (PackedIds.getSiteIndex(value.origin()) != PackedIds.getSiteIndex(value.id())
                        || !listCopies(part.getFamily(kind), kind, entry.id()).isEmpty()));
  }

  private List<Entry.Boundary> listCopies(long family, EntryKind kind, long owner) {
    List<Entry.Boundary> entries = edit.nodes.getNode(family).getList(kind);
    return entries.isEmpty()
        ? entries
        : entries.stream().filter(entry -> entry.owner() == owner).toList();
  }

  /** A part that has left its key has an entry that relies on its boundary, and is not needed. */
  private List<Node> listAnchors(long familyId, int[] key) {
    List<Node> parts = listSurroundingTextParts(familyId);
    for (int[] partKey : PartKeys.listAnchors(key)) {
      Node parent = findVisibleOwner(familyId, partKey);
      int index =
          parent == null ? 0 : ChildLists.getRank(edit.nodes, parent, partKey, PackedIds.NONE);
      if (parent != null
          && index < parent.getChildCount()
          && Arrays.equals(ChildLists.getChildKey(edit.nodes, parent, index), partKey)) {
        parts.add(edit.nodes.getNode(parent.getChild(index)));
      }
    }
    return parts;
  }

  /** The children of a node lie between its text and that of the next part. */
  private List<Node> listSurroundingTextParts(long parentId) {
    List<Node> parts = new ArrayList<>(0);
    Node parent = edit.nodes.findFetchedNode(parentId);
    if (parent == null || edit.nodes.findFetchedNode(parent.textFamily) == null) {
      return parts;
    }
    if (parent.isPart()) {
      parts.add(parent);
    }
    Entry.Boundary end = findEnd(findLastTextMember(parent), EntryKind.TEXT_BOUNDARY);
    Node next = end == null ? null : edit.nodes.findVisibleNode(end.member());
    if (next != null) {
      parts.add(next);
    }
    return parts;
  }

  private Node findLastTextMember(Node node) {
    return Joins.hasJoinInFamily(edit.nodes, node)
        ? NodeText.of(edit.nodes, node).listMembers().getLast()
        : node;
  }

  private @Nullable Node findVisibleOwner(long family, int[] key) {
    return edit.nodes.findVisibleNode(edit.findOwner(family, key));
  }

  public Entry.@Nullable Boundary findEnd(Node node, EntryKind kind) {
    Node family = edit.nodes.getNode(node.getFamily(kind));
    return family.hasKind(kind) ? family.getBoundaries(kind).findEnd(node.id) : null;
  }

  private Entry.@Nullable Boundary findSeenEnd(Node node, EntryKind kind) {
    Entry.Boundary end = findEnd(node, kind);
    while (end != null && !edit.getSeenTree().hasSeenSplit(end.member())) {
      end = findEnd(edit.nodes.getNode(end.member()), kind);
    }
    return end;
  }

  private void insertCopy(long family, Entry.@Nullable Boundary boundary, long owner) {
    if (boundary != null && !boundary.isPermanent()) {
      edit.insertEntry(
          family,
          new Entry.Boundary(
              edit.createId(), boundary.kind(), boundary.key(), boundary.member(), owner));
    }
  }
}
