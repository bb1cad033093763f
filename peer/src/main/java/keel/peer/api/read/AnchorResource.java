package keel.peer.api.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /anchors?names=A,B}: the nodes that imported cross-references name by XML id. A worker
 * builds an index at the first miss; each hit is checked against the current state.
 */
public final class AnchorResource implements Handler {
  private static final List<String> ID_ATTRIBUTES = List.of("xml:id", "id");

  /** A dangling reference causes at most one walk of the manual in this interval. */
  private static final long MIN_REBUILD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ApiContext context;

  // Guarded by this.
  private final Map<String, Id> index = new HashMap<>();
  private long rebuildTimeNanos = System.nanoTime() - MIN_REBUILD_INTERVAL_NANOS;

  public AnchorResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String parameter = exchange.getQueryParameter("names");
    List<String> names = parameter == null ? List.of() : List.of(parameter.split(","));
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ ->
            exchange.sendJson(
                json -> {
                  json.writeArrayFieldStart("items");
                  for (String name : names) {
                    NodeView node = findAnchor(snapshot, name);
                    if (node != null) {
                      json.writeStartObject();
                      json.writeStringField("name", name);
                      json.writeStringField("node", node.id().toString());
                      json.writeEndObject();
                    }
                  }
                  json.writeEndArray();
                }));
  }

  private synchronized @Nullable NodeView findAnchor(DocumentView snapshot, String name) {
    NodeView node = readAnchor(snapshot, name);
    if (node == null && System.nanoTime() - rebuildTimeNanos >= MIN_REBUILD_INTERVAL_NANOS) {
      rebuildIndex(snapshot);
      node = readAnchor(snapshot, name);
    }
    return node;
  }

  private @Nullable NodeView readAnchor(DocumentView snapshot, String name) {
    Id id = index.get(name);
    NodeView node = id == null ? null : snapshot.getNode(id);
    return node != null && listNames(node).contains(name) ? node : null;
  }

  private void rebuildIndex(DocumentView snapshot) {
    index.clear();
    snapshot.walkSubtree(
        snapshot.getRootId(),
        (node, _) -> {
          if (!node.attributes().isEmpty()) {
            listNames(node).forEach(name -> index.putIfAbsent(name, node.id()));
          }
          return true;
        });
    rebuildTimeNanos = System.nanoTime();
  }

  private static List<String> listNames(NodeView node) {
    Map<String, String> attributes = node.attributes();
    return ID_ATTRIBUTES.stream().filter(attributes::containsKey).map(attributes::get).toList();
  }
}
