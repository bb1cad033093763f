package keel.core.table;

import java.util.List;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.NodeViews;
import org.jspecify.annotations.Nullable;

/** Applies {@link EntryCopies} to the row of one stored entry, without reading its table. */
public final class RowCopies {
  /** Reaches the entry from a paragraph in a list in it. */
  public static final int MAX_DEPTH = 4;

  private final NodeSource nodes;
  private final NodeView entry;
  private final List<NodeView> entries;
  private final EntryCopies copies;

  private RowCopies(NodeSource nodes, Node copy) {
    this.nodes = nodes;
    Node row = nodes.getOwner(copy.placement);
    Node table = row;
    for (Node parent = nodes.getParent(row);
        parent != null && (table.id == row.id || TableSource.GROUP_TYPES.contains(table.type));
        parent = nodes.getParent(parent)) {
      table = parent;
    }
    entry = NodeViews.createView(nodes, copy);
    entries = listChildren(NodeViews.createView(nodes, row)).stream().map(this::readNode).toList();
    copies =
        new EntryCopies(this::readNode, this::listChildren, NodeViews.createView(nodes, table));
  }

  /** Returns whether {@code node} is a visible copy of a merged entry. Reads no other node. */
  public static boolean isVisibleCopy(Node node) {
    return node.state.isVisible() && isCopy(node);
  }

  public static boolean isCopy(Node node) {
    return node.hasKind(EntryKind.ATTRIBUTE)
        && TableSource.isEntry(node.type)
        && node.placement.family() != PackedIds.NONE
        && node.<Entry.Value>getList(EntryKind.ATTRIBUTE).stream()
            .anyMatch(value -> value.name().equals(EntryCopies.COPY_HASH));
  }

  /** Returns whether {@code node} is in a copy that the grid omits. */
  public static boolean isOmitted(NodeSource nodes, Node node) {
    Node ancestor = node;
    for (int depth = 0;
        depth < MAX_DEPTH && ancestor != null && ancestor.state.isVisible();
        depth++) {
      if (isVisibleCopy(ancestor)) {
        RowCopies row = new RowCopies(nodes, ancestor);
        return row.copies.listRedundantCopies(row.entries).contains(row.entry);
      }
      ancestor = nodes.getParent(ancestor);
    }
    return false;
  }

  /**
   * Returns a side for each of the differing copies of which {@code node} is the first. That of a
   * copy which the grid omits is an insert.
   */
  public static List<Conflict.Side> listConflictSides(NodeSource nodes, Node node) {
    if (!isVisibleCopy(node)) {
      return List.of();
    }
    RowCopies row = new RowCopies(nodes, node);
    List<NodeView> competing = row.copies.listCompetingCopies(row.entry, row.entries);
    List<NodeView> omitted = row.copies.listRedundantCopies(row.entries);
    return competing.indexOf(row.entry) != 0
        ? List.of()
        : competing.stream()
            .map(
                copy ->
                    new Conflict.Side(
                        omitted.contains(copy) ? Conflict.Action.INSERT : Conflict.Action.EDIT,
                        copy.id(),
                        null,
                        copy.id()))
            .toList();
  }

  /**
   * Returns a side for the shown copy {@code node} and one for its source, if it lacks a change
   * that no other conflict names.
   */
  public static List<Conflict.Side> listOutdatedCopySides(
      NodeSource nodes, Node node, Predicate<Node> hasLateEdit) {
    if (!isVisibleCopy(node)) {
      return List.of();
    }
    RowCopies row = new RowCopies(nodes, node);
    NodeView source = row.copies.findChangedSource(row.entry);
    if (source == null) {
      source = row.findChangedCopyAbove(nodes.getOwner(node.placement));
    }
    if (source == null
        || !row.copies.listCompetingCopies(row.entry, row.entries).isEmpty()
        || row.copies.listRedundantCopies(row.entries).contains(row.entry)
        || row.matchesInSubtree(source, hasLateEdit)) {
      return List.of();
    }
    return List.of(
        new Conflict.Side(Conflict.Action.EDIT, source.id(), null, source.id()),
        new Conflict.Side(Conflict.Action.SPLIT, row.entry.id(), null, row.entry.id()));
  }

  /**
   * Another deleter, who had inserted rows into the span, has copied the same source into the first
   * of those.
   */
  private @Nullable NodeView findChangedCopyAbove(Node row) {
    String insertedIn = SpanRows.INSERTED_IN + SpanIds.getSpanId(entry);
    for (Node above = ChildLists.findListedSibling(nodes, row, -1);
        above != null && NodeViews.getAttributes(above).containsKey(insertedIn);
        above = ChildLists.findListedSibling(nodes, above, -1)) {
      for (Id id : listChildren(NodeViews.createView(nodes, above))) {
        NodeView other = readNode(id);
        if (EntryCopies.getSourceId(other).equals(EntryCopies.getSourceId(entry))
            && !copies.hashContent(other).equals(copies.hashContent(entry))) {
          return other;
        }
      }
    }
    return null;
  }

  private boolean matchesInSubtree(NodeView root, Predicate<Node> test) {
    return test.test(nodes.getNode(nodes.sites.pack(root.id())))
        || listChildren(root).stream().anyMatch(child -> matchesInSubtree(readNode(child), test));
  }

  private NodeView readNode(Id id) {
    Node node = nodes.sites.findIndex(id.site()) < 0 ? null : nodes.findNode(nodes.sites.pack(id));
    if (node == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_NODE, "this peer has no node " + id);
    }
    return NodeViews.createView(nodes, node);
  }

  private List<Id> listChildren(NodeView parent) {
    return ChildLists.listRestorableChildren(nodes, nodes.getNode(nodes.sites.pack(parent.id())))
        .longStream()
        .mapToObj(nodes.sites::unpack)
        .toList();
  }
}
