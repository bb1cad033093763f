package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.table.command.TablePlan;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.RequestIds;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /tables/{id}/edits}: a row, column or span command. A worker plans it from a
 * snapshot, one slice of rows at a time. Its pins, which change no grid, are saved as edits of
 * bounded size while the worker plans the next slices. The command itself is then one atomic edit.
 */
public final class TableEditResource implements Handler {
  /** About 2 ms of the event loop. */
  private static final int MAX_OPERATION_COUNT = 256;

  private final ApiContext context;

  private final EditSubmissionResource edits;

  public TableEditResource(ApiContext context) {
    this.context = context;
    edits = new EditSubmissionResource(context);
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    sendReceipt(exchange, new Execution(exchange, EditRouter.getIdempotencyKey(exchange)).start());
  }

  public static void sendReceipt(Exchange exchange, CompletableFuture<EditReceipt> result) {
    exchange.sendJsonWhenDone(result, TableEditResource::createReply);
  }

  private static JsonFields createReply(EditReceipt receipt) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      NodeJson.writeIds(json, "created", receipt.created());
      NodeJson.writeIds(json, "edits", List.of(receipt.edit()));
    };
  }

  /** One command in progress. One step at a time plans, on a worker, and one saves edits. */
  private final class Execution {
    private final Executor eventLoop;
    private final @Nullable String key;
    private final DocumentView snapshot = context.replica().getDocument().createSnapshot();
    private final TableCommand command;
    private final String author;

    /** A set, because each slice's plan marks a deleted column. */
    private final Set<Operation> changes = new LinkedHashSet<>();

    /** They come last, because an undo recognizes a column deletion by its first change. */
    private final List<Operation> referenceChanges = new ArrayList<>();

    private final Set<TableCommand.Target> plannedTargets = new HashSet<>();

    Execution(Exchange exchange, @Nullable String key) throws IOException {
      this.key = key;
      eventLoop = exchange.getEventLoop();
      Id table = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
      try (JsonReader reader = new JsonReader(exchange.openBody())) {
        command = new TableCommand(table, reader);
      }
      author = context.authorizer().authorizeEdit(exchange, Role.AUTHOR, command.getAuthor());
    }

    CompletableFuture<EditReceipt> start() {
      return CompletableFuture.supplyAsync(
              () -> {
                referenceChanges.addAll(command.checkSharedRows(snapshot));
                return command.iterateSlices(snapshot);
              },
              context.requestWorker())
          .thenComposeAsync(slices -> savePins(planPins(slices), slices), context.requestWorker());
    }

    /** Plans slices until their pins fill an edit. An empty result means that all are planned. */
    private List<Operation> planPins(Iterator<TableCommand.Slice> slices) {
      List<Operation> pins = new ArrayList<>();
      while (pins.size() < MAX_OPERATION_COUNT && slices.hasNext()) {
        TableCommand.Slice slice = slices.next();
        TablePlan plan = command.planSlice(snapshot, slice);
        if (plan != null) {
          plannedTargets.add(slice.target());
          pins.addAll(plan.pins());
          changes.addAll(
              command.getBase() == null
                  ? plan.changes()
                  : plan.listChangesAtVersion(snapshot, command.getBase()));
        }
      }
      return pins;
    }

    /** Runs on a worker. All pins precede all changes, so that the changes stay undoable. */
    private CompletableFuture<EditReceipt> savePins(
        List<Operation> pins, Iterator<TableCommand.Slice> slices) {
      if (pins.isEmpty()) {
        command.checkAllPlanned(plannedTargets);
        changes.addAll(referenceChanges);
        return CompletableFuture.completedFuture(List.copyOf(changes))
            .thenComposeAsync(this::saveChanges, eventLoop);
      }
      CompletableFuture<?> saved = CompletableFuture.completedFuture(null);
      for (List<Operation> part :
          pins.stream().gather(Gatherers.windowFixed(MAX_OPERATION_COUNT)).toList()) {
        saved = saved.thenComposeAsync(_ -> saveEdit(part, null), eventLoop);
      }
      List<Operation> nextPins = planPins(slices);
      return saved.thenComposeAsync(_ -> savePins(nextPins, slices), context.requestWorker());
    }

    /**
     * A value that was saved after the base version, or else the snapshot, is concurrent with its
     * deletion.
     */
    private CompletableFuture<EditReceipt> saveChanges(List<Operation> operations) {
      Operation base = command.getBase();
      return saveEdit(
          base == null
              ? TablePlan.addBaseVersion(operations, snapshot, context.replica().getDocument())
              : Stream.concat(operations.stream(), Stream.of(base)).toList(),
          key);
    }

    private CompletableFuture<EditReceipt> saveEdit(
        List<Operation> operations, @Nullable String editKey) {
      return edits.saveEdit(new EditRequest(author, operations), editKey);
    }
  }
}
