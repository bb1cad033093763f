package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Conflict;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** A sentence has the marks that one author had on parts of its numbers. */
class ConcurrentExponentTest {
  private static final String TREE = "R(t'Keep 10-12 to 1023 Pa.')";

  @Test
  void mergeShowsOneAuthorsMarksAndAChoiceGivesTheOthers() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      for (Peer peer : peers) {
        int start = random.nextBoolean() ? 5 : 14;
        int from = start + random.nextInt(1, 4);
        Mark mark =
            new Mark(
                from,
                random.nextInt(from, start + 4) + 1,
                random.nextBoolean() ? "sup" : "sub",
                Map.of());
        peer.apply(new Operation.AddMark(peer.getId("t"), mark, null));
      }
      List<List<Mark>> authored =
          peers.stream().map(peer -> peer.getNode("t").marks()).distinct().toList();
      Peer.synchronize(peers);
      Peer peer = peers.getFirst();
      List<Mark> shown = peer.getNode("t").marks();
      assertThat(shown).as("seed %d", seed).isIn(authored);
      List<Conflict> conflicts = peer.document.listConflicts();
      assertThat(conflicts).as("seed %d", seed).hasSize(authored.size() - 1);
      for (Conflict conflict : conflicts) {
        peer.apply(new Operation.Resolve(conflict.id(), 1));
        assertThat(List.of(shown, peer.getNode("t").marks()))
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(authored);
      }
    }
  }

  @Test
  void spliceWithoutRevisionOrMarksIsRefusedInANumberWithAnotherAuthorsExponent() {
    List<Peer> peers = Scenario.createPeers("R(t'Test at 105 Pa.')", 2);
    peers.getLast().addMark("t", "5", "sup");
    Peer.synchronize(peers);
    assertThatThrownBy(() -> replaceUnversioned(peers.getFirst(), "0", "2"))
        .isInstanceOf(InvalidOperationException.class)
        .hasMessageContaining("'105'");
    replaceUnversioned(peers.getFirst(), "Test", "Run");
    replaceUnversioned(peers.getLast(), "0", "2");
    assertThat(peers.stream().map(peer -> peer.getText("t")))
        .containsExactly("Run at 105 Pa.", "Test at 125 Pa.");
  }

  private static void replaceUnversioned(Peer peer, String target, String insert) {
    peer.apply(
        new Operation.Splice(
            peer.getId("t"),
            peer.getText("t").indexOf(target),
            target.length(),
            insert,
            null,
            null,
            null,
            List.of(),
            /* mayBeOutdated= */ true));
  }
}
