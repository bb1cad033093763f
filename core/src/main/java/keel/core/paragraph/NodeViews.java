package keel.core.paragraph;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.ReleasedContent;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import org.jspecify.annotations.Nullable;

/** Builds the public view of a node. */
public final class NodeViews {
  private NodeViews() {}

  public static NodeView createView(NodeSource nodes, Node node) {
    Node parent = nodes.getParent(node);
    return createView(nodes, node, parent == null ? null : nodes.sites.unpack(parent.id));
  }

  public static NodeView createView(NodeSource nodes, Node node, @Nullable Id parent) {
    Id id = nodes.sites.unpack(node.id);
    ReleasedContent content = nodes.getReleasedContent();
    ReleasedContent.DerivedNode released = content == null ? null : content.nodes().get(id);
    if (released != null) {
      return createView(id, node, parent, released.text(), released.marks());
    }
    NodeText text = NodeText.of(nodes, node);
    return createView(id, node, parent, text.getCharacters(), text.getMarks(nodes.sites));
  }

  private static NodeView createView(
      Id id, Node node, @Nullable Id parent, String text, List<Mark> marks) {
    return new NodeView(
        id, parent, node.type, getLabel(node), text, getAttributes(node), marks, node.state);
  }

  /** Returns the latest label. */
  public static String getLabel(Node node) {
    List<Entry.Value> labels = node.getValues(EntryKind.LABEL);
    return labels.isEmpty() ? "" : labels.getFirst().value();
  }

  /** Returns the latest value of each attribute, in order of name. */
  public static Map<String, String> getAttributes(Node node) {
    if (!node.hasKind(EntryKind.ATTRIBUTE)) {
      return Map.of();
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    for (Entry.Value value : node.getValues(EntryKind.ATTRIBUTE)) {
      attributes.putIfAbsent(value.name(), value.value());
    }
    return attributes;
  }

  /** Returns whether {@code node} shows a label or a text. */
  public static boolean hasOwnContent(NodeSource nodes, Node node) {
    return !getLabel(node).isEmpty() || !NodeText.of(nodes, node).getCharacters().isEmpty();
  }
}
