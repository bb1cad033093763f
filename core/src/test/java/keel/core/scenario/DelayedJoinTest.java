package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join that names its author's version forms no word that the author did not see. */
class DelayedJoinTest {
  @ParameterizedTest
  @CsvSource({
    "'Use ', 8 bolts, a, 4, 0, 120, Use 120 8 bolts",
    "Use 120, ' bolts', b, 0, 0, 8, Use 120 8 bolts",
    "Use 120 Nm., 8 bolts, a, 7, 4, '', Use 120 8 bolts",
    "'Use 120 ', 8 bolts, a, 7, 1, '', Use 120 8 bolts",
    "Use 120, ' the 8 bolts', b, 0, 5, '', Use 120 8 bolts",
    "Use about 12, 5 Nm, a, 4, 6, '', Use 125 Nm",
    "Use 12, 5 exactly Nm, b, 1, 8, '', Use 125 Nm",
    "Use 12, 5 Nm, a, 4, 1, '', Use 2 5 Nm",
    "Use 1, 20 Nm, a, 4, 1, 2, Use 2 20 Nm",
    "Use 1, 20 Nm, a, 0, 3, Apply, Apply 120 Nm",
    "Use 1, 20 Nm now, b, 6, 3, later, Use 120 Nm later",
    "'Use ', 8 bolts, a, 4, 0, '120 ', Use 120 8 bolts"
  })
  void joinSeparatesAnUnseenWord(
      String first,
      String second,
      String node,
      int offset,
      int deleteCount,
      String insert,
      String expected) {
    List<Peer> peers = Scenario.createPeers("P(a'%s' b'%s')".formatted(first, second), 2);
    Peer peer = peers.getLast();
    List<Id> version = readVersion(peer);
    peers.getFirst().spliceText(node, offset, deleteCount, insert);
    Peer.synchronize(peers);

    Id edit = joinText(peer, version);

    assertThat(peer.getText("a")).isEqualTo(expected);
    Id undo = peer.undoEdit(edit);
    assertThat(peer.renderTree()).isEqualTo(peers.getFirst().renderTree());
    Id redo = peer.undoEdit(undo);
    assertThat(peer.getText("a")).isEqualTo(expected);
    peer.revertEdits(redo);
    assertThat(peer.renderTree()).isEqualTo(peers.getFirst().renderTree());
  }

  @ParameterizedTest
  @CsvSource({"colleague, Use 120 8 bolts", "peer1, Use 1208 bolts"})
  void onlyTheAuthorsOwnLaterKeysOnOnePeerCountAsSeen(String typist, String expected) {
    Peer peer = Scenario.createPeers("P(a'Use ' b'8 bolts')", 1).getFirst();
    List<Id> version = readVersion(peer);
    peer.commitEdit(typist, List.of(new Operation.Splice(peer.getId("a"), 4, 0, "120", null)));
    joinText(peer, version);
    assertThat(peer.getText("a")).isEqualTo(expected);
  }

  @Test
  void joinFormsTheWordThatItsAuthorSaw() {
    List<Peer> peers = Scenario.createPeers("P(a'Tighten to ' b'20 Nm')", 2);
    peers.getFirst().spliceText("a", 11, 0, "1");
    Peer.synchronize(peers);

    joinText(peers.getLast(), readVersion(peers.getLast()));

    assertThat(peers.getLast().getText("a")).isEqualTo("Tighten to 120 Nm");
  }

  @Test
  void undoneChangeDoesNotSeparateTheWord() {
    List<Peer> peers = Scenario.createPeers("P(a'Use 12' b'5 Nm')", 2);
    List<Id> version = readVersion(peers.getLast());
    peers.getFirst().undoEdit(peers.getFirst().replaceText("a", "2", "3"));
    Peer.synchronize(peers);

    joinText(peers.getLast(), version);

    assertThat(peers.getLast().getText("a")).isEqualTo("Use 125 Nm");
  }

  @Test
  void redoneChangeDoesNotSeparateTheWord() {
    List<Peer> peers = Scenario.createPeers("P(a'Use 12' b'56 Nm')", 2);
    Id change = peers.getFirst().replaceText("b", "56", "88");
    Peer.synchronize(peers);
    List<Id> version = readVersion(peers.getLast());
    peers.getFirst().undoEdit(peers.getFirst().undoEdit(change));
    Peer.synchronize(peers);

    joinText(peers.getLast(), version);

    assertThat(peers.getLast().getText("a")).isEqualTo("Use 1288 Nm");
  }

  @Test
  void unseenEqualDeletionDoesNotSeparateTheWord() {
    List<Peer> peers = Scenario.createPeers("P(a'Use 12' b'56 Nm')", 2);
    peers.forEach(peer -> peer.replaceText("b", "6", ""));
    List<Id> version = readVersion(peers.getLast());
    Peer.synchronize(peers);
    joinText(peers.getLast(), version);

    assertThat(peers.getLast().getText("a")).isEqualTo("Use 125 Nm");
  }

  private static Id joinText(Peer peer, List<Id> version) {
    return peer.apply(
        new Operation.JoinText(peer.getId("b"), peer.getId("a")),
        new Operation.Base(version, Map.of()));
  }

  private static List<Id> readVersion(Peer peer) {
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    return version;
  }
}
