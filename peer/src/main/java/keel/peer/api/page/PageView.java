package keel.peer.api.page;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.TextProvenance;
import keel.core.table.Grid;
import keel.core.view.CachingView;
import org.jspecify.annotations.Nullable;

/**
 * The manual as one page shows it: a long child list is cut to a window, and a deleted subtree
 * stays in position while it holds the cursor. It lives for one request.
 */
final class PageView extends CachingView {
  /** The children from index {@code from} on, of {@code totalCount}. */
  record Window(int from, int totalCount, List<Id> children) {}

  /** The most rows that a window is extended by, to reach the start of a row span. */
  private static final int MAX_EXTENSION_COUNT = 1000;

  /** The rows of CALS and HTML tables, whose cells can span several of them. */
  private static final Set<String> ROW_TYPES = Set.of("row", "tr");

  final TextProvenance composition = new TextProvenance(this);

  private final Map<Id, Integer> requestedStarts;
  private final int windowSize;
  private final Map<Id, Window> windows = new HashMap<>();

  /** For each ancestor of the focus, its child on the path to the focus. */
  private final Map<Id, NodeView> focusPath = new HashMap<>();

  private boolean isReadingGrid;

  PageView(
      DocumentView document, @Nullable Id focus, Map<Id, Integer> requestedStarts, int windowSize) {
    super(document);
    this.requestedStarts = requestedStarts;
    this.windowSize = windowSize;
    for (Id id = focus == null ? null : findTextHost(focus); id != null; ) {
      NodeView node = getNode(id);
      id = node.parent();
      if (id != null) {
        focusPath.put(id, node);
      }
    }
  }

  /** Lays out {@code table} with the entries of a deleted row that holds the focus. */
  Grid readGrid(Id table) {
    isReadingGrid = true;
    try {
      return Grid.read(this, table);
    } finally {
      isReadingGrid = false;
    }
  }

  @Override
  public NodeView getNode(Id id) {
    NodeView node = super.getNode(id);
    // A grid omits the children of a node that is not live.
    return isReadingGrid && node.state() == NodeState.DELETED && focusPath.containsKey(id)
        ? new NodeView(
            id,
            node.parent(),
            node.type(),
            node.label(),
            node.text(),
            node.attributes(),
            node.marks(),
            NodeState.LIVE)
        : node;
  }

  /** Returns the children in the window, after any column specifications that precede it. */
  @Override
  public List<Id> getChildren(Id id) {
    Window window = getWindow(id);
    if (window.from() == 0 || !isRow(window.children().getLast())) {
      return window.children();
    }
    List<Id> children = new ArrayList<>();
    for (Id child : super.getChildren(id)) {
      if (isRow(child)) {
        break;
      }
      children.add(child);
    }
    children.addAll(window.children());
    return children;
  }

  /** Of a deleted node, returns the children that its restore brings back. */
  List<Id> getVisibleChildren(Id id) {
    List<Id> children = super.getChildren(id);
    return !children.isEmpty() && super.getNode(id).state() == NodeState.DELETED
        ? children.stream().filter(child -> !isDeletedDirectly(child)).toList()
        : children;
  }

  Window getWindow(Id id) {
    return windows.computeIfAbsent(id, this::computeWindow);
  }

  private Window computeWindow(Id id) {
    List<Id> children = listShownChildren(id);
    int count = children.size();
    if (count <= 2 * windowSize) {
      return new Window(0, count, children);
    }
    Integer start = requestedStarts.get(id);
    if (start == null) {
      NodeView focusChild = focusPath.get(id);
      start = focusChild == null ? 0 : children.indexOf(focusChild.id()) - windowSize / 2;
    }
    int from = Math.clamp(start, 0, count - windowSize);
    int to = from + windowSize;
    if (isRow(children.get(from))) {
      from = findUncoveredRow(children, from, to);
    }
    return new Window(from, count, children.subList(from, to));
  }

  private List<Id> listShownChildren(Id id) {
    List<Id> children = getVisibleChildren(id);
    NodeView focusChild = focusPath.get(id);
    if (focusChild == null
        || focusChild.state() != NodeState.DELETED
        || children.contains(focusChild.id())) {
      return children;
    }
    Set<Id> shown = new HashSet<>(children);
    shown.add(focusChild.id());
    return getAllChildren(id).stream().filter(shown::contains).toList();
  }

  /**
   * Returns the last row up to {@code from} that has as many entries as any sampled row. No span
   * crosses such a row, so the layout from there on does not depend on the rows above.
   */
  private int findUncoveredRow(List<Id> rows, int from, int to) {
    int entryCount = countEntries(rows.getFirst());
    for (Id row : rows.subList(from, to)) {
      entryCount = Math.max(entryCount, countEntries(row));
    }
    int lowestIndex = Math.max(0, from - MAX_EXTENSION_COUNT);
    for (int index = from; index >= lowestIndex; index--) {
      if (countEntries(rows.get(index)) >= entryCount) {
        return index;
      }
    }
    return lowestIndex;
  }

  /** An HTML cell counts once for each of its columns. */
  private int countEntries(Id row) {
    List<Id> entries = super.getChildren(row);
    return getType(row).equals("tr")
        ? entries.stream().mapToInt(this::getColumnSpan).sum()
        : entries.size();
  }

  private int getColumnSpan(Id cell) {
    String span = getNode(cell).attributes().getOrDefault("colspan", "").strip();
    return span.matches("[1-9]\\d{0,2}") ? Integer.parseInt(span) : 1;
  }

  private boolean isRow(Id id) {
    return ROW_TYPES.contains(getNode(id).type());
  }
}
