package keel.core.table.command;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.table.SpanRows;
import keel.core.table.TableNodes;
import keel.core.table.TableSource;
import keel.core.table.TableSource.SourceEntry;
import keel.core.table.TableSource.SourceRow;
import keel.core.view.CachingView;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive rows of a table. Those from the index {@code from} to before {@code to} have the
 * columns and spans that they have in the whole table, and no span joins them to another row.
 */
record TableWindow(TableSource source, int from, int to) {
  /** A span ends within this many rows that neither name it nor are counted by it. */
  private static final int GAP_ROW_COUNT = SpanRows.MAX_GAP_LENGTH + 2;

  static TableWindow readAllRows(DocumentView document, Id table) {
    TableSource source = new TableSource(document, table);
    return new TableWindow(source, 0, source.rows.size());
  }

  /**
   * Returns a window with {@code row} and the rows that spans join to it, or null if their layout
   * may depend on any row of {@code table}.
   */
  static @Nullable TableWindow readAround(
      CachingView document, NodeView table, TableSummary summary, NodeView row) {
    List<NodeView> parts =
        summary
            .parts
            .longStream()
            .mapToObj(document.header.sites::unpack)
            .map(document::getNode)
            .toList();
    List<Id> groups =
        parts.stream()
            .filter(part -> TableSource.GROUP_TYPES.contains(part.type()))
            .map(NodeView::id)
            .toList();
    List<Id> containers = groups.isEmpty() ? List.of(table.id()) : groups;
    if (!containers.contains(row.parent())) {
      return null;
    }
    if (!summary.mayHaveSpans) {
      return new TableWindow(readOneRow(document, table.id(), parts, row), 0, 1);
    }
    if (table.state() != NodeState.LIVE
        || parts.stream().anyMatch(part -> !isLivePartOf(part, table.id(), groups))
        || (!groups.isEmpty() && hasOwnRow(document, table))) {
      return null;
    }
    Reader reader = new Reader(document, table.id(), parts, containers, row);
    long blockLength = Math.max(summary.maxMoreRows + 1L, GAP_ROW_COUNT);
    for (long margin = 8; ; margin *= 4) {
      long aboveCount = 2 * blockLength + margin;
      long belowCount = GAP_ROW_COUNT + margin;
      TableSource source = reader.readRows(aboveCount, belowCount);
      boolean hasFirstRow = aboveCount >= reader.rowIndex;
      boolean hasLastRow = reader.rowIndex + belowCount >= reader.childCount - 1;
      if (hasFirstRow && hasLastRow) {
        return new TableWindow(source, 0, source.rows.size());
      }
      if (source.hasCompleteRowInSpan()) {
        return null; // A wider row anywhere above would make that row incomplete.
      }
      TableWindow window = selectJoinedRows(source, row.id());
      if ((hasFirstRow || window.isOutOfReach(blockLength))
          && (hasLastRow || window.to + GAP_ROW_COUNT <= source.rows.size())) {
        return window;
      }
    }
  }

  /** In a retained table, the deleted declarations still decide the columns. */
  private static TableSource readOneRow(
      CachingView document, Id table, List<NodeView> parts, NodeView row) {
    Map<Id, List<NodeView>> children = new HashMap<>(Map.of(table, new ArrayList<>()));
    parts.stream()
        .filter(part -> TableSource.GROUP_TYPES.contains(part.type()))
        .forEach(group -> children.put(group.id(), new ArrayList<>()));
    Stream.concat(parts.stream(), Stream.of(row))
        .filter(node -> children.containsKey(node.parent()))
        .filter(node -> node.state().isVisible() || !document.isDeletedDirectly(node.id()))
        .forEach(node -> Objects.requireNonNull(children.get(node.parent())).add(node));
    return new TableSource(new PartialView(document, children), table);
  }

  private static boolean isLivePartOf(NodeView part, Id table, List<Id> groups) {
    return part.state() == NodeState.LIVE
        && (table.equals(part.parent())
            || (groups.contains(part.parent()) && !groups.contains(part.id())));
  }

  private static boolean hasOwnRow(CachingView document, NodeView table) {
    return document.getChildren(table.id()).stream()
        .anyMatch(child -> document.getType(child).equals("row"));
  }

  private static TableWindow selectJoinedRows(TableSource source, Id row) {
    int from = 0;
    long end = 0;
    boolean hasRow = false;
    int index = 0;
    for (; index < source.rows.size() && (index < end || !hasRow); index++) {
      from = index < end ? from : index;
      hasRow |= source.rows.get(index).node().id().equals(row);
      for (SourceEntry entry : source.rows.get(index).entries()) {
        int moreRows = Math.max(entry.moreRows(), TableSource.getMoreRows(entry.node()));
        end = Math.max(end, index + 1L + moreRows);
      }
    }
    return new TableWindow(source, from, index);
  }

  /**
   * Returns whether no span from above the first row of the source reaches {@link #from}. It would
   * be named by a row in each block of {@code blockLength} rows that it passes.
   */
  private boolean isOutOfReach(long blockLength) {
    if (from < 2 * blockLength) {
      return false;
    }
    int middle = (int) (from - blockLength);
    return Collections.disjoint(listNamedSpans(0, (int) blockLength), listNamedSpans(middle, from));
  }

  private Set<String> listNamedSpans(int start, int end) {
    Set<String> spanIds = new HashSet<>();
    for (SourceRow row : source.rows.subList(start, end)) {
      spanIds.addAll(SpanRows.listNamedSpans(row.node()));
    }
    return spanIds;
  }

  /** Reads the rows around one row. Indexes count the children of all containers. */
  private static final class Reader {
    final int rowIndex;
    final int childCount;

    private final CachingView document;
    private final Id table;
    private final List<NodeView> parts;
    private final List<Id> containers;

    Reader(
        CachingView document, Id table, List<NodeView> parts, List<Id> containers, NodeView row) {
      this.document = document;
      this.table = table;
      this.parts = parts;
      this.containers = containers;
      int count = 0;
      int index = -1;
      for (Id container : containers) {
        List<Id> children = document.getChildren(container);
        index = container.equals(row.parent()) ? count + children.indexOf(row.id()) : index;
        count += children.size();
      }
      rowIndex = index;
      childCount = count;
    }

    TableSource readRows(long aboveCount, long belowCount) {
      Map<Id, List<NodeView>> shownChildren = new HashMap<>();
      long start = rowIndex - aboveCount;
      long end = rowIndex + belowCount + 1;
      for (Id container : containers) {
        List<Id> children = document.getChildren(container);
        Stream<NodeView> rows =
            children
                .subList(Math.clamp(start, 0, children.size()), Math.clamp(end, 0, children.size()))
                .stream()
                .map(document::getNode)
                .filter(child -> child.type().equals("row"));
        shownChildren.put(
            container,
            Stream.concat(parts.stream().filter(part -> container.equals(part.parent())), rows)
                .toList());
        start -= children.size();
        end -= children.size();
      }
      return new TableSource(new PartialView(document, shownChildren), table);
    }
  }

  /** The keys of {@code children} have only those, which are visible or restorable. */
  private record PartialView(DocumentView document, Map<Id, List<NodeView>> children)
      implements TableNodes {
    @Override
    public NodeView getNode(Id id) {
      return document.getNode(id);
    }

    @Override
    public List<Id> getChildren(Id id) {
      List<NodeView> shown = children.get(id);
      return shown == null
          ? document.getChildren(id)
          : shown.stream().filter(node -> node.state().isVisible()).map(NodeView::id).toList();
    }

    @Override
    public List<Id> getRestorableChildren(Id id) {
      List<NodeView> shown = children.get(id);
      return shown == null
          ? document.getRestorableChildren(id)
          : shown.stream().map(NodeView::id).toList();
    }

    @Override
    public MergeRules getRules() {
      return document.getRules();
    }
  }
}
