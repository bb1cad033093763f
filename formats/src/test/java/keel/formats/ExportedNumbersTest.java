package keel.formats;

import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.reimportArchive;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.createParent;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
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

/** An XML export keeps the numbers of steps, and the words of references to them. */
class ExportedNumbersTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(symptom = "\\[the import].* a\\. Open\\. a\\. Close")
  void groupsOfSubstepsWithIdsKeepTheirNumbersInTheDitaOfOneProcedure() throws IOException {
    Document document =
        importSources(
            directory,
            "m.ditamap",
            SourceFixture.formatMap("<topicref href='a.dita'/>"),
            "a.dita",
            formatTask(
                "a",
                """
                <context><note type='warning'>Hot.</note></context><steps><step><cmd>Drain.</cmd><substeps id='first'><substep><cmd>Open.</cmd></substep></substeps>
                <substeps id='second'><substep><cmd>Close.</cmd></substep></substeps></step></steps>"""));
    assertThat(printText(document)).contains("b. Close.");
    String xml =
        XmlFixture.exportSubtree(
            document,
            ExportFormat.XML,
            document.getNode(listIds(document, "step").getFirst()).parent());

    assertThat(
            printText(
                XmlFixture.importDocument(Files.writeString(directory.resolve("b.dita"), xml))))
        .as("the import")
        .contains("b. Close.");
  }

  @Test
  @ExpectedToFail(symptom = "\\[the import].* 1\\. Drain\\. a\\. Open")
  void substepInADescriptiveModuleKeepsItsNumber() throws IOException {
    Document document =
        importSources(
            directory,
            "module.xml",
            XmlFixture.formatModule("040", "001", "<description><para>Pump.</para></description>"));
    applyEdit(
        document,
        new Operation.Insert(
            findNode(document, "Pump.").parent(),
            Position.LAST,
            createParent(
                "procedure",
                "",
                new NodeContent(
                    "step",
                    "",
                    "Drain.",
                    Map.of(),
                    List.of(),
                    List.of(NodeContent.of("step", "", "Open."))))));
    assertThat(printText(document)).containsPattern("1\\.1\\.? Open");

    Path archive =
        Files.write(directory.resolve("a.zip"), XmlFixture.exportBytes(document, ExportFormat.ZIP));

    assertThat(printText(XmlFixture.importDocument(archive)))
        .as("the import")
        .containsPattern("1\\.1\\.? Open");
  }

  @Test
  @ExpectedToFail(symptom = "Drain\\. See 1\"")
  void referenceToARepairedDitaElementKeepsItsWords() throws IOException {
    Document document =
        importSources(directory, "a.dita", SourceFixture.formatTopic("a", "<p>Pump.</p>"));
    applyEdit(
        document,
        new Operation.Insert(
            findNode(document, "Pump.").parent(),
            Position.LAST,
            createParent("procedure", "", NodeContent.of("step", "", "Drain."))));
    Mark link =
        new Mark(
            4,
            5,
            "xref",
            Map.of(
                Reserved.OBJECT,
                "",
                Reserved.TARGET,
                findNode(document, "Drain.").id().toString()));
    applyEdit(
        document,
        new Operation.Insert(
            findNode(document, "Pump.").parent(),
            Position.LAST,
            new NodeContent(
                "para", "", "See " + Mark.OBJECT_CHARACTER, Map.of(), List.of(link), List.of())));
    assertThat(printText(document)).endsWith("See Step 1");

    assertThat(printText(reimportArchive(document, directory, "a.dita"))).endsWith("See Step 1");
  }
}
