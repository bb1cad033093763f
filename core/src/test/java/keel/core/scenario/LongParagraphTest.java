package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.Operation;
import keel.core.TreeChange;
import org.junit.jupiter.api.Test;

/** A paragraph that is long enough to be held as a tree behaves like a short one. */
class LongParagraphTest {
  private static final String PADDING = "word ".repeat(4000);

  @Test
  void concurrentChangesOfOneNumberConflict() {
    List<Peer> peers = createPeers(PADDING + "end. Use 50 Nm. Next " + PADDING);
    peers.get(0).replaceText("p", "50", "55");
    peers.get(1).replaceText("p", "50", "60");
    Peer.synchronize(peers);
    assertThat(peers.get(2).document.listConflicts())
        .singleElement()
        .satisfies(
            conflict ->
                assertThat(conflict.sides())
                    .extracting(side -> side.value())
                    .containsExactlyInAnyOrder("Use 55 Nm.", "Use 60 Nm."));
  }

  @Test
  void revisionOutlivesManyEditsOfParagraphLargerThanCache() {
    Peer peer = createPeers("start " + "a".repeat(5 << 20)).getFirst();
    peer.spliceText("p", 0, 0, "x ");
    String revision = peer.getRevision("p");
    for (int count = 0; count < 500; count++) {
      peer.spliceText("p", 0, 0, "x ");
      peer.getRevision("p");
    }
    peer.apply(new Operation.Splice(peer.getId("p"), 2, 5, "end", revision));
    assertThat(peer.getText("p").substring(0, 1007)).isEqualTo("x ".repeat(501) + "end a");
  }

  @Test
  void abortedSpliceLeavesNoTrace() {
    List<Peer> peers = createPeers(PADDING);
    Peer peer = peers.getFirst();
    for (int count = 0; count < 100; count++) {
      peer.spliceText("p", 100 * count, 1, "W");
    }
    Operation splice = new Operation.Splice(peer.getId("p"), 0, 5000, "gone", null);
    peer.document.prepareEdit("peer", List.of(splice), 1000).abort();
    peer.spliceText("p", 0, 10_000, "");
    Peer.synchronize(peers);
    assertThat(peer.getText("p")).isEqualTo(PADDING.substring(10_000));
    assertThat(peers.get(1).describeState()).isEqualTo(peer.describeState());
  }

  /** A restart reads the text back as flat arrays, so the peers differ in representation. */
  @Test
  void peersConvergeAndExecutedFormFollowsText() {
    for (int seed = 0; seed < 3; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createPeers(PADDING);
      Peer observed = peers.getFirst();
      StringBuilder mirror = new StringBuilder(PADDING);
      observed.document.setChangeListener((_, changes) -> applySplices(changes, mirror));
      for (int count = 0; count < 600; count++) {
        Peer peer = peers.get(random.nextInt(peers.size()));
        String revision = peer.getRevision("p");
        int offset = random.nextInt(2000);
        if (random.nextInt(10) == 0) {
          peer.receiveEdits(peers.get(random.nextInt(peers.size())).log);
        }
        String insert = random.nextBoolean() ? "" : "ab c".substring(random.nextInt(4));
        Id edit =
            peer.apply(
                new Operation.Splice(peer.getId("p"), offset, random.nextInt(6), insert, revision));
        if (random.nextInt(10) == 0) {
          peer.undoEdit(edit);
        }
        if (random.nextInt(30) == 0) {
          peers.get(1).restart();
        }
      }
      Peer.synchronize(peers);
      peers.get(1).restart();
      assertThat(mirror.toString()).isEqualTo(observed.getText("p"));
      assertThat(observed.document.listConflicts()).isNotEmpty();
      for (Peer peer : peers) {
        assertThat(peer.describeState()).isEqualTo(observed.describeState());
        assertThat(peer.getRevision("p")).isEqualTo(observed.getRevision("p"));
      }
    }
  }

  private static List<Peer> createPeers(String text) {
    List<Peer> peers = Scenario.createPeers("p", 3);
    peers.getFirst().spliceText("p", 0, 0, text);
    Peer.synchronize(peers);
    return peers;
  }

  private static void applySplices(List<TreeChange> changes, StringBuilder text) {
    for (TreeChange change : changes) {
      if (change instanceof TreeChange.Splice splice) {
        text.replace(splice.offset(), splice.offset() + splice.deleteCount(), splice.insert());
      }
    }
  }
}
