package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.renderGrid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/**
 * Open bugs with the edits of earlier releases; testkit/fixtures has the programs that made them.
 */
class EarlierReleaseFaultsTest {
  /** Of "345 bar now", one edit deletes "bar " and the other " bar". */
  @Test
  @ExpectedToFail(
      value = "an edit of format 1 keeps no removed characters",
      symptom = "without a conflict.* but was: .Set 10 to 345now")
  void concurrentDeletionsOfFormatOneFuseNoWords() {
    Peer peer = new Peer(Map.of(), 1);
    for (String name : List.of("base", "deletion", "deletion with the preceding space")) {
      peer.receiveEdits(readEdits(1, name));
    }
    Id paragraph = Document.listCreatedNodes(peer.log.getFirst()).get(2);

    assertShownOrListed(peer, peer.document.getNode(paragraph).text(), "Set 10 to 345 now");
  }

  /** The peer reverts a deletion that its author concurrently undoes and redoes on 0.4.0. */
  @Test
  @ExpectedToFail(
      value = "an undo of format 4 has no record of the edit that it reverses",
      symptom = "without a conflict.*Vent it.* but was: \"_\"")
  void redoOfFormatFourKeepsAConcurrentRevertOrIsListed() {
    List<Edit> edits = readEdits(4, "redone deletion");
    Peer peer = new Peer(Map.of(), 1);
    peer.receiveEdits(edits.subList(0, 2));
    peer.revertEdits(edits.get(1).getId());
    String expected = peer.renderTree();

    peer.receiveEdits(edits);

    assertShownOrListed(peer, peer.renderTree(), expected);
  }

  /** On 0.4.0, a row is inserted into the merged cell of the rows bolt and nut. */
  @Test
  @ExpectedToFail(
      value = "an edit of format 4 has no slot records",
      symptom = "Expecting empty but was: ..concurrent_split")
  void rowOfFormatFourInAMergedCellDoesNotConflictWithARowBelowIt() {
    List<Edit> edits = readEdits(4, "row inside a merged cell");
    Peer peer = new Peer(Map.of(), 1);
    peer.receiveEdits(edits.subList(0, 1));
    applyPlan(peer, planner -> planner.planInsertRow(2));

    peer.receiveEdits(edits);

    assertThat(renderGrid(peer)).isEqualTo("bolt 50[3x1] dry|_ _|nut oiled|_ _ _|stud 70 dry");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "format 5 knows more abbreviations, so the changes are in one sentence",
      symptom = "but was: .Use old galv. Steel bolts at 15 Nm")
  void upgradeKeepsTheTextThatFormatFourMerged() {
    Peer peer = new Peer(Map.of(), 1);
    peer.receiveEdits(readEdits(4, "two changes of a sentence"));
    Id paragraph = peer.document.getChildren(peer.document.getRootId()).getFirst();

    assertThat(peer.document.getNode(paragraph).text())
        .isEqualTo(readValues(4, "merged sentence").getFirst());
  }

  /** On 0.2.0, one author types 10⁶ and undoes that, while another changes it to 20⁶. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-undo-removes-exponent.md",
      symptom = "marks of the side. Expecting actual not to be empty")
  void listedSideOfFormatTwoKeepsItsExponent() {
    Peer peer = new Peer(Map.of(), 1);
    peer.receiveEdits(readEdits(2, "undone exponent"));
    peer.receiveEdits(readEdits(2, "changed base of the exponent"));

    assertThat(peer.document.listConflicts().getFirst().sides())
        .filteredOn(side -> side.value().contains("206"))
        .singleElement()
        .satisfies(side -> assertThat(side.marks()).as("marks of the side").isNotEmpty());
  }

  /** The history is like that of {@link ArrivalOrderTest}. */
  @Test
  void releaseOfFormatFourKeepsItsConflictIdInOtherArrivalOrders() {
    List<Edit> edits = new ArrayList<>(readEdits(4, "replaced value"));
    // The last 16 edits are those of eight concurrent authors, who made two each.
    for (int count = 0; count < 8; count++) {
      assertConflictIdOfIssuer(edits);
      Collections.rotate(edits.subList(edits.size() - 16, edits.size()), 2);
    }
  }

  private static void assertConflictIdOfIssuer(List<Edit> edits) {
    Peer peer = new Peer(Map.of(), 1);
    edits.forEach(edit -> peer.receiveEdits(List.of(edit)));
    DocumentSnapshot release = peer.document.createSnapshot();
    release.setRules(MergeRules.FORMAT_4);

    assertThat(release.listConflicts().stream().map(Conflict::id).toList())
        .as("conflict ids of the release")
        .isEqualTo(readValues(4, "conflict id of the replaced value"));
  }

  private static void assertShownOrListed(Peer peer, String actual, String expected) {
    if (peer.describeConflicts().isEmpty()) {
      assertThat(actual).as("result without a conflict").isEqualTo(expected);
    }
  }

  private static List<Edit> readEdits(int format, String name) {
    return readValues(format, name).stream()
        .map(Base64.getDecoder()::decode)
        .map(Edit::parse)
        .toList();
  }

  /** Returns the last field of each line whose first field is {@code name}. */
  private static List<String> readValues(int format, String name) {
    return linesOf(EarlierReleaseFaultsTest.class.getResource("/format-" + format + "-edits.tsv"))
        .stream()
        .filter(line -> line.startsWith(name + "\t"))
        .map(line -> line.substring(line.lastIndexOf('\t') + 1))
        .toList();
  }
}
