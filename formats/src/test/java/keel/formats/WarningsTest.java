package keel.formats;

import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.createParent;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportedManual;
import keel.formats.xml.SignalWords;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WarningsTest {
  private static final String BORDER =
      Stream.of("top", "left", "bottom", "right")
          .map(edge -> "<w:" + edge + " w:val='single' w:color='FF0000'/>")
          .collect(Collectors.joining("", "<w:pBdr>", "</w:pBdr>"));
  private static final String SHADING = "<w:shd w:val='clear' w:fill='FFCC00'/>";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "DANGER 440 V, danger",
    "WARNING DO NOT OPEN, warning",
    "Warning. The pipe is hot., warning",
    "Warning 2: hot, warning",
    "[Caution] Hot, caution",
    "Warning / Advarsel, warning",
    "Danger of fire, danger",
    "FORSIKTIG: varm, caution",
    "Gefahr – Strom, danger",
    "ВНИМАНИЕ! Горячо, caution",
    "DİKKAT: sıcak, caution",
    "警告：高温, warning",
    "Merk: grå, note",
    "NOTE the reading, ''",
    "Warning lamps are red., ''",
    "WARNING_LEVEL is 3, ''",
    "“Warning” is displayed., ''",
    "Fare la prova, ''"
  })
  void signalWordHasALevel(String text, String expectedLevel) {
    assertThat(SignalWords.findLevel(text)).isEqualTo(expectedLevel);
  }

  static List<String> listBoxes() {
    String first = "Gas.";
    String second = "Wear a mask.";
    return List.of(
        formatBox(BORDER, "WARNING", first, second),
        formatBox(SHADING, "ADVARSEL: tank", first, second),
        formatBox(BORDER, "WARNING DO NOT ENTER", first, "Note: it is heavy.", second),
        formatBox(SHADING, "DANGER") + formatBox(BORDER, first, second),
        formatParagraph("DANGER") + formatBox(BORDER, first, second),
        formatBox(BORDER, "Tank entry", first, "CAUTION: deep.", second),
        formatBox(BORDER, "Caution Before entry")
            + formatBox(BORDER + WordFixture.formatNumbering(1, 1), first, second),
        formatBox("", "WARNING", first, second) + formatTable(formatCell("", "Tools")),
        formatBox(BORDER, "HATARI", first, second),
        formatTable(formatCell("", "WARNING"), formatCell("", first), formatCell("", second)),
        formatTable(
            formatCell("", "GEFAHR") + formatCell("", "Tank"),
            formatCell("", first) + formatCell("", second)));
  }

  @ParameterizedTest
  @MethodSource("listBoxes")
  void procedureHasTheWholeWordBoxBeforeIt(String box) throws IOException {
    WordFixture word = new WordFixture(directory).addNumbering("decimal %1.", "bullet •");
    ImportedManual manual =
        word.importBody(box, formatParagraph("History."), formatItem(0, "Open."));

    assertThat(printProcedure(XmlFixture.createDocument(manual.root())))
        .containsSubsequence("Gas.", "Wear a mask.", "Open.")
        .doesNotContain("History");
    assertThat(manual.warnings())
        .hasSize(box.contains("HATARI") ? 1 : 0)
        .allMatch(warning -> warning.contains("“HATARI” has no known signal word"));
  }

  @Test
  void columnHeadingOrValueIsNoWarning() throws IOException {
    WordFixture word = new WordFixture(directory).addNumbering("decimal %1.");
    Document document =
        XmlFixture.createDocument(
            word.importBody(
                    formatTable(
                        formatCell("", "Sensor")
                            + formatCell("", "DANGER")
                            + formatCell("", "Level"),
                        formatCell("", "Oil") + formatCell("", "95") + formatCell("", "Warning")),
                    formatItem(0, "Open."))
                .root());

    assertThat(XmlFixture.listNodes(document))
        .noneMatch(node -> node.type().matches("warning|danger"));
    assertThat(printProcedure(document)).doesNotContain("Oil", "DANGER", "Warning");
  }

  @Test
  void dangerKeepsItsLevelInDocBook() throws IOException {
    ImportedManual manual =
        new WordFixture(directory).importBody(WordFixture.formatStyled("Danger", "690 V."));

    assertThat(SourceFixture.extractText(WordFixture.exportManual(manual, ExportFormat.XML)))
        .endsWith("Danger 690 V.");
  }

  @Test
  @ExpectedToFail(symptom = "Caution CAUTION: Hot")
  void signalWordOfAWordParagraphIsPrintedOnce() throws IOException {
    ImportedManual manual = new WordFixture(directory).importBody(formatParagraph("CAUTION: Hot."));

    assertThat(WordFixture.printManual(manual)).doesNotContainPattern("(?i)caution.*caution");
  }

  /** Adds a DocBook {@code chapter} to a DITA or S1000D manual, and imports its XML export. */
  private Document reimportChapter(boolean isDita, String chapter) throws Exception {
    Document document =
        isDita
            ? SourceFixture.importSources(
                directory,
                "map.ditamap",
                SourceFixture.formatMap("<topicref href='Pump.dita'/>"),
                "Pump.dita",
                SourceFixture.formatTopic("Pump", "<p>One.</p>"))
            : SourceFixture.importSources(
                directory,
                "module.xml",
                XmlFixture.formatModule(
                    "520", "001", "<description><para>One.</para></description>"));
    SourceFixture.addSources(document, directory, "book.xml", SourceFixture.formatBook(chapter));
    return XmlFixture.importDocument(
        Files.write(
            directory.resolve("copy.xml"), XmlFixture.exportBytes(document, ExportFormat.XML)));
  }

  @ParameterizedTest
  @CsvSource({
    "false, danger, Warning DANGER",
    "false, Gefahr, Warning DANGER",
    "false, warning, Warning",
    "false, caution, Caution",
    "false, notice, Caution NOTICE",
    "true, danger, Warning DANGER",
    "true, warning, Warning",
    "true, caution, Caution",
    "true, important, Note IMPORTANT"
  })
  void boxKeepsItsLevelInAnotherVocabulary(boolean isDita, String level, String expectedHeading)
      throws Exception {
    String chapter =
        """
        <chapter><title>Bilge</title><para>First.</para><sidebar role='%1$s'><para>Live.</para></sidebar>
        <blockquote role='%1$s'><para>Hot.</para></blockquote></chapter>"""
            .formatted(level);

    assertThat(SourceFixture.printText(reimportChapter(isDita, chapter)))
        .contains("First. %1$s Live. %1$s Hot.".formatted(expectedHeading));
  }

  @ParameterizedTest
  @CsvSource({"false, First. DANGER Live., DANGER Tighten.", "true, First. Live., Tighten."})
  void levelThatNoAttributeKeepsIsWrittenOnce(
      boolean isDita, String expectedParagraphs, String expectedStep) throws Exception {
    String chapter =
        """
        <chapter><title>Bilge</title><para>First.</para><para role='danger'>Live.</para>
        <para role='danger'>DANGER: Hot.</para><note role='danger'><para>Deep.</para></note>
        <procedure><step role='danger'><para>Tighten.</para></step></procedure></chapter>""";

    assertThat(SourceFixture.printText(reimportChapter(isDita, chapter)))
        .contains(expectedParagraphs + " DANGER: Hot. Note DANGER Deep.", expectedStep);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void docBookContentKeepsItsBoxAndStatedNumberInAnotherVocabulary(boolean isDita)
      throws Exception {
    Document copy =
        reimportChapter(
            isDita,
            """
            <chapter><title>Bilge</title><sidebar role='unclassified-box'><para>Never open.</para></sidebar>
            <para>See <xref linkend='dry'/></para><procedure><step><para>Tighten.</para></step></procedure>
            <table xml:id='dry' label='7'><title>Dry</title><tgroup cols='1'><tbody><row><entry>20</entry></row></tbody></tgroup></table></chapter>""");

    assertThat(SourceFixture.printText(copy))
        .containsPattern("See (Table \\S+), .* \\1 Dry \\[Table 7 in the manual]");
    assertThat(
            XmlFixture.exportSubtree(
                copy, ExportFormat.HTML, XmlFixture.findNode(copy, "Tighten.").id()))
        .contains("Never open.");
  }

  @Test
  void partOfAnIncompleteChapterSaysSo() throws IOException {
    Document office = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document laptop = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    NodeContent book =
        createParent(
            "book",
            "",
            createParent("chapter", "Boiler", createParent("warning", "Steam.")),
            createParent("section", "Drum", createParent("procedure", "Open.")));
    laptop.integrate(List.of(applyEdit(office, new Operation.Insert(null, Position.LAST, book))));
    Id chapter = XmlFixture.findNode(office, "Boiler").id();
    Id section = XmlFixture.findNode(office, "Drum").id();
    applyEdit(office, new Operation.Delete(chapter));
    office.integrate(
        List.of(applyEdit(laptop, new Operation.Move(section, chapter, Position.LAST))));

    for (Id root : List.of(section, SourceFixture.listIds(office, "procedure").getFirst())) {
      for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
        assertThat(XmlFixture.exportSubtree(office, format, root))
            .contains("[INCOMPLETE: this is a part of “Boiler”", "Open.");
      }
    }
  }

  private static String printProcedure(Document document) throws IOException {
    Id procedure =
        XmlFixture.listNodes(document).stream()
            .filter(node -> node.type().matches("procedure|orderedlist"))
            .findFirst()
            .orElseThrow()
            .id();
    return SourceFixture.extractText(
        XmlFixture.exportSubtree(document, ExportFormat.HTML, procedure));
  }

  private static String formatBox(String properties, String... texts) {
    return Stream.of(texts)
        .map(text -> formatParagraph(text, properties))
        .collect(Collectors.joining());
  }
}
