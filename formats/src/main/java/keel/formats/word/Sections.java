package keel.formats.word;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import keel.formats.xml.XmlNode;

/** Nests the blocks of the body under their headings. */
final class Sections {
  private static final class OpenSection {
    final XmlNode node;
    final int level;
    final String number;
    int sectionCount;

    OpenSection(XmlNode node, int level, String number) {
      this.node = node;
      this.level = level;
      this.number = number;
    }
  }

  private Sections() {}

  /** The title is the first paragraph of the style Title before any heading, if there is one. */
  static XmlNode buildArticle(String defaultTitle, List<Block> blocks, Conversion conversion) {
    Block title =
        blocks.stream()
            .takeWhile(block -> block.kind() != Block.Kind.HEADING)
            .filter(block -> block.kind() == Block.Kind.TITLE)
            .findFirst()
            .orElse(null);
    XmlNode article =
        title != null
            ? title.node()
            : Block.createElement(
                "",
                List.of(Block.createElement("title", List.of(XmlNode.createText(defaultTitle)))));
    article.name = "article";
    Deque<OpenSection> sections = new ArrayDeque<>(List.of(new OpenSection(article, 0, "")));
    List<Block> content = new ArrayList<>();
    List<String> changedNumbers = new ArrayList<>();
    for (Block block : blocks) {
      if (block.kind() == Block.Kind.HEADING) {
        addContent(sections.getFirst().node, content, conversion);
        sections.removeIf(open -> open.level >= block.headingLevel());
        OpenSection parent = sections.getFirst();
        parent.node.getChildren().add(block.node());
        String number = (parent.level == 0 ? "" : parent.number + ".") + ++parent.sectionCount;
        sections.push(new OpenSection(block.node(), block.headingLevel(), number));
        Numbering.Marker marker = block.marker();
        if (marker != null && !marker.isBullet() && !marker.formatNumber().equals(number)) {
          changedNumbers.add(ImportReport.quoteText(marker.label()) + " becomes " + number);
        }
      } else if (!block.node().equals(article)) {
        if (block.kind() == Block.Kind.TITLE) {
          block.node().name = "bridgehead";
          block.node().setChildren(block.node().getChildren().getFirst().getChildren());
        }
        content.add(block);
      }
    }
    addContent(sections.getFirst().node, content, conversion);
    conversion.report.setHeading("");
    if (!changedNumbers.isEmpty()) {
      conversion.report.addWarning(
          "Keel numbers %d of the headings differently (%s); check the references that are typed as text"
              .formatted(changedNumbers.size(), changedNumbers.getFirst()));
    }
    return article;
  }

  private static void addContent(XmlNode section, List<Block> content, Conversion conversion) {
    section.getChildren().addAll(ListBuilder.nestLists(content, conversion.listNumbers));
    content.clear();
  }
}
