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
 */
public record ImportTarget(String parent, @Nullable String after) {
  /** Returns the inserts of {@code subtrees}, which end up in that order. */
  public List<Operation> createOperations(DocumentView document, List<NodeContent> subtrees) {
    Id parentId = RequestIds.parseNodeId(parent, document.getRootId());
    // An insert under a deleted node is legal, but the import would seem to have vanished.
    if (document.getNode(parentId).state() == NodeState.DELETED) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "parent " + parent + " is deleted, expected a visible node");
    }
    Position position = Position.LAST;
    if (after != null) {
      Id sibling = RequestIds.parseNodeId(after, document.getRootId());
      if (!document.getChildren(parentId).contains(sibling)) {
        throw new InvalidOperationException(
            InvalidOperationException.Code.BAD_REQUEST,
            "after=" + after + " is not a visible child of parent " + parent);
      }
      position = new Position.After(sibling);
    }
    List<Operation> operations = new ArrayList<>();
    for (NodeContent subtree : after == null ? subtrees : subtrees.reversed()) {
      String importName =
          Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
      operations.add(
          new Operation.Insert(
              parentId, position, ImportScopes.isolateImport(subtree, importName)));
    }
    return operations;
  }
}
