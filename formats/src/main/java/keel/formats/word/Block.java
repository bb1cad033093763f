package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * A converted paragraph or table, before lists and sections are nested.
 *
 * @param headingLevel from 1 for a heading, else 0
 * @param marker the number of a heading, or the marker of a list item
 * @param indent the left indent, in twentieths of a point
 */
record Block(
    XmlNode node, Kind kind, int headingLevel, Numbering.@Nullable Marker marker, int indent) {
  enum Kind {
    TITLE,
    HEADING,
    ITEM,
    CAPTION,
    ADMONITION,
    OTHER
  }

  static Block fromNode(XmlNode node, Kind kind) {
    return new Block(node, kind, 0, null, 0);
  }

  /** Returns an element whose list of children is mutable. */
  static XmlNode createElement(String name, List<XmlNode> children) {
    return XmlNode.createElement(name, new ArrayList<>(children));
  }

  static XmlNode createElement(
      String name, String attribute, String value, List<XmlNode> children) {
    XmlNode element = createElement(name, children);
    element.attributes = Map.of(attribute, value);
    return element;
  }

  /** Returns the text of {@code node}, without that of its footnotes and picture descriptions. */
  static String collectText(XmlNode node) {
    StringBuilder text = new StringBuilder();
    listTextNodes(node).forEach(leaf -> text.append(leaf.text));
    return Whitespace.normalizeText(text.toString());
  }

  static List<XmlNode> listTextNodes(XmlNode node) {
    List<XmlNode> leaves = new ArrayList<>();
    if (node.isText()) {
      leaves.add(node);
    } else if (!node.name.equals("footnote") && !node.name.equals("alt")) {
      node.getChildren().forEach(child -> leaves.addAll(listTextNodes(child)));
    }
    return leaves;
  }
}
