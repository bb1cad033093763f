package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.formats.xml.XmlNode;

/**
 * Makes a caption the title of the table or picture beside it. It keeps its number as a label,
 * since text may name that number without a field. An ambiguous caption stays a paragraph.
 */
final class Captions {
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)\\h*(table|figure|fig\\.)\\h*((?:[A-Z][.\u2011-]?)?\\d+(?:[.\u2011–-]\\d+)*[a-z]?)(?:\\h*[:.–—]|\\h+-)?\\h+(?=\\S)");

  private Captions() {}

  static List<Block> attachCaptions(List<Block> blocks) {
    List<Block> result = new ArrayList<>(blocks);
    int count = 0;
    for (int index = 0; index < blocks.size(); index++) {
      Block block = blocks.get(index);
      if (index + 1 < blocks.size()) {
        Block next = blocks.get(index + 1);
        boolean isCaptionFirst = block.kind() == Block.Kind.CAPTION;
        Block caption = isCaptionFirst ? block : next;
        Block object = isCaptionFirst ? next : block;
        if (caption.kind() == Block.Kind.CAPTION
            && isPaired(blocks, index)
            && attachCaption(caption.node(), object.node())) {
          block = new Block(caption.node(), Block.Kind.OTHER, 0, null, object.indent());
          index++;
        }
      }
      result.set(count++, block);
    }
    return result.subList(0, count);
  }

  /**
   * Returns whether captions and objects alternate an even number of times from {@code start}.
   * Otherwise one of them has no partner, and each caption could belong to either neighbor.
   */
  private static boolean isPaired(List<Block> blocks, int start) {
    int end = start + 2;
    while (end < blocks.size() && isSameKind(blocks.get(end), blocks.get(end - 2))) {
      end++;
    }
    int first = start;
    while (first > 0 && isSameKind(blocks.get(first - 1), blocks.get(first + 1))) {
      first--;
    }
    return (start - first) % 2 == 0 && (end - start) % 2 == 0;
  }

  private static boolean isSameKind(Block first, Block second) {
    return first.kind() == second.kind() && first.node().name.equals(second.node().name);
  }

  /** Turns {@code caption} into the titled element, and returns whether it fits {@code object}. */
  private static boolean attachCaption(XmlNode caption, XmlNode object) {
    boolean isTable = object.name.equals("informaltable");
    List<XmlNode> leaves = Block.listTextNodes(caption);
    Matcher label =
        LABEL.matcher(leaves.stream().map(leaf -> leaf.text).collect(Collectors.joining()));
    if (!(isTable || object.name.equals("mediaobject"))
        || !label.lookingAt()
        || label.group(1).equalsIgnoreCase("table") != isTable) {
      return false;
    }
    int remainingLength = label.end();
    for (XmlNode leaf : leaves) {
      int length = Math.min(remainingLength, leaf.text.length());
      leaf.text = leaf.text.substring(length);
      remainingLength -= length;
    }
    XmlNode title = Block.createElement("title", caption.getChildren());
    title
        .getChildren()
        .removeIf(
            node ->
                !Block.listTextNodes(node).isEmpty()
                    && Block.listTextNodes(node).stream().allMatch(leaf -> leaf.text.isEmpty()));
    caption.name = isTable ? "table" : "figure";
    caption.setAttribute("label", label.group(2));
    caption.setChildren(new ArrayList<>(List.of(title)));
    caption.getChildren().addAll(isTable ? object.getChildren() : List.of(object));
    return true;
  }
}
