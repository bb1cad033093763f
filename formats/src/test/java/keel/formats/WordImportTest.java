package keel.formats;

import static keel.formats.WordFixture.exportManual;
import static keel.formats.WordFixture.formatBookmark;
import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatField;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatNumbering;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatRun;
import static keel.formats.WordFixture.formatStyled;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.WordFixture.printHtml;
import static keel.formats.WordFixture.printManual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PendingChangesException;
import keel.formats.importer.TrackedChanges;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the Word import keeps of a document, and what it reports. */
class WordImportTest {
  @TempDir Path directory;
  private WordFixture word;

  @BeforeEach
  void createFixture() {
    word = new WordFixture(directory);
  }

  @Test
  void headingsNestByTheirInheritedLevel() throws IOException {
    word.addPart(
        "styles",
        """
        <w:style w:styleId='berschrift1'><w:name w:val='heading 1'/></w:style>
        <w:style w:styleId='Task'><w:name w:val='Task'/><w:basedOn w:val='berschrift1'/></w:style>
        """);
    ImportedManual manual =
        word.importBody(
            formatStyled("Title", "Bilge pump"),
            formatStyled("berschrift1", "Removal"),
            formatParagraph("Seals", "<w:outlineLvl w:val='2'/>"),
            formatParagraph("Inspect."),
            formatStyled("Task", "Fitting"));
    assertThat(manual.root().label()).isEqualTo("Bilge pump");
    assertThat(printManual(manual)).endsWith("1 Removal 1.1 Seals Inspect. 2 Fitting");
    assertThat(manual.warnings()).isEmpty();
  }

  @Test
  void interruptedStepsStayOneProcedure() throws IOException {
    word.addNumbering("decimal %1.", "lowerLetter (%2)");
    ImportedManual manual =
        word.importBody(
            formatItem(0, "Isolate."),
            formatItem(1, "Valve A."),
            formatParagraph("It is red."),
            formatItem(1, "Valve B."),
            formatParagraph("WARNING: hot liquid."),
            formatItem(0, "Open."),
            formatItem(0, "Clean."),
            formatParagraph("Done."));
    assertThat(manual.root().children())
        .extracting(NodeContent::type)
        .containsExactly("procedure", "para");
    Document document = XmlFixture.createDocument(manual.root());
    NodeView clean = document.getNode(XmlFixture.findNode(document, "Clean.").parent());
    XmlFixture.applyEdit(
        document,
        new Operation.Move(
            XmlFixture.findNode(document, "Open.").parent(),
            clean.parent(),
            new Position.After(clean.id())));
    assertThat(printHtml(XmlFixture.exportText(document, ExportFormat.HTML)))
        .endsWith(
            "1. Isolate. a. Valve A. It is red. b. Valve B. Warning WARNING: hot liquid. 2. Clean. 3. Open. Done.");
  }

  @ParameterizedTest
  @CsvSource({
    "decimal %1., decimal %1.%2, 1. A 1.1. B 1.2. C 2. D",
    "upperRoman %1), upperLetter %2., I. A A. B B. C II. D",
    "decimal Step %1:, bullet -, 1. A • B • C 2. D",
    "decimal REQ-%1, none NOTE:, REQ-1 A Note NOTE: B Note NOTE: C REQ-2 D"
  })
  void itemsShowTheNumbersOfWord(String first, String second, String expected) throws IOException {
    word.addNumbering(first, second);
    ImportedManual manual =
        word.importBody(
            formatItem(0, "A"), formatItem(1, "B"), formatItem(1, "C"), formatItem(0, "D"));
    assertThat(printManual(manual)).endsWith(expected);
  }

  @Test
  void numbersContinueThroughCellsAndHeadingsUntilARestart() throws IOException {
    word.addNumbering("decimal %1.");
    ImportedManual manual =
        word.importBody(
            formatTable(
                formatCell("", formatItem(0, "")) + formatCell("", "A"),
                formatCell("", formatItem(0, "")) + formatCell("", "B")),
            formatStyled("Heading1", "Later"),
            formatItem(0, "C"),
            formatParagraph("D", formatNumbering(2, 0)),
            formatParagraph("E", formatNumbering(2, 0)));
    assertThat(printManual(manual)).endsWith("1. A 2. B 1 Later 3. C 7. D 8. E");
    assertThat(manual.warnings()).isEmpty();
  }

  @Test
  void paragraphsThatAreNumberedUnderHeadingsKeepTheirNumbersAsText() throws IOException {
    word.addNumbering("decimal %1", "decimal %1.%2");
    ImportedManual manual =
        word.importBody(
            formatParagraph("Scope", "<w:outlineLvl w:val='0'/>" + formatNumbering(2, 0)),
            formatItem(1, "Drain."));
    assertThat(printManual(manual)).endsWith("1 Scope 7.1 Drain.");
    assertThat(String.join("\n", manual.warnings())).contains("become fixed text", "“7” becomes 1");
  }

  @ParameterizedTest
  @CsvSource({
    "YardWarningText, Hot., warning",
    "Caution, Hot., caution",
    "Warning, DANGER: hot., danger",
    "Normal, Note – hot., note",
    "Normal, WARNING The pipe is hot., warning",
    "FootnoteText, Hot., para",
    "Normal, Note, para",
    "Normal, Note the reading., para",
    "Normal, Warning lamps are red., para"
  })
  void styleOrSignalWordMakesAWarning(String styleId, String text, String type) throws IOException {
    assertThat(word.importBody(formatStyled(styleId, text)).root().children())
        .extracting(NodeContent::type)
        .containsExactly(type);
  }

  @Test
  void tableThatLaysOutAWarningBecomesOne() throws IOException {
    String heading = formatCell("", "Warning");
    String text = formatCell("", "Steam.");
    assertThat(
            word.importBody(
                    formatTable(heading + text),
                    formatTable(heading, text),
                    formatTable(heading + formatCell("", "Cause"), text + text))
                .root()
                .children())
        .extracting(NodeContent::type)
        .containsExactly("warning", "warning", "informaltable");
  }

  @Test
  void referenceToARangeOfStepsDoesNotRepeatTheWord() throws IOException {
    word.addNumbering("decimal %1.");
    ImportedManual manual =
        word.importBody(
            formatItem(0, formatBookmark("First") + formatRun("Drain.")),
            formatItem(0, formatBookmark("Last") + formatRun("Fill.")),
            formatParagraph(
                formatRun("Repeat steps ")
                    + formatField("REF First \\r", "1")
                    + formatRun(" to ")
                    + formatField("REF Last \\r", "2")));
    assertThat(printManual(manual)).endsWith("Repeat Step 1 to Step 2");
  }

  @Test
  void textBoxIsReadOnceAndItsWarningPrecedesItsStep() throws IOException {
    word.addNumbering("decimal %1.");
    String box =
        "<w:txbxContent>"
            + formatParagraph("DANGER")
            + formatParagraph("440 V.")
            + formatParagraph("Lock out.")
            + "</w:txbxContent>";
    String drawing =
        """
        <w:r><mc:AlternateContent><mc:Choice Requires='wps'><w:drawing>%s</w:drawing></mc:Choice>
        <mc:Fallback><w:pict><v:rect><v:textbox>%s</v:textbox></v:rect></w:pict></mc:Fallback></mc:AlternateContent></w:r>
        """
            .formatted(box, box);
    ImportedManual manual =
        word.importBody(formatItem(0, "Stop."), formatItem(0, formatRun("Open.") + drawing));
    assertThat(printManual(manual)).endsWith("1. Stop. Danger DANGER 440 V. Lock out. 2. Open.");
    assertThat(exportManual(manual, ExportFormat.XML)).contains("<warning remap=\"danger\">");
    assertThat(manual.warnings()).isEmpty();
  }

  @Test
  void mergedCellsKeepTheirRowsAndColumns() throws Exception {
    ImportedManual manual =
        word.importBody(
            formatTable(
                "<w:trPr><w:tblHeader/></w:trPr>"
                    + formatCell("", "Bolt")
                    + formatCell("", "Dry")
                    + formatCell("", "Oiled"),
                formatCell("", "M12")
                    + formatCell("<w:vMerge w:val='restart'/>", "85")
                    + formatCell("", "64"),
                formatCell("", "Fine") + formatCell("<w:vMerge/>", "") + formatCell("", "70"),
                formatCell("", "M16") + formatCell("<w:gridSpan w:val='2'/>", "210"),
                "<w:trPr><w:gridBefore w:val='1'/></w:trPr>"
                    + formatCell("<w:hMerge w:val='restart'/>", "400")
                    + formatCell("<w:hMerge/>", "")));
    String cells =
        exportManual(manual, ExportFormat.HTML)
            .replaceAll("(?s).*<table|</table.*", "")
            .replaceAll("<t[dh][^>]*(colspan|rowspan)=\"(\\d)\"[^>]*>", "|$1 $2:")
            .replaceAll("<t[dh]( [^>]*)?>", "|")
            .replace("</tr>", ";")
            .replaceAll("<[^>]*>|\n", "");
    assertThat(cells)
        .endsWith(
            "|Bolt|Dry|Oiled;|M12|rowspan 2:85|64;|Fine|70;|M16|colspan 2:210;||colspan 2:400;");
    XmlFixture.assertValidDocBook(
        5,
        List.of(
            Files.writeString(directory.resolve("a.xml"), exportManual(manual, ExportFormat.XML))));
  }

  @Test
  void scriptsSymbolsAndStruckTextKeepTheirMeaning() throws IOException {
    ImportedManual manual =
        word.importBody(
            formatParagraph(
                formatRun("10")
                    + formatRun("-", "<w:vertAlign w:val='superscript'/>")
                    + formatRun("3", "<w:position w:val='6'/>")
                    + formatRun(" 5 ")
                    + formatRun("m", "<w:rFonts w:ascii='Symbol'/>")
                    + formatRun("m ")
                    + "<w:r><w:sym w:font='Symbol' w:char='F0B1'/><w:t>2</w:t><w:tab/><w:noBreakHyphen/><w:t>4</w:t><w:br/></w:r>"
                    + formatRun("45", "<w:strike/>")
                    + formatRun("50", "<w:strike w:val='0'/>")),
            formatParagraph(
                """
                <m:oMath><m:f><m:num><m:r><m:t>a+b</m:t></m:r></m:num><m:den><m:sSup><m:e><m:r><m:t>d</m:t></m:r></m:e>
                <m:sup><m:r><m:t>2</m:t></m:r></m:sup></m:sSup></m:den></m:f></m:oMath>
                """));
    assertThat(printManual(manual))
        .endsWith("10^(-3) 5 µm ±2 \u20114 [deleted: 45] 50 ((a+b)/(d^(2)))");
  }

  @Test
  void raisedLineIsNoExponent() throws IOException {
    String raised = "<w:position w:val='6'/>";
    assertThat(
            printManual(
                word.importBody(
                    formatParagraph(formatRun("Tighten to 1", raised) + formatRun("20", raised)))))
        .endsWith("Tighten to 120");
  }

  @Test
  void unknownNumberFormatIsReported() throws IOException {
    word.addNumbering("russianLower %1)");
    assertThat(word.importBody(formatItem(0, "Drain.")).warnings())
        .singleElement()
        .asString()
        .contains("russianLower become 1, 2, 3");
  }

  @Test
  void referencesFollowTheirTargets() throws IOException {
    word.addNumbering("decimal %1.")
        .addPart(
            "footnotes",
            "<w:footnote w:id='2'>" + formatParagraph("Dry threads.") + "</w:footnote>");
    ImportedManual manual =
        word.importBody(
            formatItem(
                0,
                formatRun("Drain.")
                    + formatBookmark("Note")
                    + "<w:r><w:footnoteReference w:id='2'/></w:r>"),
            formatItem(0, formatBookmark("Step") + formatRun("Open.")),
            formatStyled(
                "Caption",
                formatBookmark("Table")
                    + formatRun("Table ")
                    + formatField("SEQ Table", "4")
                    + formatRun(": Torques")),
            formatTable(formatCell("", formatBookmark("Value") + formatRun("85 Nm"))),
            formatParagraph(
                formatRun("Repeat step ")
                    + formatField("REF Step \\r \\h", "9")
                    + formatRun(" with ")
                    + formatField("REF Value", "85 Nm")
                    + formatField("NOTEREF Note", "1")
                    + formatRun(" of ")
                    + formatField("REF Table \\h", "Table 4")
                    + formatRun(", not ")
                    + formatField("REF Gone \\r", "3")));
    assertThat(printManual(manual))
        .contains("Drain.^([1]) [1] Dry threads.", "Table 4 Torques")
        .contains("Repeat Step 2 with 85 Nm^([1]) of Table 4, “Torques”, not 3");
    assertThat(manual.warnings())
        .satisfiesExactly(
            warning -> assertThat(warning).contains("“9” now has the number 2"),
            warning -> assertThat(warning).contains("“3” has no target"));
  }

  @Test
  void captionBetweenTwoTablesStaysAParagraph() throws IOException {
    String table = formatTable(formatCell("", "85"));
    assertThat(
            word.importBody(table, formatStyled("Caption", "Table 1 Dry"), table).root().children())
        .extracting(NodeContent::type)
        .containsExactly("informaltable", "para", "informaltable");
  }

  @Test
  @ExpectedToFail(
      value = "A picture has no size of its own in the manual, and is printed by its pixels.",
      symptom = "mediaobject.* to contain pattern: .*width")
  void iconKeepsItsSize() throws IOException {
    word.addFile("svg", "image", "a.bin", "<svg/>");
    ImportedManual manual =
        word.importBody(
            formatParagraph(
                "<w:r><w:drawing><a:extent cx='360000' cy='360000'/><a:blip r:embed='svg'/></w:drawing></w:r>"));

    assertThat(manual.root().toString()).containsPattern("(?i)width");
  }

  @Test
  void picturesAreStoredAndOmissionsAreReported() throws IOException {
    word.addFile("svg", "image", "a.bin", "<svg/>")
        .addFile("emf", "image", "b.bin", "metafile")
        .addPart("header", formatParagraph("Hull 12 only"))
        .addPart(
            "comments", "<w:comment w:id='0'>" + formatParagraph("Is it 60?") + "</w:comment>");
    ImportedManual manual =
        word.importBody(
            formatParagraph(formatField("TOC \\o", "Seals 3")),
            formatStyled("Heading1", "Seals"),
            formatParagraph("<w:r><w:drawing><a:blip r:embed='svg'/></w:drawing></w:r>"),
            formatStyled("Caption", "Figure 2 – Gland"),
            formatParagraph(
                "<w:r><w:pict><v:shape><v:imagedata r:id='emf'/></v:shape></w:pict></w:r>"),
            formatParagraph("<w:r><w:drawing><a:graphicData uri='x/chart'/></w:drawing></w:r>"),
            formatParagraph(
                formatRun("55 Nm", "<w:vanish/>") + "<w:r><w:commentReference w:id='0'/></w:r>"));
    assertThat(manual.pictures().listHashes()).hasSize(1);
    assertThat(printManual(manual))
        .contains("[Image: b.bin]", "[not imported: a chart]")
        .doesNotContain("Seals 3", "55 Nm");
    assertThat(String.join("\n", manual.warnings()))
        .contains(
            "the page header “Hull 12 only” is left out",
            "table of contents",
            "under “Seals”, the picture “b.bin” is left out",
            "a chart is left out",
            "the hidden text “55 Nm”",
            "the comment “Is it 60?”");
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPT, Test at 16 bar. Close it. 1. New step. 2. Last step. 10^(3) Kept Added",
    "REJECT, Test at 6 bar. Close it. 1. Last step. 103 Kept Removed"
  })
  void trackedChangesNeedADecision(TrackedChanges decision, String expected) throws IOException {
    word.addNumbering("decimal %1.");
    Path file =
        word.writeFile(
            formatParagraph(
                formatRun("Test at ")
                    + "<w:del w:author='Ada'><w:r><w:delText>6</w:delText></w:r></w:del><w:ins>"
                    + formatRun("16")
                    + "</w:ins>"
                    + formatRun(" bar.")),
            formatParagraph("Close it."),
            formatParagraph(
                "<w:ins>" + formatRun("New step.") + "</w:ins>",
                formatNumbering(1, 0) + "<w:rPr><w:ins/></w:rPr>"),
            formatItem(0, "Last step."),
            formatParagraph(
                formatRun("10")
                    + formatRun(
                        "3",
                        "<w:vertAlign w:val='superscript'/><w:rPrChange><w:rPr/></w:rPrChange>")),
            formatTable(
                formatCell("", "Kept"),
                "<w:trPr><w:ins/></w:trPr>" + formatCell("", "Added"),
                "<w:trPr><w:del/></w:trPr>" + formatCell("", "Removed")));
    assertThatThrownBy(() -> Formats.importFile(file))
        .isInstanceOf(PendingChangesException.class)
        .hasMessageContaining("7 tracked changes (Ada deleted “6”; inserted “16”");
    ImportedManual manual = word.importFile(decision);
    assertThat(printManual(manual)).endsWith(expected);
    assertThat(manual.warnings()).singleElement().asString().contains("7 tracked changes");
  }

  @Test
  void damagedFileIsRefused() throws IOException {
    byte[] bytes = Files.readAllBytes(word.writeFile(formatParagraph("50 Nm")));
    assertRefused(
        Arrays.copyOf(bytes, bytes.length - 30), "damaged (its ZIP archive is incomplete");
    assertRefused(new byte[0], "damaged (it is no ZIP archive");
    assertRefused(
        new byte[] {(byte) 0xD0, (byte) 0xCF, 0x11, (byte) 0xE0},
        "encrypted or in the old .doc format");
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("50 Nm")] = '6';
    assertRefused(bytes, "word/document.xml does not match its checksum");
    assertRefused(Files.readAllBytes(word.writeFile("<w:p>")), "damaged (document.xml: ");
    assertRefused(
        Files.readAllBytes(
            word.writeFile(
                formatParagraph("<w:r><w:fldChar w:fldCharType='begin'/></w:r>"),
                formatParagraph("50 Nm"))),
        "has no end");
  }

  @Test
  void oversizedFileIsRefusedBeforeItIsExpanded() throws IOException {
    byte[] bytes = Files.readAllBytes(word.writeFile(formatParagraph("50 Nm")));
    int sizeOffset = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("PK\1\2") + 24;
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(sizeOffset, Integer.MAX_VALUE);
    assertRefused(bytes, "the document expands to 2147");
  }

  private void assertRefused(byte[] content, String message) throws IOException {
    Files.write(word.file, content);
    assertThatThrownBy(() -> Formats.importFile(word.file))
        .isInstanceOf(ImportException.class)
        .hasMessageStartingWith(word.file.toString())
        .hasMessageContaining(message);
  }
}
