package keel.peer.people;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.peer.access.AccessException;
import keel.peer.access.AdminKey;
import keel.peer.access.SigningKey;
import keel.peer.people.Claim.Grant.Field;
import org.jspecify.annotations.Nullable;

/** An administrator or publisher with an unlocked key, who signs the statements of one request. */
public final class Issuer {
  private static final int MAX_NAME_LENGTH = 80;
  private static final int PERSON_ID_BYTES = 6;

  private final SigningKey key;
  private final UUID signerId;

  /** Null for an administrator. */
  private final @Nullable String publisherId;

  private final List<String> statements = new ArrayList<>();
  private People people;

  private Issuer(People people, SigningKey key, UUID signerId, @Nullable String publisherId) {
    this.people = people;
    this.key = key;
    this.signerId = signerId;
    this.publisherId = publisherId;
  }

  /** {@code adminKey} is the manual's original key or an active spare. */
  public static Issuer forAdministrator(People people, AdminKey adminKey) throws AccessException {
    SigningKey key = adminKey.signingKey();
    if (key.getFingerprint().equals(people.getManualId())) {
      return new Issuer(people, key, people.getManualId(), null);
    }
    for (Statement spare : people.listCredentials("")) {
      if (spare.getCredential().fingerprint().equals(key.getFingerprint())
          && people.isActive(spare)) {
        return new Issuer(people, key, spare.id(), null);
      }
    }
    throw new AccessException(
        "the administrator key is cancelled, belongs to another manual, or is a spare that this peer has not received");
  }

  /** {@code key} is that of {@code credential}. */
  public static Issuer forPublisher(People people, Statement credential, SigningKey key) {
    return new Issuer(people, key, credential.id(), credential.getCredential().personId());
  }

  /** Returns the statements that it has signed. */
  public List<String> listStatements() {
    return List.copyOf(statements);
  }

  /** Returns the id of the new person. */
  public String addPerson(String name, Set<Role> roles, Set<Id> scope) throws AccessException {
    byte[] idBytes = new byte[PERSON_ID_BYTES];
    new SecureRandom().nextBytes(idBytes);
    Person person =
        new Person(
            HexFormat.of().formatHex(idBytes),
            "",
            Set.of(),
            Set.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    signGrant(person, checkName(person, name), addReaderRole(roles), scope, Set.of(Field.values()));
    return person.id();
  }

  /**
   * Changes a person. A {@code name}, {@code roles} or {@code scope} that is null is not set, so a
   * concurrent change of it takes effect. Neither is one with the present value, unless all have.
   *
   * @param pathFinder returns a node and its ancestors
   * @return the new code after a promotion to publisher, which cancels all earlier codes and keys
   *     because another publisher may have them; otherwise null
   */
  public @Nullable EnrolmentCode replaceGrant(
      String personId,
      @Nullable String name,
      @Nullable Set<Role> roles,
      @Nullable Set<Id> scope,
      Function<Id, Collection<Id>> pathFinder)
      throws AccessException {
    Person stored = getPerson(personId);
    Person person = stored.resolveScope(pathFinder);
    String newName = name == null ? person.name() : checkName(person, name);
    Set<Role> newRoles = roles == null ? stored.roles() : addReaderRole(roles);
    Set<Id> newScope = scope == null ? person.scope() : scope;
    Set<Field> fields = EnumSet.noneOf(Field.class);
    if (!newName.equals(person.name())) {
      fields.add(Field.NAME);
    }
    if (!newRoles.equals(stored.roles())) {
      fields.add(Field.ROLES);
    }
    if (!newScope.equals(person.scope())) {
      fields.add(Field.SCOPE);
    }
    boolean isConfirmation = fields.isEmpty();
    if (roles != null && (isConfirmation || !person.isSettled(person.roleGrants()))) {
      fields.add(Field.ROLES);
    }
    if (scope != null && (isConfirmation || !person.isSettled(person.scopeGrants()))) {
      fields.add(Field.SCOPE);
    } else if (roles != null && !person.isSettled(person.scopeGrants())) {
      if (!person.hasDisjointScopes(pathFinder)) {
        fields.add(Field.SCOPE);
      } else if (roles.contains(Role.APPROVER)) {
        throw new AccessException(
            "the concurrent scopes of "
                + person.name()
                + " have no subtree in common; set a scope together with the role approver");
      }
    }
    if ((name != null || roles != null)
        && person.disputedGrants().stream()
            .anyMatch(each -> GrantHistory.setsField(each, Field.NAME))) {
      fields.add(Field.NAME);
    }
    signGrant(person, newName, newRoles, newScope, fields);
    if (roles == null
        || !roles.contains(Role.PUBLISHER)
        || person.roles().contains(Role.PUBLISHER)) {
      return null;
    }
    cancelCredentials(personId, Claim.Credential.Kind.KEY);
    return issueCode(personId);
  }

  /** Cancels the person's earlier codes. The keys that those have enrolled stay valid. */
  public EnrolmentCode issueCode(String personId) throws AccessException {
    checkCredentialOwner(personId);
    Person person = getPerson(personId);
    if (person.roles().isEmpty()) {
      throw new AccessException(person.name() + " has no role; grant one first");
    }
    cancelCredentials(personId, Claim.Credential.Kind.CODE);
    SigningKey codeKey = SigningKey.generate();
    List<Statement> carried = new ArrayList<>(person.grants());
    carried.add(
        signClaim(
            new Claim.Credential(
                Claim.Credential.Kind.CODE, codeKey.getFingerprint(), personId, "")));
    return new EnrolmentCode(
        codeKey, people.listWithDependencies(carried).stream().map(Statement::encoded).toList());
  }

  public AdminKey issueSpareKey() throws AccessException {
    requireAdministrator("name a spare administrator key");
    AdminKey spare = AdminKey.generate();
    signClaim(
        new Claim.Credential(
            Claim.Credential.Kind.ADMIN_KEY, spare.signingKey().getFingerprint(), "", ""));
    return spare;
  }

  /** What the credential is known to have signed stays valid. */
  public void cancelCredential(UUID credentialId) throws AccessException {
    Statement statement = people.findStatement(credentialId);
    if (statement == null || !(statement.claim() instanceof Claim.Credential credential)) {
      throw new AccessException("no code or key has the id " + credentialId);
    }
    checkCredentialOwner(credential.personId());
    if (!people.mayCancel(signerId, statement)) {
      throw new AccessException(
          "a spare key can cancel only itself and the spares that derive from it; sign with the original administrator key or with spare "
              + credentialId);
    }
    signClaim(people.createCancellation(credentialId));
  }

  /** Includes the inactive credentials that a later statement could activate again. */
  private void cancelCredentials(String personId, Claim.Credential.Kind kind)
      throws AccessException {
    for (Statement each : people.listCredentials(personId)) {
      if (each.getCredential().kind() == kind
          && (!people.isCancelled(each) || people.hasDisputedCancellation(each))) {
        cancelCredential(each.id());
      }
    }
  }

  private static Set<Role> addReaderRole(Set<Role> roles) {
    Set<Role> granted = EnumSet.noneOf(Role.class);
    if (granted.addAll(roles)) {
      granted.add(Role.READER);
    }
    return granted;
  }

  private void signGrant(
      Person person, String name, Set<Role> roles, Set<Id> scope, Set<Field> fields)
      throws AccessException {
    if (roles.contains(Role.PUBLISHER) || hasPublisherGrant(person)) {
      requireAdministrator("appoint, change or remove a publisher");
    }
    Set<UUID> credentialIds = collectIds(people.listCredentials(person.id()));
    Set<UUID> retainedIds =
        people.listValidIds(
            each ->
                !each.grantIds().isEmpty()
                    && credentialIds.contains(each.signerId())
                    && ((fields.contains(Field.ROLES) && !roles.contains(getRequiredRole(each)))
                        || (fields.contains(Field.SCOPE) && !wouldCover(scope, each))));
    signClaim(
        new Claim.Grant(
            person.id(),
            name,
            roles,
            scope,
            collectIds(people.removeReplaced(person.listAllGrants())),
            retainedIds,
            fields));
  }

  private static Role getRequiredRole(Statement statement) {
    return statement.claim() instanceof Claim.Decisions ? Role.APPROVER : Role.PUBLISHER;
  }

  /** Returns whether {@code scope} has every subtree for which {@code statement} counts. */
  private boolean wouldCover(Set<Id> scope, Statement statement) {
    return scope.isEmpty()
        || !(statement.claim() instanceof Claim.Decisions)
        || (people.isAuthentic(statement)
            && people.listNamedChanges(statement, Field.SCOPE).stream()
                .map(each -> each.getGrant().scope())
                .anyMatch(named -> !named.isEmpty() && scope.containsAll(named)));
  }

  /** Returns the normalized {@code name} unless it is malformed or someone else has or had it. */
  private String checkName(Person person, String name) throws AccessException {
    String normalized = PersonNames.normalizeName(name);
    if (normalized.isEmpty()
        || normalized.length() > MAX_NAME_LENGTH
        || normalized.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "name has length %d, expected 1 to %d characters and no control character"
              .formatted(normalized.length(), MAX_NAME_LENGTH));
    }
    for (Person other : people.listPeople()) {
      if (!normalized.equals(person.name())
          && !other.id().equals(person.id())
          && people.listNames(other.id()).stream()
              .anyMatch(each -> PersonNames.areConfusable(each, normalized))) {
        throw new AccessException(
            "name \""
                + normalized
                + "\" is that of person "
                + other.id()
                + " (\""
                + other.name()
                + "\"), now or formerly, or looks like it; choose another, or issue a new code for that person");
      }
    }
    return normalized;
  }

  /** With a code of another publisher, a publisher could act under that name. */
  private void checkCredentialOwner(String personId) throws AccessException {
    if (personId.isEmpty()
        || (!personId.equals(publisherId) && hasPublisherGrant(getPerson(personId)))) {
      requireAdministrator("issue or cancel a credential of an administrator or another publisher");
    }
  }

  private void requireAdministrator(String action) throws AccessException {
    if (publisherId != null) {
      throw new AccessException("only an administrator key can " + action);
    }
  }

  private Person getPerson(String personId) throws AccessException {
    Person person = people.findPerson(personId);
    if (person == null) {
      throw new AccessException("no person has the id \"" + personId + '"');
    }
    return person;
  }

  private Statement signClaim(Claim claim) throws AccessException {
    Set<UUID> grantIds =
        publisherId == null ? Set.of() : collectIds(people.listPublisherGrants(publisherId));
    Statement statement = Statement.signClaim(key, people.getManualId(), signerId, grantIds, claim);
    statements.add(statement.encoded());
    people = people.withStatements(List.of(statement.encoded()));
    return statement;
  }

  private static boolean hasPublisherGrant(Person person) {
    return person.roleGrants().stream()
        .map(Statement::getGrant)
        .anyMatch(People::appointsPublisher);
  }

  static Set<UUID> collectIds(List<Statement> statements) {
    return statements.stream().map(Statement::id).collect(Collectors.toSet());
  }
}
