package keel.core.property;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.text.Words;

/** Draws valid operations, mostly moves and deletions on few nodes, so that they collide. */
public record RandomOperations(Random random) {
  static final int MARK_KIND = 22;
  static final int UNDO_KIND = 24;

  public NodeContent createContent(int depth) {
    List<NodeContent> children = new ArrayList<>();
    for (int count = depth == 0 ? 0 : 1 + random.nextInt(3); count > 0; count--) {
      children.add(createContent(random.nextInt(depth)));
    }
    String text = random.nextBoolean() ? "" : "ab cd";
    return new NodeContent(
        "section",
        createWord(),
        text,
        random.nextInt(4) == 0 ? Map.of("role", "x") : Map.of(),
        !text.isEmpty() && random.nextBoolean()
            ? List.of(new Mark(1, 4, "bold", Map.of()))
            : List.of(),
        children);
  }

  /**
   * Returns an operation that is valid on {@code document}; it may undo one of {@code ownEdits}.
   */
  public Operation createOperation(DocumentView document, List<Id> ownEdits) {
    List<NodeView> nodes = Dumps.listAllNodes(document);
    return createOperation(document, ownEdits, () -> pickElement(nodes));
  }

  /** As above, on nodes from {@code nodePicker}. */
  Operation createOperation(
      DocumentView document, List<Id> ownEdits, Supplier<NodeView> nodePicker) {
    while (true) {
      NodeView node = nodePicker.get();
      if (node.state() == NodeState.DELETED && random.nextBoolean()) {
        continue;
      }
      int kind = random.nextInt(30);
      Operation operation =
          kind < 20
              ? createTreeOperation(kind, document, node, nodePicker.get().id())
              : createContentOperation(kind, document, node, ownEdits);
      if (operation != null) {
        return operation;
      }
    }
  }

  public static boolean isAncestorOrSelf(DocumentView document, Id ancestor, Id node) {
    return node != null
        && (node.equals(ancestor)
            || isAncestorOrSelf(document, ancestor, document.getNode(node).parent()));
  }

  /** A move that names an undone part first splits it off its host again. */
  private static boolean mayFormCycle(DocumentView document, Id node, Id parent) {
    return Stream.of(node, document.findTextHost(node))
        .anyMatch(
            ancestor ->
                isAncestorOrSelf(document, ancestor, parent)
                    || isAncestorOrSelf(document, ancestor, document.findTextHost(parent)));
  }

  private Operation createTreeOperation(int kind, DocumentView document, NodeView node, Id other) {
    if (kind < 10) {
      return mayFormCycle(document, node.id(), other)
          ? null
          : new Operation.Move(node.id(), other, pickPosition(document, other));
    }
    if (kind < 12) {
      return new Operation.Insert(
          node.id(), pickPosition(document, node.id()), createContent(random.nextInt(2)));
    }
    if (node.parent() == null) {
      return null;
    }
    if (kind < 15) {
      return new Operation.Delete(node.id());
    }
    if (node.state() != NodeState.LIVE) {
      return kind < 18 ? new Operation.Restore(node.id()) : null;
    }
    List<Id> children = document.getChildren(node.id());
    if (kind == 15) {
      return createJoin(document, node);
    }
    if (kind < 18) {
      return children.isEmpty()
          ? null
          : new Operation.Split(node.id(), pickElement(children), createWord());
    }
    return new Operation.SplitText(
        node.id(), findEnd(node, random.nextInt(node.text().length() + 1)), null);
  }

  /** Returns null unless the live {@code node} follows a live sibling or parent. */
  static Operation createJoin(DocumentView document, NodeView node) {
    List<Id> siblings = document.getChildren(node.parent());
    int index = siblings.indexOf(node.id());
    Id target = index == 0 ? node.parent() : siblings.get(index - 1);
    return document.getNode(target).state() == NodeState.LIVE
        ? new Operation.JoinText(node.id(), target)
        : null;
  }

  /** Returns null if {@code kind}, from 20 to 29, has no valid operation on {@code node}. */
  Operation createContentOperation(
      int kind, DocumentView document, NodeView node, List<Id> ownEdits) {
    int from = findEnd(node, random.nextInt(node.text().length() + 1));
    int to = findEnd(node, from + random.nextInt(Math.min(4, node.text().length() - from + 1)));
    List<Conflict> conflicts = document.getConflicts(node.id());
    return switch (kind) {
      case 20 -> new Operation.Relabel(node.id(), createWord());
      case 21 ->
          new Operation.SetAttribute(
              node.id(),
              random.nextBoolean() ? "role" : "lang",
              random.nextInt(3) == 0 ? null : createWord());
      case MARK_KIND ->
          from == to
              ? null
              : random.nextBoolean()
                  ? new Operation.AddMark(node.id(), new Mark(from, to, "bold", Map.of()), null)
                  : new Operation.RemoveMark(node.id(), from, to, "bold", null);
      case 23 -> conflicts.isEmpty() ? null : new Operation.Dismiss(pickElement(conflicts).id());
      case UNDO_KIND, 25 ->
          ownEdits.isEmpty()
              ? null
              : new Operation.Undo(
                  ownEdits.get(Math.max(0, ownEdits.size() - 1 - random.nextInt(3))));
      default ->
          new Operation.Splice(
              node.id(),
              from,
              to - from,
              "x yz".substring(random.nextInt(5)).replace("y", "𝜎"),
              null);
    };
  }

  private Position pickPosition(DocumentView document, Id parent) {
    List<Id> children = document.getChildren(parent);
    int index = random.nextInt(children.size() + 2);
    return index < children.size()
        ? new Position.After(children.get(index))
        : index == children.size() ? Position.FIRST : Position.LAST;
  }

  private String createWord() {
    return Integer.toString(random.nextInt(36), 36);
  }

  <E> E pickElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static int findEnd(NodeView node, int offset) {
    return Words.findCodePointEnd(node.text(), offset);
  }
}
