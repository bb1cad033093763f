package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.importer.ImportedManual;
import keel.formats.jsonl.ExportScope;
import keel.formats.presentation.Hulls;
import keel.testing.ExpectedToFail;
import org.apache.pdfbox.Loader;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.PDResources;
import org.apache.pdfbox.pdmodel.graphics.image.PDImage;
import org.apache.pdfbox.pdmodel.interactive.documentnavigation.outline.PDOutlineItem;
import org.apache.pdfbox.rendering.PDFRenderer;
import org.apache.pdfbox.text.PDFTextStripper;
import org.apache.pdfbox.text.TextPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the exported sheets with PDFBox, which shares no layout code with the renderer. */
class PdfExportTest {
  private static final double SIDE_MARGIN = 56.5;
  private static final String FILLER = "<para>Filler.</para>";

  /** A 1 × 1 lossless WebP file. */
  private static final String WEBP = "UklGRhoAAABXRUJQVlA4TA0AAAAvAAAAEAcQERGIiP4HAA==";

  @TempDir Path directory;

  private final Map<String, byte[]> blobs = new HashMap<>();

  /** The text of each sheet with single spaces, and every glyph of the document. */
  private record Sheets(PDDocument document, List<String> texts, List<TextPosition> glyphs) {
    int findSheet(String text) {
      List<Integer> indexes =
          IntStream.range(0, texts.size())
              .filter(index -> texts.get(index).contains(text))
              .boxed()
              .toList();
      assertThat(indexes).as("the sheets with \"%s\"", text).hasSize(1);
      return indexes.getFirst();
    }

    String joinTexts() {
      return String.join(" ", texts);
    }

    TextPosition findGlyph(String character) {
      return glyphs.stream()
          .filter(glyph -> glyph.getUnicode().equals(character))
          .findFirst()
          .orElseThrow();
    }
  }

  @Test
  void tabOfAListingAdvancesToTheNextTabStop() throws IOException {
    StringBuilder lines = new StringBuilder(" ".repeat(16) + "@\n");
    for (int length = 0; length < 16; length++) {
      lines.append("x".repeat(length)).append(length < 8 ? "\t<emphasis>\t</emphasis>" : "\t");
      lines.append("@\n");
    }

    Sheets sheets = exportSheets(importBook("<programlisting>" + lines + "</programlisting>"));

    assertThat(sheets.glyphs().stream().filter(glyph -> glyph.getUnicode().equals("@")))
        .extracting(glyph -> Math.round(glyph.getX() - sheets.findGlyph("@").getX()))
        .hasSize(17)
        .containsOnly(0);
  }

  @Test
  void hasContentsBookmarksAndTheReleaseAndApprovalOnEachSheet() throws IOException {
    Document document =
        importBook(
            repeatMarkup(
                6,
                index ->
                    "<chapter><title>Pump%1$d</title><para>Start%1$d.</para>%2$s<section><title>Seal%1$d</title><para>Inner%1$d.</para>%2$s</section></chapter>"
                        .formatted(index, FILLER.repeat(50))));
    Id draft = findNode(document, "Seal3").id();
    Sheets sheets =
        exportSheets(
            document,
            new ExportRequest(
                ExportFormat.PDF,
                ExportScope.MANUAL,
                null,
                "Release B",
                ChangeBars.NONE,
                id -> id.equals(draft) ? "Draft: not approved" : "Approved by Ada",
                UnaryOperator.identity()));

    for (int index = 0; index < sheets.texts.size(); index++) {
      assertThat(sheets.texts.get(index))
          .contains("Manual. Release B. Version ", "Page " + (index + 1))
          .containsAnyOf(" — Approved by Ada", " — Draft: not approved");
    }
    assertThat(sheets.texts.get(sheets.findSheet("Inner3.") + 1))
        .contains("4.1 Seal3 — Draft: not approved")
        .doesNotContain("Approved");
    PDOutlineItem chapter =
        sheets.document.getDocumentCatalog().getDocumentOutline().getFirstChild();
    for (int index = 0; index < 6; index++, chapter = chapter.getNextSibling()) {
      int sectionSheet = sheets.findSheet("Inner" + index + ".");
      assertThat(sheets.texts.getFirst())
          .contains(
              "Pump" + index + " " + (sheets.findSheet("Start" + index + ".") + 1) + " ",
              "Seal" + index + " " + (sectionSheet + 1));
      assertThat(chapter.getTitle()).endsWith("Pump" + index);
      assertThat(chapter.getFirstChild().findDestinationPage(sheets.document))
          .isEqualTo(sheets.document.getPage(sectionSheet));
    }
  }

  @Test
  void keepsAWarningOnTheSheetOfItsStep() throws IOException {
    String step = "<para>Step# " + "word ".repeat(60) + "</para><para>End#</para>";
    List<String> layouts =
        List.of(
            "W<procedure><title>Drain</title><para>First this.</para><step>S</step></procedure>",
            "<procedure><step><para>Before</para></step><step>WS</step></procedure>",
            "<procedure><step>SW</step></procedure>",
            "<procedure><step><para>Before</para>W</step><step>S</step></procedure>",
            "W<note><para>A note.</para></note><orderedlist><listitem>S</listitem></orderedlist>");
    int offsetCount = 14; // The filler moves each layout over the end of the sheet.
    int caseCount = layouts.size() * offsetCount;
    Sheets sheets =
        exportSheets(
            importBook(
                repeatMarkup(
                    caseCount,
                    index ->
                        ("<chapter><title>Case</title><para>Top#</para>"
                                + FILLER.repeat(24 + index % offsetCount)
                                + layouts
                                    .get(index / offsetCount)
                                    .replace("S", step)
                                    .replace("W", "<warning><para>Hazard#</para></warning>")
                                + "</chapter>")
                            .replace("#", index + "."))));

    int movedCount = 0;
    for (int index = 0; index < caseCount; index++) {
      int sheet = sheets.findSheet("Hazard" + index + ".");
      assertThat(sheets.texts.get(sheet)).contains("Step" + index + ".", "End" + index + ".");
      movedCount += sheet - sheets.findSheet("Top" + index + ".");
    }
    assertThat(movedCount).isBetween(layouts.size(), caseCount - layouts.size());
  }

  @Test
  void cutsOffNoColumnWordOrTallBlock() throws IOException {
    String lines = repeatMarkup(90, index -> "<para>#" + index + ".</para>");
    String url = "x".repeat(400);
    Sheets sheets =
        exportSheets(
            importBook(
                "<chapter><title>Wide</title><informaltable><tgroup cols='14'><thead><row>"
                    + repeatMarkup(14, index -> "<entry>Measurement_point" + index + "</entry>")
                    + "</row></thead><tbody>"
                    + repeatMarkup(
                        150,
                        row ->
                            "<row>"
                                + repeatMarkup(
                                    14, column -> "<entry>1250." + row + "/" + column + "</entry>")
                                + "</row>")
                    + "</tbody></tgroup></informaltable><para>"
                    + url
                    + "</para><programlisting>"
                    + url
                    + "</programlisting><warning>"
                    + lines.replace("#", "Hazard")
                    + "</warning><informaltable><tgroup cols='2'><thead><row><entry>"
                    + lines.replace("#", "Header")
                    + "</entry></row></thead><tbody><row><entry morerows='1'>"
                    + lines.replace("#", "Cell")
                    + "</entry><entry>Upper</entry></row><row><entry>Lower</entry></row></tbody></tgroup></informaltable>"
                    + "<itemizedlist><listitem><para>Nested</para>".repeat(40)
                    + "</listitem></itemizedlist>".repeat(40)
                    + "</chapter>"));

    assertThat(sheets.glyphs)
        .allMatch(
            glyph ->
                glyph.getEndX() <= glyph.getPageWidth() - SIDE_MARGIN
                    && glyph.getY() < glyph.getPageHeight() - 22);
    assertThat(sheets.findGlyph("/").getPageWidth())
        .as("the width of a landscape sheet")
        .isEqualTo(842);
    assertThat(sheets.glyphs).filteredOn(glyph -> glyph.getUnicode().equals("x")).hasSize(800);
    assertThat(sheets.texts.get(sheets.findSheet("1250.149/13"))).contains("Measurement_point13");
    for (int index = 0; index < 90; index++) {
      assertThat(sheets.joinTexts())
          .contains("Hazard" + index + ".", "Header" + index + ".", "Cell" + index + ".")
          .contains("1250." + index + "/" + index % 14 + " ");
    }
    assertThat(sheets.joinTexts()).contains("Upper", "Lower");
    assertThat(sheets.joinTexts().split("Nested", -1)).hasSize(41);
  }

  @Test
  void noValueReachesIntoTheNextCell() throws IOException {
    List<String> words =
        List.of("Min", ".002", ".004", "/", ",5", "(", ")", ":", "!", "\"", "扭矩。", "「トルク」");
    Random random = new Random(1);
    String table =
        "<informaltable><tgroup cols='5'><tbody><row><entry>%s</entry><entry>§ %s</entry>"
            + "<entry>%2$s</entry>".repeat(3)
            + "</row></tbody></tgroup></informaltable>";
    Sheets sheets =
        exportSheets(
            importBook(
                repeatMarkup(
                    30,
                    index ->
                        "<chapter><title>A</title>"
                            + table.formatted(
                                "<emphasis>"
                                    + repeatMarkup(
                                        2 + index,
                                        _ -> words.get(random.nextInt(words.size())) + " ")
                                    + "¶</emphasis>",
                                "many more words ".repeat(12))
                            + "</chapter>")));

    List<TextPosition> cell = new ArrayList<>();
    int tableCount = 0;
    for (TextPosition glyph : sheets.glyphs) {
      if (glyph.getFont().getName().contains("Oblique")) {
        cell.add(glyph);
      } else if (glyph.getUnicode().equals("§")) {
        assertThat(cell).isNotEmpty().allMatch(other -> other.getEndX() < glyph.getX());
        cell.clear();
        tableCount++;
      }
    }
    assertThat(tableCount).isEqualTo(30);
  }

  @Test
  void raisesAnAccentAboveATallLetter() throws IOException {
    Sheets sheets =
        exportSheets(importBook("<chapter><title>A</title><para>Q\u0307 q</para></chapter>"));
    Sheets plain = exportSheets(importBook("<chapter><title>A</title><para>Q q</para></chapter>"));

    TextPosition letter = plain.findGlyph("Q");
    BufferedImage image = new PDFRenderer(sheets.document).renderImage(sheets.findSheet(" q"), 8);
    int baseline = (int) (8 * sheets.findGlyph("q").getY());
    int capitalHeight = (int) (8 * 0.78 * letter.getFontSizeInPt());
    assertThat(
            image.getRGB(
                (int) (8 * letter.getX()), baseline - capitalHeight - 12, 50, 12, null, 0, 50))
        .contains(0xFF000000);
  }

  @Test
  void printsASourceAndAPictureBeyondTheParsersDefaultLimits() throws IOException {
    Sheets sheets =
        exportSheets(
            importBook(
                "<chapter><title>A</title>"
                    + ("<para>" + "&lt;&amp;&gt; ".repeat(350) + "</para>").repeat(100)
                    + formatSvg(
                        "<!DOCTYPE svg [<!ENTITY fill 'fill:red'>]>",
                        "<rect style='&fill;' width='1' height='1'/>".repeat(3000)
                            + "<text y='20'>Valve</text>")
                    + "<section><title>B</title>".repeat(110)
                    + "<para>Innermost</para>"
                    + "</section>".repeat(110)
                    + "</chapter>"));

    assertThat(sheets.joinTexts()).contains("Valve", "Innermost").doesNotContain("NOT PRINTED");
  }

  @Test
  void printsEveryCharacterOrItsCode() throws IOException {
    String text = "≤ 5 µm ± Ω ° ² ⌀ Момент Ελλάς 扭矩 トルク";
    Sheets sheets =
        exportSheets(
            importBook(
                ("<chapter><title>A</title><para>T</para><para><emphasis role='bold'>T</emphasis></para>"
                        + "<para><emphasis>T</emphasis></para><programlisting>T</programlisting>"
                        + "<para>§<superscript>¶</superscript><subscript>†</subscript> 토𝟘 &lt;fo:block/></para></chapter>")
                    .replace("T", text)));

    assertThat(sheets.joinTexts().split(text, -1)).hasSize(5);
    assertThat(sheets.joinTexts())
        .contains("[U+D1A0][U+1D7D8] <fo:block/>", "Characters that the PDF fonts lack: 2;");
    assertThat(sheets.findGlyph("§").getY())
        .isBetween(sheets.findGlyph("¶").getY() + 2, sheets.findGlyph("†").getY() - 1);
  }

  @Test
  void drawsABarBesideEachChangeOnly() throws IOException {
    Document document =
        importBook(
            """
            <chapter><title>A</title><para>§</para><para>Old</para><para>†</para>
            <informaltable><tgroup cols='2'><tbody><row><entry>¶</entry><entry>Same</entry></row>
            <row><entry>50</entry><entry>‡</entry></row></tbody></tgroup></informaltable></chapter>""");
    DocumentSnapshot before = document.createSnapshot();
    for (String text : List.of("§", "50")) {
      applyEdit(document, new Operation.Splice(findNode(document, text).id(), 0, 0, "1", null));
    }
    applyEdit(document, new Operation.Delete(findNode(document, "Old").id()));
    ChangeBars bars =
        new ChangeBars(
            new Comparison(before, document.createSnapshot(), document.getRootId(), _ -> true),
            "Release A");
    Sheets sheets =
        exportSheets(
            document,
            new ExportRequest(
                ExportFormat.PDF,
                ExportScope.MANUAL,
                null,
                "",
                bars,
                _ -> "",
                UnaryOperator.identity()));

    BufferedImage image = new PDFRenderer(sheets.document).renderImage(sheets.findSheet("§"));
    assertThat(List.of("§", "“", "†", "¶", "‡"))
        .filteredOn(
            character ->
                IntStream.range(542, 560)
                    .anyMatch(
                        x -> image.getRGB(x, (int) sheets.findGlyph(character).getY() - 3) != -1))
        .containsExactly("§", "“", "‡");
    assertThat(sheets.joinTexts()).contains("[Deleted: “Old”]", "a change since Release A");
  }

  @Test
  void printsEachTypeOfPictureOrSaysThatItCannot() throws IOException {
    BufferedImage wideImage = new BufferedImage(2000, 100, BufferedImage.TYPE_INT_RGB);
    List<String> pictures = new ArrayList<>();
    for (String type : List.of("png", "jpg", "gif")) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      ImageIO.write(wideImage, type, content);
      pictures.add(formatPicture(content.toByteArray()));
    }
    pictures.add(formatPicture(Base64.getDecoder().decode(WEBP)));
    pictures.add(formatSvg("", "<text y='20' font-family='Arial'>Valve ≤ 5 扭 토</text>"));
    pictures.add(formatSvg("", "<rect width='9'"));
    pictures.add(formatSvg("", "<foreignObject><p>60 Nm</p></foreignObject>"));
    Sheets sheets =
        exportSheets(
            importBook("<chapter><title>A</title>" + String.join("", pictures) + "</chapter>"));

    // The fifth is the alpha mask of the WebP picture.
    assertThat(sheets.document.getPage(0).getResources().getXObjectNames()).hasSize(5);
    assertThat(sheets.joinTexts().replace(" ", "")).contains("Valve≤5扭[U+D1A0]");
    assertThat(sheets.joinTexts().split("PICTURE NOT PRINTED", -1)).hasSize(3);
  }

  @Test
  @ExpectedToFail(symptom = "\\[U\\+232D] 0\\.05, \\[U\\+2316]")
  void printsGeometricToleranceSymbols() throws IOException {
    String chapter = "<chapter><title>A</title><para>⌭ 0.05, ⌖ 0.1</para></chapter>";

    assertThat(exportSheets(importBook(chapter)).joinTexts()).contains("⌭", "⌖");
  }

  @Test
  @ExpectedToFail(value = "The embedded fonts have no Hangul.", symptom = "U\\+D1A0")
  void printsKoreanText() throws IOException {
    String chapter = "<chapter><title>A</title><para>토크</para></chapter>";

    assertThat(exportSheets(importBook(chapter)).joinTexts()).contains("토크");
  }

  @Test
  @ExpectedToFail(
      value = "FOP embeds a JPEG file unchanged, and a PDF viewer ignores its EXIF data.",
      symptom = "100 to be greater than: 200")
  void printsAJpegInItsExifOrientation() throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(200, 100, BufferedImage.TYPE_INT_RGB), "jpg", plain);
    int headerLength = 20; // The start marker and the JFIF segment.
    ByteArrayOutputStream rotated = new ByteArrayOutputStream();
    rotated.write(plain.toByteArray(), 0, headerLength);
    // An APP1 segment whose only tag is the orientation 6.
    rotated.write(
        HexFormat.of()
            .parseHex("ffe100224578696600004d4d002a00000008000101120003000000010006000000000000"));
    rotated.write(plain.toByteArray(), headerLength, plain.size() - headerLength);

    PDResources resources =
        exportSheets(
                importBook(
                    "<chapter><title>A</title>"
                        + formatPicture(rotated.toByteArray())
                        + "</chapter>"))
            .document
            .getPage(0)
            .getResources();

    PDImage image = (PDImage) resources.getXObject(resources.getXObjectNames().iterator().next());
    assertThat(image.getHeight()).isGreaterThan(image.getWidth());
  }

  @Test
  void readsNoUrlOrFileThatAPictureNames() throws IOException {
    String secret =
        "<svg xmlns='http://www.w3.org/2000/svg'><text id='a' y='20'>Secret</text></svg>";
    Path file = Files.writeString(directory.resolve("secret.svg"), secret);
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(404, -1);
        });
    server.start();
    try {
      StringBuilder pictures = new StringBuilder(formatSvg("", "<text y='20'>Control</text>"));
      for (String url :
          List.of(
              "http://127.0.0.1:" + server.getAddress().getPort() + "/a.svg",
              file.toUri().toString())) {
        pictures
            .append(formatSvg("", "<image width='99' height='99' href='" + url + "'/>"))
            .append(formatSvg("", "<use href='" + url + "#a'/>"))
            .append(formatSvg("", "<style>@import url(" + url + ");</style>"))
            .append(formatSvg("<!DOCTYPE svg [<!ENTITY e SYSTEM '" + url + "'>]>", "&e;"));
      }
      Sheets sheets =
          exportSheets(importBook("<chapter><title>A</title>" + pictures + "</chapter>"));

      assertThat(requestCount).hasValue(0);
      assertThat(sheets.joinTexts()).doesNotContain("Secret").contains("End of document.");
      assertThat(sheets.joinTexts()).contains("PICTURE NOT PRINTED", "Control");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void endsTheRendererWhenTheClientLeaves() throws IOException {
    Document document = importBook(("<chapter>" + FILLER.repeat(99) + "</chapter>").repeat(99));
    List<ProcessHandle> renderers = new ArrayList<>();
    OutputStream closedOutput =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            ProcessHandle.current().children().forEach(renderers::add);
            throw new IOException("disconnected");
          }
        };

    assertThatThrownBy(
            () ->
                Formats.exportDocument(
                    document, ExportFormat.PDF, ExportScope.MANUAL, closedOutput))
        .hasMessage("disconnected");
    assertThat(renderers).isNotEmpty().noneMatch(ProcessHandle::isAlive);
  }

  @Test
  void hullIsNamedOnEachSheetAndKeepsTheWarningOfAnExcludedStep() throws IOException {
    Document document =
        importBook(
            "<chapter><title>Pumps</title>"
                + FILLER.repeat(80)
                + "<procedure><step condition='H1'><para>Open.</para><warning><para>Fumes.</para></warning></step>"
                + "<step><para>Weld.</para></step></procedure></chapter>"
                + "<chapter condition='H1'><title>Thruster</title><para>Grease.</para></chapter>");
    XmlFixture.applyEdit(document, Hulls.planListing(document, "H1", true));
    XmlFixture.applyEdit(document, Hulls.planListing(document, "H2", true));
    Sheets sheets =
        exportSheets(
            document, new ExportRequest(ExportFormat.PDF, ExportScope.MANUAL, null).withHull("H2"));

    assertThat(sheets.texts)
        .hasSizeGreaterThan(1)
        .allMatch(text -> text.contains("For hull H2 only"));
    assertThat(sheets.joinTexts())
        .containsSubsequence("1. [Not for hull H2]", "Fumes.", "[condition: H1]", "2. Weld.")
        .doesNotContain("Open.", "Thruster", "Grease.");
  }

  private static String repeatMarkup(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining());
  }

  private static String formatSvg(String prolog, String content) {
    return formatPicture(
        (prolog
                + "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 400 30'>"
                + content
                + "</svg>")
            .getBytes(UTF_8));
  }

  private static String formatPicture(byte[] content) {
    return "<mediaobject><imageobject><imagedata fileref='data:;base64,"
        + Base64.getEncoder().encodeToString(content)
        + "'/></imageobject></mediaobject>";
  }

  private Document importBook(String content) throws IOException {
    ImportedManual manual =
        Formats.importFile(
            Files.writeString(
                directory.resolve("book.xml"),
                "<book xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Manual</title>"
                    + content
                    + "</book>"));
    manual.pictures().forEachBlob(blob -> blobs.put(blob.sha256(), blob.bytes()));
    return XmlFixture.createDocument(manual.root());
  }

  private Sheets exportSheets(Document document) throws IOException {
    return exportSheets(document, new ExportRequest(ExportFormat.PDF, ExportScope.MANUAL, null));
  }

  private Sheets exportSheets(Document document, ExportRequest request) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(document, request, blobs::get, output);
    Sheets sheets =
        new Sheets(Loader.loadPDF(output.toByteArray()), new ArrayList<>(), new ArrayList<>());
    PDFTextStripper stripper =
        new PDFTextStripper() {
          @Override
          protected void processTextPosition(TextPosition glyph) {
            sheets.glyphs.add(glyph);
            super.processTextPosition(glyph);
          }
        };
    for (int number = 1; number <= sheets.document.getNumberOfPages(); number++) {
      stripper.setStartPage(number);
      stripper.setEndPage(number);
      sheets.texts.add(stripper.getText(sheets.document).replaceAll("\\s+", " "));
    }
    return sheets;
  }
}
