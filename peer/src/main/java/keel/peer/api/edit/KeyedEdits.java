package keel.peer.api.edit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.Operation;
import keel.peer.api.context.EditRouter;
import keel.peer.http.Exchange;
import keel.peer.http.JsonFields;
import keel.storage.EditReceipt;
import keel.storage.Replica;

/** Saves edits under the idempotency key of their request. Call it on the event loop. */
public record KeyedEdits(Replica replica) {
  public static JsonFields encodeReceipt(EditReceipt receipt) {
    return json -> json.writeStringField("edit", receipt.edit().toString());
  }

  public static void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) {
    exchange.sendJsonWhenDone(first, KeyedEdits::encodeReceipt);
  }

  public void submitEdit(
      Exchange exchange,
      String author,
      List<Operation> operations,
      Function<EditReceipt, JsonFields> encoder) {
    exchange.sendJsonWhenDone(
        replica.submitEdit(author, operations, EditRouter.getIdempotencyKey(exchange)), encoder);
  }

  /**
   * Saves {@code edits} one after another, so other saves run between them. The last has the key.
   *
   * @param authorizer returns the author of each edit, or throws if they have lost their role
   */
  public void submitEdits(
      Exchange exchange, Supplier<String> authorizer, List<List<Operation>> edits) {
    String key = EditRouter.getIdempotencyKey(exchange);
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (List<Operation> operations : edits.subList(0, edits.size() - 1)) {
      previous =
          previous.thenComposeAsync(
              _ -> replica.submitEdit(authorizer.get(), operations, null), exchange.getEventLoop());
    }
    exchange.sendJsonWhenDone(
        previous.thenComposeAsync(
            _ -> replica.submitEdit(authorizer.get(), edits.getLast(), key),
            exchange.getEventLoop()),
        KeyedEdits::encodeReceipt);
  }
}
