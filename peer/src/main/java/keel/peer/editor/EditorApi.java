package keel.peer.editor;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import keel.peer.api.context.ApiContext;
import keel.peer.http.Router;

/** The routes of the browser editor. */
public final class EditorApi {
  private EditorApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(Router router, ApiContext context) {
    StaticFiles files = new StaticFiles(context.requestWorker());
    router.addPublicRoute(GET, "/", files);
    router.addPublicRoute(GET, "/assets/{id}", files);
    router.addRoute(POST, "/outline", new OutlineResource(context));
    router.addRoute(POST, "/locations", new LocationsResource(context));
    router.addRoute(GET, "/search", new SearchResource(context));
    PresenceResource presence = new PresenceResource(context);
    router.addRoute(GET, "/presence", presence::listPresences);
    router.addRoute(PUT, "/presence", presence::publishPresence);
    ReviewResource review = new ReviewResource(context);
    router.addRoute(GET, "/nodes/{id}/conflicts", review::listSubtreeConflicts);
    router.addRoute(GET, "/edits/{id}/origin", review::describeOrigin);
    router.addRoute(GET, "/offline-changes", new OfflineChangesResource(context));
  }
}
