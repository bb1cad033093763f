package keel.formats.replacement;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.Mark;
import keel.core.RangeReplacement;
import keel.formats.xml.Fragments;
import keel.formats.xml.InlineContent;
import keel.formats.xml.XmlNode;

/** The XML content of an object, such as a footnote, as one text with a mark for each element. */
final class ObjectContent {
  private final List<XmlNode> nodes;
  private final StringBuilder text = new StringBuilder();
  private final List<Mark> marks = new ArrayList<>();
  private final NavigableMap<Integer, XmlNode> leavesByOffset = new TreeMap<>();

  ObjectContent(String xml) {
    nodes = Fragments.parseNodes(xml);
    appendNodes(nodes);
  }

  /** Returns the content before any {@link #replaceRange}. */
  InlineContent getContent() {
    return new InlineContent(text.toString(), marks);
  }

  /** Call it in descending order of offset. New text goes where the first old character was. */
  void replaceRange(RangeReplacement range) {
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
    return Fragments.formatNodes(nodes);
  }

  private void appendNodes(List<XmlNode> siblings) {
    for (XmlNode node : siblings) {
      int from = text.length();
      int markIndex = marks.size();
      if (node.isText()) {
        leavesByOffset.put(from, node);
        text.append(node.text);
      } else if (node.getChildren().isEmpty()) {
        text.append(Mark.OBJECT_CHARACTER);
      } else {
        appendNodes(node.getChildren());
        marks.add(markIndex, new Mark(from, text.length(), node.name, node.attributes));
      }
    }
  }
}
