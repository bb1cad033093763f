package keel.formats;

import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteExportTest {
  /** Makes the enclosing sections too large for one page. */
  private static final String FILLER = "<para>Filler.</para>".repeat(500);

  private static final String BOOK =
      formatBook(
          """
          <chapter condition='tug'><title>Pumps</title>
            <warning><para>Isolate the supply.</para></warning>
            <section><title>Removal</title>
              <procedure><step><para>Drain; then see <xref linkend='torque'/>.</para></step></procedure>
            </section>
            <section><title>Cleaning</title><para>Wipe.</para></section>
            <caution><para>Wear gloves.</para></caution>
            <section><title>Fitting</title>
              <section><title>Bolts</title>
                <procedure><step><para>Oil.</para></step>
                <step xml:id='torque'><para>Torque to 10<superscript>2</superscript> Nm.</para></step></procedure>
              </section>
            </section>
            <section><title>Annex</title>%s</section>
          </chapter>
          <chapter><title>Valves</title><para>Open.</para></chapter>
          """
              .formatted(FILLER));

  @TempDir Path directory;

  @Test
  void pageRepeatsTheConditionsAndPrecedingWarningsOfItsAncestors() throws IOException {
    Document document = SourceFixture.importSources(directory, "book.xml", BOOK);
    Map<String, String> files = exportSite(document, document.getRootId(), ChangeBars.NONE);

    for (String title : List.of("Removal", "Cleaning")) {
      assertThat(extractText(readPage(files, document, title)))
          .contains("[condition: tug]", "Isolate the supply.")
          .doesNotContain("Wear gloves.");
    }
    assertThat(extractText(readPage(files, document, "Fitting")))
        .containsSubsequence("Isolate the supply.", "Wear gloves.", "1.3.1 Bolts", "10^2 Nm.");
    assertThat(readPage(files, document, "Valves")).doesNotContain("Isolate", "tug");
    assertThat(files.get("data/text-0.js")).containsOnlyOnce("Isolate").contains("10^(2) Nm");
    assertValidLinks(files);
  }

  @Test
  void chapterKeepsItsNumbersAndEachPageHasTheCaptionAndStatus() throws IOException {
    Document document = SourceFixture.importSources(directory, "book.xml", BOOK);
    Map<String, String> files =
        exportSite(document, findNode(document, "Pumps").id(), ChangeBars.NONE);

    assertThat(String.join("", files.values())).doesNotContain("Valves");
    assertThat(files.get("index.html")).contains("<h1>1 Pumps</h1>");
    assertThat(readPage(files, document, "Removal"))
        .contains(
            "Status of Removal", findNode(document, "Fitting").id() + ".html#keel-", "Step 2");
    assertThat(listPages(files)).hasSize(5).allMatch(page -> page.contains("Release &lt;B&gt;"));
    assertValidLinks(files);
  }

  @Test
  void pageInAnAddedChapterHasAChangeBar() throws IOException {
    Document document = SourceFixture.importSources(directory, "book.xml", BOOK);
    DocumentSnapshot baseline = document.createSnapshot();
    SourceFixture.addSources(
        document,
        directory,
        "new.xml",
        "<chapter><title>Fans</title><section><title>Belts</title>"
            + FILLER
            + "</section></chapter>");
    Comparison comparison =
        new Comparison(baseline, document.createSnapshot(), document.getRootId(), _ -> true);
    Map<String, String> files =
        exportSite(document, document.getRootId(), new ChangeBars(comparison, "A"));

    assertThat(readPage(files, document, "Belts")).contains("class=\"added\"", "change since A");
    assertThat(readPage(files, document, "Removal")).doesNotContain("added");
  }

  @Test
  void sectionInAStepStaysOnThePageOfTheStep() throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "book.xml",
            formatBook("<procedure><step><para>Lift.</para></step></procedure>" + FILLER));
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            SourceFixture.listIds(document, "step").getFirst(),
            Position.LAST,
            XmlFixture.createParent("section", "Slings", NodeContent.of("para", "", "Use two."))));

    assertThat(listPages(exportSite(document, document.getRootId(), ChangeBars.NONE)))
        .singleElement()
        .asString()
        .contains("Lift.", "Use two.");
  }

  @Test
  void chunksOfALongTableRepeatItsHeadingAndDivideNoMergedCell() throws IOException {
    String rows =
        "<row><entry morerows='2'>Span</entry><entry>1</entry></row><row><entry>2</entry></row><row><entry>3</entry></row>";
    Document document =
        SourceFixture.importSources(
            directory,
            "book.xml",
            formatBook(
                "<informaltable><tgroup cols='2'><thead><row><entry>Bolt</entry><entry>Nm</entry></row></thead><tbody>"
                    + rows.repeat(400)
                    + "</tbody></tgroup></informaltable>"));
    String page = exportSite(document, document.getRootId(), ChangeBars.NONE).get("index.html");
    List<String> tables =
        Pattern.compile("(?s)<table.*?</table>")
            .matcher(page)
            .results()
            .map(match -> extractText(match.group()))
            .toList();

    assertThat(tables)
        .hasSizeGreaterThan(3)
        .allMatch(text -> text.matches("Bolt Nm( Span 1 2 3)+"));
    assertThat(page.split("Span", -1)).hasSize(401);
    assertThat(page.split("<div", -1)).hasSameSizeAs(page.split("</div>", -1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "docbook5/suse-ha/book_administration.xml",
        "docbook4/gnucash/index.docbook",
        "dita/thunderbird/master_control.ditamap",
        "dita/thunderbird/Integrator_admin.ditamap"
      })
  void siteOfARealManualHasEveryLineOfTheHtmlExport(String path) throws IOException {
    XmlFixture.assumeCorpus();
    Document document = XmlFixture.importDocument(XmlFixture.CORPUS.resolve(path));
    Map<String, String> files =
        XmlFixture.readArchive(XmlFixture.exportBytes(document, ExportFormat.SITE));
    Map<String, Integer> counts = new HashMap<>();
    listPages(files)
        .forEach(
            page ->
                XmlFixture.listPrintedLines(page)
                    .forEach(line -> counts.merge(line, 1, Integer::sum)));
    List<String> expectedLines =
        XmlFixture.listPrintedLines(XmlFixture.exportText(document, ExportFormat.HTML));

    assertThat(listPages(files)).hasSizeGreaterThan(1);
    assertThat(expectedLines).hasSizeGreaterThan(100);
    assertThat(
            expectedLines.stream()
                .filter(line -> counts.merge(line, -1, Integer::sum) < 0)
                .toList())
        .isEmpty();
    assertValidLinks(files);
  }

  private static Map<String, String> exportSite(Document document, Id root, ChangeBars changeBars)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document,
        new ExportRequest(
            ExportFormat.SITE,
            ExportScope.MANUAL,
            root,
            "Release <B>",
            changeBars,
            id -> "Status of " + document.getNode(id).label(),
            UnaryOperator.identity()),
        BlobSource.EMPTY,
        output);
    return XmlFixture.readArchive(output.toByteArray());
  }

  private static String readPage(Map<String, String> files, Document document, String title) {
    return files.get("pages/" + findNode(document, title).id() + ".html");
  }

  private static List<String> listPages(Map<String, String> files) {
    return files.keySet().stream()
        .filter(path -> path.equals("index.html") || path.startsWith("pages/"))
        .map(files::get)
        .toList();
  }

  /** Each link of a page or the outline must name a file of the site, and an id in it. */
  private static void assertValidLinks(Map<String, String> files) {
    Pattern id = Pattern.compile(" id=\"([^\"]*)\"");
    Set<String> targets =
        files.entrySet().stream()
            .flatMap(
                file ->
                    Stream.concat(
                        Stream.of(file.getKey()),
                        id.matcher(file.getValue())
                            .results()
                            .map(match -> file.getKey() + "#" + match.group(1))))
            .collect(Collectors.toSet());
    Pattern link =
        Pattern.compile("\"(?:\\.\\./)?((?:index|pages/[\\w-]+)\\.html(?:#keel-[\\w-]+)?)\"");
    List<String> links = new ArrayList<>();
    files
        .values()
        .forEach(text -> link.matcher(text).results().forEach(match -> links.add(match.group(1))));
    assertThat(links).isNotEmpty();
    assertThat(links.stream().filter(each -> !targets.contains(each)).toList()).isEmpty();
  }
}
