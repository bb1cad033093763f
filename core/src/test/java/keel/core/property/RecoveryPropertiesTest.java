package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.MemoryNodeStore;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.TextProvenance;
import keel.core.history.DeletedSubtree;
import keel.core.history.EditSplitter;
import keel.core.history.MemoryArea;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion.Field;
import keel.core.view.CachingView;
import org.junit.jupiter.api.Test;

/** Compares the memory area's pages and the replayed versions with the document itself. */
class RecoveryPropertiesTest {
  @Test
  void pagesHoldTheRootsThatWalkFinds() {
    RandomHistory.forEachSeed(
        150,
        history -> {
          history.runSteps(90);
          history.synchronizeAll();
          Document document = history.replicas.getFirst().document;
          MemoryArea area = document.createSnapshot().getMemoryArea();
          List<Id> listed = readPages(cursor -> area.listSubtrees(cursor, 2));
          Predicate<Id> isJoined = id -> !document.findTextHost(id).equals(id);
          assertThat(listed)
              .isSubsetOf(document.listMemoryRoots())
              .containsAll(document.listMemoryRoots().stream().filter(isJoined.negate()).toList())
              .doesNotHaveDuplicates()
              .noneMatch(id -> isJoined.test(id) && document.getChildren(id).isEmpty());
          MemoryArea other = history.replicas.getLast().document.createSnapshot().getMemoryArea();
          assertThat(readPages(cursor -> other.listSubtrees(cursor, 100))).isEqualTo(listed);

          List<Id> expected = new ArrayList<>();
          List<Id> expectedForWords = new ArrayList<>();
          for (Id root : listed) {
            List<NodeView> nodes = new ArrayList<>();
            document.walkSubtree(root, (node, _) -> nodes.add(node));
            nodes.removeIf(node -> isJoined.test(node.id()));
            if (nodes.stream()
                .anyMatch(node -> (node.label() + "|" + node.text()).contains("b c"))) {
              expected.add(root);
            }
            if (nodes.stream()
                .map(node -> node.label() + node.text())
                .anyMatch(text -> text.contains("b") && text.contains("c"))) {
              expectedForWords.add(root);
            }
          }
          assertThat(readPages(cursor -> area.searchSubtrees("\"B C\"", cursor, 2)))
              .isEqualTo(expected);
          assertThat(readPages(cursor -> area.searchSubtrees("Ç B", cursor, 2)))
              .isEqualTo(expectedForWords);
        });
  }

  @Test
  void versionsMatchTheDocumentAfterEachEditAndCanBeBroughtBack() {
    RandomHistory.forEachSeed(100, RecoveryPropertiesTest::checkSomeHistories);
  }

  private static void checkSomeHistories(RandomHistory history) {
    history.runSteps(70);
    history.synchronizeAll();
    Replica replica = history.replicas.getFirst();
    List<NodeView> nodes = Dumps.listAllNodes(replica.document);
    for (int count = 0; count < 5; count++) {
      checkVersions(history, replica, nodes.get(history.random.nextInt(nodes.size())).id());
    }
  }

  @Test
  void partsOfCreationGiveTheSameManual() {
    RandomHistory.forEachSeed(
        50,
        history -> {
          Replica creator = history.replicas.getFirst();
          List<Edit> parts = EditSplitter.splitCreation(creator.log.getFirst().edit(), 1);
          assertThat(parts).hasSize(creator.document.getNodeCount());
          Document document = Document.open(MemoryNodeStore.EMPTY, 0, history.random);
          parts.forEach(part -> document.integrate(List.of(part)));
          assertThat(Dumps.listAllNodes(document)).isEqualTo(Dumps.listAllNodes(creator.document));
          assertThat(document.getTreeHash()).isEqualTo(creator.document.getTreeHash());
          assertThat(document.getVersion().getDigest())
              .isEqualTo(creator.document.getVersion().getDigest());
        });
  }

  /** Returns the node with the sides of its value conflicts that the edit of a version wrote. */
  private static NodeView readAuthoredValues(
      Document document, Id id, NodeVersion version, Replica replica) {
    Edit edit =
        replica.log.stream()
            .map(Replica.Message::edit)
            .filter(each -> each.getId().equals(version.edit()))
            .findFirst()
            .orElseThrow();
    NodeView node = document.getNode(id);
    String label = node.label();
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    for (Conflict conflict : document.getValueConflicts(id)) {
      for (Conflict.Side side : conflict.sides()) {
        if (side.entry().site() != edit.site() || side.entry().counter() < edit.firstCounter()) {
          continue;
        }
        if (conflict.attribute() != null) {
          attributes.put(conflict.attribute(), side.value());
        } else if (conflict.kind() != Conflict.Kind.CONCURRENT_TEXT) {
          label = side.value();
        }
      }
    }
    return new NodeView(
        id, node.parent(), node.type(), label, node.text(), attributes, node.marks(), node.state());
  }

  private static void checkVersions(RandomHistory history, Replica replica, Id id) {
    NodeHistory replay = replica.document.createSnapshot().startHistory(id);
    Document stepwise = Document.open(MemoryNodeStore.EMPTY, 0, history.random);
    List<NodeVersion> versions = new ArrayList<>();
    List<Object> formerValues = List.of();
    for (Replica.Message message : replica.log) {
      stepwise.integrate(List.of(message.edit()));
      boolean isNamed =
          Document.listEditedNodes(message.edit()).stream()
              .anyMatch(replay.listSourceNodes()::contains);
      NodeVersion version = isNamed ? replay.applyEdit(message.edit()) : null;
      if (version != null) {
        versions.add(version);
      }
      if (stepwise.getVersion().contains(id) && !hasOverriddenJoin(stepwise, replica, id)) {
        // In a conflict, a version has its author's text and not the merged one.
        boolean hasTextConflict =
            stepwise.listConflicts().stream()
                .anyMatch(
                    conflict ->
                        conflict.kind() == Conflict.Kind.CONCURRENT_TEXT
                            && (conflict.node().equals(id)
                                || new TextProvenance(new CachingView(stepwise))
                                    .listRelatedTextNodes(id)
                                    .contains(conflict.node())));
        List<Object> values =
            List.of(stepwise.getNode(id).label(), stepwise.getNode(id).attributes());
        if (version != null || !values.equals(formerValues)) {
          assertSameLabelAndAttributes(
              readAuthoredValues(stepwise, id, versions.getLast(), replica), versions.getLast());
        }
        formerValues = values;
        if (!hasTextConflict) {
          assertThat(stepwise.getNode(id).text()).isEqualTo(versions.getLast().text());
        }
      }
    }
    NodeVersion earlier = versions.get(history.random.nextInt(versions.size()));
    new TextProvenance(new CachingView(replica.document))
        .listRelatedTextNodes(id)
        .forEach(replica.document::getRevision);
    List<Operation> operations =
        replay
            .createReversion(earlier)
            .planOperations(
                Set.of(Field.LABEL, Field.TEXT, Field.ATTRIBUTES),
                replica.document.getRevision(id));
    if (!operations.isEmpty()) {
      replica.commitEdit(operations, 1);
    }
    if (operations.equals(List.of(new Operation.Restore(id)))) { // It was an undone part.
      checkVersions(history, replica, id);
      return;
    }
    NodeView node = replica.document.getNode(id);
    TextProvenance composition = new TextProvenance(new CachingView(replica.document));
    assertSameLabelAndAttributes(node, earlier);

    if (node.text().length() < earlier.text().length()) { // The rest has been split off and moved.
      String remainder = earlier.text();
      for (int index = 0; index < node.text().length(); index++) {
        assertThat(remainder).contains(node.text().substring(index, index + 1));
        remainder = remainder.substring(remainder.indexOf(node.text().charAt(index)) + 1);
      }
      assertThat(composition.listRelatedTextNodes(id))
          .anyMatch(
              other -> !other.equals(id) && replica.document.getNode(other).state().isVisible());
      return;
    }
    if (node.state() != NodeState.LIVE && !composition.listJoinedNodes(id).isEmpty()) {
      // Text that was joined since can be separated only from a live node, so it stays.
      assertThat(node.text()).startsWith(earlier.text());
      return;
    }
    assertThat(node.text()).isEqualTo(earlier.text());
    List<Mark> marks = replica.document.getNode(id).marks();
    if (composition.listJoinedNodes(id).isEmpty()) {
      assertThat(Set.copyOf(marks)).isEqualTo(Set.copyOf(earlier.marks()));
    } else { // A mark across a join is two adjacent marks.
      assertThat(splitByCharacter(marks)).isEqualTo(splitByCharacter(earlier.marks()));
    }
  }

  private static Set<Mark> splitByCharacter(List<Mark> marks) {
    Set<Mark> parts = new HashSet<>();
    for (Mark mark : marks) {
      for (int index = mark.from(); index < mark.to(); index++) {
        parts.add(new Mark(index, index + 1, mark.type(), mark.attributes()));
      }
    }
    return parts;
  }

  /** A version shows a join as its author asked for it, even if the tree overrides it. */
  private static boolean hasOverriddenJoin(Document document, Replica replica, Id id) {
    List<Id> sources = replica.document.createSnapshot().startHistory(id).listSourceNodes();
    return sources.size() > 1
        && sources.stream()
            .filter(document.getVersion()::contains)
            .anyMatch(
                source ->
                    document.getNode(source).state() == NodeState.RETAINED
                        || document.getConflicts(source).stream()
                            .anyMatch(conflict -> conflict.kind() == Conflict.Kind.REJECTED_MOVE));
  }

  private static void assertSameLabelAndAttributes(NodeView node, NodeVersion version) {
    assertThat(List.of(node.label(), node.attributes()))
        .isEqualTo(List.of(version.label(), version.attributes()));
  }

  private static List<Id> readPages(Function<DeletedSubtree.SortKey, List<DeletedSubtree>> pages) {
    List<Id> roots = new ArrayList<>();
    for (List<DeletedSubtree> page = pages.apply(null);
        !page.isEmpty();
        page = pages.apply(page.getLast().key())) {
      page.forEach(subtree -> roots.add(subtree.root().id()));
    }
    return roots;
  }
}
