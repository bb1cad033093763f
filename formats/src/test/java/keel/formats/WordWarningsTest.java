package keel.formats;

import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatNumbering;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatStyled;
import static keel.formats.WordFixture.formatTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.core.document.Document;
import keel.formats.importer.ImportedManual;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a Word style, box or table makes a warning, and what a later section repeats of it. */
class WordWarningsTest {
  private static final String BORDER =
      "<w:pBdr><w:top w:val='single'/><w:left w:val='single'/><w:bottom w:val='single'/><w:right w:val='single'/></w:pBdr>";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Danger, Merk: 440 V., danger",
    "Danger, Achtung! 440 V., danger",
    "Warning, Note: hot., warning",
    "Warning, CAUTION: hot., caution"
  })
  void signalWordDoesNotDemoteAStyle(String style, String text, String type) throws IOException {
    assertThat(listTypes(formatStyled(style, text))).containsExactly(type);
  }

  @ParameterizedTest
  @CsvSource({"DANGER HIGH VOLTAGE, danger", "HOT STEAM, sidebar"})
  void noteWithinABoxDoesNotDemoteIt(String heading, String type) throws IOException {
    assertThat(listTypes(formatParagraph(heading, BORDER), formatParagraph("Note: ask.", BORDER)))
        .containsExactly(type);
  }

  @ParameterizedTest
  @CsvSource({"Warning lamp, sidebar", "DANGER 440 V, danger"})
  void labelOfAPictureIsNoWarning(String text, String type) throws IOException {
    assertThat(
            listTypes(
                formatParagraph(
                    "<w:r><w:pict><v:shape><v:textbox><w:txbxContent>"
                        + formatParagraph(text)
                        + "</w:txbxContent></v:textbox></v:shape></w:pict></w:r>")))
        .containsExactly(type);
  }

  @Test
  void stepsThatContinueOutsideABoxAreNoPartOfIt() throws IOException {
    assertThat(
            listTypes(
                formatParagraph("WARNING: hot.", BORDER),
                formatParagraph("Open.", BORDER + formatNumbering(1, 0)),
                formatItem(0, "Drain.")))
        .containsExactly("warning", "procedure");
  }

  @ParameterizedTest
  @CsvSource({
    "WARNING|ADVARSEL, 180 °C|180 °C, true",
    "WARNING|Hot steam, 180 °C|Gloves, true",
    "Danger|180 °C|Wear gloves, , true",
    "Warning|Danger, 180 °C|200 °C, false"
  })
  void tableIsRepeatedIfItLaysOutAWarning(String first, String second, boolean isWarning)
      throws IOException {
    String table =
        second == null
            ? formatTable(formatCells(first))
            : formatTable(
                "<w:trPr><w:tblHeader/></w:trPr>" + formatCells(first), formatCells(second));
    ImportedManual manual =
        new WordFixture(directory)
            .importBody(table, formatStyled("Heading1", "Test"), formatParagraph("Raise."));

    assertThat(exportSection(XmlFixture.createDocument(manual.root())).contains("180 °C"))
        .isEqualTo(isWarning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "<informaltable><tgroup cols='2'><thead><row><entry>Pump</entry><entry>Limit</entry></row></thead><tbody><row><entry>P-1</entry><entry>%s</entry></row></tbody></tgroup></informaltable>",
        "<variablelist><varlistentry><term>P-1</term><listitem>%s</listitem></varlistentry></variablelist>"
      })
  void repeatedWarningNamesItsRowOrTerm(String template) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("pumps.xml"),
            "<chapter><title>Pumps</title>"
                + template.formatted("<warning><para>At most 16 bar.</para></warning>")
                + "<section><title>Test</title><para>Raise.</para></section></chapter>");

    assertThat(exportSection(XmlFixture.importDocument(file))).contains("16 bar", "“P-1”");
  }

  private static String exportSection(Document document) throws IOException {
    return XmlFixture.exportSubtree(
        document, ExportFormat.HTML, XmlFixture.findNode(document, "Test").id());
  }

  private static String formatCells(String texts) {
    return Stream.of(texts.split("\\|"))
        .map(text -> formatCell("", text))
        .collect(Collectors.joining());
  }

  private List<String> listTypes(String... body) throws IOException {
    return new WordFixture(directory)
        .addNumbering("decimal %1.").importBody(body).root().children().stream()
            .map(NodeContent::type)
            .toList();
  }
}
