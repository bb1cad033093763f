package keel.peer.api.editor;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import keel.core.Id;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.edit.BurstEdits;
import keel.peer.http.Exchange;
import keel.peer.sync.TypingBursts;
import org.jspecify.annotations.Nullable;

/** {@code PUT /bursts/{id}} and {@code DELETE /bursts/{id}}: the {@link TypingBursts}. */
final class BurstResource {
  private record Renewal(
      List<Id> nodes, int idleMillis, @Nullable String previousId, boolean mergesEarlierEdits) {}

  private final ApiContext context;
  private final TypingBursts bursts;

  BurstResource(ApiContext context) {
    this.context = context;
    bursts = context.network().getTypingBursts();
  }

  void renewBurst(Exchange exchange) throws IOException {
    Renewal renewal = parseRenewal(exchange);
    String id = BurstEdits.checkBurstId(exchange.getPathParameter());
    if (renewal.previousId != null && renewal.mergesEarlierEdits) {
      bursts.mergeEarlierEdits(renewal.previousId);
    }
    Set<Id> ids = BurstEdits.listTextIds(context.replica().getDocument(), renewal.nodes);
    TypingBursts.Status status =
        renewal.previousId == null
            ? bursts.requestNodes(id, ids, renewal.idleMillis)
            : bursts.replaceBurst(renewal.previousId, id, ids);
    exchange.sendJson(
        json -> {
          json.writeBooleanField("isGranted", status.isGranted());
          json.writeBooleanField("isContended", status.isContended());
          if (status.waitingMillis() >= 0) {
            json.writeNumberField("waitingMillis", status.waitingMillis());
          }
        });
  }

  void endBurst(Exchange exchange) {
    bursts.endBurst(exchange.getPathParameter());
    exchange.sendJson(_ -> {});
  }

  private static Renewal parseRenewal(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      List<Id> nodes = new ArrayList<>();
      int idleMillis = -1;
      String previousId = null;
      boolean mergesEarlierEdits = false;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "idleMillis" -> idleMillis = Math.max(0, reader.readClampedInt());
          case "replaces" -> previousId = BurstEdits.checkBurstId(reader.readString());
          case "mergesEarlierEdits" -> mergesEarlierEdits = reader.readBoolean();
          case "nodes" -> {
            for (Id id : RequestFields.readIds(reader, BurstEdits.MAX_NODE_COUNT)) {
              if (id == null) {
                throw reader.createError("holds a string that is not a node id");
              }
              nodes.add(id);
            }
          }
          default ->
              throw reader.createUnknownFieldError(
                  "nodes, idleMillis, replaces, mergesEarlierEdits");
        }
      }
      reader.expectEnd();
      return new Renewal(nodes, idleMillis, previousId, mergesEarlierEdits);
    }
  }
}
