package keel.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  private static final int TOTAL_NODES = 50_000;

  /** Every node is large and recently saved, so it enters the protected queue. */
  private static final class LargeNodes implements NodeBacking {
    final Set<Long> savedIds = new HashSet<>();
    private final Text text = Text.createInitial("x".repeat(1000));

    @Override
    public Node loadNode(long id) {
      Entry.Placement placement =
          Entry.Placement.createInitial(id, PackedIds.NONE, OrderKeys.getInitialKey(0));
      return new Node(id, "para", id, id, new Entry[] {placement}, placement, text);
    }

    @Override
    public void saveNode(Node node) {
      savedIds.add(node.id);
    }

    @Override
    public boolean wasSavedRecently(long id) {
      return true;
    }
  }

  private final LargeNodes backing = new LargeNodes();
  private final NodeTable nodes = new NodeTable(new SiteTable(), backing);

  @Test
  void smallTransactionsDoNotGrowTheCache() {
    changeAllNodes(40);
    assertThat(countCachedNodes()).isEqualTo(8192);
  }

  @Test
  void largeTransactionsSaveTheNodesThatTheyEvict() {
    changeAllNodes(200);
    assertThat(countCachedNodes()).isEqualTo(8192);
    assertThat(backing.savedIds).hasSize(TOTAL_NODES - 8192);
    assertThat(nodes.getUnsavedCount()).isEqualTo(8192);
  }

  /** A node that is kept is promoted, so a scan would otherwise fill the old generation. */
  @Test
  void minimizedCacheKeepsOnlyNodesThatAreLoadedRepeatedly() {
    nodes.minimizeCache();
    changeAllNodes(200);
    changeAllNodes(200);
    assertThat(countCachedNodes()).isEqualTo(64);
    changeAllNodes(200);
    assertThat(countCachedNodes()).isBetween(8192L, 8192L + 64);
  }

  private void changeAllNodes(int transactionSize) {
    for (int counter = 1; counter <= TOTAL_NODES; counter++) {
      nodes.touch(nodes.getNode(PackedIds.pack(1, counter)));
      if (counter % transactionSize == 0) {
        nodes.commit();
      }
    }
  }

  private long countCachedNodes() {
    return IntStream.rangeClosed(1, TOTAL_NODES)
        .filter(counter -> nodes.isCached(PackedIds.pack(1, counter)))
        .count();
  }
}
