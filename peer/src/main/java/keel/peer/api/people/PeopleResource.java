package keel.peer.api.people;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.ManualTree;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.http.Exchange;
import keel.peer.people.Claim;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Person;
import keel.peer.people.Role;
import keel.peer.people.Statement;

/** {@code GET /people} and {@code GET /sign-in}. */
record PeopleResource(ApiContext context, KeyFiles keyFiles) {
  void describeSignIn(Exchange exchange) {
    boolean isRequired = context.authorizer().getPeople().hasGrants();
    Authorizer.Principal principal = context.authorizer().findPrincipal(exchange);
    exchange.sendJson(
        json -> {
          json.writeBooleanField("isRequired", isRequired);
          if (principal != null) {
            json.writeObjectFieldStart("person");
            writePerson(
                json,
                principal
                    .person()
                    .resolveScope(id -> listPathIds(context.replica().getDocument(), id)));
            json.writeEndObject();
          }
        });
  }

  /** Verifies every signature, so it runs on a worker. */
  void listPeople(Exchange exchange) {
    People people = context.authorizer().getPeople();
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    Map<String, String> deviceNames = new HashMap<>();
    context
        .network()
        .listDevices()
        .forEach(device -> deviceNames.put(device.id().toString(), device.name()));
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Set<UUID> localIds = keyFiles.listCredentialIds();
          exchange.sendJson(
              json -> {
                json.writeArrayFieldStart("items");
                for (Person person : people.listPeople()) {
                  List<Statement> credentials = people.listCredentials(person.id());
                  json.writeStartObject();
                  writePerson(json, person.resolveScope(id -> listPathIds(snapshot, id)));
                  json.writeBooleanField("hasConcurrentGrants", person.hasConcurrentGrants());
                  json.writeBooleanField("hasDisputedGrant", !person.disputedGrants().isEmpty());
                  json.writeBooleanField(
                      "isEnrolledHere",
                      credentials.stream()
                          .anyMatch(each -> localIds.contains(each.id()) && people.isActive(each)));
                  json.writeFieldName("credentials");
                  writeCredentials(json, people, credentials, deviceNames);
                  json.writeEndObject();
                }
                json.writeEndArray();
                json.writeFieldName("spareKeys");
                writeCredentials(json, people, people.listCredentials(""), deviceNames);
              });
        });
  }

  /** Returns {@code id} and those of its ancestors that this peer has. */
  static List<Id> listPathIds(DocumentView document, Id id) {
    ManualTree tree = new ManualTree(document);
    NodeView node = tree.findNode(id);
    return node == null ? List.of(id) : tree.listPath(node).stream().map(NodeView::id).toList();
  }

  private static void writePerson(JsonGenerator json, Person person) throws IOException {
    json.writeStringField("id", person.id());
    json.writeStringField("name", person.name());
    json.writeArrayFieldStart("roles");
    for (Role role : person.roles()) {
      json.writeString(Json.getPublicName(role));
    }
    json.writeEndArray();
    NodeJson.writeIds(json, "scope", List.copyOf(person.scope()));
  }

  private static void writeCredentials(
      JsonGenerator json,
      People people,
      List<Statement> statements,
      Map<String, String> deviceNames)
      throws IOException {
    json.writeStartArray();
    for (Statement statement : statements) {
      Claim.Credential credential = statement.getCredential();
      Person issuer = people.findIssuer(statement);
      json.writeStartObject();
      json.writeStringField("id", statement.id().toString());
      json.writeStringField("kind", Json.getPublicName(credential.kind()));
      json.writeStringField(
          "status",
          people.isActive(statement)
              ? "active"
              : people.isCancelled(statement) ? "cancelled" : "invalid");
      json.writeBooleanField("hasDisputedCancellation", people.hasDisputedCancellation(statement));
      json.writeNumberField("timeMillis", statement.timeMillis());
      Json.writeNullableField(json, "issuer", issuer == null ? null : issuer.name());
      if (credential.kind() == Claim.Credential.Kind.KEY) {
        json.writeStringField("device", credential.deviceId());
        json.writeStringField("deviceName", deviceNames.getOrDefault(credential.deviceId(), ""));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
