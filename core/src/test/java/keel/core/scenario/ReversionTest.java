package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import keel.core.Id;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion;
import org.junit.jupiter.api.Test;

/** Restoring the first version of paragraph p, after splits and joins. */
class ReversionTest {
  private static final String TREE = "P(p'Open it. Set 50 Nm. ' q'Close it.'(w'Hot') r'Sign.')";

  private static Scenario restoreAfter(Consumer<Peer> script) {
    return Scenario.parseTree(TREE).editOffline(script.andThen(ReversionTest::restoreFirstVersion));
  }

  private static void restoreFirstVersion(Peer peer) {
    NodeHistory history = peer.document.createSnapshot().startHistory(peer.getId("p"));
    List<NodeVersion> versions =
        peer.log.stream().map(history::applyEdit).filter(Objects::nonNull).toList();
    peer.commitEdit(
        history
            .createReversion(versions.getFirst())
            .planOperations(EnumSet.of(Reversion.Field.TEXT), peer.getRevision("p")));
  }

  @Test
  void paragraphJoinedSinceIsSeparatedWithItsEditsAndChildren() {
    restoreAfter(
            peer -> {
              peer.replaceText("p", "Set 50 Nm. ", "");
              peer.joinText("q", "p");
              peer.replaceText("p", "Close", "Shut");
              peer.addMark("p", "Shut", "b");
            })
        .assertConvergesTo(TREE.replace("Close", "Shut"))
        .assertConflicts()
        .forEachOutcome(
            peers -> assertThat(peers.getFirst().describeMarks("q")).containsExactly("b:Shut"));
  }

  @Test
  void hiddenSideAcrossASplitIsRestoredOnce() {
    List<Peer> peers =
        Scenario.createPeers("P(p'Torque to 50 Nm and add one turn. Then wait.')", 2);
    Peer peer = peers.getLast();
    peers.getFirst().replaceText("p", "Torque", "Tighten");
    Id edit = peers.getFirst().replaceText("p", "50", "60");
    peer.clockMillis += 60_000;
    peer.splitText("p", "and", "q");
    peer.replaceText("p", "50", "55");
    Peer.synchronize(peers);
    NodeHistory history = peer.document.createSnapshot().startHistory(peer.getId("p"));
    NodeVersion version =
        peer.log.stream()
            .map(history::applyEdit)
            .filter(each -> each != null && each.edit().equals(edit))
            .toList()
            .getFirst();

    peer.commitEdit(
        history
            .createReversion(version)
            .planOperations(EnumSet.of(Reversion.Field.TEXT), peer.getRevision("p")));

    assertThat(peer.renderTree()).isEqualTo("P(p'Tighten to 60 Nm and add one turn. Then wait.')");
  }

  @Test
  void joinedTextStaysWithAParagraphThatHasMoved() {
    restoreAfter(
            peer -> {
              peer.joinText("q", "p");
              peer.moveNode("p", "P", 2);
            })
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(peer.document.getChildren(peer.getId("P")))
                  .map(id -> peer.document.getNode(id).text())
                  .containsExactly("Sign.", "Open it. Set 50 Nm. ", "Close it.");
            });
  }

  @Test
  void partsSplitOffSinceAreJoinedAndRestored() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.splitText("x", "Nm", "y");
              peer.replaceText("x", "50", "65");
            })
        .assertConvergesTo(TREE)
        .assertConflicts();
  }

  @Test
  void emptyPartsBetweenTwoPartsAreJoinedToo() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.splitText("x", "Set", "y");
              peer.splitText("y", "Set", "z");
              peer.replaceText("z", "50", "65");
            })
        .assertConvergesTo(TREE)
        .assertConflicts();
  }

  @Test
  void partThatHasMovedIsNotRepeated() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.moveNode("x", "P", 4);
              peer.replaceText("p", "Open", "Vent");
            })
        .assertConvergesTo("P(p'Open it. ' q'Close it.'(w'Hot') r'Sign.' x'Set 50 Nm. ')");
  }

  @Test
  void paragraphThatAPartWasJoinedToKeepsItsText() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.moveNode("r", "P", 1);
              peer.joinText("x", "r");
              peer.replaceText("p", "Open", "Vent");
            })
        .assertConvergesTo("P(p'Open it. ' r'Sign.Set 50 Nm. ' q'Close it.'(w'Hot'))");
  }

  @Test
  void textOfADeletedPartReturns() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.deleteNode("x");
            })
        .assertConvergesTo(TREE);
  }

  @Test
  void paragraphJoinedToAPartIsSeparated() {
    restoreAfter(
            peer -> {
              peer.splitText("p", "Set", "x");
              peer.joinText("q", "x");
            })
        .assertConvergesTo(TREE);
  }
}
