package keel.peer.api.release;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.storage.directory.DataDirectory;

/** The routes of releases. */
public final class ReleaseApi {
  private ReleaseApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router,
      ApiContext context,
      PresentationQueries queries,
      CheckedStates checkedStates,
      DataDirectory directory) {
    ReleaseResource releases = new ReleaseResource(context, checkedStates, new KeyFiles(directory));
    router.addRoute(
        POST, "/releases", new MemoryAreaRetry(context.replica(), releases::issueRelease));
    router.addRoute(POST, "/release-withdrawals", releases::withdrawRelease);
    router.addRoute(GET, "/releases", releases::listReleases);
    router.addRoute(GET, "/comparison", new ComparisonResource(context, queries));
    router.addRoute(
        GET,
        "/sections/{id}",
        new MemoryAreaRetry(context.replica(), new SectionResource(context, queries)));
  }
}
