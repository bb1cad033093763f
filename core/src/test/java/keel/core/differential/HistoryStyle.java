package keel.core.differential;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.property.Dumps;
import keel.core.property.ParagraphOperations;
import keel.core.property.RandomOperations;

/** A mix of operations. Uniformly random ones rarely meet in one cycle, family or word. */
enum HistoryStyle {
  UNIFORM(_ -> true),
  MOVES(operation -> operation instanceof Operation.Move || operation instanceof Operation.Undo),
  SPLITS(
      operation ->
          operation instanceof Operation.Split
              || operation instanceof Operation.Delete
              || operation instanceof Operation.Undo),
  /** Moves, among which several authors delete the same node. */
  DELETES(operation -> operation instanceof Operation.Move),
  JOINS(_ -> true),
  TYPING(_ -> true);

  private static final List<String> TYPED_TEXTS = List.of("", "", "5", "0", "x", " ", " or ", "6 ");

  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  private final Predicate<Operation> isFavored;

  HistoryStyle(Predicate<Operation> isFavored) {
    this.isFavored = isFavored;
  }

  /** Creates the operations of one history. */
  final class Generator {
    private final Random random;
    private final RandomOperations operations;
    private final ParagraphOperations paragraphs;

    Generator(Random random) {
      this.random = random;
      operations = new RandomOperations(random);
      paragraphs = new ParagraphOperations(operations);
    }

    NodeContent createManual() {
      return switch (HistoryStyle.this) {
        case UNIFORM -> operations.createContent(3);
        case MOVES, SPLITS, DELETES -> operations.createContent(2);
        case JOINS -> paragraphs.createManual();
        case TYPING ->
            new NodeContent("para", "", "Set 4 nuts to 50 Nm now", Map.of(), List.of(), List.of());
      };
    }

    Operation createOperation(DocumentView document, List<Id> ownEdits) {
      if (HistoryStyle.this == JOINS) {
        return paragraphs.createOperation(document, ownEdits);
      }
      if (HistoryStyle.this == TYPING) {
        return createTyping(document.getNode(document.getRootId()), ownEdits);
      }
      if (HistoryStyle.this == DELETES && random.nextBoolean()) {
        return fillOrDeleteSection(document);
      }
      Operation operation;
      do {
        operation = operations.createOperation(document, ownEdits);
      } while (!isFavored.test(operation) && random.nextInt(5) > 0);
      return operation;
    }

    /** The section is the oldest node but the root. */
    private Operation fillOrDeleteSection(DocumentView document) {
      Id root = document.getRootId();
      List<Id> nodes =
          Dumps.listAllNodes(document).stream()
              .map(NodeView::id)
              .filter(id -> id.site() == root.site() && !id.equals(root))
              .sorted()
              .toList();
      Id section = nodes.getFirst();
      if (document.getNode(section).state() == NodeState.DELETED) {
        return new Operation.Restore(section);
      }
      Id node = nodes.get(random.nextInt(nodes.size()));
      return random.nextBoolean() || RandomOperations.isAncestorOrSelf(document, node, section)
          ? new Operation.Delete(section)
          : new Operation.Move(node, section, Position.LAST);
    }

    private Operation createTyping(NodeView node, List<Id> ownEdits) {
      if (ownEdits.size() > 1 && random.nextInt(8) == 0) {
        return new Operation.Undo(ownEdits.getLast());
      }
      int offset = random.nextInt(node.text().length() + 1);
      int deleteCount = Math.min(random.nextInt(3), node.text().length() - offset);
      String typed = TYPED_TEXTS.get(random.nextInt(TYPED_TEXTS.size()));
      return new Operation.Splice(node.id(), offset, deleteCount, typed, null);
    }
  }
}
