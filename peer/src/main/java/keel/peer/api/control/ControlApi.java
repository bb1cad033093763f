package keel.peer.api.control;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import java.util.function.UnaryOperator;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.WordBarrier;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.http.Handler;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.peer.people.Role;
import keel.storage.directory.DataDirectory;

/** The routes of document control. */
public final class ControlApi {
  private ControlApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router,
      EditRouter editRouter,
      ApiContext context,
      PresentationQueries queries,
      CheckedStates checkedStates,
      DataDirectory directory) {
    UnaryOperator<Handler> withRetry = handler -> new MemoryAreaRetry(context.replica(), handler);
    router.addRoute(GET, "/comments", new CommentListResource(context, queries));
    KeyedEdits edits = new KeyedEdits(context.replica());
    CommentResource comments = new CommentResource(context, queries, edits);
    editRouter.addRoute(
        "/nodes/{id}/comments",
        Role.READER,
        withRetry.apply(comments::addComment),
        comments::repeatReply);
    editRouter.addRoute(
        "/comments/{id}/replies",
        Role.READER,
        withRetry.apply(comments::addReply),
        KeyedEdits::repeatReply);
    editRouter.addRoute(
        "/comments/{id}/resolution",
        Role.READER,
        withRetry.apply(comments::resolveThread),
        KeyedEdits::repeatReply);
    editRouter.addRoute(
        "/comments/{id}/application",
        Role.AUTHOR,
        withRetry.apply(comments::applyProposal),
        KeyedEdits::repeatReply);
    ApprovalListResource listings = new ApprovalListResource(context, queries);
    router.addRoute(POST, "/approval-statuses", withRetry.apply(listings::listStatuses));
    router.addRoute(GET, "/approval-requests", listings::listRequests);
    router.addRoute(
        GET, "/nodes/{id}/approval", withRetry.apply(new ApprovalResource(context, queries)));
    DecisionResource decisions = new DecisionResource(context, edits, new KeyFiles(directory));
    editRouter.addRoute(
        "/nodes/{id}/approval-requests",
        Role.AUTHOR,
        decisions::requestApproval,
        KeyedEdits::repeatReply);
    editRouter.addRoute(
        "/nodes/{id}/decisions",
        Role.APPROVER,
        withRetry.apply(decisions::recordDecision),
        KeyedEdits::repeatReply);
    CheckResource checks = new CheckResource(context, queries, checkedStates);
    router.addRoute(GET, "/check", withRetry.apply(new WordBarrier(context, checks::sendCheck)));
    router.addRoute(GET, "/audit", withRetry.apply(checks::sendAudit));
    router.addRoute(GET, "/nodes/{id}/referrers", checks::listReferrers);
  }
}
