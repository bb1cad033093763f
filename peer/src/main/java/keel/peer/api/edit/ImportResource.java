package keel.peer.api.edit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.formats.StagedImport;
import keel.formats.importer.ImportException;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.EditRouter;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.http.MemoryLimits;
import keel.peer.people.Role;
import keel.storage.EditReceipt;

/** {@code POST /import}: inserts the subtrees of a {@link StagedImport} as one edit. */
public final class ImportResource implements Handler {
  private final ApiContext context;
  private final Path dataDirectory;

  public ImportResource(ApiContext context, Path dataDirectory) {
    this.context = context;
    this.dataDirectory = dataDirectory;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String fileName = exchange.getQueryParameter("file");
    if (fileName == null || !StagedImport.FILE_NAME.matcher(fileName).matches()) {
      throw HttpException.createBadRequest(
          "file is "
              + JsonReader.quoteValue(String.valueOf(fileName))
              + ", expected import-NUMBER.jsonl");
    }
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          context.blobs().awaitImportRecovery();
          List<NodeContent> subtrees = readSubtrees(fileName);
          exchange.runStepOn(
              exchange.getEventLoop(), _ -> sendReceipt(exchange, submitEdit(exchange, subtrees)));
        });
  }

  /** {@code GET /import}: fails as an import with that position, author and file size would. */
  public void checkTarget(Exchange exchange) {
    checkImport(exchange, exchange.getIntParameter("byteCount", 0, 0, Integer.MAX_VALUE));
    exchange.sendJson(_ -> {});
  }

  void checkImport(Exchange exchange, long byteCount) {
    parseTarget(exchange).createOperations(context.replica().getDocument(), List.of());
    authorizeImport(exchange);
    checkSize(byteCount);
  }

  private String authorizeImport(Exchange exchange) {
    return context
        .authorizer()
        .authorizeEdit(
            exchange,
            Role.AUTHOR,
            EditRequest.checkAuthor(
                Objects.requireNonNullElse(exchange.getQueryParameter("author"), "")));
  }

  private static void checkSize(long byteCount) {
    if (byteCount > MemoryLimits.MAX_IMPORT_BYTES) {
      throw HttpException.createTooLarge(
          "the import has %d bytes, and the heap of the running peer allows %d; import it in parts, or stop the peer first"
              .formatted(byteCount, MemoryLimits.MAX_IMPORT_BYTES));
    }
  }

  private static ImportTarget parseTarget(Exchange exchange) {
    String parent = exchange.getQueryParameter("parent");
    return new ImportTarget(
        parent == null ? "root" : parent,
        exchange.getQueryParameter("after"),
        exchange.getQueryParameter("before"));
  }

  private List<NodeContent> readSubtrees(String fileName) throws IOException {
    try {
      Path file = dataDirectory.resolve(fileName);
      checkSize(Files.size(file));
      return StagedImport.readSubtrees(file);
    } catch (NoSuchFileException e) {
      throw HttpException.createBadRequest("the data directory has no file " + fileName);
    } catch (ImportException e) {
      throw HttpException.createBadRequest(String.valueOf(e.getMessage()));
    }
  }

  CompletableFuture<EditReceipt> submitEdit(Exchange exchange, List<NodeContent> subtrees) {
    String author = authorizeImport(exchange);
    List<Operation> operations =
        parseTarget(exchange).createOperations(context.replica().getDocument(), subtrees);
    return context.replica().submitEdit(author, operations, EditRouter.getIdempotencyKey(exchange));
  }

  public void sendReceipt(Exchange exchange, CompletableFuture<EditReceipt> saved) {
    String importName = Objects.requireNonNullElse(exchange.getQueryParameter("file"), "");
    exchange.sendJsonWhenDone(
        saved.thenCompose(
            receipt -> context.blobs().publishImport(importName).thenApply(_ -> receipt)),
        receipt ->
            json -> {
              json.writeStringField("edit", receipt.edit().toString());
              json.writeNumberField("createdCount", receipt.created().size());
            });
  }
}
