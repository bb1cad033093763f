package keel.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import keel.replication.PeerAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Access checks, framing and slow clients, through a plain socket to the test's own peer. */
class HttpProtocolTest {
  private static final String CLOSE = "Connection: close\r\n";
  private static PeerFixture peer;

  @BeforeAll
  static void startPeer(@TempDir Path directory) throws Exception {
    peer = PeerFixture.createManual(directory);
  }

  @AfterAll
  static void stopPeer() {
    peer.close();
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:81, , Bearer TOKEN, 200",
    "LOCALHOST:81, http://localhost:81, bearer TOKEN, 200",
    "[::1]:81, http://127.0.0.1:81, Bearer TOKEN, 200",
    "localhost:81, , , 401",
    "localhost:81, , Bearer TOKENx, 401",
    "localhost:81, , Basic TOKEN, 401",
    ", , Bearer TOKEN, 403",
    "other.example:81, , Bearer TOKEN, 403",
    "localhost.other.example, , Bearer TOKEN, 403",
    "192.0.2.1:81, , Bearer TOKEN, 403",
    "localhost:81, http://other.example:81, Bearer TOKEN, 403",
    "localhost:81, http://localhost:82, Bearer TOKEN, 403",
    "localhost:81, null, Bearer TOKEN, 403"
  })
  void checksHostOriginAndToken(String host, String origin, String authorization, int status)
      throws IOException {
    String headers =
        formatHeader("Host", host)
            + formatHeader("Origin", origin)
            + formatHeader("Authorization", authorization)
                .replace("TOKEN", peer.peer.getEndpoint().token());
    assertThat(exchangeText("GET /api/v1/status HTTP/1.1\r\n" + headers + CLOSE + "\r\n"))
        .startsWith("HTTP/1.1 " + status)
        .contains(status == 200 ? "\"version\"" : "\"code\"");
  }

  @Test
  void pipelinedRequestsTakeEffectAndAreAnsweredInOrder() throws IOException {
    String body = "{\"operations\":[{\"op\":\"relabel\",\"node\":\"root\",\"label\":\"Piped\"}]}";
    String replies =
        exchangeText(
            formatHead("GET", "/edits/1-1?waitMs=50", "")
                + formatHead("POST", "/edits", "Content-Length: " + body.length() + "\r\n")
                + body
                + formatHead("GET", "/nothing", "")
                + formatHead("GET", "/memory", "")
                + formatHead("GET", "/nodes/root", CLOSE));
    assertThat(replies)
        .containsSubsequence("unknown_edit", "\"created\"", "not_found", "\"items\"", "\"Piped\"");
  }

  @Test
  void pipelinedSavesAndTheirErrorsAreAnsweredInOrder() throws Exception {
    String node = peer.insertNode("root", "{'type':'para'}").getFirst();
    StringBuilder requests = new StringBuilder();
    StringBuilder text = new StringBuilder();
    List<String> expectedStatuses = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      boolean isValid = index < 300 || index % 7 != 0;
      String body =
          "{'operations':[{'op':'text','node':'%s','offset':%d,'delete':0,'insert':'%d '}]}"
              .formatted(node, text.length() + (isValid ? 0 : 1), index)
              .replace('\'', '"');
      requests.append(formatHead("POST", "/edits", "Content-Length: " + body.length() + "\r\n"));
      requests.append(body);
      text.append(isValid ? index + " " : "");
      expectedStatuses.add(isValid ? "200" : "400");
    }
    expectedStatuses.add("200");

    String replies = exchangeText(requests + formatHead("GET", "/nodes/" + node, CLOSE));

    assertThat(
            Pattern.compile("HTTP/1.1 (\\d+)")
                .matcher(replies)
                .results()
                .map(match -> match.group(1)))
        .containsExactlyElementsOf(expectedStatuses);
    assertThat(replies).contains("\"text\":\"" + text + "\"");
  }

  @Test
  void pipelinedSaveDoesNotOvertakeALargeEdit() throws Exception {
    String paragraphs =
        String.join(",", Collections.nCopies(2_500, "{'type':'para','text':'Fit Mk1.'}"));
    String node =
        peer.insertNode("root", "{'type':'section','children':[" + paragraphs + "]}").get(1);
    String edit =
        peer.sendPost("/replacements", "{'find':'Fit','replace':'Always install'}")
            .getJson()
            .get("edit")
            .asText();
    StringBuilder requests = new StringBuilder();
    for (String operation :
        List.of(
            "{'op':'undo','edit':'" + edit + "'}",
            "{'op':'text','node':'" + node + "','offset':7,'delete':0,'insert':' or Mk2'}")) {
      String body = ("{'operations':[" + operation + "]}").replace('\'', '"');
      requests.append(formatHead("POST", "/edits", "Content-Length: " + body.length() + "\r\n"));
      requests.append(body);
    }

    assertThat(exchangeText(requests + formatHead("GET", "/nodes/" + node, CLOSE)))
        .contains("\"Fit Mk1 or Mk2.\"");
  }

  @Test
  void semicolonIsPartOfAQueryValue() throws Exception {
    peer.sendGet("/memory?limit=1;2").assertError(400, "bad_request", "1;2");
  }

  @Test
  void idleConnectionsWithoutATokenAreEvicted() throws Exception {
    URI address = URI.create("//" + peer.peer.getEndpoint().http());
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 300) {
        sockets.add(new Socket(address.getHost(), address.getPort()));
      }
      sockets.getFirst().setSoTimeout((int) PeerFixture.TIMEOUT.toMillis());

      assertThat(exchangeText(formatHead("GET", "/status", CLOSE))).startsWith("HTTP/1.1 200");
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void acceptsAChunkedBodyAfterContinue() throws IOException {
    String headers = "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n" + CLOSE;
    String chunks = "a\r\n{\"online\":\r\n5\r\ntrue}\r\n0\r\n\r\n";
    assertThat(exchangeText(formatHead("PUT", "/network", headers) + chunks))
        .containsSubsequence("100 Continue", "200 OK", "{\"online\":true}");
  }

  @Test
  void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
    try (Socket socket = sendText(formatHead("POST", "/edits", "Content-Length: 9999999999\r\n"))) {
      assertThat(readUntil(socket, "}")).startsWith("HTTP/1.1 413").contains("too_large");
    }
  }

  @Test
  void refusesAChunkedBodyThatGrowsTooLarge() throws IOException {
    String chunks = ("100000\r\n" + " ".repeat(1 << 20) + "\r\n").repeat(17) + "0\r\n\r\n";
    // More attempts than the shared budget holds show that each refusal returns its share.
    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(
              exchangeText(formatHead("POST", "/edits", "Transfer-Encoding: chunked\r\n") + chunks))
          .startsWith("HTTP/1.1 413");
    }
  }

  @Test
  void malformedHttpIsABadRequest() throws IOException {
    for (String request :
        List.of(
            "nonsense\r\n\r\n",
            formatHead("POST", "/edits", "Content-Length: many\r\n"),
            formatHead("GET", "/nodes/%zz", CLOSE),
            formatHead("GET", "/status", "X-Long: " + "x".repeat(10_000) + "\r\n"))) {
      try (Socket socket = sendText(request)) {
        assertThat(readUntil(socket, "}")).startsWith("HTTP/1.1 400").contains("bad_request");
      }
    }
  }

  @Test
  void stalledReadersDelayNobodyAndASubscriberIsReset() throws Exception {
    String children =
        String.join(
            ",", Collections.nCopies(100, "{'type':'a','text':'" + "x".repeat(10_000) + "'}"));
    List<Socket> exports = new ArrayList<>();
    try (Socket subscriber = sendText(formatHead("GET", "/events", ""))) {
      readUntil(subscriber, "\r\n\r\n");
      for (int index = 0; index < 16; index++) {
        peer.insertNode("root", "{'type':'a','children':[" + children + "]}");
      }
      for (int index = 0; index < 3; index++) {
        exports.add(sendText(formatHead("GET", "/export", "")));
        readUntil(exports.getLast(), "\r\n\r\n");
      }
      peer.applyEdit("{'op':'relabel','node':'root','label':'During'}");
      assertThat(peer.getExport("manual")).contains("During");

      assertThat(readUntil(exports.getFirst(), "\r\n0\r\n\r\n").contains("During")).isFalse();
      assertThat(readUntil(subscriber, "{\"reset\":true}").length()).isLessThan(16_000_000);
      peer.applyEdit("{'op':'relabel','node':'root','label':'After'}");
      assertThat(readUntil(subscriber, "\"After\"")).contains("relabel");
    } finally {
      for (Socket export : exports) {
        export.close();
      }
    }
  }

  private static String formatHeader(String name, String value) {
    return value == null ? "" : name + ": " + value + "\r\n";
  }

  private static String formatHead(String method, String path, String headers) {
    return "%s /api/v1%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
        .formatted(method, path, peer.peer.getEndpoint().token(), headers);
  }

  private static Socket sendText(String text) throws IOException {
    PeerAddress address = PeerAddress.parse(peer.peer.getEndpoint().http());
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout((int) PeerFixture.TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(address.host(), address.port()));
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private static String exchangeText(String text) throws IOException {
    try (Socket socket = sendText(text)) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  /** Reads until {@code marker} has arrived, and possibly somewhat further. */
  private static String readUntil(Socket socket, String marker) throws IOException {
    StringBuilder text = new StringBuilder();
    byte[] buffer = new byte[8192];
    for (int start = 0; text.indexOf(marker, start) < 0; ) {
      start = Math.max(0, text.length() - marker.length());
      int count = socket.getInputStream().read(buffer);
      assertThat(count).as("bytes before " + marker).isPositive();
      text.append(new String(buffer, 0, count, ISO_8859_1));
    }
    return text.toString();
  }
}
