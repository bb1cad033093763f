package keel.peer.api.edit;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import keel.formats.Formats;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PendingChangesException;
import keel.formats.importer.TrackedChanges;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.storage.EditReceipt;

/** {@code POST /import/file}: converts the request body, and inserts it as one edit. */
public final class FileImportResource implements Handler {
  private final ApiContext context;
  private final ImportResource imports;

  /** The limits of a conversion assume that it has the heap to itself. */
  private final Semaphore conversionPermit = new Semaphore(1);

  public FileImportResource(ApiContext context, ImportResource imports) {
    this.context = context;
    this.imports = imports;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    imports.checkImport(exchange, exchange.getBodySize());
    exchange.runStepOn(context.requestWorker(), this::convertFile);
  }

  /** Converts the file again, since the reply must have its warnings too. */
  public void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) {
    exchange.runStepOn(
        context.requestWorker(), _ -> sendReceipt(exchange, first, readManual(exchange)));
  }

  private void convertFile(Exchange exchange) throws IOException {
    ImportedManual manual = readManual(exchange);
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    manual.pictures().forEachBlob(blob -> writes.add(context.blobs().storeBlob(blob)));
    sendReceipt(
        exchange,
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
            .thenComposeAsync(
                _ -> imports.submitEdit(exchange, List.of(manual.root())), exchange.getEventLoop()),
        manual);
  }

  private static void sendReceipt(
      Exchange exchange, CompletableFuture<EditReceipt> saved, ImportedManual manual) {
    List<String> warnings = new ArrayList<>(manual.warnings());
    warnings.addAll(manual.pictures().listWarnings());
    exchange.sendJsonWhenDone(
        saved,
        receipt ->
            json -> {
              if (receipt.created().isEmpty()) {
                throw HttpException.createBadRequest(
                    "Idempotency-Key is that of edit " + receipt.edit() + ", which is no import");
              }
              json.writeStringField("edit", receipt.edit().toString());
              json.writeStringField("node", receipt.created().getFirst().toString());
              json.writeNumberField("createdCount", receipt.created().size());
              json.writeFieldName("warnings");
              json.writeArray(warnings.toArray(String[]::new), 0, warnings.size());
            });
  }

  private ImportedManual readManual(Exchange exchange) throws IOException {
    String name = Objects.requireNonNullElse(exchange.getQueryParameter("name"), "");
    TrackedChanges decision =
        exchange.getQueryParameter("trackedChanges") == null
            ? null
            : exchange.getEnumParameter(
                "trackedChanges", TrackedChanges.ACCEPT, TrackedChanges.values());
    if (!conversionPermit.tryAcquire()) {
      throw HttpException.createBusy("another file is being imported; retry later");
    }
    List<String> missingFiles = new ArrayList<>();
    try {
      ImportedManual manual =
          Formats.importContent(
              name,
              exchange.openBody(),
              new ImportOptions(null, _ -> {}, missingFiles::add, decision));
      if (!missingFiles.isEmpty()) {
        throw new ImportException(
            String.join("\n", missingFiles)
                + "\nImport a ZIP archive that has the document and all its files, or use `keel import`.");
      } else if (!manual.deletedIndexes().isEmpty()) {
        throw new ImportException(name + " has deleted nodes; export it with --scope manual");
      }
      return manual;
    } catch (PendingChangesException e) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT, "tracked_changes", String.valueOf(e.getMessage()));
    } catch (ImportException e) {
      throw HttpException.createBadRequest(String.valueOf(e.getMessage()));
    } finally {
      conversionPermit.release();
    }
  }
}
