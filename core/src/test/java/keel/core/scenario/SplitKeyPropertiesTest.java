package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/** The order keys that splits create, in lists whose children were themselves split off. */
class SplitKeyPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 300);
  private static final String TREE = "R(P(A(o o o o) B(o o o o)) Q(C(o o o o) D(o o o o)))";

  @Test
  void splitAfterSplitOffNodeDoesNotCopyItsKey() {
    int depth = 200;
    Peer peer =
        Scenario.createPeers("s(".repeat(depth) + "first" + " o)".repeat(depth), 1).getFirst();
    // Each split puts a sibling before the last child of the node that is split next.
    for (Id node = peer.getNode("first").parent();
        !node.equals(peer.document.getRootId());
        node = peer.document.getNode(node).parent()) {
      splitAt(peer, node, peer.document.getChildren(node).size() - 1);
      assertThat(peer.log.getLast().bytes()).hasSizeLessThan(150);
    }
  }

  @Test
  void insertFollowsItsNextSiblingAcrossConcurrentSplit() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createHistory(random);
      Peer splitter = peers.get(0);
      Id parent = pickParent(splitter, random);
      List<Id> children = splitter.document.getChildren(parent);
      int index = random.nextInt(children.size());
      Id sibling = splitAt(splitter, parent, index);
      List<Id> expected = new ArrayList<>(children.subList(index, children.size()));
      expected.addFirst(insertAt(peers.get(1), parent, index));
      Peer.synchronize(peers);
      assertThat(splitter.document.getChildren(sibling)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void concurrentSplitsKeepTheOrderOfTheChildren() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createHistory(random);
      Peer first = peers.getFirst();
      List<Id> expected = listNodes(first);
      Id parent = pickParent(first, random);
      List<Id> siblings = new ArrayList<>();
      for (Peer peer : peers) {
        Id sibling = splitAt(peer, parent, random.nextInt(countChildren(peer, parent)));
        Id half = countChildren(peer, parent) > 0 && random.nextBoolean() ? parent : sibling;
        siblings.add(sibling);
        siblings.add(splitAt(peer, half, random.nextInt(countChildren(peer, half))));
      }
      Peer.synchronize(peers);
      List<Id> nodes = listNodes(first);
      nodes.removeAll(siblings);
      assertThat(nodes).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void concurrentSplitsStayInOrderAfterInsertBetweenEarlierHalves() {
    for (int earlier = 0; earlier < 2; earlier++) {
      List<Peer> peers = Scenario.createPeers("P(C(a b c d))", 2);
      peers.get(0).splitNode("C", "d", "E");
      Peer.synchronize(peers);
      peers.get(1).insertNode("P", 1, "X");
      Peer.synchronize(peers);
      peers.get(earlier).splitNode("C", "b", "N");
      peers.get(1 - earlier).splitNode("C", "c", "M");
      Peer.synchronize(peers);
      assertThat(peers.getFirst().renderTree()).isEqualTo("P(C(a) N(b) M(c) X E(d))");
    }
  }

  @Test
  void concurrentTextSplitsStayInOrderAfterInsertBehindEarlierSplit() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, "P(p'a b c d')");
              peer.splitText("p", "b", "q");
              peer.insertNode("P", 2, "X");
            })
        .editOffline(peer -> peer.splitText("q", "c", "r"))
        .editOffline(peer -> peer.splitText("q", "d", "s"))
        .assertConvergesTo("P(p'a ' q'b ' r'c ' s'd' X)");
  }

  /** Returns two synchronized peers that have both split nodes and inserted children. */
  private static List<Peer> createHistory(Random random) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    for (int step = 0; step < 30; step++) {
      Peer peer = peers.get(random.nextInt(peers.size()));
      Id parent = pickParent(peer, random);
      if (random.nextInt(3) == 0) {
        splitAt(peer, parent, random.nextInt(countChildren(peer, parent)));
      } else {
        insertAt(peer, parent, random.nextInt(countChildren(peer, parent) + 1));
      }
      if (random.nextBoolean()) {
        Peer.synchronize(peers);
      }
    }
    Peer.synchronize(peers);
    return peers;
  }

  /** Returns a node that has children and is not the root. */
  private static Id pickParent(Peer peer, Random random) {
    List<Id> parents =
        listNodes(peer).stream().skip(1).filter(node -> countChildren(peer, node) > 0).toList();
    return parents.get(random.nextInt(parents.size()));
  }

  private static List<Id> listNodes(Peer peer) {
    List<Id> nodes = new ArrayList<>();
    peer.document.walkSubtree(peer.document.getRootId(), (node, _) -> nodes.add(node.id()));
    return nodes;
  }

  private static int countChildren(Peer peer, Id parent) {
    return peer.document.getChildren(parent).size();
  }

  private static Id splitAt(Peer peer, Id parent, int index) {
    return createNode(
        peer, new Operation.Split(parent, peer.document.getChildren(parent).get(index), ""));
  }

  private static Id insertAt(Peer peer, Id parent, int index) {
    Position position =
        index == 0
            ? Position.FIRST
            : new Position.After(peer.document.getChildren(parent).get(index - 1));
    return createNode(peer, new Operation.Insert(parent, position, NodeContent.of("para", "", "")));
  }

  private static Id createNode(Peer peer, Operation operation) {
    return peer.commitEdit(List.of(operation)).getCreated().getFirst();
  }
}
