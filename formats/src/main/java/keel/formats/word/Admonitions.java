package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.formats.presentation.Warnings;
import keel.formats.xml.SignalWords;
import keel.formats.xml.XmlNode;

/** Recognizes warnings, cautions and notes by their style or their signal word. */
final class Admonitions {
  private static final Pattern WORD_BOUNDARY = Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})");

  private Admonitions() {}

  /** Returns the element for a paragraph with {@code styleNames}, or "". */
  static String findStyleType(List<String> styleNames) {
    return styleNames.stream()
        .flatMap(WORD_BOUNDARY::splitAsStream)
        .flatMap(word -> Stream.of(word, word.replaceFirst("[sS]$", "")))
        .map(word -> getType(SignalWords.findWordLevel(word)))
        .filter(type -> !type.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Returns the element for a paragraph that starts with a signal word, or "". */
  static String findSignalType(String text) {
    return getType(SignalWords.findUnambiguousLevel(text));
  }

  /** One style may serve warnings and cautions, but no word demotes a danger or makes a note. */
  static String selectType(String styleType, String signalType) {
    boolean isDemotion =
        styleType.equals("danger") || (signalType.equals("note") && !styleType.isEmpty());
    return signalType.isEmpty() || isDemotion ? styleType : signalType;
  }

  static String getType(String level) {
    return level.replace("notice", "note");
  }

  /**
   * Joins consecutive paragraphs of one style, and gives a signal word that stands alone the
   * paragraph after it. Without a box the end of such a warning is unknown, so the run of later
   * paragraphs counts as a part of it.
   */
  static List<Block> joinParagraphs(List<Block> blocks) {
    List<Block> result = new ArrayList<>();
    boolean isEndUnknown = false;
    for (Block block : blocks) {
      XmlNode node = block.node();
      isEndUnknown &= block.kind() == Block.Kind.OTHER && node.name.equals("para");
      if (isEndUnknown) {
        node.setAttribute("role", Warnings.UNCLASSIFIED_BOX_ROLE);
      }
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
        isEndUnknown = isWarningElement(open);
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
   * Returns a warning around {@code block} if that is a table with one warning at its start, and
   * with words in only one cell of each later row. Returns any other block, without the warnings
   * that only name a column or a value.
   */
  static Block convertLayoutTable(Block block) {
    if (!block.node().name.matches("(informal)?table")) {
      return block;
    }
    List<XmlNode> cells = new ArrayList<>();
    boolean hasColumns = false;
    List<XmlNode> rowGroups = block.node().getChildren().getLast().getChildren();
    boolean isFirstRow = rowGroups.stream().mapToInt(group -> group.getChildren().size()).sum() > 1;
    for (XmlNode rowGroup : rowGroups) {
      for (XmlNode row : rowGroup.getChildren()) {
        unwrapTableValues(row, rowGroup.name.equals("thead"), isFirstRow);
        List<XmlNode> rowCells =
            row.getChildren().stream()
                .filter(
                    cell -> Block.collectText(cell).chars().anyMatch(Character::isLetterOrDigit))
                .toList();
        hasColumns |= rowCells.size() > (cells.isEmpty() ? 2 : 1);
        cells.addAll(rowCells);
        isFirstRow = false;
      }
    }
    List<XmlNode> warnings =
        cells.stream()
            .flatMap(cell -> cell.getChildren().stream())
            .filter(Admonitions::isWarningElement)
            .toList();
    if (hasColumns
        || block.node().name.equals("table")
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

  private static void unwrapTableValues(XmlNode row, boolean isHeadingRow, boolean isFirstRow) {
    List<String> texts = row.getChildren().stream().map(Block::collectText).toList();
    for (int index = 0; index < texts.size(); index++) {
      List<XmlNode> content = row.getChildren().get(index).getChildren();
      if (content.size() == 1
          && isWarningElement(content.getFirst())
          && SignalWords.isTableValue(texts, index, isHeadingRow, isFirstRow)) {
        content.addAll(content.removeFirst().getChildren());
      }
    }
  }

  private static boolean isWarningElement(XmlNode node) {
    return SignalWords.isWarningLevel(SignalWords.findWordLevel(node.name));
  }

  private static boolean isBare(XmlNode admonition) {
    return admonition.getChildren().size() == 1
        && SignalWords.isBareWord(Block.collectText(admonition));
  }
}
