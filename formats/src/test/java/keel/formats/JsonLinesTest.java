package keel.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportedManual;
import keel.formats.jsonl.ExportScope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonLinesTest {
  private static final String MANUAL =
      """
      {"key":0,"parent":null,"type":"book","label":"Prüfung 😎"}
      {"key":1,"parent":0,"type":"chapter","label":"Hull","attributes":{"b":"2","a":"1"}}
      {"id":"p","parent":"1","type":"para","text":"50 Nm\\n","marks":[{"from":0,"to":2,"type":"b"}]}
      {"key":3,"parent":0,"type":"chapter","label":null}
      """;

  @TempDir Path directory;

  @Test
  void importsEachLineAsOneNode() throws IOException {
    List<Mark> marks = List.of(new Mark(0, 2, "b", Map.of()));
    NodeContent paragraph = new NodeContent("para", "", "50 Nm\n", Map.of(), marks, List.of());
    NodeContent hull =
        new NodeContent(
            "chapter", "Hull", "", Map.of("a", "1", "b", "2"), List.of(), List.of(paragraph));
    List<NodeContent> chapters = List.of(hull, NodeContent.of("chapter", "", ""));
    assertThat(importText(MANUAL, UTF_8).root())
        .isEqualTo(new NodeContent("book", "Prüfung 😎", "", Map.of(), List.of(), chapters));
  }

  @Test
  void encodingAndLineEndingsDoNotChangeTheResult() throws IOException {
    ImportedManual expected = importText(MANUAL, UTF_8);
    List<String> variants =
        List.of(
            MANUAL.strip(),
            "\uFEFF" + MANUAL,
            "\uFEFF" + MANUAL.replace("\n", "\r\n"),
            "\n\n" + MANUAL.replace("\n", " \n\t\n  "));
    for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      for (String variant : variants) {
        assertThat(importText(variant, charset)).as("%s: %s", charset, variant).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"key":4,"parent":9,"type":"a"}                | parent "9" is not the id of an earlier line
          {"key":4,"parent":1,"type":"a"}                | not in preorder
          {"key":1,"parent":0,"type":"a"}                | id "1" is also the id of line 2
          {"key":4,"parent":null,"type":"a"}             | line 1 is the root
          {"parent":0,"type":"a"}                        | neither "id" nor "key"
          {"key":4,"parent":0}                           | lacks the required field "type"
          {"key":4,"parent":0,"type":""}                 | type is empty
          {"key":4,"parent":0,"type":"a","text":5}       | text is an integer, expected a string
          {"key":4,"parent":0,"type":"a","title":"x"}    | title is an unknown field
          {"key":4,"parent":0,"type":"a","type":"b"}     | Duplicate field 'type'
          {"key":4,"parent":0,"type":"a","text":"\\ud83d"} | unpaired surrogate
          {"key":4,"parent":0,"type":"a","attributes":{"n":1}} | attributes.n is an integer
          {"key":4,"parent":0,"type":"a","marks":[{"from":0,"to":1,"type":"b"}]} | from=0, to=1
          {"key":4,"parent":0,"type":"a"                 | ends inside a JSON value
          [1]                                            | is an array, expected an object
          nonsense                                       | Unrecognized token 'nonsense'
          """)
  void errorNamesFileLineAndCause(String line, String cause) {
    assertThatThrownBy(() -> importText(MANUAL.replace("\n", "\r\n") + "\r\n" + line + "\n", UTF_8))
        .isInstanceOf(ImportException.class)
        .hasMessageStartingWith(directory.resolve("manual.jsonl") + ":6: ")
        .hasMessageContaining(cause);
  }

  @Test
  void refusesAnEmptyFileAndLatin1() {
    assertThatThrownBy(() -> importText("\n", UTF_8)).hasMessageContaining("has no nodes");
    assertThatThrownBy(() -> importText("{\"key\":0,\"type\":\"Prüfung\"}", ISO_8859_1))
        .hasMessageContaining(":1: Invalid UTF-8");
  }

  @Test
  void exportImportsAsTheSameManual() throws IOException {
    ImportedManual manual = importText(MANUAL, UTF_8);
    String export = exportText(createDocument(manual.root()), ExportScope.MANUAL);
    assertThat(export.lines()).hasSize(4);
    assertThat(export).contains("\"attributes\":{\"a\":\"1\",\"b\":\"2\"},\"state\":\"live\"}\n");
    assertThat(importText(export, UTF_8)).isEqualTo(manual);
  }

  @Test
  void surrogatePairsSurviveEveryBufferBoundary() throws IOException {
    for (String prefix : List.of("", "x")) {
      NodeContent root = NodeContent.of("para", "", prefix + "😎".repeat(20_000));
      String export = exportText(createDocument(root), ExportScope.MANUAL);
      assertThat(export).contains(root.text());
      assertThat(importText(export, UTF_8).root()).isEqualTo(root);
    }
  }

  @Test
  void memoryAreaOfAnExportStaysDeleted() throws IOException {
    Document document = createDocument(importText(MANUAL, UTF_8).root());
    Id hull = document.getChildren(document.getRootId()).getFirst();
    document.prepareEdit("", List.of(new Operation.Delete(hull)), 2).commit();
    assertThat(exportText(document, ExportScope.MANUAL).lines()).hasSize(2);

    ImportedManual manual = importText(exportText(document, ExportScope.ALL), UTF_8);
    assertThat(manual.deletedIndexes()).containsExactly(1);
    assertThat(manual.root().children().getFirst().label()).isEqualTo("Hull");
    assertThat(manual.root().children().getFirst().children()).hasSize(1);
  }

  @Test
  void joinedNodeIsDeletedApartFromItsParent() throws IOException {
    String lines =
        """
        {"id":1,"type":"manual"}
        {"id":2,"parent":1,"type":"chapter","state":"deleted"}
        {"id":3,"parent":2,"type":"para","text":"ab","state":"deleted"}
        {"id":4,"parent":2,"type":"para","state":"deleted","joinedTo":"3"}
        """;
    assertThat(importText(lines, UTF_8).deletedIndexes()).containsExactly(1, 3);
  }

  @Test
  void deepNestingNeedsNoRecursion() throws IOException {
    int depth = 20_000;
    StringBuilder lines = new StringBuilder("{\"key\":0,\"type\":\"section\"}\n");
    for (int key = 1; key < depth; key++) {
      lines.append("{\"key\":%d,\"parent\":%d,\"type\":\"section\"}\n".formatted(key, key - 1));
    }
    Document document = createDocument(importText(lines.toString(), UTF_8).root());
    assertThat(exportText(document, ExportScope.MANUAL).lines().count()).isEqualTo(depth);
  }

  private ImportedManual importText(String text, Charset charset) throws IOException {
    return Formats.importFile(
        Files.write(directory.resolve("manual.jsonl"), text.getBytes(charset)));
  }

  private static Document createDocument(NodeContent root) {
    Document document = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    PendingEdit edit =
        document.prepareEdit("", List.of(new Operation.Insert(null, Position.LAST, root)), 1);
    edit.commit();
    return document;
  }

  private static String exportText(Document document, ExportScope scope) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(document, ExportFormat.JSONL, scope, output);
    return output.toString(UTF_8);
  }
}
