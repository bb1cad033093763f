package keel.peer.api.read;

import java.util.List;
import keel.core.NodeView;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/** {@code GET /anchors?names=A,B}: the nodes that have those XML ids. */
public final class AnchorResource implements Handler {
  private final PresentationQueries queries;

  public AnchorResource(PresentationQueries queries) {
    this.queries = queries;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String parameter = exchange.getQueryParameter("names");
    List<String> names = parameter == null ? List.of() : List.of(parameter.split(","));
    queries.answerQuery(
        exchange,
        (json, presenter) -> {
          json.writeArrayFieldStart("items");
          for (String name : names) {
            NodeView node = presenter.findAnchor(name);
            if (node != null) {
              json.writeStartObject();
              json.writeStringField("name", name);
              json.writeStringField("node", node.id().toString());
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }
}
