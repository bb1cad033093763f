package keel.testkit.checker.record;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import keel.testkit.checker.history.PublishingHistory;
import keel.testkit.checker.history.PublishingHistory.Kind;
import keel.testkit.checker.history.PublishingHistory.Read;
import keel.testkit.checker.history.PublishingHistory.ReleaseContent;
import keel.testkit.checker.history.PublishingHistory.Write;
import keel.testkit.checker.record.EditSender.Query;
import keel.testkit.checker.record.PeerConnection.ErrorReplyException;
import keel.testkit.checker.record.PeerConnection.Reply;
import keel.testkit.process.Json;
import keel.testkit.workload.ExportedNode;
import org.jspecify.annotations.Nullable;

/** Sends and records the writes that type no token, and the reads of them. Thread-safe. */
final class PublishingClient {
  /** A peer waits up to 25 s for a picture, and up to 50 s for the state of a release. */
  private static final int READ_TIMEOUT_MILLIS = 90_000;

  @FunctionalInterface
  private interface BodyReader {
    String readValue(InputStream body) throws IOException;
  }

  private final RunContext context;
  private final PublishingHistory history;

  PublishingClient(RunContext context) {
    this.context = context;
    history = context.history().publishing();
  }

  /**
   * Sends {@code request} once. Returns null if the reply has one of {@code raceCodes}, and throws
   * if the outcome is unknown.
   *
   * @param expectedValue is queried after the reply; null stands for the id in the reply
   */
  @Nullable Write sendWrite(
      PeerConnection peer,
      Kind kind,
      Query<Reply> request,
      Set<String> raceCodes,
      @Nullable Query<String> expectedValue)
      throws IOException {
    long sendMillis = System.currentTimeMillis();
    Reply reply = context.sender().runQuery(peer, request);
    long replyMillis = System.currentTimeMillis();
    if (raceCodes.contains(reply.body().path("code").asText())) {
      return null;
    } else if (reply.statusCode() != 200) {
      context.sender().recordFailure(peer, sendMillis, kind + " gave " + reply);
      throw new ErrorReplyException(kind.name(), reply);
    }
    String id = reply.body().path(kind == Kind.PICTURE ? "sha256" : "edit").asText();
    String value = expectedValue == null ? id : expectedValue.sendQuery();
    Write write = new Write(kind, id, peer.index(), sendMillis, replyMillis, value);
    history.writes().add(write);
    return write;
  }

  /** Returns, oldest first, the writes of {@code kind} that no replaced disk may have lost. */
  List<Write> listDurableWrites(Kind kind) {
    long nowMillis = System.currentTimeMillis();
    return List.copyOf(history.writes()).stream()
        .filter(write -> write.kind() == kind)
        .filter(write -> !history.mayBeLost(write, context.faults(), nowMillis))
        .toList();
  }

  /** Reads {@code write} from {@code peer}. For a release, the peer computes the digest. */
  @Nullable Read readWrite(PeerConnection peer, Write write) {
    String id = write.id();
    return switch (write.kind()) {
      case PICTURE -> recordRead(peer, id, "/blobs/" + id, PublishingClient::hashBody);
      case RELEASE -> recordRead(peer, id, "/export/digest?release=" + id, selectField("sha256"));
      case BULK_EDIT -> recordRead(peer, id, "/edits/" + id, selectField("edit"));
    };
  }

  /** Downloads and hashes the export of {@code release}, and records its issuer's tokens. */
  @Nullable Read downloadRelease(PeerConnection peer, Write release) {
    return recordRead(
        peer,
        release.id(),
        "/export?release=" + release.id(),
        body -> peer.index() == release.peer() ? recordTokens(release, body) : hashBody(body));
  }

  static String hashBody(InputStream body) throws IOException {
    DigestInputStream input = createDigestStream(body);
    input.transferTo(OutputStream.nullOutputStream());
    return HexFormat.of().formatHex(input.getMessageDigest().digest());
  }

  /** Returns the SHA-256 of {@code body}. */
  private String recordTokens(Write release, InputStream body) throws IOException {
    DigestInputStream input = createDigestStream(body);
    IntStream.Builder tokens = IntStream.builder();
    ExportedNode.readAll(
        input,
        node ->
            context
                .tokens()
                .findTokens(node.text() + " " + String.join(" ", node.sides()) + " ")
                .forEach(occurrence -> tokens.add(occurrence.token())));
    history.releaseContents().add(new ReleaseContent(release.id(), tokens.build().toArray()));
    return HexFormat.of().formatHex(input.getMessageDigest().digest());
  }

  /** Returns null if the recorder itself has cancelled the read. */
  private @Nullable Read recordRead(
      PeerConnection peer, String id, String path, BodyReader reader) {
    long startMillis = System.currentTimeMillis();
    String value = "";
    String error = "";
    try (PeerConnection.Download download = peer.openDownload(path, READ_TIMEOUT_MILLIS)) {
      value = reader.readValue(download.body());
    } catch (ErrorReplyException e) {
      error = e.getCode();
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        return null;
      }
      error = e.toString();
    }
    Read read = new Read(id, peer.index(), startMillis, System.currentTimeMillis(), value, error);
    history.reads().add(read);
    return read;
  }

  private static BodyReader selectField(String name) {
    return body -> Json.MAPPER.readTree(body).path(name).asText();
  }

  private static DigestInputStream createDigestStream(InputStream body) {
    try {
      return new DigestInputStream(body, MessageDigest.getInstance("SHA-256"));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java runtime lacks SHA-256", e);
    }
  }
}
