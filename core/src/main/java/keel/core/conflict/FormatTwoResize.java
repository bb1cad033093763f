package keel.core.conflict;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.tree.ChildLists;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/**
 * Formats 1 and 2 shorten a span by lowering {@code morerows}. If that count includes a row which a
 * current command has deleted, the span covers a row too many. Only the markers of the deleted row
 * tell so, and the grid must not depend on those, so it is a conflict.
 */
public final class FormatTwoResize {

  private FormatTwoResize() {}

  /**
   * Returns the pins for the deletion of {@code row}. A count below 2 cannot be lowered to one that
   * covers a row.
   */
  public static List<Operation> listPins(NodeView entry, Id row) {
    return TableAttributes.parseNumber(entry.attributes().get(TableAttributes.MORE_ROWS)) < 2
        ? List.of()
        : List.of(
            new Operation.SetAttribute(entry.id(), TableAttributes.DELETED_ROW + row, "true"));
  }

  /**
   * Returns a side for the lowered count of {@code node}, with its last row, and one for the
   * deletion.
   */
  static List<Conflict.Side> findSides(NodeSource nodes, Node node) {
    NodeView entry = NodeViews.createView(nodes, node);
    int moreRows = TableSource.getMoreRows(entry);
    Node row = nodes.getOwner(node.placement);
    Node lastRow =
        moreRows == 0 || nodes.getParent(row) == null
            ? null
            : ChildLists.findSibling(nodes, row, moreRows);
    if (lastRow == null
        || !RowCopies.hasAttribute(lastRow, SpanRows.createNameFilter(SpanIds.getSpanId(entry)))) {
      return List.of();
    }
    long countId =
        node.getValues(EntryKind.ATTRIBUTE).stream()
            .filter(value -> value.name().equals(TableAttributes.MORE_ROWS))
            .findFirst()
            .orElseThrow()
            .origin();
    for (String name : entry.attributes().keySet()) {
      Node deleted = findDeletedRow(nodes, name);
      List<Entry.DeleteMarker> markers = deleted == null ? List.of() : deleted.getDeleteMarkers();
      if (deleted != null
          && !markers.isEmpty()
          && Placements.wasBefore(nodes, deleted, lastRow)
          && markers.stream()
              .noneMatch(
                  marker ->
                      PackedIds.getSiteIndex(marker.id()) == PackedIds.getSiteIndex(countId))) {
        return List.of(
            new Conflict.Side(
                Conflict.Action.EDIT,
                nodes.sites.unpack(countId),
                null,
                nodes.sites.unpack(lastRow.id)),
            new Conflict.Side(
                Conflict.Action.DELETE, nodes.sites.unpack(markers.getFirst().id()), null, null));
      }
    }
    Entry.Value pin = findPinOfHigherCount(node);
    return pin != null
            && nodes.getRules().compareTo(MergeRules.FORMAT_4) >= 0
            && countUnrecordedDeletions(nodes, entry, row, pin) > 0
        ? List.of(
            new Conflict.Side(
                Conflict.Action.EDIT,
                nodes.sites.unpack(countId),
                null,
                nodes.sites.unpack(lastRow.id)),
            new Conflict.Side(Conflict.Action.DELETE, nodes.sites.unpack(pin.origin()), null, null))
        : List.of();
  }

  /**
   * Returns a pin that a command of format 3 wrote for a higher {@code morerows} than {@code node}
   * has. A site of format 4 also writes {@link TableAttributes#CHANGED_SPAN}. Reads no other node.
   */
  static Entry.@Nullable Value findPinOfHigherCount(Node node) {
    if (!node.hasKind(EntryKind.ATTRIBUTE)
        || !RowCopies.hasAttribute(node, TableAttributes.MORE_ROWS::equals)) {
      return null;
    }
    List<Entry.Value> values = node.getValues(EntryKind.ATTRIBUTE);
    int moreRows =
        values.stream()
            .filter(value -> value.name().equals(TableAttributes.MORE_ROWS))
            .mapToInt(value -> TableAttributes.parseNumber(value.value()))
            .findFirst()
            .orElse(0);
    return values.stream()
        .filter(pin -> parsePinnedCount(pin) > moreRows)
        .filter(
            pin ->
                values.stream()
                    .noneMatch(
                        value ->
                            value.name().equals(TableAttributes.CHANGED_SPAN)
                                && PackedIds.getSiteIndex(value.origin())
                                    == PackedIds.getSiteIndex(pin.origin())))
        .findFirst()
        .orElse(null);
  }

  private static int parsePinnedCount(Entry.Value pin) {
    Matcher name = SpanRows.PIN_NAME.matcher(pin.name());
    return name.matches() ? TableAttributes.parseNumber(name.group(2)) : 0;
  }

  /** Format 3 did not record which of the rows with {@code pin} it deleted. */
  private static int countUnrecordedDeletions(
      NodeSource nodes, NodeView entry, Node firstRow, Entry.Value pin) {
    int count = parsePinnedCount(pin);
    Predicate<String> namesSpan = SpanRows.createNameFilter(SpanIds.getSpanId(entry));
    for (Node row = ChildLists.findSibling(nodes, firstRow, 1);
        row != null && RowCopies.hasAttribute(row, namesSpan);
        row = ChildLists.findSibling(nodes, row, 1)) {
      count -= RowCopies.hasAttribute(row, pin.name()::equals) ? 1 : 0;
    }
    return count;
  }

  private static @Nullable Node findDeletedRow(NodeSource nodes, String attribute) {
    Id id =
        attribute.startsWith(TableAttributes.DELETED_ROW)
            ? Id.parse(attribute.substring(TableAttributes.DELETED_ROW.length()))
            : null;
    return id == null || nodes.sites.findIndex(id.site()) < 0
        ? null
        : nodes.findFetchedNode(nodes.sites.pack(id));
  }
}
