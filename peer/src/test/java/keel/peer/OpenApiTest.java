package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.peer.access.AdminKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares docs/openapi.yaml with the routes and the replies of real peers. */
class OpenApiTest {
  private static final String CHAPTER =
      """
      {'type':'chapter','label':'Pumps','attributes':{'xml:id':'pumps'},'children':[
        {'type':'para','text':'Tighten to 50 Nm','marks':[{'from':0,'to':7,'type':'bold'}]},
        {'type':'section','label':'Seals','children':[{'type':'para','text':'Old seal'}]},
        {'type':'table','children':[{'type':'row','children':[{'type':'entry','text':'M8'}]}]}]}""";

  @TempDir Path directory;

  @Test
  void describedRoutesAreTheServedRoutes() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      assertThat(new OpenApiClient(peer).listUnusedRoutes())
          .containsExactlyInAnyOrderElementsOf(peer.peer.listRoutes());
    }
  }

  @Test
  void validatorRejectsMissingAndUndescribedFields() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      OpenApiClient client = new OpenApiClient(peer);
      assertThat(client.listViolations("Network", "{\"online\":true}")).isEmpty();
      assertThat(client.listViolations("Network", "{}")).isNotEmpty();
      assertThat(client.listViolations("Network", "{\"online\":true,\"other\":1}")).isNotEmpty();
    }
  }

  @Test
  void everyRouteRepliesAsDescribed() throws Exception {
    Path data = directory.resolve("first");
    AdminKey key = AdminKey.generate();
    Manuals.createManual(data, new ImportedManual(NodeContent.of("book", "Manual", "")), key);
    try (PeerFixture first = PeerFixture.startPeer(data, null);
        PeerFixture second =
            PeerFixture.startPeer(directory.resolve("second"), first.getInvitation())) {
      OpenApiClient client = new OpenApiClient(first);
      HttpResponse<InputStream> events =
          PeerFixture.CLIENT.send(
              first.createRequest("/events").build(), BodyHandlers.ofInputStream());
      client.checkResponse("GET /api/v1/events", events);
      JsonNode receipt =
          submitEdit(client, "{'op':'insert','parent':'root','node':" + CHAPTER + "}");
      String edit = receipt.get("edit").asText();
      List<String> ids = PeerFixture.listStrings(receipt.get("created"));
      createConflicts(client, first, second, ids);
      callQueries(client, edit, ids);
      callBlobRoutes(client, first);
      callFileImport(client, first);
      callReview(client);
      String lastEdit = callCommands(client, edit, ids, data);
      checkEvents(client, events.body(), lastEdit);
      assertThat(client.callApi("GET /comparison?sinceRelease=A", "", null).get("items"))
          .isNotEmpty();
      for (String line : first.getExport("all").lines().toList()) {
        assertThat(client.listViolations("ExportedLine", line)).isEmpty();
      }
      callCommentRoutes(client);
      revokeOtherDevice(client, key);
      callPeopleRoutes(client, first, key);
      callApprovalRoutes(client, key);
      assertThat(client.listUnusedRoutes()).isEmpty();
    }
  }

  /** Also leaves a retained section with a deleted child, and an offline period. */
  private static void createConflicts(
      OpenApiClient client, PeerFixture first, PeerFixture second, List<String> ids)
      throws Exception {
    first.waitUntilIdentical(second);
    client.callApi("PUT /network", "", "{'online':false}");
    String operations =
        """
        {'op':'relabel','node':'%1$s','label':'%3$s'},
        {'op':'setAttribute','node':'%1$s','name':'status','value':'%3$s'},
        {'op':'text','node':'%2$s','offset':11,'delete':2,'insert':'%3$s'}""";
    submitEdit(client, operations.formatted(ids.get(0), ids.get(1), "55"));
    second.applyEdit(operations, ids.get(0), ids.get(1), "60");
    submitEdit(client, "{'op':'delete','node':'%s'}".formatted(ids.get(2)));
    second.insertNode(ids.get(2), "{'type':'para','text':'New seal'}");
    client.callApi("PUT /network", "", "{'online':true}");
    first.waitUntilIdentical(second);
    PeerFixture.waitUntil(
        "the end of the offline period",
        () -> client.callApi("GET /offline-changes", "", null).has("items"));
  }

  private static void callQueries(OpenApiClient client, String edit, List<String> ids)
      throws Exception {
    client.callApi("GET /edits/{id}?waitMs=1", edit, null);
    client.callApi("POST /edits/missing?waitMs=1", "", "{'edits':['" + edit + "','1-1']}");
    client.callApi("GET /export/digest?scope=all", "", null);
    client.callApi("POST /hulls", "", "{'name':'H1'}");
    client.callApi("POST /nodes/{id}/hulls", ids.get(4), "{'hulls':['H1']}");
    client.callApi("GET /nodes/{id}/hulls", ids.get(4), null);
    client.callApi("GET /hulls", "", null);
    client.callApi("GET /edits/{id}/origin", edit, null);
    client.callApi("GET /edits/{id}/holders", edit, null);
    for (String id : ids) {
      client.callApi("GET /nodes/{id}", id, null);
      client.callApi("GET /pages/{id}", id, null);
      client.callApi("GET /nodes/{id}/history?limit=2", id, null);
    }
    assertThat(client.callApi("GET /version", "", null).get("baseVersion").asText()).isNotEmpty();
    client.callApi(
        "PUT /presence", "", "{'session':'s','sequence':1,'path':['" + ids.get(0) + "']}");
    client.callApi("PUT /bursts/{id}", "b", "{'nodes':['" + ids.get(1) + "']}");
    client.callApi("DELETE /bursts/{id}", "b", null);
    for (String route :
        List.of(
            "GET /conflicts",
            "GET /conflicts/groups?kind=concurrent_text&node=root",
            "GET /nodes/{id}/conflicts",
            "GET /memory?q=seal",
            "GET /anchors?names=pumps",
            "GET /search?q=tighten",
            "GET /presence")) {
      assertThat(client.callApi(route, "root", null).get("items")).as(route).isNotEmpty();
    }
    JsonNode conflicts = client.callApi("GET /conflicts?kind=concurrent_text", "", null);
    client.callApi(
        "GET /conflicts/{id}/combination?sides=1", conflicts.at("/items/0/id").asText(), null);
    client.callApi("GET /conflicts/{id}/sides", conflicts.at("/items/0/id").asText(), null);
    client.callApi("POST /locations?cells=true", "", "{'nodes':['" + ids.getLast() + "']}");
    client.callApi("POST /outline", "", "{'expanded':['" + ids.get(0) + "']}");
    client.callApi("POST /locations", "", "{'nodes':['" + ids.get(1) + "','unknown']}");
    client.callApi("GET /status?detail=true&process=true", "", null);
    client.callApi("GET /conflicts/count?exact=true", "", null);
    client.callApi("POST /releases", "", "{'name':'A'}");
    client.callApi("GET /releases", "", null);
    client.callApi("GET /sections/{id}?release=A", ids.get(1), null);
    client.callApi("GET /invitation", "", null);
    callExchange(client);
    for (String format : List.of("jsonl", "xml", "html", "zip")) {
      client.callApi("GET /export?format=" + format + "&node=" + ids.get(0), "", null);
    }
    assertThat(client.sendRequest("GET /metrics", "", null).status()).isEqualTo(200);
    client.callApi("GET /import", "", null);
    client.sendRequest("GET /identity?challenge=1", "", null);
    client.sendRequest("GET /", "", null);
    client.sendRequest("GET /assets/{id}", "absent.js", null);
    client.sendRequest("GET /api/v1/nodes/{id}", "zz-9", null).assertError(404, "unknown_node", "");
  }

  /** ExchangeFileTest checks the reply of a successful import. */
  private static void callExchange(OpenApiClient client) throws Exception {
    String device = null;
    for (JsonNode listed : client.callApi("GET /devices", "", null).get("devices")) {
      device = listed.get("status").asText().equals("self") ? device : listed.get("id").asText();
    }
    String job =
        client.callApi("POST /exchange/exports?device=" + device, "", null).get("id").asText();
    client.callApi("GET /exchange/jobs/{id}", job, null);
    client.callApi("GET /exchange/exports/{id}?part=1", job, null);
    client.callApi("POST /exchange/segments", "", null);
    client
        .sendRequest("POST /api/v1/exchange/imports?file=" + job, "", null)
        .assertError(409, "missing_parts", "no part");
  }

  private static void callReview(OpenApiClient client) throws Exception {
    String replacement = "{'find':'Tighten','replace':'Loosen','author':'Ada'}";
    client.callApi("POST /replacements/preview", "", replacement);
    String edit = client.callApi("POST /replacements", "", replacement).get("edit").asText();
    for (String route : List.of("GET /edits?limit=50", "GET /changes?reader=Ben")) {
      assertThat(client.callApi(route, "", null).get("items")).as(route).isNotEmpty();
    }
    client.callApi("GET /nodes/{id}/size", "root", null);
    client.callApi("POST /changes/read", "", "{'reader':'Ben'}");
    client.callApi("POST /reverts/preview", "", "{'by':'Ada'}");
    client.callApi("POST /edits/{id}/revert", edit, "{'author':'Ben'}");
    client.callApi("POST /reverts", "", "{'edits':['" + edit + "']}");
  }

  /** Returns the id of the last edit. */
  private static String callCommands(OpenApiClient client, String edit, List<String> ids, Path data)
      throws Exception {
    client.callApi("POST /nodes/{id}/revert", ids.get(0), "{'edit':'" + edit + "'}");
    client.callApi(
        "POST /tables/{id}/edits",
        ids.get(4),
        "{'command':'insertRow','row':'" + ids.get(5) + "'}");
    JsonNode receipt =
        submitEdit(
            client,
            """
            {'op':'addMark','node':'%2$s','from':1,'to':3,'type':'italic'},
            {'op':'removeMark','node':'%2$s','from':0,'to':2,'type':'bold'},
            {'op':'splitText','node':'%2$s','offset':4},
            {'op':'restore','node':'%3$s'},
            {'op':'move','node':'%3$s','parent':'%1$s','after':null},
            {'op':'split','node':'%1$s','at':'%2$s'}"""
                .formatted(ids.toArray()));
    submitEdit(
        client,
        "{'op':'joinText','node':'%s','target':'%s'}"
            .formatted(receipt.at("/created/0").asText(), ids.get(1)));
    submitEdit(client, "{'op':'undo','edit':'%s'}".formatted(receipt.get("edit").asText()));
    Files.writeString(
        data.resolve("import-1.jsonl"),
        """
        {"id": 1, "parent": null, "type": "keel-staged-import-1"}
        {"id": 2, "parent": 1, "type": "chapter"}
        """);
    return client.callApi("POST /import?file=import-1.jsonl", "", null).get("edit").asText();
  }

  private static void callFileImport(OpenApiClient client, PeerFixture peer) throws Exception {
    HttpResponse<String> imported =
        PeerFixture.CLIENT.send(
            peer.createRequest("/import/file?name=a.xml")
                .POST(BodyPublishers.ofString("<chapter/>"))
                .build(),
            BodyHandlers.ofString());
    assertThat(imported.statusCode()).isEqualTo(200);
    client.checkResponse("POST /api/v1/import/file", imported);
  }

  private static void callBlobRoutes(OpenApiClient client, PeerFixture peer) throws Exception {
    HttpResponse<String> stored =
        PeerFixture.CLIENT.send(
            peer.createBlobRequest("image/svg+xml", "<svg/>".getBytes(StandardCharsets.UTF_8))
                .build(),
            BodyHandlers.ofString());
    client.checkResponse("POST /api/v1/blobs", stored);
    String hash = PeerFixture.parseJson(stored.body()).get("sha256").asText();
    assertThat(client.sendRequest("GET /api/v1/blobs/{id}", hash, null).body()).isEqualTo("<svg/>");
  }

  private static void callPeopleRoutes(OpenApiClient client, PeerFixture peer, AdminKey key)
      throws Exception {
    String signer = "{'adminKey':'" + key.encode() + "'";
    String person =
        client
            .callApi("POST /people", "", signer + ",'name':'Ada','roles':['reader']}")
            .get("person")
            .asText();
    client.callApi("POST /people/{id}/grants", person, signer + ",'roles':['author']}");
    JsonNode code = client.callApi("POST /people/{id}/codes", person, signer + "}").get("code");
    client.callApi("POST /enrolments", "", "{'passphrase':'12345678','code':" + code + "}");
    String token =
        client
            .callApi("POST /sign-in", "", "{'passphrase':'12345678','person':'" + person + "'}")
            .get("token")
            .asText();
    for (String route : List.of("GET /sign-in", "POST /sign-out")) {
      String[] parts = route.split(" ", -1);
      HttpResponse<String> response =
          PeerFixture.CLIENT.send(
              peer.createRequest(parts[1])
                  .setHeader("Authorization", "Bearer " + token)
                  .method(parts[0], BodyPublishers.noBody())
                  .build(),
              BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(200);
      client.checkResponse(route.replace(" /", " /api/v1/"), response);
    }
    client.callApi("POST /admin-keys", "", signer + "}");
    String spareId = client.callApi("GET /people", "", null).at("/spareKeys/0/id").asText();
    client.callApi("POST /credentials/{id}/cancellation", spareId, signer + "}");
  }

  private static void revokeOtherDevice(OpenApiClient client, AdminKey key) throws Exception {
    for (JsonNode device : client.callApi("GET /devices", "", null).get("devices")) {
      if (!device.get("status").asText().equals("self")) {
        client.callApi(
            "POST /revocations",
            "",
            "{'adminKey':'%s','devices':['%s'],'lostSince':'%s'}"
                .formatted(key.encode(), device.get("id").asText(), Instant.now()));
      }
    }
  }

  private static void checkEvents(OpenApiClient client, InputStream events, String lastEdit)
      throws Exception {
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(events, StandardCharsets.UTF_8))) {
      String line = "";
      while (!line.contains("\"edit\":\"" + lastEdit + "\"")) {
        line = reader.readLine();
        if (line.startsWith("data: ")) {
          assertThat(client.listViolations("Event", line.substring(6))).as(line).isEmpty();
        }
      }
    }
  }

  private static JsonNode submitEdit(OpenApiClient client, String operations) throws Exception {
    return client.callApi("POST /edits", "", "{'operations':[" + operations + "]}");
  }

  private static void callCommentRoutes(OpenApiClient client) throws Exception {
    String node =
        submitEdit(client, "{'op':'insert','parent':'root','node':{'type':'para','text':'50 Nm'}}")
            .at("/created/0")
            .asText();
    String body = "{'text':'Too low','quote':'50','from':0,'replacement':'55'}";
    String comment =
        client.callApi("POST /nodes/{id}/comments", node, body).get("comment").asText();
    client.callApi("POST /comments/{id}/replies", comment, "{'text':'Agreed','author':'Ben'}");
    client.callApi("POST /comments/{id}/resolution", comment, "{'seen':[]}");
    client.callApi("POST /comments/{id}/application", comment, "{}");
    assertThat(
            client.callApi("GET /comments?status=all&mine=true&reader=Ben", "", null).get("items"))
        .hasSize(1);
  }

  private static void callApprovalRoutes(OpenApiClient client, AdminKey key) throws Exception {
    String grant =
        "{'name':'Cy','roles':['author','approver','publisher'],'scope':['root'],'adminKey':'"
            + key.encode()
            + "'}";
    JsonNode code = client.callApi("POST /people", "", grant).get("code");
    String signer = "{'passphrase':'12345678'";
    client.token =
        client
            .callApi("POST /enrolments", "", signer + ",'code':" + code + "}")
            .get("token")
            .asText();
    String section =
        submitEdit(
                client, "{'op':'insert','parent':'root','node':{'type':'section','label':'Seals'}}")
            .at("/created/0")
            .asText();
    client.callApi("POST /nodes/{id}/approval-requests", section, "{'text':'New'}");
    assertThat(client.callApi("GET /approval-requests?mine=true", "", null).get("items"))
        .hasSize(1);
    JsonNode hash = client.callApi("GET /nodes/{id}/approval", section, null).get("hash");
    client.callApi(
        "POST /nodes/{id}/decisions",
        section,
        signer + ",'verdict':'approved','hash':" + hash + "}");
    submitEdit(client, "{'op':'relabel','node':'" + section + "','label':'Gaskets'}");
    client.callApi("GET /nodes/{id}/approval?subsections=true", section, null);
    client.callApi("POST /approval-statuses", "", "{'nodes':['root','" + section + "']}");
    client.callApi("POST /release-withdrawals", "", signer + ",'release':'A','reason':'Wrong'}");
    for (String route :
        List.of(
            "GET /releases",
            "GET /check",
            "GET /nodes/{id}/referrers",
            "GET /comparison?sinceRelease=A&authors=true")) {
      client.callApi(route, section, null);
    }
    assertThat(client.sendRequest("GET /api/v1/audit", "", null).status()).isEqualTo(200);
  }
}
