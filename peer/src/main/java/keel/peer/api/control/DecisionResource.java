package keel.peer.api.control;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.formats.presentation.ManualTree;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.control.Approvals;
import keel.peer.control.Decision;
import keel.peer.control.DecisionPlanner;
import keel.peer.control.Fields;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Role;
import keel.storage.past.History;

/** The requests for approval, and the approvers' answers. */
record DecisionResource(ApiContext context, KeyedEdits edits, KeyFiles keyFiles) {
  void requestApproval(Exchange exchange) throws IOException {
    String text =
        Fields.checkText("text", new RequestBody(exchange, "text").getValueOrEmpty("text"), true);

    context.authorizer().requireRole(exchange, Role.AUTHOR);
    String author = context.authorizer().authorizeEdit(exchange, Role.AUTHOR, "");
    Id section = findSection(exchange, context.replica().getDocument());
    edits.submitEdit(
        exchange,
        author,
        List.of(Approvals.planRequest(section, author, text)),
        KeyedEdits::encodeReceipt);
  }

  void recordDecision(Exchange exchange) throws IOException {
    RequestBody request =
        new RequestBody(exchange, "verdict", "hash", "reason", "subsections?", "passphrase");
    Decision.Verdict verdict =
        RequestBody.parseConstant(
            "verdict", request.getValue("verdict"), Decision.Verdict.values());
    String reason =
        Fields.checkText(
            "reason", request.getValueOrEmpty("reason"), verdict == Decision.Verdict.APPROVED);
    String hash = verdict == Decision.Verdict.WITHDRAWN ? "" : request.getValue("hash");

    Authorizer.Principal approver = context.authorizer().requireRole(exchange, Role.APPROVER);
    People people = context.authorizer().getPeople();
    History history = context.pastStates().captureHistory();
    history.present().requireMemoryArea();
    CompletableFuture<List<String>> blobs = context.blobs().listHashes();
    DecisionPlanner planner =
        new DecisionPlanner(
            new Approvals(history.present(), people, history.isComplete()),
            history.edits(),
            findSection(exchange, context.replica().getDocument()),
            request.isTrue("subsections"));
    exchange.runStepOn(
        context.streamWorker(),
        _ -> {
          List<List<Operation>> planned =
              planner.planEdits(
                  approver.unlockSigner(people, keyFiles, request.getValue("passphrase")),
                  verdict,
                  hash,
                  reason,
                  Set.copyOf(blobs.join()));
          if (planned.isEmpty()) {
            throw HttpException.createUnchanged(
                verdict == Decision.Verdict.APPROVED
                    ? "this content is already approved"
                    : "the section has no approval");
          }
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ ->
                  edits.submitEdits(
                      exchange,
                      () -> context.authorizer().authorizeEdit(exchange, Role.APPROVER, ""),
                      planned));
        });
  }

  /** Returns the visible section that is or holds the node of the request's path. */
  static Id findSection(Exchange exchange, DocumentView document) {
    NodeView node =
        document.getNode(RequestIds.parseNodeId(exchange.getPathParameter(), document.getRootId()));
    if (!node.state().isVisible()) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "node " + node.id() + " is deleted, expected a visible node");
    }
    return new ManualTree(document).findSection(node).id();
  }
}
