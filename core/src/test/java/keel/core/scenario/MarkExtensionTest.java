package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A splice that extends one mark does not affect the other marks of its text. */
class MarkExtensionTest {
  @Test
  void resizesOfAnotherMarkKeepTheExponentOfAConcurrentCorrection() {
    List<Peer> peers = Scenario.createPeers("R(t'To 104 Pa. No')", 2);
    Peer first = peers.getFirst();
    first.addMark("t", "4", "sup");
    first.addMark("t", "No", "b");
    Peer.synchronize(peers);
    first.apply(createSplice(first, 6, 0, "5", new Mark(-1, 1, "sup", Map.of())));
    for (int length = 2; length <= 41; length++) {
      first.apply(createSplice(first, 12 + length, 0, "o", new Mark(-length, 1, "b", Map.of())));
    }
    peers.getLast().spliceText("t", 3, 1, "2");
    Peer.synchronize(peers);
    if (!first.getText("t").startsWith("To 204 ")) {
      first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    }

    assertThat(first.getText("t")).startsWith("To 204 ");
    assertThat(first.describeMarks("t")).containsExactly("sup:4", "b:No" + "o".repeat(40));
  }

  @ParameterizedTest
  @CsvSource({"26, 0, 0, Turn to 500", "24, 2, 160, Turn to 160"})
  void typingAfterAnUnseenSplitExtendsOnlyItsOwnPart(
      int offset, int deleteCount, String insert, String expected) {
    Peer peer = Scenario.createPeers("R(t'Drain the tank. Turn to 50 Nm')", 1).getFirst();
    peer.addMark("t", "Drain the tank. Turn to 50", "ph");
    Mark mark = new Mark(-offset, insert.length(), "ph", Map.of());
    Operation delayed = createSplice(peer, offset, deleteCount, insert, mark);
    peer.splitText("t", "Turn", "u");

    Id edit = peer.apply(delayed);
    assertThat(peer.describeMarks("t")).containsExactly("ph:Drain the tank. ");
    assertThat(peer.describeMarks("u")).containsExactly("ph:" + expected);

    peer.undoEdit(edit);
    assertThat(peer.describeMarks("t")).containsExactly("ph:Drain the tank. ");
    assertThat(peer.describeMarks("u")).containsExactly("ph:Turn to 50");
  }

  @ParameterizedTest
  @CsvSource({
    "Do not open, ''",
    "'Do not ', b:opened",
    "open, 'b:Do not '",
    "not, 'b:Do ,b: opened'"
  })
  void delayedKeysRestoreNoRemovedMark(String unmarked, String expected) {
    Peer peer = Scenario.createPeers("R(t'Do not ope it')", 1).getFirst();
    peer.addMark("t", "Do not ope", "b");
    peer.apply(createSplice(peer, 10, 0, "n", new Mark(-10, 1, "b", Map.of())));
    peer.removeMark("t", unmarked, "b");

    peer.apply(createSplice(peer, 11, 0, "e", new Mark(-11, 1, "b", Map.of())));
    peer.apply(createSplice(peer, 12, 0, "d", new Mark(-12, 1, "b", Map.of())));
    assertThat(String.join(",", peer.describeMarks("t"))).isEqualTo(expected);
  }

  @Test
  void delayedKeyRestoresNoUndoneMark() {
    Peer peer = Scenario.createPeers("R(t'To 50 Nm')", 1).getFirst();
    Id addition = peer.addMark("t", "50", "ph");
    Operation delayed = createSplice(peer, 5, 0, "0", new Mark(-2, 1, "ph", Map.of()));
    peer.undoEdit(addition);

    peer.apply(delayed);
    assertThat(peer.getText("t")).isEqualTo("To 500 Nm");
    assertThat(peer.describeMarks("t")).isEmpty();
  }

  private static Operation createSplice(
      Peer peer, int offset, int deleteCount, String insert, Mark mark) {
    return new Operation.Splice(
        peer.getId("t"),
        offset,
        deleteCount,
        insert,
        peer.getRevision("t"),
        null,
        peer.getNode("t").marks(),
        List.of(mark));
  }
}
