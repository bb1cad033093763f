package keel.peer.api.events;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.TreeChange;
import keel.formats.jsonl.NodeJson;

/** The JSON form of an edit's executed form. */
final class EventJson {
  private EventJson() {}

  static void writeEvent(
      JsonGenerator json, long sequence, Edit edit, String author, List<TreeChange> changes)
      throws IOException {
    json.writeStringField("edit", edit.getId().toString());
    json.writeNumberField("sequence", sequence);
    json.writeStringField("author", author);
    json.writeNumberField("timeMillis", edit.wallClockMillis());
    json.writeArrayFieldStart("changes");
    for (TreeChange change : changes) {
      json.writeStartObject();
      writeChange(json, change);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeChange(JsonGenerator json, TreeChange change) throws IOException {
    switch (change) {
      case TreeChange.Insert insert -> {
        writeHeader(json, "insert", insert.node().id());
        json.writeNumberField("index", insert.index());
        NodeJson.writeContent(json, insert.node());
        json.writeStringField("revision", insert.revision());
      }
      case TreeChange.Delete delete -> writeHeader(json, "delete", delete.node());
      case TreeChange.Move move -> {
        writeHeader(json, "move", move.node());
        json.writeStringField("parent", move.parent().toString());
        json.writeNumberField("index", move.index());
      }
      case TreeChange.Relabel relabel -> {
        writeHeader(json, "relabel", relabel.node());
        json.writeStringField("label", relabel.label());
      }
      case TreeChange.SetAttribute attribute -> {
        writeHeader(json, "setAttribute", attribute.node());
        json.writeStringField("name", attribute.name());
        json.writeStringField("value", attribute.value());
      }
      case TreeChange.Splice splice -> {
        writeHeader(json, "text", splice.node());
        json.writeNumberField("offset", splice.offset());
        json.writeNumberField("delete", splice.deleteCount());
        json.writeStringField("insert", splice.insert());
        json.writeStringField("revision", splice.revision());
      }
      case TreeChange.SetMarks marks -> {
        writeHeader(json, "setMarks", marks.node());
        NodeJson.writeMarks(json, marks.marks());
      }
      case TreeChange.SetState state -> {
        writeHeader(json, "setState", state.node());
        json.writeStringField("state", NodeJson.getStateName(state.state()));
      }
    }
  }

  private static void writeHeader(JsonGenerator json, String op, Id node) throws IOException {
    json.writeStringField("op", op);
    json.writeStringField("node", node.toString());
  }
}
