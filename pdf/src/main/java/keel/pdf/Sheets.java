package keel.pdf;

import static keel.pdf.FoOutput.formatLength;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.xml.sax.SAXException;

/**
 * The page sequences, with the header and footer of each sheet. FOP holds a whole sequence in
 * memory, so a new one starts with each chapter, and within a long one.
 */
final class Sheets {
  /** The characters of a sequence after which the next section, or any block, starts a new one. */
  private static final int SECTION_BREAK_COUNT = 150_000;

  private static final int BLOCK_BREAK_COUNT = 300_000;

  /** Bounds the heading in the header, so that the approval after it stays legible. */
  private static final int MAX_HEADING_LENGTH = 120;

  private static final double MARGIN_FONT_SIZE = 8;

  private final FoOutput output;
  private final Pictures pictures;
  private final Paragraph footer;

  /** The header text of each open section. */
  private final Deque<Paragraph> headers = new ArrayDeque<>();

  private long contentCount;
  private long sequenceStartCount;

  private boolean isLandscape;
  private boolean isSequenceOpen;
  private boolean needsNewSequence = true;

  Sheets(FoOutput output, Pictures pictures, Element body) {
    this.output = output;
    this.pictures = pictures;
    footer = createLine(body.getAttribute("footer"));
    headers.push(createHeader(body.getAttribute("title"), body.getAttribute("status")));
  }

  void writePageMasters() throws SAXException {
    output.startElement("layout-master-set");
    writePageMaster("portrait", "595pt", "842pt");
    writePageMaster("landscape", "842pt", "595pt");
    output.endElement();
  }

  /** Starts a sheet with the given orientation. */
  void setLandscape(boolean isEnabled) {
    isLandscape = isEnabled;
    breakPage();
  }

  boolean isLandscape() {
    return isLandscape;
  }

  void enterSection(Element section, boolean allowsBreak) {
    String heading = findText(section, child -> child.getHeadingLevel() > 0);
    headers.push(
        createHeader(
            heading.isEmpty() ? "Untitled section" : heading,
            findText(section, child -> child.hasClass("approval"))));
    boolean isDivision =
        headers.size() > 2
            && Stream.of("part", "chapter", "appendix", "preface").anyMatch(section::hasClass);
    needsNewSequence |=
        allowsBreak && (isDivision || contentCount - sequenceStartCount > SECTION_BREAK_COUNT);
  }

  void leaveSection() {
    headers.pop();
  }

  void breakPage() {
    needsNewSequence = true;
  }

  void addContent(int characterCount) {
    contentCount += characterCount + 1;
  }

  long getContentCount() {
    return contentCount;
  }

  /** Starts a block that is a child of the flow, and names its section for the header. */
  void startFlowBlock(boolean allowsBreak, String... namesAndValues) throws SAXException {
    if (needsNewSequence
        || (allowsBreak && contentCount - sequenceStartCount > BLOCK_BREAK_COUNT)) {
      endSequence();
      startSequence();
    }
    output.startElement("block", namesAndValues);
    output.startElement("marker", "marker-class-name", "section");
    writeMarginText(headers.getFirst());
    output.endElement();
  }

  void endSequence() throws SAXException {
    output.endElements(isSequenceOpen ? 2 : 0);
    isSequenceOpen = false;
  }

  private void writePageMaster(String name, String width, String height) throws SAXException {
    output.startElement(
        "simple-page-master",
        "master-name",
        name,
        "page-width",
        width,
        "page-height",
        height,
        "margin",
        "28pt 57pt");
    output.writeElement("region-body", "margin-top", "40pt", "margin-bottom", "44pt");
    output.writeElement("region-before", "extent", "34pt");
    output.writeElement("region-after", "extent", "38pt", "display-align", "after");
    output.endElement();
  }

  private void startSequence() throws SAXException {
    output.startElement(
        "page-sequence", "master-reference", isLandscape ? "landscape" : "portrait");
    output.startElement("static-content", "flow-name", "xsl-region-before");
    output.writeElement(
        "retrieve-marker",
        "retrieve-class-name",
        "section",
        "retrieve-position",
        "first-including-carryover",
        "retrieve-boundary",
        "page-sequence");
    output.endElement();
    output.startElement("static-content", "flow-name", "xsl-region-after");
    writeMarginText(footer);
    output.startElement("block", "font-size", formatLength(MARGIN_FONT_SIZE), "text-align", "end");
    output.writeText("Page ");
    output.writeElement("page-number");
    output.endElements(2);
    output.startElement("flow", "flow-name", "xsl-region-body");
    isSequenceOpen = true;
    needsNewSequence = false;
    sequenceStartCount = contentCount;
  }

  /** Reduces the font size until {@code text} has the area of at most two lines. */
  private void writeMarginText(Paragraph text) throws SAXException {
    double lineCount = text.measureExtent().lineWidth() * MARGIN_FONT_SIZE / Style.PAGE_WIDTH;
    double fontSize = MARGIN_FONT_SIZE * Math.min(1, Math.sqrt(1.8 / lineCount));
    output.startElement("block", "font-size", formatLength(fontSize), "line-height", "1.15");
    text.writeContent(output, Style.PAGE_WIDTH, fontSize, Set.of());
    output.endElement();
  }

  private Paragraph createHeader(String heading, String status) {
    String shortHeading =
        heading.codePointCount(0, heading.length()) <= MAX_HEADING_LENGTH
            ? heading
            : heading.substring(0, heading.offsetByCodePoints(0, MAX_HEADING_LENGTH)) + "…";
    return createLine(status.isEmpty() ? shortHeading : shortHeading + " — " + status);
  }

  private Paragraph createLine(String text) {
    return new Paragraph(List.of(Element.createText(text)), Face.REGULAR, pictures);
  }

  private static String findText(Element parent, Predicate<Element> condition) {
    return parent.children().stream()
        .filter(condition)
        .findFirst()
        .map(Element::collectPlainText)
        .orElse("");
  }
}
