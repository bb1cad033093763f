package keel.formats;

import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value keeps its condition wherever it is shown. */
class ApplicabilityTest {
  @TempDir Path directory;

  @Test
  void keyedValueHasTheConditionsOfItsDefinitions() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<topicgroup product='tug'>"
                    + formatKey("m8", "50")
                    + "<keydef keys='data' href='b.dita'/></topicgroup>"
                    + formatKey("m8", "80")
                    + "<keydef keys='cover' keyref='m8'/><keydef keys='loop' keyref='loop'/><topicref href='a.dita'/>"),
            "a.dita",
            formatTopic(
                "a",
                "<p><ph keyref='m8'/>, <ph keyref='cover'/>, <ph conkeyref='data/gap'/>, <ph keyref='loop'/></p><p conkeyref='data/all'/>"),
            "b.dita",
            formatTopic("b", "<p id='all'>Gap <ph id='gap'>2</ph></p>"));
    assertThat(printText(document))
        .endsWith(
            "50 [product: tug], 50 [product: tug], 2 [product: tug], [missing: loop] [product: tug] Gap 2");
  }

  @Test
  void referencedWarningKeepsItsApplicabilityFootnotesAndDeletions() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            "<dmodule><applic id='a'><displayText><simplePara>Hull 5</simplePara></displayText></applic>"
                + "<warning id='w'><warningAndCautionPara applicRefId='a'>Max <emphasis emphasisType='em05'>4</emphasis> 500<footnote><para>Cold</para></footnote></warningAndCautionPara></warning>"
                + "<para warningRefs='w'>Test</para></dmodule>");
    assertThat(printText(document))
        .endsWith("Warning: [Applicable to: Hull 5] Max [deleted: 4] 500[1] (Cold) Test");
  }

  @Test
  void excerptHasTheConditionsOfItsAncestors() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<topichead navtitle='Seals' product='tug' status='deleted'><topicref href='a.dita'/></topichead>"),
            "a.dita",
            formatTopic("a", "<ol><li>80 Nm</li></ol>"));
    for (String type : List.of("topicref", "topic", "ol")) {
      for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
        assertThat(
                extractText(
                    XmlFixture.exportSubtree(document, format, listIds(document, type).getFirst())))
            .as("%s in %s", type, format)
            .containsOnlyOnce("[product: tug] [deleted]")
            .contains("80 Nm");
      }
    }
  }

  @Test
  void obsoleteContentIsFlaggedAlsoInAnExcerpt() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                "<ol importance='obsolete'><li importance='high'>Use <ph importance='deprecated'>80</ph></li></ol>"));
    assertThat(printText(document))
        .endsWith("[importance: obsolete] 1. Use 80 [importance: deprecated]");
    assertThat(
            XmlFixture.exportSubtree(
                document, ExportFormat.HTML, listIds(document, "li").getFirst()))
        .contains("[importance: obsolete]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "<p product='tug'>%s</p> | “90 bar”: Part of content marked [product: tug]",
        "<p status='deleted'>%s</p> | “90 bar”: Part of content marked [deleted]",
        "<ul product='tug'><li id='i'>%s</li></ul><ul product='ferry'><li conref='#a/i'/></ul> | [product: tug]. Or: Part of content marked [product: ferry]"
      })
  void precedingWarningHasTheConditionsAroundIt(String content, String expected)
      throws IOException {
    assertThat(exportStepsAfter(content)).allSatisfy(text -> assertThat(text).contains(expected));
  }

  @Test
  void precedingWarningWithAnUnconditionalOccurrenceHasNoCondition() throws IOException {
    assertThat(
            exportStepsAfter(
                "<ul product='tug'><li id='i'>%s</li></ul><ul><li conref='#a/i'/></ul>"))
        .allSatisfy(text -> assertThat(text).contains("90 bar").doesNotContain("tug"));
  }

  /** The step reuses the warning, and that occurrence must have no condition. */
  private List<String> exportStepsAfter(String content) throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            SourceFixture.formatTask(
                "a",
                "<prereq>"
                    + content.formatted("<note id='w' type='warning'>90 bar</note>")
                    + "</prereq><steps><step><cmd>Open</cmd><info><note conref='#a/w'/></info></step></steps>"));
    List<String> texts = new ArrayList<>();
    for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
      texts.add(
          extractText(
              XmlFixture.exportSubtree(document, format, listIds(document, "steps").getFirst())));
      assertThat(texts.getLast()).doesNotContainPattern("Open.*marked");
    }
    String xml =
        XmlFixture.exportSubtree(document, ExportFormat.XML, listIds(document, "steps").getFirst());
    assertThat(printText(importSources(directory, "a.dita", xml))).endsWith("90 bar");
    return texts;
  }

  @Test
  void keyedValueHasTheConditionOfItsKeywordList() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                formatKey("k", "33").replace("<keywords>", "<keywords product='tug'>")
                    + "<topicref href='a.dita'/>"),
            "a.dita",
            formatTopic("a", "<p><ph keyref='k'/></p>"));
    assertThat(printText(document)).endsWith("33 [product: tug]");
  }

  @Test
  void procedureHasTheWarningsAndImportantNotesOfItsEnclosingSections() throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook(
                "<chapter><title>Pumps</title><warning><para>Voltage</para></warning>"
                    + "<section><title>Other</title><warning><para>Steam</para></warning></section>"
                    + "<section><title>Seal</title><important><para>Limits</para></important><tip><para>Hint</para></tip>"
                    + "<procedure><step><para>Drain</para></step></procedure></section></chapter>"));
    for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
      assertThat(
              XmlFixture.exportSubtree(
                  document, format, SourceFixture.listIds(document, "procedure").getFirst()))
          .containsSubsequence("Voltage", "Limits", "Drain")
          .doesNotContain("Steam", "Hint");
    }
  }
}
