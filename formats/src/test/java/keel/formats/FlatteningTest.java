package keel.formats;

import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.createParent;
import static keel.formats.XmlFixture.exportFiles;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.formatModule;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No reading or repair of markup fuses numbers, or changes the number of a step. */
class FlatteningTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
Check after 10<sup>3</sup> hours | Inspect after 103 hours at sea | Inspect after 10^3 hours at sea
Check after 10<sup>3</sup> hours | Inspect after 104 days | Inspect after 10^4 days
Check after 10<sup>3</sup> hours | Check after 250 hours | Check after 250 hours
Flush pump KEY on deck 2 | Drain pump on deck 3 | Drain pump 40 on deck 3
Pump KEY 2 times | Pump 3 times | Pump 40 3 times
Pump KEY on | Line 2 | Line 40 2
Pump KEY | Pump 2 times | Pump 40 2 times
KEY 2 times | 3 times | 40 3 times
""")
  void relabelKeepsTheMarkupOfUnchangedWords(String title, String label, String expected)
      throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(formatKey("k", "40") + "<topicref href='a.dita'/>"),
            "a.dita",
            "<topic id='a'><title>"
                + title.replace("KEY", "<keyword keyref='k'/>")
                + "</title></topic>");
    applyEdit(document, new Operation.Relabel(listIds(document, "topic").getFirst(), label));
    assertThat(printText(document)).endsWith("1 " + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
<m:mfrac><m:mn>3</m:mn><m:mn>4</m:mn></m:mfrac> | (3/4)
<m:msup><m:mn>10</m:mn><m:mrow><m:mo>-</m:mo><m:mn>3</m:mn></m:mrow></m:msup> | (10^(-3))
<m:msqrt><m:mn>3</m:mn></m:msqrt> | √(3)
""")
  void formulaReadsInLinearForm(String formula, String expected) throws IOException {
    String math = "<m:math xmlns:m='http://www.w3.org/1998/Math/MathML'>" + formula + "</m:math>";
    for (String block :
        List.of(
            "<para><inlineequation>%s</inlineequation></para>",
            "<informalequation>%s</informalequation>")) {
      assertThat(
              printText(importSources(directory, "a.xml", formatBook(block.formatted(math))))
                  .replace(" ", ""))
          .endsWith(expected);
    }
  }

  @Test
  void rareInlineElementsNeitherVanishNorExtendANumber() throws IOException {
    assertThat(
            SourceFixture.printText(
                SourceFixture.importSources(
                    directory,
                    "a.dita",
                    SourceFixture.formatTopic(
                        "a",
                        "<p>45<required-cleanup>50</required-cleanup><boolean state='no'/><state name='valve' value='open'/></p>"
                            + "<p>Gap <math><mn>5</mn><mphantom><mn>0</mn></mphantom></math></p>"))))
        .contains("45 [required cleanup: 50] no valve: open", "5 [invisible: 0");
  }

  @Test
  void splitOfASingleElementKeepsBothParagraphs() throws Exception {
    Document document =
        importSources(directory, "a.dita", formatTask("a", "<prereq>Close valve 240 bar</prereq>"));
    applyEdit(document, new Operation.SplitText(listIds(document, "prereq").getFirst(), 13, null));
    assertThat(extractText(exportValidDita(document))).contains("valve 2 40 bar");
  }

  @Test
  void forbiddenInlineElementsKeepTheirMeaning() throws Exception {
    Document document = importSources(directory, "a.dita", formatTopic("a", ""));
    List<Mark> marks =
        List.of(
            new Mark(0, 6, "uicontrol", Map.of()),
            new Mark(2, 3, "superscript", Map.of()),
            new Mark(
                7,
                8,
                "xref",
                Map.of("keel-object", "", "keel-target", document.getRootId().toString())));
    applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(),
            Position.FIRST,
            new NodeContent("shortdesc", "", "103 Pa \uFFFC", Map.of(), marks, List.of())));
    assertThat(exportValidDita(document)).contains("10^3 Pa", "<xref href=\"a.dita#a\"/>");
  }

  @Test
  void titleAndWarningOfAProcedureAreNoSteps() throws Exception {
    Document document = importSources(directory, "a.dita", formatTopic("a", ""));
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "body").getFirst(),
            Position.LAST,
            createParent(
                "procedure",
                "Drain",
                NodeContent.of("warning", "", "Hot"),
                NodeContent.of("step", "", "Close"))));
    assertThat(exportValidDita(document)).containsOnlyOnce("<li>");
  }

  @Test
  void warningBetweenSubstepsKeepsOneSequence() throws IOException {
    for (String source :
        List.of(
            formatBook("<procedure><step><para>Drain</para></step></procedure>"),
            formatTask("a", "<steps><step><cmd>Drain</cmd></step></steps>"))) {
      Document document = importSources(directory, "a.xml", source);
      for (String type : List.of("step", "warning", "step")) {
        applyEdit(
            document,
            new Operation.Insert(
                listIds(document, "step").getFirst(),
                Position.LAST,
                NodeContent.of(type, "", "Text")));
      }
      assertThat(exportText(document, ExportFormat.XML))
          .containsOnlyOnce("<substeps>")
          .containsSubsequence("<substeps>", "Text", "warning", "Text", "Text", "</substeps>");
    }
  }

  @Test
  void s1000dGetsItsOwnWarningsAndListings() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatModule("520", "001", "<procedure><mainProcedure/></procedure>"));
    for (NodeContent content :
        List.of(
            createParent("step", "", NodeContent.of("programlisting", "", "1\n2")),
            NodeContent.of("warning", "", "Hot"),
            NodeContent.of("step", "", "Open"))) {
      applyEdit(
          document,
          new Operation.Insert(
              listIds(document, "mainProcedure").getFirst(), Position.LAST, content));
    }
    assertThat(exportText(document, ExportFormat.XML).replaceAll(">\\s+<", "><"))
        .contains("<para><verbatimText>1\n2</verbatimText></para>", "<proceduralStep><warning>");
  }

  private String exportValidDita(Document document) throws Exception {
    Map<String, String> files = exportFiles(document);
    XmlFixture.assertValidDita(XmlFixture.writeFiles(files, directory.resolve("export")));
    return files.get("a.dita");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
<book><para>Stage 1<?linebreak?>25 Nm, pump 2<sbr/>40 bar</para></book> | Stage 1 25 Nm, pump 2 40 bar
<valves><valve class='300' frame='42'>Suction</valve></valves> | Suction [class: 300, frame: 42]
<book><segmentedlist><segtitle>Min</segtitle><segtitle>Max</segtitle><seglistitem><seg/><seg>20</seg></seglistitem></segmentedlist></book> | Max: 20
<dmodule><mainProcedure><proceduralStepAlts><proceduralStep/><proceduralStep/></proceduralStepAlts><proceduralStep/></mainProcedure></dmodule> | 1. 1. 2.
<dmodule><para>5<footnote id='f'><para>Cold</para></footnote>, 6<footnoteRef internalRefId='f'/></para></dmodule> | 6^[1] [1] Cold
<book><para><phrase revision='A'>50</phrase><phrase revision='B'>80</phrase> Nm</para></book> | 50 [revision: A] 80 [revision: B] Nm
<book><para>Shims <simplelist type='inline'><member>1</member><member>250</member></simplelist> um</para></book> | 1, 250 um
<book><simplelist columns='2'><member>M8</member><!--x--><member>M10</member><member>25</member></simplelist></book> | [row 1, column 1] M8 • [row 2, column 1] M10 • [row 1, column 2] 25
<book><para>Use <simplelist columns='2' type='horiz'><member>M8</member><member/><member>M10</member><member>50</member></simplelist></para></book> | [row 2, column 1] M10 [row 2, column 2] 50
<book><para>Use <simplelist columns='2' type='inline'><member>1</member><member>2</member></simplelist></para></book> | Use 1, 2
<book><chapter><title revisionflag='deleted'>Test at 40 bar</title></chapter></book> | Test at 40 bar [deleted]
<book><chapter><info><title condition='tug'>Test at 40 bar</title></info></chapter></book> | Test at 40 bar [condition: tug]
<book><para>Gap <inlineequation><math><mn>1</mn><mo>,</mo><mn>5</mn></math></inlineequation> mm</para></book> | 1,5 mm
<book><para>Use <atict:del xmlns:atict='urn:a'>45</atict:del> 55</para></book> | Use [deleted: 45] 55
<dmodule><para>Bore <quantity><quantityGroup quantityUnitOfMeasure='mm'><quantityValue>40</quantityValue><quantityTolerance quantityUnitOfMeasure='um'>5</quantityTolerance></quantityGroup></quantity></para></dmodule> | 40 mm ±5 um
<book><para>Use<footnote><informaltable><row><entry>2</entry><entry/><entry>500</entry></row></informaltable><warning><para>Hot</para></warning></footnote></para></book> | "| 2 | | 500 |; Warning: Hot"
""")
  void markupKeepsItsMeaningInPrint(String source, String expected) throws IOException {
    assertThat(printText(importSources(directory, "a.xml", source))).endsWith(expected);
  }

  @Test
  void reservedDefaultNamespaceIsNotWritten() throws IOException {
    Document document = importSources(directory, "a.xml", "<valves/>");
    applyEdit(
        document,
        new Operation.SetAttribute(document.getRootId(), "xmlns", "http://www.w3.org/2000/xmlns/"));
    assertThat(exportText(document, ExportFormat.XML)).contains("<valves/>");
  }

  @Test
  void warningBeforeAShortDescriptionStaysBeforeIt() throws Exception {
    Document document =
        importSources(
            directory,
            "a.dita",
            "<topic id='a'><title>A</title><shortdesc>Open</shortdesc></topic>");
    applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(), Position.FIRST, NodeContent.of("warning", "", "Hot")));
    assertThat(exportText(document, ExportFormat.XML)).containsSubsequence("Hot", "Open");
  }

  @Test
  void titleAndWarningOfASimpleTableKeepTheirOrder() throws Exception {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<simpletable><strow><stentry>M8</stentry></strow></simpletable>"));
    Id table = listIds(document, "simpletable").getFirst();
    applyEdit(document, new Operation.Relabel(table, "Bolts"));
    applyEdit(
        document,
        new Operation.Insert(table, Position.FIRST, NodeContent.of("warning", "", "Hot")));
    assertThat(exportValidDita(document)).containsSubsequence("Bolts", "Hot", "M8");
  }

  @Test
  void paragraphInAPrologStaysOutOfPrint() throws IOException {
    Document document =
        importSources(directory, "a.dita", "<topic id='a'><title>A</title><prolog/></topic>");
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "prolog").getFirst(),
            Position.LAST,
            NodeContent.of("para", "", "Draft")));
    assertThat(printText(SourceFixture.reimportArchive(document, directory, "a.dita")))
        .isEqualTo(printText(document));
  }

  @Test
  void descriptionOfALinkIsSeparateFromItsText() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                "<p><xref href='#a'>Valve 2<desc>40 bar</desc></xref>, <xref href='#a'> <desc>Spare</desc></xref>, <xref href='#a'><desc>Old</desc></xref>.</p>"));
    assertThat(printText(document)).endsWith("Valve 2 (40 bar), a (Spare), a (Old).");
  }
}
