package keel.formats.jsonl;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import keel.core.NodeContent;
import keel.formats.presentation.Grids;
import keel.formats.presentation.Role;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;

/**
 * Compensates for the deleted content of retained nodes, which an import of JSON Lines makes live.
 */
final class RetainedImport {
  private static final String COLUMN_ATTRIBUTE = Reserved.PREFIX + "column";
  private static final Set<String> COLUMN_NAME_ATTRIBUTES =
      Set.of(COLUMN_ATTRIBUTE, "colname", "namest", "spanname");

  private RetainedImport() {}

  /** A column's name is resolved only if {@code hasColumnSpecs}. */
  static void pinColumn(NodeContent cell, String column, boolean hasColumnSpecs) {
    if (cell.type().startsWith("entry") && !(hasColumnSpecs && namesColumn(cell))) {
      cell.attributes().putIfAbsent(COLUMN_ATTRIBUTE, column);
    }
  }

  /** Returns the empty cells that must precede {@code cell}, which cannot name its column. */
  static Collection<NodeContent> createFillers(NodeContent cell, int emptyColumnCount) {
    return Collections.nCopies(
        emptyColumnCount, NodeContent.of(cell.type().replace("chdesc", "choption"), "", ""));
  }

  static void markUnknownColumn(NodeContent cell) {
    if (!namesColumn(cell)) {
      cell.children().add(createNotice("the column of this cell is unknown"));
    }
  }

  /** A table holds only its parts, and a map entry its topic. */
  static boolean canHoldNotice(NodeContent node) {
    return !Grids.holdsCells(node.type())
        && Role.fromType(node.type()) != Role.TABLE
        && node.children().stream()
            .noneMatch(child -> child.attributes().containsKey(Reserved.FILE));
  }

  /** Inserts a notice after the title of {@code node}. */
  static void markIncomplete(NodeContent node) {
    List<NodeContent> children = node.children();
    long titleCount =
        children.stream()
            .takeWhile(child -> Titles.isTitle(child.type()) || Titles.isWrapper(child.type()))
            .count();
    children.add(
        (int) titleCount,
        createNotice("this was deleted and edited concurrently, so content may be missing"));
  }

  private static NodeContent createNotice(String reason) {
    return NodeContent.of("para", "", "[INCOMPLETE: " + reason + ".]");
  }

  private static boolean namesColumn(NodeContent cell) {
    return !Collections.disjoint(cell.attributes().keySet(), COLUMN_NAME_ATTRIBUTES);
  }
}
