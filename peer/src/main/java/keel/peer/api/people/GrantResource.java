package keel.peer.api.people;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.JsonReader;
import keel.peer.access.AccessException;
import keel.peer.access.AdminKey;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.control.Decision;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.Issuer;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import org.jspecify.annotations.Nullable;

/** The requests that an administrator key, or a publisher with their passphrase, signs. */
record GrantResource(ApiContext context, KeyFiles keyFiles) {
  /** Signs statements, and returns the fields of the reply. */
  private interface Signing {
    Map<String, String> signStatements(Issuer issuer) throws AccessException;
  }

  void addPerson(Exchange exchange) throws IOException {
    RequestBody request =
        new RequestBody(exchange, "name", "roles[]", "scope[]", "adminKey", "passphrase");
    Set<Id> scope = Objects.requireNonNullElse(findScope(request), Set.of());
    signAndRecord(
        exchange,
        request,
        issuer -> {
          String personId =
              issuer.addPerson(
                  request.getValue("name"),
                  RequestBody.requireField("roles", findRoles(request)),
                  scope);
          return Map.of("person", personId, "code", issuer.issueCode(personId).encode());
        });
  }

  void replaceGrant(Exchange exchange) throws IOException {
    RequestBody request =
        new RequestBody(exchange, "name", "roles[]", "scope[]", "adminKey", "passphrase");
    Set<Id> scope = findScope(request);
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    signAndRecord(
        exchange,
        request,
        issuer -> {
          EnrolmentCode code =
              issuer.replaceGrant(
                  exchange.getPathParameter(),
                  request.findValue("name"),
                  findRoles(request),
                  scope,
                  id -> PeopleResource.listPathIds(snapshot, id));
          return code == null ? Map.of() : Map.of("code", code.encode());
        });
  }

  void issueCode(Exchange exchange) throws IOException {
    signAndRecord(
        exchange,
        new RequestBody(exchange, "adminKey", "passphrase"),
        issuer -> Map.of("code", issuer.issueCode(exchange.getPathParameter()).encode()));
  }

  void issueSpareKey(Exchange exchange) throws IOException {
    signAndRecord(
        exchange,
        new RequestBody(exchange, "adminKey", "passphrase"),
        issuer -> Map.of("adminKey", issuer.issueSpareKey().encode()));
  }

  void cancelCredential(Exchange exchange) throws IOException {
    UUID credentialId;
    try {
      credentialId = UUID.fromString(exchange.getPathParameter());
    } catch (IllegalArgumentException e) {
      throw HttpException.createBadRequest(
          JsonReader.quoteValue(exchange.getPathParameter()) + " is not the id of a code or key");
    }
    signAndRecord(
        exchange,
        new RequestBody(exchange, "adminKey", "passphrase"),
        issuer -> {
          issuer.cancelCredential(credentialId);
          return Map.of();
        });
  }

  /** Signs on a worker, and again if other statements have arrived meanwhile. */
  private void signAndRecord(Exchange exchange, RequestBody request, Signing signing) {
    Authorizer authorizer = context.authorizer();
    People people = authorizer.getPeople();
    Authorizer.Principal publisher =
        request.findValue("adminKey") == null
            ? authorizer.requireRole(exchange, Role.PUBLISHER)
            : null;
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          People known = Decision.addSignedBatches(people, snapshot);
          Issuer issuer =
              publisher == null
                  ? Issuer.forAdministrator(known, AdminKey.parse(request.getValue("adminKey")))
                  : Issuer.forPublisher(
                      known,
                      publisher.credential(),
                      keyFiles.unlockKey(
                          publisher.credential().id(), request.getValue("passphrase")));
          Map<String, String> reply = signing.signStatements(issuer);
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ -> {
                if (authorizer.getPeople().equals(people)) {
                  exchange.sendJsonWhenDone(
                      recordStatements(context, issuer.listStatements()),
                      receipt ->
                          json -> {
                            json.writeStringField("edit", receipt.edit().toString());
                            for (Map.Entry<String, String> field : reply.entrySet()) {
                              json.writeStringField(field.getKey(), field.getValue());
                            }
                          });
                } else {
                  signAndRecord(exchange, request, signing);
                }
              });
        });
  }

  /** The edit has no author, since each statement names its signer. */
  static CompletableFuture<EditReceipt> recordStatements(
      ApiContext context, List<String> statements) {
    return context
        .replica()
        .submitEdit("", List.of(new Operation.RecordStatements(statements)), null);
  }

  private static @Nullable Set<Role> findRoles(RequestBody request) {
    List<String> names = request.findList("roles");
    return names == null
        ? null
        : names.stream()
            .map(name -> RequestBody.parseConstant("an element of roles", name, Role.values()))
            .collect(Collectors.toSet());
  }

  private @Nullable Set<Id> findScope(RequestBody request) {
    List<String> ids = request.findList("scope");
    DocumentView document = context.replica().getDocument();
    return ids == null
        ? null
        : ids.stream()
            .map(id -> document.getNode(RequestIds.parseNodeId(id, document.getRootId())).id())
            .collect(Collectors.toSet());
  }
}
