package keel.peer.api.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.formats.importer.ImportScopes;
import keel.peer.api.context.RequestIds;
import org.jspecify.annotations.Nullable;

/**
 * Where an import goes in an existing manual.
 *
 * @param parent a node id, or {@code root}
 * @param after the id of the preceding sibling; null for the last position
 * @param before the id of the following sibling, instead of {@code after}
 */
public record ImportTarget(String parent, @Nullable String after, @Nullable String before) {
  public ImportTarget(String parent, @Nullable String after) {
    this(parent, after, null);
  }

  /** Returns the inserts of {@code subtrees}, which end up in that order. */
  public List<Operation> createOperations(DocumentView document, List<NodeContent> subtrees) {
    Id parentId = RequestIds.parseNodeId(parent, document.getRootId());
    // An insert under a deleted node is legal, but the import would seem to have vanished.
    if (document.getNode(parentId).state() == NodeState.DELETED) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "parent " + parent + " is deleted, expected a visible node");
    }
    Position position = findPosition(document, parentId);
    List<Operation> operations = new ArrayList<>();
    for (NodeContent subtree : position.equals(Position.LAST) ? subtrees : subtrees.reversed()) {
      String importName =
          Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
      operations.add(
          new Operation.Insert(
              parentId, position, ImportScopes.isolateImport(subtree, importName)));
    }
    return operations;
  }

  private Position findPosition(DocumentView document, Id parentId) {
    if (after != null && before != null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "after and before are both given, expected at most one");
    }
    String sibling = after != null ? after : before;
    if (sibling == null) {
      return Position.LAST;
    }
    List<Id> children = document.getChildren(parentId);
    int index = children.indexOf(RequestIds.parseNodeId(sibling, document.getRootId()));
    if (index < 0) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          (after != null ? "after=" : "before=")
              + sibling
              + " is not a visible child of parent "
              + parent);
    }
    int previousIndex = after != null ? index : index - 1;
    return previousIndex < 0 ? Position.FIRST : new Position.After(children.get(previousIndex));
  }
}
