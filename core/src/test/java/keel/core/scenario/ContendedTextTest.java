package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.TreeChange;
import keel.core.document.ChangeListener;
import keel.core.document.DocumentNodes;
import keel.core.state.EntryKind;
import keel.core.state.NodeSource;
import org.junit.jupiter.api.Test;

/** The work that concurrent edits of one paragraph cause on the thread that saves. */
class ContendedTextTest {
  private static final class RecordingListener implements ChangeListener {
    final List<Edit> events = new ArrayList<>();
    final List<Edit> overflows = new ArrayList<>();

    @Override
    public void onEdit(Edit edit, List<TreeChange> changes) {
      events.add(edit);
    }

    @Override
    public int getMaxChangeCount() {
      return 20_000;
    }

    @Override
    public void onOverflow(Edit edit) {
      overflows.add(edit);
    }
  }

  @Test
  void backlogOfContendedTextEndsInOverflow() {
    List<Peer> peers = Scenario.createPeers("R(t'" + "check the valve ".repeat(200) + "')", 2);
    Peer sender = peers.getFirst();
    Peer receiver = peers.getLast();
    receiver.spliceText("t", 3200, 0, "now");
    for (int index = 0; index < 600; index++) {
      sender.spliceText("t", index * 2, 1, "");
    }
    RecordingListener listener = new RecordingListener();
    receiver.document.setChangeListener(listener);

    receiver.receiveEdits(sender.log);

    assertThat(listener.events).hasSizeBetween(25, 150);
    assertThat(listener.overflows).hasSize(2).endsWith(sender.log.getLast());
    assertThat(receiver.getText("t")).isEqualTo(sender.getText("t") + "now");
  }

  @Test
  void entryCountOfAContendedParagraphIsBounded() {
    assertThat(countSideEntries(200)).isLessThan(2 * countSideEntries(50));
  }

  /** Counts the entries of text sides after {@code roundCount} concurrent changes of one number. */
  @Test
  void textIsPrunedAfterTheFirstOfItsAuthorsHasLeft() {
    for (int absent = 0; absent < 3; absent++) {
      List<Peer> peers = Scenario.createPeers("R(t'Set 1000 Nm, then check')", 3);
      for (int value = 1001; value < 1013; value++) {
        peers.get(value % 3).spliceText("t", 4, 4, Integer.toString(value));
        if (value % 3 == 0) {
          Peer.synchronize(peers);
        }
      }
      Peer.synchronize(peers);
      Peer author = peers.get((absent + 1) % 3);
      for (int count = 0; count < 2000; count++) {
        author.spliceText("t", 0, 1, "S");
      }
      assertThat(author.document.lookUp(author.getId("t")).getList(EntryKind.TOMBSTONE))
          .hasSizeLessThan(1600);
    }
  }

  private static int countSideEntries(int roundCount) {
    List<Peer> peers = Scenario.createPeers("R(t'Set 1000 Nm')", 3);
    int value = 1000;
    for (int round = 0; round < roundCount; round++) {
      for (Peer peer : peers) {
        peer.spliceText("t", 4, 4, Integer.toString(++value));
      }
      Peer.synchronize(peers);
    }
    Peer peer = peers.getFirst();
    NodeSource nodes = DocumentNodes.of(peer.document);
    return nodes.getNode(nodes.sites.pack(peer.getId("t"))).getList(EntryKind.TEXT_SIDE).size();
  }

  @Test
  void storedMergeOfLongConflictHasNoStepForEachWord() {
    String text = "a b c d ".repeat(5000);
    List<Peer> peers = Scenario.createPeers("R(t'" + text + "')", 2);
    peers.getFirst().spliceText("t", 8, 1000, "e f g h ".repeat(2500));
    peers.getLast().spliceText("t", 500, 0, "x");
    Peer.synchronize(peers);
    String shown = peers.getLast().getText("t");

    peers.getLast().spliceText("t", 0, 0, "y ");

    // The hidden 20,000 characters are in a side and in a tombstone.
    assertThat(peers.getLast().log.getLast().bytes().length).isBetween(40_000, 55_000);
    Peer.synchronize(peers);
    assertThat(peers.getFirst().getText("t")).isEqualTo("y " + shown);
  }
}
