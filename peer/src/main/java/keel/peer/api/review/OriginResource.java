package keel.peer.api.review;

import keel.core.Id;
import keel.core.Position;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.People;

/** Tells a review who made a side of a conflict. */
final class OriginResource {
  private final ApiContext context;

  OriginResource(ApiContext context) {
    this.context = context;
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
    People people = context.authorizer().getPeople();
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
                json.writeStringField("author", people.formatAuthor(edit.getEncodedAuthor()));
                json.writeNumberField("timeMillis", edit.wallClockMillis());
              }
            });
  }
}
