package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.MergeRules;
import keel.core.NodeView;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry.SlotRecord;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.SlotRecords;
import keel.core.table.TableAttributes;
import keel.core.table.TableNodes;
import keel.core.table.TableSource;
import keel.core.tree.ChildLists;

/** The table around one entry, read from the stored nodes for the conflicts of that entry. */
final class StoredTable implements TableNodes {
  private static final int MAX_LEADING_ROW_COUNT = 4;

  final Node row;
  final Node table;

  private final NodeSource nodes;
  private final Map<Id, List<Id>> selectedChildren = new HashMap<>(0);
  private final LongSet selectedRowIds = new LongOpenHashSet(0);

  /** {@code node} is an entry or its row. */
  StoredTable(NodeSource nodes, Node node) {
    this.nodes = nodes;
    row = node.type.equals("row") ? node : nodes.getOwner(node.placement);
    Node ancestor = row;
    for (Node parent = nodes.getParent(row);
        parent != null
            && (ancestor.id == row.id || TableSource.GROUP_TYPES.contains(ancestor.type));
        parent = nodes.getParent(parent)) {
      ancestor = parent;
    }
    table = ancestor;
  }

  /** Hides all rows other than {@code rows}, which are siblings of {@link #row}. */
  void selectRows(List<Node> rows) {
    Node group = nodes.getOwner(row.placement);
    selectChildren(table, List.of(group));
    selectChildren(group, rows);
    rows.forEach(each -> selectedRowIds.add(each.id));
  }

  /**
   * The slot records of the row name such entries, however far above they start. A record that is
   * no longer true is a conflict of its own span.
   */
  @Override
  public List<Integer> listColumnsOfOmittedSpans(Id id) {
    long rowId = nodes.sites.pack(id);
    return selectedRowIds.contains(rowId)
        ? nodes.getNode(rowId).<SlotRecord>getList(EntryKind.SLOT).stream()
            .filter(record -> !SlotRecords.isReleased(record) && isOmittedSpan(record.entry()))
            .map(record -> TableSource.getNumber(record.columns()))
            .toList()
        : List.of();
  }

  /** Returns whether {@code entryId} is an unpinned entry in an omitted row of the same group. */
  private boolean isOmittedSpan(long entryId) {
    Node entry = nodes.findVisibleNode(entryId);
    Node entryRow = entry == null ? null : nodes.getParent(entry);
    return entry != null
        && entryRow != null
        && !selectedRowIds.contains(entryRow.id)
        && entryRow.placement.family() == row.placement.family()
        && !RowCopies.hasAttribute(entry, TableAttributes.COLUMN::equals);
  }

  /**
   * Keeps the column specifications, which precede all rows but those that were moved to the start.
   */
  private void selectChildren(Node parent, List<Node> children) {
    List<Id> ids = new ArrayList<>();
    int rowCount = 0;
    for (int index = 0; index < parent.getChildCount(); index++) {
      Node child = nodes.findVisibleNode(parent.getChild(index));
      if (child != null) {
        if (!child.type.equals("row") && !TableSource.GROUP_TYPES.contains(child.type)) {
          ids.add(nodes.sites.unpack(child.id));
        } else if (++rowCount > MAX_LEADING_ROW_COUNT) {
          break;
        }
      }
    }
    children.forEach(child -> ids.add(nodes.sites.unpack(child.id)));
    selectedChildren.put(nodes.sites.unpack(parent.id), ids);
  }

  @Override
  public NodeView getNode(Id id) {
    Node node = nodes.sites.findIndex(id.site()) < 0 ? null : nodes.findNode(nodes.sites.pack(id));
    if (node == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_NODE, "this peer has no node " + id);
    }
    return NodeViews.createView(nodes, node);
  }

  @Override
  public List<Id> getChildren(Id id) {
    List<Id> selected = selectedChildren.get(id);
    return selected != null
        ? selected
        : ChildLists.getVisibleChildren(nodes, nodes.getNode(nodes.sites.pack(id)))
            .longStream()
            .mapToObj(nodes.sites::unpack)
            .toList();
  }

  @Override
  public List<Id> getRestorableChildren(Id id) {
    return ChildLists.listRestorableChildren(nodes, nodes.getNode(nodes.sites.pack(id)))
        .longStream()
        .mapToObj(nodes.sites::unpack)
        .toList();
  }

  @Override
  public MergeRules getRules() {
    return nodes.getRules();
  }
}
