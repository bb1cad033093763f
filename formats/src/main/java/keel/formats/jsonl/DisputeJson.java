package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.core.Mark;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.formats.xml.ConflictNotes;
import keel.formats.xml.InlineContent;

/** The field {@code conflicts} of a line of JSON Lines. */
final class DisputeJson {
  private static final List<Conflict.Kind> KINDS =
      List.of(
          Conflict.Kind.CONCURRENT_TEXT,
          Conflict.Kind.CONCURRENT_LABEL,
          Conflict.Kind.CONCURRENT_ATTRIBUTE);

  /** {@code statesMarks} is false in an export of format 2. */
  record ParsedDispute(ConflictNotes.Dispute dispute, boolean statesMarks) {
    ConflictNotes.Dispute resolveMarks(InlineContent shown) {
      return statesMarks ? dispute : dispute.inheritMarks(shown);
    }
  }

  private DisputeJson() {}

  /** Writes the field, unless {@code disputes} is empty. */
  static void writeDisputes(
      JsonGenerator json, List<ConflictNotes.Dispute> disputes, boolean writesMarks)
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
      if (writesMarks && dispute.kind() == Conflict.Kind.CONCURRENT_TEXT) {
        json.writeArrayFieldStart("sides");
        for (InlineContent value : dispute.values()) {
          json.writeStartObject();
          NodeJson.writeOptionalMarks(json, value.marks());
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** The caller checks the ranges. */
  static List<ParsedDispute> readDisputes(JsonReader reader) throws IOException {
    reader.expectArray();
    List<ParsedDispute> disputes = new ArrayList<>();
    while (reader.nextElement()) {
      disputes.add(readDispute(reader));
    }
    return disputes;
  }

  private static ParsedDispute readDispute(JsonReader reader) throws IOException {
    reader.expectObject();
    Conflict.Kind kind = null;
    String attribute = null;
    int from = 0;
    int to = 0;
    List<InlineContent> values = null;
    List<List<Mark>> sideMarks = List.of();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "kind" -> kind = readKind(reader);
        case "attribute" -> attribute = reader.readString();
        case "from" -> from = reader.readClampedInt();
        case "to" -> to = reader.readClampedInt();
        case "values" -> values = readValues(reader);
        case "sides" -> sideMarks = readSideMarks(reader);
        default -> throw reader.createUnknownFieldError("kind, attribute, from, to, values, sides");
      }
    }
    List<InlineContent> sides = reader.requireField("values", values);
    if (!sideMarks.isEmpty() && sideMarks.size() != sides.size()) {
      throw reader.createError("has " + sideMarks.size() + " sides, expected " + sides.size());
    }
    for (int index = 0; index < sideMarks.size(); index++) {
      sides.set(index, new InlineContent(sides.get(index).text(), sideMarks.get(index)));
    }
    return new ParsedDispute(
        new ConflictNotes.Dispute(reader.requireField("kind", kind), attribute, from, to, sides),
        !sideMarks.isEmpty());
  }

  private static List<List<Mark>> readSideMarks(JsonReader reader) throws IOException {
    reader.expectArray();
    List<List<Mark>> sideMarks = new ArrayList<>();
    while (reader.nextElement()) {
      reader.expectObject();
      List<Mark> marks = List.of();
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (!name.equals("marks")) {
          throw reader.createUnknownFieldError("marks");
        }
        marks = NodeJson.readMarks(reader);
      }
      sideMarks.add(marks);
    }
    return sideMarks;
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
