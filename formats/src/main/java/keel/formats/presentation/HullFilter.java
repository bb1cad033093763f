package keel.formats.presentation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.core.view.CachingView;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;
import org.jspecify.annotations.Nullable;

/**
 * Decides which subtrees the manual of one hull excludes. It changes no number. A node that cannot
 * be excluded safely stays, and its presentation states its condition.
 */
public final class HullFilter {
  private static final Set<String> LABEL_TYPES =
      Set.of("caption", "ddhd", "dlhead", "dthd", "seg", "segtitle", "title");
  private static final Set<String> DEFINITION_TYPES =
      Set.of("dd", "glossdef", "listItemDefinition", "pd");

  /** A conflict within a larger subtree, such as a chapter, does not keep that for other hulls. */
  private static final int MAX_KEPT_NODE_COUNT = 32;

  /** Null for a filter that excludes nothing. */
  public final @Nullable String hull;

  private final Presenter presenter;
  private final ManualTree tree;
  private final Hulls hulls;

  /** By table, the rows that a cell spanning several rows covers. */
  private final Map<Id, Set<Id>> spannedRowsByTable = ManualTree.createCache();

  private final Map<Id, Boolean> unreviewedByNode = ManualTree.createCache();

  /** By DITA topic, the entry that prints it by reference. Null until it is needed. */
  private @Nullable Map<Id, NodeView> substituteEntries;

  HullFilter(Presenter presenter, ManualTree tree, @Nullable String hull) {
    this.presenter = presenter;
    this.tree = tree;
    this.hull = hull;
    hulls = hull == null ? new Hulls(List.of(), List.of()) : Hulls.readHulls(tree.getDocument());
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
   * Returns whether a hull condition on {@code node} would take effect. Without a cell, heading
   * row, spanned row or term, the other values would be misread. A warning, and a part of any note,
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
        && !labelsOtherValues(node, parent)
        && (role != Role.ROW
            || !(presenter.warnings.isHeadingRow(node)
                || isSpanned(node)
                || presenter.warnings.containsWarning(Grids.findTable(tree, node))));
  }

  /** Returns whether other values depend on {@code node} for their term, column, unit or number. */
  private boolean labelsOtherValues(NodeView node, NodeView parent) {
    String type = node.type();
    return Profile.NAMES.contains(type)
        || LABEL_TYPES.contains(type)
        || "term".equals(Profile.STYLES.get(type))
        || ItemNumbers.holdsAlternatives(type)
        || ItemNumbers.holdsAlternatives(parent.type())
        || (type.equals("member") && ListColumns.countColumns(parent.attributes()) > 1)
        || (Titles.isWrapper(type) && !tree.isDita(node) && !parent.label().isEmpty())
        || "line".equals(Profile.STYLES.get(parent.type()));
  }

  /**
   * Returns whether {@link #formatNotice} must stand for {@code excluded}, because a number, term
   * or caption would otherwise seem to have no content, or that of the next one.
   */
  public boolean needsNotice(NodeView excluded) {
    NodeView parent = tree.findNode(excluded.parent());
    if (presenter.isNumberedItem(excluded) || isDefinition(excluded)) {
      return true;
    } else if (parent == null
        || !parent.text().isBlank()
        || !(presenter.isNumberedItem(parent)
            || isDefinition(parent)
            || Role.fromType(parent.type()) == Role.ENTRY
            || parent.type().matches("fig|figure|example|equation"))) {
      return false;
    }
    List<NodeView> content = listInstructions(parent);
    return excluded.type().equals("cmd")
        || (!content.isEmpty()
            && content.getFirst().id().equals(excluded.id())
            && content.stream().allMatch(this::isExcluded));
  }

  /** Returns the printed children of {@code parent} that are no notes or warnings. */
  public List<NodeView> listInstructions(NodeView parent) {
    return tree.getChildren(parent).stream()
        .map(tree::getNode)
        .filter(
            child ->
                presenter.isPrintedContent(child)
                    && !presenter.findRole(child).isAdmonition()
                    && !presenter.warnings.isWarning(child))
        .toList();
  }

  /** Returns whether {@code node} is what a term stands for. */
  public boolean isDefinition(NodeView node) {
    return DEFINITION_TYPES.contains(node.type())
        || (node.type().equals("listitem")
            && node.parent() != null
            && tree.getType(node.parent()).equals("varlistentry"));
  }

  /** Returns whether only the entries above the DITA {@code topic} exclude it. */
  boolean isExcludedByEntry(NodeView topic) {
    return hull != null && !isMarkedForOtherHulls(topic) && findExcludedAncestor(topic) != null;
  }

  /**
   * Returns the first map entry of this hull that prints the topic around {@code node} in place of
   * the excluded entry that holds it, or null.
   */
  public @Nullable NodeView findSubstituteEntry(NodeView node) {
    for (NodeView step : tree.listPath(node).reversed()) {
      if (tree.isReferencedTopic(step)) {
        return getSubstituteEntries().get(step.id());
      } else if (isExcluded(step)) {
        NodeView topic = step.id().equals(node.id()) ? tree.findTopic(step) : null;
        return topic == null ? null : getSubstituteEntries().get(topic.id());
      }
    }
    return null;
  }

  private Map<Id, NodeView> getSubstituteEntries() {
    if (substituteEntries == null) {
      Map<Id, NodeView> entries = new HashMap<>();
      tree.walkNodes(
          tree.getNode(tree.getDocument().getRootId()),
          node -> {
            if (Role.fromType(node.type()) != Role.OTHER
                || Profile.BODIES.contains(node.type())
                || isExcluded(node)) {
              return false;
            }
            NodeView topic = tree.isMapEntry(node) ? presenter.findReusedNode(node) : null;
            if (topic != null) {
              entries.putIfAbsent(topic.id(), node);
            }
            return true;
          });
      substituteEntries = entries;
    }
    return substituteEntries;
  }

  /** Returns whether {@code node} is a note or a warning, or is in one. */
  boolean isInAdmonition(NodeView node) {
    List<NodeView> path = tree.listPath(node);
    // The types go first, because Warnings asks this about each note to find its severity.
    return path.stream().anyMatch(step -> Role.fromType(step.type()).isAdmonition())
        || path.stream().anyMatch(presenter.warnings::isWarning);
  }

  /** A condition with an open conflict may yet include the hull. */
  boolean isMarkedForOtherHulls(NodeView node) {
    List<String> marked = hulls.findMarkedHulls(node.attributes());
    return marked != null
        && !marked.contains(hull)
        && tree.getDocument().getConflicts(node.id()).stream()
            .noneMatch(
                conflict ->
                    conflict.attribute() != null
                        && Hulls.CONDITION_ATTRIBUTES.contains(conflict.attribute()))
        && !unreviewedByNode.computeIfAbsent(node.id(), this::hasUnreviewedDescendant);
  }

  /** Returns whether a small subtree has content whose conflict names a change of its root. */
  private boolean hasUnreviewedDescendant(Id root) {
    CachingView document = tree.getDocument();
    if (!document.hasConditionChange(root)) {
      return false;
    }
    List<Id> ids = new ArrayList<>(List.of(root));
    for (int index = 0; index < ids.size(); index++) {
      List<Id> children = document.getChildren(ids.get(index));
      if (ids.size() + children.size() > MAX_KEPT_NODE_COUNT) {
        return false;
      }
      ids.addAll(children);
    }
    return ids.stream()
        .skip(1)
        .flatMap(id -> document.getConflicts(id).stream())
        .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION)
        .flatMap(conflict -> conflict.sides().stream())
        .anyMatch(side -> root.equals(side.target()));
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
