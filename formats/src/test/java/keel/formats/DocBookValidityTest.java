package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.XmlSyntax;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever edits do to a tree, its export validates against the official schema. */
class DocBookValidityTest {
  private static final List<String> TYPES =
      List.of(
          "part",
          "chapter",
          "section",
          "para",
          "note",
          "warning",
          "procedure",
          "step",
          "table",
          "row",
          "entry",
          "thead",
          "itemizedlist",
          "listitem",
          "programlisting",
          "#text",
          "torque value");
  private static final Pattern WORD = Pattern.compile("word[0-9]+");

  @TempDir Path directory;

  private int wordCount;

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void randomTreesAreValidAndKeepTheirText(int version) throws Exception {
    List<Path> files = new ArrayList<>();
    for (int seed = 0; seed < 150; seed++) {
      Map<String, String> attributes =
          version == 4 ? Map.of("keel-vocabulary", "docbook4", "keel-doctype", "") : Map.of();
      Document document =
          XmlFixture.createDocument(
              new NodeContent("book", "Manual", "", attributes, List.of(), List.of()));
      applyRandomEdits(document, new SplittableRandom(seed), 50);
      StringBuilder expected = new StringBuilder();
      XmlFixture.listNodes(document)
          .forEach(node -> expected.append(node.label() + " " + node.text() + " "));
      String xml = XmlFixture.exportText(document, ExportFormat.XML);
      for (String export : List.of(xml, XmlFixture.exportText(document, ExportFormat.HTML))) {
        assertThat(listWords(export))
            .as("seed %d", seed)
            .containsAll(listWords(expected.toString()));
      }
      if (!xml.contains("<thead")) { // A heading group moves to the top of its table.
        assertThat(listWords(removeReferenceWords(document, xml)))
            .as("seed %d", seed)
            .isEqualTo(listWords(expected.toString()));
      }
      files.add(Files.writeString(directory.resolve(seed + ".xml"), xml));
    }
    XmlFixture.assertValidDocBook(version, files);
  }

  @Test
  void editedRealManualStaysValid() throws Exception {
    Path source = XmlFixture.CORPUS.resolve("docbook4/author-guide/LDP-Author-Guide.xml");
    XmlFixture.assumeCorpus();
    Document document = XmlFixture.importDocument(source);
    applyRandomEdits(document, new SplittableRandom(7), 600);
    Path file =
        Files.write(
            directory.resolve("edited.xml"), XmlFixture.exportBytes(document, ExportFormat.XML));
    XmlFixture.assertValidDocBook(4, List.of(file));
  }

  @Test
  void demoManualIsValid() throws Exception {
    Document document =
        XmlFixture.importDocument(Path.of("../cli/src/main/resources/keel/cli/demo-manual.jsonl"));
    Path file =
        Files.write(
            directory.resolve("demo.xml"), XmlFixture.exportBytes(document, ExportFormat.XML));
    XmlFixture.assertValidDocBook(5, List.of(file));
  }

  private static List<String> listWords(String text) {
    return WORD.matcher(text.replaceAll("<[^>]*>", "")).results().map(MatchResult::group).toList();
  }

  private void applyRandomEdits(Document document, SplittableRandom random, int editCount) {
    for (int count = 0; count < editCount; count++) {
      List<NodeView> nodes = XmlFixture.listNodes(document);
      NodeView node = nodes.get(random.nextInt(nodes.size()));
      NodeView other = nodes.get(random.nextInt(nodes.size()));
      Position position = random.nextBoolean() ? Position.FIRST : Position.LAST;
      int from = random.nextInt(Math.max(1, node.text().length()));
      Operation operation =
          switch (random.nextInt(12)) {
            case 0, 1 -> new Operation.Move(node.id(), other.id(), position);
            case 2 ->
                new Operation.SetAttribute(
                    node.id(),
                    random.nextBoolean() ? "xml:id" : "max torque",
                    "a" + random.nextInt(3));
            case 3 ->
                new Operation.AddMark(
                    node.id(),
                    new Mark(
                        from,
                        Math.min(from + 4, node.text().length()),
                        random.nextBoolean() ? "emphasis" : "literal",
                        Map.of()),
                    null);
            case 4 -> new Operation.Delete(node.id());
            default -> new Operation.Insert(node.id(), position, createContent(random, other));
          };
      try {
        XmlFixture.applyEdit(document, operation);
      } catch (InvalidOperationException e) {
        // A cycle, an empty range or the deletion of the root; the other edits suffice.
      }
    }
  }

  private NodeContent createContent(SplittableRandom random, NodeView target) {
    String type = TYPES.get(random.nextInt(TYPES.size()));
    String label = random.nextInt(3) == 0 ? "word" + wordCount++ + "." : "";
    boolean hasText = random.nextBoolean();
    Mark reference =
        new Mark(0, 1, "xref", Map.of("keel-object", "", "keel-target", target.id().toString()));
    return new NodeContent(
        type,
        label,
        hasText ? "\uFFFC word" + wordCount++ + " <&\u0001" : "",
        Map.of(),
        hasText ? List.of(reference) : List.of(),
        List.of());
  }

  /** Removes the words that stand for a cross-reference that DocBook cannot express. */
  private static String removeReferenceWords(Document document, String xml) {
    Presenter presenter =
        new Presenter(new ManualTree(document), () -> TargetIndex.build(document));
    for (NodeView node : XmlFixture.listNodes(document)) {
      for (Mark mark : node.marks()) {
        StringBuilder words = new StringBuilder();
        XmlSyntax.appendEscaped(
            words, presenter.presentReference(node, mark.attributes()).after(), false);
        xml =
            words.isEmpty()
                ? xml
                : xml.replace(words + "<!-- xref ", "<!-- ")
                    .replace("<phrase>" + words + "</phrase>", "");
      }
    }
    return xml;
  }

  @Test
  void relabeledInfoIsExportedAsValidDocBook() throws Exception {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook(
                "<chapter><info><title>Pumps</title><date>2020</date></info><para>Stop.</para></chapter><chapter><title>Fans</title><info><date>2021</date></info><para>Run.</para></chapter>"));
    SourceFixture.listIds(document, "info")
        .forEach(info -> XmlFixture.applyEdit(document, new Operation.Relabel(info, "Valves")));
    String export = XmlFixture.exportText(document, ExportFormat.XML);
    assertThat(export).contains("Pumps", "Fans", "Valves");
    XmlFixture.assertValidDocBook(
        5, List.of(Files.writeString(directory.resolve("export.xml"), export)));
  }

  @Test
  void editedManualOfAnOlderDocBookIsValidUnderItsOwnDtd() throws Exception {
    Path dtd = Path.of("/usr/share/xml/docbook/schema/dtd/4.1.2/docbookx.dtd");
    assumeTrue(Files.exists(dtd), dtd + " is not installed");
    List<String> command = new ArrayList<>(List.of("xmllint", "--nonet", "--noout", "--valid"));
    for (int seed = 0; seed < 20; seed++) {
      Document document =
          SourceFixture.importSources(
              directory,
              "a.xml",
              "<!DOCTYPE book PUBLIC '-//OASIS//DTD DocBook XML V4.1.2//EN' '%s'><book><title>Manual</title></book>"
                  .formatted(dtd));
      applyRandomEdits(document, new SplittableRandom(seed), 50);
      command.add(
          Files.write(
                  directory.resolve(seed + ".xml"),
                  XmlFixture.exportBytes(document, ExportFormat.XML))
              .toString());
    }
    XmlFixture.runProgram(command);
  }
}
