package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two reviewers close one conflict concurrently. */
class OppositeChoiceTest {
  /** A conflict, and the choice that changes its outcome. */
  enum Case {
    LABEL("concurrent_label:n"),
    ATTRIBUTE("concurrent_attribute:n"),
    MOVE("concurrent_move:n"),
    REJECTED_MOVE("concurrent_move:"),
    ORDER("concurrent_choice:"),
    DELETION("concurrent_choice:n"),
    RESTORATION("concurrent_choice:n"),
    PART_ATTRIBUTE("concurrent_choice:t");

    final String expectedPrefix;

    Case(String expectedPrefix) {
      this.expectedPrefix = expectedPrefix;
    }
  }

  private final List<Peer> peers = Scenario.createPeers("R(t'Drain it. Flush it.' A B n)", 3);
  private final Peer first = peers.get(0);
  private final Peer second = peers.get(1);
  private final Peer third = peers.get(2);

  @ParameterizedTest
  @EnumSource
  void differentChoicesAreListedUntilTheyAreDismissed(Case testCase) {
    createConflict(testCase);
    dismissConflict(first);
    changeOutcome(second, testCase);
    Peer.synchronize(peers);
    assertDisagreement(testCase);

    dismissConflict(third);
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void equalDismissalsAgree(Case testCase) {
    createConflict(testCase);
    dismissConflict(first);
    dismissConflict(second);
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"LABEL", "ATTRIBUTE", "DELETION", "RESTORATION", "PART_ATTRIBUTE"})
  void equalChangesAgree(Case testCase) {
    createConflict(testCase);
    changeOutcome(first, testCase);
    changeOutcome(second, testCase);
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void undoRemovesAChoiceAndRedoRestoresIt(Case testCase) {
    createConflict(testCase);
    Id undo = first.undoEdit(dismissConflict(first));
    changeOutcome(second, testCase);
    Peer.synchronize(peers);
    assertThat(third.describeConflicts()).isEmpty();

    first.undoEdit(undo);
    Peer.synchronize(peers);
    assertDisagreement(testCase);
  }

  @ParameterizedTest
  @EnumSource
  void revertRemovesAChoice(Case testCase) {
    createConflict(testCase);
    first.revertEdits(dismissConflict(first));
    changeOutcome(second, testCase);
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"LABEL", "ATTRIBUTE", "MOVE"})
  void overriddenDismissalCanBeChosen(Case testCase) {
    createConflict(testCase);
    dismissConflict(first);
    String expected = first.renderTree() + first.getNode("n").attributes();
    changeOutcome(second, testCase);
    Peer.synchronize(peers);
    assertThat(first.renderTree() + first.getNode("n").attributes()).isNotEqualTo(expected);

    changeOutcome(first, testCase);
    assertThat(first.renderTree() + first.getNode("n").attributes()).isEqualTo(expected);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void laterRelabelClosesTheDisagreement() {
    createConflict(Case.LABEL);
    dismissConflict(first);
    changeOutcome(second, Case.LABEL);
    Peer.synchronize(peers);
    first.relabelNode("n", "Z");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void dismissalIsListedBesideTwoOtherChoices() {
    peers.forEach(peer -> peer.relabelNode("n", "label " + peers.indexOf(peer)));
    Peer.synchronize(peers);
    dismissConflict(first);
    second.apply(new Operation.Resolve(getConflictId(second), 1));
    third.apply(new Operation.Resolve(getConflictId(third), 2));
    Peer.synchronize(peers);

    assertThat(first.document.listConflicts())
        .flatExtracting(Conflict::sides)
        .extracting(Conflict.Side::value)
        .containsOnly("label 0", "label 1", "label 2");
  }

  private void assertDisagreement(Case testCase) {
    assertThat(first.describeConflicts())
        .singleElement()
        .asString()
        .startsWith(testCase.expectedPrefix);
    assertThat(second.document.listConflicts()).isEqualTo(first.document.listConflicts());
  }

  private void createConflict(Case testCase) {
    switch (testCase) {
      case LABEL -> {
        first.relabelNode("n", "X");
        second.relabelNode("n", "Y");
      }
      case ATTRIBUTE -> {
        first.setAttribute("n", "variant", "X");
        second.setAttribute("n", "variant", "Y");
      }
      case MOVE -> {
        first.moveNode("n", "A", 0);
        second.moveNode("n", "B", 0);
      }
      case REJECTED_MOVE -> {
        first.moveNode("A", "B", 0);
        second.moveNode("B", "A", 0);
      }
      case ORDER -> {
        first.moveNode("B", "A", 0);
        second.insertNode("R", 2, "w");
      }
      case DELETION -> {
        first.moveNode("n", "A", 0);
        second.deleteNode("n");
      }
      case RESTORATION -> {
        first.relabelNode("n", "X");
        second.deleteNode("n");
      }
      case PART_ATTRIBUTE -> {
        first.splitText("t", "Flush", "u");
        second.setAttribute("t", "condition", "diesel");
      }
    }
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).hasSize(1);
  }

  private static void changeOutcome(Peer peer, Case testCase) {
    Operation dismissal = new Operation.Dismiss(getConflictId(peer));
    switch (testCase) {
      case DELETION -> peer.apply(dismissal, new Operation.Delete(peer.getId("n")));
      case RESTORATION -> peer.apply(dismissal, new Operation.Restore(peer.getId("n")));
      case REJECTED_MOVE -> peer.apply(new Operation.Resolve(getConflictId(peer), 0));
      default -> peer.apply(new Operation.Resolve(getConflictId(peer), 1));
    }
  }

  private static Id dismissConflict(Peer peer) {
    return peer.apply(new Operation.Dismiss(getConflictId(peer)));
  }

  private static String getConflictId(Peer peer) {
    return peer.document.listConflicts().getFirst().id();
  }
}
