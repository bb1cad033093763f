package keel.peer.api.context;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import keel.core.Attribution;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.view.RootStatements;
import keel.formats.json.Json;
import keel.peer.access.AccessException;
import keel.peer.http.AccessGuard;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.KeyFiles;
import keel.peer.people.People;
import keel.peer.people.Person;
import keel.peer.people.PersonalSigner;
import keel.peer.people.Role;
import keel.peer.people.SignIns;
import keel.peer.people.Statement;
import keel.storage.Replica;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Checks a request's sign-in against the grants that this peer holds. Called on the event loop. */
public final class Authorizer {
  /** A signed-in person, and the statement of their key on this computer. */
  public record Principal(Person person, Statement credential) {
    /** Takes about 0.2 s, so call it on a worker. */
    public PersonalSigner unlockSigner(People people, KeyFiles keyFiles, String passphrase)
        throws AccessException {
      return new PersonalSigner(
          people, person, credential, keyFiles.unlockKey(credential.id(), passphrase));
    }
  }

  private final Replica replica;
  private final SignIns signIns;
  private People people;
  private int statementCount;
  private int siteCount;

  /** Workers read it through {@link #people}. It is replaced for each new site or statement. */
  private volatile RootStatements recorders;

  public Authorizer(Replica replica, DataDirectory directory) {
    this.replica = replica;
    signIns = new SignIns(directory);
    recorders = replica.getDocument().indexStatements();
    people =
        new People(replica.getManifest().manualId())
            .withRecorders((site, statement) -> recorders.hasRecorded(site, statement));
  }

  public SignIns getSignIns() {
    return signIns;
  }

  public People getPeople() {
    Document document = replica.getDocument();
    boolean hasNewStatements = document.countStatements() != statementCount;
    if (hasNewStatements || document.header.sites.size() != siteCount) {
      recorders = document.indexStatements();
      siteCount = document.header.sites.size();
    }
    if (hasNewStatements) {
      List<String> statements = document.listStatements();
      people = people.withStatements(statements);
      statementCount = statements.size();
    }
    return people;
  }

  /** Returns null unless the request has a sign-in whose key is active. */
  public @Nullable Principal findPrincipal(Exchange exchange) {
    People current = getPeople();
    String secret = AccessGuard.findSignInSecret(exchange);
    Statement credential = secret == null ? null : signIns.findCredential(current, secret);
    if (credential == null || !current.isActive(credential)) {
      return null;
    }
    Person person = current.findPerson(credential.getCredential().personId());
    return person == null ? null : new Principal(person, credential);
  }

  /** Throws the error reply unless the request is that of a person with {@code role}. */
  public Principal requireRole(Exchange exchange, Role role) {
    Principal principal = findPrincipal(exchange);
    if (principal == null) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "sign_in_required",
          "this needs a signed-in "
              + Json.getPublicName(role)
              + "; a command takes the token of `keel sign-in` in KEEL_TOKEN");
    }
    if (!principal.person.roles().contains(role)) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "role_required",
          principal.person.name() + " does not have the role " + Json.getPublicName(role));
    }
    return principal;
  }

  /**
   * Returns the author field for an edit that needs {@code role}: the signed-in person, or {@code
   * requestedName} in a manual without grants.
   */
  public String authorizeEdit(Exchange exchange, Role role, String requestedName) {
    if (!getPeople().hasGrants()) {
      return Attribution.encodeUnverified(requestedName);
    }
    Principal principal = requireRole(exchange, role);
    recordKeyIfMissing(principal.credential);
    return principal.credential.createAttribution(principal.person.name()).encode();
  }

  /**
   * An edit is verified only if its device id has recorded {@code key}. The enrolment does that,
   * but the manifest of a backup gives a directory another id.
   */
  private void recordKeyIfMissing(Statement key) {
    if (!recorders.hasDeviceRecorded(replica.getManifest().deviceId(), key.encoded())) {
      // If storage refuses this edit, it also refuses that of the request.
      var _ =
          replica.submitEdit(
              "", List.of(new Operation.RecordStatements(List.of(key.encoded()))), null);
    }
  }
}
