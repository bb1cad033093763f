package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import holds everything that its source names, or says what it lacks. */
class ImportCompletenessTest {
  @TempDir Path directory;

  @Test
  void publicationIsImportedWithTheNewestIssueOfEachModule() throws IOException {
    writeFile(
        "DMC-old.XML",
        XmlFixture.formatModule("520", "001", "<description><para>Old text</para></description>"));
    writeFile(
        "DMC-new.XML",
        XmlFixture.formatModule("520", "002", "<description><para>Remove it</para></description>"));
    writeFile(
        "any name.xml",
        XmlFixture.formatModule(
            "720",
            "001",
            "<description><para>Undo "
                + XmlFixture.formatModuleReference("520")
                + "</para></description>"));
    writeFile("unrelated.xml", "<broken");
    Document document = XmlFixture.importDocument(writePublication("520", "720"));
    assertThat(listPrintedLines(document))
        .containsSubsequence(
            "1.1 Bilge pump – Task 520",
            "Remove it",
            "1.2 Bilge pump – Task 720",
            "Undo DMC-TUG-A-28-10-05-00A-520B-C Bilge pump – Task 520")
        .doesNotContain("Old text");
    Map<String, String> files = XmlFixture.exportFiles(document);
    assertThat(files).containsOnlyKeys("publication.xml", "DMC-new.XML", "any name.xml");
    assertThat(files.get("publication.xml")).doesNotContain("<dmodule");
    Document second =
        XmlFixture.importDocument(
            writeFile("export.xml", XmlFixture.exportText(document, ExportFormat.XML)));
    assertThat(second.getNodeCount()).isEqualTo(document.getNodeCount());
  }

  @Test
  void publicationWithoutItsModulesIsRefused() throws IOException {
    Path file = writePublication("520", "720");
    assertThatThrownBy(() -> Formats.importFile(file))
        .hasMessageContainingAll(
            "publication.xml:1: ", "DMC-TUG-A-28-10-05-00A-520B-C", "720B-C", "--allow-missing");
  }

  @Test
  void markdownTopicIsImportedAndExportedAsDita() throws Exception {
    writeFile(
        "valves.md",
        """
        \uFEFF# Valves\r
        \r
        Close to **50 Nm**.

        ## Sizes

        3. Drain
        4. Open

        | Bolt | Torque |
        | ---- | ------ |
        | M8   | 25     |

        See [](valves.md#sizes).
        """);
    Document document =
        XmlFixture.importDocument(
            writeFile(
                "tug.ditamap",
                "<!DOCTYPE map PUBLIC '-//OASIS//DTD DITA Map//EN' 'map.dtd'><map><title>Tug</title><topicref href='valves.md' format='markdown'/></map>"));
    assertThat(listPrintedLines(document))
        .containsSubsequence(
            "1 Valves",
            "Close to 50 Nm.",
            "1.1 Sizes",
            "3.",
            "Drain",
            "4.",
            "M8",
            "25",
            "See Section 1.1, “Sizes”.");
    assertThat(XmlFixture.exportFiles(document).get("tug.ditamap"))
        .contains("href=\"valves.md.dita\"");
    XmlFixture.assertValidDita(
        XmlFixture.writeFiles(XmlFixture.exportFiles(document), directory.resolve("export")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<map>\n<topicref href='one.xml'/>\n<topicref href='two.xml'/></map>",
        "<book xmlns:xi='http://www.w3.org/2001/XInclude'>\n<xi:include href='one.xml'/>\n<xi:include href='two.xml'/></book>",
        "<!DOCTYPE book [<!ENTITY a SYSTEM 'one.xml'><!ENTITY b SYSTEM 'two.xml'>]><book>\n&a;\n&b;</book>"
      })
  void everyMissingFileIsListedAndCanBeLeftOut(String xml) throws IOException {
    Path file = writeFile("source.xml", xml);
    assertThatThrownBy(() -> Formats.importFile(file))
        .hasMessageContainingAll(
            "source.xml:2: ", "one.xml", "source.xml:3: ", "two.xml", "--allow-missing");
    List<String> warnings = new ArrayList<>();
    Document document =
        XmlFixture.createDocument(
            Formats.importFile(file, new ImportOptions(null, _ -> {}, warnings::add)).root());
    assertThat(warnings).hasSize(2);
    assertThat(String.join(" ", listPrintedLines(document)))
        .contains("[missing: one.xml]", "[missing: two.xml]");
  }

  @Test
  void referenceKeepsItsEmptyChild() throws IOException {
    String reference = "<xref href=\"#t\"><keyword keyref=\"tool\"/></xref>";
    Document document =
        XmlFixture.importDocument(
            writeFile(
                "t.dita",
                "<topic id='t'><title>Tools</title><body><p>Use "
                    + reference
                    + "</p></body></topic>"));
    assertThat(XmlFixture.exportText(document, ExportFormat.XML)).contains(reference);
  }

  @ParameterizedTest
  @CsvSource({"UTF-8,ISO-8859-1", "UTF-8,UTF-16", "UTF-16LE,UTF-8", "UTF-16BE,windows-1252"})
  void byteOrderMarkOverridesTheDeclaration(String actual, String declared) throws IOException {
    String start = "\uFEFF<?xml version='1.0' encoding='" + declared + "'?>";
    Files.writeString(
        directory.resolve("part.xml"), start + "<para>90 °C</para>", Charset.forName(actual));
    Path file =
        Files.writeString(
            directory.resolve("book.xml"),
            start
                + "<!DOCTYPE book [<!ENTITY part SYSTEM 'part.xml'>]><book><title>Kühler</title>&part;</book>",
            Charset.forName(actual));
    NodeContent root = Formats.importFile(file).root();
    assertThat(root.label()).isEqualTo("Kühler");
    assertThat(root.children().getFirst().text()).isEqualTo("90 °C");
  }

  @Test
  void attributeNamesStayDistinctWhenEscaped() throws IOException {
    Map<String, String> attributes =
        new TreeMap<>(
            Map.of(
                "keel-vocabulary",
                "generic",
                "a b",
                "1",
                "a_x0020_b",
                "2",
                "xmlns:p",
                "urn:x",
                "xmlns:q",
                "urn:x",
                "p:c",
                "3",
                "q:c",
                "4"));
    Document document =
        XmlFixture.createDocument(
            new NodeContent("manual", "", "", attributes, List.of(), List.of()));
    assertThat(
            Formats.importFile(
                    writeFile("export.xml", XmlFixture.exportText(document, ExportFormat.XML)))
                .root()
                .attributes())
        .containsAllEntriesOf(Map.of("a_x0020_b_", "1", "a_x0020_b", "2", "p:c", "3", "q:c_", "4"));
  }

  @Test
  void procedureInAnS1000dStepBecomesSubsteps() throws IOException {
    Document document =
        XmlFixture.importDocument(
            writeFile(
                "module.xml",
                XmlFixture.formatModule(
                    "520",
                    "001",
                    "<procedure><commonInfo><para>Scope</para></commonInfo><mainProcedure><proceduralStep><para>Stop</para></proceduralStep></mainProcedure></procedure>")));
    NodeContent procedure =
        XmlFixture.createParent("procedure", "", NodeContent.of("step", "", "Lock"));
    Id step = XmlFixture.findNode(document, "Stop").parent();
    XmlFixture.applyEdit(
        document, new Operation.Insert(step, Position.LAST, NodeContent.of("warning", "", "Hot")));
    XmlFixture.applyEdit(document, new Operation.Insert(step, Position.LAST, procedure));
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            XmlFixture.findNode(document, "Scope").parent(), Position.LAST, procedure));
    assertThat(XmlFixture.exportText(document, ExportFormat.XML).replaceAll(">\\s+<", "><"))
        .contains(
            "<para>Scope</para><para><sequentialList><listItem><para>Lock</para></listItem></sequentialList></para>",
            "<proceduralStep><warning><warningAndCautionPara>Hot</warningAndCautionPara></warning><para>Stop</para>"
                + "<proceduralStep><para>Lock</para></proceduralStep></proceduralStep>");
    assertThat(listPrintedLines(document)).containsSubsequence("1.", "Stop", "1.1.", "Lock");
  }

  private static List<String> listPrintedLines(Document document) throws IOException {
    return XmlFixture.listPrintedLines(XmlFixture.exportText(document, ExportFormat.HTML));
  }

  private Path writePublication(String... infoCodes) throws IOException {
    return writeFile(
        "publication.xml",
        "<pm><content><pmEntry><pmEntryTitle>Pumps</pmEntryTitle>"
            + Stream.of(infoCodes)
                .map(XmlFixture::formatModuleReference)
                .collect(Collectors.joining())
            + "</pmEntry></content></pm>");
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  @Test
  void invalidByteOfAnEntityInALegacyEncodingIsRefused() throws IOException {
    Path file =
        SourceFixture.writeSources(
            directory,
            "a.xml",
            "<!DOCTYPE para [<!ENTITY gap SYSTEM 'gap.xml'>]><para>&gap;</para>");
    Files.writeString(
        file.resolveSibling("gap.xml"),
        "<?xml version='1.0' encoding='windows-1252'?>5 \u0081m",
        StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> Formats.importFile(file)).hasMessageContaining("not valid");
  }

  @Test
  void replacementCharacterThatALegacyFileNamesIsKept() throws IOException {
    assertThat(
            SourceFixture.printText(
                SourceFixture.importSources(
                    directory,
                    "a.xml",
                    "<?xml version='1.0' encoding='windows-1252' standalone='no'?><!DOCTYPE para [<!ENTITY gap SYSTEM 'gap.xml'><!ENTITY none SYSTEM 'none.xml'>]><para>&#xFFFD; &none;&gap;</para>",
                    "gap.xml",
                    "<?xml encoding='UTF-8'?>\uFFFD",
                    "none.xml",
                    "")))
        .endsWith("\uFFFD \uFFFD");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<topicref href='valves.adoc' format='asciidoc'/>",
        "<topicref href='valves.adoc' navtitle='Valves'/>",
        "<keydef keys='v' href='valves.adoc'/><keydef keys='p' href='p.png'/><topicref keyref='v'/>"
      })
  void printedTopicInAnUnreadFormatIsNamed(String entries) throws IOException {
    ImportedManual manual =
        Formats.importFile(
            SourceFixture.writeSources(
                directory,
                "a.ditamap",
                SourceFixture.formatMap(entries),
                "valves.adoc",
                "= Valves"));
    assertThat(manual.warnings()).singleElement().asString().contains("a.ditamap:1", "valves.adoc");
    if (!entries.contains("keyref")) {
      assertThat(SourceFixture.printText(XmlFixture.createDocument(manual.root())))
          .contains("valves.adoc");
    }
  }

  @ParameterizedTest
  @CsvSource({"'seal ',seal", "seal,' seal '"})
  void spacesAroundAnIdAreIgnored(String id, String reference) throws IOException {
    String book =
        "<book><chapter id='%s'><title>Seals</title><para>See <xref linkend='%s'/></para></chapter></book>"
            .formatted(id, reference);
    assertThat(SourceFixture.printText(SourceFixture.importSources(directory, "a.xml", book)))
        .endsWith("See Chapter 1, “Seals”");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<para>10–15</para>", "<para role='10–15'/>"})
  void windowsByteInALatinOneFileIsReportedWithItsLine(String content) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.xml"),
            "<?xml version='1.0' encoding='ISO-8859-1'?>\n<book>\n" + content + "</book>",
            Charset.forName("windows-1252"));
    assertThatThrownBy(() -> Formats.importFile(file))
        .hasMessageContainingAll("a.xml:3", "0x96", "windows-1252");
  }

  @Test
  void entitiesOfAMissingDeclarationFileAreMarkedAsGaps() throws IOException {
    Path file =
        SourceFixture.writeSources(
            directory,
            "a.xml",
            "<!DOCTYPE book [<!ENTITY % e SYSTEM 'e.ent'> %e;]><book><para role='&kind;'>Edition &edition; &ndash; &part;</para></book>");
    assertThatThrownBy(() -> Formats.importFile(file))
        .hasMessageContainingAll("e.ent", "--allow-missing");
    NodeContent root = Formats.importFile(file, new ImportOptions(null, _ -> {}, _ -> {})).root();
    assertThat(root.children().getFirst().text())
        .isEqualTo("Edition [missing: &edition;] – [missing: &part;]");
  }
}
