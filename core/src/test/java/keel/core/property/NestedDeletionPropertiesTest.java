package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;

/**
 * Concurrent deletes and moves along one chain of sections. A node is then often reached by only
 * the outer of two deletions, which uniformly random edits seldom bring about.
 */
class NestedDeletionPropertiesTest {
  private static final int CHAIN_LENGTH = 5;

  @Test
  void resolutionInAnyBatchesEqualsFullRecomputation() {
    RandomHistory.forEachSeed(
        200,
        history -> {
          Random random = history.random;
          List<Id> chain = insertChain(history);
          for (int step = 0; step < 40; step++) {
            Replica replica = history.replicas.get(random.nextInt(2));
            replica.commitEdit(List.of(createOperation(replica.document, chain, random)), 1);
            if (random.nextBoolean()) {
              replica.receiveMessages(replica.listMissing(history.replicas.get(random.nextInt(2))));
            }
            long root = history.sites.pack(replica.document.getRootId());
            assertThat(Dumps.describeStructure(replica.document))
                .isEqualTo(
                    new RecomputedTree(replica.state, history.sites, random)
                        .describeStructure(root, replica.document));
          }
          history.replicas.subList(0, 2).forEach(replica -> compareBatchSizes(replica, random));
        });
  }

  /** Returns the root and the new sections, each of which is a child of the previous node. */
  private static List<Id> insertChain(RandomHistory history) {
    Replica replica = history.replicas.getFirst();
    List<Id> chain = new ArrayList<>(List.of(replica.document.getRootId()));
    for (int depth = 0; depth < CHAIN_LENGTH; depth++) {
      replica.commitEdit(List.of(createInsert(chain.getLast())), 1);
      chain.add(replica.document.getChildren(chain.getLast()).getLast());
    }
    history.synchronizeAll();
    return chain;
  }

  private static Operation createOperation(Document document, List<Id> chain, Random random) {
    int depth = random.nextInt(1, chain.size());
    Id node = chain.get(depth);
    Id parent = chain.get(random.nextInt(5) > 0 ? depth - 1 : random.nextInt(chain.size()));
    if (random.nextInt(10) == 0 || RandomOperations.isAncestorOrSelf(document, node, parent)) {
      return createInsert(node);
    }
    return random.nextBoolean()
        ? new Operation.Delete(node)
        : new Operation.Move(node, parent, Position.LAST);
  }

  private static Operation createInsert(Id parent) {
    return new Operation.Insert(parent, Position.LAST, NodeContent.of("section", "", ""));
  }

  /** Integrates the log of {@code replica} in random batches, and one edit at a time. */
  private static void compareBatchSizes(Replica replica, Random random) {
    Document actual = Document.open(MemoryNodeStore.EMPTY, 0, random);
    Document expected = Document.open(MemoryNodeStore.EMPTY, 0, random);
    List<Edit> edits = replica.log.stream().map(Replica.Message::edit).toList();
    while (!edits.isEmpty()) {
      List<Edit> batch = edits.subList(0, 1 + random.nextInt(Math.min(8, edits.size())));
      edits = edits.subList(batch.size(), edits.size());
      actual.integrate(batch);
      batch.forEach(edit -> expected.integrate(List.of(edit)));
      assertThat(Dumps.describeDocument(actual)).isEqualTo(Dumps.describeDocument(expected));
    }
  }
}
