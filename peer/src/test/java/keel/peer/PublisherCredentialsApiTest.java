package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** What the holder of a publisher's key can do with the codes that this key issues. */
class PublisherCredentialsApiTest extends ApprovalFixture {
  @Test
  @ExpectedToFail(symptom = "\"Approved by Di on [0-9-]+\" to contain")
  void approvalUnderAFirstCodeThatItsPublisherEnrolledNamesThatPublisher() throws Exception {
    String publisher = enrolPerson(peer, addPerson("Cy", "publisher"));
    JsonNode person =
        postAs(peer, publisher, "/people", "{'name':'Di','roles':['approver']," + SIGNED + "}")
            .getJson();
    try (PeerFixture laptop =
        PeerFixture.startPeer(directory.resolve("laptop"), peer.getInvitation())) {
      laptop.waitUntilIdentical(peer);
      enrolPerson(laptop, person);
      peer.waitUntilIdentical(laptop);
    }

    // Di has enrolled on her laptop. Cy enters her code on the computer that issued it.
    postDecision(peer, enrolPerson(peer, person), section, "approved").getJson();

    assertThat(getReview(peer, section).get("statusText").asText()).contains("Cy");
  }

  @Test
  @ExpectedToFail(symptom = "enrolment] expected: 409 but was: 200")
  void codeThatAnExposedKeyIssuedToItsPublisherEndsWithThatKey() throws Exception {
    JsonNode person = addPerson("Cy", "publisher");
    String token = enrolPerson(peer, person);
    String keyId =
        peer.sendGet("/people").getJson().findParents("credentials").stream()
            .filter(item -> item.get("name").asText().equals("Cy"))
            .flatMap(item -> item.get("credentials").findParents("kind").stream())
            .filter(credential -> credential.get("kind").asText().equals("key"))
            .findFirst()
            .orElseThrow()
            .get("id")
            .asText();
    String path = "/people/" + person.get("person").asText() + "/codes";
    JsonNode code = postAs(peer, token, path, "{" + SIGNED + "}").getJson().get("code");
    peer.sendPost(
            "/credentials/" + keyId + "/cancellation", "{'adminKey':'" + adminKey.encode() + "'}")
        .getJson();

    PeerFixture.Reply reply =
        peer.sendPost("/enrolments", "{'code':" + code + ",'passphrase':'another one'}");

    assertThat(reply.status()).as("the status of the enrolment").isEqualTo(409);
  }
}
