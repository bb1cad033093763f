package keel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.jspecify.annotations.Nullable;

/** Draws valid operations of every kind. The manual is small, so concurrent operations collide. */
public record OperationGenerator(RandomGenerator random, List<String> insertions) {
  private static final int BATCH_CHARACTER_COUNT = 20_000;
  private static final int FRAGMENT_CHARACTER_COUNT = 420_000;

  /** Creates a generator whose splices insert only ASCII. */
  public OperationGenerator(RandomGenerator random) {
    this(random, List.of("x yz", " yz", "yz", "z", ""));
  }

  /** Returns a generator that also inserts two surrogate pairs with the same high surrogate. */
  static OperationGenerator createWithSurrogatePairs(RandomGenerator random) {
    return new OperationGenerator(random, List.of("x yz", " y😀", "yz", "😁", ""));
  }

  /** Returns a subtree with up to {@code depth} levels below its root. */
  public NodeContent createContent(int depth) {
    List<NodeContent> children = new ArrayList<>();
    for (int count = depth == 0 ? 0 : random.nextInt(2, 4); count > 0; count--) {
      children.add(createContent(random.nextInt(depth)));
    }
    String text = random.nextBoolean() ? "" : "set 50 Nm";
    return new NodeContent(
        "section",
        createWord(),
        text,
        random.nextInt(4) == 0 ? Map.of("role", "step") : Map.of(),
        !text.isEmpty() && random.nextBoolean() ? List.of(createMark(4, 6)) : List.of(),
        children);
  }

  /** Returns an operation that is valid on {@code document}, and undoes no edit. */
  public Operation createOperation(Document document) {
    return createOperation(document, TreeView.read(document), List.of());
  }

  Operation createOperation(Document document, TreeView tree, List<Id> ownEdits) {
    while (true) {
      NodeView node = pickElement(tree.nodes());
      if (node.state() != NodeState.DELETED || random.nextInt(3) == 0) {
        Operation operation =
            random.nextInt(5) < 3
                ? createTreeOperation(document, tree, node)
                : createContentOperation(document, node, ownEdits);
        if (operation != null) {
          return operation;
        }
      }
    }
  }

  /** Returns an insert that is too large for an eager message or, rarely, for one frame. */
  Operation createLargeInsert(TreeView tree) {
    char[] text =
        new char[random.nextInt(20) == 0 ? FRAGMENT_CHARACTER_COUNT : BATCH_CHARACTER_COUNT];
    for (int index = 0; index < text.length; index++) {
      text[index] = (char) random.nextInt(' ', '~');
    }
    return new Operation.Insert(
        tree.nodes().getFirst().id(), Position.LAST, NodeContent.of("note", "", new String(text)));
  }

  /** Returns a move of {@code node} under {@code parent}, or null if that is a cycle. */
  Operation.@Nullable Move createMove(Document document, TreeView tree, Id node, Id parent) {
    return !tree.nodesById().containsKey(node)
            || !tree.nodesById().containsKey(parent)
            || mayFormCycle(document, tree, node, parent)
        ? null
        : new Operation.Move(node, parent, pickPosition(document, parent));
  }

  /** A move that names an undone part first splits it off its host again. */
  private static boolean mayFormCycle(Document document, TreeView tree, Id node, Id parent) {
    Id parentHost = document.findTextHost(parent);
    return List.of(node, document.findTextHost(node)).stream()
        .anyMatch(id -> tree.isAncestorOrSelf(id, parent) || tree.isAncestorOrSelf(id, parentHost));
  }

  <E> E pickElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Nullable Operation createTreeOperation(Document document, TreeView tree, NodeView node) {
    Id id = node.id();
    int kind = random.nextInt(20);
    if (kind < 9) {
      return createMove(document, tree, id, pickElement(tree.nodes()).id());
    }
    if (kind < 11) {
      return new Operation.Insert(
          id, pickPosition(document, id), createContent(random.nextInt(4) / 3));
    }
    if (node.parent() == null) {
      return null;
    }
    if (kind < 15) {
      return new Operation.Delete(id);
    }
    if (node.state() != NodeState.LIVE) {
      return new Operation.Restore(id);
    }
    if (kind == 15) {
      List<Id> siblings = document.getChildren(node.parent());
      int index = siblings.indexOf(id);
      Id target = index == 0 ? node.parent() : siblings.get(index - 1);
      return document.getNode(target).state() == NodeState.LIVE
          ? new Operation.JoinText(id, target)
          : null;
    }
    if (kind < 18) {
      List<Id> children = document.getChildren(id);
      return children.isEmpty() ? null : new Operation.Split(id, pickElement(children), null);
    }
    return new Operation.SplitText(id, pickOffset(node.text()), null);
  }

  private @Nullable Operation createContentOperation(
      Document document, NodeView node, List<Id> ownEdits) {
    Id id = node.id();
    int from = pickOffset(node.text());
    int to =
        alignOffset(
            node.text(), from + random.nextInt(Math.min(4, node.text().length() - from + 1)));
    return switch (random.nextInt(12)) {
      case 0 -> new Operation.Relabel(id, createWord());
      case 1 -> new Operation.SetAttribute(id, "role", random.nextBoolean() ? null : createWord());
      case 2 -> from == to ? null : new Operation.AddMark(id, createMark(from, to), null);
      case 3 -> from == to ? null : new Operation.RemoveMark(id, from, to, "bold", null);
      case 4, 5 -> {
        List<Conflict> conflicts = document.getConflicts(id);
        yield conflicts.isEmpty() ? null : new Operation.Dismiss(pickElement(conflicts).id());
      }
      case 6, 7 -> ownEdits.isEmpty() ? null : new Operation.Undo(pickElement(ownEdits));
      default -> new Operation.Splice(id, from, to - from, pickElement(insertions), null);
    };
  }

  private int pickOffset(String text) {
    return alignOffset(text, random.nextInt(text.length() + 1));
  }

  /** Returns {@code offset}, or the end of the surrogate pair of {@code text} that it divides. */
  private static int alignOffset(String text, int offset) {
    return offset < text.length() && Character.isLowSurrogate(text.charAt(offset))
        ? offset + 1
        : offset;
  }

  private Position pickPosition(Document document, Id parent) {
    List<Id> children = document.getChildren(parent);
    int index = random.nextInt(children.size() + 2);
    if (index < children.size()) {
      return new Position.After(children.get(index));
    }
    return index == children.size() ? Position.FIRST : Position.LAST;
  }

  private static Mark createMark(int from, int to) {
    return new Mark(from, to, "bold", Map.of());
  }

  private String createWord() {
    return Integer.toString(random.nextInt(36), 36);
  }
}
