package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.FaultSchedule;
import keel.testkit.checker.history.History;
import keel.testkit.checker.rules.HistoryChecker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the recorder writes to the history when a mock peer fails a request. */
class FailedRequestTest {
  private static final String MANUAL =
      """
      {"id":"c","parent":null,"type":"chapter"}
      {"id":"s","parent":"c","type":"section"}
      {"id":"p","parent":"s","type":"para","text":"50 Nm"}
      """;

  private final FaultSchedule faults = new FaultSchedule(List.of());
  private HttpServer server;
  private History history;
  private RunContext context;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    String address = "127.0.0.1:" + server.getAddress().getPort();
    history = History.createEmpty(List.of(address));
    Tokens tokens = new Tokens();
    context =
        new RunContext(
            List.of(new PeerConnection(0, address, "token")),
            new InitialManual(new ByteArrayInputStream(MANUAL.getBytes(UTF_8)), tokens),
            tokens,
            new EditSender(history, faults, tokens),
            faults,
            history);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"404, 0", "500, 1", "503, 1"})
  void pageErrorIsRecordedUnlessTheSectionIsUnknown(int statusCode, int expectedFailureCount) {
    addReply("/edits", 200, "{\"edit\":\"e\",\"created\":[\"n\"]}");
    addReply("/pages/n", statusCode, "{}");

    assertThatIOException()
        .isThrownBy(new ParagraphSession(context, new SplittableRandom(1))::runStep);

    assertThat(history.failedRequests()).hasSize(expectedFailureCount);
  }

  @ParameterizedTest
  @CsvSource({"NETWORK, 1, 0", "CRASH, 0, 1"})
  void truncatedExportIsAnErrorOrReportedAsNotCompared(
      Fault.Kind faultKind, int expectedErrorCount, int expectedInterruptedCount) throws Exception {
    server.createContext(
        "/api/v1/export",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(MANUAL.getBytes(UTF_8));
          exchange.getResponseBody().flush();
          throw new IOException("the server closes the connection before the last chunk");
        });
    addReply("/status", 200, "{}");
    faults.beginFault(faultKind, Set.of(0), 0);

    try (HealAuditor auditor = new HealAuditor(context, 1)) {
      assertThat(auditor.compareExports(0, new LoadGate()).errors()).hasSize(expectedErrorCount);
    }

    assertThat(HistoryChecker.checkHistory(history, Long.MAX_VALUE).formatReport())
        .contains("because the next fault began: " + expectedInterruptedCount);
  }

  @ParameterizedTest
  @CsvSource({"50 Nm, 0", "60 Nm, 1"})
  void exportWithWholeSidesMustMatchTheHashedExport(String plainText, int expectedErrorCount)
      throws Exception {
    server.createContext(
        "/api/v1/export",
        exchange -> {
          try (exchange) {
            boolean hasWholeSides = exchange.getRequestURI().getQuery().contains("wholeSides");
            String body = hasWholeSides ? MANUAL : MANUAL.replace("50 Nm", plainText);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    addReply("/status", 200, "{}");

    try (HealAuditor auditor = new HealAuditor(context, 1)) {
      assertThat(auditor.compareExports(0, new LoadGate()).errors()).hasSize(expectedErrorCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"50 Nm, v1, 1, 0", "60 Nm, v1, 2, 0", "50 Nm, v2, 1, 1"})
  void digestMustMatchTheDownloadedExportAndTheTimedVersion(
      String hashedText, String hashedVersion, int expectedDigestCount, int expectedErrorCount)
      throws Exception {
    String digest =
        PublishingClient.hashBody(
            new ByteArrayInputStream(MANUAL.replace("50 Nm", hashedText).getBytes(UTF_8)));
    addReply("/status", 200, "{\"version\":\"v1\"}");
    addReply("/export", 200, MANUAL);
    addReply("/export/digest", 200, "{\"sha256\":\"" + digest + "\"}")
        .getFilters()
        .add(
            Filter.beforeHandler(
                "version",
                exchange -> exchange.getResponseHeaders().add("Keel-Version", hashedVersion)));
    PeerConnection first = context.peers().getFirst();
    List<PeerConnection> peers = List.of(first, new PeerConnection(1, first.address(), "token"));

    try (HealAuditor auditor =
        new HealAuditor(
            new RunContext(
                peers, context.manual(), context.tokens(), context.sender(), faults, history),
            1)) {
      History.Heal heal = auditor.compareExports(0, new LoadGate());

      assertThat(heal.peersByDigest()).hasSize(expectedDigestCount);
      assertThat(heal.errors()).hasSize(expectedErrorCount);
    }
  }

  private HttpContext addReply(String path, int statusCode, String body) {
    return server.createContext(
        "/api/v1" + path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(statusCode, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
  }
}
