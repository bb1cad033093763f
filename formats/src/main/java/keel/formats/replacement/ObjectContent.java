package keel.formats.replacement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.Mark;
import keel.core.replace.RangeReplacement;
import keel.formats.xml.Fragments;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.XmlNode;

/** The XML content of an object, such as a footnote, as one text with a mark for each element. */
final class ObjectContent {
  private record Range(int from, int to) {}

  private final XmlNode root;
  private final Map<XmlNode, Range> rangesByNode = new HashMap<>();
  private final StringBuilder text = new StringBuilder();
  private final List<Mark> marks = new ArrayList<>();
  private final NavigableMap<Integer, XmlNode> leavesByOffset = new TreeMap<>();

  ObjectContent(String xml) {
    root = XmlNode.createElement("object", Fragments.parseNodes(xml));
    appendNodes(root.getChildren());
  }

  /** Returns the content before any {@link #replaceRange}. */
  InlineContent getContent() {
    return new InlineContent(text.toString(), marks);
  }

  /** Call it in descending order of offset. New text goes where the first old character was. */
  void replaceRange(RunningText.Match match) {
    for (RangeReplacement part : match.parts().reversed()) {
      if (part.from() == part.to()) {
        insertText(root, match, part);
      } else {
        replaceLeaves(part);
      }
    }
  }

  /** As under a mark, an element that is only a part of {@code match} does not grow at its ends. */
  private void insertText(XmlNode parent, RunningText.Match match, RangeReplacement insertion) {
    int offset = insertion.from();
    int index = 0;
    for (XmlNode child : parent.getChildren()) {
      Range range = rangesByNode.get(child);
      if (range == null || range.from > offset) {
        break;
      }
      if ((range.from < offset && offset < range.to)
          || (range.from <= match.from() && match.to() <= range.to)) {
        if (child.isText()) {
          child.text =
              new StringBuilder(child.text)
                  .insert(offset - range.from, insertion.insert())
                  .toString();
        } else {
          insertText(child, match, insertion);
        }
        return;
      }
      index += range.to <= offset ? 1 : 0;
    }
    parent.insertChildren(index, List.of(XmlNode.createText(insertion.insert())));
  }

  private void replaceLeaves(RangeReplacement range) {
    int first = leavesByOffset.floorKey(range.from());
    leavesByOffset
        .subMap(first, true, range.to(), true)
        .forEach(
            (start, leaf) ->
                leaf.text =
                    new StringBuilder(leaf.text)
                        .replace(
                            Math.max(0, range.from() - start),
                            range.to() - start,
                            start == first ? range.insert() : "")
                        .toString());
  }

  String formatXml() {
    removeEmptiedElements(root);
    return Fragments.formatNodes(root.getChildren());
  }

  /**
   * Returns whether {@code node} had text and has none left, in which case a mark would be removed.
   */
  private static boolean removeEmptiedElements(XmlNode node) {
    if (node.getChildren().isEmpty()) {
      return node.isText() && node.text.isEmpty();
    }
    node.setChildren(
        node.getChildren().stream().filter(child -> !removeEmptiedElements(child)).toList());
    return node.getChildren().isEmpty();
  }

  private void appendNodes(List<XmlNode> siblings) {
    for (XmlNode node : siblings) {
      int from = text.length();
      int markIndex = marks.size();
      if (node.isText()) {
        leavesByOffset.put(from, node);
        text.append(node.text);
      } else if (node.getChildren().isEmpty() || node.name.equals("indexterm")) {
        text.append(Mark.OBJECT_CHARACTER);
        Map<String, String> attributes = new TreeMap<>(node.attributes);
        attributes.put(Reserved.OBJECT, "");
        marks.add(new Mark(from, text.length(), node.name, attributes));
      } else {
        appendNodes(node.getChildren());
        marks.add(markIndex, new Mark(from, text.length(), node.name, node.attributes));
      }
      rangesByNode.put(node, new Range(from, text.length()));
    }
  }
}
