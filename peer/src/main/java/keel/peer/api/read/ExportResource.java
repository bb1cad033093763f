package keel.peer.api.read;

import java.io.IOException;
import java.util.Objects;
import keel.core.DocumentView;
import keel.formats.ExportFormat;
import keel.formats.ExportRequest;
import keel.formats.Formats;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.peer.api.admin.StatusJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.edit.SideChoices;
import keel.peer.blob.ExportBlobs;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.ReplyStream;
import keel.peer.past.PastStates;
import keel.peer.past.StateSelector;
import keel.storage.StoredEdits;

/**
 * {@code GET /export} and {@code GET /export/digest}: a worker writes a snapshot to the client or
 * to a hash function, while editing continues.
 */
public final class ExportResource {
  private interface Sender {
    void sendReply(DocumentView snapshot, ExportRequest request, BlobSource blobs)
        throws IOException;
  }

  private final ApiContext context;

  public ExportResource(ApiContext context) {
    this.context = context;
  }

  public void sendExport(Exchange exchange) {
    runExport(
        exchange,
        (snapshot, request, blobs) ->
            ReplyStream.sendStream(
                exchange,
                request.format().getMediaType(),
                output -> Formats.exportDocument(snapshot, request, blobs, output)));
  }

  public void sendDigest(Exchange exchange) {
    if (exchange.getEnumParameter("format", ExportFormat.JSONL, ExportFormat.values())
        == ExportFormat.PDF) {
      throw HttpException.createBadRequest(
          "the format pdf has no digest, because each file has its own creation time");
    }
    runExport(
        exchange,
        (snapshot, request, blobs) ->
            exchange.sendJson(
                json ->
                    json.writeStringField("sha256", Formats.hashExport(snapshot, request, blobs))));
  }

  private void runExport(Exchange exchange, Sender sender) {
    ExportQuery query =
        new ExportQuery(
            exchange.getEnumParameter("format", ExportFormat.JSONL, ExportFormat.values()),
            exchange.getEnumParameter("scope", ExportScope.MANUAL, ExportScope.values()),
            Objects.requireNonNullElse(exchange.getQueryParameter("node"), "root"),
            StateSelector.parseState(exchange),
            StateSelector.parseBaseline(exchange),
            exchange.getQueryParameter("hull"));
    boolean hasWholeSides = "true".equals(exchange.getQueryParameter("wholeSides"));
    if (hasWholeSides
        && !(query.format() == ExportFormat.JSONL
            && query.state() instanceof StateSelector.Present)) {
      throw HttpException.createBadRequest(
          "wholeSides=true needs the format jsonl and the present state");
    }
    StoredEdits edits = context.replica().getStoredEdits();
    if (query.state() instanceof StateSelector.Present) {
      context.events().addSequenceHeader(exchange);
    }
    boolean allowsMissing = "true".equals(exchange.getQueryParameter("allowMissing"));
    BlobSource blobs =
        ExportBlobs.fromService(context.blobs(), exchange.getEventLoop(), allowsMissing);
    PastStates states = context.pastStates();
    states.runQuery(
        exchange,
        history -> {
          ExportQuery.Export export = query.openExport(states, history);
          exchange.setReplyHeader("keel-version", StatusJson.formatVersion(export.snapshot()));
          sender.sendReply(
              export.snapshot(),
              hasWholeSides
                  ? export
                      .request()
                      .withSideReader(
                          conflict ->
                              SideChoices.completeConflict(export.snapshot(), edits, conflict))
                  : export.request(),
              blobs);
        });
  }
}
