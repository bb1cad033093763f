package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Change;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.history.ChangeReader;
import keel.core.property.Dumps;
import org.junit.jupiter.api.Test;

/** Each case is named alike from two snapshots with different site tables, and from the history. */
class ChangeFinderTest {
  @Test
  void namesStructuralChanges() {
    assertChanges(peer -> peer.moveNode("p", "B", 0), "MOVED p A");
    assertChanges(peer -> peer.moveNode("q", "A", 0), "MOVED q A");
    assertChanges(peer -> peer.splitNode("A", "q", "C"), "SPLIT C A");
    assertChanges(peer -> peer.insertNode("B", 0, "C(r'x')"), "INSERTED C");
    assertChanges(peer -> peer.deleteNode("A"), "DELETED A");
    assertChanges(peer -> peer.restoreNode("D"), "RESTORED D");
  }

  @Test
  void namesChangesOfValues() {
    assertChanges(peer -> peer.relabelNode("B", "Z"), "RENAMED Z B>Z");
    assertChanges(peer -> peer.setAttribute("B", "status", "draft"), "ATTRIBUTE B >draft");
    assertChanges(peer -> peer.replaceText("q", "three", "3"), "TEXT q three>3");
    assertChanges(peer -> peer.addMark("q", "three", "bold"), "FORMATTED q");
  }

  @Test
  void textThatASplitOrJoinCarriesIsUnchanged() {
    assertChanges(peer -> peer.splitText("p", "two", "r"), "SPLIT two p");
    assertChanges(peer -> peer.joinText("q", "p"), "JOINED q p");
    assertChanges(
        peer -> {
          peer.splitText("p", "two", "r");
          peer.spliceText("r", 3, 0, "!");
        },
        "SPLIT two! p",
        "TEXT p one two>one \u2029two!");
  }

  @Test
  void moveBeforeAJoinIsListed() {
    assertChanges(
        peer -> {
          peer.apply(
              new Operation.Move(
                  peer.getId("p"),
                  peer.getNode("q").parent(),
                  new Position.After(peer.getId("q"))));
          peer.joinText("p", "q");
        },
        "MOVED p A",
        "JOINED p q");
  }

  @Test
  void paragraphTypedAfterASplitAtTheEndIsInserted() {
    assertChanges(
        peer -> {
          Id part =
              peer.commitEdit(List.of(new Operation.SplitText(peer.getId("q"), 5, null)))
                  .getCreated()
                  .getFirst();
          peer.apply(new Operation.Splice(part, 0, 0, "four", null));
        },
        "INSERTED four");
  }

  @Test
  void contentThatIsSplitOffAndDeletedIsListed() {
    assertChanges(
        peer -> {
          peer.splitNode("A", "q", "C");
          peer.deleteNode("C");
        },
        "DELETED C");
    assertChanges(
        peer -> {
          peer.splitText("p", " two", "r");
          peer.deleteNode("r");
        },
        "TEXT p one two>one");
  }

  @Test
  void splitHidesNoMoveOrMark() {
    assertChanges(
        peer -> {
          peer.addMark("p", "one", "bold");
          peer.splitText("p", "two", "r");
          peer.moveNode("r", "B", 0);
        },
        "SPLIT two p",
        "MOVED two A",
        "FORMATTED p one two>one \u2029two");
  }

  @Test
  void undoneEditsAreNoChange() {
    assertChanges(peer -> peer.undoEdit(peer.moveNode("p", "B", 0)));
    assertChanges(peer -> peer.undoEdit(peer.splitText("p", "two", "r")));
    assertChanges(peer -> peer.undoEdit(peer.insertNode("B", 0, "C")));
  }

  private static void assertChanges(Consumer<Peer> script, String... expected) {
    List<Peer> peers = Scenario.createPeers("M(A(p'one two' q'three') B D(d'old'))", 2);
    Peer reader = peers.getFirst();
    Peer author = peers.getLast();
    reader.moveNode("B", "M", 0);
    author.deleteNode("D");
    Peer.synchronize(peers);
    DocumentSnapshot before = reader.document.createSnapshot();
    script.accept(author);
    DocumentSnapshot after = author.document.createSnapshot();
    List<Id> all = Dumps.listAllNodes(after).stream().map(NodeView::id).toList();
    List<Change> changes = after.listChangesSince(before, all);
    assertThat(changes)
        .map(change -> describeChange(after, change))
        .containsExactlyInAnyOrder(expected);

    List<Id> subjects =
        author.log.stream()
            .filter(edit -> !before.getVersion().contains(edit.getId()))
            .flatMap(edit -> after.createEditSubjects().listSubjects(edit).stream())
            .toList();
    ChangeHistory history =
        after.readChangeHistory(subjects, (_, consumer) -> author.log.forEach(consumer), false);
    assertThat(
            subjects.stream()
                .flatMap(
                    node ->
                        history
                            .listUnreadChanges(
                                node, before.createReadMark(), new ChangeReader("reader"))
                            .stream())
                .distinct())
        .containsExactlyInAnyOrderElementsOf(changes);
  }

  private static String describeChange(DocumentView view, Change change) {
    NodeView node = view.getNode(change.node());
    return change.kind()
        + " "
        + (node.label().isEmpty() ? node.text() : node.label())
        + (change.source() == null ? "" : " " + view.getNode(change.source()).label())
        + (change.before().equals(change.after())
            ? ""
            : " " + change.before() + ">" + change.after());
  }
}
