package keel.formats.presentation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keel.core.ArchiveUnavailableException;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.TableAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Finds the content references that show the rows of one table in another, whose columns must then
 * agree.
 */
public final class SharedRows {
  private SharedRows() {}

  /**
   * Returns a table whose rows {@code table} reuses, or that reuses its rows, or null. May read the
   * whole manual.
   */
  public static @Nullable NodeView findOtherTable(Presenter presenter, Id table) {
    ManualTree tree = presenter.tree;
    boolean hasXmlId = false;
    for (NodeView part : listRowsAndGroups(tree, table, false)) {
      NodeView source = findSourceTable(presenter, part);
      if (source != null && !source.id().equals(table)) {
        return source;
      }
      hasXmlId |= part.attributes().containsKey("id");
    }
    for (NodeView part :
        hasXmlId
            ? listRowsAndGroups(tree, tree.getDocument().getRootId(), true)
            : List.<NodeView>of()) {
      NodeView source = findSourceTable(presenter, part);
      if (source != null
          && source.id().equals(table)
          && !Grids.findTable(tree, part).id().equals(table)) {
        return Grids.findTable(tree, part);
      }
    }
    return null;
  }

  /**
   * Returns the deleted references that would share rows between {@code table} and another table
   * after a restore, as far as this peer has fetched them. May read the whole memory area.
   */
  public static List<Id> listDeletedReferences(Presenter presenter, Id table) {
    ManualTree tree = presenter.tree;
    Set<Id> references = new LinkedHashSet<>();
    try {
      List<NodeView> parts = new ArrayList<>();
      addAllRowsAndGroups(tree, table, parts);
      parts.stream()
          .filter(part -> !part.state().isVisible() && findSourceTable(presenter, part) != null)
          .forEach(part -> references.add(part.id()));
      if (parts.stream().anyMatch(part -> part.attributes().containsKey("id"))) {
        for (Id root : tree.getDocument().listMemoryRoots()) {
          for (NodeView part : listRowsAndGroups(tree, root, true)) {
            NodeView source = findSourceTable(presenter, part);
            if (source != null && source.id().equals(table)) {
              references.add(part.id());
            }
          }
        }
      }
    } catch (ArchiveUnavailableException e) {
      // A joiner must be able to edit before it has the memory area.
    }
    return List.copyOf(references);
  }

  /**
   * Returns a notice if {@code node} reuses rows of another table whose columns were changed, and
   * does not name that table. If it does, it has a conflict instead; see {@link SourceTables}.
   */
  static List<Presentation.Notice> listColumnNotices(Presenter presenter, NodeView node) {
    NodeView source = Grids.holdsCells(node.type()) ? findSourceTable(presenter, node) : null;
    if (source == null
        || source.id().equals(Grids.findTable(presenter.tree, node).id())
        || source.id().toString().equals(node.attributes().get(TableAttributes.SOURCE_TABLE))
        || source.attributes().keySet().stream().noneMatch(TableAttributes::isColumnChange)) {
      return List.of();
    }
    return List.of(
        new Presentation.Notice(
            Role.NOTE,
            "Reused from a table whose columns were changed: these values may belong under other headings.",
            Link.toNode(source)));
  }

  private static void addAllRowsAndGroups(ManualTree tree, Id parent, List<NodeView> parts) {
    for (Id child : tree.getDocument().getAllChildren(parent)) {
      String type = tree.getType(child);
      if (Grids.holdsCells(type)) {
        parts.add(tree.getNode(child));
      }
      if (Role.fromType(type) == Role.ROWS) {
        addAllRowsAndGroups(tree, child, parts);
      }
    }
  }

  private static @Nullable NodeView findSourceTable(Presenter presenter, NodeView part) {
    NodeView source = presenter.findReusedNode(part);
    return source == null ? null : Grids.findTable(presenter.tree, source);
  }

  /**
   * Returns those with attributes: of the table {@code root}, or if {@code isRecursive} of all
   * tables below it.
   */
  private static List<NodeView> listRowsAndGroups(ManualTree tree, Id root, boolean isRecursive) {
    List<NodeView> parts = new ArrayList<>();
    tree.getDocument()
        .walkSubtree(
            root,
            (node, depth) -> {
              boolean holdsCells = Grids.holdsCells(node.type());
              if (holdsCells && !node.attributes().isEmpty()) {
                parts.add(node);
              }
              return isRecursive || holdsCells || depth == 0;
            });
    return parts;
  }
}
