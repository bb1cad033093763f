package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.xml.SignalWords;
import keel.formats.xml.XmlNode;

/** Recognizes warnings, cautions and notes by their style or their signal word. */
final class Admonitions {
  private static final Pattern STYLE_NAME =
      Pattern.compile("(?i)(?<!\\p{L})(" + SignalWords.WORDS + ")s?(?!\\p{L})");

  private Admonitions() {}

  /** Returns the element for a paragraph with {@code styleNames}, or "". */
  static String findStyleType(List<String> styleNames) {
    for (String name : styleNames) {
      Matcher word = STYLE_NAME.matcher(name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " "));
      if (word.find()) {
        return getType(word.group(1));
      }
    }
    return "";
  }

  /** Returns the element for a paragraph that starts with a signal word, or "". */
  static String findSignalType(String text) {
    return getType(SignalWords.findSignalWord(text));
  }

  private static String getType(String word) {
    return word.toLowerCase(Locale.ROOT).replace("notice", "note");
  }

  /**
   * Joins consecutive paragraphs of one style, and gives a signal word that stands alone the
   * paragraph after it.
   */
  static List<Block> joinParagraphs(List<Block> blocks) {
    List<Block> result = new ArrayList<>();
    for (Block block : blocks) {
      XmlNode node = block.node();
      XmlNode open =
          !result.isEmpty() && result.getLast().kind() == Block.Kind.ADMONITION
              ? result.getLast().node()
              : null;
      if (open != null
          && block.kind() == Block.Kind.ADMONITION
          && node.name.equals(open.name)
          && findSignalType(Block.collectText(node.getChildren().getFirst())).isEmpty()) {
        open.getChildren().addAll(node.getChildren());
      } else if (open != null
          && isBare(open)
          && block.kind() == Block.Kind.OTHER
          && node.name.equals("para")) {
        open.getChildren().add(node);
      } else {
        result.add(block);
      }
    }
    // Such a word is a column heading, or labels a blank to fill in.
    result.replaceAll(
        block ->
            block.node().name.equals("note") && isBare(block.node())
                ? Block.fromNode(block.node().getChildren().getFirst(), Block.Kind.OTHER)
                : block);
    return result;
  }

  /**
   * Returns a warning around {@code block} if that is a table of one or two cells with words, of
   * which only the first starts with a warning. Returns any other block unchanged.
   */
  static Block convertLayoutTable(Block block) {
    if (!block.node().name.equals("informaltable")) {
      return block;
    }
    List<XmlNode> cells =
        block.node().getChildren().getFirst().getChildren().stream()
            .flatMap(rowGroup -> rowGroup.getChildren().stream())
            .flatMap(row -> row.getChildren().stream())
            .filter(cell -> Block.collectText(cell).chars().anyMatch(Character::isLetterOrDigit))
            .toList();
    List<XmlNode> warnings =
        cells.stream()
            .flatMap(cell -> cell.getChildren().stream())
            .filter(node -> node.name.matches("danger|warning|caution|important"))
            .toList();
    if (cells.size() > 2
        || warnings.size() != 1
        || !cells.getFirst().getChildren().getFirst().equals(warnings.getFirst())) {
      return block;
    }
    List<XmlNode> content = cells.getFirst().getChildren();
    XmlNode warning = content.removeFirst();
    content.addAll(0, warning.getChildren());
    return new Block(
        Block.createElement(warning.name, List.of(block.node())),
        Block.Kind.ADMONITION,
        0,
        null,
        block.indent());
  }

  private static boolean isBare(XmlNode admonition) {
    return admonition.getChildren().size() == 1
        && SignalWords.isBareWord(Block.collectText(admonition));
  }
}
