package keel.formats;

import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatRun;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.WordFixture.printManual;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keel.core.document.Document;
import keel.formats.importer.ImportedManual;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Word content whose meaning is in its position or formatting. */
class WordLayoutTest {
  private static final String TAB = "<w:r><w:tab/></w:r>";

  @TempDir Path directory;

  @Test
  void valueThatLeadingTabsPutInAColumnIsReported() throws IOException {
    ImportedManual manual =
        new WordFixture(directory)
            .importBody(
                formatParagraph(formatRun("M20") + TAB + formatRun("200") + TAB + formatRun("250")),
                formatParagraph(TAB + TAB + formatRun("300")));

    assertThat(manual.warnings()).anyMatch(warning -> warning.contains("300"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ZapfDingbats", "Marlett", "GDT"})
  void letterInASymbolFontIsReported(String font) throws IOException {
    ImportedManual manual =
        new WordFixture(directory)
            .importBody(formatParagraph(formatRun("j", "<w:rFonts w:ascii='" + font + "'/>")));

    assertThat(manual.warnings()).anyMatch(warning -> warning.contains(font));
  }

  @Test
  void struckFootnoteReferenceDiffersFromAValidOne() throws IOException {
    assertThat(printFootnote("<w:strike/>")).containsIgnoringCase("deleted");
    assertThat(printFootnote("")).doesNotContainIgnoringCase("deleted");
  }

  @Test
  @ExpectedToFail(symptom = "Expected size: 4 but was: 5")
  void rowThatMergedCellsCoverAddsNoCellToTheXmlExport() throws IOException {
    String start = "<w:vMerge w:val='restart'/>";
    ImportedManual manual =
        new WordFixture(directory)
            .importBody(
                formatTable(
                    formatCell(start, "M8") + formatCell(start, "25"),
                    formatCell("<w:vMerge/>", "").repeat(2),
                    formatCell("", "M10") + formatCell("", "49")));
    Document copy =
        XmlFixture.importDocument(
            Files.writeString(
                directory.resolve("copy.xml"), WordFixture.exportManual(manual, ExportFormat.XML)));

    assertThat(SourceFixture.listIds(copy, "entry")).hasSize(4);
  }

  private String printFootnote(String runProperties) throws IOException {
    return printManual(
        new WordFixture(directory)
            .addPart(
                "footnotes", "<w:footnote w:id='2'>" + formatParagraph("Oiled.") + "</w:footnote>")
            .importBody(
                formatParagraph(
                    formatRun("Use 50 Nm.")
                        + "<w:r><w:rPr>%s</w:rPr><w:footnoteReference w:id='2'/></w:r>"
                            .formatted(runProperties))));
  }
}
