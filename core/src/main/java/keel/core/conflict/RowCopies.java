package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.table.EntryCopies;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.tree.ChildLists;
import org.jspecify.annotations.Nullable;

/** Applies {@link EntryCopies} to the row of one stored entry, without reading its table. */
public final class RowCopies {
  /** Reaches the entry from a paragraph in a list in it. */
  public static final int MAX_DEPTH = 4;

  private final NodeSource nodes;
  private final Node node;
  private final StoredTable table;
  private final NodeView entry;
  private final List<NodeView> entries;
  private final EntryCopies copies;

  RowCopies(NodeSource nodes, Node node) {
    this.nodes = nodes;
    this.node = node;
    table = new StoredTable(nodes, node);
    entry = NodeViews.createView(nodes, node);
    copies = new EntryCopies(table, NodeViews.createView(nodes, table.table));
    entries = readEntries(table.row);
  }

  private boolean isOmitted() {
    return copies.listRedundantCopies(entries).contains(entry)
        || copies.isCoveredFromAbove(
            entry, NodeViews.createView(nodes, table.row), streamRowsAbove());
  }

  private Stream<NodeView> streamRowsAbove() {
    return Stream.iterate(
            table.row, Objects::nonNull, row -> ChildLists.findListedSibling(nodes, row, -1))
        .skip(1)
        .map(row -> NodeViews.createView(nodes, row));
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
        return new RowCopies(nodes, ancestor).isOmitted();
      }
      ancestor = nodes.getParent(ancestor);
    }
    return false;
  }

  /** Returns the sides of the first conflict that the copy has. */
  List<Conflict.Side> findConflictSides(Predicate<Node> hasLateEdit) {
    return Stream.<Supplier<List<Conflict.Side>>>of(
            this::listCompetingCopySides,
            () -> listOutdatedCopySides(hasLateEdit),
            this::listUncoveredRowSides,
            this::listRetainedColumnSides)
        .map(Supplier::get)
        .filter(sides -> !sides.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns a side for the shown copy, and one for the deletion of the column that it retains. */
  private List<Conflict.Side> listRetainedColumnSides() {
    if (!copies.isInDeletedColumn(entry)
        || (entry.text().isEmpty() && table.getChildren(entry.id()).isEmpty())
        || isOmitted()) {
      return List.of();
    }
    String name = TableAttributes.DELETED + entry.attributes().get(TableAttributes.COLUMN);
    Entry.Value deletion =
        table.table.getValues(EntryKind.ATTRIBUTE).stream()
            .filter(value -> value.name().equals(name))
            .findFirst()
            .orElseThrow();
    return List.of(
        new Conflict.Side(Conflict.Action.INSERT, entry.id(), null, entry.id()),
        new Conflict.Side(
            Conflict.Action.DELETE, nodes.sites.unpack(deletion.origin()), null, null));
  }

  /**
   * Returns a side for each of the differing copies of which {@code node} is the first. That of a
   * copy which the grid omits is an insert.
   */
  private List<Conflict.Side> listCompetingCopySides() {
    List<NodeView> competing = copies.listCompetingCopies(entry, entries);
    List<NodeView> omitted = copies.listRedundantCopies(entries);
    return competing.indexOf(entry) != 0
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
  private List<Conflict.Side> listOutdatedCopySides(Predicate<Node> hasLateEdit) {
    NodeView source = copies.findChangedSource(entry);
    if (source == null) {
      source = findChangedCopyAbove();
    }
    if (source == null && isAtMovedRow(nodes, node)) {
      source = findChangedSiblingCopy();
    }
    if (source == null
        || !copies.listCompetingCopies(entry, entries).isEmpty()
        || isOmitted()
        || matchesInSubtree(source, hasLateEdit)) {
      return List.of();
    }
    return List.of(
        new Conflict.Side(Conflict.Action.EDIT, source.id(), null, source.id()),
        new Conflict.Side(Conflict.Action.SPLIT, entry.id(), null, entry.id()));
  }

  /**
   * Another deleter, who had inserted rows into the span, has copied the same source into the first
   * of those.
   */
  private @Nullable NodeView findChangedCopyAbove() {
    String insertedIn = SpanRows.INSERTED_IN + SpanIds.getSpanId(entry);
    return streamRowsAbove()
        .takeWhile(above -> above.attributes().containsKey(insertedIn))
        .flatMap(above -> copies.readChildren(above).stream())
        .filter(
            other ->
                EntryCopies.getSourceId(other).equals(EntryCopies.getSourceId(entry))
                    && !copies.hashContent(other).equals(copies.hashContent(entry)))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code node} is a visible copy that has changed, or whose source has. */
  public static boolean isChangedCopy(NodeSource nodes, Node node) {
    if (!isVisibleCopy(node)) {
      return false;
    }
    RowCopies row = new RowCopies(nodes, node);
    return !row.copies
            .hashContent(row.entry)
            .equals(row.entry.attributes().get(EntryCopies.COPY_HASH))
        || row.hasChangedVisibleSource();
  }

  /** Returns whether {@code node} is a visible copy whose source is not visible. */
  public static boolean isCopyWithoutSource(NodeSource nodes, Node node) {
    return isVisibleCopy(node) && new RowCopies(nodes, node).findVisibleSource() == null;
  }

  private @Nullable Node findVisibleSource() {
    Id id = Id.parse(EntryCopies.getSourceId(entry));
    return id == null || nodes.sites.findIndex(id.site()) < 0
        ? null
        : nodes.findVisibleNode(nodes.sites.pack(id));
  }

  private boolean hasChangedVisibleSource() {
    Node source = findVisibleSource();
    return source != null
        && !copies
            .hashContent(NodeViews.createView(nodes, source))
            .equals(copies.hashContent(entry));
  }

  /**
   * Returns a side for the shown copy {@code node} and one for a row that lacks its value: one
   * author copied the entry for the remaining rows into a row that another moved to another group.
   * {@link UncoveredSlots} reads only one group.
   */
  private List<Conflict.Side> listUncoveredRowSides() {
    if (!isAtMovedRow(nodes, node)) {
      return List.of();
    }
    if (entries.stream().filter(this::hasSameSpan).count() < 2
        || copies.listRedundantCopies(entries).contains(entry)) {
      return List.of();
    }
    Id uncovered = findUncoveredRow();
    return uncovered == null
            || Objects.equals(
                table.getNode(uncovered).parent(), NodeViews.createView(nodes, table.row).parent())
        ? List.of()
        : List.of(
            new Conflict.Side(Conflict.Action.EDIT, entry.id(), null, entry.id()),
            new Conflict.Side(Conflict.Action.MOVE, uncovered, null, uncovered));
  }

  /** A move puts its copies into the moved row, or into the row after that. */
  static boolean isAtMovedRow(NodeSource nodes, Node copy) {
    Node row = nodes.getOwner(copy.placement);
    return hasAttribute(row, SpanRows.MOVED::equals)
        || (nodes.getParent(row) != null
            && hasAttribute(ChildLists.findListedSibling(nodes, row, -1), SpanRows.MOVED::equals));
  }

  static boolean hasAttribute(@Nullable Node node, Predicate<String> isName) {
    if (node != null) {
      for (Entry stored : node.getEntries()) {
        if (stored instanceof Entry.Value value && isName.test(value.name())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns a copy of the span with neither the initial nor the current content of the entry. */
  private @Nullable NodeView findChangedSiblingCopy() {
    String currentHash = copies.hashContent(entry);
    for (Node row : listSpanRows()) {
      for (NodeView other : readEntries(row)) {
        if (EntryCopies.isCopy(other) && hasSameSpan(other)) {
          String hash = copies.hashContent(other);
          if (!hash.equals(currentHash)
              && !hash.equals(entry.attributes().get(EntryCopies.COPY_HASH))) {
            return other;
          }
        }
      }
    }
    return null;
  }

  /** Returns a row that starts a run of the span's rows, and has no entry in the span's column. */
  private @Nullable Id findUncoveredRow() {
    String column = entry.attributes().getOrDefault(TableAttributes.COLUMN, "");
    long previousId = PackedIds.NONE;
    for (Node row : listSpanRows()) {
      NodeView view = NodeViews.createView(nodes, row);
      Node above = ChildLists.findListedSibling(nodes, row, -1);
      if ((above == null || above.id != previousId)
          && readEntries(row).stream()
              .noneMatch(
                  other ->
                      hasSameSpan(other)
                          || column.equals(other.attributes().get(TableAttributes.COLUMN)))
          && (above == null || readEntries(above).stream().noneMatch(this::hasSameSpan))) {
        return view.id();
      }
      previousId = row.id;
    }
    return null;
  }

  private boolean hasSameSpan(NodeView other) {
    return SpanIds.getSpanId(other).equals(SpanIds.getSpanId(entry));
  }

  /** Returns the visible rows that name the span, in the groups of the entry and of its source. */
  private List<Node> listSpanRows() {
    Predicate<String> namesSpan = SpanRows.createNameFilter(SpanIds.getSpanId(entry));
    List<Node> rows = new ArrayList<>();
    long previousGroupId = PackedIds.NONE;
    for (String entryId : List.of(entry.id().toString(), EntryCopies.getSourceId(entry))) {
      Node group = findGroup(Id.parse(entryId));
      if (group != null && group.id != previousGroupId) {
        previousGroupId = group.id;
        for (int index = 0; index < group.getChildCount(); index++) {
          Node row = nodes.findVisibleNode(group.getChild(index));
          if (row != null && hasAttribute(row, namesSpan)) {
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  /** Returns the visible parent of the row of {@code entryId}, or null. */
  private @Nullable Node findGroup(@Nullable Id entryId) {
    try {
      Id rowId = entryId == null ? null : table.getNode(entryId).parent();
      Id groupId = rowId == null ? null : table.getNode(rowId).parent();
      return groupId == null ? null : nodes.findVisibleNode(nodes.sites.pack(groupId));
    } catch (ArchiveUnavailableException | InvalidOperationException e) {
      return null; // The source is not fetched yet, or the copy was imported from another manual.
    }
  }

  private boolean matchesInSubtree(NodeView root, Predicate<Node> test) {
    return test.test(nodes.getNode(nodes.sites.pack(root.id())))
        || copies.readChildren(root).stream().anyMatch(child -> matchesInSubtree(child, test));
  }

  private List<NodeView> readEntries(Node row) {
    return copies.readChildren(NodeViews.createView(nodes, row));
  }
}
