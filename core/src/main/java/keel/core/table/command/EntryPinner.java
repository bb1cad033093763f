package keel.core.table.command;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableNodes;
import keel.core.table.TableSource;
import keel.core.view.CachingView;

/**
 * Keeps the values of a table in their columns under operations that are no table commands. An
 * entry without a column id counts its column from the entries before and above it, so it is pinned
 * before those change. An instance serves one edit, and reads a table only if it has to pin.
 */
public final class EntryPinner {
  private final DocumentView document;
  private final TableReader<TablePins> tables;

  /** {@code document} shows the result of the edit's operations so far. */
  public EntryPinner(DocumentView document, TableSummaries summaries) {
    this.document = document;
    tables = new TableReader<>(document, summaries, window -> new TablePins(window.source()));
  }

  /** Returns the pins that must precede {@code operation}; see {@link TablePlan#pins}. */
  public List<Operation> listPins(Operation operation) {
    return switch (operation) {
      case Operation.Delete delete -> pinForRemoval(delete.node());
      case Operation.JoinText join -> pinForRemoval(join.node());
      case Operation.SplitText split -> pinForRemoval(split.node());
      case Operation.Split split -> pinForRemoval(split.at());
      case Operation.Move move -> pinForMove(move);
      case Operation.Restore restore -> pinForRestore(document.getNode(restore.node()));
      case Operation.Insert insert -> pinForInsert(insert);
      default -> List.of();
    };
  }

  private List<Operation> pinForMove(Operation.Move move) {
    NodeView node = document.getNode(move.node());
    checkColumnsStay(node, move.parent());
    Set<Operation> pins = new LinkedHashSet<>(pinForRemoval(node.id()));
    pins.addAll(pinForArrival(node.type(), move.parent(), move.position()));
    if (node.type().equals("row") && (!pins.isEmpty() || affectsPinnedSpan(move))) {
      pins.add(new Operation.SetAttribute(node.id(), SpanRows.MOVED, "true"));
    }
    return List.copyOf(pins);
  }

  /** Returns whether {@code move}, which is yet to be applied, takes rows to another table. */
  public boolean changesTable(Operation.Move move) {
    return !listBothTables(document.getNode(move.node()), move.parent()).isEmpty();
  }

  /** Returns the entries with content in the row or row group {@code id}. */
  public List<Id> listFilledEntries(Id id) {
    List<Id> entries = new ArrayList<>();
    for (Id childId : document.getChildren(id)) {
      NodeView child = document.getNode(childId);
      if (child.type().equals("row")) {
        entries.addAll(listFilledEntries(childId));
      } else if (TableSource.isEntry(child.type())
          && child.state() == NodeState.LIVE
          && !TableSource.isEmpty(new TableNodes.OfDocument(document), child)) {
        entries.add(childId);
      }
    }
    return entries;
  }

  /** Returns no table unless {@code node} is a row or row group that leaves its own. */
  private List<NodeView> listBothTables(NodeView node, Id newParent) {
    Id parent = node.parent();
    if (parent == null
        || parent.equals(newParent)
        || !(node.type().equals("row") || TableSource.GROUP_TYPES.contains(node.type()))) {
      return List.of();
    }
    NodeView source = findTable(parent);
    NodeView target = findTable(newParent);
    return source.id().equals(target.id()) ? List.of() : List.of(source, target);
  }

  /** Entries name or count the original columns of their table, which a column command reorders. */
  private void checkColumnsStay(NodeView node, Id newParent) {
    for (NodeView table : listBothTables(node, newParent)) {
      if (table.attributes().keySet().stream().anyMatch(TableAttributes::isColumnChange)) {
        throw new InvalidOperationException(
            InvalidOperationException.Code.BAD_REQUEST,
            "node "
                + node.id()
                + " cannot move to another table: a column of table "
                + table.id()
                + " has been inserted, moved or deleted, so its values would be under other headings; insert a row there and fill its cells");
      }
    }
  }

  /** Returns whether {@code move} takes a row out of a span that has pins, or into one. */
  boolean affectsPinnedSpan(Operation.Move move) {
    NodeView node = document.getNode(move.node());
    return node.type().equals("row")
        && (SpanRows.namesAnySpan(node)
            || listEntries(document.getRestorableChildren(node.id())).stream()
                .anyMatch(SpanIds::hasSpanId)
            || listChildrenFrom(move.parent(), move.position()).stream()
                .limit(1)
                .map(document::getNode)
                .anyMatch(SpanRows::namesAnySpan));
  }

  /** A row that an earlier format deleted is no longer counted by {@code morerows}. */
  private List<Operation> pinForRestore(NodeView node) {
    Id group = node.parent();
    if (group == null
        || !node.type().equals("row")
        || SpanRows.namesAnySpan(node)
        || !document.getNode(group).state().isVisible()
        || !mayBeInRowSpan(document.getRestorableChildren(node.id()), group)
        || !tables.mayHaveSpans(findTable(group))) {
      return List.of();
    }
    return new TablePins(new TableSource(document, findTable(group).id())).pinAllSpans();
  }

  private List<Operation> pinForRemoval(Id id) {
    NodeView node = document.getNode(id);
    Id parent = node.parent();
    if (parent == null || !node.state().isVisible()) {
      return List.of();
    }
    if (TableSource.isEntry(node.type())) {
      return !isPinned(node) || TableSource.getMoreRows(node) > 0 || hasDependentEntry(parent, node)
          ? pinRow(parent)
          : List.of();
    }
    return switch (node.type()) {
      case "row" -> mayBeInRowSpan(document.getChildren(id), parent) ? pinRow(id) : List.of();
      case "colspec", "spanspec" -> pinTable(parent);
      default -> List.of();
    };
  }

  private List<Operation> pinForInsert(Operation.Insert insert) {
    Id parent = insert.parent();
    NodeContent content = insert.content();
    List<Operation> pins =
        parent == null ? List.of() : pinForArrival(content.type(), parent, insert.position());
    if (!pins.isEmpty()
        && TableSource.isEntry(content.type())
        && !content.attributes().containsKey(TableAttributes.COLUMN)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "an entry without the attribute "
              + TableAttributes.COLUMN
              + " would shift the later entries of row "
              + parent
              + " to other columns; insert it last, or use the table command insertColumn");
    }
    return pins;
  }

  private List<Operation> pinForArrival(String type, Id parent, Position position) {
    if (TableSource.isEntry(type)) {
      return listEntries(listChildrenFrom(parent, position)).stream()
              .allMatch(EntryPinner::isPinned)
          ? List.of()
          : pinRow(parent);
    }
    return switch (type) {
      case "row" ->
          listChildrenFrom(parent, position).stream()
              .findFirst()
              .map(this::pinForRemoval)
              .orElse(List.of());
      case "colspec" -> pinTable(parent);
      default -> List.of();
    };
  }

  /** Returns whether an entry counts its column from the pinned {@code entry}. */
  private boolean hasDependentEntry(Id row, NodeView entry) {
    return listEntries(listChildrenFrom(row, new Position.After(entry.id()))).stream()
        .takeWhile(later -> getNumber(entry) > 0 && getNumber(later) <= getNumber(entry))
        .anyMatch(later -> !isPinned(later));
  }

  /** A row in a span has an entry that starts one, or lacks an entry in some column. */
  private boolean mayBeInRowSpan(List<Id> rowChildren, Id group) {
    List<NodeView> entries = listEntries(rowChildren);
    Map<String, String> attributes = findTable(group).attributes();
    int originalCount = TableAttributes.parseNumber(attributes.get("cols"));
    long insertedCount =
        attributes.keySet().stream()
            .filter(name -> name.startsWith(TableAttributes.POSITION + "n"))
            .count();
    return originalCount == 0
        || entries.size() != originalCount + insertedCount
        || entries.stream().anyMatch(entry -> TableSource.getMoreRows(entry) > 0);
  }

  private List<Operation> pinRow(Id id) {
    NodeView row = document.getNode(id);
    Id group = row.parent();
    if (group == null || !row.type().equals("row")) {
      return List.of();
    }
    TablePins pins = tables.readRow(row);
    int rowIndex = pins.findRow(id);
    List<Operation> operations =
        new ArrayList<>(rowIndex < 0 ? List.of() : pins.pinSpans(rowIndex));
    operations.removeIf(
        pin ->
            pin instanceof Operation.SetAttribute set
                && Objects.equals(
                    set.value(), document.getNode(set.node()).attributes().get(set.name())));
    return operations;
  }

  private List<Operation> pinTable(Id group) {
    NodeView table = findTable(group);
    return table.state().isVisible()
        ? new TablePins(new TableSource(document, table.id())).pinAllRows()
        : List.of();
  }

  private NodeView findTable(Id id) {
    return TableSource.findTable(document, id);
  }

  /** Returns no children of a deleted {@code parent}, which may be archived. */
  List<Id> listChildrenFrom(Id parent, Position position) {
    if (position instanceof Position.Last || !document.getNode(parent).state().isVisible()) {
      return List.of();
    }
    List<Id> children = new CachingView(document).getChildren(parent);
    return position instanceof Position.After(Id sibling)
        ? children.subList(children.indexOf(sibling) + 1, children.size())
        : children;
  }

  private List<NodeView> listEntries(List<Id> ids) {
    return ids.stream()
        .map(document::getNode)
        .filter(node -> TableSource.isEntry(node.type()))
        .toList();
  }

  private static boolean isPinned(NodeView entry) {
    return TableAttributes.getColumnId(entry, TableAttributes.COLUMN) != null;
  }

  /** Returns the number of the original column to which {@code entry} is pinned, or else 0. */
  private static int getNumber(NodeView entry) {
    String column = TableAttributes.getColumnId(entry, TableAttributes.COLUMN);
    return column == null ? 0 : TableSource.getNumber(column);
  }
}
