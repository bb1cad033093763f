package keel.peer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A client's copy of the visible tree, which applies the changes of events without any logic. */
final class ReplayedTree {
  private final Map<String, ObjectNode> nodes = new HashMap<>();
  private final Map<String, List<String>> children = new HashMap<>();
  private final String rootId;

  ReplayedTree(String export) {
    List<JsonNode> lines = parseExport(export);
    rootId = lines.getFirst().get("id").asText();
    for (JsonNode line : lines) {
      addNode((ObjectNode) line);
      if (line.hasNonNull("parent")) {
        getSiblings(line).add(line.get("id").asText());
      }
    }
  }

  /** Leaves out the conflicts, which events do not describe. */
  static List<JsonNode> parseExport(String export) {
    return export
        .lines()
        .<JsonNode>map(line -> ((ObjectNode) PeerFixture.parseJson(line)).without("conflicts"))
        .toList();
  }

  void applyChange(JsonNode change) {
    String id = change.get("node").asText();
    ObjectNode node = nodes.get(id);
    switch (change.get("op").asText()) {
      case "insert" -> {
        ObjectNode inserted = change.<ObjectNode>deepCopy().put("id", id);
        addNode(inserted.remove(List.of("op", "node", "index", "revision")));
        getSiblings(inserted).add(change.get("index").asInt(), id);
      }
      case "delete" -> {
        getSiblings(node).remove(id);
        listSubtree(id).forEach(removed -> nodes.remove(removed.get("id").asText()));
      }
      case "move" -> {
        getSiblings(node).remove(id);
        node.set("parent", change.get("parent"));
        getSiblings(node).add(change.get("index").asInt(), id);
      }
      case "relabel" -> node.set("label", change.get("label"));
      case "setState" -> node.set("state", change.get("state"));
      case "setAttribute" ->
          setField(
              node.withObjectProperty("attributes"),
              change.get("name").asText(),
              change.get("value"),
              change.hasNonNull("value"));
      case "setMarks" -> setField(node, "marks", change.get("marks"), change.get("marks").has(0));
      case "text" -> {
        int offset = change.get("offset").asInt();
        StringBuilder text = new StringBuilder(node.get("text").asText());
        text.replace(offset, offset + change.get("delete").asInt(), change.get("insert").asText());
        node.put("text", text.toString());
      }
      default -> throw new AssertionError("unknown change " + change);
    }
  }

  List<JsonNode> listNodes() {
    return listSubtree(rootId);
  }

  private List<JsonNode> listSubtree(String id) {
    List<JsonNode> subtree = new ArrayList<>(List.of(nodes.get(id)));
    children.get(id).forEach(child -> subtree.addAll(listSubtree(child)));
    return subtree;
  }

  private void addNode(ObjectNode node) {
    nodes.put(node.get("id").asText(), node);
    children.put(node.get("id").asText(), new ArrayList<>());
  }

  private List<String> getSiblings(JsonNode node) {
    return children.get(node.get("parent").asText());
  }

  private static void setField(ObjectNode object, String name, JsonNode value, boolean isPresent) {
    if (isPresent) {
      object.set(name, value);
    } else {
      object.remove(name);
    }
  }
}
