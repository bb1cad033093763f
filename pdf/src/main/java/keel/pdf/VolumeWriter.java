package keel.pdf;

import static keel.pdf.FoOutput.formatLength;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.xml.sax.SAXException;

/** Writes one PDF document: bookmarks, title block, contents and body. */
final class VolumeWriter {
  private static final int MAX_CONTENTS_LEVEL = 3;

  /** With fewer entries, the body starts on the sheet of the contents. */
  private static final int MIN_SEPARATE_ENTRY_COUNT = 12;

  private static final double PAGE_NUMBER_WIDTH = 40;

  private final Element body;
  private final Outline outline;
  private final Pictures pictures;
  private final FoOutput output;
  private final Sheets sheets;
  private final BlockWriter blocks;

  VolumeWriter(Element body, Outline outline, Pictures pictures, FoOutput output) {
    this.body = body;
    this.outline = outline;
    this.pictures = pictures;
    this.output = output;
    sheets = new Sheets(output, pictures, body);
    blocks = new BlockWriter(output, sheets, pictures, outline.anchors);
  }

  void writeVolume() throws SAXException {
    output.startElement(
        "root",
        "font-family",
        Face.REGULAR.name(),
        "font-size",
        formatLength(Style.FONT_SIZE),
        "line-height",
        "1.3");
    sheets.writePageMasters();
    writeBookmarks();
    List<Element> children = body.children();
    boolean hasChangedTitle =
        children.stream()
            .anyMatch(child -> child.tag().equals("section") && child.hasClass("changed"));
    for (Element block : children.getFirst().children()) {
      if (!block.isInline()) {
        blocks.writeBlock(
            block, Style.FLOW.withChange(hasChangedTitle && block.tag().equals("h1")));
      }
    }
    String status = body.getAttribute("status");
    if (!status.isEmpty()
        && !children.getFirst().containsMatch(child -> child.hasClass("approval"))) {
      writeLine("version", status);
    }
    int missingCount = outline.countMissingCharacters();
    if (missingCount > 0) {
      writeLine(
          "alert",
          "Characters that the PDF fonts lack: "
              + missingCount
              + "; each is printed as its code, in the form [U+XXXX].");
    }
    writeContents();
    for (Element block : children.subList(1, children.size())) {
      blocks.writeBlock(block, Style.FLOW);
    }
    writeLine("version", "End of document.");
    sheets.endSequence();
    output.endElement();
  }

  private void writeLine(String className, String text) throws SAXException {
    blocks.writeBlock(
        new Element("p", Map.of("class", className), List.of(Element.createText(text)), ""),
        Style.FLOW);
  }

  private void writeBookmarks() throws SAXException {
    if (outline.entries.isEmpty()) {
      return;
    }
    output.startElement("bookmark-tree");
    Deque<Integer> openLevels = new ArrayDeque<>();
    for (Outline.Entry entry : outline.entries) {
      while (!openLevels.isEmpty() && openLevels.getFirst() >= entry.level()) {
        openLevels.pop();
        output.endElement();
      }
      output.startElement(
          "bookmark", "internal-destination", entry.anchor(), "starting-state", "hide");
      output.startElement("bookmark-title");
      output.writeText(entry.heading().collectPlainText());
      output.endElement();
      openLevels.push(entry.level());
    }
    output.endElements(openLevels.size() + 1);
  }

  private void writeContents() throws SAXException {
    List<Outline.Entry> entries =
        outline.entries.stream().filter(entry -> entry.level() <= MAX_CONTENTS_LEVEL).toList();
    if (entries.isEmpty()) {
      return;
    }
    sheets.startFlowBlock(
        false, "font-family", Face.BOLD.name(), "font-size", "15pt", "space-before", "18pt");
    output.writeText("Contents");
    output.endElement();
    for (Outline.Entry entry : entries) {
      writeEntry(entry);
    }
    if (entries.size() >= MIN_SEPARATE_ENTRY_COUNT) {
      sheets.breakPage();
    }
  }

  private void writeEntry(Outline.Entry entry) throws SAXException {
    Face face = entry.level() == 1 ? Face.BOLD : Face.REGULAR;
    double indent = 15 * (entry.level() - 1);
    Paragraph heading = new Paragraph(entry.heading().children(), face, pictures);
    sheets.startFlowBlock(
        true,
        "font-family",
        face.name(),
        "space-before",
        entry.level() == 1 ? "6pt" : "",
        "start-indent",
        formatLength(indent),
        "end-indent",
        formatLength(PAGE_NUMBER_WIDTH),
        "last-line-end-indent",
        formatLength(-PAGE_NUMBER_WIDTH),
        "text-align-last",
        "justify");
    output.startElement("basic-link", "internal-destination", entry.anchor());
    heading.writeContent(
        output, Style.PAGE_WIDTH - indent - PAGE_NUMBER_WIDTH, Style.FONT_SIZE, Set.of());
    output.writeText(" ");
    output.writeElement(
        "leader", "leader-pattern", "rule", "rule-thickness", "0.2pt", "color", "#aaaaaa");
    output.writeText(" ");
    output.writeElement("page-number-citation", "ref-id", entry.anchor());
    output.endElements(2);
    sheets.addContent(heading.countCharacters());
  }
}
