package keel.peer.editor;

import java.util.List;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Position;
import keel.core.document.DocumentSnapshot;
import keel.formats.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.api.read.ConflictJson;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;

/** What the review of conflicts needs beyond {@code GET /conflicts}. */
final class ReviewResource {
  private static final int MAX_CONFLICT_COUNT = 1000;

  private final ApiContext context;

  ReviewResource(ApiContext context) {
    this.context = context;
  }

  /** {@code GET /nodes/{id}/conflicts}: those in a subtree, and the count for the whole manual. */
  void listSubtreeConflicts(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Id id = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Predicate<Id> isInSubtree = snapshot.createSubtreeFilter(id);
          List<Conflict> all = snapshot.listConflicts();
          List<Conflict> inSubtree =
              all.stream()
                  .filter(conflict -> isInSubtree.test(conflict.node()))
                  .limit(MAX_CONFLICT_COUNT)
                  .toList();
          exchange.sendJson(
              json -> {
                json.writeNumberField("manualConflictCount", all.size());
                json.writeArrayFieldStart("items");
                for (Conflict conflict : inSubtree) {
                  json.writeStartObject();
                  ConflictJson.writeFields(json, conflict);
                  json.writeEndObject();
                }
                json.writeEndArray();
              });
        });
  }

  /**
   * {@code GET /edits/{id}/origin}: who made the edit that holds an id, and when. With {@code
   * ?node=}, also the sibling after which that id, if it is a move, puts the node.
   */
  void describeOrigin(Exchange exchange) {
    Id id = Id.parse(exchange.getPathParameter());
    if (id == null) {
      throw HttpException.createBadRequest(
          "the id is " + JsonReader.quoteValue(exchange.getPathParameter()) + ", expected an id");
    }
    String node = exchange.getQueryParameter("node");
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Position position =
        node == null
            ? null
            : snapshot.findMovePosition(RequestIds.parseNodeId(node, snapshot.getRootId()), id);
    exchange.sendJsonWhenDone(
        context.replica().findEdit(id),
        edit ->
            json -> {
              if (position != null) {
                json.writeStringField(
                    "after",
                    position instanceof Position.After(Id sibling) ? sibling.toString() : null);
              }
              if (edit != null) {
                json.writeStringField("author", edit.getAuthor());
                json.writeNumberField("timeMillis", edit.wallClockMillis());
              }
            });
  }
}
