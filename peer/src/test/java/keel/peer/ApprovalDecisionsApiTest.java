package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which sections a decision covers, and what its approver is shown. */
class ApprovalDecisionsApiTest extends ApprovalFixture {
  @Test
  void approvalIsRefusedAfterAnUnseenRejectionAndShowsASeenOne() throws Exception {
    JsonNode hash = getReview(peer, chapter).get("hash");
    postDecision(peer, approver, section, "rejected").getJson();

    postAs(
            peer,
            approver,
            "/nodes/" + chapter + "/decisions",
            "{%s,'subsections':true,'verdict':'approved','hash':%s}".formatted(SIGNED, hash))
        .assertError(409, "stale_revision", "changed since it was displayed");
    assertThat(getReview(peer, chapter).at("/unapproved/1/objections/0/reason").asText())
        .isEqualTo("Checked");
  }

  @Test
  void unchangedChapterWithADraftSubsectionIsNotCalledChanged() throws Exception {
    JsonNode hash = peer.sendGet("/nodes/" + chapter + "/approval").getJson().get("hash");
    postAs(
            peer,
            approver,
            "/nodes/" + chapter + "/decisions",
            "{%s,'verdict':'approved','hash':%s}".formatted(SIGNED, hash))
        .getJson();
    assertThat(getReview(peer, chapter).get("statusText").asText())
        .startsWith("SUBSECTION NOT APPROVED");

    approveSection(chapter);
    setTorque(95);
    assertThat(getReview(peer, chapter).get("statusText").asText())
        .startsWith("CHANGED SINCE APPROVAL, which was given by Ben");
  }

  @Test
  void movedRowIsTheOnlyDifferenceOfItsTable() throws Exception {
    String row =
        "{'type':'row','children':[{'type':'entry','text':'M%1$d'},{'type':'entry','text':'%1$d0'}]}";
    List<String> ids =
        PeerFixture.listStrings(
            applyEdit(
                    "{'op':'insert','parent':'%s','node':{'type':'table','children':[%s,%s,%s]}}",
                    section, row.formatted(8), row.formatted(10), row.formatted(12))
                .get("created"));
    approveSection(chapter);

    applyEdit("{'op':'move','node':'%s','parent':'%s','after':null}", ids.get(7), ids.get(0));

    JsonNode changes = getReview(peer, section).at("/unapproved/0/changes");
    assertThat(changes.findValuesAsText("node"))
        .containsOnly(ids.get(0), ids.get(7), ids.get(8), ids.get(9));
    assertThat(changes.findValuesAsText("text"))
        .anyMatch(text -> text.contains("Row 1: column 1 “M12”"));
  }

  @Test
  void rejectionOfAChapterAppliesToItsChangedSubsection() throws Exception {
    approveSection(chapter);
    setTorque(95);
    postAs(peer, author, "/nodes/" + section + "/approval-requests", "{}").getJson();

    postDecision(peer, approver, chapter, "rejected").getJson();

    assertThat(peer.sendGet("/approval-requests").getJson().get("items")).isEmpty();
    setTorque(50);
    assertThat(getStatus(chapter)).isEqualTo("approved");
  }

  @Test
  void concurrentRejectionOutlastsTheApprovalOfACorrection() throws Exception {
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String token = enrolPerson(second, approverCode);
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      postDecision(second, token, section, "approved").getJson();
      postDecision(peer, approver, section, "rejected").getJson();
      setTorque(55);
      approveSection(section);
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      setTorque(50);
      assertThat(getStatus(section)).isEqualTo("changed");
    }
  }

  @Test
  void inheritedConflictOrMissingPartPreventsAnApproval() throws Exception {
    JsonNode authorCode = addPerson("Cy", "author");
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      String token = enrolPerson(second, authorCode);
      String mark = "{'op':'setAttribute','node':'" + chapter + "','name':'condition','value':";
      String child =
          applyEdit("{'op':'insert','parent':'%s','node':{'type':'para','text':'Wait'}}", warning)
              .at("/created/0")
              .asText();
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      postAs(second, token, "/edits", "{'operations':[" + mark + "'A'}]}").getJson();
      applyEdit("%s''}", mark);
      second.setOnline(true);
      second.waitUntilIdentical(peer);
      postDecision(peer, approver, section, "approved").assertError(400, "bad_request", "conflict");
      dismissConflicts();
      approveSection(section);

      String moved =
          applyEdit("{'op':'insert','parent':'root','node':{'type':'para','text':'Gloves'}}")
              .at("/created/0")
              .asText();
      second.waitUntilIdentical(peer);
      second.setOnline(false);
      postAs(
              second,
              token,
              "/edits",
              "{'operations':[{'op':'move','node':'%s','parent':'%s','after':'%s'}]}"
                  .formatted(moved, warning, child))
          .getJson();
      applyEdit("{'op':'delete','node':'%s'}", warning);
      second.setOnline(true);
      second.waitUntilIdentical(peer);
      dismissConflicts();
      postDecision(peer, approver, section, "approved").assertError(400, "bad_request", "missing");
    }
  }

  @Test
  void differenceNamesEachMovedStepAndItsMover() throws Exception {
    List<String> ids =
        PeerFixture.listStrings(
            applyEdit(
                    "{'op':'insert','parent':'%s','node':{'type':'procedure','children':[{'type':'step','text':'A'},{'type':'step','text':'B'},{'type':'step','text':'C'}]}}",
                    section)
                .get("created"));
    approveSection(section);
    for (List<Integer> move : List.of(List.of(1, 2), List.of(1, 3), List.of(3, 1))) {
      JsonNode edit =
          applyEdit(
              "{'op':'move','node':'%s','parent':'%s','after':'%s'}",
              ids.get(move.get(0)), ids.get(0), ids.get(move.get(1)));
      JsonNode changes = getReview(peer, section).at("/unapproved/0/changes");
      assertThat(changes).hasSize(1);
      assertThat(changes.at("/0/after/node").asText()).isEqualTo(ids.get(move.get(0)));
      assertThat(changes.at("/0/movedAfter").asText())
          .isEqualTo(List.of("A", "B", "C").get(move.get(1) - 1));
      assertThat(changes.at("/0/authors/0").asText()).startsWith("Ada");
      applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
      postAs(peer, author, "/nodes/" + section + "/approval-requests", "{}").getJson();
      approveSection(section);
    }
  }

  @Test
  void selfApprovalIsLabelledAfterOthersTypingAndASecondApproval() throws Exception {
    changeApprover("'roles':['author','approver']");
    approveSection(section);
    String append = "{'op':'text','node':'" + paragraph + "','offset':%d,'insert':'%s'}";
    postAs(peer, approver, "/edits", "{'operations':[" + append.formatted(5, " dry") + "]}")
        .getJson();
    applyEdit(append, 9, ".");
    assertThat(getReview(peer, section).at("/unapproved/0/changes/0/authors")).hasSize(2);

    approveSection(section);
    postAs(peer, author, "/nodes/" + section + "/approval-requests", "{}").getJson();
    approveSection(section);

    assertThat(getReview(peer, section).get("statusText").asText()).endsWith("(self-approval)");
    applyEdit("{'op':'relabel','node':'%s','label':'Later'}", section);
    assertThat(peer.sendGet("/audit").body())
        .contains("\"title\":\"Seals\"")
        .doesNotContain("Later");
  }

  @Test
  void contentAfterASubsectionHasTheStatusOfItsOwnSection() throws Exception {
    approveSection(chapter);
    applyEdit("{'op':'insert','parent':'%s','node':{'type':'para','text':'Then 95 Nm'}}", chapter);

    assertThat(peer.exportDocument("html"))
        .containsPattern("(?s)50 Nm.*Pumps \\(continued\\): CHANGED SINCE APPROVAL.*Then 95 Nm");
  }

  @Test
  void undoneRowMoveKeepsTheApproval() throws Exception {
    String row =
        "{'type':'row','children':[{'type':'entry','text':'M8'},{'type':'entry','text':'20'}]}";
    JsonNode ids =
        applyEdit(
                "{'op':'insert','parent':'%s','node':{'type':'table','children':[%s,%s]}}",
                section, row, row.replace("8", "6"))
            .get("created");
    approveSection(section);

    JsonNode edit =
        applyEdit("{'op':'move','node':%s,'parent':%s,'after':null}", ids.get(4), ids.get(0));
    assertThat(getReview(peer, section).toString()).contains("Row 1: column 1 “M6”");
    applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));

    assertThat(getStatus(section)).isEqualTo("approved");
  }

  @Test
  void checkListsAWarningThatPrintsNothingAndItsStateServesSeveralReleases() throws Exception {
    applyEdit(
        "{'op':'insert','parent':'root','node':{'type':'warning','children':[{'type':'remark','text':'To do'}]}}");
    String publisher = enrolPerson(peer, addPerson("Cy", "publisher"));
    JsonNode check = peer.sendGet("/check").getJson();
    assertThat(check.get("groups").findValuesAsText("kind")).contains("empty_warning");
    setTorque(95);

    for (String name : List.of("A", "B")) {
      postAs(
              peer,
              publisher,
              "/releases",
              "{%s,'name':'%s','version':%s}".formatted(SIGNED, name, check.get("version")))
          .getJson();
      assertThat(peer.sendGet("/export?release=" + name).body()).contains("50 Nm");
    }
  }

  @Test
  void readMarkOfAPersonNeedsTheirSignIn() throws Exception {
    setTorque(95);
    int unreadCount = getAs(peer, approver, "/changes").get("editCount").asInt();

    peer.sendPost("/changes/read", "{'reader':'Ben'}")
        .assertError(403, "sign_in_required", "signed-in");
    postAs(peer, author, "/changes/read", "{'reader':'Ben'}").getJson();

    assertThat(getAs(peer, approver, "/changes").get("editCount").asInt())
        .isPositive()
        .isEqualTo(unreadCount);
  }

  private void dismissConflicts() throws Exception {
    for (JsonNode conflict : peer.sendGet("/conflicts").getJson().get("items")) {
      applyEdit("{'op':'dismiss','conflict':%s}", conflict.get("id"));
    }
  }
}
