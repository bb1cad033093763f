package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
 *
 * <p>The last edit has the request's idempotency key, and each earlier one that key and its index.
 * So a retry finds the edits that were saved, plans only the remainder, and replies with all.
 */
public final class TableEditResource implements Handler {
  /** About 2 ms of the event loop. */
  private static final int MAX_OPERATION_COUNT = 256;

  private final ApiContext context;

  /** The commands in progress by idempotency key. Owned by the event loop. */
  private final Map<String, CompletableFuture<List<EditReceipt>>> executions = new HashMap<>();

  public TableEditResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    String key = EditSubmissionResource.getIdempotencyKey(exchange);
    CompletableFuture<List<EditReceipt>> result = key == null ? null : executions.get(key);
    if (result == null) {
      result = new Execution(exchange, key).start();
      if (key != null) {
        executions.put(key, result);
        result =
            result.whenCompleteAsync(
                (_, _) -> executions.keySet().remove(key), exchange.getEventLoop());
      }
    }
    exchange.sendJsonWhenDone(result, TableEditResource::createReply);
  }

  private static JsonFields createReply(List<EditReceipt> receipts) {
    return json -> {
      json.writeStringField("edit", receipts.getLast().edit().toString());
      NodeJson.writeIds(json, "created", receipts.getLast().created());
      NodeJson.writeIds(json, "edits", receipts.stream().map(EditReceipt::edit).toList());
    };
  }

  /**
   * An edit of changes ends only after a deletion. A retry plans from the table as it is then, and
   * would repeat any other change: it would copy a merged cell, or shift a span or a column, a
   * second time.
   */
  private static int findEditEnd(List<Operation> operations, int start, boolean areChanges) {
    int end = Math.min(operations.size(), start + MAX_OPERATION_COUNT);
    while (areChanges
        && end < operations.size()
        && !(operations.get(end - 1) instanceof Operation.Delete)) {
      end++;
    }
    return end;
  }

  /** One command in progress. One step at a time plans, on a worker, and one saves edits. */
  private final class Execution {
    private final Executor eventLoop;
    private final @Nullable String key;
    private final DocumentView snapshot = context.replica().getDocument().createSnapshot();
    private final TableCommand command;
    private final List<EditReceipt> receipts = new ArrayList<>();

    /** A set, because each slice's plan marks a deleted column. */
    private final Set<Operation> changes = new LinkedHashSet<>();

    Execution(Exchange exchange, @Nullable String key) throws IOException {
      this.key = key;
      eventLoop = exchange.getEventLoop();
      Id table = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
      try (JsonReader reader = new JsonReader(exchange.openBody())) {
        command = new TableCommand(table, reader);
      }
    }

    /** Collects the receipts of earlier attempts, and then executes what they have left. */
    CompletableFuture<List<EditReceipt>> start() {
      CompletableFuture<EditReceipt> part = findReceipt(getNextPartKey());
      if (part != null) {
        return part.thenAccept(receipts::add).thenComposeAsync(_ -> start(), eventLoop);
      }
      CompletableFuture<EditReceipt> last = findReceipt(key);
      CompletableFuture<Void> done =
          last != null
              ? last.thenAccept(receipts::add)
              : CompletableFuture.supplyAsync(
                      () -> command.iterateSlices(snapshot), context.requestWorker())
                  .thenComposeAsync(
                      slices -> savePins(planPins(slices), slices), context.requestWorker());
      return done.thenApply(_ -> receipts);
    }

    private @Nullable CompletableFuture<EditReceipt> findReceipt(@Nullable String editKey) {
      return editKey == null ? null : context.replica().findReceipt(editKey);
    }

    /** No header can hold a line feed, so no client's key equals the result. */
    private @Nullable String getNextPartKey() {
      return key == null ? null : key + '\n' + receipts.size();
    }

    /** Plans slices until their pins fill an edit. An empty result means that all are planned. */
    private List<Operation> planPins(Iterator<DocumentView> slices) {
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
    private CompletableFuture<Void> savePins(List<Operation> pins, Iterator<DocumentView> slices) {
      if (pins.isEmpty()) {
        if (changes.isEmpty() && receipts.isEmpty()) {
          throw command.createMissingColumnError();
        }
        return saveOperations(List.copyOf(changes), /* isUndoable= */ true);
      }
      CompletableFuture<Void> saved = saveOperations(pins, /* isUndoable= */ false);
      List<Operation> nextPins = planPins(slices);
      return saved.thenComposeAsync(_ -> savePins(nextPins, slices), context.requestWorker());
    }

    private CompletableFuture<Void> saveOperations(List<Operation> operations, boolean isUndoable) {
      CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
      for (int start = 0, end; start < operations.size(); start = end) {
        end = findEditEnd(operations, start, isUndoable);
        boolean isLast = end == operations.size();
        EditRequest request = new EditRequest(command.getAuthor(), operations.subList(start, end));
        saved =
            saved.thenComposeAsync(
                _ ->
                    isUndoable
                        ? saveEdit(addBaseVersion(request), isLast ? key : getNextPartKey())
                            .thenAccept(receipts::add)
                        : saveEdit(request, null).thenAccept(_ -> {}),
                eventLoop);
      }
      return saved;
    }

    /** A value that was saved after the snapshot is concurrent with its deletion. */
    private EditRequest addBaseVersion(EditRequest request) {
      return new EditRequest(
          request.author(),
          TablePlan.addBaseVersion(
              request.operations(), snapshot, context.replica().getDocument()));
    }

    private CompletableFuture<EditReceipt> saveEdit(EditRequest request, @Nullable String editKey) {
      return new EditSubmissionResource(context).saveEdit(request, editKey);
    }
  }
}
