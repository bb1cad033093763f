package keel.core.table.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.CalsAttributes;
import keel.core.table.TableAttributes;
import keel.core.view.CachingView;

/**
 * The operations of one table command.
 *
 * @param pins make entries name the columns that they are in, which changes no grid. They must not
 *     be undone with the command, because later edits rely on them. They are in reverse document
 *     order, so the grid is also unchanged after any prefix
 * @param changes the command itself, which follows the pins
 */
public record TablePlan(List<Operation> pins, List<Operation> changes) {
  static TablePlan createUnpinned(Operation change) {
    return new TablePlan(List.of(), List.of(change));
  }

  /** Returns the plan as one edit, for a caller that never undoes it. */
  public List<Operation> listOperations() {
    return Stream.concat(pins.stream(), changes.stream()).toList();
  }

  /**
   * Returns the changes for an author who saw {@code base}. An empty entry that is newer stays in
   * its deleted column, as it does after a concurrent deletion, since deleting it would be a
   * conflict.
   */
  public List<Operation> listChangesAtVersion(DocumentView planned, Operation.Base base) {
    return changes.stream()
        .filter(
            change ->
                !(change instanceof Operation.Delete(Id node)
                    && Objects.requireNonNull(base.version()).stream()
                        .noneMatch(
                            latest ->
                                latest.site() == node.site() && latest.counter() >= node.counter())
                    && isPlainEmptyEntry(planned, planned.getNode(node))))
        .toList();
  }

  private static boolean isPlainEmptyEntry(DocumentView document, NodeView node) {
    return node.type().equals("entry")
        && node.text().isEmpty()
        && node.label().isEmpty()
        && node.attributes().keySet().equals(Set.of(TableAttributes.COLUMN))
        && document.getChildren(node.id()).isEmpty();
  }

  /**
   * Returns {@code changes}, with the version of {@code planned} as their base if they delete
   * content that differs in {@code current}. Other deletions do without, as it lengthens each
   * marker.
   */
  public static List<Operation> addBaseVersion(
      List<Operation> changes, DocumentView planned, DocumentView current) {
    DocumentView before = new CachingView(planned);
    DocumentView after = new CachingView(current);
    if (changes.stream()
        .noneMatch(
            change ->
                change instanceof Operation.Delete(Id node)
                    && !listContent(before, node).equals(listContent(after, node)))) {
      return changes;
    }
    List<Id> version = new ArrayList<>();
    planned.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    return Stream.concat(changes.stream(), Stream.of(new Operation.Base(version, Map.of())))
        .toList();
  }

  private static List<Object> listContent(DocumentView document, Id root) {
    List<Object> content = new ArrayList<>();
    document.walkSubtree(
        root,
        (node, _) ->
            content.add(
                List.of(
                    node.id(),
                    node.label(),
                    node.text(),
                    node.marks(),
                    CalsAttributes.copyAttributes(node.attributes()))));
    return content;
  }
}
