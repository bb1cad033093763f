package keel.peer.api.edit;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.EditStep;
import keel.core.Id;
import keel.core.MergeLimitException;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.MovedScopes;
import keel.formats.presentation.SourceTables;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.EditRouter;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import keel.storage.ReplicaListener;
import keel.storage.StoredEdits;
import org.jspecify.annotations.Nullable;

/** {@code POST /edits}: applies an edit, and replies once it is durable. */
public final class EditSubmissionResource implements Handler {

  /** A larger body is parsed on a worker, so that it does not delay other clients' saves. */
  private static final int MAX_INLINE_BODY_BYTES = 64 << 10;

  private final ApiContext context;
  private long appliedEditCount;

  /** Adds a listener that lives as long as the replica, so no request may create an instance. */
  public EditSubmissionResource(ApiContext context) {
    this.context = context;
    context
        .replica()
        .addListener(
            new ReplicaListener() {
              @Override
              public void onLocalEditApplied(Edit edit) {
                appliedEditCount++;
              }
            });
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    String key = EditRouter.getIdempotencyKey(exchange);
    Id rootId = context.replica().getDocument().getRootId();
    if (exchange.getBodySize() <= MAX_INLINE_BODY_BYTES) {
      submitRequest(exchange, EditRequest.parse(exchange.openBody(), rootId), key);
      return;
    }
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          EditRequest request = EditRequest.parse(exchange.openBody(), rootId);
          exchange.runStepOn(exchange.getEventLoop(), _ -> submitRequest(exchange, request, key));
        });
  }

  /** Answers the retry of a {@code POST /edits}, whose body tells which fields its reply has. */
  public void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) {
    Id rootId = context.replica().getDocument().getRootId();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          boolean listsSkipped = hasUndo(EditRequest.parse(exchange.openBody(), rootId));
          exchange.runStepOn(
              exchange.getEventLoop(), _ -> sendReceipt(exchange, first, listsSkipped));
        });
  }

  /** Runs {@code planner} on a worker, and saves its operations. */
  public void submitPlannedEdit(
      Exchange exchange, String author, boolean listsSkipped, Supplier<List<Operation>> planner) {
    String key = EditRouter.getIdempotencyKey(exchange);

    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          EditRequest request = new EditRequest(author, planner.get());
          exchange.runStepOn(
              exchange.getEventLoop(), _ -> submitEdit(exchange, request, key, listsSkipped));
        });
  }

  /**
   * The choice of a side may read the history, and a reused row the manual. Both do so on a worker.
   */
  private void submitRequest(Exchange exchange, EditRequest request, @Nullable String key) {
    if (request.operations().stream().noneMatch(Operation.Resolve.class::isInstance)
        && !SourceTables.insertsReference(request.operations())) {
      submitEdit(exchange, request, key, hasUndo(request));
      return;
    }
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    StoredEdits edits = context.replica().getStoredEdits();
    submitPlannedEdit(
        exchange,
        request.author(),
        hasUndo(request),
        () ->
            SourceTables.bindReferences(snapshot, request.operations()).stream()
                .map(operation -> SideChoices.completeChoice(snapshot, edits, operation))
                .toList());
  }

  private static boolean hasUndo(EditRequest request) {
    return request.operations().stream().anyMatch(Operation.Undo.class::isInstance);
  }

  private void submitEdit(
      Exchange exchange, EditRequest request, @Nullable String key, boolean listsSkipped) {
    exchange.runRepeatableStep(_ -> applyEdit(exchange, request, key, listsSkipped));
  }

  private void applyEdit(
      Exchange exchange, EditRequest request, @Nullable String key, boolean listsSkipped) {
    String author = context.authorizer().authorizeEdit(exchange, Role.AUTHOR, request.author());
    long previousCount = appliedEditCount;
    CompletableFuture<EditReceipt> saved =
        BurstEdits.saveEdit(
            context,
            exchange,
            request.operations(),
            operations -> saveEdit(new EditRequest(author, operations), key));
    MergeLimitException exceeded = findMergeLimit(saved);
    if (exceeded != null) {
      throw exceeded;
    }
    sendReceipt(exchange, saved, listsSkipped);
    // A large edit is still being built on a worker, and the next request must not overtake it.
    if (appliedEditCount > previousCount && !saved.isDone()) {
      exchange.allowOverlap();
    }
  }

  public void sendReceipt(
      Exchange exchange, CompletableFuture<EditReceipt> saved, boolean listsSkipped) {
    exchange.sendJsonWhenDone(
        listsSkipped
            ? saved.thenCompose(this::addSkippedNodes)
            : saved.thenApply(EditSubmissionResource::encodeReceipt),
        Function.identity());
  }

  private static JsonFields encodeReceipt(EditReceipt receipt) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      NodeJson.writeIds(json, "created", receipt.created());
    };
  }

  /**
   * An edit that has returned from another peer has no inverses, so it is read from the history.
   */
  private CompletableFuture<JsonFields> addSkippedNodes(EditReceipt receipt) {
    Document document = context.replica().getDocument();
    if (document.getUndoHistory().hasInverses(receipt.edit())) {
      return CompletableFuture.completedFuture(
          encodeSkipped(receipt, document.listSkippedNodes(receipt.edit())));
    }
    return context
        .replica()
        .findEdit(receipt.edit())
        .thenApply(
            edit ->
                encodeSkipped(
                    receipt,
                    edit == null
                        ? null
                        : Document.listSteps(edit).stream()
                            .filter(step -> step.action() == EditStep.Action.SKIP)
                            .map(EditStep::node)
                            .toList()));
  }

  /** {@code skipped} is null if this peer cannot know. */
  private static JsonFields encodeSkipped(EditReceipt receipt, @Nullable List<Id> skipped) {
    return json -> {
      encodeReceipt(receipt).writeFields(json);
      NodeJson.writeIds(json, "skipped", skipped == null ? List.of() : skipped);
      if (skipped == null) {
        json.writeBooleanField("skippedUnknown", true);
      }
    };
  }

  CompletableFuture<EditReceipt> saveEdit(EditRequest request, @Nullable String key) {
    long startNanos = System.nanoTime();
    CompletableFuture<EditReceipt> saved =
        context
            .replica()
            .submitEdit(
                request.author(),
                MovedScopes.bindMovedNodes(context.replica().getDocument(), request.operations()),
                key);
    if (findMergeLimit(saved) != null) {
      return saved; // The request starts again.
    }
    return saved.whenComplete(
        (_, error) ->
            context.editMetrics().recordSave(System.nanoTime() - startNanos, error == null));
  }

  private static @Nullable MergeLimitException findMergeLimit(CompletableFuture<?> saved) {
    return saved.state() == Future.State.FAILED
            && saved.exceptionNow() instanceof MergeLimitException e
        ? e
        : null;
  }
}
