package keel.formats.importer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.BiFunction;
import keel.core.NodeContent;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;

/**
 * A DITA content reference takes the attributes of its target. A table is laid out, and edited, by
 * the attributes of its own cells, so the import copies the spans of a reused cell.
 */
final class ReusedCells {
  private static final List<String> SPAN_ATTRIBUTES = List.of("morerows", "nameend", "namest");

  /** The file and topic around a node. */
  private record Location(String file, String topicId) {
    String formatUri(String elementId) {
      return file + "#" + topicId + "/" + elementId;
    }
  }

  private record Frame(List<NodeContent> siblings, Location location) {}

  private ReusedCells() {}

  /** Changes the child lists below {@code root}, which must be mutable. */
  static void copySpans(NodeContent root) {
    Map<String, NodeContent> cellsByUri = new HashMap<>();
    replaceCells(
        root,
        (cell, location) -> {
          if (cell.attributes().containsKey("id")) {
            cellsByUri.putIfAbsent(location.formatUri(cell.attributes().get("id")), cell);
          }
          return cell;
        });
    if (!cellsByUri.isEmpty()) {
      replaceCells(root, (cell, location) -> inheritSpans(cell, location, cellsByUri));
    }
  }

  private static NodeContent inheritSpans(
      NodeContent cell, Location location, Map<String, NodeContent> cellsByUri) {
    String uri = cell.attributes().getOrDefault("conref", "");
    if (uri.isEmpty()) {
      return cell;
    }
    String topicId = uri.contains("#./") ? location.topicId : DitaReferences.parseTopicId(uri);
    NodeContent target =
        cellsByUri.get(
            new Location(DitaReferences.resolvePath(location.file, uri), topicId)
                .formatUri(DitaReferences.getTargetId(uri)));
    if (target == null) {
      return cell;
    }
    Map<String, String> attributes = new HashMap<>(cell.attributes());
    for (String name : SPAN_ATTRIBUTES) {
      if (attributes.getOrDefault(name, "-dita-use").startsWith("-dita-use")) {
        attributes.compute(name, (_, _) -> target.attributes().get(name));
      }
    }
    return new NodeContent(
        cell.type(), cell.label(), cell.text(), attributes, cell.marks(), cell.children());
  }

  private static void replaceCells(
      NodeContent root, BiFunction<NodeContent, Location, NodeContent> replacer) {
    Deque<Frame> pending = new ArrayDeque<>();
    pending.push(new Frame(root.children(), enterNode(new Location("", ""), root)));
    while (!pending.isEmpty()) {
      Frame frame = pending.pop();
      for (ListIterator<NodeContent> nodes = frame.siblings.listIterator(); nodes.hasNext(); ) {
        NodeContent node = nodes.next();
        NodeContent cell =
            node.type().equals("entry") ? replacer.apply(node, frame.location) : node;
        if (!cell.attributes().equals(node.attributes())) {
          nodes.set(cell);
        }
        pending.push(new Frame(node.children(), enterNode(frame.location, node)));
      }
    }
  }

  private static Location enterNode(Location outer, NodeContent node) {
    return DitaReferences.isTopicOrMap(node.type(), node.attributes())
        ? new Location(
            node.attributes().getOrDefault(Reserved.FILE, outer.file),
            node.attributes().getOrDefault("id", ""))
        : outer;
  }
}
