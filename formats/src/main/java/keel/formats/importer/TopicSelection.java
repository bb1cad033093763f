package keel.formats.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.NodeContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;

/** Restricts a DITA file to the topic that its map entry names, as in {@code file.dita#topic}. */
final class TopicSelection {
  private TopicSelection() {}

  /**
   * Returns {@code node} with {@link Reserved#UNSELECTED} on the content outside the first of
   * {@code topicIds}. An ancestor that another entry names stays whole, and an empty id names the
   * root.
   */
  static NodeContent selectTopic(NodeContent node, List<String> topicIds) {
    if (topicIds.contains("")
        || topicIds.contains(node.attributes().getOrDefault("id", ""))
        || !containsId(node, topicIds.getFirst())) {
      return node;
    }
    List<NodeContent> children = new ArrayList<>();
    for (NodeContent child : node.children()) {
      if (containsId(child, topicIds.getFirst())) {
        children.add(selectTopic(child, topicIds));
      } else if (child.type().startsWith("#") || Titles.isTitle(child.type())) {
        children.add(child);
      } else {
        Map<String, String> attributes = new HashMap<>(child.attributes());
        attributes.put(Reserved.UNSELECTED, "");
        children.add(
            new NodeContent(
                child.type(),
                child.label(),
                child.text(),
                attributes,
                child.marks(),
                child.children()));
      }
    }
    return new NodeContent(
        node.type(), node.label(), node.text(), node.attributes(), node.marks(), children);
  }

  /** The ids within a body are in another namespace than those of topics. */
  private static boolean containsId(NodeContent node, String topicId) {
    return !node.type().endsWith("body")
        && (topicId.equals(node.attributes().get("id"))
            || node.children().stream().anyMatch(child -> containsId(child, topicId)));
  }
}
