package keel.formats.presentation;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/**
 * Decides which subtrees the manual of one hull excludes. It changes no number. A node that cannot
 * be excluded safely stays, and its presentation states its condition.
 */
public final class HullFilter {
  /** Null for a filter that excludes nothing. */
  public final @Nullable String hull;

  private final Presenter presenter;
  private final ManualTree tree;
  private final Hulls hulls;

  /** By table, the rows that a cell spanning several rows covers. */
  private final Map<Id, Set<Id>> spannedRowsByTable = ManualTree.createCache();

  HullFilter(Presenter presenter, ManualTree tree, @Nullable String hull) {
    this.presenter = presenter;
    this.tree = tree;
    this.hull = hull;
    hulls = hull == null ? new Hulls(List.of()) : Hulls.readHulls(tree.getDocument());
    if (hull != null) {
      hulls.checkHull(hull);
    }
  }

  /**
   * Returns whether the filter excludes {@code node} with its subtree. It ignores the ancestors.
   */
  public boolean isExcluded(NodeView node) {
    return hull != null
        && (isMarkedForOtherHulls(node) || namesTopicOfOtherHulls(node))
        && isExcludable(node);
  }

  /** Returns the outermost of {@code node} and its ancestors that is excluded, or null. */
  public @Nullable NodeView findExcludedAncestor(NodeView node) {
    return hull == null
        ? null
        : tree.listPath(node).stream().filter(this::isExcluded).findFirst().orElse(null);
  }

  /** Returns the text that stands for an excluded node. */
  public String formatNotice() {
    return "[Not for hull " + hull + "]";
  }

  /** Returns {@code caption}, which may be empty, after the name of the hull. */
  public String formatCaption(String caption) {
    return hull == null
        ? caption
        : "For hull " + hull + " only" + (caption.isEmpty() ? "" : ". " + caption);
  }

  /**
   * Returns whether a hull condition on {@code node} would take effect. Without a cell, heading row
   * or spanned row, the other cells of a table would be misread. A warning, and a part of any note,
   * can apply to the content that stays.
   */
  public boolean isExcludable(NodeView node) {
    Role role = presenter.findRole(node);
    if (node.parent() == null
        || node.type().startsWith("#")
        || node.attributes().containsKey(Reserved.LABEL)
        || tree.isReferencedTopic(node)
        || role == Role.ENTRY
        || role == Role.ROWS
        || role == Role.HIDDEN
        || presenter.warnings.isWarning(node)
        || (role == Role.TABLE && presenter.warnings.containsWarning(node))) {
      return false;
    }
    NodeView parent = tree.getNode(node.parent());
    return !isInAdmonition(parent)
        && (role != Role.ROW
            || !(presenter.warnings.isHeadingRow(node)
                || isSpanned(node)
                || presenter.warnings.containsWarning(Grids.findTable(tree, node))));
  }

  /** Returns whether {@code node} is a note or a warning, or is in one. */
  boolean isInAdmonition(NodeView node) {
    return tree.listPath(node).stream()
        .anyMatch(
            step ->
                Role.fromType(step.type()).isAdmonition() || presenter.warnings.isWarning(step));
  }

  /** A condition with an open conflict may yet include the hull. */
  private boolean isMarkedForOtherHulls(NodeView node) {
    List<String> marked = hulls.findMarkedHulls(node.attributes());
    return marked != null
        && !marked.contains(hull)
        && tree.getDocument().getConflicts(node.id()).stream()
            .noneMatch(
                conflict ->
                    conflict.attribute() != null
                        && Hulls.CONDITION_ATTRIBUTES.contains(conflict.attribute()));
  }

  /** The condition of a DITA topic does not apply to the map entries under its own. */
  private boolean namesTopicOfOtherHulls(NodeView entry) {
    NodeView topic = tree.findTopic(entry);
    return topic != null
        && isMarkedForOtherHulls(topic)
        && tree.findChild(
                entry, type -> !type.equals(topic.type()) && !type.matches("topicmeta|#.*"))
            == null;
  }

  private boolean isSpanned(NodeView row) {
    NodeView table = Grids.findTable(tree, row);
    return spannedRowsByTable
        .computeIfAbsent(table.id(), _ -> listSpannedRows(table))
        .contains(row.id());
  }

  private Set<Id> listSpannedRows(NodeView table) {
    Set<Id> spannedRows = new HashSet<>();
    int remainingRowCount = 0;
    for (Grid.Row row : Grids.readGrid(tree, table).rows()) {
      boolean isCovered = --remainingRowCount > 0;
      for (Grid.Cell cell : row.cells()) {
        remainingRowCount = Math.max(remainingRowCount, cell.rowSpan());
      }
      if (isCovered || remainingRowCount > 1) {
        spannedRows.add(row.node().id());
      }
    }
    return spannedRows;
  }
}
