package keel.formats;

import static keel.formats.SourceFixture.addSources;
import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.reimportArchive;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportFiles;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.findNode;
import static keel.formats.XmlFixture.formatModule;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** XML has the words of markup from another vocabulary, and of references that leave the export. */
class PresentedExportTest {
  private static final String[] DITA_SOURCES = {
    "a.ditamap",
    formatMap(formatKey("k", "6") + "<topicref href='a.dita'/>"),
    "a.dita",
    formatTask(
        "a",
        "<prereq conref='b.dita#b/p'/><steps><step><cmd>Set <keyword keyref='k'/> bar.</cmd></step></steps>"),
    "b.dita",
    formatTask(
        "b", "<prereq id='p'><ul><li><note type='warning'>Hot steam.</note></li></ul></prereq>")
  };
  private static final String MODULE =
      formatModule(
          "520",
          "001",
          "<para>Torque <quantity><quantityGroup quantityUnitOfMeasure='N.m'><quantityValue>20</quantityValue><quantityTolerance>2</quantityTolerance></quantityGroup></quantity>."
              + " Wait <changeInline changeType='delete'>45</changeInline>50 s.</para>");
  private static final String BOOK =
      formatBook(
          "<chapter xml:id='c'><title>Dial</title><para>Set 5<footnote xml:id='f'><para>10 in winter</para></footnote>.</para></chapter>"
              + "<chapter><title>Pump</title><para>Set 6<footnoteref linkend='f'/>. See <link linkend='c'/>.</para></chapter>");

  @TempDir Path directory;

  @Test
  void eachVocabularyHoldsTheValuesOfTheOthers() throws Exception {
    List<String[]> sources =
        List.of(DITA_SOURCES, new String[] {"a.xml", MODULE}, new String[] {"a.xml", BOOK});
    for (int index = 0; index < sources.size(); index++) {
      Document document = importSources(directory, sources.get(index));
      addSources(document, directory, sources.get((index + 1) % 3));
      addSources(document, directory, sources.get((index + 2) % 3));
      Map<String, String> files = exportFiles(document);
      List<Path> paths = XmlFixture.writeFiles(files, directory.resolve("export" + index));
      assertThat(
              printText(
                  reimportArchive(document, directory, index == 0 ? "a.ditamap" : "manual.xml")))
          .contains(
              "Torque 20 ±2 N.m",
              "Wait [deleted: 45] 50 s.",
              "Set 5^[1].",
              "Warning Hot steam. 1. Set 6 bar.");
      if (index == 0) {
        XmlFixture.assertValidDita(paths);
      } else if (index == 2) {
        XmlFixture.assertValidDocBook(5, paths);
      }
    }
  }

  @Test
  void paragraphKeepsItsVocabularyOutsideItsImport() throws IOException {
    Document document = importSources(directory, "a.xml", BOOK);
    addSources(document, directory, "a.xml", MODULE);
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "para").getLast(), findNode(document, "Dial").id(), Position.LAST));
    assertThat(extractText(exportText(document, ExportFormat.XML))).contains("Torque 20 ±2 N.m");
  }

  @Test
  void chapterKeepsWhatItNamesInOtherChapters() throws Exception {
    Document document = importSources(directory, "a.xml", BOOK);
    String xml =
        XmlFixture.exportSubtree(document, ExportFormat.XML, findNode(document, "Pump").id());
    assertThat(xml).contains("<footnote>", "10 in winter", "Chapter 1, “Dial”");
    XmlFixture.assertValidDocBook(
        5, List.of(Files.writeString(directory.resolve("pump.xml"), xml)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"topicref", "task", "steps"})
  void partOfADitaManualKeepsItsReusedWarningsAndKeys(String type) throws Exception {
    Document document = importSources(directory, DITA_SOURCES);
    Id root = listIds(document, type).getFirst();
    for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML, ExportFormat.ZIP)) {
      assertThat(XmlFixture.exportSubtree(document, format, root))
          .containsSubsequence("Hot steam.", "Set 6 bar.");
    }
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    Formats.exportDocument(
        document,
        new ExportRequest(ExportFormat.ZIP, ExportScope.MANUAL, root),
        BlobSource.EMPTY,
        archive);
    XmlFixture.assertValidDita(
        XmlFixture.writeFiles(
            XmlFixture.readArchive(archive.toByteArray()), directory.resolve("export")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void realManualsOfOtherVocabulariesGiveValidFiles(boolean isDita) throws Exception {
    XmlFixture.assumeCorpus();
    Document document =
        importSources(directory, isDita ? DITA_SOURCES : new String[] {"a.xml", BOOK});
    List<Path> sources =
        new ArrayList<>(
            List.of(
                XmlFixture.CORPUS.resolve(
                    isDita
                        ? "docbook4/author-guide/LDP-Author-Guide.xml"
                        : "dita/thunderbird/User_Guide.ditamap")));
    try (Stream<Path> paths = Files.walk(XmlFixture.CORPUS.resolve("s1000d"))) {
      paths.filter(path -> path.toString().matches("(?i).*\\.xml")).sorted().forEach(sources::add);
    }
    for (Path source : sources) {
      SourceFixture.addFile(document, source);
    }
    List<Path> paths = XmlFixture.writeFiles(exportFiles(document), directory.resolve("export"));
    if (isDita) {
      XmlFixture.assertValidDita(paths);
    } else {
      XmlFixture.assertValidDocBook(5, paths);
    }
  }
}
