package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Column edits change attributes only, so the export has to reorder and complete the entries. */
class TableExportTest {
  private static final String SOURCE =
      """
      <article xmlns="http://docbook.org/ns/docbook" version="5.0"><title>Bolts</title>
      <informaltable><tgroup cols="3">
      <colspec colname="a"/><colspec colname="b"/><colspec colname="c"/>
      <thead><row><entry>A0</entry><entry>B0</entry><entry>C0</entry></row></thead>
      <tbody>
      <row><entry morerows="1">A1</entry><entry namest="b" nameend="c">B1</entry></row>
      <row><entry>B2</entry><entry>C2</entry></row>
      </tbody></tgroup></informaltable></article>
      """;

  @TempDir Path directory;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Document first = Document.open(EmptyNodeStore.INSTANCE, 1, random.split());
  private final Document second = Document.open(EmptyNodeStore.INSTANCE, 2, random.split());
  private Id table;

  @BeforeEach
  void importTable() throws IOException {
    Path file = Files.writeString(directory.resolve("source.xml"), SOURCE);
    Operation creation = new Operation.Insert(null, Position.LAST, Formats.importFile(file).root());
    second.integrate(List.of(XmlFixture.applyEdit(first, creation)));
    table = first.getChildren(first.getChildren(first.getRootId()).getFirst()).getFirst();
  }

  @Test
  void movedColumnTakesItsEntriesAndSpans() throws Exception {
    editTable(first, planner -> planner.planMoveColumns(0, 1, 2));
    assertTable(3, "B0|C0|A0", "B1 colspan=2|A1 rowspan=2", "B2|C2");
  }

  @Test
  void insertedColumnGetsEmptyEntriesAndWidensASpan() throws Exception {
    editTable(first, planner -> planner.planInsertColumn(2));
    editTable(first, planner -> planner.planFillCell(0, 2, "N0"));
    assertTable(4, "A0|B0|N0|C0", "A1 rowspan=2|B1 colspan=3", "B2||C2");
  }

  @Test
  void deletedColumnNarrowsASpan() throws Exception {
    editTable(first, planner -> planner.planDeleteColumn(1));
    assertTable(2, "A0|C0", "A1 rowspan=2|B1", "C2");
  }

  @Test
  void concurrentRowAndColumnFormARectangle() throws Exception {
    Edit column = editTable(first, planner -> planner.planInsertColumn(0));
    first.integrate(List.of(editTable(second, planner -> planner.planInsertRow(3))));
    second.integrate(List.of(column));
    assertThat(XmlFixture.exportText(second, ExportFormat.XML))
        .isEqualTo(XmlFixture.exportText(first, ExportFormat.XML));
    assertTable(4, "|A0|B0|C0", "|A1 rowspan=2|B1 colspan=2", "|B2|C2", "|||");
  }

  private Edit editTable(Document document, Function<TablePlanner, TablePlan> plan) {
    PendingEdit pending =
        document.prepareEdit(
            "", plan.apply(new TablePlanner(document, table, random)).listOperations(), 0);
    pending.commit();
    return pending.getEdit();
  }

  /** Checks the HTML export, and the XML export by importing it again without Keel's attributes. */
  private void assertTable(int columnCount, String... expectedRows) throws Exception {
    assertThat(listRows(first)).containsExactly(expectedRows);
    String xml = XmlFixture.exportText(first, ExportFormat.XML);
    assertThat(xml).contains("cols=\"" + columnCount + "\"").doesNotContain(" keel-");
    Path file = Files.writeString(directory.resolve("export.xml"), xml);
    assertThat(listRows(XmlFixture.importDocument(file))).containsExactly(expectedRows);
    XmlFixture.assertValidDocBook(5, List.of(file));
  }

  private static List<String> listRows(Document document) throws IOException {
    return Pattern.compile("<tr[^>]*>(.*?)</t[dh]>\\s*</tr>", Pattern.DOTALL)
        .matcher(
            XmlFixture.exportText(document, ExportFormat.HTML)
                .replaceAll("<p>|</p>\n| id=\"[^\"]*\"", ""))
        .results()
        .map(
            row ->
                row.group(1)
                    .replaceAll("\\s*<t[dh]([^>]*)>(\\w*)", "$2$1")
                    .replaceAll("</t[dh]>", "|")
                    .replaceAll(" class=\"entry\"|\"", ""))
        .toList();
  }
}
