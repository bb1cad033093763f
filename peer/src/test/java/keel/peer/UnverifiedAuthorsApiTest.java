package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** What was edited and released without a sign-in, once the manual has people. */
class UnverifiedAuthorsApiTest extends PeopleFixture {
  @Test
  void everyNameWithoutAKeyIsLabelledUnverified() throws Exception {
    String name = "Ada (verif\u0456ed on 01234567)";
    peer.sendPost("/edits", INSERT.replace("Mallory", name)).getJson();
    addPerson("Ada", "author");

    assertThat(peer.sendGet("/edits").getJson().findValuesAsText("author"))
        .containsExactly(name + " (unverified)");
    assertThat(peer.sendGet("/audit").body()).contains(name + " (unverified)");
  }

  @Test
  void auditListsAnUnsignedRelease() throws Exception {
    JsonNode release = peer.sendPost("/releases", "{'name':'A','author':'Ada'}").getJson();
    String token = enrolPerson(peer, addPerson("Ada", "publisher"));
    postAs(peer, token, "/releases", "{'name':'B','passphrase':'" + PASSPHRASE + "'}").getJson();

    assertThat(peer.sendGet("/audit").body().lines().map(PeerFixture::parseJson))
        .filteredOn(line -> line.get("type").asText().equals("release"))
        .anyMatch(line -> line.get("id").equals(release.get("id")))
        .map(
            line ->
                String.join(
                    ", ",
                    line.get("name").asText(),
                    line.get("author").asText(),
                    line.get("signature").asText()))
        .containsExactly("B, Ada, valid", "A, Ada (unverified), none");
    assertThat(peer.sendGet("/export?format=html&release=A").body())
        .contains(" by Ada (unverified)");
  }
}
