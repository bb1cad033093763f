package keel.formats.xml;

import java.util.ArrayList;
import java.util.List;

/** Keeps the meaning of an element whose tags a repair must remove. */
public final class Flattening {
  private Flattening() {}

  /** Returns {@code content}, the children of {@code element}, as it reads without the tags. */
  public static List<XmlNode> spellOutContent(XmlNode element, List<XmlNode> content) {
    List<XmlNode> nodes = new ArrayList<>(content);
    switch (element.name) {
      case "sup", "superscript" -> nodes.addFirst(XmlNode.createText("^"));
      case "sub", "subscript" -> nodes.addFirst(XmlNode.createText("_"));
      case "fn", "footnote" -> {
        nodes.addFirst(XmlNode.createText(" ("));
        nodes.add(XmlNode.createText(")"));
      }
      default -> {
        String words = content.isEmpty() ? element.generatedWords.get() : "";
        if (!words.isEmpty()) {
          nodes.add(XmlNode.createText(words));
        }
      }
    }
    Conditions.selectAttributes(element)
        .forEach((name, value) -> nodes.addFirst(Conditions.createNotice(name, value)));
    return nodes;
  }
}
