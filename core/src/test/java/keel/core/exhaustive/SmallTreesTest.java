package keel.core.exhaustive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Checks the Java core on every ordered tree of up to {@code keel.exhaustiveNodeCount} nodes, with
 * every triple of concurrent operations in every order.
 */
class SmallTreesTest {
  private static final int MAX_NODE_COUNT = Integer.getInteger("keel.exhaustiveNodeCount", 3);

  @Test
  void treeCountsAreTheCatalanNumbers() {
    assertThat(IntStream.rangeClosed(1, 5).map(count -> SmallTree.listTrees(count).size()))
        .containsExactly(1, 1, 2, 5, 14);
  }

  @Test
  void everyTripleInEveryOrderMeetsEveryTheorem() throws Exception {
    List<SmallTree> trees = new ArrayList<>();
    for (int nodeCount = 1; nodeCount <= MAX_NODE_COUNT; nodeCount++) {
      trees.addAll(SmallTree.listTrees(nodeCount));
    }
    long tripleCount = 0;
    // The largest trees start first, so that the last to finish is a small one.
    try (ExecutorService pool =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (Future<Long> result :
          pool.invokeAll(trees.reversed().stream().map(TreeChecker::new).toList())) {
        tripleCount += result.get();
      }
    }
    System.out.println("Checked " + tripleCount + " triples on " + trees.size() + " trees");
    assertThat(tripleCount)
        .isEqualTo(
            trees.stream().mapToLong(tree -> Math.powExact(tree.listOperations().size(), 3)).sum());
  }
}
