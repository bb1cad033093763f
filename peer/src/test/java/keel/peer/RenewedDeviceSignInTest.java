package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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
    Path copy = directory.resolve("copy");
    JsonNode person = addPerson("Ben", "author");
    String token = enrolPerson(peer, person);
    peer.close();
    copyWithoutDeviceKey(original, copy);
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

  /**
   * A token works only where it was issued, until the next enrolment there, and names that device.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void signInsFollowTheirDeviceThroughCopiesAndEnrolments(long seed) throws Exception {
    Random random = new Random(seed);
    JsonNode person = addPerson("Ben", "author");
    List<Path> paths = new ArrayList<>(List.of(directory.resolve("first")));
    List<PeerFixture> peers = new ArrayList<>(List.of(peer));
    List<String> tokens = new ArrayList<>(List.of(enrolPerson(peer, person)));
    Map<Integer, String> tokensByPeerIndex = new HashMap<>(Map.of(0, tokens.getFirst()));
    try {
      for (int step = 0; step < 7; step++) {
        int index = random.nextInt(peers.size());
        if (step % 3 == 0) {
          Path copy = directory.resolve("copy" + step);
          peers.get(index).close();
          copyWithoutDeviceKey(paths.get(index), copy);
          DeviceRenewal.renewIdIfKeyIsMissing(copy);
          peers.set(index, PeerFixture.startPeer(paths.get(index), null));
          paths.add(copy);
          peers.add(PeerFixture.startPeer(copy, peers.get(index).getInvitation()));
        } else {
          String body = "{'code':%s,'passphrase':'%s'}".formatted(person.get("code"), PASSPHRASE);
          PeerFixture target = peers.get(index);
          tokens.add(
              postAs(target, target.peer.getEndpoint().token(), "/enrolments", body)
                  .getJson()
                  .get("token")
                  .asText());
          tokensByPeerIndex.put(index, tokens.getLast());
        }
        PeerFixture.waitUntil(
            "equal versions",
            () -> {
              Set<JsonNode> versions = new HashSet<>();
              for (PeerFixture each : peers) {
                versions.add(each.getStatus().get("version"));
              }
              return versions.size() == 1;
            });
        for (int other = 0; other < peers.size(); other++) {
          assertOnlyTokenWorks(peers.get(other), tokensByPeerIndex.get(other), tokens);
        }
      }
    } finally {
      peer = peers.removeFirst();
      peers.forEach(PeerFixture::close);
    }
  }

  private static void assertOnlyTokenWorks(PeerFixture target, String expected, List<String> tokens)
      throws Exception {
    for (String token : tokens) {
      if (token.equals(expected)) {
        String deviceId =
            target.sendGet("/devices").getJson().findParents("status").stream()
                .filter(device -> device.get("status").asText().equals("self"))
                .findAny()
                .orElseThrow()
                .get("id")
                .asText();
        assertThat(saveAndGetAuthor(target, token))
            .isEqualTo("Ben (verified on %s)", deviceId.substring(0, 8));
      } else {
        assertThat(postAs(target, token, "/edits", INSERT).body()).contains("sign_in_required");
      }
    }
  }

  private static void copyWithoutDeviceKey(Path original, Path copy) throws IOException {
    Files.createDirectory(copy);
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    Files.delete(copy.resolve("device.key"));
  }

  private static String saveAndGetAuthor(PeerFixture target, String token) throws Exception {
    String edit = postAs(target, token, "/edits", INSERT).getJson().get("edit").asText();
    return target.sendGet("/edits/" + edit + "/origin").getJson().get("author").asText();
  }
}
