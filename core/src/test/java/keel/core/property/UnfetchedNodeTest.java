package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;

/** A paragraph is deleted twice, and concurrent undos show it again without a new marker. */
class UnfetchedNodeTest {
  private final RandomHistory history = new RandomHistory(0, false);
  private final Replica source = history.replicas.get(0);
  private final Replica author = history.replicas.get(1);
  private final Id root = source.document.getRootId();
  private final Id paragraph;
  private final Edit secondDelete;
  private final Edit secondUndo;

  UnfetchedNodeTest() {
    commitEdit(source, new Operation.Insert(root, Position.LAST, NodeContent.of("para", "", "a")));
    paragraph = source.document.getChildren(root).getLast();
    Edit firstDelete = commitEdit(source, new Operation.Delete(paragraph));
    history.synchronizeAll();
    secondDelete = commitEdit(author, new Operation.Delete(paragraph));
    history.synchronizeAll();
    commitEdit(source, new Operation.Undo(firstDelete.getId()));
    secondUndo = commitEdit(author, new Operation.Undo(secondDelete.getId()));
  }

  @Test
  void joinerWaitsIfAMarkerRemovalIsComposedWithTyping() {
    Edit typing = commitEdit(author, new Operation.Splice(paragraph, 0, 1, "valve", null));

    assertJoinerWaits(List.of(secondUndo, typing));
  }

  @Test
  void joinerWaitsIfAMarkerRemovalCancelsWithAHeldInsertion() {
    assertJoinerWaits(List.of(secondDelete, secondUndo));
  }

  private void assertJoinerWaits(List<Edit> edits) {
    Document joiner =
        Document.open(new LiveTierStore(source.finishCheckpoints()), 0, history.random);
    source.document.merge(Composer.composeEdits(edits));

    assertThat(source.document.getChildren(root)).contains(paragraph);
    assertThatThrownBy(() -> joiner.merge(Composer.composeEdits(edits)))
        .isInstanceOf(ArchiveUnavailableException.class);
  }

  private static Edit commitEdit(Replica replica, Operation operation) {
    return replica.commitEdit(List.of(operation), 0).edit();
  }
}
