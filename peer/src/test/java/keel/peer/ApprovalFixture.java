package keel.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A chapter with a warning and a section, an author Ada and an approver Ben. */
abstract class ApprovalFixture extends PeopleFixture {
  static final String SIGNED = "'passphrase':'" + PASSPHRASE + "'";

  String chapter;
  String warning;
  String section;
  String paragraph;
  String author;
  JsonNode approverCode;
  String approver;

  @BeforeEach
  void createSections() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            """
            {'type':'chapter','label':'Pumps','children':[{'type':'warning','text':'Hot oil'},
              {'type':'section','label':'Seals','children':[{'type':'para','text':'50 Nm'}]}]}""");
    chapter = ids.get(0);
    warning = ids.get(1);
    section = ids.get(2);
    paragraph = ids.get(3);
    author = enrolPerson(peer, addPerson("Ada", "author"));
    approverCode = addPerson("Ben", "approver");
    approver = enrolPerson(peer, approverCode);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The tests do not depend on that annotation.
  JsonNode applyEdit(String operations, Object... arguments) throws Exception {
    return postAs(
            peer, author, "/edits", "{'operations':[" + operations.formatted(arguments) + "]}")
        .getJson();
  }

  JsonNode setTorque(int torque) throws Exception {
    return applyEdit(
        "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'%d'}", paragraph, torque);
  }

  static JsonNode getReview(PeerFixture target, String node) throws Exception {
    return target.sendGet("/nodes/" + node + "/approval?subsections=true").getJson();
  }

  static PeerFixture.Reply postDecision(
      PeerFixture target, String token, String node, String verdict) throws Exception {
    return postAs(
        target,
        token,
        "/nodes/" + node + "/decisions",
        "{%s,'subsections':true,'reason':'Checked','verdict':'%s','hash':%s}"
            .formatted(SIGNED, verdict, getReview(target, node).get("hash")));
  }

  void approveSection(String node) throws Exception {
    postDecision(peer, approver, node, "approved").getJson();
  }

  String getStatus(String node) throws Exception {
    return getReview(peer, node).get("status").asText();
  }

  void changeApprover(String fields) throws Exception {
    peer.sendPost(
            "/people/" + approverCode.get("person").asText() + "/grants",
            "{%s,'adminKey':'%s'}".formatted(fields, adminKey.encode()))
        .getJson();
  }
}
