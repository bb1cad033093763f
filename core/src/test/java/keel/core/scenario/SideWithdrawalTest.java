package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Undos and reverts of the sides of a text conflict. */
class SideWithdrawalTest {
  private static final String TEXT = "Torque the bolts to 50 Nm.";

  private final List<Peer> peers = Scenario.createPeers("R(p'" + TEXT + "')", 2);
  private final Peer first = peers.getFirst();
  private final Peer second = peers.getLast();

  @Test
  void revertOfBothSidesRestoresTheSentence() {
    Id firstEdit = first.replaceText("p", "50", "99");
    Id secondEdit = second.replaceText("p", "bolts", "studs");
    Peer.synchronize(peers);
    first.revertEdits(firstEdit, secondEdit);
    assertResolved(TEXT);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 3, all, 20, 2, 99",
    "22, 0, 1, 23, 0, 2",
    "21, 1, '', 20, 1, ''",
    "20, 1, '', 20, 1, ''"
  })
  void undoOfPartOfASideIsSkipped(
      int keptOffset,
      int keptDeleteCount,
      String keptText,
      int offset,
      int deleteCount,
      String text) {
    first.spliceText("p", keptOffset, keptDeleteCount, keptText);
    Id edit = first.spliceText("p", offset, deleteCount, text);
    second.replaceText("p", "bolts", "studs");
    Peer.synchronize(peers);
    List<String> sides = listSides();
    assertThat(first.document.listSkippedNodes(first.undoEdit(edit))).hasSize(1);
    assertThat(listSides()).isEqualTo(sides);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "2, 0", "2, 1", "0, 2", "1, 2"})
  void undoOfADisputedChoiceLeavesTheOtherChoice(int undoneIndex, int keptIndex) {
    List<String> values =
        List.of(
            "Torque the bolts to 99 Nm.",
            "Torque the studs to 50 Nm.",
            "Torque the studs to 99 Nm.");
    first.replaceText("p", "50", "99");
    second.replaceText("p", "bolts", "studs");
    Peer.synchronize(peers);
    String conflictId = first.document.listConflicts().getFirst().id();
    Id choice =
        first.apply(new Operation.ResolveText(conflictId, values.get(undoneIndex), List.of()));
    second.apply(new Operation.ResolveText(conflictId, values.get(keptIndex), List.of()));
    Peer.synchronize(peers);
    assertThat(first.document.listSkippedNodes(first.undoEdit(choice))).isEmpty();
    assertResolved(values.get(keptIndex));
  }

  private List<String> listSides() {
    return first.document.listConflicts().getFirst().sides().stream()
        .map(Conflict.Side::value)
        .toList();
  }

  private void assertResolved(String expectedText) {
    Peer.synchronize(peers);
    assertThat(second.getText("p")).isEqualTo(expectedText);
    assertThat(second.describeConflicts()).isEmpty();
  }
}
