package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.ot.Step;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import org.junit.jupiter.api.Test;

class ResolutionPropertiesTest {
  @Test
  void incrementalResolutionEqualsFullRecomputation() {
    int[] rejectionCount = {0};
    Set<NodeState> states = new HashSet<>();
    RandomHistory.forEachSeed(
        250,
        history -> {
          history.stateCheck =
              replica -> {
                Document document = replica.document;
                RecomputedTree expected =
                    new RecomputedTree(replica.state, history.sites, new Random(rejectionCount[0]));
                List<String> actual = Dumps.describeStructure(document);
                assertThat(actual)
                    .isEqualTo(
                        expected.describeStructure(
                            history.sites.pack(document.getRootId()), document));
                assertThat(actual.size())
                    .as("each node is reachable once")
                    .isEqualTo(replica.state.entries.size());
                rejectionCount[0] += expected.rejectionCount;
              };
          history.runSteps(10 + history.random.nextInt(70));
          history.synchronizeAll();
          Dumps.listAllNodes(history.replicas.getFirst().document)
              .forEach(node -> states.add(node.state()));
        });
    assertThat(rejectionCount[0]).as("rejected candidates").isGreaterThan(100);
    assertThat(states).containsExactlyInAnyOrder(NodeState.values());
  }

  @Test
  void replayingExecutedFormsGivesTheExport() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.stateCheck =
              replica -> {
                Id root = replica.document.getRootId();
                if (replica.mirror != null) {
                  assertThat(replica.mirror.exportSubtree(root))
                      .isEqualTo(Dumps.exportSubtree(replica.document, root));
                }
              };
          history.runSteps(80);
          history.synchronizeAll();
        });
  }

  @Test
  void replicasWithTheSameEditsAreIdenticalAlsoAfterRestarts() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          List<Object> expected = Dumps.describeDocument(history.replicas.getFirst().document);
          for (Replica replica : history.replicas) {
            assertThat(Dumps.describeDocument(replica.document)).isEqualTo(expected);
            assertThat(Dumps.describeDocument(replica.document.createSnapshot()))
                .isEqualTo(expected);
          }
          // This peer numbers the sites in its own order, and reloads every node from its records.
          MemoryNodeStore store = MemoryNodeStore.EMPTY;
          for (List<Replica.Message> rest = history.replicas.getLast().log; !rest.isEmpty(); ) {
            int count = 1 + history.random.nextInt(rest.size());
            Document document = Document.open(store, 0, history.random);
            document.integrate(rest.subList(0, count).stream().map(Replica.Message::edit).toList());
            DocumentSnapshot snapshot = document.createSnapshot();
            store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
            rest = rest.subList(count, rest.size());
          }
          assertThat(Dumps.describeDocument(Document.open(store, 0, history.random)))
              .isEqualTo(expected);
        });
  }

  @Test
  void mergingStatesEqualsDeliveringTheirEdits() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(100);
          Replica first = history.replicas.getFirst();
          Replica second = history.replicas.getLast();
          Document merged = Document.open(MemoryNodeStore.EMPTY, 0, history.random);
          merged.mergeState(first.document.createSnapshot());
          assertThat(Dumps.describeDocument(merged))
              .isEqualTo(Dumps.describeDocument(first.document));
          merged.mergeState(second.document.createSnapshot());
          first.receiveMessages(first.listMissing(second));
          assertThat(Dumps.describeDocument(merged))
              .isEqualTo(Dumps.describeDocument(first.document));
          // Later edits find the same entries and keys in both.
          int heldCount = first.log.size();
          history.synchronizeAll();
          merged.integrate(first.log.stream().skip(heldCount).map(Replica.Message::edit).toList());
          assertThat(Dumps.describeDocument(merged))
              .isEqualTo(Dumps.describeDocument(first.document));
        });
  }

  @Test
  void listingsEqualAWalkOfAllNodes() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          Replica replica = history.replicas.getFirst();
          replica.advanceCheckpoint();
          replica.advanceCheckpoint();
          Document document = replica.document;
          List<NodeView> nodes = Dumps.listAllNodes(document);
          List<NodeView> exported = Dumps.exportSubtree(document, document.getRootId());
          assertThat(exported)
              .hasSize(document.getNodeCount())
              .isEqualTo(nodes.stream().filter(node -> node.state().isVisible()).toList());
          document
              .listMemoryRoots()
              .forEach(root -> exported.addAll(Dumps.exportSubtree(document, root)));
          assertThat(new HashSet<>(exported))
              .hasSameSizeAs(exported)
              .isEqualTo(new HashSet<>(nodes));
          assertThat(document.listConflicts())
              .isEqualTo(
                  nodes.stream()
                      .map(NodeView::id)
                      .sorted()
                      .flatMap(id -> document.getConflicts(id).stream())
                      .toList());
        });
  }

  /**
   * Promise P6. Each move of a node that is not live was seen by a deleter of it or an ancestor.
   */
  @Test
  void movedSectionStaysUntilSomeoneWhoSawTheMoveDeletesIt() {
    RandomHistory.forEachSeed(
        400,
        history -> {
          Map<Id, Id> movedNodes = new HashMap<>();
          Map<Id, Set<Id>> parts = new HashMap<>();
          List<Map.Entry<Id, Set<Id>>> deletions = new ArrayList<>();
          history.editCheck =
              (_, operation, _, message) -> {
                if (operation instanceof Operation.Move move) {
                  movedNodes.put(message.edit().getId(), move.node());
                } else if (operation instanceof Operation.Undo undo) {
                  movedNodes.remove(undo.edit());
                }
                for (Step step : message.steps()) {
                  if (step.entry() instanceof Entry.Boundary boundary) {
                    Set<Id> family =
                        parts.computeIfAbsent(
                            history.sites.unpack(step.node()), head -> new HashSet<>(Set.of(head)));
                    family.add(history.sites.unpack(boundary.member()));
                    parts.put(history.sites.unpack(boundary.member()), family);
                    if (!step.isInsert() && operation instanceof Operation.Undo) {
                      deletions.add(
                          Map.entry(history.sites.unpack(boundary.member()), message.context()));
                    }
                  }
                  if (step.isInsert() && step.entry().kind() == EntryKind.DELETE) {
                    deletions.add(Map.entry(history.sites.unpack(step.node()), message.context()));
                  }
                }
              };
          history.runSteps(60);
          history.synchronizeAll();
          Document document = history.replicas.getFirst().document;
          movedNodes.forEach(
              (move, node) ->
                  assertThat(
                          document.getNode(node).state() == NodeState.LIVE
                              || deletions.stream()
                                  .anyMatch(
                                      deletion ->
                                          deletion.getValue().contains(move)
                                              && parts
                                                  .getOrDefault(
                                                      deletion.getKey(), Set.of(deletion.getKey()))
                                                  .stream()
                                                  .anyMatch(
                                                      part ->
                                                          RandomOperations.isAncestorOrSelf(
                                                              document, part, node))))
                      .as("P6 for move %s", move)
                      .isTrue());
        });
  }
}
