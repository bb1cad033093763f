package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.RequestIds;
import keel.peer.http.HttpException;
import org.jspecify.annotations.Nullable;

/**
 * Parses one operation of an edit request. JSON fields come in any order, so it first reads each by
 * the type that its name implies; {@code op} then takes the fields that it defines, and a field
 * that remains is an error. The document checks ids and ranges.
 */
final class OperationParser {
  /** The most levels of nodes in one inserted subtree; it bounds this class's recursion. */
  static final int MAX_NODE_DEPTH = 1000;

  private static final String OPERATIONS =
      "insert, delete, restore, move, relabel, split, splitText, joinText, text, setAttribute,"
          + " addMark, removeMark, undo, dismiss, resolve";
  private static final String FIELDS =
      "op, node, parent, after, at, target, label, offset, delete, insert, revision, name, value,"
          + " from, to, type, attributes, edit, conflict, side, previous, marks, insertedMarks";

  private final JsonReader reader;
  private final Id rootId;
  private final Map<String, @Nullable Object> fields = new HashMap<>();
  private Map<String, String> attributes = Map.of();
  private @Nullable List<Mark> seenMarks;
  private List<Mark> insertedMarks = List.of();

  private OperationParser(JsonReader reader, Id rootId) {
    this.reader = reader;
    this.rootId = rootId;
  }

  static Operation parseOperation(JsonReader reader, Id rootId) throws IOException {
    OperationParser parser = new OperationParser(reader, rootId);
    parser.readFields();
    String op = parser.takeString("op");
    Operation operation = parser.createOperation(op);
    if (!parser.fields.isEmpty()) {
      String name = parser.fields.keySet().iterator().next();
      throw reader.createError("has the field \"" + name + "\", which " + op + " does not take");
    }
    return operation;
  }

  private void readFields() throws IOException {
    reader.expectObject();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      Object value =
          switch (name) {
            case "op", "parent", "at", "target", "name", "edit", "conflict" -> reader.readString();
            case "after", "label", "previous", "insert", "revision", "cursor", "value" ->
                reader.readNullableString();
            case "offset", "delete", "from", "to", "side" -> reader.readClampedInt();
            case "type" -> NodeJson.readType(reader);
            case "attributes" -> {
              attributes = NodeJson.readAttributes(reader);
              yield attributes;
            }
            case "marks" -> {
              seenMarks = NodeJson.readMarks(reader);
              yield seenMarks;
            }
            case "insertedMarks" -> {
              insertedMarks = NodeJson.readMarks(reader);
              yield insertedMarks;
            }
            case "node" -> reader.isObject() ? readContent(1) : reader.readString();
            default -> throw reader.createUnknownFieldError(FIELDS);
          };
      fields.put(name, value);
    }
  }

  private Operation createOperation(String op) throws IOException {
    return switch (op) {
      case "insert" -> {
        NodeContent content = takeContent();
        yield new Operation.Insert(takeId("parent"), takePosition(), content);
      }
      case "delete" -> new Operation.Delete(takeId("node"));
      case "restore" -> new Operation.Restore(takeId("node"));
      case "move" -> new Operation.Move(takeId("node"), takeId("parent"), takePosition());
      case "relabel" ->
          new Operation.Relabel(
              takeId("node"), takeString("label"), takeNullableString("previous"));
      case "split" ->
          new Operation.Split(takeId("node"), takeId("at"), takeNullableString("label"));
      case "splitText" ->
          new Operation.SplitText(
              takeId("node"), takeInt("offset"), takeRevision(), takeNullableString("cursor"));
      case "joinText" -> new Operation.JoinText(takeId("node"), takeId("target"));
      case "text" -> createSplice();
      case "setAttribute" -> createSetAttribute();
      case "addMark" -> {
        fields.remove("attributes");
        Mark mark = new Mark(takeInt("from"), takeInt("to"), takeString("type"), attributes);
        yield new Operation.AddMark(takeId("node"), mark, takeRevision());
      }
      case "removeMark" ->
          new Operation.RemoveMark(
              takeId("node"), takeInt("from"), takeInt("to"), takeString("type"), takeRevision());
      case "undo" -> new Operation.Undo(RequestIds.parseEditId(takeString("edit")));
      case "dismiss" -> new Operation.Dismiss(takeString("conflict"));
      case "resolve" -> createResolution();
      default ->
          throw reader.createError(
              "has op " + JsonReader.quoteValue(op) + ", expected one of: " + OPERATIONS);
    };
  }

  private Operation createResolution() throws IOException {
    if (!fields.containsKey("value")) {
      return new Operation.Resolve(takeString("conflict"), takeInt("side"));
    }
    fields.remove("marks");
    return new Operation.ResolveText(
        takeString("conflict"),
        takeString("value"),
        Objects.requireNonNullElse(seenMarks, List.of()));
  }

  private Operation createSplice() throws IOException {
    if (!fields.containsKey("delete") && !fields.containsKey("insert")) {
      throw reader.createError("has neither \"delete\" nor \"insert\"");
    }
    int deleteCount = fields.containsKey("delete") ? takeInt("delete") : 0;
    String insert = takeNullableString("insert");
    int offset = takeInt("offset");
    fields.remove("marks");
    fields.remove("insertedMarks");
    return new Operation.Splice(
        takeId("node"),
        offset,
        deleteCount,
        insert == null ? "" : insert,
        takeRevision(),
        takeNullableString("cursor"),
        seenMarks,
        insertedMarks,
        /* mayBeOutdated= */ true);
  }

  private Operation createSetAttribute() throws IOException {
    if (!fields.containsKey("value")) {
      throw reader.createError("lacks the required field \"value\" (null removes the attribute)");
    }
    String name = takeString("name");
    if (name.isEmpty()) {
      throw reader.createError("has an empty attribute name");
    }
    // As in "value", null is an absent attribute.
    String previous =
        fields.containsKey("previous")
            ? Objects.requireNonNullElse(takeNullableString("previous"), "")
            : null;
    return new Operation.SetAttribute(takeId("node"), name, takeNullableString("value"), previous);
  }

  private Position takePosition() {
    if (!fields.containsKey("after")) {
      return Position.LAST;
    }
    String sibling = takeNullableString("after");
    return sibling == null
        ? Position.FIRST
        : new Position.After(RequestIds.parseNodeId(sibling, rootId));
  }

  private NodeContent takeContent() throws IOException {
    if (reader.requireField("node", fields.remove("node")) instanceof NodeContent content) {
      return content;
    }
    throw reader.createError("has a string in \"node\", expected an object with the new node");
  }

  private Id takeId(String name) throws IOException {
    return RequestIds.parseNodeId(takeString(name), rootId);
  }

  private String takeString(String name) throws IOException {
    if (reader.requireField(name, fields.remove(name)) instanceof String value) {
      return value;
    }
    throw reader.createError("has an object in \"" + name + "\", expected a string");
  }

  private @Nullable String takeRevision() {
    return takeNullableString("revision");
  }

  private @Nullable String takeNullableString(String name) {
    return (String) fields.remove(name);
  }

  private int takeInt(String name) throws IOException {
    return (Integer) reader.requireField(name, fields.remove(name));
  }

  private NodeContent readContent(int depth) throws IOException {
    if (depth > MAX_NODE_DEPTH) {
      throw HttpException.createTooLarge(
          "the inserted subtree exceeds the limit of " + MAX_NODE_DEPTH + " levels");
    }
    reader.expectObject();
    String type = null;
    String label = "";
    String text = "";
    Map<String, String> nodeAttributes = Map.of();
    List<Mark> marks = List.of();
    List<NodeContent> children = List.of();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "type" -> type = NodeJson.readType(reader);
        case "label" -> label = reader.readOptionalString();
        case "text" -> text = reader.readOptionalString();
        case "attributes" -> nodeAttributes = NodeJson.readAttributes(reader);
        case "marks" -> marks = NodeJson.readMarks(reader);
        case "children" -> children = reader.isNull() ? List.of() : readChildren(depth + 1);
        default ->
            throw reader.createUnknownFieldError("type, label, text, attributes, marks, children");
      }
    }
    return new NodeContent(
        reader.requireField("type", type), label, text, nodeAttributes, marks, children);
  }

  private List<NodeContent> readChildren(int depth) throws IOException {
    reader.expectArray();
    List<NodeContent> children = new ArrayList<>();
    while (reader.nextElement()) {
      children.add(readContent(depth));
    }
    return children;
  }
}
