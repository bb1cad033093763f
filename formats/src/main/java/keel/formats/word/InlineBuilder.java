package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import keel.formats.xml.XmlNode;

/** Collects the content of one paragraph, and joins the runs that Word has divided. */
final class InlineBuilder {
  /** An element around text; {@code attribute} is "" if it has none. */
  record Format(String name, String attribute, String value) {
    static final Format BOLD = new Format("emphasis", "role", "bold");
    static final Format ITALIC = new Format("emphasis", "", "");
    static final Format UNDERLINE = new Format("emphasis", "role", "underline");
    static final Format STRIKETHROUGH = new Format("phrase", "revisionflag", "deleted");
    static final Format SUPERSCRIPT = new Format("superscript", "", "");
    static final Format SUBSCRIPT = new Format("subscript", "", "");

    boolean isScript() {
      return equals(SUPERSCRIPT) || equals(SUBSCRIPT);
    }
  }

  /** The names of the bookmarks that start in the paragraph. */
  final List<String> bookmarks = new ArrayList<>();

  /** The text boxes that are anchored in the paragraph. */
  final List<Block> boxes = new ArrayList<>();

  /** Whether the paragraph has a SEQ field, as a caption does. */
  boolean hasSequenceNumber;

  private final List<XmlNode> lines = new ArrayList<>();
  private final List<Format> openFormats = new ArrayList<>();
  private final List<XmlNode> openElements = new ArrayList<>();
  private final StringBuilder pendingText = new StringBuilder();

  InlineBuilder() {
    breakLine();
  }

  /** {@code formats} lists the outermost first. */
  void addText(String text, List<Format> formats) {
    if (!text.isEmpty()) {
      if (!formats.equals(openFormats)) {
        openFormats(formats);
      }
      pendingText.append(text.replace('\uFFFC', '\uFFFD'));
    }
  }

  void addObject(XmlNode object) {
    openFormats(List.of());
    openElements.getLast().getChildren().add(object);
  }

  void breakLine() {
    flushText();
    lines.add(Block.createElement("para", List.of()));
    openFormats.clear();
    openElements.clear();
    openElements.add(lines.getLast());
  }

  /** Returns a {@code para} for each line that has content. */
  List<XmlNode> buildLines() {
    flushText();
    return lines.stream().filter(line -> line.findFirst(InlineBuilder::isContent) != null).toList();
  }

  private static boolean isContent(XmlNode node) {
    return (node.isText()
        ? !node.text.replace('\u00A0', ' ').isBlank()
        : node.name.equals("footnote") || node.name.equals("imagedata"));
  }

  private void openFormats(List<Format> formats) {
    flushText();
    while (openFormats.size() > formats.size()
        || !openFormats.equals(formats.subList(0, openFormats.size()))) {
      openFormats.removeLast();
      openElements.removeLast();
    }
    for (Format format : formats.subList(openFormats.size(), formats.size())) {
      XmlNode element = Block.createElement(format.name, List.of());
      if (!format.attribute.isEmpty()) {
        element.setAttribute(format.attribute, format.value);
      }
      openElements.getLast().getChildren().add(element);
      openElements.add(element);
      openFormats.add(format);
    }
  }

  private void flushText() {
    if (!pendingText.isEmpty()) {
      openElements.getLast().getChildren().add(XmlNode.createText(pendingText.toString()));
      pendingText.setLength(0);
    }
  }
}
