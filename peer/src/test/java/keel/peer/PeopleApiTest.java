package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeopleApiTest extends PeopleFixture {
  @Test
  void directoryTokenChangesNothingOnceThereIsAGrant() throws Exception {
    JsonNode inserted = peer.sendPost("/edits", INSERT).getJson();
    String node = inserted.at("/created/0").asText();
    String edit = inserted.get("edit").asText();
    peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':0,'insert':'1'}", node);
    String table =
        peer.insertNode(
                "root",
                "{'type':'table','children':[{'type':'row','children':[{'type':'entry'}]}]}")
            .getFirst();
    addPerson("Ada", "author");
    JsonNode version = peer.getStatus().get("version");

    for (var request :
        Map.of(
                "/edits",
                INSERT.replace("45", "46"),
                "/edits/" + edit + "/revert",
                "{}",
                "/reverts",
                "{'by':'Mallory'}",
                "/nodes/" + node + "/revert",
                "{'edit':'" + edit + "'}",
                "/replacements",
                "{'find':'Nm','replace':'kNm'}",
                "/tables/" + table + "/edits",
                "{'command':'insertRow'}",
                "/releases",
                "{'name':'A'}",
                "/blobs",
                "x")
            .entrySet()) {
      peer.sendPost(request.getKey(), request.getValue())
          .assertError(403, "sign_in_required", "signed-in");
    }
    peer.sendPost("/import/file?name=a.xml", "<para/>")
        .assertError(403, "sign_in_required", "signed-in");
    peer.sendGet("/import").assertError(403, "sign_in_required", "signed-in");
    assertThat(peer.sendPost("/edits", INSERT).getJson()).as("a retry").isEqualTo(inserted);
    assertThat(peer.getStatus().get("version")).isEqualTo(version);
  }

  @Test
  void signInNamesThePersonAndLastsUntilItsSignOut() throws Exception {
    String token = enrolPerson(peer, addPerson("Ada", "author"));
    peer.close();
    peer = PeerFixture.startPeer(directory.resolve("first"), null);

    postAs(peer, token, "/edits", INSERT).getJson();
    assertThat(peer.sendGet("/edits?by=ada").getJson().at("/items/0/author").asText())
        .matches("Ada \\(verified on \\p{XDigit}{8}\\)");
    postAs(peer, token, "/releases", "{'name':'A'}").assertError(403, "role_required", "publisher");
    postAs(peer, token, "/sign-out", "").getJson();
    postAs(peer, token, "/edits", INSERT).assertError(403, "sign_in_required", "signed-in");
  }

  @Test
  void noRequestMakesAnEditVerified() throws Exception {
    for (String name : List.of("Ada (verified on 01234567)", "Ada\\u001f01\\u001f01234567")) {
      peer.sendPost("/edits", INSERT.replace("Mallory", name)).getJson();
    }
    assertThat(peer.sendGet("/edits").getJson().findValuesAsText("author"))
        .containsExactly("Ada 01 01234567", "Ada (verified on 01234567) (unverified)");
  }

  @Test
  void nameThatLooksLikeAnotherIsRefused() throws Exception {
    for (String name : List.of("Ada", "Poe", "Bill", "Åda", "Ада", "李明")) {
      addPerson(name, "author");
    }
    for (String name :
        List.of(
            "Ada\\ufe0f",
            "Ada\\u3164",
            "Ada \\u2800",
            "A\\u034fda",
            "\\u0410da",
            "\\u0391DA",
            "\\uff21da",
            "\\u0420\\u043e\\u0435",
            "\\u0412ill",
            "BiII",
            "BILL")) {
      peer.sendPost(
              "/people",
              "{'name':'%s','roles':[],'adminKey':'%s'}".formatted(name, adminKey.encode()))
          .assertError(409, "access_refused", "is that of person");
    }
  }

  @Test
  void codeResetsThePassphraseAndEndsEarlierSignIns() throws Exception {
    JsonNode person = addPerson("Ada", "author");
    String token = enrolPerson(peer, person);
    peer.sendPost("/enrolments", "{'code':" + person.get("code") + ",'passphrase':'another one'}")
        .getJson();

    String signIn = "{'person':" + person.get("person") + ",'passphrase':'";
    peer.sendPost("/sign-in", signIn + PASSPHRASE + "'}")
        .assertError(409, "access_refused", "passphrase is wrong");
    postAs(peer, token, "/edits", INSERT).assertError(403, "sign_in_required", "signed-in");
    postAs(
            peer,
            peer.sendPost("/sign-in", signIn + "another one'}").getJson().get("token").asText(),
            "/edits",
            INSERT)
        .getJson();
  }

  @Test
  void editThatIsConcurrentWithADemotionMerges() throws Exception {
    JsonNode person = addPerson("Ada", "author");
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      String demotion =
          peer.sendPost(
                  "/people/" + person.get("person").asText() + "/grants",
                  "{'roles':['reader'],'adminKey':'" + adminKey.encode() + "'}")
              .getJson()
              .get("edit")
              .asText();
      String token = enrolPerson(second, person);
      postAs(second, token, "/edits", INSERT).getJson();
      String otherToken = enrolPerson(peer, addPerson("Ben", "author"));
      postAs(
          peer, otherToken, "/edits", "{'operations':[{'op':'undo','edit':'" + demotion + "'}]}");
      postAs(peer, otherToken, "/edits/" + demotion + "/revert", "{}");
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      assertThat(peer.getExport("manual")).contains("45 Nm");
      postAs(second, token, "/edits", INSERT).assertError(403, "role_required", "author");
    }
  }
}
