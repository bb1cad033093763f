package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static keel.testkit.cli.Workspace.runServe;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;

/** Tests serve and invite. */
class ServeCommandTest extends ProcessFixture {

  @Test
  void tokenStaysInAPrivateFileThatSigtermRemoves() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Endpoint endpoint = peer.awaitEndpoint();
    Path endpointFile = data.resolve("endpoint.json");
    assertThat(Files.getPosixFilePermissions(endpointFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    peer.stop();

    assertThat(endpointFile).doesNotExist();
    assertThat(peer.readLog()).doesNotContain(endpoint.token(), "\tat ");
  }

  @Test
  void invitationIsAcceptedAsArgumentFileOrVariable() throws Exception {
    PeerProcess first = workspace.startPeer(data);
    String invitation = queryPeer("invite", data);
    assertThat(invitation).hasLineCount(1);
    Path file = directory.resolve("invitation.txt");
    Files.writeString(file, "\uFEFF" + invitation.strip() + "\r\n", StandardCharsets.UTF_16LE);

    List<PeerClient> clients = new ArrayList<>();
    for (PeerProcess peer :
        List.of(
            first,
            workspace.startPeer(directory.resolve("argument"), "--join", invitation.strip()),
            workspace.startPeer(directory.resolve("file"), "--join-file", file.toString()),
            workspace.startPeer(
                KEEL.withEnvironment("KEEL_INVITATION", invitation),
                directory.resolve("variable")))) {
      clients.add(peer.createClient());
      clients.getLast().postEdit(createInsert("root", "from " + peer.getPid()));
    }

    PeerClient.awaitSameVersion(clients);
    String export = clients.getFirst().getExport("all");
    assertThat(export).hasLineCount(8);
    for (PeerClient client : clients) {
      assertThat(client.getExport("all")).isEqualTo(export);
    }
  }

  @Test
  void invitationOfAStoppedPeerNamesItsAddress() throws Exception {
    PeerProcess first = workspace.startPeer(data);
    String listenAddress = first.awaitEndpoint().listen();
    first.stop();
    String invitation = queryPeer("invite", data).strip();
    first.restartOn(listenAddress);

    PeerProcess second = workspace.startPeer(directory.resolve("second"), "--join", invitation);

    assertThat(second.createClient().getExport("manual")).isEqualTo(queryPeer("export", data));
  }

  @Test
  void peerOptionSuppliesAnAddressAndASecondJoinIsHarmless() throws Exception {
    String invitation = queryPeer("invite", data).strip();
    PeerProcess first = workspace.startPeer(data);
    PeerProcess second =
        workspace.startPeer(
            directory.resolve("second"),
            "--join",
            invitation,
            "--peer",
            first.awaitEndpoint().listen());
    first.kill();
    second.createClient().postEdit(createInsert("root", "saved while alone"));

    second.restart();

    assertThat(second.createClient().getExport("manual")).contains("Pumps", "saved while alone");
  }

  @Test
  void wrongInvitationChangesNothing() throws Exception {
    String export = queryPeer("export", data);
    String foreign = queryPeer("invite", workspace.createManual("other")).strip();
    String truncated = foreign.substring(0, foreign.length() - 4);

    assertFailure(runServe(data, "--http", "127.0.0.1:0", "--join", foreign), 1, "manual");
    assertFailure(runServe(directory.resolve("new"), "--join", truncated), 1, "incomplete");

    assertThat(queryPeer("export", data)).isEqualTo(export);
    assertThat(directory.resolve("new")).doesNotExist();
  }

  @Test
  void directoryWithoutManualWaitsForAnInvitation() throws Exception {
    Path empty = directory.resolve("new");
    try (PeerProcess peer = PeerProcess.launch(Launcher.findInCheckout(), empty)) {
      Polling.waitUntil("the peer names its join page", () -> peer.readLog().contains("join.html"));

      assertThat(peer.readLog()).contains("no manual").doesNotContain("#join=");
      assertThat(Endpoint.readFrom(empty)).isEmpty();
      peer.stop();
      assertThat(empty.resolve("join.html")).doesNotExist();
    }
  }

  @Test
  void backupIsRestoredIntoTheDirectoryOfAKilledWaitingPeer() throws Exception {
    Path empty = directory.resolve("new");
    try (PeerProcess peer = PeerProcess.launch(Launcher.findInCheckout(), empty)) {
      Polling.waitUntil("the peer names its join page", () -> peer.readLog().contains("join.html"));
      peer.kill();
    }
    Path backup = workspace.createManual("backup");

    KEEL.runCommand("restore", "--data", empty, "--from", backup).requireSuccess();

    assertThat(queryPeer("export", empty)).isEqualTo(queryPeer("export", backup));
  }

  @Test
  void secondProcessOnADirectoryIsRefused() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Endpoint endpoint = peer.awaitEndpoint();

    assertFailure(runServe(data, "--http", "127.0.0.1:0"), 1, data.toString());

    assertThat(Endpoint.readFrom(data)).contains(endpoint);
    assertThat(peer.createClient().getStatus().get("nodeCount").asInt()).isEqualTo(4);
  }

  @Test
  void portInUseIsReported() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + socket.getLocalPort();

      assertFailure(runServe(data, "--http", address), 1, address);
    }
  }
}
