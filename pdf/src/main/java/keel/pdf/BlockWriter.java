package keel.pdf;

import static keel.pdf.FoOutput.KEEP;
import static keel.pdf.FoOutput.formatLength;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.xml.sax.SAXException;

/**
 * Writes blocks as XSL-FO. A section or other container without a box of its own writes only its
 * children, so that a page sequence can end between any two of them.
 */
final class BlockWriter {
  /** In em. */
  private static final double INDENT = 1.5;

  private static final double BOX_INSET = 0.8;
  private static final double MIN_MARKER_WIDTH = 2.2;

  /** The characters of titles and paragraphs that may stand between a warning and its step. */
  private static final int MAX_WARNING_DISTANCE = 800;

  private static final double MIN_PORTRAIT_SCALE = 0.7;

  private final FoOutput output;
  private final Sheets sheets;
  private final Pictures pictures;
  private final Set<String> anchors;
  private final Set<String> unwrittenAnchors;

  /** The anchors that the next paragraph carries. */
  private final List<String> pendingAnchors = new ArrayList<>();

  /** Whether the next block must start on the sheet on which the last one ends. */
  private boolean keepsWithNext;

  /** The content count up to which paragraphs keep the last warning with a step that may follow. */
  private long warningEndCount;

  BlockWriter(FoOutput output, Sheets sheets, Pictures pictures, Set<String> anchors) {
    this.output = output;
    this.sheets = sheets;
    this.pictures = pictures;
    this.anchors = anchors;
    unwrittenAnchors = new HashSet<>(anchors);
  }

  /** Returns what the box of {@code block} takes from the line, in em. */
  static double measureIndent(Element block, Pictures pictures) {
    if (block.hasClass("item")) {
      return Math.max(
          MIN_MARKER_WIDTH,
          new Paragraph(listMarkers(block), Face.BOLD, pictures).measureExtent().lineWidth() + 0.6);
    }
    return isAdmonition(block) ? 2 * BOX_INSET : block.hasClass("indented") ? INDENT : 0;
  }

  void writeBlock(Element block, Style outer) throws SAXException {
    Style style = outer.enterElement(block);
    addAnchor(block);
    if (block.isParagraph() && isAdmonition(block)) { // A notice that a node has by reference.
      List<Element> content = List.of(createParagraph(block.children()));
      writeAdmonition(new Element("div", block.attributes(), content, ""), style);
      keepsWithNext = true;
    } else if (block.isParagraph()) {
      writeParagraph(block, style);
    } else if (block.tag().equals("table")) {
      writeTable(block, style);
    } else if (block.tag().equals("section")) {
      sheets.enterSection(block, style.isFlowLevel() && !keepsWithNext);
      writeChildren(block, style);
      keepsWithNext = false;
      warningEndCount = 0;
      sheets.leaveSection();
    } else if (isAdmonition(block)) {
      writeAdmonition(block, style);
    } else if (needsLandscape(block, style)) {
      sheets.setLandscape(true);
      writeChildren(block, style.toLandscape());
      sheets.setLandscape(false);
    } else if (block.hasClass("item")) {
      writeItem(block, style);
    } else if (block.hasClass("indented")) {
      writeIndented(block, style);
    } else if (block.hasClass("picture")) {
      startBlock(style, "keep-together.within-page", KEEP, "text-align", "center");
      writeChildren(block, style.enterBox(style.width()));
      output.endElement();
    } else if (block.hasClass("line") && !block.containsMatch(BlockWriter::isBox)) {
      List<Element> words = new ArrayList<>();
      collectLine(block, words);
      writeParagraph(
          createParagraph(words), style.withChange(block.containsMatch(BlockWriter::hasChange)));
    } else {
      writeChildren(block, style);
      keepsWithNext |= block.hasClass("term") || block.tag().equals("caption");
    }
  }

  /** A table after a warning stays in portrait, since a new sheet would separate the two. */
  private boolean needsLandscape(Element block, Style style) {
    return block.hasClass("table")
        && style.isFlowLevel()
        && !sheets.isLandscape()
        && sheets.getContentCount() >= warningEndCount
        && block.containsMatch(
            child ->
                child.tag().equals("table")
                    && new TableLayout(child, style, pictures).selectScale(style)
                        < MIN_PORTRAIT_SCALE);
  }

  private void writeChildren(Element parent, Style style) throws SAXException {
    Style ownStyle = style.withChange(parent.hasClass("changed"));
    List<Element> words = new ArrayList<>();
    boolean hasHiddenTitle = false;
    boolean followsTerm = false;
    boolean followsContent = false;
    for (Element child : parent.children()) {
      if (child.isInline()) {
        if (!child.hasClass("marker")) {
          words.add(child);
        }
        continue;
      }
      hasHiddenTitle |= child.attributes().containsKey("hidden");
      if (hasHiddenTitle && (child.tag().equals("h1") || child.hasClass("approval"))) {
        continue; // The title block has both.
      }
      writeLooseWords(words, ownStyle);
      // A warning inside a step may apply to the words before it.
      keepsWithNext |= followsContent && parent.hasClass("item") && child.isWarning();
      if (followsTerm && child.hasClass("item")) {
        addAnchor(child);
        writeIndented(child, style.enterElement(child));
      } else {
        writeBlock(child, child.isParagraph() ? ownStyle : style);
      }
      followsTerm |= child.hasClass("term");
      followsContent = true;
    }
    writeLooseWords(words, ownStyle);
  }

  private void writeLooseWords(List<Element> words, Style style) throws SAXException {
    if (!words.isEmpty()) {
      writeParagraph(createParagraph(words), style);
      words.clear();
    }
  }

  private void collectLine(Element element, List<Element> words) {
    addAnchor(element);
    if (element.isParagraph() || element.isInline()) {
      words.add(element);
      words.add(Element.createText(" "));
    } else {
      element.children().forEach(child -> collectLine(child, words));
    }
  }

  private void writeParagraph(Element element, Style style) throws SAXException {
    ParagraphStyle appearance = ParagraphStyle.fromElement(element, style.face());
    Paragraph paragraph = new Paragraph(List.of(element), appearance.face(), pictures);
    boolean isListing = element.tag().equals("pre");
    double fontSize = style.getFontSize() * appearance.scale();
    startBlock(
        style,
        "font-family",
        appearance.face().name(),
        "font-size",
        formatLength(fontSize),
        "color",
        appearance.color(),
        "space-before",
        formatLength(style.getFontSize() * appearance.spaceBefore()),
        "keep-together.within-page",
        keepsWithNext && !isListing ? KEEP : "",
        "text-transform",
        element.hasClass("signal") ? "uppercase" : "",
        "background-color",
        isListing ? "#f4f4f4" : "",
        "linefeed-treatment",
        isListing ? "preserve" : "",
        "white-space-treatment",
        isListing ? "preserve" : "",
        "white-space-collapse",
        isListing ? "false" : "");
    if (style.isChanged()) {
      output.writeElement(
          "change-bar-begin",
          "change-bar-class",
          "change",
          "change-bar-style",
          "solid",
          "change-bar-width",
          "1.5pt",
          "change-bar-placement",
          "end",
          "change-bar-offset",
          "10pt");
    }
    for (String anchor : pendingAnchors) {
      output.writeElement("wrapper", "id", anchor);
    }
    pendingAnchors.clear();
    paragraph.writeContent(output, style.width(), fontSize, anchors);
    if (style.isChanged()) {
      output.writeElement("change-bar-end", "change-bar-class", "change");
    }
    output.endElement();
    sheets.addContent(paragraph.countCharacters());
    keepsWithNext = appearance.keepsWithNext() || sheets.getContentCount() < warningEndCount;
  }

  private void writeAdmonition(Element block, Style style) throws SAXException {
    boolean continuesKeep = keepsWithNext;
    double inset = Math.min(BOX_INSET * style.getFontSize(), style.width() / 8);
    startBlock(
        style,
        "keep-together.within-page",
        KEEP,
        "space-before",
        formatLength(0.6 * style.getFontSize()),
        "margin-left",
        "0pt",
        "margin-right",
        "0pt",
        "padding",
        formatLength(0.8 * inset),
        "border",
        formatLength(0.2 * inset)
            + " solid "
            + (block.hasClass("warning")
                ? Paragraph.ALERT_COLOR
                : block.hasClass("caution") ? "#b36b00" : "#9999aa"),
        "background-color",
        block.hasClass("warning") ? "#fff0f0" : block.hasClass("caution") ? "#fff7e6" : "#f5f6f8");
    writeBoxContent(block, style.enterBox(style.width() - 2 * inset));
    output.endElement();
    // A note between a warning and its step must not separate them.
    keepsWithNext = continuesKeep || block.isWarning();
    if (block.isWarning()) {
      warningEndCount = sheets.getContentCount() + MAX_WARNING_DISTANCE;
    }
  }

  private void writeItem(Element item, Style style) throws SAXException {
    double indent = measureIndent(item, pictures) * style.getFontSize();
    warningEndCount = 0;
    Element marker = createParagraph(List.of(new Element("b", Map.of(), listMarkers(item), "")));
    if (!style.allowsIndent(indent)) {
      writeParagraph(marker, style);
      keepsWithNext = true;
      writeChildren(item, style);
      return;
    }
    // The whole step stays on the sheet of its warning, if both fit on one.
    boolean isKeptWhole = keepsWithNext || item.children().stream().anyMatch(Element::isWarning);
    startBlock(
        style,
        "space-before",
        formatLength(0.45 * style.getFontSize()),
        "keep-together.within-page",
        isKeptWhole ? KEEP : "");
    output.startElement(
        "list-block",
        "provisional-distance-between-starts",
        formatLength(indent),
        "provisional-label-separation",
        formatLength(0.4 * style.getFontSize()));
    output.startElement("list-item");
    output.startElement("list-item-label", "end-indent", "label-end()", "text-align", "end");
    writeParagraph(marker, style.enterBox(indent));
    output.endElement();
    output.startElement("list-item-body", "start-indent", "body-start()");
    writeBoxContent(item, style.enterBox(style.width() - indent));
    output.endElements(4);
  }

  private void writeIndented(Element block, Style style) throws SAXException {
    double indent = INDENT * style.getFontSize();
    if (!style.allowsIndent(indent)) {
      writeChildren(block, style);
      return;
    }
    startBlock(style, "margin-left", formatLength(indent));
    writeChildren(block, style.enterBox(style.width() - indent));
    output.endElement();
  }

  private void writeTable(Element table, Style outer) throws SAXException {
    TableLayout layout = new TableLayout(table, outer, pictures);
    for (Element caption : layout.captions) {
      writeBlock(caption, outer);
    }
    if (layout.rows.isEmpty()) {
      return;
    }
    Style style = outer.withScale(layout.selectScale(outer));
    double[] widths = layout.distributeWidth(style);
    int headerRowCount = layout.countHeaderRows(widths, style);
    startBlock(outer, "space-before", formatLength(0.6 * outer.getFontSize()));
    output.startElement(
        "table",
        "table-layout",
        "fixed",
        "width",
        formatLength(style.width()),
        "border-collapse",
        "separate",
        "font-size",
        formatLength(style.getFontSize()));
    for (double width : widths) {
      output.writeElement("table-column", "column-width", formatLength(width));
    }
    if (headerRowCount > 0) {
      writeRows("table-header", layout.rows.subList(0, headerRowCount), widths, style);
    }
    writeRows("table-body", layout.rows.subList(headerRowCount, layout.rows.size()), widths, style);
    output.endElements(2);
  }

  private void writeRows(String groupName, List<TableLayout.Row> rows, double[] widths, Style style)
      throws SAXException {
    output.startElement(groupName, "start-indent", "0pt", "end-indent", "0pt");
    keepsWithNext = false;
    int spannedRowCount = 0;
    for (TableLayout.Row row : rows) {
      row.containers().forEach(this::addAnchor);
      // A merged cell has its value in its first row only, so the rows that it spans stay together.
      spannedRowCount--;
      output.startElement(
          "table-row",
          "keep-together.within-page",
          KEEP,
          "keep-with-previous.within-page",
          keepsWithNext || spannedRowCount > 0 ? KEEP : "");
      for (TableLayout.Cell cell : row.cells()) {
        writeCell(cell, widths, TableLayout.enterRow(row, style));
        spannedRowCount = Math.max(spannedRowCount, cell.rowSpan());
      }
      keepsWithNext &= row.cells().size() == 1; // A row that holds only a warning.
      output.endElement();
    }
    output.endElement();
  }

  private void writeCell(TableLayout.Cell cell, double[] widths, Style outer) throws SAXException {
    Element element = cell.element();
    Style style = outer.enterElement(element);
    double inset = TableLayout.CELL_PADDING * style.getFontSize();
    boolean isHeading = style.face() != Face.REGULAR;
    output.startElement(
        "table-cell",
        "column-number",
        Integer.toString(cell.columnIndex() + 1),
        "number-columns-spanned",
        Integer.toString(cell.columnSpan()),
        "number-rows-spanned",
        Integer.toString(cell.rowSpan()),
        "border",
        formatLength(0.1 * inset) + " solid #888888",
        "padding",
        formatLength(0.9 * inset),
        "text-align",
        "start",
        "background-color",
        style.isChanged() || element.containsMatch(BlockWriter::hasChange)
            ? "#fff6d6"
            : isHeading ? "#eeeeee" : "");
    addAnchor(element);
    keepsWithNext = false;
    warningEndCount = 0;
    writeBoxContent(element, style.enterCell(TableLayout.measureCell(cell, widths) - 2 * inset));
    output.endElement();
  }

  /** An empty box gets a blank line: FOP requires a block, and a change bar needs a height. */
  private void writeBoxContent(Element box, Style style) throws SAXException {
    long startCount = sheets.getContentCount();
    writeChildren(box, style);
    if (sheets.getContentCount() == startCount) {
      writeParagraph(createParagraph(List.of(Element.createText("\u00A0"))), style);
    }
  }

  private void startBlock(Style style, String... namesAndValues) throws SAXException {
    List<String> properties = new ArrayList<>(List.of(namesAndValues));
    properties.addAll(List.of("keep-with-previous.within-page", keepsWithNext ? KEEP : ""));
    if (style.isFlowLevel()) {
      sheets.startFlowBlock(!keepsWithNext, properties.toArray(String[]::new));
    } else {
      output.startElement("block", properties.toArray(String[]::new));
    }
    keepsWithNext = false;
  }

  private void addAnchor(Element element) {
    if (unwrittenAnchors.remove(element.getAttribute("id"))) {
      pendingAnchors.add(element.getAttribute("id"));
    }
  }

  private static Element createParagraph(List<Element> words) {
    return new Element("p", Map.of(), List.copyOf(words), "");
  }

  private static List<Element> listMarkers(Element item) {
    return item.children().stream().filter(child -> child.hasClass("marker")).toList();
  }

  private static boolean isAdmonition(Element block) {
    return block.isWarning() || block.hasClass("note");
  }

  private static boolean isBox(Element block) {
    return isAdmonition(block)
        || block.hasClass("item")
        || block.tag().matches("table|section|pre");
  }

  private static boolean hasChange(Element element) {
    return element.hasClass("added") || element.hasClass("changed") || element.hasClass("removed");
  }
}
