package keel.peer.api.people;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import keel.peer.api.context.ApiContext;
import keel.peer.api.context.EditRouter;
import keel.peer.api.context.ListingCache;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.storage.directory.DataDirectory;

/** The routes of people and sign-in. */
public final class PeopleApi {
  private PeopleApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(
      Router router, EditRouter editRouter, ApiContext context, DataDirectory directory) {
    KeyFiles keyFiles = new KeyFiles(directory);
    PeopleResource people = new PeopleResource(context, keyFiles);
    router.addRoute(GET, "/people", people::listPeople);
    router.addRoute(GET, "/sign-in", people::describeSignIn);
    GrantResource grants =
        new GrantResource(context, keyFiles, new ListingCache<>(context.network()));
    editRouter.addRoute("/people", /* role= */ null, grants::addPerson, grants::repeatReply);
    editRouter.addRoute(
        "/people/{id}/grants", /* role= */ null, grants::replaceGrant, grants::repeatReply);
    editRouter.addRoute(
        "/people/{id}/codes", /* role= */ null, grants::issueCode, grants::repeatReply);
    editRouter.addRoute(
        "/credentials/{id}/cancellation",
        /* role= */ null,
        grants::cancelCredential,
        grants::repeatReply);
    editRouter.addRoute(
        "/admin-keys", /* role= */ null, grants::issueSpareKey, grants::repeatReply);
    SignInResource signIns = new SignInResource(context, keyFiles);
    router.addRoute(POST, "/enrolments", signIns::enrolKey);
    router.addRoute(POST, "/sign-in", signIns::signIn);
    router.addRoute(POST, "/sign-out", signIns::signOut);
  }
}
