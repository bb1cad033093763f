package keel.peer.api.edit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.table.TablePlan;
import keel.formats.JsonReader;
import keel.formats.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import keel.storage.EditReceipt;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /tables/{id}/edits}: a row, column or span command. A worker plans it from a
 * snapshot, one slice of rows at a time. The plan is applied as edits of bounded size, each after
 * the previous one is durable, so other saves run between them. The worker plans the next slices
 * meanwhile.
 */
public final class TableEditResource implements Handler {
  /** About 2 ms of the event loop. */
  private static final int MAX_OPERATION_COUNT = 256;

  private final ApiContext context;

  public TableEditResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String key = EditSubmissionResource.getIdempotencyKey(exchange);
    CompletableFuture<EditReceipt> first = key == null ? null : context.replica().findReceipt(key);
    if (first != null) {
      exchange.sendJsonWhenDone(first, receipt -> createReply(List.of(receipt)));
      return;
    }
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    Id table = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          try (JsonReader reader = new JsonReader(exchange.openBody())) {
            new Execution(exchange, new TableCommand(table, reader), snapshot, key).start();
          }
        });
  }

  private static JsonFields createReply(List<EditReceipt> receipts) {
    return json -> {
      json.writeStringField("edit", receipts.getLast().edit().toString());
      NodeJson.writeIds(json, "created", receipts.getLast().created());
      NodeJson.writeIds(json, "edits", receipts.stream().map(EditReceipt::edit).toList());
    };
  }

  /** One command in progress. One step at a time plans, on a worker, and one submits edits. */
  private final class Execution {
    private final Exchange exchange;
    private final TableCommand command;
    private final Iterator<DocumentView> slices;
    private final @Nullable String idempotencyKey;

    /** A set, because each slice's plan marks a deleted column. */
    private final Set<Operation> changes = new LinkedHashSet<>();

    Execution(
        Exchange exchange,
        TableCommand command,
        DocumentView snapshot,
        @Nullable String idempotencyKey) {
      this.exchange = exchange;
      this.command = command;
      this.idempotencyKey = idempotencyKey;
      slices = command.iterateSlices(snapshot);
    }

    /** Runs on a worker. */
    void start() {
      submitPins(planPins());
    }

    /** Plans slices until their pins fill an edit. An empty result means that all are planned. */
    private List<Operation> planPins() {
      List<Operation> pins = new ArrayList<>();
      while (pins.size() < MAX_OPERATION_COUNT && slices.hasNext()) {
        TablePlan plan = command.planSlice(slices.next());
        if (plan != null) {
          pins.addAll(plan.pins());
          changes.addAll(plan.changes());
        }
      }
      return pins;
    }

    /** Runs on a worker. All pins precede all changes, so that the changes stay undoable. */
    @SuppressWarnings("FutureReturnValueIgnored") // submitEdit turns a failure into the reply.
    private void submitPins(List<Operation> pins) {
      if (pins.isEmpty()) {
        submitChanges();
        return;
      }
      CompletableFuture<List<EditReceipt>> saved = new CompletableFuture<>();
      submitEdits(pins, null, new ArrayList<>(), saved::complete);
      List<Operation> nextPins = planPins();
      saved.thenRun(() -> exchange.runStepOn(context.requestWorker(), _ -> submitPins(nextPins)));
    }

    private void submitChanges() {
      if (changes.isEmpty()) {
        throw command.createMissingColumnError();
      }
      submitEdits(
          List.copyOf(changes),
          idempotencyKey,
          new ArrayList<>(),
          receipts -> exchange.sendJson(createReply(receipts)));
    }

    /** Only the last edit has {@code key}: a retry before it plans the remainder again. */
    private void submitEdits(
        List<Operation> operations,
        @Nullable String key,
        List<EditReceipt> receipts,
        Consumer<List<EditReceipt>> onDone) {
      int count = Math.min(operations.size(), MAX_OPERATION_COUNT);
      List<Operation> remainder = operations.subList(count, operations.size());
      // A retry must find only a completed command, but any key lets an undo survive a restart.
      submitEdit(
          operations.subList(0, count),
          remainder.isEmpty() || key == null ? key : UUID.randomUUID().toString(),
          receipt -> {
            receipts.add(receipt);
            if (remainder.isEmpty()) {
              onDone.accept(receipts);
            } else {
              submitEdits(remainder, key, receipts, onDone);
            }
          });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback turns a failure into the reply.
    private void submitEdit(
        List<Operation> operations, @Nullable String key, Consumer<EditReceipt> onDurable) {
      exchange.runStepOn(
          exchange.getEventLoop(),
          _ ->
              new EditSubmissionResource(context)
                  .saveEdit(new EditRequest(command.getAuthor(), operations), key)
                  .whenComplete(
                      (receipt, error) -> {
                        if (error != null) {
                          exchange.sendError(error);
                        } else {
                          exchange.runStep(_ -> onDurable.accept(receipt));
                        }
                      }));
    }
  }
}
