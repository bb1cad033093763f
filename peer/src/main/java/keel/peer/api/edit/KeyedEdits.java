package keel.peer.api.edit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keel.core.Operation;
import keel.peer.http.Exchange;
import keel.peer.http.JsonFields;
import keel.storage.EditReceipt;
import keel.storage.Replica;

/** Saves edits under the idempotency key of their request. Call it on the event loop. */
public record KeyedEdits(Replica replica) {
  public static JsonFields encodeReceipt(EditReceipt receipt) {
    return json -> json.writeStringField("edit", receipt.edit().toString());
  }

  /** Returns whether the request is a retry, which has got the first reply. */
  public boolean repeatReply(Exchange exchange, Function<EditReceipt, JsonFields> encoder) {
    String key = EditSubmissionResource.getIdempotencyKey(exchange);
    CompletableFuture<EditReceipt> first = key == null ? null : replica.findReceipt(key);
    if (first != null) {
      exchange.sendJsonWhenDone(first, encoder);
    }
    return first != null;
  }

  public void submitEdit(
      Exchange exchange,
      String author,
      List<Operation> operations,
      Function<EditReceipt, JsonFields> encoder) {
    exchange.sendJsonWhenDone(
        replica.submitEdit(author, operations, EditSubmissionResource.getIdempotencyKey(exchange)),
        encoder);
  }

  /**
   * Saves {@code edits} one after another, so other saves run between them. The last has the key.
   */
  public void submitEdits(Exchange exchange, String author, List<List<Operation>> edits) {
    String key = EditSubmissionResource.getIdempotencyKey(exchange);
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (List<Operation> operations : edits.subList(0, edits.size() - 1)) {
      previous =
          previous.thenComposeAsync(
              _ -> replica.submitEdit(author, operations, null), exchange.getEventLoop());
    }
    exchange.sendJsonWhenDone(
        previous.thenComposeAsync(
            _ -> replica.submitEdit(author, edits.getLast(), key), exchange.getEventLoop()),
        KeyedEdits::encodeReceipt);
  }
}
