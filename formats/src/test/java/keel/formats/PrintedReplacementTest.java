package keel.formats;

import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.replace.Replacement;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.formats.replacement.PrintedReplacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrintedReplacementTest {
  @Test
  void replacesTheNavigationTitlesThatArePrinted(@TempDir Path directory) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<topichead navtitle='Pump P-40'><topicref href='a.dita' navtitle='Hidden P-40'/></topichead>"),
            "a.dita",
            formatTopic("a", "<p>Stop P-40.</p>"));
    replacePartNumber(document, 2);

    assertThat(SourceFixture.printText(document))
        .contains("Pump P-60", "Stop P-60.")
        .doesNotContain("P-40");
  }

  @Test
  void replacesReferenceLabels(@TempDir Path directory) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            """
            <article xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Pumps</title>
            <para xml:id='a' xreflabel='Pump P-40'>Stop <anchor xml:id='b' xreflabel='Seal P-40'/>the
            <phrase xml:id='c' xreflabel='Valve P-40'>old P-40 valve</phrase>.</para>
            <para>See <xref linkend='a'/>, <xref linkend='b'/>, <xref linkend='c'/>.</para></article>
            """);
    replacePartNumber(document, 4);

    assertThat(SourceFixture.printText(document))
        .contains("Pump P-60", "Seal P-60", "Valve P-60", "Stop the old P-60 valve.")
        .doesNotContain("P-40");
  }

  @Test
  void replacedReferenceLabelKeepsNestedConditions(@TempDir Path directory) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            """
            <article xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Pumps</title>
            <para><phrase arch='x'>Set <phrase xml:id='c' xreflabel='Valve P-40'>to
            <phrase condition='tug'>25</phrase> <phrase condition='ferry'>40</phrase> bar</phrase>
            <phrase condition='cold'>slowly</phrase></phrase>.</para>
            <para>See <xref linkend='c'/>.</para></article>
            """);
    String expected = SourceFixture.printText(document).replace("P-40", "P-60");

    replacePartNumber(document, 1);

    assertThat(SourceFixture.printText(document)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1/2    | 0.5     | 1 | Use 0.5 in, 1^1/2 in and ^14C.
          1/2 in | 12.7 mm | 1 | Use 12.7 mm, 1^1/2 in and ^14C.
          1/2    | 3/4     | 2 | Use ^3/4 in, 1^3/4 in and ^14C.
          14C    | R12     | 1 | Use ^1/2 in, 1^1/2 in and R12.
          14C    | 12C     | 1 | Use ^1/2 in, 1^1/2 in and ^12C.
          """)
  void replacementRaisesNoTextInPlaceOfAFractionOrPrefix(
      String find, String replace, int expectedCount, String expected, @TempDir Path directory)
      throws IOException {
    String half = "<superscript>1</superscript>/<subscript>2</subscript>";
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook(
                "<chapter><title>A</title><para>Use %s in, 1%s in and <superscript>14</superscript>C.</para></chapter>"
                    .formatted(half, half)));

    replaceText(document, find, replace, expectedCount);

    String html = XmlFixture.exportText(document, ExportFormat.HTML);
    assertThat(SourceFixture.extractText(html.replaceAll("</?sub>", ""))).endsWith(expected);
  }

  private static void replacePartNumber(Document document, int expectedCount) {
    replaceText(document, "P-40", "P-60", expectedCount);
  }

  private static void replaceText(
      Document document, String find, String replace, int expectedCount) {
    PrintedReplacement replacement =
        new PrintedReplacement(
            new Presenter(new ManualTree(document.createSnapshot()), () -> TargetIndex.EMPTY),
            new Replacement(find, replace, true, false));
    List<NodeView> nodes = XmlFixture.listNodes(document);
    assertThat(nodes.stream().mapToInt(replacement::countMatches).sum()).isEqualTo(expectedCount);

    document
        .prepareEdit(
            "author",
            nodes.stream()
                .<Operation>map(node -> new Operation.Replace(node.id(), replacement))
                .toList(),
            1)
        .commit();
  }
}
