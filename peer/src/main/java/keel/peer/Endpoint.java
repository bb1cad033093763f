package keel.peer;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import keel.formats.json.JsonReader;
import keel.peer.http.JsonFields;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code endpoint.json}, which tells local clients how to reach a running peer. A
 * peer removes the file when it starts and stops, but a killed peer leaves it behind.
 *
 * @param http the HOST:PORT of the HTTP interface
 * @param listen the HOST:PORT on which the peer accepts links
 */
public record Endpoint(long pid, String http, String listen, String token, String editorUrl) {
  public static final String FILE_NAME = "endpoint.json";

  /** Returns the endpoint in {@code dataDirectory}, or null if the file is absent or damaged. */
  public static @Nullable Endpoint read(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    try (JsonReader reader = new JsonReader(Files.newInputStream(file))) {
      reader.nextDocument();
      reader.expectObject();
      Integer pid = null;
      String http = null;
      String listen = null;
      String token = null;
      String editorUrl = null;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "pid" -> pid = reader.readClampedInt();
          case "http" -> http = reader.readString();
          case "listen" -> listen = reader.readString();
          case "token" -> token = reader.readString();
          case "editorUrl" -> editorUrl = reader.readString();
          default -> reader.skipValue();
        }
      }
      return new Endpoint(
          reader.requireField("pid", pid),
          reader.requireField("http", http),
          reader.requireField("listen", listen),
          reader.requireField("token", token),
          reader.requireField("editorUrl", editorUrl));
    } catch (NoSuchFileException | JsonProcessingException | CharConversionException e) {
      return null;
    }
  }

  /** Replaces the file in {@code dataDirectory} atomically. Only its owner can read it. */
  void write(Path dataDirectory) {
    byte[] content =
        JsonFields.encodeObject(
            json -> {
              json.writeNumberField("pid", pid);
              json.writeStringField("http", http);
              json.writeStringField("listen", listen);
              json.writeStringField("token", token);
              json.writeStringField("editorUrl", editorUrl);
            });
    new DataDirectory(dataDirectory).writeSideFile(FILE_NAME, content);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Endpoint pid=" + pid + ", http=" + http + ", listen=" + listen;
  }
}
