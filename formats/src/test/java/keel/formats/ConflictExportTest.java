package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every export marks a text with an open conflict, and keeps the side that the manual hides. */
class ConflictExportTest {
  private static final String TEXT =
      "Torque to 60 Nm. [CONFLICT: also written as “Torque to 55 Nm.”]";
  private static final String TITLE = "Studs [CONFLICT: also written as “Nuts”]";

  @TempDir Path directory;
  private final Document first = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
  private final Document second =
      Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<section><title>Bolts</title><para>Torque to 50 Nm.</para></section>",
        "<topic id='t'><title>Bolts</title><body><p>Torque to 50 Nm.</p></body></topic>",
        "<dmodule><levelledPara><title>Bolts</title><para>Torque to 50 Nm.</para></levelledPara></dmodule>"
      })
  void bothSidesSurviveExportAndImport(String xml) throws IOException {
    createConflicts(xml);
    assertThat(XmlFixture.listPrintedLines(XmlFixture.exportText(first, ExportFormat.HTML)))
        .contains(TEXT)
        .anyMatch(line -> line.endsWith(TITLE));
    assertThat(String.join("", XmlFixture.exportFiles(first).values()))
        .contains(TITLE, "[CONFLICT: also written as “Torque to 55 Nm.”]");
    for (ExportFormat format : List.of(ExportFormat.XML, ExportFormat.JSONL)) {
      String export = XmlFixture.exportText(first, format);
      assertThat(export).isEqualTo(XmlFixture.exportText(second, format));
      List<NodeView> nodes =
          XmlFixture.listNodes(
              XmlFixture.importDocument(Files.writeString(directory.resolve("export"), export)));
      assertThat(nodes).as("%s", format).extracting(NodeView::text).contains(TEXT);
      assertThat(nodes).as("%s", format).extracting(NodeView::label).contains(TITLE);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "To <ph id='v'>150</ph> Nm",
        "<ph product='tug'>To <ph id='v'>150</ph></ph> Nm",
        "To <ph id='v'>150</ph>Nm"
      })
  void reusedPhraseStatesTheConflictOfItsValue(String source) throws IOException {
    importOnBothPeers(
        SourceFixture.formatTopic("t", "<p>" + source + "</p><p>Use <ph conref='#t/v'/></p>"));
    Id paragraph = SourceFixture.listIds(first, "p").getFirst();
    XmlFixture.applyEdit(first, new Operation.Splice(paragraph, 4, 1, "6", null));
    first.integrate(
        List.of(XmlFixture.applyEdit(second, new Operation.Splice(paragraph, 4, 1, "7", null))));
    Document reimported =
        SourceFixture.importSources(
            directory, "export.xml", XmlFixture.exportText(first, ExportFormat.XML));
    for (Document document : List.of(first, reimported)) {
      assertThat(SourceFixture.printText(document).replaceFirst(".*Use", ""))
          .contains("CONFLICT", "160", "170");
    }
  }

  @Test
  void jsonLinesKeepTheTextExactAndListTheSides() throws IOException {
    createConflicts("<section><title>Bolts</title><para>Torque to 50 Nm.</para></section>");
    assertThat(XmlFixture.exportText(first, ExportFormat.JSONL).replace('"', '\''))
        .contains(
            "'text':'Torque to 60 Nm.'",
            "'conflicts':[{'kind':'concurrent_text','from':0,'to':16,'values':['Torque to 60 Nm.','Torque to 55 Nm.']}]");
    first
        .listConflicts()
        .forEach(conflict -> XmlFixture.applyEdit(first, new Operation.Dismiss(conflict.id())));
    for (ExportFormat format : ExportFormat.values()) {
      assertThat(XmlFixture.exportText(first, format)).doesNotContain("CONFLICT", "\"conflicts\"");
    }
  }

  @Test
  void procedureExportedAloneCountsTheConflictInAPrecedingWarning() throws IOException {
    createConflicts(
        "<section><title>Bolts</title><warning><para>Torque to 50 Nm.</para></warning>"
            + "<procedure><title>Fitting</title><step><para>Fit.</para></step></procedure></section>");
    ExportRequest request =
        new ExportRequest(
            ExportFormat.HTML, ExportScope.MANUAL, XmlFixture.findNode(first, "Fitting").id());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(first, request, BlobSource.EMPTY, output);
    assertThat(output.toString(UTF_8))
        .contains("also written as", "Open conflicts in this version: 1;");
  }

  @Test
  void conflictOutsideItsTextIsRefused() throws IOException {
    String line =
        "{'id':1,'type':'para','text':'50','conflicts':[{'kind':'concurrent_text','from':0,'to':3,'values':['50','55']}]}";
    Path file = Files.writeString(directory.resolve("manual.jsonl"), line.replace('\'', '"'));
    assertThatThrownBy(() -> Formats.importFile(file))
        .hasMessageContainingAll("manual.jsonl:1: ", "to=3");
  }

  @Test
  void wordDocumentThroughPandocShowsTheConflict() throws Exception {
    createConflicts(
        "<article xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Tug</title>"
            + "<section><title>Bolts</title><para>Torque to 50 Nm.</para></section></article>");
    Path xml =
        Files.write(
            directory.resolve("export.xml"), XmlFixture.exportBytes(first, ExportFormat.XML));
    XmlFixture.assertValidDocBook(5, List.of(xml));
    String docx = directory.resolve("export.docx").toString();
    XmlFixture.runProgram(List.of("pandoc", "--from", "docbook", xml.toString(), "-o", docx));
    assertThat(XmlFixture.runProgram(List.of("pandoc", "--to", "plain", docx)))
        .contains(TEXT, TITLE);
  }

  @Test
  void hiddenSideKeepsItsExponent() throws IOException {
    NodeContent root =
        new NodeContent(
            "para",
            "",
            "At 103 Pa",
            Map.of(),
            List.of(new Mark(5, 6, "superscript", Map.of())),
            List.of());
    second.integrate(
        List.of(XmlFixture.applyEdit(first, new Operation.Insert(null, Position.LAST, root))));
    XmlFixture.applyEdit(first, new Operation.Splice(first.getRootId(), 3, 1, "2", null));
    first.integrate(
        List.of(
            XmlFixture.applyEdit(
                second, new Operation.Splice(first.getRootId(), 3, 1, "4", null))));
    Document copy =
        SourceFixture.importSources(
            directory, "a.jsonl", XmlFixture.exportText(first, ExportFormat.JSONL));
    for (Document document : List.of(first, copy)) {
      for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
        assertThat(SourceFixture.extractText(XmlFixture.exportText(document, format)))
            .contains("20^3", "40^3");
      }
    }
  }

  @Test
  void jsonLinesKeepAnExponentThatOnlyTheHiddenSideHas() throws IOException {
    second.integrate(
        List.of(
            XmlFixture.applyEdit(
                first,
                new Operation.Insert(
                    null, Position.LAST, NodeContent.of("para", "", "At 50 Pa")))));
    Id root = first.getRootId();
    XmlFixture.applyEdit(first, new Operation.Splice(root, 3, 2, "104", null));
    XmlFixture.applyEdit(
        first, new Operation.AddMark(root, new Mark(5, 6, "superscript", Map.of()), null));
    PendingEdit later =
        second.prepareEdit("", List.of(new Operation.Splice(root, 3, 2, "60", null)), 1000);
    later.commit();
    first.integrate(List.of(later.getEdit()));
    Document copy =
        SourceFixture.importSources(
            directory, "a.jsonl", XmlFixture.exportText(first, ExportFormat.JSONL));
    assertThat(SourceFixture.printText(copy)).contains("10^4");
  }

  @Test
  void xmlSpellsOutConflictsOfNodesWithoutText() throws IOException {
    NodeContent step = XmlFixture.createParent("step", "");
    second.integrate(
        List.of(
            XmlFixture.applyEdit(
                first,
                new Operation.Insert(
                    null,
                    Position.LAST,
                    XmlFixture.createParent("procedure", "", step, step, step)))));
    Id middle = first.getChildren(first.getRootId()).get(1);
    XmlFixture.applyEdit(first, new Operation.Move(middle, first.getRootId(), Position.FIRST));
    XmlFixture.applyEdit(first, new Operation.SetAttribute(middle, "os", "a"));
    first.integrate(
        List.of(
            XmlFixture.applyEdit(
                second, new Operation.Move(middle, first.getRootId(), Position.LAST)),
            XmlFixture.applyEdit(second, new Operation.SetAttribute(middle, "os", "b"))));
    assertThat(XmlFixture.exportText(first, ExportFormat.XML))
        .contains("[open conflict: concurrent move]", "[CONFLICT: os also");
  }

  private void importOnBothPeers(String xml) throws IOException {
    NodeContent root =
        Formats.importFile(Files.writeString(directory.resolve("source.xml"), xml)).root();
    second.integrate(
        List.of(XmlFixture.applyEdit(first, new Operation.Insert(null, Position.LAST, root))));
  }

  private void createConflicts(String xml) throws IOException {
    importOnBothPeers(xml);
    Edit earlier = changeValues(first, "55", "Nuts", 1000);
    first.integrate(List.of(changeValues(second, "60", "Studs", 2000)));
    second.integrate(List.of(earlier));
  }

  private static Edit changeValues(
      Document document, String torque, String title, long timeMillis) {
    PendingEdit pending =
        document.prepareEdit(
            "",
            List.of(
                new Operation.Splice(
                    XmlFixture.findNode(document, "Torque to 50 Nm.").id(), 10, 2, torque, null),
                new Operation.Relabel(XmlFixture.findNode(document, "Bolts").id(), title)),
            timeMillis);
    Edit edit = pending.getEdit();
    pending.commit();
    return edit;
  }
}
