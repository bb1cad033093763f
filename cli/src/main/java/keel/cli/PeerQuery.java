package keel.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import keel.formats.json.JsonReader;
import keel.peer.Endpoint;
import keel.storage.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * Answers a query about a data directory whether or not its peer is running: from the peer's HTTP
 * API if it is, else from the files. At most one of the two handlers produces a result.
 */
final class PeerQuery {
  /** How long a peer may hold the directory's lock without an endpoint, as it starts or stops. */
  private static final Duration TRANSITION_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** How long a request whose reply was lost waits for the peer to restart. */
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(15);

  /** The reply to a POST; {@code body} is a JSON object. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Reply(int statusCode, byte[] body) {
    InputStream openBody() {
      return new ByteArrayInputStream(body);
    }
  }

  private static final String OTHER_RELEASE_HINT =
      "; if a peer of another release runs there, restart it with this one";

  /** Consumes the body of a successful response. */
  @FunctionalInterface
  interface ResponseHandler {
    void handleBody(InputStream body) throws IOException;
  }

  /** Reads the files; fails with {@link StorageException.Code#LOCKED} before any output. */
  @FunctionalInterface
  interface FileHandler {
    void readFiles() throws IOException;
  }

  /** An error reply whose status means that the request has changed nothing. */
  @SuppressWarnings("serial") // Never serialized.
  static final class RefusedRequestException extends IOException {
    RefusedRequestException(String message) {
      super(message);
    }
  }

  private PeerQuery() {}

  /** Runs one query; {@code path} is relative to {@code /api/v1}. */
  static void runQuery(
      Path dataDirectory, String path, ResponseHandler responseHandler, FileHandler fileHandler)
      throws IOException, InterruptedException {
    runRequest(dataDirectory, path, null, responseHandler, fileHandler);
  }

  /** Returns a further query parameter, or nothing if {@code value} is null. */
  static String formatParameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + encodeValue(value);
  }

  static String encodeValue(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }

  /** As {@link #runQuery}; a request with a {@code body} is a POST. */
  static void runRequest(
      Path dataDirectory,
      String path,
      byte @Nullable [] body,
      ResponseHandler responseHandler,
      FileHandler fileHandler)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TRANSITION_TIMEOUT.toNanos();
    while (true) {
      if (tryRequest(dataDirectory, path, body, responseHandler)) {
        return;
      }
      try {
        fileHandler.readFiles();
        return;
      } catch (StorageException e) {
        if (e.getCode() != StorageException.Code.LOCKED) {
          throw e;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(e.getMessage() + OTHER_RELEASE_HINT, e);
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Posts the JSON {@code body} to the peer, which must be running. */
  static void postRequest(Path dataDirectory, String path, byte[] body, ResponseHandler handler)
      throws IOException {
    sendRequest(dataDirectory, path, body, handler);
  }

  /** As {@link #runQuery}, for a query that only a running peer can answer. */
  static void queryRunningPeer(Path dataDirectory, String path, ResponseHandler handler)
      throws IOException {
    sendRequest(dataDirectory, path, null, handler);
  }

  private static void sendRequest(
      Path dataDirectory, String path, byte @Nullable [] body, ResponseHandler handler)
      throws IOException {
    if (!tryRequest(dataDirectory, path, body, handler)) {
      throw new IOException(
          "no peer is running in "
              + dataDirectory
              + "; start it with `keel serve`"
              + (Endpoint.read(dataDirectory) == null ? "" : OTHER_RELEASE_HINT));
    }
  }

  /** Returns the string field {@code fieldName} of the JSON object in {@code body}. */
  static String readStringField(InputStream body, String fieldName) throws IOException {
    try (JsonReader reader = new JsonReader(body)) {
      reader.nextDocument();
      reader.expectObject();
      String value = null;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (name.equals(fieldName)) {
          value = reader.readString();
        } else {
          reader.skipValue();
        }
      }
      return reader.requireField(fieldName, value);
    }
  }

  /** Returns false, having sent nothing, if no peer runs in {@code dataDirectory}. */
  private static boolean tryRequest(
      Path dataDirectory, String path, byte @Nullable [] body, ResponseHandler handler)
      throws IOException {
    VerifiedPeer peer = VerifiedPeer.findPeer(dataDirectory);
    if (peer == null) {
      return false;
    }
    if (body != null) {
      Reply reply = postUntilAnswered(peer, dataDirectory, path, body);
      handleReply(reply.statusCode, reply.openBody(), handler);
      return true;
    }
    HttpURLConnection connection = peer.createRequest(path);
    try {
      handleReply(connection.getResponseCode(), openBody(connection), handler);
      return true;
    } catch (ConnectException e) {
      return false;
    } catch (SocketTimeoutException e) {
      throw new IOException(peer.describeTimeout(), e);
    } finally {
      connection.disconnect();
    }
  }

  /** Repeats the request under one idempotency key while its outcome is unknown. */
  private static Reply postUntilAnswered(
      VerifiedPeer peer, Path dataDirectory, String path, byte[] body) throws IOException {
    String key = UUID.randomUUID().toString();
    IOException failure;
    try {
      return postOnce(peer, path, body, key);
    } catch (IOException e) {
      failure = e;
    }
    long deadlineNanos = System.nanoTime() + RESTART_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      try {
        VerifiedPeer current = VerifiedPeer.findPeer(dataDirectory);
        if (current != null) {
          Reply reply = postOnce(current, path, body, key);
          // A peer that is busy or stopping may not have looked the key up.
          if (reply.statusCode < HttpURLConnection.HTTP_INTERNAL_ERROR) {
            return reply;
          }
        }
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IOException(
        "the peer did not confirm the request ("
            + failure.getMessage()
            + "), so it may or may not have taken effect; check `keel edits` before you repeat the command",
        failure);
  }

  /** Throws if the outcome is unknown. */
  private static Reply postOnce(VerifiedPeer peer, String path, byte[] body, String key)
      throws IOException {
    HttpURLConnection connection = peer.createRequest(path);
    try {
      connection.setDoOutput(true);
      // Streaming also keeps the connection from sending the body again to an unverified address.
      connection.setFixedLengthStreamingMode(body.length);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setRequestProperty("Idempotency-Key", key);
      connection.getOutputStream().write(body);
      Reply reply = new Reply(connection.getResponseCode(), openBody(connection).readAllBytes());
      if (reply.body.length < connection.getContentLengthLong()) {
        throw new IOException("the reply is truncated");
      }
      if (reply.statusCode == HttpURLConnection.HTTP_INTERNAL_ERROR
          && readStringField(reply.openBody(), "code").equals("failed")) {
        throw new IOException(readStringField(reply.openBody(), "message"));
      }
      return reply;
    } finally {
      connection.disconnect();
    }
  }

  private static InputStream openBody(HttpURLConnection connection) throws IOException {
    InputStream error = connection.getErrorStream();
    return error == null ? connection.getInputStream() : error;
  }

  private static void handleReply(int statusCode, InputStream body, ResponseHandler handler)
      throws IOException {
    if (statusCode != HttpURLConnection.HTTP_OK) {
      String message = readStringField(body, "message");
      throw statusCode == HttpURLConnection.HTTP_INTERNAL_ERROR
              || statusCode == HttpURLConnection.HTTP_UNAVAILABLE
          ? new IOException(message)
          : new RefusedRequestException(message);
    }
    handler.handleBody(body);
  }
}
