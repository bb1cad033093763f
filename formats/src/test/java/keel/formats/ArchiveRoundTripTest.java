package keel.formats;

import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.reimportArchive;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.xml.Reserved;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ZIP export of an edited DITA manual can be imported, and reads as the manual does. */
class ArchiveRoundTripTest {
  @TempDir Path directory;

  @Test
  void relationshipTableNamesNoDeletedTopic() throws IOException {
    String entries = "<topicref href='a.dita'/><topicref href='b.dita'/>";
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                entries
                    + "<reltable><relrow><relcell>"
                    + entries
                    + "<topicref href='c.pdf' format='pdf'/></relcell></relrow></reltable>"),
            "a.dita",
            formatTopic("a", "<p>50</p>"),
            "b.dita",
            formatTopic("b", "<p>80</p>"));
    applyEdit(document, new Operation.Delete(listIds(document, "topicref").getFirst()));
    assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
        .isEqualTo(printText(document));
    assertThat(XmlFixture.exportFiles(document).get("a.ditamap"))
        .containsSubsequence("<reltable>", "b.dita", "c.pdf");
  }

  @Test
  void misplacedPrologStaysOutOfPrint() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<p>50</p>")
                .replace("<body>", "<prolog><source>80</source></prolog><body>"));
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "prolog").getFirst(), document.getRootId(), Position.LAST));
    assertThat(printText(reimportArchive(document, directory, "a.dita")))
        .isEqualTo(printText(document));
    assertThat(XmlFixture.exportFiles(document).get("a.dita")).containsSubsequence("<data", "80");
  }

  @Test
  void referenceToAFlattenedElementKeepsATarget() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTask("a", "<context/><steps><step><cmd>Open</cmd></step></steps>"));
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "cmd").getFirst(),
            Position.LAST,
            NodeContent.of("para", "", "Slowly")));
    Mark link =
        new Mark(
            0,
            1,
            "xref",
            Map.of(
                Reserved.OBJECT,
                "",
                Reserved.TARGET,
                findNode(document, "Slowly").id().toString()));
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "context").getFirst(),
            Position.LAST,
            new NodeContent(
                "para",
                "",
                String.valueOf(Mark.OBJECT_CHARACTER),
                Map.of(),
                List.of(link),
                List.of())));
    assertThat(printText(reimportArchive(document, directory, "a.dita")))
        .isEqualTo("a a a 1. Open Slowly");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/dita-archive-differs-from-manual.md",
      symptom = "missing: #a/slowly")
  void referenceToTheImportedIdOfAFlattenedElementKeepsATarget() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTask(
                "a",
                "<context><p><xref href='#a/slowly'/></p><p id='slowly'>Slowly</p></context>"
                    + "<steps><step><cmd>Open</cmd></step></steps>"));
    applyEdit(
        document,
        new Operation.Move(
            findNode(document, "Slowly").id(), listIds(document, "cmd").getFirst(), Position.LAST));
    assertThat(printText(reimportArchive(document, directory, "a.dita")))
        .doesNotContain("[missing");
  }

  @Test
  @ExpectedToFail(
      value = "an XML export omits the attributes of Keel",
      symptom = "to contain key: .keel-hull-H1")
  void hullListSurvivesTheArchive() throws IOException {
    Document document = importSources(directory, "a.dita", formatTopic("a", "<p>50</p>"));
    applyEdit(document, new Operation.SetAttribute(document.getRootId(), "keel-hull-H1", ""));
    Document imported = reimportArchive(document, directory, "a.dita");
    assertThat(imported.getNode(imported.getRootId()).attributes()).containsKey("keel-hull-H1");
  }
}
