package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An undo leaves alone the text that someone has changed since, and reports that. */
class TextUndoTest {
  private final List<Peer> peers = Scenario.createPeers("P(p'Set it to 50 Nm')", 2);
  private final Peer author = peers.getFirst();
  private final Peer colleague = peers.getLast();

  @ParameterizedTest
  @CsvSource({"10, 2, 55", "10, 1, 5", "11, 1, ''", "12, 0, 0", "10, 0, 1", "13, 2, lbf"})
  void changedQuantityStays(int offset, int deleteCount, String insert) {
    author.spliceText("p", 11, 1, "");
    author.spliceText("p", 10, 1, "");
    author.typeText("p", 10, "65");
    Operation[] undos = createUndos();
    Peer.synchronize(peers);
    colleague.spliceText("p", offset, deleteCount, insert);
    assertSkipped(undos);
  }

  @Test
  void changeOfAnotherSentenceDoesNotPreventTheUndo() {
    author.replaceText("p", " to", ". To");
    Id edit = author.replaceText("p", "50", "65");
    Peer.synchronize(peers);
    colleague.replaceText("p", "Set", "Turn");
    Peer.synchronize(peers);
    assertThat(author.document.listSkippedNodes(author.undoEdit(edit))).isEmpty();
    assertThat(author.getText("p")).isEqualTo("Turn it. To 50 Nm");
  }

  @Test
  void replacementStaysWholeIfItsNeighborWasRetyped() {
    author.spliceText("p", 10, 1, "");
    author.typeText("p", 10, "12");
    Operation[] undos = createUndos();
    author.spliceText("p", 12, 1, "0");
    Peer.synchronize(peers);
    assertSkipped(undos);
  }

  @Test
  void typedPhraseStaysWholeIfItsFirstWordHasChanged() {
    author.typeText("p", 3, " the main valve and");
    Operation[] undos = createUndos();
    Peer.synchronize(peers);
    colleague.replaceText("p", "the", "one");
    assertSkipped(undos);
  }

  @Test
  void otherRangesOfTheEditAreUndone() {
    author.replaceText("p", " to", ". To");
    Id node = author.getId("p");
    Id edit =
        author.apply(
            new Operation.Splice(node, 0, 3, "Put", null),
            new Operation.Splice(node, 11, 2, "65", null));
    Peer.synchronize(peers);
    colleague.replaceText("p", "65", "55");
    Peer.synchronize(peers);
    assertThat(author.document.listSkippedNodes(author.undoEdit(edit))).containsExactly(node);
    assertThat(author.getText("p")).isEqualTo("Set it. To 55 Nm");
  }

  @Test
  void undoOfASplitFusesNoNewNumber() {
    author.splitText("p", "0", "q");
    Operation[] undos = createUndos();
    Peer.synchronize(peers);
    colleague.replaceText("q", "0", "7");
    assertSkipped(undos);
  }

  @Test
  void undoOfAJoinCutsNoChangedNumber() {
    colleague.splitText("p", "0", "q");
    Peer.synchronize(peers);
    Id join = author.joinText("q", "p");
    Peer.synchronize(peers);
    colleague.spliceText("p", 12, 0, "0");
    assertSkipped(new Operation.Undo(join));
  }

  @Test
  void firstTextThatUndosBringBackStillKeepsItsParagraph() {
    List<Peer> pair = Scenario.createPeers("P(p)", 2);
    Peer typist = pair.getFirst();
    typist.relabelNode("p", "");
    Peer.synchronize(pair);
    typist.spliceText("p", 0, 0, "50");
    List<Id> edits = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      edits.add(typist.spliceText("p", 0, 2, ""));
      edits.add(typist.spliceText("p", 0, 0, "6" + count));
    }
    edits.reversed().forEach(typist::undoEdit);
    pair.getLast().deleteNode("p");
    Peer.synchronize(pair);

    assertThat(typist.renderTree()).isEqualTo("P(p'50')");
  }

  /** The editor's Enter moves a contested line with an insert and a splice. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void movedTextStaysIfItsRemovalIsNotUndone(boolean isRedone) {
    Id insertion = author.insertNode("P", 0, "q'Set it to '");
    Id removal = author.replaceText("p", "Set it to ", "");
    Operation[] undos = {new Operation.Undo(removal), new Operation.Undo(insertion)};
    if (isRedone) {
      Id undo = author.apply(undos);
      assertThat(author.renderTree()).isEqualTo("P(p'Set it to 50 Nm')");
      undos = new Operation[] {new Operation.Undo(author.undoEdit(undo))};
    }
    Peer.synchronize(peers);
    colleague.spliceText("p", 0, 0, "2");
    Peer.synchronize(peers);

    Id undo = author.apply(undos);

    assertThat(author.renderTree()).isEqualTo("P(q'Set it to ' p'250 Nm')");
    assertThat(author.document.listSkippedNodes(undo))
        .containsExactlyInAnyOrder(author.getId("p"), author.getId("q"));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void movedTextIsNotRestoredIfItsNewParagraphStays(boolean isRedone) {
    Id insertion = author.insertNode("P", 0, "q'Set it to '");
    Id removal = author.replaceText("p", "Set it to ", "");
    Operation[] undos = {new Operation.Undo(removal), new Operation.Undo(insertion)};
    if (isRedone) {
      undos = new Operation[] {new Operation.Undo(author.undoEdit(author.apply(undos)))};
    }
    Peer.synchronize(peers);
    colleague.spliceText("q", 10, 0, "zero");
    Peer.synchronize(peers);

    Id undo = author.apply(undos);

    assertThat(author.renderTree()).isEqualTo("P(q'Set it to zero' p'50 Nm')");
    assertThat(author.document.listSkippedNodes(undo))
        .containsExactlyInAnyOrder(author.getId("p"), author.getId("q"));
  }

  /** Returns what the editor sends for one step: an undo of each edit, the latest first. */
  private Operation[] createUndos() {
    return author.log.subList(1, author.log.size()).reversed().stream()
        .map(Edit::getId)
        .map(Operation.Undo::new)
        .toArray(Operation[]::new);
  }

  private void assertSkipped(Operation... undos) {
    Peer.synchronize(peers);
    Id undo = author.apply(undos);
    assertThat(author.renderTree()).isEqualTo(colleague.renderTree());
    assertThat(author.document.listSkippedNodes(undo)).hasSize(1);
    assertThat(author.describeConflicts()).isEmpty();
  }
}
