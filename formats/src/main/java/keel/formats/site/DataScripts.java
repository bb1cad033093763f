package keel.formats.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import keel.formats.json.Json;
import keel.formats.xml.ZipWriter;

/**
 * Writes JSON values as scripts that call {@code receiveData} of {@code common.js}. A page at a
 * {@code file:} URL can load a script, but cannot fetch a file.
 */
final class DataScripts {
  interface ValueWriter {
    void writeValue(JsonGenerator json) throws IOException;
  }

  private final ZipWriter archive;
  private final String exportId;

  /** A page rejects a script whose {@code exportId} is not its own. */
  DataScripts(ZipWriter archive, String exportId) {
    this.archive = archive;
    this.exportId = exportId;
  }

  /** Writes {@code data/NAME.js}. */
  void writeScript(String name, ValueWriter value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(("receiveData(\"" + exportId + "\", ").getBytes(UTF_8));
    try (JsonGenerator json = Json.createGenerator(bytes)) {
      value.writeValue(json);
    }
    bytes.write(");\n".getBytes(UTF_8));
    archive.writeEntry("data/" + name + ".js", bytes.toByteArray());
  }
}
