package keel.peer.people;

import java.util.List;
import keel.peer.access.AccessException;
import keel.peer.access.SigningKey;

/** A person with their unlocked {@code key}, which is that of {@code credential}. */
public record PersonalSigner(People people, Person person, Statement credential, SigningKey key) {
  /** The caller has checked that the person has the role for {@code claim}. */
  public Statement signClaim(Claim.Personal claim) throws AccessException {
    List<Statement> grants =
        claim instanceof Claim.Decisions
            ? person.grants()
            : people.listPublisherGrants(person.id());
    return Statement.signClaim(
        key, people.getManualId(), credential.id(), Issuer.collectIds(grants), claim);
  }
}
