package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;

/** A peer in this process, driven through real HTTP. Single quotes in JSON stand for double. */
final class PeerFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
  static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record Reply(int status, String body) {
    JsonNode getJson() {
      assertThat(status).as(body).isEqualTo(200);
      return parseJson(body);
    }

    void assertError(int expectedStatus, String expectedCode, String expectedMessagePart) {
      assertThat(status).as(body).isEqualTo(expectedStatus);
      assertThat(parseJson(body).path("code").asText()).isEqualTo(expectedCode);
      assertThat(parseJson(body).path("message").asText()).contains(expectedMessagePart);
    }
  }

  final Peer peer;

  PeerFixture(Peer peer) {
    this.peer = peer;
  }

  static PeerOptions createOptions(Path directory, String invitation) {
    return new PeerOptions(directory, FREE_PORT, null, FREE_PORT, invitation, List.of(), false);
  }

  static PeerFixture createManual(Path directory) throws Exception {
    Manuals.createManual(directory, new ImportedManual(NodeContent.of("book", "Manual", "")));
    return startPeer(directory, null);
  }

  static PeerFixture startPeer(Path directory, String invitation) throws Exception {
    return new PeerFixture(Peer.start(createOptions(directory, invitation)));
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<String> listStrings(JsonNode array) {
    List<String> strings = new ArrayList<>();
    array.forEach(element -> strings.add(element.asText()));
    return strings;
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for " + description).isPositive();
      Thread.sleep(5);
    }
  }

  HttpRequest.Builder createRequest(String path) {
    Endpoint endpoint = peer.getEndpoint();
    return HttpRequest.newBuilder(URI.create("http://" + endpoint.http() + "/api/v1" + path))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + endpoint.token());
  }

  HttpRequest.Builder createEditRequest(String operations) {
    return createRequest("/edits")
        .POST(BodyPublishers.ofString(("{'operations':[" + operations + "]}").replace('\'', '"')));
  }

  Reply sendRequest(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response = CLIENT.send(request.build(), BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }

  /** Stores a picture, and returns its hash. */
  String storeBlob(String mediaType, byte[] content) throws Exception {
    return sendBlob(mediaType, content).getJson().get("sha256").asText();
  }

  Reply sendBlob(String mediaType, byte[] content) throws Exception {
    return sendRequest(createBlobRequest(mediaType, content));
  }

  HttpRequest.Builder createBlobRequest(String mediaType, byte[] content) {
    return createRequest("/blobs")
        .header("Content-Type", mediaType)
        .POST(BodyPublishers.ofByteArray(content));
  }

  Reply sendGet(String path) throws Exception {
    return sendRequest(createRequest(path));
  }

  /** Equal requests have equal idempotency keys. */
  Reply sendPost(String path, String body) throws Exception {
    return sendRequest(
        createRequest(path)
            .header("Idempotency-Key", path + body.hashCode())
            .POST(BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  Reply sendEdit(String operations) throws Exception {
    return sendRequest(createEditRequest(operations));
  }

  /** Replaces each {@code %s} of {@code operations} by an argument, and expects success. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  JsonNode applyEdit(String operations, Object... arguments) throws Exception {
    return sendEdit(operations.formatted(arguments)).getJson();
  }

  /** Inserts {@code node} as the last child of {@code parent}; returns the new ids in preorder. */
  List<String> insertNode(String parent, String node) throws Exception {
    return listStrings(
        applyEdit("{'op':'insert','parent':'%s','node':%s}", parent, node).get("created"));
  }

  JsonNode getNode(String id) throws Exception {
    return sendGet("/nodes/" + id).getJson();
  }

  List<String> getChildren(String id) throws Exception {
    return listStrings(getNode(id).get("children"));
  }

  JsonNode getStatus() throws Exception {
    return sendGet("/status").getJson();
  }

  String getExport(String scope) throws Exception {
    Reply reply = sendGet("/export?format=jsonl&scope=" + scope);
    assertThat(reply.status).as(reply.body).isEqualTo(200);
    return reply.body;
  }

  String exportDocument(String format) throws Exception {
    Reply reply = sendGet("/export?format=" + format);
    assertThat(reply.status).as(reply.body).isEqualTo(200);
    return reply.body;
  }

  String getInvitation() throws Exception {
    return sendGet("/invitation").getJson().get("invitation").asText();
  }

  void setOnline(boolean isOnline) throws Exception {
    sendRequest(
            createRequest("/network").PUT(BodyPublishers.ofString("{\"online\":" + isOnline + "}")))
        .getJson();
  }

  void waitUntilIdentical(PeerFixture other) throws Exception {
    waitUntil(
        "equal versions",
        () -> getStatus().get("version").equals(other.getStatus().get("version")));
    assertThat(getExport("manual")).isEqualTo(other.getExport("manual"));
  }

  @Override
  public void close() {
    peer.close();
  }
}
