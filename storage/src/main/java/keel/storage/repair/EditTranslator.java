package keel.storage.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.TreeChange;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import org.jspecify.annotations.Nullable;

/**
 * Finds operations that change {@code target} as the latest edit has changed {@code source}. The
 * two documents showed the same tree before it, apart from the ids in {@code copiesByNode}. One
 * use.
 */
final class EditTranslator {
  private final Document source;
  private final Document target;
  private final Map<Id, Id> copiesByNode;
  private final List<Operation> operations = new ArrayList<>();

  /** The nodes of {@code source} that the operations create, in the order of their receipt. */
  final List<Id> createdNodes = new ArrayList<>();

  /** The nodes of {@code source} that the operations change, or insert with their subtrees. */
  final Set<Id> changedNodes = new LinkedHashSet<>();

  EditTranslator(Document source, Document target, Map<Id, Id> copiesByNode) {
    this.source = source;
    this.target = target;
    this.copiesByNode = copiesByNode;
  }

  /**
   * Returns null unless a trial shows that the operations have exactly the result of the edit.
   *
   * @param newNodes those that the edit has created
   * @throws keel.core.InvalidOperationException if {@code target} refuses an operation
   */
  @Nullable List<Operation> translateChanges(List<TreeChange> changes, Set<Id> newNodes) {
    for (TreeChange change : changes) {
      if (!addChange(change, newNodes)) {
        return null;
      }
    }
    if (operations.isEmpty() && changedNodes.isEmpty()) {
      return null;
    }
    List<Operation> markChanges =
        operations.isEmpty() ? listMarkChanges() : runTrial(_ -> listMarkChanges());
    operations.addAll(markChanges);
    return !operations.isEmpty() && runTrial(this::hasEqualNodes) ? operations : null;
  }

  private boolean addChange(TreeChange change, Set<Id> newNodes) {
    switch (change) {
      case TreeChange.Insert(NodeView node, _, _) -> {
        Id parent = Objects.requireNonNull(node.parent());
        if (!newNodes.contains(parent)) {
          operations.add(
              new Operation.Insert(
                  getCopy(parent), findPosition(node.id(), newNodes), readContent(node.id())));
          changedNodes.add(node.id());
        }
        return newNodes.contains(node.id());
      }
      case TreeChange.Move(Id node, Id parent, _) ->
          addOperation(
              node,
              new Operation.Move(getCopy(node), getCopy(parent), findPosition(node, newNodes)));
      case TreeChange.Relabel(Id node, String label) ->
          addOperation(node, new Operation.Relabel(getCopy(node), label));
      case TreeChange.SetAttribute(Id node, String name, var value) ->
          addOperation(node, new Operation.SetAttribute(getCopy(node), name, value));
      case TreeChange.Splice(Id node, int offset, int deleteCount, String insert, _) ->
          addOperation(
              node, new Operation.Splice(getCopy(node), offset, deleteCount, insert, null));
      case TreeChange.SetMarks(Id node, _) -> {
        if (!newNodes.contains(node)) {
          changedNodes.add(node);
        }
      }
      case TreeChange.Delete _, TreeChange.SetState _ -> {
        return false;
      }
    }
    return true;
  }

  private void addOperation(Id node, Operation operation) {
    changedNodes.add(node);
    operations.add(operation);
  }

  /** An operation cannot name a node of its own edit, so several new siblings need an anchor. */
  private Position findPosition(Id node, Set<Id> newNodes) {
    List<Id> siblings = source.getChildren(Objects.requireNonNull(source.getNode(node).parent()));
    int index = siblings.indexOf(node);
    if (index <= 0) {
      return Position.FIRST;
    }
    Id previous = siblings.get(index - 1);
    return newNodes.contains(previous) ? Position.LAST : new Position.After(getCopy(previous));
  }

  private NodeContent readContent(Id id) {
    NodeView node = source.getNode(id);
    createdNodes.add(id);
    return new NodeContent(
        node.type(),
        node.label(),
        node.text(),
        node.attributes(),
        node.marks(),
        source.getChildren(id).stream().map(this::readContent).toList());
  }

  private List<Operation> listMarkChanges() {
    List<Operation> changes = new ArrayList<>();
    for (Id node : changedNodes) {
      if (!createdNodes.contains(node)) {
        Id copy = getCopy(node);
        List<Mark> expected = source.getNode(node).marks();
        List<Mark> actual = target.getNode(copy).marks();
        for (Mark mark : actual) {
          if (!expected.contains(mark)) {
            changes.add(new Operation.RemoveMark(copy, mark.from(), mark.to(), mark.type(), null));
          }
        }
        expected.stream()
            .filter(mark -> !actual.contains(mark))
            .forEach(mark -> changes.add(new Operation.AddMark(copy, mark, null)));
      }
    }
    return changes;
  }

  /**
   * Applies the operations tentatively, and passes the nodes that they create to {@code reader}.
   */
  private <T> T runTrial(Function<List<Id>, T> reader) {
    PendingEdit trial = target.prepareEdit("", operations, 0);
    try {
      return reader.apply(trial.getCreated());
    } finally {
      trial.abort();
    }
  }

  private boolean hasEqualNodes(List<Id> createdCopies) {
    if (createdCopies.size() != createdNodes.size()
        || source.getNodeCount() != target.getNodeCount()) {
      return false;
    }
    Map<Id, Id> newCopies = new HashMap<>();
    for (int index = 0; index < createdNodes.size(); index++) {
      newCopies.put(createdNodes.get(index), createdCopies.get(index));
    }
    Function<Id, Id> copyFinder = id -> newCopies.getOrDefault(id, getCopy(id));
    Set<Id> nodes = new TreeSet<>(changedNodes);
    nodes.addAll(createdNodes);
    Set<Id> parents = new TreeSet<>();
    for (Id id : nodes) {
      NodeView node = source.getNode(id);
      NodeView copy = target.getNode(copyFinder.apply(id));
      if (node.state() != NodeState.LIVE || !listContent(node).equals(listContent(copy))) {
        return false;
      }
      parents.add(Objects.requireNonNullElse(node.parent(), id));
    }
    return parents.stream()
        .allMatch(
            parent ->
                source.getChildren(parent).stream()
                    .map(copyFinder)
                    .toList()
                    .equals(target.getChildren(copyFinder.apply(parent))));
  }

  private static List<Object> listContent(NodeView node) {
    return List.of(
        node.type(), node.label(), node.text(), node.attributes(), node.marks(), node.state());
  }

  private Id getCopy(Id node) {
    return copiesByNode.getOrDefault(node, node);
  }
}
