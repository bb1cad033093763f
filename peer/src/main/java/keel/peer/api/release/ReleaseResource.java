package keel.peer.api.release;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Release;
import keel.core.ReleasedContent;
import keel.core.document.DocumentSnapshot;
import keel.core.history.Releases;
import keel.formats.Formats;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.RequestBody;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.control.Fields;
import keel.peer.control.ReleaseOrder;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.Claim;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.PersonalSigner;
import keel.peer.people.Role;
import keel.peer.people.SignedReleases;
import keel.peer.people.Statement;
import keel.storage.EditReceipt;
import keel.storage.past.History;

/** Issues, withdraws and lists releases. */
final class ReleaseResource {

  private final ApiContext context;

  private final CheckedStates checkedStates;
  private final KeyFiles keyFiles;

  ReleaseResource(ApiContext context, CheckedStates checkedStates, KeyFiles keyFiles) {
    this.checkedStates = checkedStates;
    this.keyFiles = keyFiles;
    this.context = context;
  }

  void listReleases(Exchange exchange) {
    History history = context.pastStates().captureHistory();
    People people = context.authorizer().getPeople();
    exchange.runStepOn(
        context.requestWorker(),
        _ ->
            exchange.sendJson(
                json -> ReleaseJson.writeList(json, context.pastStates(), history, people)));
  }

  /**
   * Releases the checked state that the field {@code version} names, or else the state at the time
   * of the request. Editing goes on while a worker hashes it.
   */
  void issueRelease(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "name", "author", "passphrase", "version");
    String key = EditRouter.getIdempotencyKey(exchange);

    String author =
        context
            .authorizer()
            .authorizeEdit(exchange, Role.PUBLISHER, request.getValueOrEmpty("author"));
    People people = context.authorizer().getPeople();
    Authorizer.Principal publisher =
        people.hasGrants() ? context.authorizer().requireRole(exchange, Role.PUBLISHER) : null;
    History current = context.pastStates().captureHistory();

    requireComplete(current);
    long timeMillis = System.currentTimeMillis();
    exchange.runStepOn(
        context.streamWorker(),
        _ -> {
          Releases releases = current.present().getReleases();
          Set<Id> disputedIds = new SignedReleases(releases, people).listDisputedIds();
          String name = releases.checkNewName(request.getValue("name"), disputedIds);
          List<Operation> operations =
              new ArrayList<>(new ReleaseOrder(current.present()).planRelease(name, timeMillis));
          PersonalSigner signer =
              publisher == null
                  ? null
                  : publisher.unlockSigner(people, keyFiles, request.getValue("passphrase"));
          String version = request.findValue("version");
          History history = version == null ? current : checkedStates.openState(version, current);
          requireComplete(history);
          DocumentSnapshot snapshot = history.present();
          // Once the snapshot has that content, a count would search the whole manual.
          int conflictCount = snapshot.countConflicts();
          ReleasedContent content = snapshot.deriveReleasedContent();
          snapshot.setReleasedContent(content);
          String sha256 = Formats.hashManual(snapshot);
          if (signer != null) {
            Statement signature =
                signer.signClaim(
                    new Claim.ReleaseSignature(
                        name, timeMillis, snapshot.getVersion().getDigest(), sha256));
            operations.add(new Operation.RecordStatements(List.of(signature.encoded())));
          }
          operations.add(
              new Operation.IssueRelease(
                  name,
                  timeMillis,
                  FixedVersion.copyOf(snapshot.getVersion()),
                  sha256,
                  conflictCount,
                  History.compressContent(content),
                  disputedIds));
          context.pastStates().storeRelease(history, sha256);
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ ->
                  exchange.sendJsonWhenDone(
                      context.replica().submitEdit(author, operations, key), this::encodeReply));
        });
  }

  private static void requireComplete(History history) {
    if (!history.isComplete()) {
      // Other peers rebuild the state from its edits, and this one may lack the effect of some.
      throw new HttpException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          HttpException.ARCHIVE_UNAVAILABLE,
          "this peer has not finished joining, so it cannot issue a release; retry later");
    }
  }

  /** A retry gets 409 {@code unchanged} unless it has the first request's idempotency key. */
  void withdrawRelease(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "release", "reason", "passphrase");
    String reason = Fields.checkText("reason", request.getValue("reason"), false);
    KeyedEdits edits = new KeyedEdits(context.replica());

    Authorizer.Principal publisher = context.authorizer().requireRole(exchange, Role.PUBLISHER);
    People people = context.authorizer().getPeople();
    SignedReleases releases =
        new SignedReleases(context.replica().getDocument().getReleases(), people);
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Release release = releases.getRelease(request.getValue("release"));
          if (releases.findWithdrawal(release) != null) {
            throw HttpException.createUnchanged(
                "release " + JsonReader.quoteValue(release.name()) + " is already withdrawn");
          }
          Statement withdrawal =
              publisher
                  .unlockSigner(people, keyFiles, request.getValue("passphrase"))
                  .signClaim(new Claim.ReleaseWithdrawal(release.id(), reason));
          List<Operation> operations =
              List.of(new Operation.RecordStatements(List.of(withdrawal.encoded())));
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ -> edits.submitEdit(exchange, "", operations, KeyedEdits::encodeReceipt));
        });
  }

  void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) {
    exchange.sendJsonWhenDone(first, this::encodeReply);
  }

  private JsonFields encodeReply(EditReceipt receipt) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      NodeJson.writeIds(json, "created", receipt.created());
      Releases releases = context.replica().getDocument().getReleases();
      for (Release release : releases.listAll()) {
        if (release.id().equals(receipt.edit())) {
          ReleaseJson.writeFields(
              json, release, new SignedReleases(releases, context.authorizer().getPeople()));
          if (release.conflictCount() > 0) {
            json.writeStringField(
                "warning",
                "open conflicts in this release: "
                    + release.conflictCount()
                    + "; its exports show them");
          }
        }
      }
    };
  }
}
