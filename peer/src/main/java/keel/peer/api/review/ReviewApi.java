package keel.peer.api.review;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import java.util.function.UnaryOperator;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.EditRouter;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.http.Handler;
import keel.peer.http.Router;
import keel.peer.people.Role;
import keel.storage.directory.DataDirectory;

/** The routes of this package. */
public final class ReviewApi {
  private ReviewApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router,
      EditRouter editRouter,
      ApiContext context,
      PresentationQueries queries,
      DataDirectory directory) {
    UnaryOperator<Handler> withRetry = handler -> new MemoryAreaRetry(context.replica(), handler);
    ConflictResource conflicts = new ConflictResource(context, queries);
    router.addRoute(GET, "/conflicts", withRetry.apply(conflicts::listConflicts));
    router.addRoute(GET, "/conflicts/groups", withRetry.apply(conflicts::listGroups));
    router.addRoute(GET, "/conflicts/count", new ConflictCountResource(context));
    router.addRoute(
        GET, "/conflicts/{id}/combination", withRetry.apply(new CombinationResource(context)));
    router.addRoute(GET, "/conflicts/{id}/sides", withRetry.apply(new SideResource(context)));
    router.addRoute(GET, "/nodes/{id}/conflicts", conflicts::listSubtreeConflicts);
    router.addRoute(GET, "/edits/{id}/origin", new OriginResource(context)::describeOrigin);
    router.addRoute(GET, "/edits", withRetry.apply(new EditListResource(context, queries)));
    router.addRoute(GET, "/nodes/{id}/size", withRetry.apply(new SubtreeSizeResource(context)));
    EditSubmissionResource submissions = new EditSubmissionResource(context);
    RevertResource reverts = new RevertResource(context, queries, submissions);
    editRouter.addRoute(
        "/edits/{id}/revert",
        Role.AUTHOR,
        withRetry.apply(reverts::revertEdits),
        (exchange, first) -> submissions.sendReceipt(exchange, first, /* listsSkipped= */ true));
    editRouter.addRoute(
        "/reverts",
        Role.AUTHOR,
        withRetry.apply(reverts::revertEdits),
        (exchange, first) -> submissions.sendReceipt(exchange, first, /* listsSkipped= */ true));
    router.addRoute(POST, "/reverts/preview", withRetry.apply(reverts::previewRevert));
    ReplacementResource replacements = new ReplacementResource(context, queries, submissions);
    editRouter.addRoute(
        "/replacements",
        Role.AUTHOR,
        withRetry.apply(replacements::replaceText),
        (exchange, first) -> submissions.sendReceipt(exchange, first, /* listsSkipped= */ false));
    router.addRoute(POST, "/replacements/preview", replacements::previewReplacement);
    ChangeResource changes = new ChangeResource(context, queries, directory);
    router.addRoute(GET, "/changes", withRetry.apply(changes::listChanges));
    router.addRoute(POST, "/changes/read", changes::markAsRead);
  }
}
