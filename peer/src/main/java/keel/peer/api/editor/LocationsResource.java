package keel.peer.api.editor;

import java.io.IOException;
import java.util.List;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.json.JsonReader;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import org.jspecify.annotations.Nullable;

/** {@code POST /locations}: the title, number and ancestors of each given node. */
final class LocationsResource implements Handler {
  private static final int MAX_NODE_COUNT = 2000;

  private final PresentationQueries queries;

  LocationsResource(PresentationQueries queries) {
    this.queries = queries;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    List<@Nullable Id> ids = parseBody(exchange);
    boolean includesCells = "true".equals(exchange.getQueryParameter("cells"));
    queries.answerQuery(
        exchange,
        (json, presenter) -> {
          Locator locator = new Locator(presenter);
          json.writeArrayFieldStart("items");
          for (Id id : ids) {
            NodeView node = locator.tree.findNode(id);
            if (node == null) {
              json.writeNull();
            } else {
              json.writeStartObject();
              locator.writeLocation(json, node);
              if (includesCells) {
                locator.cells.writeCell(json, node);
              }
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }

  private static List<@Nullable Id> parseBody(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      List<@Nullable Id> ids = List.of();
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (!name.equals("nodes")) {
          throw reader.createUnknownFieldError("nodes");
        }
        ids = RequestFields.readIds(reader, MAX_NODE_COUNT);
      }
      reader.expectEnd();
      return ids;
    }
  }
}
