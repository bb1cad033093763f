package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import keel.core.Blob;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApprovalsApiTest extends ApprovalFixture {
  @Test
  void changeUnderTheApproversPointerIsRefused() throws Exception {
    JsonNode hash = getReview(peer, section).get("hash");
    setTorque(55);

    postAs(
            peer,
            approver,
            "/nodes/" + section + "/decisions",
            "{" + SIGNED + ",'verdict':'approved','hash':" + hash + "}")
        .assertError(409, "stale_revision", "changed since it was displayed");
    postDecision(peer, author, section, "approved").assertError(403, "role_required", "approver");
    assertThat(getStatus(section)).isEqualTo("draft");
  }

  @Test
  void changeIsShownWithItsAuthorAndARevertRevivesNoSupersededApproval() throws Exception {
    approveSection(chapter);
    assertThat(peer.exportDocument("html")).contains("Approved by Ben on ", "Draft: not approved");
    JsonNode edit = setTorque(55);

    assertThat(getStatus(chapter)).isEqualTo("changed");
    JsonNode changes = getReview(peer, chapter).at("/unapproved/0/changes");
    assertThat(changes.findValuesAsText("text")).containsExactly("50 Nm", "55 Nm");
    assertThat(changes.at("/0/authors")).singleElement().asString().contains("Ada (verified on ");
    assertThat(peer.sendGet("/export?format=html&node=" + paragraph).body())
        .containsPattern(
            "@bottom-left \\{ content: \"CHANGED SINCE APPROVAL, which was given by Ben on ");

    approveSection(section);
    assertThat(getStatus(chapter)).isEqualTo("approved");
    applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
    assertThat(getStatus(section)).isEqualTo("changed");
  }

  @Test
  void statusOfAChapterNamesTheApproversOfItsSubsections() throws Exception {
    approveSection(chapter);
    setTorque(99);
    postDecision(peer, enrolPerson(peer, addPerson("Di", "approver")), section, "approved")
        .getJson();

    String expected = "Approved in parts by Di on [0-9-]+, by Ben on [0-9-]+";
    assertThat(peer.sendGet("/export?format=html&node=" + chapter).body())
        .containsPattern("@bottom-left \\{ content: \"" + expected);
    assertThat(getReview(peer, chapter).get("statusText").asText()).matches(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "rejected"})
  void unauthorizedDecisionThatEndsAnApprovalIsNamedInTheStatus(String verdict) throws Exception {
    approveSection(section);
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String token = enrolPerson(second, approverCode);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      changeApprover("'roles':[]");
      postDecision(second, token, section, verdict).getJson();
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      JsonNode review = getReview(peer, section);
      assertThat(review.get("status").asText()).isEqualTo("draft");
      assertThat(review.at("/decisions/0/isInEffect").asBoolean()).isTrue();
      assertThat(review.at("/decisions/0/isAuthorized").asBoolean(true)).isFalse();
      assertThat(peer.exportDocument("html"))
          .containsPattern(verdict + " by Ben on [0-9-]+, whose role, key or scope no longer");
    }
  }

  @Test
  void approvalSignsNoSectionThatItsReviewOmitted() throws Exception {
    approveSection(section);
    JsonNode review = getReview(peer, chapter);
    assertThat(review.get("unapprovedCount").asInt()).isOne();
    postDecision(peer, approver, section, "withdrawn").getJson();

    postAs(
            peer,
            approver,
            "/nodes/" + chapter + "/decisions",
            "{%s,'subsections':true,'verdict':'approved','hash':%s}"
                .formatted(SIGNED, review.get("hash")))
        .assertError(409, "stale_revision", "changed since it was displayed");

    approveSection(chapter);
    postAs(peer, author, "/nodes/" + section + "/approval-requests", "{}").getJson();
    assertThat(getReview(peer, chapter).get("unapproved").findValuesAsText("text"))
        .contains("50 Nm");
  }

  @Test
  void changeOfAGridNamesRowsColumnsAndCells() throws Exception {
    String cell =
        applyEdit(
                """
                {'op':'insert','parent':'%s','node':{'type':'tgroup','attributes':{'cols':'3'},'children':[
                  {'type':'colspec','attributes':{'colname':'a'}},{'type':'colspec','attributes':{'colname':'b'}},
                  {'type':'colspec','attributes':{'colname':'c'}},{'type':'tbody','children':[
                    {'type':'row','children':[{'type':'entry','text':'M8'}]},
                    {'type':'row','children':[{'type':'entry','text':'Torque'},{'type':'entry','text':'25 Nm'}]}]}]}}""",
                section)
            .at("/created/9")
            .asText();
    approveSection(section);
    applyEdit("{'op':'setAttribute','node':'%s','name':'colname','value':'c'}", cell);

    JsonNode change = getReview(peer, section).at("/unapproved/0/changes/0");
    assertThat(change.at("/before/text").asText())
        .contains("Row 2: column 1 “Torque”; column 2 “25 Nm”");
    assertThat(change.at("/after/text").asText()).contains("column 3 “25 Nm”").doesNotContain("M8");
  }

  @Test
  void rejectionAnswersTheRequestAndKeepsTheEarlierApproval() throws Exception {
    approveSection(section);
    setTorque(55);
    postAs(peer, author, "/nodes/" + paragraph + "/approval-requests", "{'text':'Bulletin 12'}")
        .getJson();
    assertThat(
            getAs(peer, approver, "/approval-requests?mine=true")
                .at("/items/0/location/id")
                .asText())
        .isEqualTo(section);

    postDecision(peer, approver, section, "rejected").getJson();

    assertThat(peer.sendGet("/approval-requests").getJson().get("items")).isEmpty();
    assertThat(getReview(peer, section).get("decisions").findValuesAsText("verdict"))
        .containsExactly("approved", "rejected");
    setTorque(50);
    assertThat(getStatus(section)).isEqualTo("approved");
    postDecision(peer, approver, section, "withdrawn").getJson();
    assertThat(getStatus(section)).isEqualTo("draft");
  }

  @Test
  void inheritedWarningAndReferenceTargetCountButNumbersAndCommentsDoNot() throws Exception {
    String insert =
        "{'op':'insert','parent':'root','after':null,'node':{'type':'chapter','label':'Oils'}}";
    String target = applyEdit(insert).at("/created/0").asText();
    applyEdit(
        "{'op':'insert','parent':'%s','node':{'type':'xref','attributes':{'keel-target':'%s'}}}",
        section, target);
    approveSection(section);

    applyEdit(insert);
    postAs(peer, approver, "/nodes/" + paragraph + "/comments", "{'text':'Fine'}").getJson();
    assertThat(getStatus(section)).isEqualTo("approved");
    for (String change :
        List.of(
            "{'op':'relabel','node':'" + target + "','label':'Greases'}",
            "{'op':'delete','node':'" + target + "'}",
            "{'op':'delete','node':'" + warning + "'}",
            "{'op':'move','node':'" + section + "','parent':'root'}",
            "{'op':'addMark','node':'" + paragraph + "','from':1,'to':2,'type':'superscript'}")) {
      JsonNode edit = applyEdit("%s", change);
      assertThat(getStatus(section)).as(change).isEqualTo("changed");
      assertThat(getReview(peer, section).at("/unapproved/0/changes")).as(change).isNotEmpty();
      applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
      assertThat(getStatus(section)).as(change).isEqualTo("approved");
    }
  }

  @Test
  void conditionAroundAnInheritedWarningCounts() throws Exception {
    String enclosing =
        applyEdit(
                """
                {'op':'insert','parent':'%s','after':null,'node':{'type':'para',
                  'attributes':{'condition':'Mk1'},'children':[{'type':'warning','text':'Lock it'}]}}""",
                chapter)
            .at("/created/0")
            .asText();
    approveSection(chapter);

    applyEdit("{'op':'text','node':'%s','offset':0,'delete':0,'insert':'First'}", enclosing);
    assertThat(getStatus(section)).isEqualTo("approved");
    applyEdit("{'op':'setAttribute','node':'%s','name':'condition','value':'Mk2'}", enclosing);
    assertThat(getStatus(section)).isEqualTo("changed");
    assertThat(getReview(peer, section).at("/unapproved/0/changes").toString()).contains("Mk2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectionOfOtherContentKeepsAConcurrentRejection(boolean precedesMerge) throws Exception {
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String token = enrolPerson(second, approverCode);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      postDecision(second, token, section, "approved").getJson();
      postDecision(peer, approver, section, "rejected").getJson();
      if (!precedesMerge) {
        second.setOnline(true);
        second.waitUntilIdentical(peer);
      }
      JsonNode edit = setTorque(55);
      postDecision(peer, approver, section, "rejected").getJson();
      applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      assertThat(getStatus(section)).isEqualTo("draft");
      approveSection(section);
      assertThat(getStatus(section)).isEqualTo("approved");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void approvalRequiresTheBlobOfEachPicture(boolean isInherited) throws Exception {
    byte[] svg = "<svg xmlns='http://www.w3.org/2000/svg'/>".getBytes(StandardCharsets.UTF_8);
    applyEdit(
        "{'op':'insert','parent':'%s','node':{'type':'image','attributes':{'blob':'%s'}}}",
        isInherited ? warning : section, Blob.fromContent("image/svg+xml", svg).sha256());

    postDecision(peer, approver, section, "approved").assertError(400, "bad_request", "picture");
    assertThat(getReview(peer, section).at("/unapproved/0/obstacle").asText()).contains("picture");

    peer.sendRequest(
            peer.createBlobRequest("image/svg+xml", svg)
                .setHeader("Authorization", "Bearer " + author))
        .getJson();
    approveSection(section);
    assertThat(getStatus(section)).isEqualTo("approved");
  }

  @Test
  void conflictInAReferencedTitleSuspendsTheApproval() throws Exception {
    String target =
        applyEdit("{'op':'insert','parent':'root','node':{'type':'chapter','label':'Use 50'}}")
            .at("/created/0")
            .asText();
    applyEdit(
        "{'op':'insert','parent':'%s','node':{'type':'xref','attributes':{'keel-target':'%s'}}}",
        section, target);
    JsonNode authorCode = addPerson("Cy", "author");
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String secondAuthor = enrolPerson(second, authorCode);
      String secondApprover = enrolPerson(second, approverCode);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      String relabel = "{'operations':[{'op':'relabel','node':'" + target + "','label':'Use ";
      postAs(peer, author, "/edits", relabel + "55'}]}").getJson();
      postAs(second, secondAuthor, "/edits", relabel + "60'}]}").getJson();
      approveSection(section);
      postDecision(second, secondApprover, section, "approved").getJson();
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      assertThat(getStatus(section)).isEqualTo("changed");
      postDecision(peer, approver, section, "approved").assertError(400, "bad_request", "conflict");
      postAs(peer, author, "/edits", relabel + "55'}]}").getJson();
      assertThat(getStatus(section)).isEqualTo("approved");
    }
  }

  @Test
  void approvalCountsOnlyWithinTheScopeOfItsGrant() throws Exception {
    applyEdit("{'op':'delete','node':'%s'}", warning);
    changeApprover("'scope':['" + chapter + "']");
    postDecision(peer, approver, "root", "approved").assertError(409, "access_refused", "outside");
    approveSection(section);

    applyEdit("{'op':'move','node':'%s','parent':'root'}", section);
    assertThat(getStatus(section)).isEqualTo("draft");
    applyEdit("{'op':'move','node':'%s','parent':'%s'}", section, chapter);
    assertThat(getStatus(section)).isEqualTo("approved");
  }

  @Test
  void knownApprovalOutlastsAResetAndADemotionButAConcurrentOneDoesNot() throws Exception {
    approveSection(section);
    enrolPerson(peer, approverCode);
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String token = enrolPerson(second, approverCode);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      postDecision(second, token, chapter, "approved").getJson();
      changeApprover("'roles':['reader']");
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      for (PeerFixture each : List.of(peer, second)) {
        assertThat(getReview(each, section).get("status").asText()).isEqualTo("approved");
        assertThat(getReview(each, chapter).get("status").asText()).isEqualTo("draft");
        assertThat(getReview(each, chapter).at("/decisions/0/isInEffect").asBoolean(true))
            .isFalse();
      }
    }
  }

  /** Both requests unlock a key on a worker, so they overlap; either may be saved first. */
  @Test
  void approvalThatOverlapsADemotionOnItsPeerIsRefusedOrInEffect() throws Exception {
    String publisher = enrolPerson(peer, addPerson("Cora", "publisher"));
    String grants = "/people/" + approverCode.get("person").asText() + "/grants";
    for (int round = 0; round < 4; round++) {
      setTorque(60 + round);
      FutureTask<PeerFixture.Reply> demotion =
          new FutureTask<>(
              () -> postAs(peer, publisher, grants, "{'roles':['reader']," + SIGNED + "}"));
      Thread.startVirtualThread(demotion);
      int status = postDecision(peer, approver, section, "approved").status();
      demotion.get().getJson();

      assertThat(status).isIn(200, 403);
      assertThat(getStatus(section).equals("approved")).isEqualTo(status == 200);
      changeApprover("'roles':['approver']");
    }
  }

  @Test
  void oneRequestApprovesSeveralBatchesAndLabelsSelfApproval() throws Exception {
    changeApprover("'roles':['author','approver']");
    String insert = "{'op':'insert','parent':'root','node':{'type':'section','label':'New'}}";
    String own =
        postAs(
                peer,
                approver,
                "/edits",
                "{'operations':[" + String.join(",", Collections.nCopies(131, insert)) + "]}")
            .getJson()
            .at("/created/130")
            .asText();

    approveSection("root");
    peer.close();
    peer = PeerFixture.startPeer(directory.resolve("first"), null);

    assertThat(getStatus("root")).isEqualTo("approved");
    assertThat(getReview(peer, own).at("/approval/isSelfApproval").asBoolean()).isTrue();
    assertThat(getReview(peer, section).at("/approval/isSelfApproval").asBoolean(true)).isFalse();
    postDecision(peer, approver, "root", "approved").assertError(409, "unchanged", "already");
  }

  @Test
  void approvalUnderACodeThatAPublisherReissuedNamesThatPublisher() throws Exception {
    String publisher = enrolPerson(peer, addPerson("Cy", "publisher"));
    JsonNode firstCode =
        postAs(peer, publisher, "/people", "{'name':'Di','roles':['approver']," + SIGNED + "}")
            .getJson();
    postDecision(peer, enrolPerson(peer, firstCode), section, "approved").getJson();
    assertThat(getReview(peer, section).get("statusText").asText())
        .matches("Approved by Di on [0-9-]+");

    for (JsonNode person : List.of(firstCode, approverCode)) {
      String path = "/people/" + person.get("person").asText() + "/codes";
      String token = enrolPerson(peer, postAs(peer, publisher, path, "{" + SIGNED + "}").getJson());
      setTorque(person.equals(firstCode) ? 60 : 70);
      postDecision(peer, token, section, "approved").getJson();
      assertThat(getReview(peer, section).get("statusText").asText())
          .endsWith(" (code reissued by Cy)");
    }
  }
}
