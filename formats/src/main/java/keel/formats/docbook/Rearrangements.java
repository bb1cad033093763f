package keel.formats.docbook;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.formats.xml.Conditions;
import keel.formats.xml.Flattening;
import keel.formats.xml.SignalWords;
import keel.formats.xml.Translator;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/** The local rewrites of {@link StructureRepair}. Each keeps all text, in order. */
final class Rearrangements {
  private static final Map<String, String> ITEM_NAMES =
      Map.of(
          "procedure", "step",
          "substeps", "step",
          "itemizedlist", "listitem",
          "orderedlist", "listitem");
  private static final Map<String, String> SIGNAL_WORDS =
      Map.of(
          "warning", "Warning",
          "caution", "Caution",
          "important", "Important",
          "note", "Note",
          "tip", "Tip");

  private Rearrangements() {}

  /**
   * Moves what stands between two steps or list items to the start of the next, or to the end of
   * the last. A warning thus still precedes its step, and the numbers stay the same.
   */
  static List<XmlNode> absorbBetweenItems(String listName, List<XmlNode> children) {
    String itemName = ITEM_NAMES.get(listName);
    if (itemName == null) {
      return children;
    }
    List<XmlNode> result = new ArrayList<>();
    List<XmlNode> strays = new ArrayList<>();
    XmlNode lastItem = null;
    for (XmlNode child : Translator.wrapInlineRuns(children, "para")) {
      if (child.name.equals(itemName)) {
        if (!strays.isEmpty()) {
          Conditions.moveToChildren(child, "para");
          child.insertChildren(TagRepair.startsWithTitle(child) ? 1 : 0, strays);
          strays.clear();
        }
        lastItem = child;
        result.add(child);
      } else {
        (lastItem == null || (child.isIgnorable() && strays.isEmpty()) ? result : strays)
            .add(child);
      }
    }
    if (lastItem != null && !strays.isEmpty()) {
      Conditions.moveToChildren(lastItem, "para");
      lastItem.insertChildren(Integer.MAX_VALUE, strays);
    }
    return result;
  }

  /** A table entry holds either text or blocks, so its text needs a paragraph beside a block. */
  static List<XmlNode> convertToBlocks(List<XmlNode> children) {
    return Translator.wrapInlineRuns(children, "para").stream()
        .map(child -> child.name.equals("title") ? createHeading(child) : child)
        .toList();
  }

  /** Returns a bold paragraph that replaces {@code title}. */
  static XmlNode createHeading(XmlNode title) {
    XmlNode bold = XmlNode.createElement("emphasis", title.getChildren());
    bold.setAttribute("role", "bold");
    bold.isInline = true;
    XmlNode heading = XmlNode.createElement("para", List.of(bold));
    heading.attributes = title.attributes;
    heading.isInline = title.isInline;
    TagRepair.renameElement(heading, "para");
    heading.setAttribute("remap", "title");
    return heading;
  }

  /** Starts {@code admonition} with the English {@code word}, unless its text starts with that. */
  static void insertSignalWord(XmlNode admonition, String word) {
    int index = TagRepair.startsWithTitle(admonition) ? 1 : 0;
    XmlNode first = admonition;
    while (!first.isText() && !first.pinChildren().isEmpty()) {
      first = first.getChildren().getFirst();
    }
    if (!first.isText() || !SignalWords.findLevel(first.text).equalsIgnoreCase(word)) {
      admonition.insertChildren(index, List.of(createSignalHeading(word)));
    }
  }

  private static XmlNode createSignalHeading(String word) {
    return createHeading(XmlNode.createElement("title", List.of(XmlNode.createText(word))));
  }

  /** Returns what stands for {@code element} where it is not allowed but its content may be. */
  static List<XmlNode> flattenElement(Vocabulary vocabulary, XmlNode element, boolean isInText) {
    if (element.name.equals("title") && !isInText) {
      return List.of(createHeading(element));
    }
    List<XmlNode> nodes = new ArrayList<>();
    String id = element.attributes.get(vocabulary.getIdAttribute());
    if (id != null && !element.name.equals("anchor")) {
      XmlNode anchor = new XmlNode("anchor", Map.of(vocabulary.getIdAttribute(), id));
      anchor.isInline = true;
      nodes.add(anchor);
    }
    String signalWord = SIGNAL_WORDS.get(element.name);
    if (signalWord != null) {
      nodes.add(createSignalHeading(signalWord));
    }
    for (XmlNode child : Flattening.spellOutContent(element, element.getChildren())) {
      nodes.add(child.name.equals("title") ? createHeading(child) : child);
    }
    if (element.getChildren().isEmpty()) {
      XmlNode comment = XmlNode.createComment(" " + element.name + " " + element.attributes + " ");
      comment.isInline = element.isInline;
      nodes.add(comment);
    }
    return isInText || element.isInline ? nodes : Translator.wrapInlineRuns(nodes, "para");
  }

  /** Returns an element that continues {@code element} after an interruption. */
  static XmlNode createContinuation(Vocabulary vocabulary, XmlNode element, List<XmlNode> rest) {
    XmlNode continuation = XmlNode.createElement(element.name, rest);
    continuation.attributes = element.attributes;
    continuation.isInline = element.isInline;
    continuation.setAttribute(vocabulary.getIdAttribute(), null);
    return continuation;
  }
}
