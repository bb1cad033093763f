package keel.peer.api.control;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import java.util.function.UnaryOperator;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.http.Handler;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.storage.directory.DataDirectory;

/** The routes of document control. */
public final class ControlApi {
  private ControlApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router,
      ApiContext context,
      PresentationQueries queries,
      CheckedStates checkedStates,
      DataDirectory directory) {
    UnaryOperator<Handler> withRetry = handler -> new MemoryAreaRetry(context.replica(), handler);
    router.addRoute(GET, "/comments", new CommentListResource(context, queries));
    KeyedEdits edits = new KeyedEdits(context.replica());
    CommentResource comments = new CommentResource(context, edits);
    router.addRoute(POST, "/nodes/{id}/comments", withRetry.apply(comments::addComment));
    router.addRoute(POST, "/comments/{id}/replies", withRetry.apply(comments::addReply));
    router.addRoute(POST, "/comments/{id}/resolution", withRetry.apply(comments::resolveThread));
    router.addRoute(POST, "/comments/{id}/application", withRetry.apply(comments::applyProposal));
    ApprovalListResource listings = new ApprovalListResource(context, queries);
    router.addRoute(POST, "/approval-statuses", withRetry.apply(listings::listStatuses));
    router.addRoute(GET, "/approval-requests", listings::listRequests);
    router.addRoute(
        GET, "/nodes/{id}/approval", withRetry.apply(new ApprovalResource(context, queries)));
    DecisionResource decisions = new DecisionResource(context, edits, new KeyFiles(directory));
    router.addRoute(POST, "/nodes/{id}/approval-requests", decisions::requestApproval);
    router.addRoute(POST, "/nodes/{id}/decisions", withRetry.apply(decisions::recordDecision));
    CheckResource checks = new CheckResource(context, queries, checkedStates);
    router.addRoute(GET, "/check", withRetry.apply(checks::sendCheck));
    router.addRoute(GET, "/audit", withRetry.apply(checks::sendAudit));
    router.addRoute(GET, "/nodes/{id}/referrers", checks::listReferrers);
  }
}
