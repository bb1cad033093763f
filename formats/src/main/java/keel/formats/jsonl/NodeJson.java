package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;

/** The JSON form of a node, which JSON Lines, HTTP requests, replies and events share. */
public final class NodeJson {
  private NodeJson() {}

  /** Writes the fields of {@code node} into the open object; {@code marks} only if it has some. */
  public static void writeFields(JsonGenerator json, NodeView node) throws IOException {
    json.writeStringField("id", node.id().toString());
    writeContent(json, node);
  }

  /** As {@link #writeFields}, without the id. */
  public static void writeContent(JsonGenerator json, NodeView node) throws IOException {
    Json.writeNullableField(json, "parent", node.parent());
    json.writeStringField("type", node.type());
    json.writeStringField("label", node.label());
    json.writeStringField("text", node.text());
    writeAttributes(json, node.attributes());
    json.writeStringField("state", getStateName(node.state()));
    writeOptionalMarks(json, node.marks());
  }

  /** Writes the field {@code joinedTo}, unless {@code node} is its own text {@code host}. */
  public static void writeHost(JsonGenerator json, NodeView node, Id host) throws IOException {
    if (!host.equals(node.id())) {
      json.writeStringField("joinedTo", host.toString());
    }
  }

  /** Writes the field {@code name} as an array of {@code ids}. */
  public static void writeIds(JsonGenerator json, String name, List<Id> ids) throws IOException {
    json.writeArrayFieldStart(name);
    for (Id id : ids) {
      json.writeString(id.toString());
    }
    json.writeEndArray();
  }

  /** Writes the field {@code marks}, unless there are none. */
  public static void writeOptionalMarks(JsonGenerator json, List<Mark> marks) throws IOException {
    if (!marks.isEmpty()) {
      writeMarks(json, marks);
    }
  }

  /** Writes the field {@code marks}. */
  public static void writeMarks(JsonGenerator json, List<Mark> marks) throws IOException {
    writeMarks(json, "marks", marks);
  }

  public static void writeMarks(JsonGenerator json, String fieldName, List<Mark> marks)
      throws IOException {
    json.writeArrayFieldStart(fieldName);
    for (Mark mark : marks) {
      json.writeStartObject();
      json.writeNumberField("from", mark.from());
      json.writeNumberField("to", mark.to());
      json.writeStringField("type", mark.type());
      writeAttributes(json, mark.attributes());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  public static String getStateName(NodeState state) {
    return switch (state) {
      case LIVE -> "live";
      case RETAINED -> "retained";
      case DELETED -> "deleted";
    };
  }

  /** Reads the type of a node or mark: a string that is not empty. */
  public static String readType(JsonReader reader) throws IOException {
    String type = reader.readString();
    if (type.isEmpty()) {
      throw reader.createError("is empty, expected a name");
    }
    return type;
  }

  /** Reads an object of strings, or null as an empty one. */
  public static Map<String, String> readAttributes(JsonReader reader) throws IOException {
    if (reader.isNull()) {
      return Map.of();
    }
    reader.expectObject();
    Map<String, String> attributes = new TreeMap<>();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      if (name.isEmpty()) {
        throw reader.createError("has an empty attribute name");
      }
      attributes.put(name, reader.readString());
    }
    return attributes.isEmpty() ? Map.of() : attributes;
  }

  /** Reads an array of marks, or null as an empty one. The caller checks their ranges. */
  public static List<Mark> readMarks(JsonReader reader) throws IOException {
    if (reader.isNull()) {
      return List.of();
    }
    reader.expectArray();
    List<Mark> marks = new ArrayList<>();
    while (reader.nextElement()) {
      marks.add(readMark(reader));
    }
    return marks;
  }

  private static Mark readMark(JsonReader reader) throws IOException {
    reader.expectObject();
    Integer from = null;
    Integer to = null;
    String type = null;
    Map<String, String> attributes = Map.of();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "from" -> from = reader.readClampedInt();
        case "to" -> to = reader.readClampedInt();
        case "type" -> type = readType(reader);
        case "attributes" -> attributes = readAttributes(reader);
        default -> throw reader.createUnknownFieldError("from, to, type, attributes");
      }
    }
    return new Mark(
        reader.requireField("from", from),
        reader.requireField("to", to),
        reader.requireField("type", type),
        attributes);
  }

  public static void writeAttributes(JsonGenerator json, Map<String, String> attributes)
      throws IOException {
    json.writeObjectFieldStart("attributes");
    if (!attributes.isEmpty()) {
      for (Map.Entry<String, String> attribute : new TreeMap<>(attributes).entrySet()) {
        json.writeStringField(attribute.getKey(), attribute.getValue());
      }
    }
    json.writeEndObject();
  }
}
