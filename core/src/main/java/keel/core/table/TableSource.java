package keel.core.table;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one table, with each entry assigned to a column id. An entry is <i>pinned</i> if it
 * names that id itself; any other is placed among the original columns by the CALS rules. A pinned
 * entry's span displaces no other entry, so a span that a command creates cannot shift a value.
 */
public final class TableSource {
  /**
   * An entry and the ids of its first and last column.
   *
   * @param copyColumns the value of {@link SpanIds#COPY_COLUMNS} for it
   */
  public record SourceEntry(
      NodeView node,
      String column,
      String lastColumn,
      int moreRows,
      boolean isPinned,
      boolean isEmpty,
      @Nullable String copyColumns) {
    public boolean hasSpan() {
      return moreRows > 0 || hasColumnSpan();
    }

    public boolean hasColumnSpan() {
      return !lastColumn.equals(column) || getNamedColumns().size() > 1;
    }

    /** Returns no ids if the entry covers all up to {@link #lastColumn}. */
    public Set<String> getNamedColumns() {
      return SpanIds.parseIds(
          node.attributes().getOrDefault(SpanIds.COLUMNS + lastColumn, copyColumns));
    }

    /**
     * Returns the named columns, or else the first, the last and the original ones between them.
     */
    public Set<String> listColumns() {
      Set<String> ids = new HashSet<>(getNamedColumns());
      if (ids.isEmpty()) {
        ids.addAll(List.of(column, lastColumn));
        for (int number = getNumber(column);
            0 < number && number < getNumber(lastColumn);
            number++) {
          ids.add(Integer.toString(number));
        }
      }
      return ids;
    }

    public List<Operation> setColumns(Collection<String> ids) {
      String value = SpanIds.formatIds(ids);
      Operation own = new Operation.SetAttribute(node.id(), SpanIds.COLUMNS + lastColumn, value);
      String name = SpanIds.COPY_COLUMNS + EntryCopies.getSourceId(node);
      return EntryCopies.isFormatTwoCopy(node)
          ? List.of(
              own, new Operation.SetAttribute(Objects.requireNonNull(node.parent()), name, value))
          : List.of(own);
    }
  }

  public record SourceRow(NodeView node, NodeView group, List<SourceEntry> entries) {}

  public static final Set<String> GROUP_TYPES = Set.of("thead", "tbody", "tfoot");

  /** The DITA attributes with which an entry shows the content of another. */
  public static final List<String> CONTENT_REFERENCES = List.of("conref", "conkeyref");

  public final NodeView table;
  public final EntryCopies copies;
  public final List<SourceRow> rows = new ArrayList<>();

  /** By column number. */
  private final Map<Integer, NodeView> colspecs = new HashMap<>();

  private final TableNodes document;
  private final Map<String, Integer> numbersByName = new HashMap<>();
  private final Map<String, Map<String, String>> spanspecs = new HashMap<>();

  /** The nodes that only decide the columns of others; see {@link #readLayout}. */
  private final Set<Id> hiddenNodes = new HashSet<>();

  private int originalColumnCount;
  private int readRowCount;
  private boolean hasCompleteRowInSpan;

  public TableSource(DocumentView document, Id id) {
    this(new TableNodes.OfDocument(document), id);
  }

  public TableSource(TableNodes document, Id id) {
    this.document = document;
    table = document.getNode(id);
    copies = new EntryCopies(document, table);
    originalColumnCount = TableAttributes.parseNumber(table.attributes().get("cols"));
    List<NodeView> children = readLayout(table);
    colspecs.putAll(readColspecs(children, numbersByName));
    for (NodeView child : children) {
      if (child.type().equals("spanspec") && child.attributes().containsKey("spanname")) {
        spanspecs.putIfAbsent(child.attributes().get("spanname"), child.attributes());
      }
    }
    Map<Integer, Integer> coveredUntil = new HashMap<>();
    for (NodeView child : children) {
      if (GROUP_TYPES.contains(child.type())) {
        readGroup(child);
        coveredUntil.clear();
      } else if (child.type().equals("row")) {
        readRow(child, table, numbersByName, coveredUntil);
      }
    }
    for (int index = 0; index < rows.size(); index++) {
      int rowIndex = index;
      rows.get(index).entries().replaceAll(entry -> countNamedRows(entry, rowIndex));
    }
  }

  private SourceEntry countNamedRows(SourceEntry entry, int rowIndex) {
    if (!SpanIds.hasSpanId(entry.node)
        && !EntryCopies.isCopy(entry.node)
        && !(entry.isPinned && entry.moreRows > 0)) {
      return entry;
    }
    SpanRows spanRows = new SpanRows(rows, entry.node, rowIndex);
    return new SourceEntry(
        entry.node,
        entry.column,
        entry.lastColumn,
        spanRows.countRows(),
        entry.isPinned,
        entry.isEmpty,
        spanRows.findCopyValue(SpanIds.COPY_COLUMNS));
  }

  /** Returns whether an unpinned span has displaced no entry of a row because that is complete. */
  public boolean hasCompleteRowInSpan() {
    return hasCompleteRowInSpan;
  }

  int getOriginalColumnCount() {
    return originalColumnCount;
  }

  /** Returns the parent for the first row: the {@code tbody} if there is one. */
  public Id getDefaultGroup() {
    return readChildren(table).stream()
        .filter(node -> node.type().equals("tbody"))
        .findFirst()
        .orElse(table)
        .id();
  }

  public Position getPositionBefore(NodeView row) {
    List<Id> siblings = document.getChildren(Objects.requireNonNull(row.parent()));
    int index = siblings.indexOf(row.id());
    return index == 0 ? Position.FIRST : new Position.After(siblings.get(index - 1));
  }

  /** A {@code thead} or {@code tfoot} may name the columns with its own colspecs. */
  private void readGroup(NodeView group) {
    List<NodeView> children = readLayout(group);
    Map<String, Integer> numbers = new HashMap<>();
    readColspecs(children, numbers);
    numbersByName.forEach(numbers::putIfAbsent);
    Map<Integer, Integer> coveredUntil = new HashMap<>();
    for (NodeView child : children) {
      if (child.type().equals("row")) {
        readRow(child, group, numbers, coveredUntil);
      }
    }
  }

  private Map<Integer, NodeView> readColspecs(List<NodeView> nodes, Map<String, Integer> numbers) {
    Map<Integer, NodeView> found = new HashMap<>();
    int number = 0;
    for (NodeView node : nodes) {
      if (node.type().equals("colspec")) {
        number = Math.max(number + 1, TableAttributes.parseNumber(node.attributes().get("colnum")));
        found.put(number, node);
        if (node.attributes().containsKey("colname")) {
          numbers.putIfAbsent(node.attributes().get("colname"), number);
        }
      }
    }
    originalColumnCount = Math.max(originalColumnCount, number);
    return found;
  }

  /** {@code coveredUntil} maps a column number to the index of the last row that a span covers. */
  private void readRow(
      NodeView row,
      NodeView group,
      Map<String, Integer> numbers,
      Map<Integer, Integer> coveredUntil) {
    int rowIndex = readRowCount++;
    List<NodeView> nodes = readLayout(row);
    nodes.removeIf(node -> !isEntry(node.type()));
    nodes.removeAll(
        copies.listRedundantCopies(
            nodes.stream().filter(node -> !hiddenNodes.contains(node.id())).toList()));
    if (document.getRules().compareTo(MergeRules.FORMAT_4) >= 0) {
      nodes.removeIf(
          node ->
              EntryCopies.isCopy(node)
                  && copies.isCoveredFromAbove(
                      node, row, rows.reversed().stream().map(SourceRow::node)));
    }
    List<Integer> spannedNumbers = document.listColumnsOfOmittedSpans(row.id());
    spannedNumbers.forEach(number -> coveredUntil.merge(number, rowIndex, Math::max));
    // A row with an entry for every column was written without knowledge of a span above it.
    boolean isComplete =
        spannedNumbers.isEmpty()
            && nodes.stream()
                    .filter(
                        node -> TableAttributes.getColumnId(node, TableAttributes.COLUMN) == null)
                    .count()
                >= originalColumnCount;
    List<SourceEntry> entries = new ArrayList<>();
    int lastNumber = 0;
    for (NodeView node : nodes) {
      String column = TableAttributes.getColumnId(node, TableAttributes.COLUMN);
      boolean isPinned = column != null;
      String lastColumn;
      if (column != null) {
        lastColumn =
            Objects.requireNonNullElse(
                TableAttributes.getColumnId(node, TableAttributes.LAST_COLUMN), column);
      } else {
        Map<String, String> span =
            spanspecs.getOrDefault(node.attributes().get("spanname"), node.attributes());
        Integer named = numbers.get(span.getOrDefault("namest", span.get("colname")));
        int number = named != null ? named : lastNumber + 1;
        hasCompleteRowInSpan |= isComplete && coveredUntil.getOrDefault(number, -1) >= rowIndex;
        while (named == null && !isComplete && coveredUntil.getOrDefault(number, -1) >= rowIndex) {
          number++;
        }
        column = Integer.toString(number);
        lastColumn =
            Integer.toString(Math.max(number, numbers.getOrDefault(span.get("nameend"), 0)));
      }
      int moreRows = getMoreRows(node);
      int firstNumber = getNumber(column);
      int endNumber = Math.max(firstNumber, getNumber(lastColumn));
      for (int number = firstNumber; !isPinned && number <= endNumber; number++) {
        coveredUntil.put(number, rowIndex + moreRows);
      }
      lastNumber = Math.max(lastNumber, endNumber);
      if (hiddenNodes.contains(node.id())) {
        continue;
      }
      entries.add(
          new SourceEntry(
              node, column, lastColumn, moreRows, isPinned, isEmpty(document, node), null));
    }
    originalColumnCount = Math.max(originalColumnCount, lastNumber);
    if (!hiddenNodes.contains(row.id())) {
      rows.add(new SourceRow(row, group, entries));
    }
  }

  public static boolean isEmpty(TableNodes document, NodeView entry) {
    return entry.text().isEmpty()
        && entry.label().isEmpty()
        && document.getChildren(entry.id()).isEmpty()
        && (document.getRules() == MergeRules.FORMAT_2
            || CONTENT_REFERENCES.stream().noneMatch(entry.attributes()::containsKey));
  }

  /**
   * Includes the nodes that were deleted with {@code parent}, so that a survivor keeps its column.
   */
  private List<NodeView> readLayout(NodeView parent) {
    if (parent.state() == NodeState.LIVE || !table.state().isVisible()) {
      return readChildren(parent);
    }
    List<Id> children = document.getRestorableChildren(parent.id());
    hiddenNodes.addAll(children);
    if (parent.state().isVisible()) {
      document.getChildren(parent.id()).forEach(hiddenNodes::remove);
    }
    return new ArrayList<>(children.stream().map(document::getNode).toList());
  }

  /** Returns {@code id}, or its parent if it is a row group. */
  public static NodeView findTable(DocumentView document, Id id) {
    NodeView node = document.getNode(id);
    Id parent = node.parent();
    return parent != null && GROUP_TYPES.contains(node.type()) ? document.getNode(parent) : node;
  }

  /** Returns whether {@code type} is that of a row group or a column declaration. */
  public static boolean isPart(String type) {
    return type.equals("colspec") || type.equals("spanspec") || GROUP_TYPES.contains(type);
  }

  public static boolean isEntry(String type) {
    return type.equals("entry") || type.equals("entrytbl");
  }

  /** Returns 0 if the rows name the span of {@code entry} instead. */
  public static int getMoreRows(NodeView entry) {
    return SpanRows.hasPinnedRows(entry)
        ? 0
        : TableAttributes.parseNumber(entry.attributes().get(TableAttributes.MORE_ROWS));
  }

  /** Returns the number of an original column, or 0 for an inserted one. */
  public static int getNumber(String column) {
    return column.startsWith("n") ? 0 : Integer.parseInt(column);
  }

  @Nullable NodeView getColspec(String column) {
    return colspecs.get(getNumber(column));
  }

  private List<NodeView> readChildren(NodeView parent) {
    List<NodeView> children = new ArrayList<>();
    document.getChildren(parent.id()).forEach(id -> children.add(document.getNode(id)));
    return children;
  }
}
