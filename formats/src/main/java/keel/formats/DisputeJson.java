package keel.formats;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.formats.xml.ConflictNotes;
import keel.formats.xml.InlineContent;

/** The field {@code conflicts} of a line of JSON Lines. */
final class DisputeJson {
  private static final List<Conflict.Kind> KINDS =
      List.of(
          Conflict.Kind.CONCURRENT_TEXT,
          Conflict.Kind.CONCURRENT_LABEL,
          Conflict.Kind.CONCURRENT_ATTRIBUTE);

  private DisputeJson() {}

  /** Writes the field, unless {@code disputes} is empty. */
  static void writeDisputes(JsonGenerator json, List<ConflictNotes.Dispute> disputes)
      throws IOException {
    if (disputes.isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("conflicts");
    for (ConflictNotes.Dispute dispute : disputes) {
      json.writeStartObject();
      json.writeStringField("kind", Json.getPublicName(dispute.kind()));
      if (dispute.attribute() != null) {
        json.writeStringField("attribute", dispute.attribute());
      } else if (dispute.kind() == Conflict.Kind.CONCURRENT_TEXT) {
        json.writeNumberField("from", dispute.from());
        json.writeNumberField("to", dispute.to());
      }
      json.writeFieldName("values");
      json.writeArray(
          dispute.values().stream().map(InlineContent::text).toArray(String[]::new),
          0,
          dispute.values().size());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** The caller checks the ranges. */
  static List<ConflictNotes.Dispute> readDisputes(JsonReader reader) throws IOException {
    reader.expectArray();
    List<ConflictNotes.Dispute> disputes = new ArrayList<>();
    while (reader.nextElement()) {
      disputes.add(readDispute(reader));
    }
    return disputes;
  }

  private static ConflictNotes.Dispute readDispute(JsonReader reader) throws IOException {
    reader.expectObject();
    Conflict.Kind kind = null;
    String attribute = null;
    int from = 0;
    int to = 0;
    List<InlineContent> values = null;
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "kind" -> kind = readKind(reader);
        case "attribute" -> attribute = reader.readString();
        case "from" -> from = reader.readClampedInt();
        case "to" -> to = reader.readClampedInt();
        case "values" -> values = readValues(reader);
        default -> throw reader.createUnknownFieldError("kind, attribute, from, to, values");
      }
    }
    return new ConflictNotes.Dispute(
        reader.requireField("kind", kind),
        attribute,
        from,
        to,
        reader.requireField("values", values));
  }

  private static Conflict.Kind readKind(JsonReader reader) throws IOException {
    List<String> names = KINDS.stream().map(Json::getPublicName).toList();
    String name = reader.readString();
    if (!names.contains(name)) {
      throw reader.createError(
          "is " + JsonReader.quoteValue(name) + ", expected one of: " + String.join(", ", names));
    }
    return KINDS.get(names.indexOf(name));
  }

  private static List<InlineContent> readValues(JsonReader reader) throws IOException {
    reader.expectArray();
    List<InlineContent> values = new ArrayList<>();
    while (reader.nextElement()) {
      values.add(new InlineContent(reader.readString(), List.of()));
    }
    return values;
  }
}
