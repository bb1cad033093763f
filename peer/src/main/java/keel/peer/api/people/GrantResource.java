package keel.peer.api.people;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
import keel.peer.access.Encodings;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.ListingCache;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.control.Decision;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.Issuer;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import org.jspecify.annotations.Nullable;

/** The requests that an administrator key, or a publisher with their passphrase, signs. */
record GrantResource(
    ApiContext context, KeyFiles keyFiles, ListingCache<UUID, Map<String, String>> recentReplies) {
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
          recentReplies.putValue(hashRequest(exchange), reply);
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ -> {
                if (hasNoNewStatement(context, people, snapshot)) {
                  exchange.sendJsonWhenDone(
                      recordStatements(
                          context, issuer.listStatements(), EditRouter.getIdempotencyKey(exchange)),
                      receipt -> encodeReply(receipt, reply));
                } else {
                  signAndRecord(exchange, request, signing);
                }
              });
        });
  }

  /** A demotion or cancellation retains only the grants and decisions that its signer has read. */
  static boolean hasNoNewStatement(ApiContext context, People people, DocumentSnapshot snapshot) {
    return context.authorizer().getPeople().equals(people)
        && !Decision.hasNewDecision(snapshot, context.replica().getDocument().createSnapshot());
  }

  /** A code or key is never stored, so only an identical request soon after the first gets it. */
  void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) throws IOException {
    Map<String, String> reply = recentReplies.findValue(hashRequest(exchange));
    exchange.sendJsonWhenDone(
        first,
        receipt ->
            encodeReply(
                receipt,
                reply != null
                    ? reply
                    : Map.of(
                        "warning",
                        "an earlier request has made this change; if that issued a code or key, it cannot be shown again, so issue another")));
  }

  private static UUID hashRequest(Exchange exchange) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String header : List.of("idempotency-key", "authorization")) {
      bytes.writeBytes((exchange.getHeader(header) + "\n").getBytes(StandardCharsets.UTF_8));
    }
    exchange.openBody().transferTo(bytes);
    return Encodings.computeHash(bytes.toByteArray());
  }

  private static JsonFields encodeReply(EditReceipt receipt, Map<String, String> fields) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      for (Map.Entry<String, String> field : fields.entrySet()) {
        json.writeStringField(field.getKey(), field.getValue());
      }
    };
  }

  /** The edit has no author, since each statement names its signer. */
  static CompletableFuture<EditReceipt> recordStatements(
      ApiContext context, List<String> statements, @Nullable String key) {
    return context
        .replica()
        .submitEdit("", List.of(new Operation.RecordStatements(statements)), key);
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
