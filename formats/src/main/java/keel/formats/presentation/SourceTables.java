package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.DocumentView;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;

/**
 * Adds {@link TableAttributes#SOURCE_TABLE} to inserted references to rows. The merge resolves no
 * references, and needs that table to list a column change in it as a conflict.
 */
public final class SourceTables {
  private final Presenter presenter;

  private SourceTables(DocumentView document) {
    TargetIndex index = TargetIndex.build(document);
    presenter = new Presenter(new ManualTree(document), () -> index);
  }

  /** Returns whether {@link #bindReferences} may change {@code operations}. */
  public static boolean insertsReference(List<Operation> operations) {
    return operations.stream()
        .anyMatch(
            operation ->
                operation instanceof Operation.Insert insert && hasReference(insert.content()));
  }

  /** Reads all of {@code document} if {@link #insertsReference} is true. */
  public static List<Operation> bindReferences(DocumentView document, List<Operation> operations) {
    if (!insertsReference(operations)) {
      return operations;
    }
    SourceTables tables = new SourceTables(document);
    List<Operation> result = new ArrayList<>(operations);
    result.replaceAll(
        operation ->
            operation instanceof Operation.Insert insert ? tables.bindInsert(insert) : operation);
    return result;
  }

  private static boolean hasReference(NodeContent content) {
    for (NodeContent child : content.children()) {
      if (hasReference(child)) {
        return true;
      }
    }
    return isReference(content);
  }

  private static boolean isReference(NodeContent content) {
    return TableSource.CONTENT_REFERENCES.stream().anyMatch(content.attributes()::containsKey)
        && Grids.holdsCells(content.type());
  }

  private Operation bindInsert(Operation.Insert insert) {
    NodeView parent = presenter.tree.findNode(insert.parent());
    return parent == null
        ? insert
        : new Operation.Insert(
            insert.parent(), insert.position(), bindContent(insert.content(), parent));
  }

  private NodeContent bindContent(NodeContent content, NodeView parent) {
    Map<String, String> attributes = content.attributes();
    Targets.Target target =
        isReference(content)
            ? presenter.targets.findReused(new Markup(content.type(), attributes, parent, true))
            : null;
    if (target != null) {
      attributes = new TreeMap<>(attributes);
      attributes.put(
          TableAttributes.SOURCE_TABLE,
          Grids.findTable(presenter.tree, target.node()).id().toString());
    }
    List<NodeContent> children = new ArrayList<>(content.children());
    children.replaceAll(child -> bindContent(child, parent));
    return new NodeContent(
        content.type(), content.label(), content.text(), attributes, content.marks(), children);
  }
}
