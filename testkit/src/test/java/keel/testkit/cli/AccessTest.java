package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.queryPeer;
import static keel.testkit.cli.Workspace.runServe;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.peer.link.Invitation;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;

/** Nothing is read or changed without the token or the secret, and neither is disclosed. */
class AccessTest extends ProcessFixture {
  private static final String EDIT =
      "{\"operations\":[{\"op\":\"relabel\",\"node\":\"root\",\"label\":\"x\"}]}";
  private static final String MANUAL_WORD = "Pumps";

  @Test
  void everyDocumentedRequestNeedsTheTokenAndThePeersOwnHostAndOrigin() throws Exception {
    Endpoint endpoint = workspace.startPeer(data).awaitEndpoint();
    PeerClient client = new PeerClient(endpoint);
    String export = client.getExport("all");
    String host = "Host: " + endpoint.http() + "\r\n";
    String validHeaders = RawClient.formatValidHeaders(endpoint);
    List<String> requestLines =
        Pattern.compile("`(GET|POST|PUT|DELETE) (/[a-z][\\w/{}]*)")
            .matcher(Files.readString(Launcher.findCheckout().resolve("docs/http-api.md")))
            .results()
            .map(
                match ->
                    match.group(1) + " /api/v1" + match.group(2).replaceAll("\\{\\w+}", "root"))
            .distinct()
            .toList();
    assertThat(requestLines).contains("POST /api/v1/edits", "GET /api/v1/invitation");

    for (String line : requestLines) {
      assertRefused(endpoint, line, host, 401);
      assertRefused(endpoint, line, validHeaders.replace(endpoint.token(), "A".repeat(32)), 401);
      assertRefused(endpoint, line, validHeaders.replace(host, "Host: other.example\r\n"), 403);
      assertRefused(endpoint, line, validHeaders + "Origin: http://other.example\r\n", 403);
    }
    for (String path :
        List.of(
            "/",
            "//api/v1/export",
            "/API/v1/export",
            "/%61pi/v1/export",
            "/assets/../api/v1/export",
            "/../endpoint.json")) {
      assertThat(RawClient.exchangeText(endpoint, "GET " + path, host, ""))
          .as(path)
          .doesNotContain(MANUAL_WORD, endpoint.token());
    }

    assertThat(client.getExport("all")).isEqualTo(export).contains(MANUAL_WORD);
    assertThat(RawClient.exchangeText(endpoint, "POST /api/v1/edits", validHeaders, EDIT))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void joinWithTheRightManualIdAndAWrongSecretGetsNothing() throws Exception {
    PeerProcess member = workspace.startPeer(data);
    Invitation valid = Invitation.parse(queryPeer("invite", data));
    byte[] secret = valid.getSecret().clone();
    secret[0] ^= 1;
    Path outsider = directory.resolve("outsider");

    CommandResult result =
        runServe(
            outsider,
            "--join",
            new Invitation(valid.getManualId(), secret, valid.getAddresses()).encode());

    assertFailure(result, 1, "different secrets");
    assertThat(outsider.resolve("manifest")).doesNotExist();
    assertThat(member.createClient().getStatus().get("sentBytes").asLong()).isZero();
    assertThat(member.createClient().getStatus().get("receivedBytes").asLong()).isZero();
  }

  @Test
  void clusterKeepsSecretsOutOfLogsCommandLinesAndReadableFiles() throws Exception {
    workspace.startPeer(data);
    String invitation = queryPeer("invite", data).strip();
    Path invitationFile = Files.writeString(directory.resolve("invitation"), invitation);
    String token = "0123456789abcdef".repeat(3);
    Path tokenFile = Files.writeString(directory.resolve("token"), "\uFEFF" + token + "\r\n");
    Path yard = directory.resolve("yard");
    Path output = directory.resolve("cluster.log");
    Process cluster =
        KEEL.withEnvironment("KEEL_TOKEN_FILE", tokenFile.toString())
            .createProcessBuilder(
                List.of("cluster", "--peers", 2, "--data", yard, "--join-file", invitationFile))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the cluster is ready", () -> Files.readString(output).contains("are ready"));
      Endpoint endpoint = Endpoint.readFrom(yard.resolve("peer-1")).orElseThrow();
      assertThat(endpoint.token()).isEqualTo(token);
      assertThat(new PeerClient(endpoint).getExport("all")).contains(MANUAL_WORD);
      assertThat(
              cluster
                  .descendants()
                  .map(child -> String.join(" ", child.info().arguments().orElseThrow())))
          .hasSize(2)
          .allSatisfy(line -> assertThat(line).contains("serve").doesNotContain("keel1.", token));
    } finally {
      cluster.destroy();
      cluster.waitFor();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (file.toString().endsWith(".log")) {
          assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
              .doesNotContain("keel1.", token);
        } else if (!directory.equals(file.getParent())) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .as(file.toString())
              .endsWith("------");
        }
      }
    }
  }

  @Test
  void shortTokenIsRefusedWithoutBeingPrinted() throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), "hunter2\n");

    CommandResult result = runServe(data, "--token-file", tokenFile.toString());

    assertFailure(result, 1, tokenFile.toString(), "32 to 255");
    assertThat(result.errorOutput()).doesNotContain("hunter2");
  }

  private static void assertRefused(
      Endpoint endpoint, String requestLine, String headers, int statusCode) throws Exception {
    assertThat(
            RawClient.exchangeText(
                endpoint, requestLine, headers, requestLine.startsWith("GET") ? "" : EDIT))
        .as(requestLine + "\n" + headers)
        .startsWith("HTTP/1.1 " + statusCode)
        .doesNotContain(MANUAL_WORD, endpoint.token());
  }
}
