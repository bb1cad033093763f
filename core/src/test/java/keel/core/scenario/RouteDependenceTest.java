package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A request has the same result on each peer, and whether it is delayed or made offline. */
class RouteDependenceTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/revert-depends-on-peer.md",
      symptom = "but was: .Open the valve and new wait here")
  void revertBesideAJoinAppliesOnThePeerOfAConcurrentAuthor() {
    List<Peer> peers = Scenario.createPeers("P(a'Open the valve slowly ' b'and wait here')", 2);
    Peer author = peers.getFirst();
    Peer colleague = peers.getLast();
    author.joinText("b", "a");
    Peer.synchronize(peers);
    Id edit = author.replaceText("a", "slowly ", "");
    colleague.spliceText("a", colleague.getText("a").indexOf("wait"), 0, "new ");
    Peer.synchronize(peers);

    peers.forEach(peer -> peer.revertEdits(edit));

    assertThat(author.getText("a")).isEqualTo("Open the valve slowly and new wait here");
    assertThat(colleague.getText("a")).isEqualTo(author.getText("a"));
  }

  @Test
  @ExpectedToFail(
      value = "journal/withdrawals.md",
      symptom = "expected: .R.a x y b.. but was: .R.a y x b.")
  void delayedInsertHasTheOrderOfAnOfflineOneWithinItsGap() {
    assertThat(insertIntoOneGap(/* isDelayed= */ true))
        .isEqualTo(insertIntoOneGap(/* isDelayed= */ false));
  }

  private static String insertIntoOneGap(boolean isDelayed) {
    List<Peer> peers = Scenario.createPeers("R(a b)", 2);
    Peer author = peers.getLast();
    Operation base = new Operation.Base(List.of(author.log.getLast().getId()), Map.of());
    peers.getFirst().insertNode("R", 1, "x");
    if (isDelayed) {
      Peer.synchronize(peers);
    }
    author.clockMillis += 1000;
    Position position = new Position.After(author.getId("a"));
    author.apply(
        new Operation.Insert(author.getId("R"), position, NodeContent.of("para", "y", "")), base);
    Peer.synchronize(peers);
    return author.renderTree();
  }
}
