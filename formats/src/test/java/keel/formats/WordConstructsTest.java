package keel.formats;

import static keel.formats.WordFixture.formatBookmark;
import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatField;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatRun;
import static keel.formats.WordFixture.formatStyled;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.WordFixture.printManual;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.TrackedChanges;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Constructs that Word shows otherwise than their stored text reads. */
class WordConstructsTest {
  @TempDir Path directory;
  private WordFixture word;

  @BeforeEach
  void createFixture() {
    word = new WordFixture(directory);
  }

  @Test
  void dropCapJoinsItsParagraph() throws IOException {
    ImportedManual manual =
        word.importBody(
            formatParagraph(
                formatRun("2", "<w:position w:val='-10'/>"), "<w:framePr w:dropCap='drop'/>"),
            formatParagraph("50 bar."));
    assertThat(manual.root().children()).extracting(NodeContent::text).containsExactly("250 bar.");
    assertThat(manual.root().children().getFirst().marks()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"720", "36pt", "0.5in", "1.27cm"})
  void indentInAnyUnitKeepsContentInItsStep(String indent) throws IOException {
    String properties = "<w:ind w:start='" + indent + "'/>";
    ImportedManual manual =
        word.addNumbering("decimal %1.")
            .importBody(
                formatParagraph(
                    "Fit.", WordFixture.formatNumbering(1, 0) + "<w:ind w:left='720'/>"),
                formatParagraph("25 Nm", properties));
    assertThat(manual.root().children()).extracting(NodeContent::type).containsExactly("procedure");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <w:text/>                                                                 | 60   | 60
          <w:dropDownList><w:listItem w:value="b" w:displayText="60"/></w:dropDownList> | b | 60
          <w:date w:fullDate="2026-03-01T00:00:00Z"/>                               | 2026-03-01 | 45
          <w:date w:fullDate="2026-03-01T00:00:00Z"/>                               | 2027-01-05 | 2027-01-05
          """)
  void boundControlShowsItsBoundValue(String type, String value, String expected)
      throws IOException {
    word.addCustomXml(
        "{AB}",
        "<p:pump xmlns:p='urn:p'><p:value>1</p:value><p:value>" + value + "</p:value></p:pump>");
    ImportedManual manual =
        word.importBody(
            formatParagraph(
                formatRun("Set ")
                    + "<w:sdt><w:sdtPr><w:dataBinding w:xpath='/n:pump[1]/n:value[2]' w:storeItemID='{ab}'/>"
                    + (type + "</w:sdtPr><w:sdtContent>" + formatRun("4") + formatRun("5"))
                    + "</w:sdtContent></w:sdt>"));
    assertThat(printManual(manual)).endsWith("Set " + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [P=]<m:rad><m:radPr><m:ctrlPr><w:del/></m:ctrlPr></m:radPr><m:e><w:del>[3]</w:del></m:e></m:rad>[UI] | P=UI
          <m:f><m:fPr><m:ctrlPr><w:rPr><w:del/></w:rPr></m:ctrlPr></m:fPr><m:num>[1]</m:num><m:den>[2]</m:den></m:f> | 1 2
          <m:sSup><m:e><m:sSup><m:e>[10]</m:e><m:sup>[2]</m:sup></m:sSup></m:e><m:sup>[3]</m:sup></m:sSup> | (10^(2))^(3)
          [a=1]<m:r><w:br/></m:r>[2b=4] | a=1 2b=4
          <m:eqArr><m:e>[a&amp;=1#(7)]</m:e></m:eqArr> | a=1 (7)
          <m:borderBox><m:borderBoxPr><m:strikeH/></m:borderBoxPr><m:e>[45]</m:e></m:borderBox>[50] | [deleted: 45] 50
          """)
  void equationFusesNoNumbers(String equation, String expected) throws IOException {
    word.writeFile(
        formatParagraph(
            "<m:oMath>"
                + equation.replace("[", "<m:r><m:t>").replace("]", "</m:t></m:r>")
                + "</m:oMath>"));
    assertThat(printManual(word.importFile(TrackedChanges.ACCEPT))).endsWith(" " + expected);
  }

  @Test
  void symbolFieldIsVisibleOrReportedForEachAnsiCode() throws IOException {
    List<String> paragraphs = new ArrayList<>();
    for (int code = 1; code < 256; code++) {
      paragraphs.add(
          formatParagraph(
              formatRun("5")
                  + formatField("SYMBOL " + code + " \\f \"Arial\"", "")
                      .replace("<w:r><w:fldChar w:fldCharType='separate'/></w:r>", "")
                  + formatRun("10")));
    }

    ImportedManual manual = word.importBody(paragraphs.toArray(String[]::new));

    List<String> texts = manual.root().children().stream().map(NodeContent::text).toList();
    assertThat(texts).hasSize(255).allMatch(text -> text.matches("5\\P{Cc}+10"));
    assertThat(texts.get(150 - 1)).isEqualTo("5–10");
    assertThat(texts.get(137 - 1)).isEqualTo("5‰10");
    assertThat(texts.get(129 - 1)).contains("not imported");
  }

  @Test
  void bulletWithAMeaningStaysInAnEmptyParagraph() throws IOException {
    ImportedManual manual =
        word.addNumbering("bullet ✗")
            .importBody(formatTable(formatCell("", "VG 220") + formatCell("", formatItem(0, ""))));

    assertThat(printManual(manual)).contains("✗");
  }

  @ParameterizedTest
  @CsvSource({"del,ACCEPT,true", "del,ACCEPT,false", "ins,REJECT,true", "ins,REJECT,false"})
  void referenceToARemovedStepNamesNoOtherStep(
      String kind, TrackedChanges decision, boolean isBookmarkInside) throws IOException {
    String bookmark = formatBookmark("_Ref1");
    word.addNumbering("decimal %1.")
        .writeFile(
            formatItem(0, "Stop the pump."),
            isBookmarkInside ? "" : bookmark,
            formatParagraph(
                (isBookmarkInside ? bookmark : "")
                    + "<w:%1$s>%2$s</w:%1$s>".formatted(kind, formatRun("Open the bypass.")),
                WordFixture.formatNumbering(1, 0) + "<w:rPr><w:%s/></w:rPr>".formatted(kind)),
            formatItem(0, "Open the drain."),
            formatItem(0, formatRun("Repeat step ") + formatField("REF _Ref1 \\r \\h", "2")));

    assertThat(word.importFile(decision).warnings())
        .anyMatch(warning -> warning.contains("has no target"));
  }

  @Test
  void bookmarkFromARemovedStepIntoTheNextOneNamesThatStep() throws IOException {
    word.addNumbering("decimal %1.")
        .writeFile(
            formatItem(0, "Stop the pump."),
            formatParagraph(
                "<w:bookmarkStart w:id='1' w:name='_Ref1'/><w:ins>%s</w:ins>"
                    .formatted(formatRun("Tag it.")),
                WordFixture.formatNumbering(1, 0) + "<w:rPr><w:ins/></w:rPr>"),
            formatItem(0, formatRun("Drain the line.") + "<w:bookmarkEnd w:id='1'/>"),
            formatItem(0, formatRun("Repeat step ") + formatField("REF _Ref1 \\r \\h", "3")));

    assertThat(printManual(word.importFile(TrackedChanges.REJECT)))
        .containsIgnoringCase("Repeat step 2");
  }

  @ParameterizedTest
  @CsvSource({"GDT", "AMGDT"})
  void toleranceFontKeepsItsDigitsAndReportsItsSymbols(String font) throws IOException {
    ImportedManual manual =
        word.importBody(
            formatParagraph(
                formatRun("n25.4 A", "<w:rFonts w:ascii='%1$s' w:hAnsi='%1$s'/>".formatted(font))));

    assertThat(manual.root().children().getFirst().text()).isEqualTo("\uFFFD25.4 A");
    assertThat(manual.warnings()).anyMatch(warning -> warning.contains(font));
  }

  @Test
  void coveredCellIsNotCounted() throws IOException {
    String number = formatItem(0, "");
    ImportedManual manual =
        word.addNumbering("decimal %1.")
            .importBody(
                formatTable(
                    formatCell("<w:vMerge w:val='restart'/>", number) + formatCell("", "A"),
                    formatCell("<w:vMerge/>", number) + formatCell("", "B"),
                    formatCell("", number) + formatCell("", "C")));
    assertThat(printManual(manual)).endsWith("1. A B 2. C");
  }

  @Test
  void cellThatIsWideOnlyByItsWidthSpansItsColumns() throws IOException {
    String table =
        formatTable(
            formatCell("", "Bolt") + formatCell("", "Dry") + formatCell("", "Oiled"),
            formatCell("<w:tcW w:w='2000' w:type='dxa'/>", "M8")
                + formatCell("<w:tcW w:w='50pt' w:type='dxa'/>", "20"));
    ImportedManual manual =
        word.importBody(
            table.replace(
                "<w:tbl>",
                "<w:tbl><w:tblGrid>" + "<w:gridCol w:w='1000'/>".repeat(3) + "</w:tblGrid>"));
    assertThat(WordFixture.exportManual(manual, ExportFormat.HTML))
        .containsPattern("colspan=\"2\"[^>]*>(<[^>]*>)*M8");
  }

  @ParameterizedTest
  @CsvSource({
    "\uF0FB, Wingdings, • ✗ Flush",
    "\uF052, Wingdings 2, • ☑ Flush",
    "+, Arial, • + Flush",
    "\uF0B7, Symbol, • Flush",
    "\uF0A7, Wingdings, • Flush",
    "o, Courier New, • Flush"
  })
  void bulletWithAMeaningIsKept(String bullet, String font, String expected) throws IOException {
    word.addPart(
        "numbering",
        """
        <w:abstractNum w:abstractNumId='0'><w:lvl w:ilvl='0'><w:numFmt w:val='bullet'/><w:lvlText w:val='%s'/>
        <w:rPr><w:rFonts w:ascii='%s'/></w:rPr></w:lvl></w:abstractNum><w:num w:numId='1'><w:abstractNumId w:val='0'/></w:num>
        """
            .formatted(bullet, font));
    assertThat(printManual(word.importBody(formatItem(0, "Flush")))).endsWith(expected);
  }

  @Test
  void citationNamesNoStep() throws IOException {
    ImportedManual manual =
        word.addNumbering("decimal [%1]")
            .importBody(
                formatItem(0, "Welding"),
                formatItem(0, formatBookmark("Tests") + formatRun("Pressure tests")),
                formatParagraph(formatRun("Test as in ") + formatField("REF Tests \\r", "[2]")));
    assertThat(printManual(manual)).endsWith("2. Pressure tests Test as in [2]");
  }

  @Test
  void referenceThatSaysStepKeepsItsProcedure() throws IOException {
    ImportedManual manual =
        word.addNumbering("decimal Step %1")
            .importBody(
                formatItem(0, formatBookmark("Drain") + formatRun("Drain.")),
                formatParagraph(formatRun("Redo ") + formatField("REF Drain \\r", "Step 1")));
    assertThat(printManual(manual)).endsWith("Redo Step 1");
  }

  @Test
  void countedFootnoteTakesNoFixedNumber() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("notes.xml"),
            "<article><para>A<footnote><para>Oiled.</para></footnote></para><para>B<footnote label='1'><para>Dry.</para></footnote></para></article>");
    assertThat(printManual(Formats.importFile(file))).contains("[2] Oiled.", "[1] Dry.");
  }

  @Test
  void notesKeepTheNumbersOfWord() throws IOException {
    StringBuilder footnotes = new StringBuilder();
    for (int id = 1; id <= 3; id++) {
      footnotes.append(
          "<w:footnote w:id='%d'>%s</w:footnote>".formatted(id, formatParagraph("F" + id)));
    }
    ImportedManual manual =
        word.addPart("footnotes", footnotes.toString())
            .addPart("endnotes", "<w:endnote w:id='1'>" + formatParagraph("E1") + "</w:endnote>")
            .importBody(
                formatStyled("Heading1", "Pump"),
                formatParagraph(
                    formatRun("A")
                        + formatBookmark("Dry")
                        + "<w:r><w:footnoteReference w:id='1'/></w:r>"),
                formatStyled("Heading1", "Gearbox"),
                formatParagraph(
                    formatRun("50")
                        + "<w:r><w:footnoteReference w:customMarkFollows='1' w:id='2'/><w:t>†</w:t></w:r>"),
                formatParagraph(formatRun("C") + "<w:r><w:endnoteReference w:id='1'/></w:r>"),
                formatParagraph(formatRun("D") + "<w:r><w:footnoteReference w:id='3'/></w:r>"),
                formatParagraph(formatRun("E") + formatField("NOTEREF Dry", "1")));
    assertThat(printManual(manual))
        .endsWith("50^([†]) [†] F2 C^([i]) [i] E1 D^([2]) [2] F3 E^([1])");
  }

  @Test
  void referenceToAnotherSectionsCountedFootnoteNamesThatSection() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("notes.xml"),
            """
            <article><title>Manual</title>
            <section><title>Pump</title><para>A<footnote id="dry"><para>Dry.</para></footnote><footnoteref linkend="dry"/></para></section>
            <section><title>Gearbox</title><para>B<footnote><para>Oiled.</para></footnote></para><para>C<footnoteref linkend="dry"/></para></section>
            </article>
            """);
    assertThat(printManual(Formats.importFile(file)))
        .contains("A^([1])^([1]) ")
        .endsWith("C^([1] in Section 1, “Pump”)");
  }

  @ParameterizedTest
  @CsvSource({
    "<w:position w:val='3'/>, 3, is set on the line",
    "<w:position w:val='8'/>, n + 1, is set on the line",
    "<w:smallCaps/>, 5 mW, check its units",
    "<w:caps/>, 5 mW, check its units"
  })
  void formatThatMayChangeAValueIsReported(String properties, String text, String warning)
      throws IOException {
    assertThat(
            word.importBody(formatParagraph(formatRun("10") + formatRun(text, properties)))
                .warnings())
        .singleElement()
        .asString()
        .contains(text, warning);
  }
}
