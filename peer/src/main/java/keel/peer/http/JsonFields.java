package keel.peer.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import keel.formats.json.Json;

/** The content of a JSON object. */
public interface JsonFields {
  /** Writes the fields into the open object. */
  void writeFields(JsonGenerator json) throws IOException;

  /** Returns the whole object as UTF-8 on one line. */
  static byte[] encodeObject(JsonFields fields) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(128);
    try (JsonGenerator json = Json.createGenerator(output)) {
      json.writeStartObject();
      fields.writeFields(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
