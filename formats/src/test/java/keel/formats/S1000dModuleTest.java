package keel.formats;

import static keel.formats.SourceFixture.formatPublication;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportSubtree;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.findNode;
import static keel.formats.XmlFixture.formatModule;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which file an S1000D import takes for a module, and the status and content of its export. */
class S1000dModuleTest {
  private static final String VERIFICATION =
      "</dmAddress><dmStatus><qualityAssurance><firstVerification verificationType='tabtop'/>"
          + "<secondVerification verificationType='onobject'/></qualityAssurance></dmStatus>";

  @TempDir Path directory;

  @Test
  void differentFilesWithOneIdentityFailTheImport() {
    assertThatThrownBy(
            () -> importVariants(formatVariant("en-US", "35 Nm"), formatVariant("en-US", "50 Nm")))
        .hasMessageContainingAll("a.xml", "b.xml");
  }

  @Test
  void equalCopiesOfAModuleAreImportedOnce() throws IOException {
    String module = formatVariant("en-US", "50 Nm");
    assertThat(printText(importVariants(module, module))).containsOnlyOnce("50 Nm");
  }

  @Test
  void languageOfThePublicationIsPreferredInAnyCountry() throws IOException {
    assertThat(
            printText(
                importVariants(
                    formatVariant("de-DE", "Pumpe"), formatVariant("en-GB", "Impeller"))))
        .endsWith("Impeller");
    assertThatThrownBy(
            () -> importVariants(formatVariant("de-DE", "Pumpe"), formatVariant("fr-FR", "Pompe")))
        .hasMessageContainingAll("de-de", "fr-fr");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAnEditedModuleIsAnUnverifiedDraft(boolean hasDigest) throws IOException {
    Document unedited = importVerifiedModules(hasDigest);
    assertThat(exportText(unedited, ExportFormat.XML))
        .doesNotContain("unverified", "inWork=\"01\"");
    assertThat(printText(unedited)).doesNotContain("edited");

    for (int index = 0; index < listEdits(unedited).size(); index++) {
      Document document = importVerifiedModules(hasDigest);
      Operation operation = listEdits(document).get(index);
      applyEdit(document, operation);
      Map<String, String> files = XmlFixture.exportFiles(document);
      assertThat(files.get("a.xml"))
          .as("%s", operation)
          .contains("inWork=\"01\"")
          .containsOnlyOnce("<unverified/>")
          .doesNotContain("Verification");
      assertThat(files.get("b.xml"))
          .contains("inWork=\"00\"", "<firstVerification", "<secondVerification");
      assertThat(printText(document))
          .contains("issue 003-00 [edited since this issue]", "[unverified: edited since]");
      assertThat(printText(SourceFixture.reimportArchive(document, directory, "pm.xml")))
          .contains("issue 003-01")
          .doesNotContain("edited");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movedModuleStaysVerified(boolean hasDigest) throws IOException {
    Document document = importVerifiedModules(hasDigest);
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "dmodule").getFirst(),
            listIds(document, "pmEntry").getFirst(),
            Position.LAST));
    assertThat(exportText(document, ExportFormat.XML)).doesNotContain("unverified");
  }

  @Test
  void newEntryIsACommentUntilItListsAModule() throws IOException {
    Document document = importVerifiedModules(true);
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "content").getFirst(),
            Position.LAST,
            NodeContent.of("pmEntry", "Deck", "")));
    assertThat(XmlFixture.exportFiles(document).get("pm.xml"))
        .containsOnlyOnce("</pmEntry>")
        .contains("<!-- pmEntry: Deck -->");

    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "dmodule").getFirst(),
            listIds(document, "pmEntry").getLast(),
            Position.LAST));

    assertThat(XmlFixture.exportFiles(document).get("pm.xml"))
        .containsIgnoringWhitespaces("<pmEntry><pmEntryTitle>Deck</pmEntryTitle><dmRef>");
  }

  @Test
  void paragraphInAnEntryIsNotExportedAsItsChild() throws IOException {
    Document document = importVerifiedModules(true);
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "pmEntry").getFirst(),
            Position.LAST,
            NodeContent.of("para", "", "Overview")));
    assertThat(XmlFixture.exportFiles(document).get("pm.xml"))
        .doesNotContain("<para>")
        .contains("<!-- para: Overview -->");

    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "content").getFirst(),
            Position.LAST,
            XmlFixture.createParent(
                "pmEntry", "Deck", NodeContent.of("para", "", "Wear a harness"))));
    assertThat(XmlFixture.exportFiles(document).get("pm.xml"))
        .containsOnlyOnce("</pmEntry>")
        .contains("Wear a harness");
  }

  @Test
  void moduleIsVerifiedAgainOnceItHasItsImportedContent() throws IOException {
    Document document = importVerifiedModules(true);
    Id paragraph = findNode(document, "45 Nm").id();
    applyEdit(document, new Operation.Delete(paragraph));
    applyEdit(document, new Operation.Restore(paragraph));
    assertThat(exportText(document, ExportFormat.XML)).doesNotContain("unverified");
  }

  @Test
  void jsonLinesKeepTheStatusOfEachModule() throws IOException {
    Document document = importVerifiedModules(true);
    applyEdit(document, listEdits(document).getFirst());
    Document copy =
        importSources(directory, "copy.jsonl", exportText(document, ExportFormat.JSONL));
    assertThat(exportText(copy, ExportFormat.XML)).containsOnlyOnce("<unverified/>");
  }

  @ParameterizedTest
  @CsvSource({
    "warning,dmodule",
    "caution,dmodule",
    "warning,content",
    "warning,para",
    "caution,para"
  })
  void excerptHasTheTextOfARepositoryEntry(String kind, String rootType) throws IOException {
    Document document =
        importSources(
            directory,
            "pm.xml",
            formatPublication("520", "012"),
            "a.xml",
            formatModule(
                "520",
                "001",
                "<warningsAndCautionsRef><%1$sRef id='w' %1$sIdentNumber='gas'/></warningsAndCautionsRef><procedure><mainProcedure><proceduralStep %1$sRefs='w'><para>Enter</para></proceduralStep></mainProcedure></procedure>"
                    .formatted(kind)),
            "b.xml",
            formatModule(
                "012",
                "001",
                "<commonRepository><%1$sRepository><%1$sSpec><%1$sIdent %1$sIdentNumber='gas'/><warningAndCautionPara>Toxic fumes</warningAndCautionPara></%1$sSpec></%1$sRepository></commonRepository>"
                    .formatted(kind)));
    for (ExportFormat format : List.of(ExportFormat.XML, ExportFormat.ZIP)) {
      assertThat(
              exportSubtree(
                  document,
                  format,
                  listIds(document, rootType).get(rootType.equals("content") ? 1 : 0)))
          .containsSubsequence("Toxic fumes", "Enter");
    }
    assertThat(exportText(document, ExportFormat.XML))
        .containsOnlyOnce("Toxic fumes")
        .contains(kind + "Refs=\"w\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copyrightPara", "customBlock"})
  void importedListKeepsItsParent(String parentName) throws IOException {
    String content =
        "<%1$s>Owners:<randomList><listItem><para>Yard</para></listItem></randomList></%1$s>"
            .formatted(parentName);
    assertThat(
            exportText(
                importSources(directory, "a.xml", formatModule("040", "001", content)),
                ExportFormat.XML))
        .containsPattern("Owners:\\s*<randomList>");
  }

  private static List<Operation> listEdits(Document document) {
    Id first = findNode(document, "45 Nm").id();
    Id last = findNode(document, "Close").id();
    Id parent = listIds(document, "description").getFirst();
    return List.of(
        new Operation.Splice(first, 0, 1, "9", null),
        new Operation.Splice(last, 4, 1, "", null),
        new Operation.SetAttribute(first, "securityClassification", "02"),
        new Operation.SetAttribute(last, "securityClassification", null),
        new Operation.Relabel(listIds(document, "dmodule").getFirst(), "Fire pump"),
        new Operation.Delete(first),
        new Operation.Delete(last),
        new Operation.Move(first, parent, Position.LAST),
        new Operation.Move(last, listIds(document, "pmEntry").getFirst(), Position.LAST),
        new Operation.Insert(
            parent, Position.LAST, XmlFixture.createParent("levelledPara", "Seal")));
  }

  /** Without digests, the manual is as an earlier release imported it. */
  private Document importVerifiedModules(boolean hasDigest) throws IOException {
    Path publication =
        SourceFixture.writeSources(
            directory,
            "pm.xml",
            formatPublication("520", "720")
                .replace(
                    "</dmRefIdent>", "<issueInfo issueNumber='003' inWork='00'/></dmRefIdent>"),
            "a.xml",
            formatModule(
                    "520",
                    "003",
                    "<description><para securityClassification='01'>45 Nm</para><para securityClassification='01'>Close</para></description>")
                .replace("</dmAddress>", VERIFICATION),
            "b.xml",
            formatModule("720", "003", "<description><para>Open</para></description>")
                .replace("</dmAddress>", VERIFICATION));
    NodeContent root = Formats.importFile(publication).root();
    Document importer = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document document = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    document.integrate(
        List.of(
            applyEdit(
                importer,
                new Operation.Insert(
                    null, Position.LAST, hasDigest ? root : removeDigests(root)))));
    return document;
  }

  private static NodeContent removeDigests(NodeContent node) {
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    attributes.remove("keel-digest");
    return new NodeContent(
        node.type(),
        node.label(),
        node.text(),
        attributes,
        node.marks(),
        node.children().stream().map(S1000dModuleTest::removeDigests).toList());
  }

  private Document importVariants(String first, String second) throws IOException {
    String identification =
        "<pm><identAndStatusSection><pmAddress><pmIdent><pmCode pmNumber='1'/>%s</pmIdent></pmAddress></identAndStatusSection>"
            .formatted(formatLanguage("en-US"));
    return importSources(
        directory,
        "pm.xml",
        formatPublication("040").replace("<pm>", identification),
        "a.xml",
        first,
        "b.xml",
        second);
  }

  private static String formatVariant(String locale, String text) {
    return formatModule("040", "002", "<description><para>" + text + "</para></description>")
        .replace("<issueInfo", formatLanguage(locale) + "<issueInfo");
  }

  private static String formatLanguage(String locale) {
    return "<language languageIsoCode='%s' countryIsoCode='%s'/>"
        .formatted(locale.substring(0, 2), locale.substring(3));
  }
}
