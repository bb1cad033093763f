package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shown side of a text conflict names the latest author whose change it has. */
class SideTypistTest {
  private final List<Peer> peers = createConflict();
  private final Peer typist = peers.getLast();

  /** The side of "peer2" is shown. */
  private static List<Peer> createConflict() {
    List<Peer> peers = Scenario.createPeers("R(t'Stop the pump. Tighten to 50 Nm. Wait here.')", 3);
    peers.get(0).replaceText("t", "50", "55");
    peers.get(1).replaceText("t", "50", "60");
    Peer.synchronize(peers);
    return peers;
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 75", "1, 0, 5", "2, 0, 0", "1, 1, ''", "3, 2, kNm"})
  void changedSideNamesItsTypistUntilTheUndo(int offset, int deleteCount, String insert) {
    String shownText = typist.getText("t");
    Id edit = typist.spliceText("t", shownText.indexOf("60") + offset, deleteCount, insert);
    assertAuthors("peer3", "peer1");

    peers.getFirst().replaceText("t", "Stop", "Start");
    assertAuthors("peer3", "peer1");

    typist.undoEdit(edit);
    assertAuthors("peer2", "peer1");
  }

  @Test
  void changeOfAnotherSentenceCreditsNoSide() {
    typist.replaceText("t", "Stop", "Start");
    typist.replaceText("t", "here", "there");
    assertAuthors("peer2", "peer1");
  }

  @Test
  void latestOfSeveralTypistsIsNamed() {
    typist.replaceText("t", "60", "75");
    Peer.synchronize(peers);
    Id edit = peers.get(1).replaceText("t", "Nm", "kNm");
    assertAuthors("peer2", "peer1");
    peers.get(1).undoEdit(edit);
    assertAuthors("peer3", "peer1");
  }

  @Test
  void otherPersonOnTheSamePeerIsNamed() {
    Peer peer = peers.get(1);
    int offset = peer.getText("t").indexOf("60");
    peer.commitEdit("Ben", List.of(new Operation.Splice(peer.getId("t"), offset, 2, "75", null)));
    assertAuthors("Ben", "peer1");
  }

  private void assertAuthors(String... expected) {
    Peer.synchronize(peers);
    typist.restart();
    for (Peer peer : peers) {
      assertThat(peer.document.listConflicts().getFirst().sides())
          .extracting(side -> findAuthor(peer, side))
          .containsExactly(expected);
    }
  }

  private static String findAuthor(Peer peer, Conflict.Side side) {
    return peer.log.stream()
        .filter(edit -> edit.site() == side.entry().site())
        .filter(edit -> edit.lastCounter() >= side.entry().counter())
        .map(Edit::getEncodedAuthor)
        .findFirst()
        .orElseThrow();
  }
}
