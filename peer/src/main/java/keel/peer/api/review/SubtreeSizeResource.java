package keel.peer.api.review;

import java.util.IntSummaryStatistics;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.core.text.Words;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.BaseJson;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/** {@code GET /nodes/{id}/size}: how much a deletion of the node would remove. */
final class SubtreeSizeResource implements Handler {
  private final ApiContext context;

  SubtreeSizeResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Id root = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          IntSummaryStatistics wordCounts = new IntSummaryStatistics();
          snapshot.walkSubtree(
              root,
              (node, _) -> {
                wordCounts.accept(Words.split(node.label() + " " + node.text()).size());
                return true;
              });
          exchange.sendJson(
              json -> {
                json.writeNumberField("nodeCount", wordCounts.getCount());
                json.writeNumberField("wordCount", wordCounts.getSum());
                json.writeStringField("baseVersion", BaseJson.formatVersion(snapshot.getVersion()));
              });
        });
  }
}
