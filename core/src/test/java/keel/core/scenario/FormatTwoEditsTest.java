package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Mark;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges edits that release 0.2.0 made; see testkit/fixtures/WriteFormatTwoEdits.java. */
class FormatTwoEditsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2, 0, Set it to 5 Pa now|Set it to 20^6 Pa now",
    "1, 2, 3, Set it to 20^6 Pa now|Set it to 5 Pa now",
    "Pa, kPa, 0, Set it to 5 Pa now|Set it to 10^6 kPa now",
    "Pa, kPa, 3, Set it to 5 Pa now|Set it to 10^6 kPa now",
    "Set, Turn, 3, Set it to 5 Pa now|Turn it to 10^6 Pa now"
  })
  void undoRemovesNoExponentFromAConcurrentVersion(
      String target, String replacement, int clockTickCount, String expected) {
    // They create "Set it to 5 Pa now", replace 5 by 10⁶, and undo that.
    List<Edit> edits = readEdits("undone exponent");
    Peer peer = new Peer(Map.of("p", Document.listCreatedNodes(edits.getFirst()).getFirst()), 1);
    peer.receiveEdits(edits.subList(0, 2));
    for (int count = 0; count < clockTickCount; count++) {
      peer.relabelNode("p", "label" + count);
    }
    peer.replaceText("p", target, replacement);
    peer.receiveEdits(edits);
    assertThat(String.join("|", listVersions(peer))).isEqualTo(expected);

    peer.spliceText("p", 0, 0, "Stop. ");
    assertThat(String.join("|", listVersions(peer))).isEqualTo("Stop. " + expected);
  }

  @Test
  void undoRemovesNoExponentFromAConcurrentVersionOfFormatTwo() {
    List<Edit> edits = readEdits("undone exponent");
    Peer peer = new Peer(Map.of("p", Document.listCreatedNodes(edits.getFirst()).getFirst()), 1);
    peer.receiveEdits(edits);
    peer.receiveEdits(readEdits("changed base of the exponent"));

    assertThat(peer.readSides(peer.document.listConflicts().getFirst()))
        .map(side -> renderText(side.value(), side.marks()))
        .anyMatch(version -> version.contains("20^6"));
  }

  @Test
  void revertKeepsTheExponentThatItsEditStoredForAMerge() {
    List<Edit> edits = readEdits("edit after a merged exponent");
    Peer peer = new Peer(Map.of("p", Document.listCreatedNodes(edits.getFirst()).getFirst()), 1);
    peer.receiveEdits(edits);
    peer.revertEdits(edits.getLast().getId());

    assertThat(listVersions(peer))
        .containsExactly("Set 90^5 Pa on the valve.", "77 Pa on the pump.");
  }

  static List<Edit> readEdits(String name) {
    return linesOf(FormatTwoEditsTest.class.getResource("/format-2-edits.tsv")).stream()
        .map(line -> line.split("\t", -1))
        .filter(fields -> fields[0].equals(name))
        .map(fields -> Edit.parse(Base64.getDecoder().decode(fields[1])))
        .toList();
  }

  /** Returns the shown text and the hidden sides, with a caret before each mark. */
  private static List<String> listVersions(Peer peer) {
    List<String> versions = new ArrayList<>();
    versions.add(renderText(peer.getText("p"), peer.getNode("p").marks()));
    for (Conflict conflict : peer.document.listConflicts()) {
      conflict.sides().stream()
          .skip(1)
          .forEach(side -> versions.add(renderText(side.value(), side.marks())));
    }
    return versions;
  }

  private static String renderText(String text, List<Mark> marks) {
    StringBuilder result = new StringBuilder(text);
    marks.reversed().forEach(mark -> result.insert(mark.from(), '^'));
    return result.toString();
  }
}
