package keel.formats.importer;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.NodeContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.TextRun;
import keel.formats.xml.Titles;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** The mapping from complete elements to nodes, for every vocabulary. Owned by one import. */
final class NodeMapper {
  /** The elements that were mapped before their parent was complete. */
  private final IdentityHashMap<XmlNode, NodeContent> mappedElements = new IdentityHashMap<>();

  /** Maps an element that is certain to be a node, and releases its XML tree. */
  void mapEarly(Vocabulary vocabulary, XmlNode element) {
    mappedElements.put(element, mapElement(vocabulary, element));
    element.setChildren(List.of());
  }

  NodeContent mapElement(Vocabulary vocabulary, XmlNode element) {
    List<XmlNode> nodes = element.getChildren();
    if (vocabulary.isVerbatim(element)) {
      TextRun run = TextRun.convertNodes(vocabulary, nodes, true);
      return new NodeContent(
          element.name, "", run.text(), element.attributes, run.marks(), List.of());
    }
    boolean isMixed = hasMixedContent(vocabulary, element);
    List<NodeContent> children = new ArrayList<>();
    int runStart = 0;
    for (int index = 0; index < nodes.size(); index++) {
      XmlNode node = nodes.get(index);
      NodeContent child = node.isText() ? null : mappedElements.remove(node);
      if (child == null
          && node.isElement()
          && (!isMixed || vocabulary.blocks.contains(node.name))) {
        child = mapElement(vocabulary, node);
      }
      if (child != null) {
        mapRun(vocabulary, nodes.subList(runStart, index), runStart > 0, true, isMixed, children);
        children.add(child);
        runStart = index + 1;
      }
    }
    mapRun(
        vocabulary, nodes.subList(runStart, nodes.size()), runStart > 0, false, isMixed, children);
    String label = Titles.isWrapper(element.name) ? "" : extractLabel(vocabulary, children);
    TextRun run = TextRun.EMPTY;
    if (!children.isEmpty() && children.getFirst().type().equals(XmlNode.TEXT)) {
      NodeContent first = children.removeFirst();
      run = new TextRun(first.text(), first.marks());
    }
    return new NodeContent(
        element.name,
        label,
        run.text(),
        element.attributes,
        run.marks(),
        children.isEmpty() ? List.of() : children);
  }

  private static boolean hasMixedContent(Vocabulary vocabulary, XmlNode element) {
    if (vocabulary.textContainers.contains(element.name)) {
      return true;
    }
    boolean hasInline = false;
    for (XmlNode child : element.getChildren()) {
      if (child.isText() && !child.isIgnorable()) {
        return true;
      }
      hasInline |= vocabulary == Vocabulary.GENERIC && vocabulary.inlines.contains(child.name);
    }
    return hasInline;
  }

  /** Maps the nodes between two blocks, or between a block and an end of their parent. */
  private static void mapRun(
      Vocabulary vocabulary,
      List<XmlNode> nodes,
      boolean followsBlock,
      boolean precedesBlock,
      boolean isMixed,
      List<NodeContent> children) {
    boolean isIgnorable = !isMixed || followsBlock || precedesBlock;
    for (int index = 0; isIgnorable && index < nodes.size(); index++) {
      isIgnorable = nodes.get(index).isIgnorable();
    }
    if (isIgnorable) {
      for (XmlNode node : nodes) {
        if (!node.isText()) {
          children.add(
              new NodeContent(node.name, "", node.text, node.attributes, List.of(), List.of()));
        }
      }
    } else if (!nodes.isEmpty()) {
      boolean isVerbatim = vocabulary == Vocabulary.GENERIC;
      trimText(nodes.getFirst(), followsBlock || !isVerbatim, false);
      trimText(nodes.getLast(), false, precedesBlock || !isVerbatim);
      TextRun run = TextRun.convertNodes(vocabulary, nodes, isVerbatim);
      children.add(new NodeContent(XmlNode.TEXT, "", run.text(), Map.of(), run.marks(), List.of()));
    }
  }

  private static void trimText(XmlNode node, boolean trimsStart, boolean trimsEnd) {
    if (node.isText()) {
      node.text = Whitespace.trimEnds(node.text, trimsStart, trimsEnd);
    }
  }

  /** Removes a plain leading title from {@code children}, or flags any other, and returns it. */
  private static String extractLabel(Vocabulary vocabulary, List<NodeContent> children) {
    NodeContent first = children.isEmpty() ? null : children.getFirst();
    if (first != null
        && first.type().equals(Titles.DEFAULT_NAME)
        && first.attributes().isEmpty()
        && first.marks().isEmpty()
        && first.children().isEmpty()
        && first.label().isEmpty()
        && !first.text().isEmpty()) {
      return children.removeFirst().text();
    }
    String text = flagTitle(vocabulary, children, 0);
    return text == null ? "" : Titles.computeLabel(text);
  }

  private static @Nullable String flagTitle(
      Vocabulary vocabulary, List<NodeContent> nodes, int wrapperDepth) {
    for (int index = 0; index < nodes.size(); index++) {
      NodeContent node = nodes.get(index);
      if (vocabulary.titles.contains(node.type())) {
        Map<String, String> attributes = new TreeMap<>(node.attributes());
        attributes.put(Reserved.LABEL, "");
        nodes.set(
            index,
            new NodeContent(
                node.type(), node.label(), node.text(), attributes, node.marks(), node.children()));
        return node.text();
      }
    }
    for (NodeContent node : nodes) {
      if (wrapperDepth < Titles.MAX_WRAPPER_DEPTH && Titles.isWrapper(node.type())) {
        String text = flagTitle(vocabulary, node.children(), wrapperDepth + 1);
        if (text != null) {
          return text;
        }
      }
    }
    return null;
  }
}
