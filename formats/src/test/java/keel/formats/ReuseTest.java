package keel.formats;

import static keel.formats.SourceFixture.SVG;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportFiles;
import static keel.formats.XmlFixture.exportText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.xml.Reserved;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DITA content references read as DITA defines them. */
class ReuseTest {
  @TempDir Path directory;

  @Test
  void rangeShowsAndNumbersAllItsSteps() throws IOException {
    String steps =
        "<steps><step conref='b.dita#b/stop' conrefend='b.dita#b/%s'><cmd/></step><step><cmd>Open</cmd></step></steps>";
    String source =
        formatTask(
            "b",
            "<steps><step id='stop'><cmd>Stop</cmd></step><step><cmd>Lock</cmd></step><step id='vent'><cmd>Vent</cmd></step><step><cmd>Fill</cmd></step></steps>");
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.dita",
                    formatTask("a", steps.formatted("vent")),
                    "b.dita",
                    source)))
        .endsWith("1. Stop 2. Lock 3. Vent 4. Open");
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.dita",
                    formatTask("a", steps.formatted("absent")),
                    "b.dita",
                    source)))
        .contains("[missing: b.dita#b/absent]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
<p product='tug' conref='#a/p'/> | [product: tug] Use 160 Nm
<note type='danger' conref='#a/p'/> | Danger Use 160 Nm
          <p status='deleted' conref='#a/p'/> | [deleted] Use 160 Nm
<p conref='#a/p'>145 Nm</p> | [replaced by reused content: 145 Nm] Use 160 Nm
<p>To <ph product='tug' conref='#a/ph'/>.</p> | To 160 Nm [product: tug].
<p>To <ph conref='#a/ph'>145 Nm</ph>.</p> | To 160 Nm.
""")
  void referenceShowsItsTargetAndConditions(String reference, String expected) throws IOException {
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.dita",
                    formatTopic("a", "<p id='p'>Use <ph id='ph'>160 Nm</ph></p>" + reference))))
        .endsWith(expected);
  }

  @Test
  void markOverTextShowsItsTarget() throws IOException {
    Document document =
        importSources(directory, "a.dita", formatTopic("a", "<p>Use <ph id='ph'>160</ph></p>"));
    applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(),
            Position.LAST,
            new NodeContent(
                "p",
                "",
                "To 145 Nm",
                Map.of(),
                List.of(new Mark(3, 6, "ph", Map.of("conref", "#a/ph"))),
                List.of())));
    assertThat(printText(document)).endsWith("To 160 Nm");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "href='fallback.svg'"})
  void replacedPictureOverridesItsKey(String fallback) throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<keydef keys='k' href='k.svg' format='svg'/><topicref href='a.dita'/>"),
            "a.dita",
            formatTopic("a", "<fig><image keyref='k' " + fallback + "/></fig>"),
            "k.svg",
            SVG.formatted("key"),
            "fallback.svg",
            SVG.formatted("fallback"));
    assertThat(exportText(document, ExportFormat.HTML))
        .contains(
            document.getNode(listIds(document, "keydef").getFirst()).attributes().get("blob"));
    String hash = "ab".repeat(32);
    applyEdit(
        document, new Operation.SetAttribute(listIds(document, "image").getFirst(), "blob", hash));
    assertThat(exportText(document, ExportFormat.HTML)).contains(hash);
    assertThat(exportFiles(document).get("a.dita")).doesNotContain("keyref");
  }

  @Test
  void replacedPictureOverridesTheKeyThatAnEarlierReleaseImported() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<keydef keys='k' href='k.svg' format='svg'/><topicref href='a.dita'/>"),
            "a.dita",
            formatTopic("a", "<fig><image keyref='k' href='k.svg'/></fig>"),
            "k.svg",
            SVG);
    Id image = listIds(document, "image").getFirst();
    applyEdit(document, new Operation.SetAttribute(image, Reserved.FALLBACK_BLOB, null));
    String hash = "ab".repeat(32);
    applyEdit(document, new Operation.SetAttribute(image, "blob", hash));
    assertThat(exportText(document, ExportFormat.HTML)).contains(hash);
  }

  @Test
  void referenceFollowsAJoinedParagraph() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook(
                "<chapter><title>Pumps</title><para>Stop.</para><para xml:id='v'>Vent.</para><para>See <xref linkend='v'/></para></chapter>"));
    List<Id> paragraphs = listIds(document, "para");
    applyEdit(document, new Operation.JoinText(paragraphs.get(1), paragraphs.get(0)));
    assertThat(printText(document)).doesNotContain("[");
    assertThat(SourceFixture.extractText(exportText(document, ExportFormat.XML)))
        .endsWith("See Stop.Vent.");
  }

  @Test
  void reuseOfAJoinedParagraphShowsNoValueOfItsHost() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<p>25 Nm</p><p id='v'>80 Nm</p><p conref='#a/v'/>"));
    List<Id> paragraphs = listIds(document, "p");
    applyEdit(document, new Operation.JoinText(paragraphs.get(1), paragraphs.get(0)));
    assertThat(printText(document)).containsOnlyOnce("25 Nm").contains("[missing");
  }

  @Test
  void pushedContentIsShownAtItsTarget() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<topicgroup processing-role='resource-only'><topicref href='a.dita' processing-role='normal'/><topicref href='b.dita'/></topicgroup>"),
            "a.dita",
            formatTopic("a", "<p id='torque'>50 Nm</p><p id='open'>Open</p>"),
            "b.dita",
            formatTopic(
                "b",
                "<p conaction='pushreplace' conref='a.dita#a/torque'>65 Nm</p><p conaction='pushbefore'>Isolate</p><p conaction='mark' conref='a.dita#a/open'/>"));
    assertThat(printText(document))
        .endsWith("1 a Replaced by (conaction): 65 Nm 50 Nm Before this (conaction): Isolate Open");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<step conref='b.dita#b/tighten' conrefend='b.dita#b/repeat'/>",
        "<step conref='b.dita#b/tighten'/><step conref='b.dita#b/repeat'/>"
      })
  void reusedStepsHaveTheNumbersOfTheirTask(String references) throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            SourceFixture.formatTask(
                "a", "<steps><step><cmd>Drain<fn>Cold</fn></cmd></step>" + references + "</steps>"),
            "b.dita",
            SourceFixture.formatTask(
                "b",
                "<steps><step id='tighten'><cmd>Tighten<fn>Dry</fn></cmd><substeps><substep id='turn'><cmd>Turn</cmd></substep></substeps></step>"
                    + "<step id='repeat'><cmd>Repeat <xref href='#./tighten'/> from <xref href='#b/turn'/> to <xref href='#./repeat'/></cmd></step></steps>"));
    assertThat(printText(document))
        .endsWith("[1] Cold 2. Tighten (Dry) a. Turn 3. Repeat Step 2 from Step 2.a to Step 3");
  }

  @Test
  void reusedCellHasTheSpanOfItsSource() throws IOException {
    String table =
        "<table><tgroup cols='3'><colspec colname='a'/><colspec colname='b'/><colspec colname='c'/>"
            + "<tbody><row>%s<entry>90</entry></row></tbody></tgroup></table>";
    Document document =
        SourceFixture.importSources(
            directory,
            "map.ditamap",
            SourceFixture.formatMap("<topicref href='Fit.dita'/>"),
            "Fit.dita",
            SourceFixture.formatTopic(
                "Fit", table.formatted("<entry conref='Values.dita#Values/hand'/>")),
            "Values.dita",
            SourceFixture.formatTopic(
                "Values",
                table.formatted("<entry id='hand' namest='a' nameend='b'>Hand tight</entry>")));

    assertThat(XmlFixture.exportText(document, ExportFormat.HTML))
        .containsPattern("(?s)colspan=\"2\".*Hand tight.*90");
  }

  @Test
  void keyOfAGlossaryEntryReadsAsItsTermOrAbbreviation() throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "map.ditamap",
            SourceFixture.formatMap(
                "<topicref href='Gas.dita'/><topicref keys='lel' href='lel.dita'/>"),
            "Gas.dita",
            SourceFixture.formatTopic(
                "Gas", "<p>The <term keyref='lel'/> is the <abbreviated-form keyref='lel'/>.</p>"),
            "lel.dita",
            "<!DOCTYPE glossentry PUBLIC '-//OASIS//DTD DITA Glossary//EN' 'glossary.dtd'>"
                + "<glossentry id='lel'><glossterm>lower limit</glossterm><glossBody><glossAlt>"
                + "<glossAcronym>LEL</glossAcronym></glossAlt></glossBody></glossentry>");

    assertThat(SourceFixture.printText(document)).contains("The lower limit is the LEL.");
  }

  @Test
  void listingHasTheTextOfItsDataFile() throws Exception {
    Document document =
        SourceFixture.importSources(
            directory,
            "book.xml",
            SourceFixture.formatBook(
                "<chapter><title>A</title><programlisting><textobject><textdata fileref='a.txt'/></textobject></programlisting></chapter>"),
            "a.txt",
            "TRIP=55\nRESET=40");

    assertThat(XmlFixture.exportText(document, ExportFormat.HTML)).contains("TRIP=55\nRESET=40");
    assertThat(XmlFixture.exportText(document, ExportFormat.XML)).contains("TRIP=55\nRESET=40");
  }
}
