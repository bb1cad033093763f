package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.word.Block.Kind;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Reads the paragraphs and tables of one story: the body, a note or a text box. */
final class BlockReader {
  private static final Pattern HEADING_STYLE = Pattern.compile("(?i)heading ?([1-9])");
  private static final int BODY_OUTLINE_LEVEL = 9;

  /** Word's default distance from the edge of a table to its text, in twentieths of a point. */
  private static final int CELL_MARGIN = 115;

  private final Conversion conversion;
  private final InlineReader inlineReader;
  private final boolean isBody;
  private final Boxes boxes;

  /** The bookmarks that wait for the next paragraph with content. */
  private final List<String> pendingBookmarks = new ArrayList<>();

  BlockReader(Conversion conversion, Part part, boolean isBody) {
    this.conversion = conversion;
    this.isBody = isBody;
    boxes = new Boxes(conversion);
    inlineReader = new InlineReader(conversion, part);
  }

  List<Block> readStory(WordElement story) throws IOException {
    List<Block> blocks = readBlocks(story, isBody);
    inlineReader.fields.checkTermination();
    return blocks;
  }

  List<XmlNode> readNestedStory(WordElement story) throws IOException {
    return ListBuilder.nestLists(readStory(story), conversion.listNumbers);
  }

  List<XmlNode> readCell(WordElement cell) throws IOException {
    return ListBuilder.nestLists(readBlocks(cell, false), conversion.listNumbers);
  }

  /** Returns a sidebar or, for a box with a signal word, a warning with all its content. */
  List<Block> readTextBox(WordElement box) throws IOException {
    List<Block> blocks = new ArrayList<>();
    addBlocks(box, false, blocks);
    inlineReader.fields.checkTermination();
    blocks = Captions.attachCaptions(blocks).stream().map(Admonitions::convertLayoutTable).toList();
    return blocks.isEmpty() || (blocks.size() == 1 && blocks.getFirst().kind() == Kind.CAPTION)
        ? blocks
        : boxes.convertTextBox(blocks);
  }

  private List<Block> readBlocks(WordElement parent, boolean allowsSections) throws IOException {
    List<Block> blocks = new ArrayList<>();
    addBlocks(parent, allowsSections, blocks);
    return Admonitions.joinParagraphs(boxes.joinFrames(Captions.attachCaptions(blocks))).stream()
        .map(Admonitions::convertLayoutTable)
        .toList();
  }

  private void addBlocks(WordElement parent, boolean allowsSections, List<Block> blocks)
      throws IOException {
    for (WordElement child : joinDropCaps(parent.children())) {
      switch (child.name()) {
        case "p" -> readParagraph(child, allowsSections, blocks);
        case "tbl" -> {
          if (conversion.styles.hasToggle(
              child.getChild("tblPr").getChild("tblStyle").getValue())) {
            conversion.report.addWarning(
                "the capitals, struck or hidden text of a table style are left out");
          }
          XmlNode table = new TableReader(this, conversion.report).readTable(child);
          if (table != null) {
            int indent =
                WordElement.parseTwips(
                    child.getChild("tblPr").getChild("tblInd").getAttribute("w"));
            blocks.add(new Block(table, Kind.OTHER, 0, null, indent + CELL_MARGIN));
          }
        }
        case "bookmarkStart" -> pendingBookmarks.add(child.getAttribute("name"));
        case "altChunk" -> {
          InlineBuilder gap = new InlineBuilder();
          Drawings.addGap("an inserted file", gap, conversion.report);
          blocks.add(Block.fromNode(gap.buildLines().getFirst(), Kind.OTHER));
        }
        case "r", "m:oMath", "m:oMathPara" ->
            readParagraph(WordElement.ABSENT.withChildren(List.of(child)), false, blocks);
        default -> addBlocks(child, allowsSections, blocks);
      }
    }
  }

  /** Word stores a drop cap as a paragraph of its own, before the rest of its word. */
  private static List<WordElement> joinDropCaps(List<WordElement> elements) {
    List<WordElement> result = new ArrayList<>();
    int dropCapIndex = -1;
    for (WordElement element : elements) {
      if (element.name().equals("p") && dropCapIndex >= 0) {
        List<WordElement> content = new ArrayList<>();
        // The frame lowers its letter, which is no subscript.
        for (WordElement child : result.remove(dropCapIndex).children()) {
          if (!child.name().equals("pPr")) {
            content.add(removePosition(child));
          }
        }
        content.addAll(element.children());
        result.add(element.withChildren(content));
        dropCapIndex = -1;
      } else {
        String dropCap = element.getChild("pPr").getChild("framePr").getAttribute("dropCap");
        if (!element.name().startsWith("bookmark")) {
          dropCapIndex = dropCap.equals("drop") || dropCap.equals("margin") ? result.size() : -1;
        }
        result.add(element);
      }
    }
    return result;
  }

  private static WordElement removePosition(WordElement element) {
    return element.withChildren(
        element.children().stream()
            .filter(child -> !child.name().equals("position"))
            .map(BlockReader::removePosition)
            .toList());
  }

  private void readParagraph(WordElement paragraph, boolean allowsSections, List<Block> blocks)
      throws IOException {
    WordElement direct = paragraph.getChild("pPr");
    String styleId = direct.getChild("pStyle").getValue();
    List<String> styleNames = conversion.styles.listNames(styleId);
    Styles.Properties properties = conversion.styles.resolveProperties(direct, "pPr", styleId);
    String styleType = Admonitions.findStyleType(styleNames);
    int headingLevel = styleType.isEmpty() ? findHeadingLevel(properties, styleNames) : 0;
    boolean isHeading = headingLevel > 0 && allowsSections;
    // Word does not count a paragraph whose mark is hidden, or that holds only a section break.
    boolean isUncounted =
        (direct.getChild("sectPr").isPresent() && paragraph.collectText().isEmpty())
            || (conversion
                    .styles
                    .resolveProperties(direct.getChild("rPr"), "rPr", styleId)
                    .findProperty("vanish")
                    .isEnabled()
                && isTextHidden(paragraph, styleId));
    Numbering.Marker marker =
        isUncounted
            ? null
            : conversion.numbering.countParagraph(properties, styleId, headingLevel > 0);
    int indent = findIndent(properties, marker);
    if (isHeading) {
      conversion.report.setHeading(paragraph.collectText());
    }

    InlineBuilder content = new InlineBuilder();
    if (marker != null && !isHeading && marker.isLiteral()) {
      content.addText(marker.label() + " ", List.of());
      if (!marker.isBullet()) {
        conversion.report.addWarning(
            "automatic numbers that Keel cannot continue become fixed text");
      }
      marker = null;
    }
    if (marker != null && !marker.symbol().isEmpty() && styleType.isEmpty()) {
      content.addText(marker.symbol() + " ", List.of());
    }
    inlineReader.readParagraph(paragraph, content);
    List<XmlNode> lines = content.buildLines();
    String text = lines.isEmpty() ? "" : Block.collectText(lines.getFirst());
    String signalType = Admonitions.findSignalType(text);
    String admonitionType = Admonitions.selectType(styleType, signalType);
    if (marker != null && marker.isBullet() && (lines.isEmpty() || !styleType.isEmpty())) {
      marker = null;
    }

    List<Block> own = new ArrayList<>();
    if (allowsSections
        && !text.isEmpty()
        && (isHeading || styleNames.getFirst().equalsIgnoreCase("title"))) {
      XmlNode section = Block.createElement("section", List.of(joinLines("title", lines)));
      own.add(new Block(section, isHeading ? Kind.HEADING : Kind.TITLE, headingLevel, marker, 0));
    } else if (marker != null && !isHeading) {
      List<XmlNode> children =
          lines.isEmpty()
              ? List.of(Block.createElement("para", List.of()))
              : convertPictures(lines);
      if (!styleType.isEmpty()) {
        children = List.of(Block.createElement(admonitionType, children));
      }
      own.add(new Block(Block.createElement("listitem", children), Kind.ITEM, 0, marker, indent));
    } else if (!admonitionType.isEmpty() && !lines.isEmpty()) {
      XmlNode admonition = Block.createElement(admonitionType, convertPictures(lines));
      own.add(new Block(admonition, Kind.ADMONITION, 0, null, indent));
    } else if (headingLevel > 0 && !text.isEmpty()) {
      own.add(Block.fromNode(joinLines("bridgehead", lines), Kind.OTHER));
    } else {
      boolean isCaption =
          content.hasSequenceNumber || styleNames.stream().anyMatch("caption"::equalsIgnoreCase);
      for (XmlNode node : convertPictures(lines)) {
        own.add(
            new Block(
                node,
                isCaption && node.name.equals("para") ? Kind.CAPTION : Kind.OTHER,
                0,
                null,
                indent));
      }
    }
    boxes.addParagraph(properties, own);
    pendingBookmarks.addAll(content.bookmarks);
    if (!own.isEmpty()) {
      Block first = own.getFirst();
      // The paragraphs of a warning may move to the warning before it.
      conversion.references.addTarget(
          pendingBookmarks,
          first.kind() == Kind.ADMONITION ? first.node().getChildren().getFirst() : first.node());
      pendingBookmarks.clear();
    }
    // A warning must be read before the step at which its box is anchored.
    for (Block box : content.boxes) {
      boolean isBefore =
          box.kind() == Kind.ADMONITION && !own.isEmpty() && own.getFirst().kind() == Kind.ITEM;
      (isBefore ? blocks : own).add(box);
    }
    blocks.addAll(own);
  }

  private boolean isTextHidden(WordElement paragraph, String styleId) {
    return paragraph.listChildren("r").stream()
        .map(run -> conversion.styles.resolveRunProperties(run.getChild("rPr"), styleId))
        .allMatch(properties -> properties.findProperty("vanish").isEnabled());
  }

  private static int findHeadingLevel(Styles.Properties properties, List<String> styleNames) {
    int level = properties.findProperty("outlineLvl").parseInteger("val", -1);
    if (level >= 0) {
      return level < BODY_OUTLINE_LEVEL ? level + 1 : 0;
    }
    for (String name : styleNames) {
      Matcher heading = HEADING_STYLE.matcher(name);
      if (heading.matches()) {
        return Integer.parseInt(heading.group(1));
      }
    }
    return 0;
  }

  /** The indent of a list level overrides that of the style, but not the paragraph's own. */
  private static int findIndent(Styles.Properties properties, Numbering.@Nullable Marker marker) {
    List<WordElement> lists = new ArrayList<>(properties.lists());
    lists.add(1, marker == null ? WordElement.ABSENT : marker.properties());
    return WordElement.parseTwips(
        new Styles.Properties(lists).findAttribute("ind", "left", "start"));
  }

  private static XmlNode joinLines(String name, List<XmlNode> lines) {
    XmlNode element = Block.createElement(name, lines.getFirst().getChildren());
    for (XmlNode line : lines.subList(1, lines.size())) {
      element.getChildren().add(XmlNode.createText(" "));
      element.getChildren().addAll(line.getChildren());
    }
    return element;
  }

  /** Replaces each line that has only pictures by those pictures, as blocks. */
  private static List<XmlNode> convertPictures(List<XmlNode> lines) {
    List<XmlNode> nodes = new ArrayList<>();
    for (XmlNode line : lines) {
      List<XmlNode> content =
          line.getChildren().stream().filter(node -> !node.isIgnorable()).toList();
      if (content.stream().allMatch(node -> node.name.equals("inlinemediaobject"))) {
        content.forEach(picture -> picture.name = "mediaobject");
        nodes.addAll(content);
      } else {
        nodes.add(line);
      }
    }
    return nodes;
  }
}
