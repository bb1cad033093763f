package keel.peer.api.people;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import keel.peer.api.context.ApiContext;
import keel.peer.http.Router;
import keel.peer.people.KeyFiles;
import keel.storage.directory.DataDirectory;

/** The routes of people and sign-in. */
public final class PeopleApi {
  private PeopleApi() {}

  /** Creates the resources; call it on the event loop. */
  public static void addRoutes(Router router, ApiContext context, DataDirectory directory) {
    KeyFiles keyFiles = new KeyFiles(directory);
    PeopleResource people = new PeopleResource(context, keyFiles);
    router.addRoute(GET, "/people", people::listPeople);
    router.addRoute(GET, "/sign-in", people::describeSignIn);
    GrantResource grants = new GrantResource(context, keyFiles);
    router.addRoute(POST, "/people", grants::addPerson);
    router.addRoute(POST, "/people/{id}/grants", grants::replaceGrant);
    router.addRoute(POST, "/people/{id}/codes", grants::issueCode);
    router.addRoute(POST, "/credentials/{id}/cancellation", grants::cancelCredential);
    router.addRoute(POST, "/admin-keys", grants::issueSpareKey);
    SignInResource signIns = new SignInResource(context, keyFiles);
    router.addRoute(POST, "/enrolments", signIns::enrolKey);
    router.addRoute(POST, "/sign-in", signIns::signIn);
    router.addRoute(POST, "/sign-out", signIns::signOut);
  }
}
