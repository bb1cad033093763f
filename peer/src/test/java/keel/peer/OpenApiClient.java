package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * Sends requests to a peer, and asserts that each request and reply is as docs/openapi.yaml says.
 * The file allows further fields, for later versions; this class does not, so that it stays
 * complete.
 */
final class OpenApiClient {
  private static final String JSON = "application/json";

  /** A person's token for the further requests, or null. */
  String token;

  private final PeerFixture peer;
  private final JsonNode document;
  private final Set<String> unusedRoutes = new TreeSet<>();

  OpenApiClient(PeerFixture peer) throws IOException {
    this.peer = peer;
    document = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml").toFile());
    for (var path : document.get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        unusedRoutes.add(operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }
    for (JsonNode schema : document.at("/components/schemas")) {
      closeNestedSchemas(schema);
    }
  }

  /** Returns the described routes whose replies have not been checked. */
  List<String> listUnusedRoutes() {
    return List.copyOf(unusedRoutes);
  }

  /** As {@link #sendRequest} under /api/v1, expecting success. Returns the reply if it is JSON. */
  JsonNode callApi(String route, String id, String body) throws Exception {
    PeerFixture.Reply reply = sendRequest(route.replace(" /", " /api/v1/"), id, body);
    assertThat(reply.status()).as(route + ": " + reply.body()).isEqualTo(200);
    return route.startsWith("GET /export") || route.startsWith("GET /exchange/exports")
        ? MissingNode.getInstance()
        : reply.getJson();
  }

  /** Sends {@code route}, as in "GET /nodes/{id}?a=b". In {@code body}, ' stands for ". */
  PeerFixture.Reply sendRequest(String route, String id, String body) throws Exception {
    String[] parts = route.split("[ ?&]", -1);
    String name = parts[0] + " " + parts[1];
    JsonNode operation = findOperation(name);
    for (int index = 2; index < parts.length; index++) {
      assertThat(operation.path("parameters"))
          .map(parameter -> resolveReference(parameter).get("name").asText())
          .contains(parts[index].substring(0, parts[index].indexOf('=')));
    }
    String json = body == null ? "" : body.replace('\'', '"');
    if (body != null) {
      JsonNode schema = operation.path("requestBody").path("content").path(JSON).get("schema");
      assertThat(listViolations(schema, json)).as(json).isEmpty();
    }
    String target = route.substring(route.indexOf('/')).replace("{id}", id);
    HttpResponse<String> response =
        PeerFixture.CLIENT.send(
            peer.createRequest("")
                .setHeader(
                    "Authorization",
                    "Bearer " + (token == null ? peer.peer.getEndpoint().token() : token))
                .uri(URI.create("http://" + peer.peer.getEndpoint().http() + target))
                .method(parts[0], BodyPublishers.ofString(json))
                .build(),
            BodyHandlers.ofString());
    checkResponse(name, response);
    return new PeerFixture.Reply(response.statusCode(), response.body());
  }

  void checkResponse(String route, HttpResponse<?> response) {
    JsonNode responses = findOperation(route).get("responses");
    String status = Integer.toString(response.statusCode());
    JsonNode content =
        resolveReference(responses.get(responses.has(status) ? status : "default")).get("content");
    String mediaType = response.headers().firstValue("content-type").orElse("").split(";", -1)[0];
    assertThat(content.fieldNames()).toIterable().as(route).contains(mediaType);
    if (mediaType.equals(JSON)) {
      String body = response.body().toString();
      assertThat(listViolations(content.get(JSON).get("schema"), body)).as(route + body).isEmpty();
    }
    unusedRoutes.remove(route);
  }

  List<?> listViolations(String schemaName, String json) {
    return listViolations(
        PeerFixture.parseJson("{\"$ref\":\"#/components/schemas/" + schemaName + "\"}"), json);
  }

  private List<?> listViolations(JsonNode schema, String json) {
    ObjectNode root = schema.deepCopy();
    closeSchema(root);
    root.set("components", document.get("components"));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(root)
        .validate(PeerFixture.parseJson(json));
  }

  private JsonNode findOperation(String route) {
    String[] parts = route.split(" ", -1);
    return document.get("paths").required(parts[1]).required(parts[0].toLowerCase(Locale.ROOT));
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  private static void closeSchema(JsonNode schema) {
    ((ObjectNode) schema).put("unevaluatedProperties", false);
    closeNestedSchemas(schema);
  }

  /** A named schema itself stays open, because others extend it. */
  private static void closeNestedSchemas(JsonNode schema) {
    schema.path("properties").forEach(OpenApiClient::closeSchema);
    if (schema.has("items")) {
      closeSchema(schema.get("items"));
    }
  }
}
