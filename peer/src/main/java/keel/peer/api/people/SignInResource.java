package keel.peer.api.people;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.JsonReader;
import keel.peer.access.AccessException;
import keel.peer.access.Device;
import keel.peer.access.SigningKey;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.control.Decision;
import keel.peer.http.AccessGuard;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Person;
import keel.peer.people.Statement;

/** {@code POST /enrolments}, {@code /sign-in} and {@code /sign-out}. */
record SignInResource(ApiContext context, KeyFiles keyFiles) {
  private static final long KEY_TIMEOUT_MILLIS = 15_000;

  void enrolKey(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "code", "passphrase");
    runWithDeviceKey(exchange, () -> signAndRecordKey(exchange, request));
  }

  /** The peer answers before it has loaded its device key. */
  private void runWithDeviceKey(Exchange exchange, Runnable step) {
    var _ =
        context
            .network()
            .getAccessControl()
            .awaitDeviceKey(KEY_TIMEOUT_MILLIS)
            .whenComplete((_, _) -> exchange.runStepOn(exchange.getEventLoop(), _ -> step.run()));
  }

  private String getOwnDeviceId() {
    return context.network().listDevices().stream()
        .filter(each -> each.status() == Device.Status.SELF)
        .findAny()
        .orElseThrow(
            () -> HttpException.createBusy("this peer has not loaded device.key; retry later"))
        .id()
        .toString();
  }

  /**
   * Stores the new key before its statement, and deletes the person's earlier keys after it. Starts
   * again if other statements have arrived meanwhile, which its cancellations would not retain.
   */
  private void signAndRecordKey(Exchange exchange, RequestBody request) {
    People people = context.authorizer().getPeople();
    String deviceId = getOwnDeviceId();
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Set<UUID> localIds = new HashSet<>(keyFiles.listCredentialIds());
          localIds.addAll(context.authorizer().getSignIns().listCredentialIds(people));
          EnrolmentCode.Enrolment enrolment =
              EnrolmentCode.parse(request.getValue("code"))
                  .enrolKey(Decision.addSignedBatches(people, snapshot), deviceId, localIds);
          keyFiles.writeKey(
              enrolment.credential().id(), enrolment.key(), request.getValue("passphrase"));
          JsonFields reply = createSignIn(exchange, enrolment.credential(), enrolment.key());
          List<Statement> earlier =
              people.listCredentials(enrolment.credential().getCredential().personId());
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ -> {
                if (GrantResource.hasNoNewStatement(context, people, snapshot)) {
                  exchange.sendJsonWhenDone(
                      GrantResource.recordStatements(context, enrolment.statements(), null)
                          .thenRunAsync(
                              () -> deleteEarlierKeys(people, earlier, deviceId),
                              context.requestWorker()),
                      _ -> reply);
                } else {
                  signAndRecordKey(exchange, request);
                }
              });
        });
  }

  /** A key of another device stays valid there, so no cancellation ends its sign-ins here. */
  private void deleteEarlierKeys(People people, List<Statement> earlier, String deviceId) {
    earlier.forEach(each -> keyFiles.deleteKey(each.id()));
    context
        .authorizer()
        .getSignIns()
        .deleteMatching(
            people,
            key -> earlier.contains(key) && !key.getCredential().deviceId().equals(deviceId));
  }

  void signIn(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "person", "passphrase");
    runWithDeviceKey(exchange, () -> unlockKey(exchange, request));
  }

  private void unlockKey(Exchange exchange, RequestBody request) {
    String deviceId = getOwnDeviceId();
    People people = context.authorizer().getPeople();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Person person = people.findPerson(request.getValue("person"));
          if (person == null || person.roles().isEmpty()) {
            throw new AccessException(
                "person "
                    + JsonReader.quoteValue(request.getValue("person"))
                    + " has no role in this manual");
          }
          Set<UUID> localIds = keyFiles.listCredentialIds();
          Statement credential =
              people.listCredentials(person.id()).reversed().stream()
                  .filter(each -> localIds.contains(each.id()) && people.isActive(each))
                  .filter(each -> each.getCredential().deviceId().equals(deviceId))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new AccessException(
                              person.name()
                                  + " has no active key on this computer; enrol with a code first"));
          exchange.sendJson(
              createSignIn(
                  exchange,
                  credential,
                  keyFiles.unlockKey(credential.id(), request.getValue("passphrase"))));
        });
  }

  void signOut(Exchange exchange) {
    String secret = AccessGuard.findSignInSecret(exchange);
    if (secret == null) {
      throw HttpException.createBadRequest(
          "the token is that of the directory, expected that of a sign-in");
    }
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          context.authorizer().getSignIns().deleteSecret(secret);
          exchange.sendJson(_ -> {});
        });
  }

  private JsonFields createSignIn(Exchange exchange, Statement credential, SigningKey key)
      throws AccessException {
    String secret = context.authorizer().getSignIns().createSecret(credential.id(), key);
    return json -> {
      json.writeStringField("person", credential.getCredential().personId());
      json.writeStringField("token", AccessGuard.formatPersonalToken(exchange, secret));
    };
  }
}
