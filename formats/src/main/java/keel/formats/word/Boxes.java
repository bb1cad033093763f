package keel.formats.word;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keel.formats.presentation.Warnings;
import keel.formats.word.Block.Kind;
import keel.formats.xml.SignalWords;
import keel.formats.xml.XmlNode;

/** Keeps together the blocks of a text box, and adjacent paragraphs with one border or shading. */
final class Boxes {
  /** A text box with fewer words labels a picture. */
  private static final int MIN_SENTENCE_WORD_COUNT = 4;

  /** {@code outline} is equal for the paragraphs of one box. A closed one has all four borders. */
  private record Frame(String outline, boolean isClosed) {
    static final Frame NONE = new Frame("", false);
  }

  private final Conversion conversion;
  private final IdentityHashMap<XmlNode, Frame> framesByNode = new IdentityHashMap<>();

  Boxes(Conversion conversion) {
    this.conversion = conversion;
  }

  /** Records the border and shading of the paragraph from which {@code blocks} were read. */
  void addParagraph(Styles.Properties properties, List<Block> blocks) {
    List<WordElement> borders =
        Stream.of("top", "bottom", "left", "right", "start", "end")
            .map(edge -> properties.findNestedProperty("pBdr", edge))
            .filter(border -> !border.getValue().matches("|nil|none"))
            .toList();
    String fill = properties.findAttribute("shd", "fill");
    String outline =
        !borders.isEmpty()
            ? "border " + borders.getLast().getValue() + borders.getLast().getAttribute("color")
            : fill.matches("(?i)|auto|FFFFFF") ? "" : fill;
    if (!outline.isEmpty()) {
      Frame frame = new Frame(outline, borders.size() >= 4);
      blocks.forEach(block -> framesByNode.put(block.node(), frame));
    }
  }

  /** Replaces each run of {@code blocks} that forms a box by its warnings or sidebar. */
  List<Block> joinFrames(List<Block> blocks) {
    List<Block> result = new ArrayList<>();
    for (int start = 0; start < blocks.size(); ) {
      int end = findBoxEnd(blocks, start);
      List<Block> box = blocks.subList(start, Math.max(end, start + 1));
      boolean isClosed = getFrame(box.getFirst()).isClosed;
      result.addAll(
          end > start
                  && !readFirstText(box).isEmpty()
                  && (isClosed || box.stream().anyMatch(Boxes::isAdmonition))
              ? convertBox(box, box.getFirst().indent(), /* mayBeWarning= */ isClosed)
              : box);
      start += box.size();
    }
    return result;
  }

  /** Returns the warnings or the sidebar for the {@code blocks} of a text box. */
  List<Block> convertTextBox(List<Block> blocks) {
    int wordCount =
        blocks.stream().mapToInt(block -> Block.collectText(block.node()).split(" ").length).sum();
    return convertBox(blocks, 0, wordCount >= MIN_SENTENCE_WORD_COUNT);
  }

  /** Returns {@code start} if no box starts there. Steps and headings belong to no box. */
  private int findBoxEnd(List<Block> blocks, int start) {
    Frame frame = getFrame(blocks.get(start));
    Set<String> ownListIds = new HashSet<>();
    boolean hasAdmonition = false;
    int end = start;
    for (; end < blocks.size(); end++) {
      Block block = blocks.get(end);
      // The signal word may be a banner above its box.
      if (end == start + 1
          && SignalWords.isBareWord(Block.collectText(blocks.get(start).node()))
          && !getFrame(block).outline.isEmpty()) {
        frame = getFrame(block);
      } else if (end == start && frame.outline.isEmpty() && isBanner(blocks, start)) {
        hasAdmonition = true;
        continue;
      }
      Numbering.Marker marker = block.marker();
      if (marker != null
          && hasAdmonition
          && marker.ordinal() == 1
          && marker.level() == 0
          && !continuesOutside(blocks, end, marker)) {
        ownListIds.add(marker.listId());
      }
      if (frame.outline.isEmpty()
          || !getFrame(block).outline.equals(frame.outline)
          || block.kind() == Kind.HEADING
          || block.kind() == Kind.TITLE
          || (marker != null && !marker.isBullet() && !ownListIds.contains(marker.listId()))) {
        break;
      }
      hasAdmonition |= isAdmonition(block);
    }
    return end;
  }

  /** Returns whether the list that starts at {@code start} has a later item in another frame. */
  private boolean continuesOutside(List<Block> blocks, int start, Numbering.Marker first) {
    for (Block block : blocks.subList(start + 1, blocks.size())) {
      Numbering.Marker marker = block.marker();
      if (block.kind() == Kind.HEADING
          || (marker != null
              && marker.level() == 0
              && marker.ordinal() == 1
              && !marker.isBullet())) {
        break;
      } else if (marker != null
          && !marker.isBullet()
          && marker.listId().equals(first.listId())
          && !getFrame(block).equals(getFrame(blocks.get(start)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isBanner(List<Block> blocks, int index) {
    return isAdmonition(blocks.get(index))
        && SignalWords.isBareWord(Block.collectText(blocks.get(index).node()))
        && index + 1 < blocks.size()
        && !getFrame(blocks.get(index + 1)).outline.isEmpty();
  }

  /** Each signal word starts a warning. The first one also takes what precedes it in the box. */
  private List<Block> convertBox(List<Block> blocks, int indent, boolean mayBeWarning) {
    if (!isAdmonition(blocks.getFirst())
        && blocks.stream()
            .allMatch(block -> !isAdmonition(block) || block.node().name.equals("note"))) {
      String text = readFirstText(blocks);
      String level =
          mayBeWarning ? SignalWords.findFirstWordLevel(text) : SignalWords.findLevel(text);
      XmlNode box =
          Block.createElement(
              SignalWords.isWarningLevel(level) ? Admonitions.getType(level) : "sidebar",
              ListBuilder.nestLists(blocks, conversion.listNumbers));
      if (box.name.equals("sidebar") && mayBeWarning && !text.isEmpty()) {
        box.setAttribute("role", Warnings.UNCLASSIFIED_BOX_ROLE);
        conversion.report.addWarning(
            "the box %s has no known signal word, so it is kept whole and treated as a warning"
                .formatted(ImportReport.quoteText(text)));
      }
      Kind kind = box.name.equals("sidebar") ? Kind.OTHER : Kind.ADMONITION;
      return List.of(new Block(box, kind, 0, null, indent));
    }
    List<List<Block>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    List<String> types = new ArrayList<>();
    for (Block block : blocks) {
      if (!isAdmonition(block)) {
        parts.getLast().add(block);
        continue;
      }
      String type = block.node().name;
      // A note within a warning's box does not end that warning.
      if (type.equals("note")
          ? types.isEmpty() && parts.getLast().isEmpty()
          : types.isEmpty()
              || !type.equals(types.getLast())
              || !Admonitions.findSignalType(Block.collectText(block.node())).isEmpty()) {
        parts.addAll(types.isEmpty() ? List.of() : List.of(new ArrayList<>()));
        types.add(type);
      }
      block.node().getChildren().stream()
          .map(child -> new Block(child, Kind.OTHER, 0, null, block.indent()))
          .forEach(parts.getLast()::add);
    }
    List<Block> admonitions = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      List<XmlNode> nodes = ListBuilder.nestLists(parts.get(index), conversion.listNumbers);
      admonitions.add(
          new Block(
              Block.createElement(types.get(index), nodes), Kind.ADMONITION, 0, null, indent));
    }
    return admonitions;
  }

  private static String readFirstText(List<Block> blocks) {
    return blocks.stream()
        .map(block -> Block.collectText(block.node()))
        .filter(SignalWords::hasLetter)
        .findFirst()
        .orElse("");
  }

  private static boolean isAdmonition(Block block) {
    return block.kind() == Kind.ADMONITION;
  }

  private Frame getFrame(Block block) {
    return framesByNode.getOrDefault(block.node(), Frame.NONE);
  }
}
