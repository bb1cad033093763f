package keel.formats;

import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.reimportArchive;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportSubtree;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key in reused DITA content is resolved in the key scope of the content reference. */
class ReusedKeyScopeTest {
  private static final String WARNING_REFERENCE = "<note conref='library.dita#library/warning'/>";
  private static final String LIBRARY_KEY = "<keydef keys='library' href='library.dita'/>";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        WARNING_REFERENCE,
        "<div conref='library.dita#library/nested'/>",
        "<p conref='library.dita#library/first' conrefend='library.dita#library/last'/>",
        "<p>First: <ph conref='library.dita#library/phrase'/></p>"
      })
  void exportsResolveKeysAtTheReference(String reference) throws IOException {
    for (String resource : List.of("", LIBRARY_KEY)) {
      Document document = importManual(reference, resource);
      for (Document manual : List.of(document, reimportArchive(document, directory, "a.ditamap"))) {
        assertThat(printText(manual)).containsSubsequence("Isolate 24 V", "crane", "Isolate 440 V");
      }
      checkCraneExports(document, listIds(document, "topicref").get(1));
    }
  }

  @Test
  void precedingWarningResolvesKeysAtTheReference() throws IOException {
    Document document =
        importManual(
            "<div conref='library.dita#library/nested'/><ol><li>Open.</li></ol>", LIBRARY_KEY);
    checkCraneExports(document, listIds(document, "ol").getLast());
  }

  @Test
  void referencedTitleKeepsItsOwnKeyScope() throws IOException {
    Document document =
        importManual(
            "<section id='supply'><title>Supply <ph keyref='volt'/></title></section>"
                + "<p conref='library.dita#library/link'/>",
            "");
    assertThat(printText(document)).containsPattern("Supply 440 V See [^V]*Supply 24 V");
  }

  @Test
  void movedReferenceKeepsItsKeyScopeInAnArchive() throws IOException {
    Document document = importManual(WARNING_REFERENCE, "");
    List<Id> references = listReferences(document);
    applyEdit(
        document,
        new Operation.Move(
            references.getLast(), document.getNode(references.getFirst()).parent(), Position.LAST));
    for (Document manual : List.of(document, reimportArchive(document, directory, "a.ditamap"))) {
      assertThat(printText(manual)).containsSubsequence("Isolate 24 V", "Isolate 440 V", "crane");
    }
  }

  @Test
  void changedKeyMarksTheReferenceInItsScope() throws IOException {
    Document document = importManual(WARNING_REFERENCE, LIBRARY_KEY);
    DocumentSnapshot before = document.createSnapshot();
    applyEdit(
        document, new Operation.Splice(listIds(document, "keyword").getLast(), 0, 3, "690", null));
    ChangeBars bars =
        new ChangeBars(
            new Comparison(before, document.createSnapshot(), document.getRootId(), _ -> true),
            "R1");
    assertThat(listReferences(document)).map(bars::getClassName).containsExactly("", "changed");
  }

  private static List<Id> listReferences(Document document) {
    return listIds(document, "note").stream()
        .filter(
            id ->
                "library.dita#library/warning"
                    .equals(document.getNode(id).attributes().get("conref")))
        .toList();
  }

  private static void checkCraneExports(Document document, Id root) throws IOException {
    for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
      assertThat(extractText(exportSubtree(document, format, root))).contains("Isolate 440 V");
    }
  }

  private Document importManual(String body, String resource) throws IOException {
    String group = "<topicgroup keyscope='%1$s'>%2$s<topicref href='%1$s.dita'/></topicgroup>";
    return importSources(
        directory,
        "a.ditamap",
        formatMap(
            group.formatted("lamp", formatKey("volt", "24 V") + resource)
                + group.formatted("crane", formatKey("volt", "440 V") + resource)),
        "lamp.dita",
        formatTopic("lamp", body),
        "crane.dita",
        formatTopic("crane", body),
        "library.dita",
        formatTopic(
            "library",
            """
            <note id='warning' type='warning'>Isolate <ph keyref='volt'/>.</note>
            <div id='nested'><note conref='#library/warning'/></div>
            <p id='first'>Stop.</p>
            <p id='last'>Then: <ph id='phrase'>Isolate <ph keyref='volt'/>.</ph></p>
            <p id='link'>See <xref href='lamp.dita#lamp/supply'/>.</p>
            """));
  }
}
