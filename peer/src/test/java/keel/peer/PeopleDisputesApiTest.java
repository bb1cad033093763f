package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of people on two peers, of which {@code second} is offline. */
class PeopleDisputesApiTest extends PeopleFixture {
  private static final String SIGNED = "{'passphrase':'" + PASSPHRASE + "'}";

  private PeerFixture second;
  private JsonNode publisher;
  private JsonNode author;
  private String publisherToken;
  private String authorToken;

  @BeforeEach
  void startSecondPeer() throws Exception {
    publisher = addPerson("Ada", "publisher");
    author = addPerson("Ben", "author");
    authorToken = enrolPerson(peer, author);
    second = PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation());
    publisherToken = enrolPerson(second, publisher);
    partitionPeers();
  }

  @AfterEach
  void stopSecondPeer() {
    second.close();
  }

  @Test
  void removalOutlastsTheDemotionOfItsSignerUntilTheNextChange() throws Exception {
    postAs(second, publisherToken, getPath(author, "grants"), SIGNED.replace("}", ",'roles':[]}"))
        .getJson();
    setRoles(publisher, "");
    healPartition();

    for (PeerFixture each : List.of(peer, second)) {
      assertThat(getPerson(each, author).get("roles")).isEmpty();
      assertThat(getPerson(each, author).get("hasDisputedGrant").asBoolean()).isTrue();
    }
    postAs(peer, authorToken, "/edits", INSERT).assertError(403, "role_required", "author");
    setRoles(author, "'author'");
    postAs(peer, authorToken, "/edits", INSERT).getJson();
    assertThat(getPerson(peer, author).get("hasDisputedGrant").asBoolean()).isFalse();
  }

  @Test
  void cancellationsOfADemotedPublisherAreOnlyListed() throws Exception {
    for (String id : getPerson(second, author).get("credentials").findValuesAsText("id")) {
      postAs(second, publisherToken, "/credentials/" + id + "/cancellation", SIGNED).getJson();
    }
    setRoles(publisher, "");
    healPartition();

    postAs(peer, authorToken, "/edits", INSERT).getJson();
    JsonNode credentials = getPerson(second, author).get("credentials");
    assertThat(credentials.findValuesAsText("status")).containsExactly("active", "active");
    assertThat(credentials.findValuesAsText("hasDisputedCancellation"))
        .containsExactly("true", "true");
  }

  @Test
  void editUnderTheCodeOfADemotedPublisherIsUnverifiedInEveryListing() throws Exception {
    JsonNode code = postAs(second, publisherToken, getPath(author, "codes"), SIGNED).getJson();
    String token = enrolPerson(second, code);
    JsonNode edit = postAs(second, token, "/edits", INSERT).getJson();
    String deleted =
        postAs(second, token, "/edits", INSERT.replace("45", "46"))
            .getJson()
            .at("/created/0")
            .asText();
    postAs(second, token, "/edits", "{'operations':[{'op':'delete','node':'" + deleted + "'}]}")
        .getJson();
    List<String> paths =
        List.of(
            "/edits",
            "/edits?by=Ben",
            "/changes?reader=Cy",
            "/memory",
            "/nodes/" + edit.at("/created/0").asText() + "/history");
    for (String path : paths) {
      assertThat(second.sendGet(path).getJson().toString()).contains("Ben (verified on ");
    }
    assertThat(second.sendGet("/changes?reader=Ben").getJson().get("items")).isEmpty();
    setRoles(publisher, "");
    healPartition();

    assertThat(second.sendGet("/changes?reader=Ben").getJson().toString()).contains("45 Nm");
    for (String path : paths) {
      assertThat(second.sendGet(path).getJson().toString())
          .as(path)
          .contains("Ben (unverified)")
          .doesNotContain("(verified");
    }
  }

  @Test
  void promotionEndsEveryCredentialThatAnotherPublisherCanHave() throws Exception {
    JsonNode knownCode = postAs(second, publisherToken, getPath(author, "codes"), SIGNED).getJson();
    healPartition();
    String knownToken = enrolPerson(peer, knownCode);
    partitionPeers();
    JsonNode lateCode = postAs(second, publisherToken, getPath(author, "codes"), SIGNED).getJson();
    String lateToken = enrolPerson(second, lateCode);
    JsonNode promotion = setRoles(author, "'publisher'");
    healPartition();

    postAs(peer, knownToken, "/releases", "{'name':'A'}")
        .assertError(403, "sign_in_required", "signed-in");
    postAs(second, lateToken, "/releases", "{'name':'A'}")
        .assertError(403, "sign_in_required", "signed-in");
    for (JsonNode code : List.of(author, knownCode, lateCode)) {
      peer.sendPost("/enrolments", SIGNED.replace("}", ",'code':" + code.get("code") + "}"))
          .assertError(409, "access_refused", "no longer valid");
    }
    postAs(peer, enrolPerson(peer, promotion), "/releases", SIGNED.replace("}", ",'name':'A'}"))
        .getJson();
  }

  @Test
  void passphraseResetCancelsOnlyTheKeyOfThatComputer() throws Exception {
    enrolPerson(second, author);
    healPartition();
    postAs(peer, authorToken, "/edits", INSERT).getJson();
    enrolPerson(peer, author);
    healPartition();

    assertThat(getPerson(second, author).get("credentials").findValuesAsText("status"))
        .containsExactly("active", "cancelled", "active", "active");
    assertThat(second.sendGet("/edits").getJson().at("/items/0/author").asText())
        .startsWith("Ben (verified on ");
  }

  @Test
  void spareKeyCannotCancelItsSibling() throws Exception {
    String original = "{'adminKey':'" + adminKey.encode() + "'}";
    String firstSpare =
        "{'adminKey':" + peer.sendPost("/admin-keys", original).getJson().get("adminKey") + "}";
    // The space gives the request an idempotency key of its own.
    String secondSpare =
        "{'adminKey':"
            + peer.sendPost("/admin-keys", original + " ").getJson().get("adminKey")
            + "}";
    List<String> ids = peer.sendGet("/people").getJson().get("spareKeys").findValuesAsText("id");
    partitionPeers();
    peer.sendPost("/credentials/" + ids.get(0) + "/cancellation", firstSpare).getJson();

    second
        .sendPost("/credentials/" + ids.get(1) + "/cancellation", firstSpare)
        .assertError(409, "access_refused", "only itself");
    healPartition();
    second.sendPost("/admin-keys", firstSpare).assertError(409, "access_refused", "cancelled");
    second.sendPost("/admin-keys", secondSpare).getJson();
  }

  private void healPartition() throws Exception {
    second.setOnline(true);
    second.waitUntilIdentical(peer);
  }

  private void partitionPeers() throws Exception {
    healPartition();
    second.setOnline(false);
  }

  private JsonNode setRoles(JsonNode person, String roles) throws Exception {
    return peer.sendPost(
            getPath(person, "grants"),
            "{'roles':[%s],'adminKey':'%s'}".formatted(roles, adminKey.encode()))
        .getJson();
  }

  private static String getPath(JsonNode person, String resource) {
    return "/people/" + person.get("person").asText() + "/" + resource;
  }

  private static JsonNode getPerson(PeerFixture target, JsonNode person) throws Exception {
    return target
        .sendGet("/people")
        .getJson()
        .get("items")
        .valueStream()
        .filter(each -> each.get("id").equals(person.get("person")))
        .findAny()
        .orElseThrow();
  }
}
