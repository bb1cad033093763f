package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportedManual;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.formats.picture.PictureType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PictureTest {
  private static final Blob PUMP = createSvg("pump");
  private static final Blob VALVE = createSvg("valve");
  private static final BlobSource BLOBS =
      Map.of(PUMP.sha256(), PUMP.bytes(), VALVE.sha256(), VALVE.bytes())::get;

  private static final String DOCBOOK_CONTENT =
      """
      <title>Manual</title><chapter><title>Pumps</title>
      <para>Press <inlinemediaobject><imageobject><imagedata fileref="art/valve.svg"/></imageobject></inlinemediaobject></para>
      <para>Target</para>
      <figure><title>Pump</title><mediaobject><imageobject><imagedata fileref="art/pump.svg"/></imageobject></mediaobject></figure>
      </chapter></book>""";

  private static final Map<String, String> SOURCES =
      Map.of(
          "docbook5",
          "<book xmlns='http://docbook.org/ns/docbook' version='5.0'>" + DOCBOOK_CONTENT,
          "docbook4",
          "<book>" + DOCBOOK_CONTENT,
          "dita",
          """
          <!DOCTYPE map PUBLIC "-//OASIS//DTD DITA Map//EN" "map.dtd">
          <map><title>Manual</title><keydef keys="valve" href="art/valve.svg" format="svg"/>
          <topicref href="topics/pump.dita"/></map>""",
          "s1000d",
          "<!DOCTYPE dmodule [<!NOTATION svg SYSTEM 'svg'><!ENTITY ICN-1 SYSTEM 'art/pump.svg' NDATA svg>]>"
              + XmlFixture.formatModule(
                  "040",
                  "001",
                  """
                  <description><para>Press <symbol infoEntityIdent="ICN-2"/></para><para>Target</para>
                  <figure><title>Pump</title><graphic infoEntityIdent="ICN-1"/></figure></description>"""));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"docbook5", "docbook4", "dita", "s1000d"})
  void importedPicturesAreInEveryExportAndSurviveItsImport(String vocabulary) throws Exception {
    ImportedManual manual = importSource(SOURCES.get(vocabulary));
    Document document = XmlFixture.createDocument(manual.root());

    assertHasBothPictures(manual);
    assertThat(exportText(document, ExportFormat.HTML))
        .contains(formatDataUri(PUMP), formatDataUri(VALVE))
        .doesNotContain("[blob");
    assertThat(exportText(document, ExportFormat.JSONL)).contains(PUMP.sha256(), VALVE.sha256());
    List<Path> files = checkXmlExports(document, vocabulary);
    assertThat(files).anyMatch(file -> file.endsWith("art/pump.svg"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"docbook5", "docbook4", "dita", "s1000d"})
  void addedPicturesAreValidInTheVocabularyOfTheManual(String vocabulary) throws Exception {
    Document document = XmlFixture.createDocument(importSource(SOURCES.get(vocabulary)).root());
    NodeView target = XmlFixture.findNode(document, "Target");
    for (Id sibling : document.getChildren(target.parent())) {
      XmlFixture.applyEdit(document, new Operation.Delete(sibling));
    }
    NodeContent captioned = createImage(PUMP, "Label", "Seen from aft");
    NodeContent plain = createImage(VALVE, "", "");
    for (NodeContent content :
        List.of(
            captioned,
            plain,
            XmlFixture.createParent("procedure", "", XmlFixture.createParent("step", "", plain)),
            XmlFixture.createParent(
                "table",
                "",
                XmlFixture.createParent(
                    "row", "", XmlFixture.createParent("entry", "", captioned))),
            XmlFixture.createParent("warning", "", plain))) {
      XmlFixture.applyEdit(document, new Operation.Insert(target.parent(), Position.LAST, content));
    }

    for (ExportFormat format : List.of(ExportFormat.HTML, ExportFormat.XML)) {
      String text = exportText(document, format);
      assertThat(text).contains("Label", "Seen from aft");
      assertThat(text.replaceAll("<keydef.*", "").split("data:image/svg", -1)).as(text).hasSize(6);
    }
    checkXmlExports(document, vocabulary);
  }

  @Test
  void fileThatIsOutsideTheSourceTreeOrUnsupportedStaysAReference() throws Exception {
    Path outside = Files.write(directory.resolve("outside.svg"), PUMP.bytes());
    Path source = Files.createDirectory(directory.resolve("source"));
    Files.createSymbolicLink(source.resolve("link.svg"), outside);
    Files.writeString(source.resolve("plan.cgm"), "BEGMF");
    Files.write(source.resolve("large.svg"), Arrays.copyOf(PUMP.bytes(), Blob.MAX_BYTES + 1));
    String graphics =
        Stream.of(
                "../outside.svg",
                outside.toString(),
                "link.svg",
                "absent.png",
                "plan.cgm",
                "large.svg")
            .map("<graphic fileref='%s'/>"::formatted)
            .collect(Collectors.joining());

    ImportedManual manual = importSource("<book><title>Manual</title>" + graphics + "</book>");

    assertThat(listHashes(manual)).isEmpty();
    assertThat(String.join("\n", manual.pictures().listWarnings()))
        .containsSubsequence(
            "manual.xml:1",
            "is outside",
            "is outside",
            "is outside",
            "does not exist",
            "expected PNG",
            "16 MB");
    assertThat(exportText(XmlFixture.createDocument(manual.root()), ExportFormat.XML))
        .contains("plan.cgm");
  }

  @Test
  void jsonLinesImportReadsThePicturesBesideIt() throws Exception {
    Document document = XmlFixture.createDocument(importSource(SOURCES.get("docbook5")).root());
    Path file =
        Files.writeString(
            directory.resolve("manual.jsonl"), exportText(document, ExportFormat.JSONL));
    Files.write(
        Files.createDirectory(directory.resolve("pictures")).resolve(VALVE.sha256() + ".svg"),
        VALVE.bytes());

    ImportedManual manual = Formats.importFile(file);

    assertThat(listHashes(manual)).containsExactly(VALVE.sha256());
    assertThat(manual.pictures().listWarnings()).singleElement().asString().contains(PUMP.sha256());
  }

  @Test
  void missingPictureHasAPlaceholder() throws IOException {
    Document document =
        XmlFixture.createDocument(
            XmlFixture.createParent("book", "Manual", createImage(PUMP, "", "")));

    assertThat(XmlFixture.exportText(document, ExportFormat.HTML)).contains("[MISSING PICTURE");
  }

  @Test
  void svgIsDetectedAfterAnyProlog() {
    String svg =
        "\ufeff<?xml version='1.0'?>\r\n<!-- <a> --><!DOCTYPE svg PUBLIC 'a' 'b' [<!ENTITY c 'd'>]>\n<svg\n/>";

    assertThat(PictureType.detectType(svg.getBytes(UTF_8))).isEqualTo(PictureType.SVG);
    assertThat(PictureType.detectType(svg.getBytes(StandardCharsets.UTF_16LE)))
        .isEqualTo(PictureType.SVG);
    assertThat(PictureType.detectType("<html><svg/></html>".getBytes(UTF_8))).isNull();
  }

  /** Validates both XML exports, imports them again, and returns the files of the archive. */
  private List<Path> checkXmlExports(Document document, String vocabulary) throws Exception {
    Path single =
        Files.writeString(directory.resolve("single.xml"), exportText(document, ExportFormat.XML));
    Map<String, String> archive = XmlFixture.readArchive(exportBytes(document, ExportFormat.ZIP));
    List<Path> files = XmlFixture.writeFiles(archive, directory.resolve("archive"));
    assertHasBothPictures(Formats.importFile(single));
    assertHasBothPictures(Formats.importFile(directory.resolve("archive/manual.xml")));
    List<Path> xmlFiles = files.stream().filter(file -> !file.toString().endsWith(".svg")).toList();
    if (vocabulary.equals("dita")) {
      XmlFixture.assertValidDita(xmlFiles);
    } else if (vocabulary.startsWith("docbook")) {
      XmlFixture.assertValidDocBook(
          vocabulary.endsWith("5") ? 5 : 4, List.of(single, xmlFiles.getFirst()));
    }
    return files;
  }

  private ImportedManual importSource(String xml) throws IOException {
    Path source = directory.resolve("source");
    XmlFixture.writeFiles(
        Map.of(
            "manual.xml",
            xml,
            "art/pump.svg",
            new String(PUMP.bytes(), UTF_8),
            "art/valve.svg",
            new String(VALVE.bytes(), UTF_8),
            "ICN-2.SVG",
            new String(VALVE.bytes(), UTF_8),
            "topics/pump.dita",
            """
            <!DOCTYPE topic PUBLIC "-//OASIS//DTD DITA Topic//EN" "topic.dtd">
            <topic id="pump"><title>Pumps</title><body><p>Press <image keyref="valve"/></p><p>Target</p>
            <fig><title>Pump</title><image href="../art/pump.svg"><alt>A pump</alt></image></fig></body></topic>"""),
        source);
    return Formats.importFile(source.resolve("manual.xml"));
  }

  private static void assertHasBothPictures(ImportedManual manual) throws IOException {
    assertThat(manual.pictures().listWarnings()).isEmpty();
    assertThat(listHashes(manual)).containsOnly(PUMP.sha256(), VALVE.sha256());
  }

  private static List<String> listHashes(ImportedManual manual) throws IOException {
    List<String> hashes = new ArrayList<>();
    manual.pictures().forEachBlob(blob -> hashes.add(blob.sha256()));
    return hashes;
  }

  private static String exportText(Document document, ExportFormat format) throws IOException {
    return new String(exportBytes(document, format), UTF_8);
  }

  private static byte[] exportBytes(Document document, ExportFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document, new ExportRequest(format, ExportScope.MANUAL, null), BLOBS, output);
    return output.toByteArray();
  }

  private static NodeContent createImage(Blob blob, String label, String caption) {
    return new NodeContent(
        "image", label, caption, Map.of("blob", blob.sha256()), List.of(), List.of());
  }

  private static String formatDataUri(Blob blob) {
    return "data:image/svg+xml;base64," + Base64.getEncoder().encodeToString(blob.bytes());
  }

  private static Blob createSvg(String id) {
    return Blob.fromContent("image/svg+xml", ("<svg id='" + id + "'/>").getBytes(UTF_8));
  }
}
