package keel.core.property;

import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;

/**
 * Draws valid operations on a few sibling paragraphs, mostly joins and splits. Each character other
 * than a space is written only once, so a test can follow it.
 */
public final class ParagraphOperations {
  private final RandomOperations operations;
  private final Random random;
  private char nextCharacter = '一';

  public ParagraphOperations(RandomOperations operations) {
    this.operations = operations;
    random = operations.random();
  }

  public NodeContent createManual() {
    return createSection(
        createSection(createParagraph(), createParagraph(), createParagraph(), createParagraph()),
        createSection(createParagraph()));
  }

  /** As {@link RandomOperations#createOperation}. */
  public Operation createOperation(DocumentView document, List<Id> ownEdits) {
    List<NodeView> paragraphs =
        Dumps.listAllNodes(document).stream().filter(ParagraphOperations::isParagraph).toList();
    Operation operation = null;
    while (operation == null) {
      operation =
          drawOperation(
              document,
              operations.pickElement(paragraphs),
              operations.pickElement(paragraphs),
              ownEdits);
    }
    return operation;
  }

  private Operation drawOperation(
      DocumentView document, NodeView node, NodeView other, List<Id> ownEdits) {
    Id id = node.id();
    int kind = random.nextInt(32);
    if (node.state() != NodeState.LIVE) {
      return kind < 3 ? new Operation.Restore(kind == 0 ? id : node.parent()) : null;
    }
    int offset = random.nextInt(node.text().length() + 1);
    Position position = new Position.After(other.id());
    return switch (kind) {
      case 0 -> new Operation.Delete(random.nextInt(4) == 0 ? node.parent() : id);
      case 1 ->
          new Operation.Insert(
              random.nextInt(4) == 0 ? id : other.parent(), position, createParagraph());
      case 2, 3, 4 ->
          RandomOperations.isAncestorOrSelf(document, id, other.parent())
              ? null
              : new Operation.Move(id, other.parent(), position);
      case 5, 6, 7, 8, 9 -> new Operation.SplitText(id, offset, null);
      case 10, 11, 12 ->
          new Operation.Splice(
              id,
              offset,
              Math.min(random.nextInt(4), node.text().length() - offset),
              createText(random.nextInt(3)),
              null);
      case 13, 14, 15 ->
          operations.createContentOperation(RandomOperations.MARK_KIND, document, node, ownEdits);
      case 16, 17, 18, 19 ->
          operations.createContentOperation(RandomOperations.UNDO_KIND, document, node, ownEdits);
      default ->
          RandomOperations.createJoin(document, node) instanceof Operation.JoinText join
                  && isParagraph(document.getNode(join.target()))
              ? join
              : null;
    };
  }

  /** Returns the unique characters of the text of {@code node}. */
  static List<Character> listCharacters(NodeView node) {
    return node.text().replace(" ", "").chars().mapToObj(unit -> (char) unit).toList();
  }

  static List<Character> listCharacters(List<NodeView> nodes) {
    return nodes.stream().flatMap(node -> listCharacters(node).stream()).toList();
  }

  static List<Character> listVisibleCharacters(List<NodeView> nodes) {
    return listCharacters(nodes.stream().filter(node -> node.state().isVisible()).toList());
  }

  private static boolean isParagraph(NodeView node) {
    return node.type().equals("para");
  }

  private static NodeContent createSection(NodeContent... children) {
    return new NodeContent("section", "s", "", Map.of(), List.of(), List.of(children));
  }

  private NodeContent createParagraph() {
    return NodeContent.of("para", "", createText(5));
  }

  private String createText(int length) {
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      text.append(random.nextInt(5) == 0 ? ' ' : nextCharacter++);
    }
    return text.toString();
  }
}
