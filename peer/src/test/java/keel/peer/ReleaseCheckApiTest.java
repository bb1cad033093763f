package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseCheckApiTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(symptom = "Expected size: 2 but was: 1")
  void eachNodeWithAMissingPictureIsListed() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String image = "{'type':'image','attributes':{'blob':'" + "ab".repeat(32) + "'}}";
      List<String> nodes =
          List.of(
              peer.insertNode("root", image).getFirst(), peer.insertNode("root", image).getFirst());

      assertThat(peer.sendGet("/check").getJson().at("/groups/0/items"))
          .extracting(item -> item.get("node").asText())
          .hasSize(2)
          .containsExactlyElementsOf(nodes);
    }
  }
}
