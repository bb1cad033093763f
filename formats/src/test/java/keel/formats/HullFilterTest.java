package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.testing.ExpectedToFail;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each manual has the hulls H1, H2 and H3, and is exported for H2. */
class HullFilterTest {
  @TempDir Path directory;

  @Test
  void everyFormatOmitsOtherHullsAndKeepsTheStepNumbers() throws Exception {
    Document document =
        importChapter(
            """
            <procedure><step><para>Drain; see <xref linkend='shim'/>.</para></step>
            <step xml:id='shim' condition='H1;H3'><para>Fit the shim.</para></step>
            <step xml:id='last' condition='H1;H2'><para>Torque as in <xref linkend='last'/>.</para></step></procedure>
            <para condition='H1;tug'>Unknown value.</para>
            <section condition='H1'><title>Thruster</title><para>Grease.</para></section>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .contains(
                        "2. [Not for hull H2] 3. [condition: H1;H2] Torque as in Step 3.",
                        "Unknown value.")
                    .doesNotContain("Fit the shim", "Thruster", "Grease"));
    assertThat(readExports(document).get(ExportFormat.HTML))
        .contains("For hull H2 only", "see Step 2 [Not for hull H2].");
    assertThat(exportText(document, ExportFormat.HTML)).contains("content: \"For hull H2 only.");
    assertThat(exportText(document, ExportFormat.SITE)).doesNotContain("Thruster", "shim.");
    assertThat(exportText(document, ExportFormat.JSONL)).contains("\"filteredForHull\":\"H2\"");
    String xml = exportText(document, ExportFormat.XML);
    assertThat(xml).contains("edition=\"For hull H2 only\"");
    XmlFixture.assertValidDocBook(5, List.of(Files.writeString(directory.resolve("h2.xml"), xml)));
  }

  @Test
  void warningStaysUnlessItsWholeSectionOrProcedureIsExcluded() throws Exception {
    Document document =
        importChapter(
            """
            <warning condition='H1'><para>Asbestos.</para></warning>
            <caution><para>Hot.</para><para condition='H1'>Very hot.</para></caution>
            <sidebar condition='H3'><important><para>Lock out.</para></important></sidebar>
            <note condition='H1'><para>Remark.</para></note>
            <procedure><step condition='H1'><para>Open the tank.</para><warning><para>Fumes.</para></warning></step>
            <step><para>Weld.</para></step></procedure>
            <procedure condition='H1'><step><warning><para>Thruster turns.</para></warning></step></procedure>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence(
                        "Asbestos.", "Very hot.", "Lock out.", "Fumes.", "2. Weld.")
                    .contains("[condition: H1]", "[condition: H3]")
                    .doesNotContain("Remark", "Thruster"));
    assertThat(readExports(document).get(ExportFormat.HTML))
        .contains("About “Fumes.”: Part of content marked [condition: H1]")
        .doesNotContain("Open the tank");
    XmlFixture.assertValidDocBook(
        5,
        List.of(
            Files.writeString(
                directory.resolve("h2.xml"), exportText(document, ExportFormat.XML))));
  }

  @Test
  void warningThatIsOnlyTextStays() throws IOException {
    Document document =
        importChapter(
            """
            <para condition='H1'>DANGER! Live wires.</para><para condition='H1'>Note: grey paint.</para>
            <procedure><step condition='H1'><para>Fit the shim.</para>
            <itemizedlist><listitem><para>WARNING: The casing is hot.</para></listitem></itemizedlist>
            <para>Caution</para><para>Sharp edges.</para></step><step><para>Torque.</para></step></procedure>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence(
                        "Live wires.", "casing is hot.", "Sharp edges.", "2. Torque.")
                    .doesNotContain("grey paint"));
    assertThat(readExports(document).get(ExportFormat.HTML)).doesNotContain("shim");
  }

  @Test
  void retainedWarningKeepsItsTableListAndParagraphs() throws IOException {
    Document document =
        importChapter(
            """
            <procedure><step condition='H1'><para>Fit the shim.</para>
            <informaltable><tgroup cols='2'><tbody><row><entry><warning><para>WARNING</para></warning></entry>
            <entry>Steam.</entry></row></tbody></tgroup></informaltable></step>
            <step condition='H1'><para>Fit the shim.</para><warning><para>Before the next step:</para></warning>
            <itemizedlist><listitem><para>Wear a visor.</para></listitem></itemizedlist></step>
            <step condition='H1'><para>Fit the shim.</para>
            <warning><para>WARNING</para><para>Acid.</para></warning><para>Wear gloves.</para></step>
            <step><para>Torque.</para></step></procedure>
            <informaltable><tgroup cols='1'><tbody><row><entry>DANGER</entry></row>
            <row condition='H1'><entry>Live wires.</entry></row></tbody></tgroup></informaltable>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence(
                        "Steam.",
                        "Wear a visor.",
                        "Acid.",
                        "Wear gloves.",
                        "4. Torque.",
                        "Live wires."));
    assertThat(readExports(document).get(ExportFormat.HTML)).doesNotContain("shim");
  }

  @Test
  void wordStepIsExcludedWithOnlyItsIndentedContent() throws Exception {
    WordFixture word = new WordFixture(directory);
    word.addNumbering("decimal %1.");
    String indent = "<w:ind w:left='720'/>";
    String step = formatParagraph("Fit the shim.", WordFixture.formatNumbering(1, 0) + indent);
    Document document =
        addHulls(
            XmlFixture.createDocument(
                word.importBody(
                        step,
                        formatParagraph("Note: it is thin.", indent),
                        formatParagraph("Oil the shim.", indent),
                        formatTable(formatCell("", "A shim of 2 mm"))
                            .replace("<w:tbl>", "<w:tbl><w:tblPr><w:tblInd w:w='720'/></w:tblPr>"),
                        formatParagraph("The following steps need two people."),
                        formatTable(formatCell("", "85 Nm")),
                        formatTable(formatCell("", "WARNING") + formatCell("", "Steam.")),
                        formatTable(formatCell("", "DANGER"), formatCell("", "Live wires.")),
                        formatParagraph("WARNING"),
                        formatParagraph("Acid."),
                        formatParagraph("Wear gloves."),
                        formatParagraph("Fetch a visor."),
                        formatItem(0, "Torque."))
                    .root()));
    markNode(document, findNode(document, "Fit the shim.").parent(), "H1");

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence(
                        "1. [Not for hull H2]",
                        "two people.",
                        "85 Nm",
                        "Steam.",
                        "Live wires.",
                        "Acid.",
                        "Wear gloves.",
                        "Fetch a visor.",
                        "Torque.")
                    .contains("2. ")
                    .doesNotContain("shim", "condition"));
    XmlFixture.assertValidDocBook(
        5,
        List.of(
            Files.writeString(
                directory.resolve("h2.xml"), exportText(document, ExportFormat.XML))));
  }

  @Test
  void referenceQuotesAnExcludedWarningOrFootnote() throws IOException {
    Document document =
        importChapter(
            """
            <para>Use 50 Nm<footnoteref linkend='dry'/>. Heed <link linkend='gas'>the warning</link>.</para>
            <para condition='H1'>Use 60 Nm<footnote xml:id='dry'><para>Dry threads.</para></footnote></para>
            <section condition='H1'><title>Tank</title><warning xml:id='gas'><para>Gas.</para></warning></section>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) -> assertThat(text).as("%s", format).contains("Dry threads.", "Gas."));
    assertThat(readExports(document).get(ExportFormat.HTML)).doesNotContain("60 Nm", "Tank");
  }

  @Test
  void tableLosesOnlyRowsThatNoOtherCellDependsOn() throws IOException {
    Document document =
        importChapter(
            """
            <informaltable><tgroup cols='2'><thead><row condition='H1'><entry>Bolt</entry><entry>Nm</entry></row></thead><tbody>
            <row condition='H1'><entry>M8</entry><entry morerows='1'>25</entry></row><row><entry>M9</entry></row>
            <row condition='H1'><entry>M10</entry><entry>49</entry></row>
            <row><entry condition='H1'>M12</entry><entry>85</entry></row>
            </tbody></tgroup></informaltable>
            """);

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence("Bolt", "M8", "25", "M9", "M12 [condition: H1]", "85")
                    .doesNotContain("M10"));
  }

  @Test
  void ditaKeepsReusedContentOfAnExcludedTopicAndResolvesKeysForTheHull() throws Exception {
    String key =
        "<keydef keys='torque' product='%s'><topicmeta><keywords><keyword>%s Nm</keyword></keywords></topicmeta></keydef>";
    Document document =
        importSources(
            "map.ditamap",
            formatMap(
                key.formatted("H1", 50)
                    + key.formatted("H2 H3", 60)
                    + "<topicref href='Safety.dita' product='H1'/><topicref href='Fit.dita'/><topicref href='Fan.dita'/>"),
            "Safety.dita",
            formatTopic("Safety", "<note id='live' type='warning'><p>Live wires.</p></note>"),
            "Fan.dita",
            formatTopic("Fan", "<p>Belt.</p>").replace("<topic ", "<topic product='H3' "),
            "Fit.dita",
            formatTask(
                "Fit",
                """
                <steps><step product='H1'><cmd>Shim.</cmd></step>
                <step><note conref='Safety.dita#Safety/live'/><cmd>Torque to <keyword keyref='torque'/>.</cmd></step></steps>
                """));

    assertThat(readExports(document))
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence("1. [Not for hull H2] 2.", "Live wires.", "60 Nm")
                    .doesNotContain("50 Nm", "Shim", "Belt"));
    Map<String, String> files =
        XmlFixture.readArchive(exportBytes(document, ExportFormat.ZIP, null));
    assertThat(files).containsOnlyKeys("map.ditamap", "Fit.dita");
    XmlFixture.assertValidDita(XmlFixture.writeFiles(files, directory.resolve("h2")));
  }

  @Test
  void conditionOfASpannedRowStandsInItsOwnCell() throws IOException {
    Document document =
        importChapter(
            """
            <informaltable><tgroup cols='3'><tbody>
            <row condition='H1'><entry morerows='1'>Casing</entry><entry>50 Nm</entry><entry morerows='1'>Grease</entry></row>
            <row><entry>55 Nm</entry></row></tbody></tgroup></informaltable>
            """);

    assertThat(readExports(document).get(ExportFormat.HTML))
        .contains("Casing 50 Nm [condition: H1] Grease 55 Nm");
  }

  @Test
  void omissionLeavesNoBareNumberAndRenumbersNoContinuedList() throws IOException {
    Document document =
        importChapter(
            """
            <orderedlist condition='H1'><listitem><para>Shim.</para></listitem></orderedlist>
            <orderedlist continuation='continues'>
            <listitem><caution><para>Heavy.</para></caution><para condition='H1'>Shim.</para></listitem>
            <listitem><para>Lift.</para></listitem></orderedlist>
            """);
    Map<ExportFormat, String> texts = readExports(document);

    assertThat(List.of(texts.get(ExportFormat.HTML), texts.get(ExportFormat.XML)))
        .allMatch(text -> text.endsWith("2. Caution Heavy. [Not for hull H2] 3. Lift."));
  }

  @Test
  @ExpectedToFail(symptom = "Procedure 1-1 For H2")
  void titledProcedureKeepsItsNumberInDocBook() throws IOException {
    String procedure =
        "<procedure condition='%1$s'><title>For %1$s</title><step><para>Go.</para></step></procedure>";
    Document document = importChapter(procedure.formatted("H1") + procedure.formatted("H2"));

    assertThat(readExports(document).get(ExportFormat.XML)).contains("Procedure 1-2 For H2");
  }

  @Test
  void chaptersAndTablesKeepTheirNumbersAfterAnOmittedPartOrUnnumberedSection() throws IOException {
    String table =
        "<table><title>%s</title><tgroup cols='1'><tbody><row><entry>1</entry></row></tbody></tgroup></table>";
    Document book =
        importSources(
            "book.xml",
            formatBook(
                """
                <part condition='H1'><title>Tug</title><chapter><title>Winch</title><para>Grease.</para></chapter></part>
                <part><title>Hull</title><chapter><title>Tank</title><simplesect condition='H1'><title>Old</title>%s</simplesect>
                <simplesect><title>New</title>%s</simplesect></chapter></part>"""
                    .formatted(table.formatted("Shims"), table.formatted("Bolts"))));
    Document map =
        importSources(
            "map.ditamap",
            """
            <!DOCTYPE bookmap PUBLIC '-//OASIS//DTD DITA BookMap//EN' 'bookmap.dtd'><bookmap><title>Manual</title>
            <part navtitle='Tug' product='H1'><chapter href='Winch.dita'/></part>
            <part navtitle='Hull'><chapter href='Tank.dita'/></part></bookmap>""",
            "Winch.dita",
            formatTopic("Winch", "<p>Grease.</p>"),
            "Tank.dita",
            formatTopic("Tank", "<p>Drain.</p>"));

    assertThat(readExports(book).values()).allMatch(text -> text.contains("Table 2-2 Bolts"));
    for (Document document : List.of(book, map)) {
      assertThat(readExports(document).values())
          .allSatisfy(
              text ->
                  assertThat(text)
                      .contains("Part II Hull", "2 Tank")
                      .doesNotContain("Tug", "Winch", "Grease", "Shims"));
    }
  }

  @Test
  void stepAfterAGroupForOtherHullsDoesNotGetItsCondition() throws IOException {
    Document document =
        importChapter(
            "<procedure><step><para>Drain.</para><substeps condition='H1'><step><para>Bypass.</para></step></substeps></step></procedure>");
    applyEdit(
        document,
        new Operation.Insert(
            SourceFixture.listIds(document, "step").getFirst(),
            Position.LAST,
            new NodeContent("step", "", "Vent.", Map.of(), List.of(), List.of())));
    Path file =
        Files.writeString(
            directory.resolve("all.xml"), XmlFixture.exportText(document, ExportFormat.XML));

    for (Document copy : List.of(document, addHulls(XmlFixture.importDocument(file)))) {
      assertThat(readExports(copy).values())
          .allSatisfy(text -> assertThat(text).contains("b. Vent.").doesNotContain("Bypass"));
    }
  }

  @Test
  void stepWhoseTitleIsAWarningIsKept() throws IOException {
    Document document =
        importChapter(
            """
            <procedure><step condition='H1'><title>WARNING: Hot oil</title><para>Wait.</para></step>
            <step><para>Drain.</para></step></procedure>
            <itemizedlist condition='H1'><title>WARNING LAMPS</title><listitem><para>Red.</para></listitem></itemizedlist>""");

    assertThat(readExports(document).values())
        .allSatisfy(text -> assertThat(text).contains("Hot oil", "H1]").doesNotContain("LAMPS"));
  }

  @Test
  void comparisonOfASectionListsItsChangedAndDeletedGoverningWarnings() throws IOException {
    Document document =
        importChapter(
            """
            <warning><para>Vent below 2 bar.</para></warning><caution><para>Hot.</para></caution>
            <caution><para>Heavy.</para></caution><section><title>Cover</title><para>Open.</para></section>""");
    DocumentSnapshot before = document.createSnapshot();
    applyEdit(
        document,
        new Operation.Splice(findNode(document, "Vent below 2 bar.").id(), 11, 1, "1", null));
    applyEdit(
        document, new Operation.Delete(SourceFixture.listIds(document, "caution").getFirst()));
    DocumentSnapshot after = document.createSnapshot();
    Id section = findNode(document, "Cover").id();
    Comparison comparison = new Comparison(before, after, section, _ -> true);
    comparison.includeDerivedChanges(
        new Presenter(new ManualTree(before), () -> TargetIndex.build(before)),
        new Presenter(new ManualTree(after), () -> TargetIndex.build(after)));
    List<String> changes = new ArrayList<>();

    assertThat(
            comparison.reportChanges(
                section, 100, change -> changes.add(change.before() + " → " + change.after())))
        .isNull();
    assertThat(changes).containsExactly("Vent below 2 bar. → Vent below 1 bar.", "Hot. → ");
  }

  @Test
  void changeBarQuotesADeletedStepWithItsCondition() throws IOException {
    Document document =
        importChapter(
            "<procedure><step condition='H1'><para>11 bar</para></step><step><para>Light.</para></step></procedure>");
    DocumentSnapshot before = document.createSnapshot();
    List<Id> steps = SourceFixture.listIds(document, "step");
    applyEdit(document, new Operation.Delete(steps.getFirst()));
    ChangeBars bars =
        new ChangeBars(
            new Comparison(before, document.createSnapshot(), document.getRootId(), _ -> true),
            "A");

    assertThat(bars.findNotice(document.getNode(steps.getLast()).parent(), steps.getLast()))
        .isEqualTo("[Deleted: “11 bar” [condition: H1]]");
  }

  @Test
  void ditaHullHasItsOwnKeywordAndEachTopicThatItsEntriesName() throws Exception {
    Document document =
        importSources(
            "map.ditamap",
            formatMap(
                """
                <keydef keys='torque'><topicmeta><keywords><keyword product='H1'>50 Nm</keyword>
                <keyword product='H2'>80 Nm</keyword></keywords></topicmeta></keydef>
                <keydef keys='winch' href='Winch.dita'/>
                <topichead navtitle='Tug' product='H1'><topicref href='Winch.dita'/><topicref href='Tank.dita'/></topichead>
                <topicref href='Tank.dita'><topicref href='Fit.dita'/></topicref>
                <reltable><relrow><relcell><topicref href='Fit.dita'/></relcell>
                <relcell><topicref href='Winch.dita'/></relcell></relrow></reltable>
                """),
            "Winch.dita",
            formatTopic("Winch", "<p>Wire.</p>"),
            "Tank.dita",
            formatTopic("Tank", "<note type='warning'>Gas.</note><p>Harness.</p>"),
            "Fit.dita",
            formatTopic(
                "Fit", "<p>Use <keyword keyref='torque'/>. See <xref href='Tank.dita'/>.</p>"));
    Map<ExportFormat, String> texts = readExports(document);
    List<Path> files =
        XmlFixture.writeFiles(
            XmlFixture.readArchive(exportBytes(document, ExportFormat.ZIP, null)),
            directory.resolve("h2"));
    texts.put(
        ExportFormat.ZIP,
        SourceFixture.printText(XmlFixture.importDocument(directory.resolve("h2/map.ditamap"))));

    assertThat(texts.get(ExportFormat.JSONL)).contains("Gas.", "Harness.");
    texts.remove(ExportFormat.JSONL);
    assertThat(texts)
        .allSatisfy(
            (format, text) ->
                assertThat(text)
                    .as("%s", format)
                    .containsSubsequence(
                        "2 Tank",
                        "Gas.",
                        "Harness.",
                        "2.1 Fit",
                        "80 Nm",
                        "[for hull H2 in Section 2")
                    .doesNotContain("50 Nm", "Wire"));
    Id fit = new ManualTree(document).findSection(findNode(document, "Fit")).id();
    assertThat(new String(exportBytes(document, ExportFormat.HTML, fit), UTF_8)).contains("Gas.");
    XmlFixture.assertValidDita(files);
  }

  @Test
  void publicationDoesNotListAnExcludedModule() throws IOException {
    String content = "<description><para>%s</para></description>";
    Document document =
        importSources(
            "pm.xml",
            SourceFixture.formatPublication("040", "041"),
            "first.xml",
            XmlFixture.formatModule("040", "001", content.formatted("Impeller.")),
            "second.xml",
            XmlFixture.formatModule("041", "001", content.formatted("Strainer.")));
    markNode(document, SourceFixture.listIds(document, "dmodule").getFirst(), "H1");

    assertThat(exportText(document, ExportFormat.ZIP))
        .contains("Strainer.")
        .doesNotContain("Impeller.", "infoCode=\"040\"");
  }

  @Test
  void markingKeepsOtherConditionsAndRejectsUnknownHulls() throws IOException {
    Document document = importChapter("<para condition='expert'>Tune.</para>");
    Id paragraph = findNode(document, "Tune.").id();

    markNode(document, paragraph, "H3", "H1");
    assertThat(document.getNode(paragraph).attributes())
        .isEqualTo(Map.of("condition", "expert", "product", "H1;H3"));
    assertThatThrownBy(() -> exportBytes(document, ExportFormat.HTML, paragraph))
        .hasMessageContaining("is marked for other hulls than H2");
    markNode(document, paragraph);
    assertThat(document.getNode(paragraph).attributes())
        .isEqualTo(Map.of("condition", "expert", "product", ""));
    assertThatThrownBy(() -> markNode(document, paragraph, "H4"))
        .hasMessageContainingAll("H4", "[H1, H2, H3]");
    assertThatThrownBy(() -> Hulls.planListing(document, "H 4", true))
        .hasMessageContaining("without spaces");
    assertThatThrownBy(() -> Hulls.planListing(document, "h1", true))
        .hasMessageContaining("only in case");
    applyEdit(document, Hulls.planListing(document, "H2", false));
    assertThatThrownBy(() -> exportText(document, ExportFormat.JSONL))
        .hasMessageContainingAll("H2", "[H1, H3]");
  }

  /** A warning applies to each later step, unless a section or procedure around it has ended. */
  @Test
  void everyKeptStepOfARandomManualFollowsItsWarnings() throws IOException {
    int retainedCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Document document =
          addHulls(XmlFixture.createDocument(createRandomNode(random, "book", 0, new int[1])));
      Map<ExportFormat, String> exports = readExports(document);
      ManualTree tree = new ManualTree(document);
      List<NodeView> warnings = new ArrayList<>();
      for (NodeView node : XmlFixture.listNodes(document)) {
        List<NodeView> path = tree.listPath(node);
        if (node.type().equals("warning")) {
          warnings.add(node);
        } else if (node.type().equals("step") && !isForOtherHulls(path)) {
          for (NodeView warning : warnings) {
            List<NodeView> scopes =
                tree.listPath(warning).stream()
                    .filter(step -> step.type().matches("section|procedure"))
                    .toList();
            if (path.containsAll(scopes)) {
              retainedCount += isForOtherHulls(tree.listPath(warning)) ? 1 : 0;
              assertThat(exports.values())
                  .as("seed %d", seed)
                  .allSatisfy(
                      text -> assertThat(text).containsSubsequence(warning.text(), node.text()));
            }
          }
        } else if (node.type().equals("step")) {
          assertThat(exports.get(ExportFormat.HTML) + exports.get(ExportFormat.XML))
              .as("seed %d", seed)
              .doesNotContain(node.text());
        }
      }
    }
    assertThat(retainedCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"docbook4/gnucash/index.docbook", "dita/thunderbird/master_control.ditamap"})
  void realManualWithRandomMarkingsStaysValid(String path) throws Exception {
    XmlFixture.assumeCorpus();
    Document document = addHulls(XmlFixture.importDocument(XmlFixture.CORPUS.resolve(path)));
    int unfilteredLength = exportBytes(document, ExportFormat.ZIP, null).length;
    SplittableRandom random = new SplittableRandom(1);
    for (NodeView node : XmlFixture.listNodes(document)) {
      if (node.type().matches("para|p|step|li|listitem|row|sect2|topicref|cmd|ul|table")
          && random.nextInt(6) == 0) {
        markNode(document, node.id(), "H1");
      }
    }
    byte[] archive = exportBytes(document, ExportFormat.ZIP, null);
    List<Path> files = XmlFixture.writeFiles(XmlFixture.readArchive(archive), directory);

    assertThat(archive.length).isLessThan(unfilteredLength * 9 / 10);
    if (path.startsWith("dita")) {
      XmlFixture.assertValidDita(files);
    } else {
      XmlFixture.assertValidDocBook(4, files);
    }
    assertThat(readExports(document))
        .allSatisfy((_, text) -> assertThat(text).contains("[Not for hull H2]"));
  }

  @Test
  void stepWithWordsThatDidNotSeeItsMarkIsKeptUntilTheDismissal() throws Exception {
    Document document = importChapter("<procedure><step><para>Drain.</para></step></procedure>");
    Id paragraph = SourceFixture.listIds(document, "para").getFirst();
    Id seen = applyEdit(document, new Operation.Splice(paragraph, 0, 0, "Stop. ", null)).getId();
    markNode(document, SourceFixture.listIds(document, "step").getFirst(), "H1");
    Operation splice = new Operation.Splice(paragraph, 0, 0, "Lock it. ", null);
    document
        .prepareEdit("", List.of(splice, new Operation.Base(List.of(seen), Map.of())), 0)
        .commit();

    assertThat(exportText(document, ExportFormat.HTML)).contains("Lock it.");
    applyEdit(document, new Operation.Dismiss(document.listConflicts().getFirst().id()));
    assertThat(exportText(document, ExportFormat.HTML)).doesNotContain("Lock it.");
  }

  private static boolean isForOtherHulls(List<NodeView> path) {
    return path.stream().anyMatch(node -> "H1".equals(node.attributes().get("condition")));
  }

  private static NodeContent createRandomNode(
      SplittableRandom random, String type, int depth, int[] nodeCount) {
    List<String> childTypes =
        switch (type) {
          case "book" -> List.of("section");
          case "section" -> List.of("section", "warning", "sidebar", "procedure", "procedure");
          case "procedure", "step" -> List.of("step", "step", "warning", "sidebar");
          case "sidebar" -> List.of("warning");
          default -> List.of();
        };
    String text = type.matches("step|warning") ? type + " " + nodeCount[0]++ + " ends" : "";
    List<NodeContent> children = new ArrayList<>();
    for (int count = childTypes.isEmpty() || depth == 4 ? 0 : 3; count > 0; count--) {
      String childType = childTypes.get(random.nextInt(childTypes.size()));
      children.add(createRandomNode(random, childType, depth + 1, nodeCount));
    }
    Map<String, String> attributes =
        depth > 0 && random.nextInt(3) == 0
            ? Map.of("condition", random.nextBoolean() ? "H1" : "H1;H2")
            : Map.of();
    return new NodeContent(type, "", text, attributes, List.of(), children);
  }

  private Document importChapter(String content) throws IOException {
    return importSources(
        "book.xml", formatBook("<chapter><title>Pumps</title>" + content + "</chapter>"));
  }

  private Document importSources(String... pathsAndContents) throws IOException {
    return addHulls(SourceFixture.importSources(directory, pathsAndContents));
  }

  private static Document addHulls(Document document) {
    List.of("H1", "H2", "H3")
        .forEach(hull -> applyEdit(document, Hulls.planListing(document, hull, true)));
    return document;
  }

  private static void markNode(Document document, Id node, String... hulls) {
    Hulls.readHulls(document)
        .planMarking(new ManualTree(document), document.getNode(node), List.of(hulls))
        .forEach(operation -> applyEdit(document, operation));
  }

  /** Returns the text of each rendered export, and that of an import of each other one. */
  private Map<ExportFormat, String> readExports(Document document) throws IOException {
    Map<ExportFormat, String> texts = new LinkedHashMap<>();
    texts.put(ExportFormat.HTML, extractText(exportText(document, ExportFormat.HTML)));
    texts.put(
        ExportFormat.SITE,
        XmlFixture.readArchive(exportBytes(document, ExportFormat.SITE, null)).entrySet().stream()
            .filter(file -> file.getKey().matches("index.html|pages/.*"))
            .map(file -> extractText(file.getValue()))
            .collect(Collectors.joining(" ")));
    for (ExportFormat format : List.of(ExportFormat.XML, ExportFormat.JSONL)) {
      Path file = Files.writeString(directory.resolve("export"), exportText(document, format));
      texts.put(format, SourceFixture.printText(XmlFixture.importDocument(file)));
    }
    return texts;
  }

  private static String exportText(Document document, ExportFormat format) throws IOException {
    return new String(exportBytes(document, format, null), UTF_8);
  }

  private static byte[] exportBytes(Document document, ExportFormat format, @Nullable Id root)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document,
        new ExportRequest(format, ExportScope.MANUAL, root).withHull("H2"),
        BlobSource.EMPTY,
        output);
    return output.toByteArray();
  }
}
