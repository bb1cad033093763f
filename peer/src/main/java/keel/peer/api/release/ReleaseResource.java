package keel.peer.api.release;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.FixedVersion;
import keel.core.Operation;
import keel.core.Release;
import keel.core.ReleasedContent;
import keel.core.document.DocumentSnapshot;
import keel.formats.Formats;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.People;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import keel.storage.past.History;

/** {@code POST /releases} and {@code GET /releases}. */
final class ReleaseResource {
  private static final int MAX_JSON_VALUE_COUNT = 10;

  private record Request(String name, String author) {}

  private final ApiContext context;

  ReleaseResource(ApiContext context) {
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

  /** Releases the state at the time of the request. Editing goes on while a worker hashes it. */
  void issueRelease(Exchange exchange) throws IOException {
    Request request = parseRequest(exchange);
    String key = EditSubmissionResource.getIdempotencyKey(exchange);
    CompletableFuture<EditReceipt> first = key == null ? null : context.replica().findReceipt(key);
    if (first != null) {
      exchange.sendJsonWhenDone(first, this::encodeReply);
      return;
    }
    String author = context.authorizer().authorizeEdit(exchange, Role.PUBLISHER, request.author);
    History history = context.pastStates().captureHistory();
    DocumentSnapshot snapshot = history.present();
    String name = snapshot.getReleases().checkNewName(request.name);
    if (!history.isComplete()) {
      // Other peers rebuild the state from its edits, and this one may lack the effect of some.
      throw new HttpException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          HttpException.ARCHIVE_UNAVAILABLE,
          "this peer has not finished joining, so it cannot issue a release; retry later");
    }
    long timeMillis = System.currentTimeMillis();
    exchange.runStepOn(
        context.streamWorker(),
        _ -> {
          ReleasedContent content = snapshot.deriveReleasedContent();
          snapshot.setReleasedContent(content);
          String sha256 = Formats.hashManual(snapshot);
          Operation operation =
              new Operation.IssueRelease(
                  name,
                  timeMillis,
                  FixedVersion.copyOf(snapshot.getVersion()),
                  sha256,
                  snapshot.countConflicts(),
                  History.compressContent(content));
          context.pastStates().storeRelease(history, sha256);
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ ->
                  exchange.sendJsonWhenDone(
                      context.replica().submitEdit(author, List.of(operation), key),
                      this::encodeReply));
        });
  }

  private JsonFields encodeReply(EditReceipt receipt) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      NodeJson.writeIds(json, "created", receipt.created());
      for (Release release : context.replica().getDocument().getReleases().listAll()) {
        if (release.id().equals(receipt.edit())) {
          ReleaseJson.writeFields(json, release, context.authorizer().getPeople());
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

  private static Request parseRequest(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody(), MAX_JSON_VALUE_COUNT)) {
      reader.nextDocument();
      reader.expectObject();
      String name = null;
      String author = "";
      for (String field = reader.nextField(); field != null; field = reader.nextField()) {
        switch (field) {
          case "name" -> name = reader.readString();
          case "author" -> author = RequestBody.readAuthor(reader);
          default -> throw reader.createUnknownFieldError("name, author");
        }
      }
      Request request = new Request(reader.requireField("name", name), author);
      reader.expectEnd();
      return request;
    }
  }
}
