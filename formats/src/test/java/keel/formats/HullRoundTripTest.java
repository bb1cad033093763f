package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.formats.SourceFixture.extractText;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The import of an export for the hull H2 reads as the HTML for that hull does. */
class HullRoundTripTest {
  @TempDir Path directory;

  @Test
  void warningInAFootnoteOutlivesItsExcludedParagraph() throws IOException {
    Document document =
        importChapter(
            """
            <para condition='H1'>Open.<footnote><warning><para>Fumes.</para></warning></footnote></para>
            <procedure><step><para>Weld.</para></step></procedure>""");

    assertThat(printExport(document, ExportFormat.HTML)).contains("Fumes.");
  }

  @ParameterizedTest
  @EnumSource(names = {"XML", "JSONL"})
  @ExpectedToFail(symptom = "\\[the import].* \\[1] Dry\\.")
  void footnoteKeepsItsNumberAfterAnOmittedOne(ExportFormat format) throws IOException {
    Document document =
        importChapter(
            """
            <para condition='H1'>60 Nm<footnote><para>Oiled.</para></footnote></para>
            <para>50 Nm<footnote><para>Dry.</para></footnote></para>""");
    assertThat(printExport(document, ExportFormat.HTML)).contains("[2] Dry.");

    assertThat(printExport(document, format)).as("the import").contains("[2] Dry.");
  }

  @Test
  @ExpectedToFail(symptom = "1\\.2 Tank Drain\\. 1\\.2 Close")
  void paragraphAfterASubsectionRepeatsNoSectionNumber() throws IOException {
    Document document =
        importChapter(
            """
            <section condition='H1'><title>Winch</title><para>Grease.</para></section>
            <section><title>Tank</title><para>Drain.</para></section>""");
    applyEdit(
        document,
        new Operation.Insert(
            XmlFixture.findNode(document, "Pumps").id(),
            Position.LAST,
            NodeContent.of("para", "", "Close.")));

    assertThat(printExport(document, ExportFormat.XML)).containsOnlyOnce("1.2");
  }

  @Test
  @ExpectedToFail(symptom = "<listitem> <para/> </listitem>")
  void listWhoseItemsAreAllOmittedGetsNoEmptyItem() throws IOException {
    Document document =
        importChapter(
            "<para>Tools:</para><itemizedlist><listitem condition='H1'><para>Shim.</para></listitem></itemizedlist>");

    assertThat(exportText(document, ExportFormat.XML))
        .doesNotContainPattern("<listitem>\\s*<para/>\\s*</listitem>|<listitem/>");
  }

  @Test
  @ExpectedToFail(symptom = "See \\[missing: shim]")
  void referenceToOmittedContentKeepsItsWordsInJsonLines() throws IOException {
    Document document =
        importChapter(
            """
            <procedure><step><para>See <xref linkend='shim'/>.</para></step>
            <step xml:id='shim' condition='H1'><para>Fit the shim.</para></step></procedure>""");
    assertThat(printExport(document, ExportFormat.HTML)).contains("See Step 2");

    assertThat(printExport(document, ExportFormat.JSONL)).contains("See Step 2");
  }

  @Test
  @ExpectedToFail(symptom = "H1] Fit the shim\\. 2\\. Torque")
  void s1000dStepThatAppliesOnlyToAnotherHullIsOmitted() throws IOException {
    Document document =
        importModule(
            """
            <referencedApplicGroup><applic id='a'>
            <assert applicPropertyIdent='hull' applicPropertyType='prodattr' applicPropertyValues='H1'/>
            </applic></referencedApplicGroup><procedure><mainProcedure>
            <proceduralStep applicRefId='a'><para>Fit the shim.</para></proceduralStep>
            <proceduralStep><para>Torque.</para></proceduralStep></mainProcedure></procedure>""");

    assertThat(printExport(document, ExportFormat.HTML)).doesNotContain("Fit the shim.");
  }

  @Test
  @ExpectedToFail(symptom = "<para condition=\"H2\">")
  void s1000dExportOfAHullMarkHasNoAttributeThatItsSchemaLacks() throws IOException {
    Document document = importModule("<description><para>Drain.</para></description>");
    for (Operation operation :
        Hulls.readHulls(document)
            .planMarking(
                new ManualTree(document), XmlFixture.findNode(document, "Drain."), List.of("H2"))) {
      applyEdit(document, operation);
    }

    assertThat(exportText(document, ExportFormat.XML))
        .contains("Drain.")
        .doesNotContainPattern(" (condition|product)=");
  }

  private Document importChapter(String content) throws IOException {
    return importSource(formatBook("<chapter><title>Pumps</title>" + content + "</chapter>"));
  }

  private Document importModule(String content) throws IOException {
    return importSource(XmlFixture.formatModule("520", "001", content));
  }

  private Document importSource(String xml) throws IOException {
    Document document = SourceFixture.importSources(directory, "source.xml", xml);
    List.of("H1", "H2")
        .forEach(hull -> applyEdit(document, Hulls.planListing(document, hull, true)));
    return document;
  }

  private String printExport(Document document, ExportFormat format) throws IOException {
    String text = exportText(document, format);
    return format == ExportFormat.HTML
        ? extractText(text)
        : printText(
            XmlFixture.importDocument(Files.writeString(directory.resolve("export"), text)));
  }

  private static String exportText(Document document, ExportFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document,
        new ExportRequest(format, ExportScope.MANUAL, null).withHull("H2"),
        BlobSource.EMPTY,
        output);
    return output.toString(UTF_8);
  }
}
