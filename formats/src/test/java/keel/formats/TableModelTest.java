package keel.formats;

import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.writeSources;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import keel.core.EmptyNodeStore;
import keel.core.MergeRules;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.view.CachingView;
import keel.formats.jsonl.ExportScope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value stays under its column in every table model. */
class TableModelTest {
  @TempDir Path directory;

  @Test
  void propertyCellsStandInTheColumnsOfTheirNames() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                "<properties><property><proptype>V1</proptype><propdesc>9</propdesc></property><property><propdesc>15</propdesc></property></properties>"));
    assertThat(findCellIndex(exportText(document, ExportFormat.HTML), "15")).isEqualTo(1);
  }

  @Test
  void reusedRowsKeepTheirSpans() throws IOException {
    String table = "<table><tgroup cols='2'>%s</tgroup></table>";
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a", table.formatted("<tbody conref='b.dita#b/rows'><row><entry/></row></tbody>")),
            "b.dita",
            formatTopic(
                "b",
                table.formatted(
                    "<tbody id='rows'><row><entry morerows='1'>M8</entry><entry>20</entry></row><row><entry>16</entry></row></tbody>")));
    assertThat(exportText(document, ExportFormat.HTML)).contains("rowspan=\"2\"");
  }

  @Test
  void cellsNamedColArePrinted() throws IOException {
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.xml",
                    "<manual><table><row><col>M8</col><col>25 Nm</col></row></table></manual>")))
        .endsWith("M8 25 Nm");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<table><tgroup cols='3'><tbody><row><entry>M8</entry><entry>70</entry><entry/></row></tbody></tgroup></table>",
        "<simpletable><strow><stentry>M8</stentry><stentry>70</stentry><stentry/></strow></simpletable>"
      })
  void valueInARetainedRowKeepsItsColumn(String table) throws IOException {
    Document document = createRetainedRow(table);
    assertThat(findCellIndex(exportText(document, ExportFormat.HTML), "85 Nm")).isEqualTo(2);
    assertThat(findCellIndex(exportText(document, ExportFormat.XML), "85 Nm")).isEqualTo(2);
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    Formats.exportDocument(document, ExportFormat.JSONL, ExportScope.ALL, all);
    Document copy = importSources(directory, "a.jsonl", all.toString(StandardCharsets.UTF_8));
    // As a new manual does, which moves these subtrees to its memory area.
    List<NodeView> nodes = XmlFixture.listNodes(copy);
    for (int index :
        Formats.importFile(Files.write(directory.resolve("a.jsonl"), all.toByteArray()))
            .deletedIndexes()) {
      applyEdit(copy, new Operation.Delete(nodes.get(index).id()));
    }
    assertThat(findCellIndex(exportText(copy, ExportFormat.HTML), "85 Nm")).isEqualTo(2);
    CachingView release = new CachingView(document);
    release.setRules(MergeRules.FORMAT_2);
    assertThat(
            printText(importSources(directory, "a.jsonl", exportText(release, ExportFormat.JSONL))))
        .contains("the column of this cell is unknown");
  }

  @Test
  void visibleManualInJsonLinesKeepsTheColumnsOfARetainedRow() throws IOException {
    Document document =
        createRetainedRow(
            "<simpletable><strow><stentry>M8</stentry><stentry/></strow></simpletable>");
    Document copy = importSources(directory, "a.jsonl", exportText(document, ExportFormat.JSONL));
    assertThat(findCellIndex(exportText(copy, ExportFormat.HTML), "85 Nm")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<table><tr><td rowspan='2'>M8</td><td/><td>9 Nm</td></tr><tr><td/><td id='kept'/></tr></table>",
        "<table><tr><td rowspan='2'>M8</td><td/><td id='kept'/></tr><tr><td/><td>9 Nm</td></tr></table>",
        "<table><tgroup cols='3'><tbody><row><entry morerows='1'>M8</entry><entry/><entry id='kept'/></row><row><entry/><entry>9 Nm</entry></row></tbody></tgroup></table>"
      })
  void jsonLinesKeepColumnsBesideARowSpanAndMarkRetainedContent(String table) throws IOException {
    Document document = createRetainedRow(table);
    Document copy = importSources(directory, "a.jsonl", exportText(document, ExportFormat.JSONL));
    String actual = exportText(copy, ExportFormat.HTML);
    // Only the span of a live row remains, and it takes the position of one cell.
    assertThat(findCellIndex(actual, "85 Nm")).isEqualTo(actual.contains("rowspan=") ? 1 : 2);
    assertThat(findCellIndex(actual, "9 Nm")).isEqualTo(2);
    assertThat(actual).contains("content may be missing").doesNotContain("is unknown");
  }

  private Document createRetainedRow(String table) throws IOException {
    Document first = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document second = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    NodeContent root =
        Formats.importFile(
                writeSources(directory, "a.dita", formatTopic("a", "<p>85 Nm</p>" + table)))
            .root();
    second.integrate(List.of(applyEdit(first, new Operation.Insert(null, Position.LAST, root))));
    List<NodeView> nodes = XmlFixture.listNodes(first);
    NodeView cell =
        nodes.stream()
            .filter(node -> "kept".equals(node.attributes().get("id")))
            .findFirst()
            .orElse(nodes.getLast());
    applyEdit(first, new Operation.Delete(cell.parent()));
    first.integrate(
        List.of(
            applyEdit(
                second,
                new Operation.Move(findNode(second, "85 Nm").id(), cell.id(), Position.LAST))));
    return first;
  }

  private static int findCellIndex(String markup, String value) {
    String row =
        markup
            .substring(0, markup.indexOf(">" + value))
            .replaceFirst("(?s).*<(tr|row|strow)[ >]", "");
    return (int) Pattern.compile("<(td|entry|stentry)[ />]").matcher(row).results().count() - 1;
  }

  @Test
  void tableInACellIsATable() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<table><row><entrytbl cols='2'><tbody><row><entry/><entry>20</entry></row></tbody></entrytbl></row></table>"));
    assertThat(findCellIndex(exportText(document, ExportFormat.HTML), "20")).isEqualTo(1);
  }

  @Test
  void wordDocumentKeepsSpansHeadingsAndReferences() throws Exception {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<procedure><step xml:id='s'><para>Repeat <xref linkend='s'/>.</para></step></procedure><table><tgroup cols='2'>"
                    + "<thead><row><entry>Bolt</entry><entry>Max</entry></row><row><entry>size</entry><entry>lbf-ft</entry></row></thead><tbody><row><entry morerows='1'>M8</entry><entry>25</entry></row><row><entry>19</entry></row></tbody></tgroup></table>"));
    Path export =
        Files.writeString(directory.resolve("export"), exportText(document, ExportFormat.HTML));
    String docx = directory.resolve("a.docx").toString();
    XmlFixture.runProgram(List.of("pandoc", "--from", "html", export.toString(), "-o", docx));
    String result = XmlFixture.runProgram(List.of("pandoc", "--to", "html", docx));
    assertThat(result).contains("rowspan=\"2\"", "lbf-ft");
    assertThat(extractText(result)).containsSubsequence("1.", "Repeat", "Step 1");
  }

  @Test
  void nodeBetweenRowsTakesNoRowOfASpan() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<table><tgroup cols='2'><tbody><row><entry morerows='1'>M8</entry><entry>25</entry></row><warning>Hot</warning><row><entry>19</entry></row></tbody></tgroup></table>"));
    assertThat(printText(document)).endsWith("Hot M8 25 19");
  }

  @Test
  void rowThatSpansCoverIsOmittedFromXml() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<table><tgroup cols='1'><tbody><row><entry morerows='1'>M8</entry></row><row/><row><entry>M10</entry></row></tbody></tgroup></table>"));
    applyEdit(
        document, new Operation.SetAttribute(findNode(document, "M10").id(), "keel-column", "1"));
    assertThat(exportText(document, ExportFormat.XML).split("<row", -1))
        .hasSize(3)
        .noneMatch(part -> part.contains("morerows=\"1"));
  }

  @Test
  void rowSpanOfZeroEndsWithItsGroup() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<informaltable><tbody><tr><td rowspan='0'>M8</td><td>25</td></tr><tr><td>20</td></tr></tbody><tbody><tr><td>M10</td><td>50</td></tr></tbody></informaltable>"));
    assertThat(exportText(document, ExportFormat.HTML)).contains("rowspan=\"2\"");
  }
}
