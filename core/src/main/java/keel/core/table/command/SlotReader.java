package keel.core.table.command;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeStore;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.Slots;
import keel.core.table.TableSource;
import keel.core.view.StateView;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Slots} around rows, in the state before or after the open transaction. */
public final class SlotReader {
  /** {@code slots} has the layout of the whole table in {@code exactRows}. */
  private record Window(Slots slots, List<Id> exactRows) {}

  public final NodeSource nodes;

  private final DocumentView view;
  private final TableSummaries summaries;
  private final TableReader<Window> windows;
  private final Map<Id, Optional<TableSummary>> summariesByParent = new HashMap<>(0);

  /** {@code nodes} is a state of the manual that {@code document} shows. */
  public SlotReader(DocumentView document, NodeSource nodes, TableSummaries summaries) {
    this.nodes = nodes;
    this.summaries = summaries;
    view =
        new StateView(((StateView) document).header) {
          @Override
          public NodeSource getNodes() {
            return nodes;
          }

          @Override
          public void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
            throw new IllegalStateException("the record index cannot be read during an edit");
          }
        };
    windows = new TableReader<>(view, summaries, SlotReader::createWindow);
  }

  /** Call it for each changed row of a former state, whose spans a summary may lack. */
  public void includeFormerRow(Node row) {
    findSummary(row).ifPresent(summary -> summary.addRow(nodes, row));
  }

  /** Call it if the row groups or column declarations differ from those of the present state. */
  public void disableWindows() {
    windows.disableWindows();
  }

  /** Returns false only if no cell in the table of the visible {@code row} is merged. */
  public boolean mayHaveSpans(Node row) {
    return findSummary(row).map(summary -> summary.mayHaveSpans).orElse(true);
  }

  /** Returns no cells of a row that is not visible. */
  public Map<String, Slots.Cell> getCells(Id row) {
    Window window = findWindow(row);
    return window == null ? Map.of() : window.slots.getCells(row);
  }

  /** Returns at least the rows that spans join to {@code row}; the same list for each of them. */
  public List<Id> listJoinedRows(Id row) {
    Window window = findWindow(row);
    return window == null ? List.of() : window.exactRows;
  }

  private @Nullable Window findWindow(Id row) {
    Node node = nodes.findVisibleNode(nodes.sites.pack(row));
    return node == null || nodes.getParent(node) == null
        ? null
        : windows.readRow(view.getNode(row));
  }

  /** Finding a summary takes time linear in the changed nodes. */
  private Optional<TableSummary> findSummary(Node row) {
    return summariesByParent.computeIfAbsent(
        nodes.sites.unpack(nodes.getOwner(row.placement).id),
        parent -> Optional.ofNullable(summaries.findSummary(TableSource.findTable(view, parent))));
  }

  private static Window createWindow(TableWindow window) {
    Slots slots = new Slots(window.source());
    return new Window(slots, slots.rows.subList(window.from(), window.to()));
  }
}
