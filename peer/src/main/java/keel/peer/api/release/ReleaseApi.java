package keel.peer.api.release;

import static io.netty.handler.codec.http.HttpMethod.GET;

import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.WordBarrier;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.peer.people.Role;
import keel.storage.directory.DataDirectory;

/** The routes of releases. */
public final class ReleaseApi {
  private ReleaseApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router,
      EditRouter editRouter,
      ApiContext context,
      PresentationQueries queries,
      CheckedStates checkedStates,
      DataDirectory directory) {
    ReleaseResource releases = new ReleaseResource(context, checkedStates, new KeyFiles(directory));
    editRouter.addRoute(
        "/releases",
        Role.PUBLISHER,
        new MemoryAreaRetry(context.replica(), new WordBarrier(context, releases::issueRelease)),
        releases::repeatReply);
    editRouter.addRoute(
        "/release-withdrawals", Role.PUBLISHER, releases::withdrawRelease, KeyedEdits::repeatReply);
    router.addRoute(GET, "/releases", releases::listReleases);
    router.addRoute(GET, "/comparison", new ComparisonResource(context, queries));
    router.addRoute(
        GET,
        "/sections/{id}",
        new MemoryAreaRetry(context.replica(), new SectionResource(context, queries)));
  }
}
