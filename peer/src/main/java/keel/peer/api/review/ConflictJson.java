package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import keel.core.Conflict;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;

/** The JSON form of a conflict. */
final class ConflictJson {
  private ConflictJson() {}

  /** Writes the fields of {@code conflict} into the open object. */
  static void writeFields(JsonGenerator json, Conflict conflict) throws IOException {
    json.writeStringField("id", conflict.id());
    json.writeStringField("kind", Json.getPublicName(conflict.kind()));
    json.writeStringField("node", conflict.node().toString());
    if (conflict.attribute() != null) {
      json.writeStringField("attribute", conflict.attribute());
    }
    if (conflict.kind() == Conflict.Kind.CONCURRENT_TEXT) {
      json.writeNumberField("from", conflict.from());
      json.writeNumberField("to", conflict.to());
    }
    json.writeArrayFieldStart("sides");
    for (Conflict.Side side : conflict.sides()) {
      json.writeStartObject();
      json.writeStringField("action", Json.getPublicName(side.action()));
      json.writeStringField("entry", side.entry().toString());
      json.writeStringField("value", side.value());
      NodeJson.writeOptionalMarks(json, side.marks());
      Json.writeNullableField(json, "target", side.target());
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
