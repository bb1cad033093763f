package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Change;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Version;
import keel.core.codec.EditedNodes;
import keel.core.document.BulkEdit;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.history.ChangeHistory;
import keel.core.history.ChangeReader;
import keel.core.history.EditReader;
import keel.core.history.EditSubjects;
import keel.core.history.HistoryCheck;
import keel.core.history.ReadMark;
import keel.core.replace.Replacement;
import keel.core.revert.RevertPlanner;
import keel.core.search.SearchText;
import org.junit.jupiter.api.Test;

/** Reverts and lists of changes on random concurrent histories. */
class ReviewPropertiesTest {
  @Test
  void anyEditsCanBeRevertedAndThePeersConverge() {
    RandomHistory.forEachSeed(
        100,
        history -> {
          for (int round = 0; round < 4; round++) {
            history.runSteps(25);
            Replica replica = history.replicas.get(round % history.replicas.size());
            DocumentSnapshot snapshot = replica.document.createSnapshot();
            List<Edit> edits = listEdits(replica);
            RevertPlanner planner =
                snapshot.startRevert(
                    edits.stream().skip(1).filter(_ -> history.random.nextInt(4) == 0).toList());
            edits.forEach(planner::addEdit);
            assertThat(planner.isComplete()).isTrue();
            replica.commitEdit(planner.planOperations(), 0);
          }
          history.synchronizeAll();
          assertThat(
                  history.replicas.stream()
                      .map(replica -> Dumps.describeDocument(replica.document))
                      .distinct())
              .hasSize(1);
        });
  }

  @Test
  void candidatesIncludeEachNodeThatShowsTheTerm() {
    RandomHistory.forEachSeed(
        40,
        history -> {
          history.runSteps(100);
          DocumentSnapshot snapshot = history.replicas.getFirst().document.createSnapshot();
          for (NodeView node : Dumps.exportSubtree(snapshot, snapshot.getRootId())) {
            for (String text : List.of(node.label(), node.text())) {
              String term = SearchText.foldTerm(text);
              if (!term.isBlank()) {
                assertThat(NodeSearch.findCandidates(snapshot, term)).contains(node.id());
              }
            }
          }
        });
  }

  /** The parts of a bulk edit divide split and joined texts. */
  @Test
  void replacementBuiltInPartsEqualsAnOrdinaryOne() {
    RandomHistory.forEachSeed(
        40,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          Document author = history.replicas.getFirst().document;
          Document other = history.replicas.getLast().document;
          List<Operation> operations = new ArrayList<>();
          for (NodeView node : Dumps.exportSubtree(author, author.getRootId())) {
            operations.add(
                new Operation.Replace(node.id(), new Replacement("a", "XY", true, false)));
            operations.addAll(
                Collections.nCopies(
                    100,
                    new Operation.Replace(node.id(), new Replacement("absent", "", true, false))));
          }
          Document expected = Document.copyOf(author.createSnapshot(), history.random);
          expected.prepareEdit("author", operations, 1).commit();
          BulkEdit bulk = author.startBulkEdit(1);
          bulk.build("author", operations);
          bulk.commit();
          other.integrate(List.of(bulk.getEdit()));
          assertThat(Dumps.describeDocument(other)).isEqualTo(Dumps.describeDocument(author));
          assertThat(Dumps.exportSubtree(author, author.getRootId()))
              .isEqualTo(Dumps.exportSubtree(expected, author.getRootId()));
        });
  }

  @Test
  void historyGivesTheEarlierLabelsAndTexts() {
    int[] changeCount = {0};
    RandomHistory.forEachSeed(50, history -> changeCount[0] += checkEarlierValues(history));
    assertThat(changeCount[0]).isGreaterThan(50);
  }

  @Test
  void historyGivesTheEarlierTextOfEachNode() {
    checkEarlierValues(new RandomHistory(281, false));
  }

  @Test
  void earlierTextOmitsAParagraphThatWasRestoredAndThenJoined() {
    checkEarlierValues(new RandomHistory(1343, true));
  }

  @Test
  void unreadChangesCoverAPartThatAnotherSplitReplaces() {
    checkUnreadChanges(new RandomHistory(873, true));
  }

  @Test
  void unreadChangesCoverIndirectEffectsOfUndos() {
    Stream.of(4017, 7364, 10107).forEach(seed -> checkUnreadChanges(new RandomHistory(seed, true)));
    Stream.of(1416, 1569, 2173, 8518)
        .forEach(seed -> checkUnreadChanges(new RandomHistory(seed, false)));
  }

  /** Returns the number of checked changes. */
  private static int checkEarlierValues(RandomHistory history) {
    int changeCount = 0;
    history.runSteps(50);
    DocumentSnapshot before = history.replicas.getLast().document.createSnapshot();
    history.runSteps(30);
    history.synchronizeAll();
    Replica replica = history.replicas.getFirst();
    DocumentSnapshot after = replica.document.createSnapshot();
    List<Id> nodes = Dumps.listAllNodes(after).stream().map(NodeView::id).toList();
    ChangeHistory changes = after.readChangeHistory(nodes, createReader(listEdits(replica)), false);
    Set<Id> visible =
        Dumps.exportSubtree(before, before.getRootId()).stream()
            .map(NodeView::id)
            .collect(Collectors.toSet());
    for (Change change : after.listChangesSince(before, nodes)) {
      if (!change.before().equals(change.after()) && visible.contains(change.node())) {
        changeCount++;
        assertThat(
                changes.listUnreadChanges(
                    change.node(), before.createReadMark(), new ChangeReader("reader")))
            .contains(change);
      }
    }
    for (Edit edit : listEdits(replica)) {
      for (Id node : after.createEditSubjects().listSubjects(edit)) {
        assertThat(changes.listChanges(node, edit, edit)).doesNotHaveDuplicates();
      }
    }
    assertThat(before.listChangesSince(after, nodes)).doesNotHaveDuplicates();
    return changeCount;
  }

  /** A node that reads differently is named in the unread changes, or one of its ancestors is. */
  @Test
  void unreadChangesCoverEachVisibleDifference() {
    int[] differenceCount = {0};
    RandomHistory.forEachSeed(100, history -> differenceCount[0] += checkUnreadChanges(history));
    assertThat(differenceCount[0]).isGreaterThan(100);
  }

  @Test
  void unreadChangesCoverAParagraphThatOnlyAMergeHasChanged() {
    assertThat(checkUnreadChanges(new RandomHistory(150, false))).isPositive();
    assertThat(checkUnreadChanges(new RandomHistory(56, true))).isPositive();
    assertThat(checkUnreadChanges(new RandomHistory(196, true))).isPositive();
  }

  /** Returns the number of checked differences. */
  private static int checkUnreadChanges(RandomHistory history) {
    history.runSteps(40);
    history.synchronizeAll();
    Replica replica = history.replicas.getFirst();
    DocumentSnapshot before = replica.document.createSnapshot();
    history.runSteps(12);
    history.synchronizeAll();
    DocumentSnapshot after = replica.document.createSnapshot();
    int differenceCount = 0;
    Set<Id> named = listNamedNodes(before.createReadMark(), after, listEdits(replica));
    Map<Id, String> oldContent = describeContent(before);
    Map<Id, String> content = describeContent(after);
    for (NodeView node : Dumps.listAllNodes(after)) {
      if (!Objects.equals(oldContent.get(node.id()), content.get(node.id()))) {
        assertThat(Stream.iterate(node.id(), Objects::nonNull, after::findParent))
            .as("%s, which was %s", node, oldContent.get(node.id()))
            .containsAnyElementsOf(named);
        differenceCount++;
      }
    }
    return differenceCount;
  }

  @Test
  void unreadEditsAloneGiveTheSameChangesAsTheWholeHistory() {
    int[] changeCount = {0};
    RandomHistory.forEachSeed(
        100,
        history -> {
          history.runSteps(50);
          Replica replica = history.replicas.getFirst();
          ReadMark read = replica.document.createSnapshot().createReadMark();
          history.runSteps(12);
          history.synchronizeAll();
          DocumentSnapshot snapshot = replica.document.createSnapshot();
          List<Edit> edits = listEdits(replica);
          List<Id> nodes = Dumps.listAllNodes(snapshot).stream().map(NodeView::id).toList();
          for (ChangeReader reader :
              List.of(new ChangeReader("reader"), new ChangeReader("author"))) {
            ChangeHistory expected = snapshot.readChangeHistory(nodes, createReader(edits), false);
            ChangeHistory actual =
                snapshot.readChangeHistory(nodes, createSkippingReader(edits), false);
            for (Id node : nodes) {
              List<Change> changes = actual.listUnreadChanges(node, read, reader);
              assertThat(changes).isEqualTo(expected.listUnreadChanges(node, read, reader));
              changeCount[0] += changes.size();
            }
            assertThat(
                    snapshot
                        .createPastTree(read, reader, createSkippingReader(edits))
                        .findAffectedParts(nodes))
                .isEqualTo(
                    snapshot
                        .createPastTree(read, reader, createReader(edits))
                        .findAffectedParts(nodes));
          }
        });
    assertThat(changeCount[0]).isGreaterThan(500);
  }

  @Test
  void listingASubtreeChangesNoSelectionOfItsEdits() {
    int[] selectedCount = {0};
    RandomHistory.forEachSeed(
        40,
        history -> {
          history.runSteps(100);
          Replica replica = history.replicas.getFirst();
          DocumentSnapshot snapshot = replica.document.createSnapshot();
          List<Edit> edits = listEdits(replica);
          EditSubjects subjects = snapshot.createEditSubjects();
          for (NodeView root : Dumps.listAllNodes(snapshot)) {
            Predicate<Id> isInSubtree =
                id ->
                    Stream.iterate(id, Objects::nonNull, snapshot::findParent)
                        .anyMatch(root.id()::equals);
            List<Edit> selected =
                edits.stream().filter(snapshot.createSubtreeEditFilter(root.id(), 0)).toList();
            assertThat(selected)
                .isEqualTo(
                    edits.stream()
                        .filter(snapshot.createSubtreeEditFilter(root.id(), Long.MAX_VALUE))
                        .toList())
                .containsAll(
                    edits.stream()
                        .filter(edit -> subjects.listSubjects(edit).stream().anyMatch(isInSubtree))
                        .toList());
            selectedCount[0] += selected.size();
          }
        });
    assertThat(selectedCount[0]).isGreaterThan(1000);
  }

  @Test
  void nodesThatPassTheHistoryCheckHaveTheSameChangesWithAGap() {
    int[] exactCount = {0};
    int[] checkedCount = {0};
    RandomHistory.forEachSeed(
        50, history -> checkChangesWithGap(history, exactCount, checkedCount));
    assertThat(checkedCount[0]).isGreaterThan(100);
    assertThat(exactCount[0]).isGreaterThan(50);
  }

  @Test
  void historyGapHidesNoRestoreOfAPart() {
    checkChangesWithGap(new RandomHistory(333, false), new int[1], new int[1]);
  }

  private static void checkChangesWithGap(
      RandomHistory history, int[] exactCount, int[] checkedCount) {
    history.runSteps(60);
    history.synchronizeAll();
    Replica replica = history.replicas.getFirst();
    ReadMark read = replica.document.createSnapshot().createReadMark();
    int gapEnd = 1 + history.random.nextInt(replica.log.size());
    history.runSteps(30);
    history.synchronizeAll();
    DocumentSnapshot snapshot = replica.document.createSnapshot();
    List<Edit> all = listEdits(replica);
    assertThat(listReplayableNodes(snapshot, all)).hasSameSizeAs(Dumps.listAllNodes(snapshot));

    List<Edit> stored = new ArrayList<>(all);
    stored.subList(Math.max(0, gapEnd - 10), gapEnd).clear();
    List<Id> nodes = Dumps.listAllNodes(snapshot).stream().map(NodeView::id).toList();
    ChangeHistory expected = snapshot.readChangeHistory(nodes, createReader(all), false);
    ChangeHistory actual = snapshot.readChangeHistory(nodes, createReader(stored), true);
    Set<Id> affected = new HashSet<>();
    all.subList(Math.max(0, gapEnd - 10), gapEnd)
        .forEach(edit -> affected.addAll(EditedNodes.list(edit)));
    listReplayableNodes(snapshot, stored).forEach(affected::remove);
    for (Id node : nodes) {
      List<Change> changes = actual.listUnreadChanges(node, read, new ChangeReader("reader"));
      List<Change> complete = expected.listUnreadChanges(node, read, new ChangeReader("reader"));
      Change unknown = new Change(node, Change.Kind.UNKNOWN, null, "", "", null);
      assertThat(complete).doesNotContain(unknown);
      assertThat(changes).isIn(complete, List.of(unknown));
      checkedCount[0] += changes.equals(complete) ? changes.size() : 0;
      if (Collections.disjoint(affected, listRequiredNodes(snapshot, node, read, all))) {
        assertThat(changes).isEqualTo(complete);
        exactCount[0]++;
      }
    }
  }

  /** Returns the component of {@code node}, and those of its ancestors that have an unread edit. */
  private static Set<Id> listRequiredNodes(
      DocumentSnapshot snapshot, Id node, ReadMark read, List<Edit> edits) {
    Set<Id> requested = new HashSet<>();
    EditReader reader =
        (nodes, consumer) -> {
          requested.addAll(nodes);
          createReader(edits).forEachEdit(nodes, consumer);
        };
    ChangeHistory history = snapshot.readChangeHistory(List.of(node), reader, false);
    Set<Id> required = new HashSet<>(requested);
    history.listUnreadChanges(node, read, new ChangeReader("reader")); // Requests the ancestors.
    edits.stream()
        .filter(edit -> !read.version().contains(edit.getId()))
        .flatMap(edit -> EditedNodes.list(edit).stream())
        .filter(requested::contains)
        .forEach(required::add);
    return required;
  }

  @Test
  void editsThatPassTheHistoryCheckHaveTheSameRevertWithAGap() {
    int[] checkedCount = {0};
    RandomHistory.forEachSeed(
        30,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          DocumentSnapshot snapshot = history.replicas.getFirst().document.createSnapshot();
          List<Edit> all = listEdits(history.replicas.getFirst());
          List<Edit> stored = new ArrayList<>(all);
          int gapStart = history.random.nextInt(all.size());
          stored.subList(gapStart, Math.min(all.size(), gapStart + 5)).clear();
          List<Id> nodes = listReplayableNodes(snapshot, stored);
          for (Edit edit : stored.subList(gapStart, stored.size())) {
            if (nodes.containsAll(snapshot.startRevert(List.of(edit)).listSourceNodes())) {
              checkedCount[0]++;
              assertThat(previewRevert(snapshot, edit, stored))
                  .isEqualTo(previewRevert(snapshot, edit, all));
            }
          }
        });
    assertThat(checkedCount[0]).isGreaterThan(50);
  }

  private static List<NodeView> previewRevert(
      DocumentSnapshot snapshot, Edit edit, List<Edit> stored) {
    RevertPlanner planner = snapshot.startRevert(List.of(edit));
    stored.forEach(planner::addEdit);
    assertThat(planner.isComplete()).isTrue();
    Document copy = Document.copyOf(snapshot, new SplittableRandom(-1));
    List<Operation> operations = planner.planOperations();
    if (!operations.isEmpty()) {
      copy.prepareEdit("author", operations, 1).commit();
    }
    return Dumps.exportSubtree(copy, copy.getRootId());
  }

  private static List<Id> listReplayableNodes(DocumentSnapshot snapshot, List<Edit> edits) {
    List<Id> nodes = Dumps.listAllNodes(snapshot).stream().map(NodeView::id).toList();
    HistoryCheck check = snapshot.startHistoryCheck(nodes);
    edits.forEach(check::addEdit);
    return nodes.stream().filter(check::canReplay).toList();
  }

  private static Set<Id> listNamedNodes(
      ReadMark read, DocumentSnapshot snapshot, List<Edit> edits) {
    EditSubjects subjects = snapshot.createEditSubjects();
    Set<Id> holders = new HashSet<>();
    List<Id> edited =
        edits.stream()
            .filter(edit -> !read.version().contains(edit.getId()))
            .flatMap(edit -> subjects.listSubjects(edit, new HashSet<>(), holders).stream())
            .toList();
    List<Id> reported =
        Stream.concat(edited.stream(), subjects.findMergedMembers(edited).keySet().stream())
            .map(node -> subjects.findReportedNode(node, id -> !read.version().contains(id)))
            .collect(Collectors.toCollection(ArrayList::new));
    reported.addAll(subjects.findIndirectChanges(edited, read, snapshot.createReadMark()).keySet());
    EditReader reader = createReader(edits);
    reported.addAll(
        snapshot
            .createPastTree(read, new ChangeReader("reader"), reader)
            .findAffectedParts(holders)
            .keySet());
    ChangeHistory changes = snapshot.readChangeHistory(reported, reader, false);
    return reported.stream()
        .flatMap(node -> changes.listUnreadChanges(node, read, new ChangeReader("reader")).stream())
        .flatMap(
            change ->
                change.kind() == Change.Kind.SPLIT || change.kind() == Change.Kind.JOINED
                    ? Stream.of(change.node(), change.source())
                    : Stream.of(change.node()))
        .collect(Collectors.toSet());
  }

  private static Map<Id, String> describeContent(DocumentSnapshot snapshot) {
    return Dumps.exportSubtree(snapshot, snapshot.getRootId()).stream()
        .filter(node -> !(node.label() + node.text()).isEmpty())
        .collect(Collectors.toMap(NodeView::id, node -> node.label() + "|" + node.text()));
  }

  /** As the index of a peer's storage does, it omits the edits that name no requested node. */
  private static EditReader createReader(List<Edit> edits) {
    return (nodes, consumer) ->
        edits.stream()
            .filter(edit -> !Collections.disjoint(EditedNodes.list(edit), nodes))
            .forEach(consumer);
  }

  private static EditReader createSkippingReader(List<Edit> edits) {
    return new EditReader() {
      @Override
      public void forEachEdit(List<Id> nodes, Consumer<Edit> consumer) {
        createReader(edits).forEachEdit(nodes, consumer);
      }

      @Override
      public boolean forEachEditSince(Version version, List<Id> nodes, Consumer<Edit> consumer) {
        createReader(edits.stream().filter(edit -> !version.contains(edit.getId())).toList())
            .forEachEdit(nodes, consumer);
        return true;
      }
    };
  }

  private static List<Edit> listEdits(Replica replica) {
    return replica.log.stream().map(Replica.Message::edit).toList();
  }
}
