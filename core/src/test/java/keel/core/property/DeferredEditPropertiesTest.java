package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import org.junit.jupiter.api.Test;

/** A document that defers content edits cannot be told from one that applies them at once. */
class DeferredEditPropertiesTest {
  /** Two documents that receive the same edits, and the checkpoints of the deferring one. */
  private static final class Pair {
    final Document eager = Document.open(MemoryNodeStore.EMPTY, 0, new Random(1));
    final Document deferring = Document.open(MemoryNodeStore.EMPTY, 0, new Random(2));
    MemoryNodeStore store = MemoryNodeStore.EMPTY;
    DocumentSnapshot unfinishedCheckpoint;
    List<Object> expectedCheckpoint;

    void integrate(List<Edit> edits) {
      eager.integrate(edits, Integer.MAX_VALUE);
      deferring.integrate(edits, 1);
    }

    void advanceCheckpoint() {
      if (unfinishedCheckpoint == null) {
        unfinishedCheckpoint = deferring.createSnapshot();
        expectedCheckpoint = Dumps.describeDocument(eager);
        return;
      }
      store =
          store.withChanges(
              unfinishedCheckpoint.encodeHeader(), unfinishedCheckpoint.encodeChangedRecords());
      deferring.installCheckpoint(unfinishedCheckpoint, store);
      unfinishedCheckpoint = null;
      assertThat(Dumps.describeDocument(Document.open(store, 0, new Random(3))))
          .isEqualTo(expectedCheckpoint);
    }

    void assertSameState() {
      assertThat(Dumps.describeDocument(deferring.createSnapshot()))
          .isEqualTo(Dumps.describeDocument(eager));
    }
  }

  @Test
  void readsCheckpointsAndRollbacksAgreeWithEagerIntegration() {
    AtomicInteger deferringBatchCount = new AtomicInteger();
    RandomHistory.forEachSeed(
        150,
        history -> {
          history.runSteps(150);
          history.synchronizeAll();
          List<Edit> edits =
              history.replicas.getFirst().log.stream().map(Replica.Message::edit).toList();
          Random random = history.random;
          Pair pair = new Pair();
          pair.integrate(edits.subList(0, 1));
          for (int start = 1, end; start < edits.size(); start = end) {
            end = Math.min(edits.size(), start + 1 + random.nextInt(6));
            List<Edit> batch = edits.subList(start, end);
            switch (random.nextInt(8)) {
              case 0, 1, 2, 3 -> pair.advanceCheckpoint();
              case 4 -> pair.deferring.applyDeferredEdits(1);
              case 5, 6 -> failBatch(pair.deferring, batch);
              default -> pair.assertSameState();
            }
            pair.integrate(batch);
            deferringBatchCount.addAndGet(Math.min(1, pair.deferring.getDeferredNodeCount()));
            SearchPropertiesTest.checkSearch(pair.deferring, new Random(start));
            assertThat(Dumps.listAllNodes(pair.deferring))
                .isEqualTo(Dumps.listAllNodes(pair.eager));
          }
          assertThat(Dumps.describeDocument(pair.deferring))
              .isEqualTo(Dumps.describeDocument(pair.eager));
          assertThat(pair.deferring.getDeferredNodeCount()).isZero();
        });
    assertThat(deferringBatchCount).hasValueGreaterThan(500);
  }

  @Test
  void mergeBeyondTheMemoryBoundAgreesWithEagerIntegration() {
    Random random = new Random(1);
    Document author = Document.open(MemoryNodeStore.EMPTY, 1, random);
    NodeContent root =
        new NodeContent(
            "book",
            "",
            "",
            Map.of(),
            List.of(),
            Collections.nCopies(4000, NodeContent.of("para", "", "text")));
    Pair pair = new Pair();
    pair.integrate(List.of(commitEdit(author, new Operation.Insert(null, Position.LAST, root))));
    pair.advanceCheckpoint();
    pair.advanceCheckpoint();
    List<Id> paragraphs = author.getChildren(author.getRootId());
    int maxRewrittenCount = 0;
    for (int batchIndex = 0; batchIndex < 500; batchIndex++) { // 90 MB of edits.
      List<Edit> batch = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        Id node = paragraphs.get(random.nextInt(1 + random.nextInt(paragraphs.size())));
        // The longest labels are too large to be deferred.
        String label = batchIndex + "." + index + "x".repeat(1500 + random.nextInt(540));
        batch.add(commitEdit(author, new Operation.Relabel(node, label)));
      }
      int previousCount = pair.deferring.getDeferredNodeCount();
      pair.integrate(batch);
      maxRewrittenCount =
          Math.max(maxRewrittenCount, previousCount - pair.deferring.getDeferredNodeCount());
      if (batchIndex == 430 || batchIndex == 460) {
        pair.advanceCheckpoint();
      }
    }
    assertThat(maxRewrittenCount)
        .as("nodes that the bound had rewritten in one batch")
        .isGreaterThan(100);
    assertThat(pair.deferring.getDeferredNodeCount()).isPositive();
    pair.assertSameState();
    assertThat(pair.deferring.getTreeHash()).isEqualTo(author.getTreeHash());
  }

  @Test
  void checkpointSucceedsAfterLaterEditsHaveRemovedEveryChain() {
    Document author = Document.open(MemoryNodeStore.EMPTY, 1, new Random(1));
    Pair pair = new Pair();
    NodeContent root = NodeContent.of("book", "", "");
    pair.integrate(List.of(commitEdit(author, new Operation.Insert(null, Position.LAST, root))));
    pair.advanceCheckpoint();
    pair.advanceCheckpoint();
    // The chain fills more than one chunk. The edit that exceeds its limit loads the node.
    List<Edit> batch = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      String label = index + "x".repeat(1500);
      batch.add(commitEdit(author, new Operation.Relabel(author.getRootId(), label)));
    }
    pair.integrate(batch);
    pair.advanceCheckpoint();
    assertThat(pair.deferring.getDeferredNodeCount()).isZero();
    pair.advanceCheckpoint();
    pair.assertSameState();
  }

  /** Integrates {@code batch} followed by a duplicate, which rolls all of it back. */
  private static void failBatch(Document document, List<Edit> batch) {
    List<Edit> invalid = new ArrayList<>(batch);
    invalid.add(batch.getFirst());
    assertThatThrownBy(() -> document.integrate(invalid, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  private static Edit commitEdit(Document document, Operation operation) {
    PendingEdit pending = document.prepareEdit("", List.of(operation), 1);
    pending.commit();
    return pending.getEdit();
  }
}
