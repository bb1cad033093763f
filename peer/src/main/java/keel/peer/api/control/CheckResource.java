package keel.peer.api.control;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.formats.ExportFormat;
import keel.formats.approval.SectionReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.context.RequestIds;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.ReplyStream;
import keel.peer.people.People;

/** The requests that read the whole manual. */
record CheckResource(ApiContext context, PresentationQueries queries, CheckedStates checkedStates) {
  /** Further referrers are only counted. */
  private static final int MAX_REFERRER_COUNT = 100;

  void sendCheck(Exchange exchange) {
    People people = context.authorizer().getPeople();
    CompletableFuture<List<String>> blobs = context.blobs().listHashes();
    String version = checkedStates.retainState(context.pastStates().captureHistory());
    context
        .pastStates()
        .runQuery(
            exchange,
            history -> {
              ReleaseCheck check = new ReleaseCheck(history, people, Set.copyOf(blobs.join()));
              exchange.sendJson(
                  json -> {
                    json.writeStringField("version", version);
                    check.writeFields(json, queries.createPresenter(history.present()));
                  });
            });
  }

  void sendAudit(Exchange exchange) {
    People people = context.authorizer().getPeople();
    context
        .pastStates()
        .runQuery(
            exchange,
            history ->
                ReplyStream.sendStream(
                    exchange,
                    ExportFormat.JSONL.getMediaType(),
                    output -> new AuditExport(history, people, output).writeLines()));
  }

  void listReferrers(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Id root = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    queries.answerOnWorker(
        exchange,
        snapshot,
        (json, presenter) -> {
          List<Id> referrers =
              new SectionReader(snapshot).listReferrers(root, snapshot.createSubtreeFilter(root));
          List<NodeView> sections =
              referrers.stream()
                  .map(id -> presenter.tree.findSection(presenter.tree.getNode(id)))
                  .distinct()
                  .toList();
          Locator locator = new Locator(presenter);
          json.writeNumberField("totalCount", sections.size());
          json.writeArrayFieldStart("items");
          for (NodeView section : sections.stream().limit(MAX_REFERRER_COUNT).toList()) {
            json.writeStartObject();
            locator.writeSummary(json, section);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }
}
