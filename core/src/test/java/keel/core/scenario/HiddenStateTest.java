package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Edit;
import org.junit.jupiter.api.Test;

/**
 * Two states with one version and one visible manual merge the same edit differently, so a join
 * must carry more than those. See journal/join-size-bound.md.
 */
class HiddenStateTest {
  @Test
  void liveEditNeedsTheIdOfEachCharacter() {
    List<Peer> first = typeInOrder("p", "q");
    List<Peer> second = typeInOrder("q", "p");
    assertLookAlike(first.getFirst(), second.getFirst());

    Peer editor = first.getLast();
    editor.receiveEdits(first.getFirst().log);
    editor.spliceText("p", 0, 1, "");
    List<Edit> erasure = List.of(editor.log.getLast());
    first.getFirst().receiveEdits(erasure);
    second.getFirst().receiveEdits(erasure);

    assertThat(first.getFirst().getText("p")).isEmpty();
    assertThat(first.getFirst().describeConflicts()).isEmpty();
    assertThat(second.getFirst().describeConflicts()).containsExactly("concurrent_text:p");
  }

  @Test
  void returningLaptopNeedsTheOrderOfAnyTwoEdits() {
    List<Peer> first = typeInOrder("p", "q");
    List<Peer> second = typeInOrder("q", "p");
    for (List<Peer> peers : List.of(first, second)) {
      Peer laptop = peers.getLast();
      List<Edit> log = peers.getFirst().log;
      laptop.receiveEdits(log.subList(0, log.size() - 1));
      laptop.deleteNode("p");
      peers.getFirst().receiveEdits(laptop.log);
    }

    assertThat(first.getFirst().describeConflicts()).isEmpty();
    assertThat(second.getFirst().describeConflicts()).hasSize(1);
  }

  private static void assertLookAlike(Peer first, Peer second) {
    assertThat(first.log.getLast().getId()).isEqualTo(second.log.getLast().getId());
    assertThat(first.renderTree()).isEqualTo(second.renderTree());
    for (String name : List.of("p", "q")) {
      assertThat(first.getId(name)).isEqualTo(second.getId(name));
      assertThat(first.getText(name)).isEqualTo(second.getText(name));
    }
  }

  /** Returns two peers, of which the first has typed the same letter into each of {@code names}. */
  private static List<Peer> typeInOrder(String... names) {
    List<Peer> peers = Scenario.createPeers("book(p q)", 2);
    for (String name : names) {
      peers.getFirst().spliceText(name, 0, 0, "x");
    }
    return peers;
  }
}
