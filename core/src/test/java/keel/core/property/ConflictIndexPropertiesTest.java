package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import keel.core.ByteReader;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.state.SiteTable;
import keel.core.view.ConflictBaseline;
import keel.core.view.ConflictCache;
import org.junit.jupiter.api.Test;

/** Compares the incremental index of conflicts with a search of every node. */
class ConflictIndexPropertiesTest {
  @Test
  void subtreeListingsFollowEditsInEitherDirection() {
    RandomHistory.forEachSeed(
        40,
        history -> {
          Document document = history.replicas.getFirst().document;
          for (int round = 0; round < 12; round++) {
            DocumentSnapshot earlier = document.createSnapshot();
            history.runSteps(15);
            assertEqualsSearch(document.createSnapshot());
            if (history.random.nextBoolean()) {
              assertEqualsSearch(earlier);
            }
          }
        });
  }

  @Test
  @SuppressWarnings("ReferenceEquality") // A discarded index would create new objects.
  void bulkMergeKeepsTheResultsThatItDoesNotAffect() {
    int[] keptCount = {0};
    RandomHistory.forEachSeed(
        100,
        history -> {
          history.runSteps(120);
          Replica receiver = history.replicas.get(0);
          history.editRandomly(history.replicas.get(1));
          List<Conflict> before = assertEqualsSearch(receiver.document.createSnapshot());
          EncodedComposition composition =
              Composer.composeEdits(
                  receiver.listMissing(history.replicas.get(1)).stream()
                      .map(Replica.Message::edit)
                      .toList());
          BulkMerge merge = receiver.document.startBulkMerge(composition);
          merge.mergeBlocks();
          history.editRandomly(receiver);
          assertEqualsSearch(receiver.document.createSnapshot());
          merge.commit();
          for (Conflict conflict : assertEqualsSearch(receiver.document.createSnapshot())) {
            keptCount[0] += before.stream().anyMatch(other -> other == conflict) ? 1 : 0;
          }
        });
    assertThat(keptCount[0]).isGreaterThan(100);
  }

  /** A release reads a copy of the snapshot that an earlier check has retained. */
  @Test
  void copyOfAnEarlierSnapshotHasItsConflictsAndLeavesThePresentOnes() {
    RandomHistory.forEachSeed(
        20,
        history -> {
          Document document = history.replicas.getFirst().document;
          for (int round = 0; round < 8; round++) {
            DocumentSnapshot earlier = document.createSnapshot();
            assertEqualsSearch(earlier);
            history.runSteps(20);
            if (history.random.nextBoolean()) {
              assertEqualsSearch(document.createSnapshot());
            }
            assertEqualsSearch(earlier.createCopy());
            assertEqualsSearch(document.createSnapshot());
          }
        });
  }

  /** The deletion hides the conflict only until the merge moves its section out of the chapter. */
  @Test
  void conflictThatAnEditHidesDuringABulkMergeReturnsWithTheMerge() {
    Random random = new Random(1);
    SiteTable sites = new SiteTable();
    Replica office = new Replica(sites, random);
    Replica laptop = new Replica(sites, random);
    NodeContent step = NodeContent.of("step", "Step", "");
    NodeContent section = createParent("section", step, step);
    NodeContent book = createParent("book", createParent("chapter", section));
    List<Id> ids =
        office.commitEdit(List.of(new Operation.Insert(null, Position.LAST, book)), 1).created();
    laptop.receiveMessages(laptop.listMissing(office));
    office.commitEdit(List.of(new Operation.Move(ids.get(3), ids.get(2), Position.LAST)), 2);
    laptop.commitEdit(List.of(new Operation.Delete(ids.get(3))), 2);
    laptop.receiveMessages(laptop.listMissing(office));
    assertThat(assertEqualsSearch(laptop.document.createSnapshot())).hasSize(1);
    Edit move =
        office
            .commitEdit(List.of(new Operation.Move(ids.get(2), ids.get(0), Position.LAST)), 3)
            .edit();

    BulkMerge merge = laptop.document.startBulkMerge(Composer.composeEdits(List.of(move)));
    merge.mergeBlocks();
    laptop.commitEdit(List.of(new Operation.Delete(ids.get(1))), 3);
    assertEqualsSearch(laptop.document.createSnapshot());
    merge.commit();

    assertThat(assertEqualsSearch(laptop.document.createSnapshot())).hasSize(1);
  }

  private static NodeContent createParent(String type, NodeContent... children) {
    return new NodeContent(type, "", "", Map.of(), List.of(), List.of(children));
  }

  @Test
  void cancelledQueriesKeepTheirSearches() {
    int[] cancellationCount = {0};
    RandomHistory.forEachSeed(
        40,
        history -> {
          Document document = history.replicas.getFirst().document;
          for (int round = 0; round < 12; round++) {
            history.runSteps(20);
            int[] pollCount = {history.random.nextInt(60)};
            try {
              WorkScope.callCancellable(
                  () -> pollCount[0]-- <= 0, document.createSnapshot()::countConflicts);
            } catch (ReadCancelledException _) {
              cancellationCount[0]++;
            }
            if (history.random.nextBoolean()) {
              assertEqualsSearch(document.createSnapshot());
            }
          }
        });
    assertThat(cancellationCount[0]).isGreaterThan(100);
  }

  @Test
  void decodedIndexFollowsLaterEdits() {
    RandomHistory.forEachSeed(
        30,
        history -> {
          Document document = history.replicas.getFirst().document;
          ConflictBaseline baseline = document.header.conflicts.openBaseline("");
          for (int round = 0; round < 12; round++) {
            history.runSteps(15);
            assertEqualsSearch(document.createSnapshot());
            byte[] encoded = Objects.requireNonNull(baseline.encodeIndex());
            if (history.random.nextBoolean()) {
              document.header.conflicts = new ConflictCache();
              baseline = document.header.conflicts.openBaseline("");
              baseline.setStoredIndex(new long[0], () -> new ByteReader(encoded));
              assertEqualsSearch(document.createSnapshot());
              assertThat(document.header.conflicts.getUnstoredSearchCount()).isZero();
            }
          }
        });
  }

  /** Returns all conflicts. */
  private static List<Conflict> assertEqualsSearch(DocumentSnapshot snapshot) {
    List<Id> ids = Dumps.listAllNodes(snapshot).stream().map(NodeView::id).sorted().toList();
    Map<Id, List<Conflict>> expected = new HashMap<>();
    ids.forEach(id -> expected.put(id, new ArrayList<>()));
    for (Id id : ids) {
      for (Conflict conflict : snapshot.getConflicts(id)) {
        for (Id ancestor = id; ancestor != null; ancestor = snapshot.getNode(ancestor).parent()) {
          expected.get(ancestor).add(conflict);
        }
      }
    }
    ids.forEach(id -> assertThat(snapshot.listSubtreeConflicts(id)).isEqualTo(expected.get(id)));
    assertThat(snapshot.countConflicts()).isEqualTo(expected.get(snapshot.getRootId()).size());
    return snapshot.listConflicts();
  }
}
