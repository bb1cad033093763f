package keel.core.table.command;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.table.Grid;
import keel.core.table.SlotRecords;
import keel.core.view.StateView;

/** Finds out whether a cell has got other content or slots since the base version of a command. */
public final class ChangedCells {
  private static final Set<EntryKind> CONTENT_KINDS =
      EnumSet.of(
          EntryKind.INITIAL,
          EntryKind.TEXT_HEAD,
          EntryKind.MARK,
          EntryKind.MARK_TOMBSTONE,
          EntryKind.SLOT);

  private final DocumentView view;
  private final NodeSource nodes;
  private final Map<Long, Integer> seenCounters = new HashMap<>();

  /**
   * {@code view} is a snapshot. An own edit of {@code base} stands for all earlier ones of its
   * site.
   */
  public ChangedCells(DocumentView view, Operation.Base base) {
    this.view = view;
    nodes = ((StateView) view).getNodes();
    List<Id> ids = new ArrayList<>(base.ownEdits());
    if (base.version() != null) {
      ids.addAll(base.version());
    }
    ids.forEach(id -> seenCounters.merge(id.site(), id.counter(), Math::max));
  }

  /** Returns false if no cell starts at {@code rowIndex} and {@code columnIndex}. */
  public boolean hasChangedCell(Grid grid, int rowIndex, int columnIndex) {
    return grid.rows().get(rowIndex).cells().stream()
        .filter(cell -> cell.columnIndex() == columnIndex)
        .anyMatch(
            cell ->
                cell.entries().stream().anyMatch(this::hasChangedContent)
                    || grid.rows().subList(rowIndex, rowIndex + cell.rowSpan()).stream()
                        .anyMatch(row -> hasChangedSlot(grid, row, cell)));
  }

  private boolean hasChangedContent(NodeView entry) {
    List<Node> members = new ArrayList<>();
    view.walkSubtree(entry.id(), (node, _) -> members.add(getNode(node)));
    return members.stream()
        .flatMap(member -> Stream.of(member, nodes.getTextFamily(member)))
        .flatMap(holder -> Arrays.stream(holder.getEntries()))
        .anyMatch(each -> CONTENT_KINDS.contains(each.kind()) && !isSeen(each.id()));
  }

  private boolean hasChangedSlot(Grid grid, Grid.Row row, Grid.Cell cell) {
    return grid
        .columns()
        .subList(cell.columnIndex(), cell.columnIndex() + cell.columnSpan())
        .stream()
        .flatMap(column -> SlotRecords.listRecords(getNode(row.node()), column.id()).stream())
        .filter(record -> record.contentHash() != SlotRecords.ANY_HASH)
        .map(SlotRecord::id)
        .anyMatch(id -> !isSeen(id));
  }

  private Node getNode(NodeView node) {
    return nodes.getNode(nodes.sites.pack(node.id()));
  }

  private boolean isSeen(long id) {
    return PackedIds.getSiteIndex(id) == SiteTable.INITIAL_SITE
        || PackedIds.getCounter(id) <= seenCounters.getOrDefault(nodes.sites.unpack(id).site(), 0);
  }
}
