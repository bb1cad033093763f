package keel.formats;

import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reused range has a note if, and only if, a step has left it since the reference was made. */
class ReusedRangeNoteTest {
  private static final String NOTE = "[moved out of the reused range: 1 item]";

  @TempDir Path directory;
  private Document document;

  @BeforeEach
  void importTopic() throws IOException {
    String body =
        "<ol><li id='s'>Stop</li><li>Lock</li><li id='o'>Open</li></ol><ul><li>Log</li></ul>"
            + "<p>Reuse</p><ol><li conref='#a/s' conrefend='#a/o'/></ol>";
    document = importSources(directory, "a.dita", formatTopic("a", body));
  }

  @Test
  @ExpectedToFail(
      value = "only the ids of an import tell which steps a range had",
      symptom = "Reuse 1. Stop 2. Lock 3. Open. to contain: ..moved out")
  void departureOfAnInsertedStepIsNoted() throws IOException {
    NodeView previous = findNode(document, "Lock");
    applyEdit(
        document,
        new Operation.Insert(
            previous.parent(),
            new Position.After(previous.id()),
            NodeContent.of("li", "", "Vent")));
    assertThat(printText(document)).endsWith("Reuse 1. Stop 2. Lock 3. Vent 4. Open");

    moveToOtherList("Vent");

    assertThat(printText(document)).contains(NOTE);
  }

  @Test
  @ExpectedToFail(
      value = "the XML export keeps the reference, and has no note",
      symptom = "DITA XML. Expecting actual: .* to contain: ..moved out")
  void departureIsNotedInDitaXml() throws IOException {
    moveToOtherList("Lock");
    assertThat(printText(document)).contains(NOTE);

    assertThat(XmlFixture.exportText(document, ExportFormat.XML)).as("DITA XML").contains(NOTE);
  }

  @Test
  void referenceThatIsInsertedAfterTheMoveHasNoNote() throws IOException {
    moveToOtherList("Lock");
    NodeView reference = document.getNode(listIds(document, "li").getLast());
    Map<String, String> attributes = reference.attributes();
    applyEdit(document, new Operation.Delete(reference.id()));

    applyEdit(
        document,
        new Operation.Insert(
            reference.parent(),
            Position.LAST,
            new NodeContent("li", "", "", attributes, List.of(), List.of())));

    assertThat(printText(document)).endsWith("Reuse 1. Stop 2. Open");
  }

  private void moveToOtherList(String text) {
    Id list = listIds(document, "ul").getFirst();
    applyEdit(document, new Operation.Move(findNode(document, text).id(), list, Position.LAST));
  }
}
