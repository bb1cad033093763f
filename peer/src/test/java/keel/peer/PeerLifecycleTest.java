package keel.peer;

import static keel.peer.PeerFixture.createManual;
import static keel.peer.PeerFixture.startPeer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import keel.core.NodeContent;
import keel.formats.Formats;
import keel.formats.importer.ImportedManual;
import keel.peer.link.Invitation;
import keel.storage.Manifest;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Start, restart, join and stop. */
@Timeout(120)
class PeerLifecycleTest {
  private static final String INSERT = "{'op':'insert','parent':'root','node':{'type':'note'}}";

  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @Test
  void servesWhileTheEndpointFileCannotBeWritten() throws Exception {
    PeerFixture.createManual(directory).close();
    Path obstacle = Files.createDirectories(directory.resolve(Endpoint.FILE_NAME).resolve("child"));

    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      peer.insertNode("root", "{'type':'chapter'}");
      Files.delete(obstacle);
      Files.delete(obstacle.getParent());

      PeerFixture.waitUntil(
          "the endpoint file", () -> peer.peer.getEndpoint().equals(Endpoint.read(directory)));
    }
  }

  @Test
  void restartKeepsEditsRepliesAndToken() throws Exception {
    Endpoint endpoint;
    String reply;
    String export;
    try (PeerFixture peer = createManual(directory)) {
      endpoint = Endpoint.read(directory);
      assertThat(endpoint).isEqualTo(peer.peer.getEndpoint());
      assertThat(Files.getPosixFilePermissions(directory.resolve(Endpoint.FILE_NAME)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      reply =
          peer.sendRequest(peer.createEditRequest(INSERT).header("Idempotency-Key", "k")).body();
      export = peer.getExport("all");
    }
    assertThat(Endpoint.read(directory)).isNull();
    try (PeerFixture peer = startPeer(directory, null)) {
      assertThat(peer.peer.getEndpoint().token()).isEqualTo(endpoint.token());
      assertThat(peer.sendRequest(peer.createEditRequest(INSERT).header("Idempotency-Key", "k")))
          .isEqualTo(new PeerFixture.Reply(200, reply));
      assertThat(peer.getExport("all")).isEqualTo(export);
    }
  }

  @Test
  void secondPeerOnOneDirectoryFailsAndLeavesTheEndpoint() throws Exception {
    try (PeerFixture peer = createManual(directory)) {
      assertThatThrownBy(() -> startPeer(directory, null)).isInstanceOf(IOException.class);
      assertThat(Endpoint.read(directory)).isEqualTo(peer.peer.getEndpoint());
    }
  }

  @Test
  void portInUseFailsTheStartAndReleasesTheDirectory() throws Exception {
    Manuals.createManual(directory, new ImportedManual(NodeContent.of("book", "", "")));
    try (ServerSocket occupant = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      InetSocketAddress http = (InetSocketAddress) occupant.getLocalSocketAddress();
      PeerOptions options =
          new PeerOptions(directory, PeerFixture.FREE_PORT, null, http, null, List.of(), false);
      assertThatThrownBy(() -> Peer.start(options))
          .hasMessageContaining("cannot serve HTTP on 127.0.0.1:" + http.getPort());
    }
    try (PeerFixture peer = startPeer(directory, null)) {
      assertThat(peer.getStatus().get("nodeCount").asInt()).isEqualTo(1);
    }
  }

  @Test
  void emptyDirectoryNeedsAnInvitation() {
    assertThatThrownBy(() -> startPeer(directory, null)).hasMessageContaining("holds no manual");
    assertThatThrownBy(() -> startPeer(directory, "x")).hasMessageContaining("not an invitation");
  }

  @Test
  void joinAnswersWithTheManualAndIsHarmlessOnRestart() throws Exception {
    try (PeerFixture source = createManual(directory)) {
      source.applyEdit(INSERT);
      for (int start = 0; start < 2; start++) {
        try (PeerFixture joiner = startPeer(otherDirectory, source.getInvitation())) {
          assertThat(joiner.getExport("manual")).isEqualTo(source.getExport("manual"));
          joiner.applyEdit(INSERT);
          source.waitUntilIdentical(joiner);
        }
      }
    }
  }

  @Test
  void invitationOfAnotherManualIsRefused() throws Exception {
    Manuals.createManual(directory, new ImportedManual(NodeContent.of("book", "", "")));
    Manuals.createManual(otherDirectory, new ImportedManual(NodeContent.of("book", "", "")));
    String invitation = Manuals.createInvitation(otherDirectory);
    assertThatThrownBy(() -> startPeer(directory, invitation))
        .hasMessageContaining("another manual");
  }

  @Test
  void wrongSecretFailsTheJoinAndStoresNoManual() throws Exception {
    try (PeerFixture source = createManual(directory)) {
      Invitation real = Invitation.parse(source.getInvitation());
      String wrong =
          new Invitation(real.getManualId(), new byte[Manifest.SECRET_BYTES], real.getAddresses())
              .encode();
      assertThatThrownBy(() -> startPeer(otherDirectory, wrong)).isInstanceOf(IOException.class);
      assertThat(new DataDirectory(otherDirectory).readManifest()).isNull();
      try (PeerFixture joiner = startPeer(otherDirectory, real.encode())) {
        joiner.waitUntilIdentical(source);
      }
    }
  }

  @Test
  void importOfAFullExportKeepsTheMemoryArea() throws Exception {
    Path file = directory.resolve("export.jsonl");
    try (PeerFixture peer = createManual(directory)) {
      String deleted = peer.insertNode("root", "{'type':'a','label':'Obsolete'}").getFirst();
      peer.applyEdit(INSERT + ",{'op':'delete','node':'%s'}", deleted);
      Files.writeString(file, peer.getExport("all"));
    }
    assertThat(Manuals.createManual(otherDirectory, Formats.importFile(file))).isEqualTo(2);
    try (PeerFixture peer = startPeer(otherDirectory, null)) {
      assertThat(peer.sendGet("/memory").getJson().findValuesAsText("label"))
          .containsExactly("Obsolete");
    }
  }
}
