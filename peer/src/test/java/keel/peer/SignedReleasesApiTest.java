package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SignedReleasesApiTest extends ApprovalFixture {
  private String publisher;

  @BeforeEach
  void addPublisher() throws Exception {
    publisher = enrolPerson(peer, addPerson("Cy", "publisher"));
  }

  @Test
  void releaseKeepsItsApprovalsAndSaysThatItIsWithdrawn() throws Exception {
    approveSection("root");
    postAs(peer, publisher, "/releases", "{'name':'A'}")
        .assertError(400, "bad_request", "passphrase");
    issueRelease(peer, publisher, "A");
    postDecision(peer, approver, section, "withdrawn").getJson();
    String body = "{" + SIGNED + ",'release':'a','reason':'Wrong torque'}";
    postAs(peer, approver, "/release-withdrawals", body)
        .assertError(403, "role_required", "publisher");
    assertThat(exportRelease("A"))
        .contains("Approved by Ben")
        .doesNotContain("Draft", "WITHDRAWN", "Unsigned");

    postAs(peer, publisher, "/release-withdrawals", body).getJson();

    JsonNode release = peer.sendGet("/releases").getJson().at("/items/0");
    assertThat(release.get("signer").asText()).isEqualTo("Cy");
    assertThat(release.at("/withdrawal/reason").asText()).isEqualTo("Wrong torque");
    assertThat(exportRelease("A")).contains("WITHDRAWN: A, issued ");
    postAs(peer, publisher, "/release-withdrawals", body).assertError(409, "unchanged", "already");
  }

  @Test
  void releaseOfADemotedPublisherIsUnsignedAndContestsNoName() throws Exception {
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      JsonNode demoted = addPerson("Di", "publisher");
      String token = enrolPerson(second, demoted);
      issueRelease(peer, publisher, "A");
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      String unsigned = issueRelease(second, token, "B");
      postAs(second, token, "/release-withdrawals", "{" + SIGNED + ",'release':'A','reason':'No'}")
          .getJson();
      peer.sendPost(
              "/people/" + demoted.get("person").asText() + "/grants",
              "{'roles':[],'adminKey':'" + adminKey.encode() + "'}")
          .getJson();
      setTorque(55);
      issueRelease(peer, publisher, "B");
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      JsonNode releases = second.sendGet("/releases").getJson().get("items");
      assertThat(releases.findValuesAsText("signer")).containsExactly("Cy", "null", "Cy");
      assertThat(releases.findValuesAsText("isAmbiguous"))
          .containsExactly("false", "true", "false");
      assertThat(releases.at("/0/hasDisputedWithdrawal").asBoolean()).isTrue();
      assertThat(releases.findValues("withdrawal")).isEmpty();
      assertThat(exportRelease("B")).contains("55 Nm");
      assertThat(exportRelease(unsigned)).contains("Unsigned release B", "50 Nm");
    }
  }

  @Test
  void nameOfADisputedReleaseCanBeIssuedAgain() throws Exception {
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      JsonNode demoted = addPerson("Di", "publisher");
      String token = enrolPerson(second, demoted);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      issueRelease(second, token, "B");
      peer.sendPost(
              "/people/" + demoted.get("person").asText() + "/grants",
              "{'roles':[],'adminKey':'" + adminKey.encode() + "'}")
          .getJson();
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      issueRelease(peer, publisher, "B");

      assertThat(exportRelease("B")).doesNotContain("Unsigned");
      postAs(peer, publisher, "/releases", "{" + SIGNED + ",'name':'B'}")
          .assertError(409, "release_exists", "B");
    }
  }

  @Test
  void checkAndReferrersListWhatADeletionBreaks() throws Exception {
    applyEdit(
        "{'op':'insert','parent':'root','node':{'type':'xref','attributes':{'keel-target':'%s'}}}",
        paragraph);
    approveSection("root");
    assertThat(peer.sendGet("/check").getJson().get("groups")).isEmpty();
    assertThat(peer.sendGet("/nodes/" + chapter + "/referrers").getJson().findValuesAsText("title"))
        .containsExactly("Manual");
    assertThat(peer.sendGet("/nodes/" + warning + "/referrers").getJson().get("items")).isEmpty();

    postAs(peer, approver, "/nodes/" + section + "/comments", "{'text':'Why?'}").getJson();
    applyEdit(
        "{'op':'delete','node':'%s'},{'op':'text','node':'%s','offset':0,'delete':7,'insert':''}",
        paragraph, warning);
    applyEdit(
        "{'op':'insert','parent':'root','node':{'type':'imagedata','attributes':{'fileref':'a.png'}}}");

    JsonNode groups = peer.sendGet("/check").getJson().get("groups");
    assertThat(groups.findValuesAsText("kind"))
        .containsExactly(
            "broken_reference",
            "missing_picture",
            "unapproved_section",
            "empty_warning",
            "open_comment");
    assertThat(groups.findValuesAsText("count")).containsExactly("1", "1", "3", "1", "1");
  }

  @Test
  void auditAndComparisonNameWhoChangedAndApproved() throws Exception {
    issueRelease(peer, publisher, "A");
    setTorque(55);
    approveSection(section);

    assertThat(
            peer.sendGet("/comparison?sinceRelease=A&authors=true")
                .getJson()
                .at("/items/0/authors"))
        .singleElement()
        .asString()
        .contains("Ada (verified on ");
    assertThat(peer.sendGet("/audit").body().lines().map(PeerFixture::parseJson))
        .map(
            line ->
                String.join(
                        " ",
                        line.get("type").asText(),
                        line.path("author").asText().replaceAll(" .*", ""),
                        line.path("signature").asText(),
                        line.path("title").asText(),
                        line.at("/nodes/0").asText())
                    .replaceAll(" +", " ")
                    .strip())
        .contains("release Cy valid", "decision Ben valid Seals", "edit Ada " + paragraph);
  }

  @Test
  void releaseHasTheCheckedStateDespiteLaterEdits() throws Exception {
    approveSection("root");
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String version = peer.sendGet("/check").getJson().path("version").asText();
      String expected = peer.sendGet("/export").body();
      setTorque(99);
      String body = "{" + SIGNED + ",'name':'%s','version':'%s'}";

      postAs(peer, publisher, "/releases", body.formatted("A", version)).getJson();

      second.waitUntilIdentical(peer);
      for (PeerFixture each : List.of(peer, second)) {
        assertThat(each.sendGet("/export?release=A").body()).isEqualTo(expected);
      }
      assertThat(exportRelease("A"))
          .contains("50 Nm", "Approved by Ben")
          .doesNotContain("99 Nm", "CHANGED", "Unsigned");
      postAs(peer, publisher, "/releases", body.formatted("B", "0123456789abcdef"))
          .assertError(409, "stale_check", "0123456789abcdef");
    }
  }

  @Test
  void signatureKeepsTheNameUnderWhichItWasMade() throws Exception {
    approveSection("root");
    changeApprover("'name':'Di'");
    issueRelease(peer, publisher, "A");

    assertThat(exportRelease("A")).contains("Approved by Ben").doesNotContain("by Di");
    assertThat(listAuditLines("decision"))
        .map(line -> line.get("author").asText())
        .containsOnly("Ben");
  }

  @Test
  void formerNameIsAvailableOnlyToItsPerson() throws Exception {
    changeApprover("'name':'Di'");

    postAs(peer, publisher, "/people", "{" + SIGNED + ",'name':'ben','roles':['approver']}")
        .assertError(409, "access_refused", approverCode.get("person").asText());
    changeApprover("'name':'Ben'");
  }

  private List<JsonNode> listAuditLines(String type) throws Exception {
    return peer.sendGet("/audit")
        .body()
        .lines()
        .map(PeerFixture::parseJson)
        .filter(line -> line.get("type").asText().equals(type))
        .toList();
  }

  private static String issueRelease(PeerFixture target, String token, String name)
      throws Exception {
    return postAs(target, token, "/releases", "{" + SIGNED + ",'name':'" + name + "'}")
        .getJson()
        .get("id")
        .asText();
  }

  private String exportRelease(String reference) throws Exception {
    return peer.sendGet("/export?format=html&release=" + reference).body();
  }
}
