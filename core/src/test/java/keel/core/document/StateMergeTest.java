package keel.core.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes of a whole state that are objects at once do not grow with the manual. */
class StateMergeTest {
  private static final int MAX_BLOCK_NODE_COUNT = 512;

  private final Document source = Document.open(EmptyNodeStore.INSTANCE, 0, new Random(1));
  private final Document receiver = Document.open(EmptyNodeStore.INSTANCE, 0, new Random(2));

  StateMergeTest() {
    receiver.integrate(
        List.of(
            commitEdit(new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", "")))));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  void nodesThatTheReceiverHoldsAreInNoBlock(int sectionCount) {
    receiver.integrate(List.of(insertChapter(sectionCount, "Open the valve.")));
    commitEdit(new Operation.Relabel(source.getRootId(), "Manual"));

    assertThat(mergeState()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  void missingNodesAreDividedIntoBlocks(int sectionCount) {
    insertChapter(sectionCount, "Open the valve.");

    assertThat(mergeState()).allMatch(nodeCount -> nodeCount <= MAX_BLOCK_NODE_COUNT);
  }

  @Test
  void textOfSeveralSegmentsIsMerged() {
    insertChapter(20, "Open the valve. ".repeat(300));

    assertThat(mergeState()).isNotEmpty();
  }

  /** Returns the node count of each block. */
  private List<Integer> mergeState() {
    List<Integer> nodeCounts = new ArrayList<>();
    long previousHash = receiver.getTreeHash();
    BulkMerge bulk = receiver.startBulkMerge(source.createSnapshot().composeState());
    bulk.mergeBlocks(
        merge -> {
          merge.listPreparationTasks().forEach(Runnable::run);
          merge.applyBlocks(
              () -> {
                assertThat(receiver.getTreeHash()).isEqualTo(previousHash);
                CompositionMerge.Block block = merge.decodeBlock();
                if (block != null) {
                  nodeCounts.add(block.deltas.size());
                }
                return block;
              });
        });
    bulk.commit();
    assertThat(receiver.getTreeHash()).isEqualTo(source.getTreeHash());
    return nodeCounts;
  }

  private Edit insertChapter(int sectionCount, String text) {
    NodeContent section = createParent("section", 100, NodeContent.of("para", "", text));
    return commitEdit(
        new Operation.Insert(
            source.getRootId(), Position.LAST, createParent("chapter", sectionCount, section)));
  }

  private static NodeContent createParent(String type, int childCount, NodeContent child) {
    return new NodeContent(
        type, "", "", Map.of(), List.of(), Collections.nCopies(childCount, child));
  }

  private Edit commitEdit(Operation operation) {
    PendingEdit pending = source.prepareEdit("author", List.of(operation), 1);
    pending.commit();
    return pending.getEdit();
  }
}
