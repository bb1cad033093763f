package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.HexFormat;
import java.util.Optional;
import keel.testkit.process.Json;

/**
 * A blocking client of one peer whose address and token outlive its process. Every read has a
 * timeout, because a power loss closes no connection, and no edit is ever resent implicitly.
 */
record PeerConnection(int index, String address, String token) {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int REPLY_TIMEOUT_MILLIS = 10_000;
  private static final int EXPORT_TIMEOUT_MILLIS = 30_000;
  private static final int DIGEST_TIMEOUT_MILLIS = 120_000;

  record Reply(int statusCode, JsonNode body) {}

  /** A reply whose status is not 200. */
  static final class ErrorReplyException extends IOException {
    private static final long serialVersionUID = 1;

    private final String code;

    ErrorReplyException(String request, Reply reply) {
      super(request + " gave " + reply);
      code = reply.body().path("code").asText("status " + reply.statusCode());
    }

    String getCode() {
      return code;
    }
  }

  /** A reply that is still arriving. Closing it closes its connection. */
  record Download(HttpURLConnection connection, InputStream body) implements AutoCloseable {
    long getSequence() {
      return connection.getHeaderFieldLong("Keel-Sequence", -1);
    }

    @Override
    public void close() {
      connection.disconnect();
    }
  }

  Reply postEdit(String idempotencyKey, String body) throws IOException {
    return postJson("/edits", idempotencyKey, body);
  }

  Reply postJson(String path, String idempotencyKey, String body) throws IOException {
    HttpURLConnection connection = createConnection(path, REPLY_TIMEOUT_MILLIS);
    connection.setRequestProperty("Idempotency-Key", idempotencyKey);
    return postBody(connection, "application/json", body.getBytes(UTF_8));
  }

  Reply postPicture(byte[] content) throws IOException {
    return postBody(createConnection("/blobs", REPLY_TIMEOUT_MILLIS), "image/png", content);
  }

  private static Reply postBody(HttpURLConnection connection, String contentType, byte[] bytes)
      throws IOException {
    connection.setRequestProperty("Content-Type", contentType);
    connection.setDoOutput(true);
    // A streamed request is the only kind that the JDK does not repeat after a failure.
    connection.setFixedLengthStreamingMode(bytes.length);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(bytes);
    }
    return readReply(connection);
  }

  JsonNode getJson(String path) throws IOException {
    return findJson(path).orElseThrow(() -> new IOException(path + " gave status 404"));
  }

  /** The result is empty for status 404. */
  Optional<JsonNode> findJson(String path) throws IOException {
    Reply reply = readReply(createConnection(path, REPLY_TIMEOUT_MILLIS));
    return switch (reply.statusCode()) {
      case 200 -> Optional.of(reply.body());
      case 404 -> Optional.empty();
      default -> throw new IOException(path + " gave " + reply);
    };
  }

  boolean hasEdit(String editId, int waitMillis) throws IOException {
    return findJson("/edits/" + editId + "?waitMs=" + waitMillis).isPresent();
  }

  /** Returns once the headers have arrived, by which time the peer has taken its snapshot. */
  Download openExport() throws IOException {
    return openDownload("/export?format=jsonl&scope=all", EXPORT_TIMEOUT_MILLIS);
  }

  /**
   * Returns the peer's own SHA-256 of {@link #openExport}; throws unless it is of {@code version}.
   */
  byte[] requestExportDigest(String version) throws IOException {
    try (Download reply =
        openDownload("/export/digest?format=jsonl&scope=all", DIGEST_TIMEOUT_MILLIS)) {
      String exportVersion = reply.connection().getHeaderField("Keel-Version");
      if (!version.equals(exportVersion)) {
        throw new IOException(
            "version " + version + " changed to " + exportVersion + " without load");
      }
      return HexFormat.of()
          .parseHex(Json.MAPPER.readTree(reply.body()).required("sha256").asText());
    }
  }

  /** Like {@link #openExport}, with the side text that only the history has. */
  Download openExportWithWholeSides() throws IOException {
    return openDownload("/export?format=jsonl&scope=all&wholeSides=true", EXPORT_TIMEOUT_MILLIS);
  }

  /** Like {@link #openExport}, without the memory area. */
  Download openManualExport() throws IOException {
    return openDownload("/export?format=jsonl&scope=manual", EXPORT_TIMEOUT_MILLIS);
  }

  Download openEvents() throws IOException {
    return openDownload("/events", 5000);
  }

  Download openDownload(String path, int timeoutMillis) throws IOException {
    HttpURLConnection connection = createConnection(path, timeoutMillis);
    if (connection.getResponseCode() != 200) {
      throw new ErrorReplyException(path, readReply(connection));
    }
    return new Download(connection, connection.getInputStream());
  }

  private HttpURLConnection createConnection(String path, int timeoutMillis) throws IOException {
    URI uri = URI.create("http://" + address + "/api/v1" + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  private static Reply readReply(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    try (InputStream body =
        statusCode < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Reply(
          statusCode, Json.MAPPER.readTree(body == null ? new byte[0] : body.readAllBytes()));
    }
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "peer " + index + " (" + address + ")";
  }
}
