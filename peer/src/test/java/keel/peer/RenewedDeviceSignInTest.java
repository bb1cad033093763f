package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory with an enrolled person is copied, and the copy gets a device key of its own. */
class RenewedDeviceSignInTest extends PeopleFixture {
  /** Without {@code renewsId}, the copy is as release 0.4.0 leaves it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyOfTheOriginalIsNeitherUsedNorCancelledOnTheCopy(boolean renewsId) throws Exception {
    Path original = directory.resolve("first");
    Path copy = Files.createDirectory(directory.resolve("copy"));
    JsonNode person = addPerson("Ben", "author");
    String token = enrolPerson(peer, person);
    peer.close();
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    Files.delete(copy.resolve("device.key"));
    if (renewsId) {
      DeviceRenewal.renewIdIfKeyIsMissing(copy);
    }
    peer = PeerFixture.startPeer(original, null);

    try (PeerFixture renewed = PeerFixture.startPeer(copy, peer.getInvitation())) {
      if (renewsId) {
        assertThat(postAs(renewed, token, "/edits", INSERT).body()).contains("sign_in_required");
      }
      String signIn = "{'person':%s,'passphrase':'%s'}".formatted(person.get("person"), PASSPHRASE);
      assertThat(renewed.sendPost("/sign-in", signIn).body()).contains("enrol with a code first");
      String newToken = enrolPerson(renewed, person);
      renewed.waitUntilIdentical(peer);

      assertThat(postAs(renewed, token, "/edits", INSERT).body()).contains("sign_in_required");
      assertThat(saveAndGetAuthor(renewed, newToken))
          .startsWith("Ben (verified on ")
          .isNotEqualTo(saveAndGetAuthor(peer, token));
    }
  }

  private static String saveAndGetAuthor(PeerFixture target, String token) throws Exception {
    String edit = postAs(target, token, "/edits", INSERT).getJson().get("edit").asText();
    return target.sendGet("/edits/" + edit + "/origin").getJson().get("author").asText();
  }
}
