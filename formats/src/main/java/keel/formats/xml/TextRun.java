package keel.formats.xml;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Mark;

/** Consecutive inline XML nodes as text and marks, with each outer mark before its inner ones. */
public record TextRun(String text, List<Mark> marks) {
  public static final TextRun EMPTY = new TextRun("", List.of());

  /** White space is kept as it is if {@code isVerbatim}, else collapsed. */
  public static TextRun convertNodes(
      Vocabulary vocabulary, List<XmlNode> nodes, boolean isVerbatim) {
    if (!isVerbatim) {
      collapseWhitespace(vocabulary, nodes);
    }
    if (nodes.size() == 1 && nodes.getFirst().isText()) {
      return new TextRun(nodes.getFirst().text, List.of());
    }
    StringBuilder text = new StringBuilder();
    List<Mark> marks = new ArrayList<>();
    appendNodes(vocabulary, nodes, text, marks);
    return new TextRun(text.toString(), List.copyOf(marks));
  }

  private static void collapseWhitespace(Vocabulary vocabulary, List<XmlNode> nodes) {
    for (XmlNode node : nodes) {
      if (node.isText()) {
        node.text = Whitespace.collapseRuns(node.text);
      } else if (!vocabulary.isVerbatim(node)) {
        collapseWhitespace(vocabulary, node.getChildren());
      }
    }
  }

  private static void appendNodes(
      Vocabulary vocabulary, List<XmlNode> nodes, StringBuilder text, List<Mark> marks) {
    for (XmlNode node : nodes) {
      int from = text.length();
      if (node.isText()) {
        text.append(node.text);
      } else if (isObject(vocabulary, node)) {
        Map<String, String> attributes = new TreeMap<>(node.attributes);
        attributes.put(
            Reserved.OBJECT,
            node.isElement() ? Fragments.formatNodes(node.getChildren()) : node.text);
        text.append(Mark.OBJECT_CHARACTER);
        marks.add(new Mark(from, from + 1, node.name, attributes));
      } else {
        int markIndex = marks.size();
        appendNodes(vocabulary, node.getChildren(), text, marks);
        if (text.length() > from) {
          marks.add(markIndex, new Mark(from, text.length(), node.name, node.attributes));
        }
      }
    }
  }

  private static boolean isObject(Vocabulary vocabulary, XmlNode node) {
    return node.getChildren().isEmpty()
        || vocabulary.objects.contains(node.name)
        || node.attributes.containsKey("conref")
        || node.attributes.containsKey("conkeyref")
        || node.getChildren().stream().anyMatch(child -> vocabulary.blocks.contains(child.name));
  }
}
