package keel.peer;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PresenceApiTest {
  @TempDir Path directory;

  @Test
  void editorsThatOpenedWhileApartAppearWithoutRepeatingThemselves() throws Exception {
    try (PeerFixture first = PeerFixture.createManual(directory.resolve("first"));
        PeerFixture second =
            PeerFixture.startPeer(directory.resolve("second"), first.getInvitation())) {
      first.setOnline(false);
      announceEditor(first, "Ada");
      announceEditor(second, "Ben");
      first.setOnline(true);
      waitForNames(first, Set.of("Ada", "Ben"));
      waitForNames(second, Set.of("Ada", "Ben"));

      first.setOnline(false);
      waitForNames(first, Set.of("Ada"));
      first.setOnline(true);
      waitForNames(first, Set.of("Ada", "Ben"));
    }
  }

  private static void announceEditor(PeerFixture peer, String name) throws Exception {
    String body =
        "{\"session\":\"%s\",\"name\":\"%s\",\"sequence\":1,\"path\":[%s]}"
            .formatted(name, name, peer.getNode("root").get("id"));
    peer.sendRequest(peer.createRequest("/presence").PUT(BodyPublishers.ofString(body))).getJson();
  }

  private static void waitForNames(PeerFixture peer, Set<String> expected) throws Exception {
    PeerFixture.waitUntil(
        "the editors of " + expected,
        () ->
            expected.equals(
                Set.copyOf(peer.sendGet("/presence").getJson().findValuesAsText("name"))));
  }
}
