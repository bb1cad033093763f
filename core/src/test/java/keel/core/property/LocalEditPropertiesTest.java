package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.state.Entry;
import keel.core.state.SiteTable;
import org.junit.jupiter.api.Test;

class LocalEditPropertiesTest {
  @Test
  void localEditChangesOnlyWhatItNames() {
    RandomHistory.forEachSeed(
        400,
        history -> {
          history.editCheck =
              (before, operation, replica, message) -> {
                if (!repeatsSplit(message, history.sites, before)) {
                  checkEffect(
                      before,
                      operation,
                      replica.document,
                      message.created(),
                      listDeletedAsEmpty(replica, history.sites));
                }
              };
          history.runSteps(70);
        });
  }

  /** A peer that has just joined holds the live tier only, and must accept these edits (P5). */
  @Test
  void editOfTheVisibleManualNeedsNoArchivedRecord() {
    RandomHistory.forEachSeed(
        400,
        history -> {
          history.runSteps(70);
          history.synchronizeAll();
          Replica replica = history.replicas.getFirst();
          Document joiner =
              Document.open(new LiveTierStore(replica.finishCheckpoints()), 0, history.random);
          for (int count = 0; count < 20; count++) {
            Operation operation = history.operations.createOperation(replica.document, List.of());
            if (listNamedNodes(operation).stream()
                    .allMatch(id -> replica.document.getNode(id).state().isVisible())
                && !(operation instanceof Operation.Dismiss)) {
              joiner.prepareEdit("", List.of(operation), 1).abort();
            }
          }
          assertThat(Dumps.exportSubtree(joiner, joiner.getRootId()))
              .isEqualTo(Dumps.exportSubtree(replica.document, joiner.getRootId()));
        });
  }

  private static List<Id> listNamedNodes(Operation operation) {
    return Pattern.compile("[0-9a-z]{8,}-[0-9a-z]+")
        .matcher(operation.toString())
        .results()
        .map(match -> Id.parse(match.group()))
        .toList();
  }

  @Test
  void abortedAndInvalidEditsChangeNothing() {
    RandomHistory.forEachSeed(
        100,
        history -> {
          history.stateCheck =
              replica -> {
                Document document = replica.document;
                List<Object> before = Dumps.describeDocument(document);
                Operation valid = history.operations.createOperation(document, replica.ownEdits);
                document.prepareEdit("", List.of(valid), 1).abort();
                assertThatThrownBy(
                        () ->
                            document.prepareEdit(
                                "", List.of(valid, new Operation.Delete(document.getRootId())), 1))
                    .isInstanceOf(InvalidOperationException.class);
                assertThat(Dumps.describeDocument(document)).isEqualTo(before);
              };
          history.runSteps(50);
          history.synchronizeAll();
          assertThat(Dumps.describeDocument(history.replicas.getLast().document))
              .isEqualTo(Dumps.describeDocument(history.replicas.getFirst().document));
        });
  }

  private static void checkEffect(
      List<NodeView> before,
      Operation operation,
      Document document,
      List<Id> created,
      List<Id> deletedAsEmpty) {
    Id named =
        switch (operation) {
          case Operation.Move move -> move.node();
          case Operation.Delete delete -> delete.node();
          case Operation.Restore restore -> restore.node();
          default -> null;
        };
    if (operation instanceof Operation.Undo) {
      return; // It names what its edit named.
    }
    if (operation instanceof Operation.JoinText(Id node, Id target)) {
      assertThat(document.getNode(node).state()).isEqualTo(NodeState.DELETED);
      assertThat(document.getNode(target).text())
          .isEqualTo(findText(before, target) + findText(before, node));
      return;
    }
    List<Id> unmovedOrder = new ArrayList<>();
    for (NodeView old : before) {
      NodeView current = document.getNode(old.id());
      boolean isInNamedSubtree =
          named != null && RandomOperations.isAncestorOrSelf(document, named, old.id());
      if (operation instanceof Operation.Split split
          && created.getFirst().equals(current.parent())) {
        assertThat(old.parent()).isEqualTo(split.node());

      } else if (!(operation instanceof Operation.Move && old.id().equals(named))) {
        assertThat(current.parent()).as("parent of %s", old.id()).isEqualTo(old.parent());
      }
      if (deletedAsEmpty.contains(old.id())
          && isTypedIntoDeletedEmptyBlock(operation, old)) { // That may restore it.
        unmovedOrder.add(old.id());
      } else if (!isInNamedSubtree) {
        unmovedOrder.add(old.id());
        assertThat(current.state() == NodeState.LIVE)
            .as("liveness of %s", old.id())
            .isEqualTo(old.state() == NodeState.LIVE);
      } else if (operation instanceof Operation.Delete) {
        assertThat(current.state()).isEqualTo(NodeState.DELETED);
      } else if (old.state() == NodeState.LIVE || old.id().equals(named)) {
        assertThat(current.state()).isEqualTo(NodeState.LIVE);
      }
    }
    assertThat(
            Dumps.listAllNodes(document).stream()
                .map(NodeView::id)
                .filter(
                    id -> unmovedOrder.contains(id) && !isReorderedBySplit(operation, document, id))
                .toList())
        .isEqualTo(
            unmovedOrder.stream()
                .filter(id -> !isReorderedBySplit(operation, document, id))
                .toList());
    switch (operation) {
      case Operation.Move move ->
          checkPosition(document, move.node(), move.parent(), move.position());
      case Operation.Insert insert ->
          checkPosition(document, created.getFirst(), insert.parent(), insert.position());
      case Operation.Split split -> {
        checkPosition(
            document,
            created.getFirst(),
            document.getNode(split.node()).parent(),
            new Position.After(split.node()));
        assertThat(document.getChildren(created.getFirst()).getFirst()).isEqualTo(split.at());
      }
      case Operation.SplitText split -> {
        checkPosition(
            document,
            created.getFirst(),
            document.getNode(split.node()).parent(),
            new Position.After(split.node()));
        assertThat(document.getNode(created.getFirst()).text())
            .isEqualTo(findText(before, split.node()).substring(split.offset()));
      }
      case Operation.Splice splice ->
          assertThat(document.getNode(splice.node()).text())
              .isEqualTo(
                  new StringBuilder(findText(before, splice.node()))
                      .replace(
                          splice.offset(), splice.offset() + splice.deleteCount(), splice.insert())
                      .toString());
      default -> {}
    }
  }

  /**
   * A deleted sibling between a split node and its new sibling may change sides of the children.
   */
  private static boolean isReorderedBySplit(Operation operation, Document document, Id id) {
    return operation instanceof Operation.Split
        && document.getNode(id).state() == NodeState.DELETED;
  }

  private static List<Id> listDeletedAsEmpty(Replica replica, SiteTable sites) {
    return replica.log.stream()
        .flatMap(message -> message.steps().stream())
        .filter(step -> step.entry() instanceof Entry.DeleteMarker marker && marker.isWeak())
        .map(step -> sites.unpack(step.node()))
        .toList();
  }

  private static boolean isTypedIntoDeletedEmptyBlock(Operation operation, NodeView old) {
    return operation instanceof Operation.Splice splice
        && splice.node().equals(old.id())
        && !splice.insert().isEmpty()
        && old.state() == NodeState.DELETED
        && old.text().isEmpty();
  }

  private static String findText(List<NodeView> nodes, Id id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow().text();
  }

  private static void checkPosition(Document document, Id node, Id parent, Position position) {
    assertThat(document.getNode(node).parent()).isEqualTo(parent);
    List<Id> siblings = document.getChildren(parent);
    if (!document.getNode(parent).state().isVisible()) {
      return;
    }
    switch (position) {
      case Position.First _ -> assertThat(siblings.getFirst()).isEqualTo(node);
      case Position.Last _ -> assertThat(siblings.getLast()).isEqualTo(node);
      case Position.After after -> {
        if (siblings.contains(after.sibling()) && !after.sibling().equals(node)) {
          assertThat(siblings.indexOf(node)).isEqualTo(siblings.indexOf(after.sibling()) + 1);
        }
      }
    }
  }

  /** An edit that names an undone part also splits it off again; {@code UndoTest} checks that. */
  private static boolean repeatsSplit(
      Replica.Message message, SiteTable sites, List<NodeView> before) {
    return message.steps().stream()
        .anyMatch(
            step ->
                step.isInsert()
                    && step.entry() instanceof Entry.SplitMarker marker
                    && before.stream()
                        .anyMatch(node -> node.id().equals(sites.unpack(marker.sibling()))));
  }
}
