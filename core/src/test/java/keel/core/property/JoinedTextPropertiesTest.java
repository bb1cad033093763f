package keel.core.property;

import static keel.core.property.ParagraphOperations.listCharacters;
import static keel.core.property.ParagraphOperations.listVisibleCharacters;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.TextProvenance;
import keel.core.history.MemoryArea;
import keel.core.view.CachingView;
import org.junit.jupiter.api.Test;

/** Follows each character through histories of {@link ParagraphOperations}. */
class JoinedTextPropertiesTest {
  @Test
  void eachCharacterIsShownOnceOrFoundInTheMemoryArea() {
    Set<String> situations = new HashSet<>();
    RandomHistory.forEachParagraphSeed(
        150,
        history -> {
          history.stateCheck = replica -> checkCharacters(replica.document, situations);
          history.runSteps(70);
          history.synchronizeAll();
        });
    assertThat(situations).containsExactlyInAnyOrder("chain", "cycle", "deleted host");
  }

  @Test
  void localJoinOrSplitKeepsTheCharactersAndTheirMarks() {
    RandomHistory.forEachParagraphSeed(
        200,
        history -> {
          history.editCheck =
              (before, operation, replica, _) -> {
                if (operation instanceof Operation.JoinText
                    || operation instanceof Operation.SplitText) {
                  assertThat(describeMarks(Dumps.listAllNodes(replica.document)))
                      .isEqualTo(describeMarks(before));
                }
              };
          history.runSteps(70);
        });
  }

  @Test
  void characterThatNobodyRemovedIsVisibleOrNamedByAConflict() {
    RandomHistory.forEachParagraphSeed(
        300,
        history -> {
          Document document = history.replicas.getFirst().document;
          Set<Character> expected =
              new HashSet<>(listVisibleCharacters(Dumps.listAllNodes(document)));
          Set<Character> removed = new HashSet<>();
          history.editCheck =
              (before, operation, replica, _) -> {
                if (operation instanceof Operation.Delete(Id root)) { // It may be deleted already.
                  removed.addAll(listCharacters(Dumps.exportSubtree(replica.document, root)));
                }
                List<NodeView> after = Dumps.listAllNodes(replica.document);
                expected.addAll(listVisibleCharacters(after));
                removed.addAll(
                    subtractCharacters(
                        listVisibleCharacters(before), listVisibleCharacters(after)));
                removed.addAll(subtractCharacters(listCharacters(before), listCharacters(after)));
              };
          history.runSteps(5 + history.random.nextInt(60));
          history.synchronizeAll();
          expected.removeAll(removed);
          for (NodeView node : Dumps.listAllNodes(document)) {
            if (node.state().isVisible() || hasConflictOnDeletedPath(document, node)) {
              listCharacters(node).forEach(expected::remove);
            }
          }
          for (Conflict conflict : document.listConflicts()) {
            conflict
                .sides()
                .forEach(
                    side ->
                        expected.removeIf(
                            each -> side.value() != null && side.value().indexOf(each) >= 0));
          }
          assertThat(expected).isEmpty();
        });
  }

  @Test
  void sequentialEditsGiveNoSplitConflict() {
    RandomHistory.forEachParagraphSeed(
        100,
        history -> {
          for (int step = 0; step < 50; step++) {
            Replica replica = history.operations.pickElement(history.replicas);
            history.editRandomly(replica);
            history.synchronizeAll();
            assertThat(replica.document.listConflicts())
                .extracting(Conflict::kind)
                .doesNotContain(Conflict.Kind.CONCURRENT_SPLIT);
          }
        });
  }

  @Test
  void peerWithoutTheMemoryAreaShowsAndEditsJoinedText() {
    RandomHistory.forEachParagraphSeed(
        200,
        history -> {
          history.runSteps(90);
          history.synchronizeAll();
          Replica replica = history.replicas.getFirst();
          Document joiner =
              Document.open(new LiveTierStore(replica.finishCheckpoints()), 0, history.random);
          joiner.setChangeListener((_, _) -> {}); // Executed forms read the joined nodes too.
          List<NodeView> nodes = Dumps.exportSubtree(joiner, joiner.getRootId());
          assertThat(nodes).isEqualTo(Dumps.exportSubtree(replica.document, joiner.getRootId()));
          for (NodeView node : nodes) {
            assertThat(describeComposition(joiner, node.id()))
                .isEqualTo(describeComposition(replica.document, node.id()));
          }
          for (NodeView node : nodes) {
            Operation splice = new Operation.Splice(node.id(), 0, node.text().length(), "x", null);
            joiner.prepareEdit("", List.of(splice), 1).abort();
            joiner.integrate(List.of(replica.commitEdit(List.of(splice), 1).edit()));
            assertThat(joiner.getNode(node.id()).text()).isEqualTo("x");
          }
        });
  }

  private static List<Object> describeComposition(Document document, Id id) {
    TextProvenance composition = new TextProvenance(new CachingView(document));
    return List.of(
        document.getRevision(id),
        composition.listCharacterRuns(id),
        composition.listJoinedNodes(id),
        composition.listRelatedTextNodes(id));
  }

  private static void checkCharacters(Document document, Set<String> situations) {
    List<NodeView> nodes = Dumps.listAllNodes(document);
    List<Character> visible = listVisibleCharacters(nodes);
    assertThat(visible).doesNotHaveDuplicates();
    assertThat(document.listConflicts()).extracting(Conflict::id).doesNotHaveDuplicates();
    MemoryArea area = document.createSnapshot().getMemoryArea();
    TextProvenance composition = new TextProvenance(new CachingView(document));
    for (NodeView node : nodes) {
      for (char character : listCharacters(node).stream().limit(1).toList()) {
        assertThat(area.searchSubtrees(String.valueOf(character), null, 1).isEmpty())
            .as("the memory area lacks %s of node %s", character, node.id())
            .isEqualTo(visible.contains(character));
      }
      List<Id> joined = composition.listJoinedNodes(node.id());
      for (Id member : joined) {
        List<Id> nested = composition.listJoinedNodes(member);
        if (!nested.isEmpty()) {
          situations.add(nested.contains(node.id()) ? "cycle" : "chain");
        }
        if (document.getNode(document.findTextHost(member)).state() == NodeState.DELETED) {
          situations.add("deleted host");
        }
      }
    }
  }

  private static boolean hasConflictOnDeletedPath(Document document, NodeView node) {
    return !node.state().isVisible()
        && (!document.getConflicts(node.id()).isEmpty()
            || hasConflictOnDeletedPath(document, document.getNode(node.parent())));
  }

  /** Returns, for each visible character, whether a mark covers it. */
  private static Map<Character, Boolean> describeMarks(List<NodeView> nodes) {
    Map<Character, Boolean> isMarked = new HashMap<>();
    for (NodeView node : nodes) {
      for (char character : listVisibleCharacters(List.of(node))) {
        int index = node.text().indexOf(character);
        isMarked.put(
            character,
            node.marks().stream().anyMatch(mark -> mark.from() <= index && index < mark.to()));
      }
    }
    return isMarked;
  }

  private static List<Character> subtractCharacters(List<Character> first, List<Character> second) {
    return first.stream().filter(character -> !second.contains(character)).toList();
  }
}
