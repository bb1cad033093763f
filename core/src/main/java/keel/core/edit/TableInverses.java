package keel.core.edit;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keel.core.conflict.RowCopies;
import keel.core.state.Entry;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.TableSource;

/**
 * Groups the inverses of one edit by the table whose rows or merged cells they change. Tables
 * between which the edit has moved a row are one group.
 */
final class TableInverses {
  private final NodeSource nodes;

  /** By the id of each table, that of the table which names its group. */
  private final Long2LongMap groupIds = new Long2LongOpenHashMap(0);

  private TableInverses(NodeSource nodes) {
    this.nodes = nodes;
  }

  /** Leaves out the inverses of all other nodes. */
  static Collection<List<Inverse>> groupByTable(NodeSource nodes, List<Inverse> inverses) {
    TableInverses tables = new TableInverses(nodes);
    inverses.forEach(tables::addTables);
    Map<Long, List<Inverse>> groups = new LinkedHashMap<>();
    for (Inverse inverse : tables.groupIds.isEmpty() ? List.<Inverse>of() : inverses) {
      Node table = nodes.getNode(inverse.node());
      while (table != null && !tables.groupIds.containsKey(table.id)) {
        table = nodes.getParent(table);
      }
      if (table != null && !(inverse instanceof Inverse.Skipped)) {
        groups.computeIfAbsent(tables.groupIds.get(table.id), _ -> new ArrayList<>()).add(inverse);
      }
    }
    return groups.values();
  }

  private void addTables(Inverse inverse) {
    switch (inverse) {
      case Inverse.RevertMove move -> addMove(nodes.getNode(move.node()), move.previous());
      case Inverse.RepeatMove move -> addMove(nodes.getNode(move.node()), move.target());
      case Inverse.DeleteNode _, Inverse.RevertDelete _, Inverse.RepeatDelete _ -> {
        Node node = nodes.getNode(inverse.node());
        Node row = RowCopies.isCopy(node) ? nodes.getOwner(node.placement) : node;
        if (isRow(row)) {
          addTable(row.placement);
        }
      }
      case Inverse.RevertValues _ when NarrowedCells.isGuard(inverse) ->
          Optional.ofNullable(nodes.getParent(nodes.getNode(inverse.node())))
              .filter(this::isRow)
              .ifPresent(row -> addTable(row.placement));
      default -> {}
    }
  }

  private void addMove(Node node, Entry.Placement destination) {
    if (isRow(node)) {
      long first = addTable(node.placement);
      long second = addTable(destination);
      if (first != second) {
        groupIds.replaceAll((_, groupId) -> groupId == second ? first : groupId);
      }
    }
  }

  /** Returns the id of the group. */
  private long addTable(Entry.Placement rowPlacement) {
    Node parent = nodes.getOwner(rowPlacement);
    Node grandparent =
        TableSource.GROUP_TYPES.contains(parent.type) ? nodes.getParent(parent) : null;
    return groupIds.computeIfAbsent(
        grandparent == null ? parent.id : grandparent.id, (long id) -> id);
  }

  private boolean isRow(Node node) {
    return node.type.equals("row") && nodes.getParent(node) != null;
  }
}
