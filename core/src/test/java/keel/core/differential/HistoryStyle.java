package keel.core.differential;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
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
        case MOVES, SPLITS -> operations.createContent(2);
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
      Operation operation;
      do {
        operation = operations.createOperation(document, ownEdits);
      } while (!isFavored.test(operation) && random.nextInt(5) > 0);
      return operation;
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
