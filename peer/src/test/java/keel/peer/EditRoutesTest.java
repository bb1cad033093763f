package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.NodeContent;
import keel.formats.StagedImport;
import org.junit.jupiter.api.Test;

/** Sends each request that makes an edit without its role, twice at once, and again afterwards. */
class EditRoutesTest extends ApprovalFixture {
  private static final List<String> ROUTES_WITHOUT_KEY =
      List.of(
          "/approval-statuses",
          "/blobs",
          "/changes/read",
          "/edits/missing",
          "/enrolments",
          "/exchange/exports",
          "/exchange/imports",
          "/exchange/segments",
          "/locations",
          "/outline",
          "/replacements/preview",
          "/reverts/preview",
          "/revocations",
          "/sign-in",
          "/sign-out");

  private final List<String> testedRoutes = new ArrayList<>();
  private String token;

  @Test
  void everyRouteChecksTheRoleAndAppliesARetryOnce() throws Exception {
    JsonNode person =
        peer.sendPost(
                "/people",
                "{'name':'Cy','roles':['author','approver','publisher'],'adminKey':'"
                    + adminKey.encode()
                    + "'}")
            .getJson();
    token = enrolPerson(peer, person);
    String text =
        "{'operations':[{'op':'text','node':'" + paragraph + "','offset':0,'insert':'At '}]}";
    String edit = checkRoute("/edits", "", text).get("edit").asText();
    checkRoute("/edits/{id}/revert", edit, "{}");
    checkRoute("/nodes/{id}/revert", paragraph, "{'edit':'" + edit + "'}");
    checkRoute(
        "/reverts",
        "",
        "{'edits':["
            + checkRoute("/replacements", "", "{'find':'Nm','replace':'kNm'}").get("edit")
            + "]}");
    checkRoute("/hulls", "", "{'name':'H1'}");
    checkRoute("/nodes/{id}/hulls", paragraph, "{'hulls':['H1']}");
    JsonNode table =
        applyEdit(
            "{'op':'insert','parent':'root','node':{'type':'table','children':[{'type':'row','children':[{'type':'entry'}]}]}}");
    checkRoute(
        "/tables/{id}/edits",
        table.at("/created/0").asText(),
        "{'command':'insertRow','row':" + table.at("/created/1") + "}");
    checkRoute("/import/file?name=a.xml", "", "<chapter><title>Oils</title></chapter>");
    Path file = StagedImport.createFile(directory.resolve("first"));
    StagedImport.writeSubtrees(file, List.of(NodeContent.of("chapter", "Pipes", "")));
    checkRoute("/import?file=" + file.getFileName(), "", "");
    String thread =
        checkRoute(
                "/nodes/{id}/comments", paragraph, "{'text':'Low','quote':'50','replacement':'55'}")
            .get("comment")
            .asText();
    checkRoute("/comments/{id}/replies", thread, "{'text':'Yes'}");
    checkRoute("/comments/{id}/resolution", thread, "{}");
    checkRoute("/comments/{id}/application", thread, "{}");
    checkRoute("/nodes/{id}/approval-requests", section, "{}");
    checkRoute(
        "/nodes/{id}/decisions",
        chapter,
        "{%s,'subsections':true,'verdict':'approved','hash':%s}"
            .formatted(SIGNED, getReview(peer, chapter).get("hash")));
    checkRoute("/releases", "", "{'name':'A'," + SIGNED + "}");
    checkRoute("/release-withdrawals", "", "{'release':'A','reason':'Wrong'," + SIGNED + "}");
    String added =
        checkRoute("/people", "", "{'name':'Di','roles':['author']," + SIGNED + "}")
            .get("person")
            .asText();
    checkRoute("/people/{id}/grants", added, "{'name':'Dee'," + SIGNED + "}");
    assertThat(checkRoute("/people/{id}/codes", added, "{" + SIGNED + "}").has("code")).isTrue();
    String code = peer.sendGet("/people").getJson().at("/items/3/credentials/1/id").asText();
    checkRoute("/credentials/{id}/cancellation", code, "{" + SIGNED + "}");
    checkRoute("/admin-keys", "", "{'adminKey':'" + adminKey.encode() + "'}");

    assertThat(peer.peer.listRoutes())
        .filteredOn(route -> route.startsWith("POST "))
        .map(route -> route.substring("POST /api/v1".length()))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(testedRoutes.stream(), ROUTES_WITHOUT_KEY.stream()).toList());
  }

  @Test
  void usedKeyGivesAnotherClientNoSecretAndStoresNoPicture() throws Exception {
    token = author;
    peer.sendRequest(createPost("/admin-keys", "{'adminKey':'" + adminKey.encode() + "'}", "used"))
        .getJson();
    String svg = "<svg xmlns=\"http://www.w3.org/2000/svg\"/>";

    assertThat(peer.sendRequest(createPost("/admin-keys", "{}", "used")).getJson().fieldNames())
        .toIterable()
        .containsExactly("edit", "warning");
    peer.sendRequest(createPost("/import/file?name=a.svg", svg, "used"))
        .assertError(400, "bad_request", "no import");
    String hash = Blob.fromContent("image/svg+xml", svg.getBytes(StandardCharsets.UTF_8)).sha256();
    peer.sendGet("/blobs/" + hash).assertError(503, "blob_unavailable", "has not reached");
  }

  private JsonNode checkRoute(String pattern, String id, String body) throws Exception {
    testedRoutes.add(pattern.replaceFirst("\\?.*", ""));
    String path = pattern.replace("{id}", id);
    JsonNode version = peer.getStatus().get("version");
    // Any person may comment, and the approver Ben has no other role.
    String refusedToken =
        pattern.endsWith("/decisions")
            ? author
            : pattern.matches(".*/(comments|replies|resolution)")
                ? peer.peer.getEndpoint().token()
                : approver;
    assertThat(
            postAs(peer, refusedToken, path, pattern.equals("/admin-keys") ? "{}" : body).status())
        .as(pattern)
        .isEqualTo(403);
    assertThat(peer.getStatus().get("version")).as(pattern).isEqualTo(version);

    HttpRequest.Builder request = createPost(path, body, pattern);
    CompletableFuture<HttpResponse<String>> concurrent =
        PeerFixture.CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    JsonNode reply = peer.sendRequest(request).getJson();
    assertThat(PeerFixture.parseJson(concurrent.join().body())).as(pattern).isEqualTo(reply);
    version = peer.getStatus().get("version");
    assertThat(peer.sendRequest(request).getJson()).as(pattern).isEqualTo(reply);
    assertThat(peer.getStatus().get("version")).as(pattern).isEqualTo(version);
    return reply;
  }

  private HttpRequest.Builder createPost(String path, String body, String key) {
    return peer.createRequest(path)
        .setHeader("Authorization", "Bearer " + token)
        .header("Idempotency-Key", key)
        .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
  }
}
