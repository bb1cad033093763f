package keel.peer.people;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Attribution;
import keel.core.Id;
import keel.core.StatementRecorders;
import keel.core.view.StateView;
import keel.peer.people.Claim.Grant.Field;
import keel.storage.StoredManual;
import org.jspecify.annotations.Nullable;

/**
 * The people that one set of statements defines, whatever their order. Thread-safe. A signature is
 * verified when a query first depends on it.
 *
 * <p>A statement is <i>authentic</i> if its signatures lead to the administrator key, and the
 * grants that it names authorize it. No further statement changes that. It is <i>valid</i> unless
 * its signer is invalid, or was cancelled or demoted by an effective statement that does not retain
 * it. A cancellation or demotion is <i>effective</i> unless it is certainly invalid, so two keys
 * that cancel each other are both cancelled.
 */
public final class People {
  static final Comparator<Statement> CHRONOLOGICAL_ORDER =
      Comparator.comparingLong(Statement::timeMillis).thenComparing(Statement::id);

  /**
   * Bounds the recursion through cancellations of cancellations, which can be cyclic. At depth 0,
   * each authentic one is effective. An even depth can only underestimate validity, and an odd
   * depth can only overestimate it, so a cycle or a longer chain never activates a key.
   */
  private static final int VALIDITY_DEPTH = 8;

  private record ValidityKey(UUID statementId, int depth) {}

  private final UUID manualId;
  private final StatementRecorders recorders;
  private final Map<String, Statement> statementsByEncoding;
  private final Map<UUID, Statement> statementsById = new HashMap<>();
  private final Map<String, Statement> statementsByShortId = new HashMap<>();
  private final Map<String, List<Statement>> grantsByPerson = new HashMap<>();
  private final Map<String, List<Statement>> credentialsByPerson = new HashMap<>();
  private final Map<UUID, List<Statement>> cancellationsByCredential = new HashMap<>();

  private final GrantHistory grantHistory = new GrantHistory(statementsById);

  /** Shared with the results of {@link #withStatements}. */
  private final Map<UUID, Boolean> signatureResults;

  private final Map<UUID, Boolean> authenticityResults = new ConcurrentHashMap<>();
  private final Map<ValidityKey, Boolean> validityResults = new ConcurrentHashMap<>();

  /** Creates the people of a manual that has no statement. */
  public People(UUID manualId) {
    this(manualId, (_, _) -> false, Map.of(), new ConcurrentHashMap<>());
  }

  private People(
      UUID manualId,
      StatementRecorders recorders,
      Map<String, Statement> statementsByEncoding,
      Map<UUID, Boolean> signatureResults) {
    this.manualId = manualId;
    this.recorders = recorders;
    this.statementsByEncoding = statementsByEncoding;
    this.signatureResults = signatureResults;
    for (Statement statement :
        statementsByEncoding.values().stream().sorted(CHRONOLOGICAL_ORDER).toList()) {
      statementsById.put(statement.id(), statement);
      statementsByShortId.put(statement.getShortId(), statement);
      switch (statement.claim()) {
        case Claim.Grant grant ->
            grantsByPerson.computeIfAbsent(grant.personId(), _ -> new ArrayList<>()).add(statement);
        case Claim.Credential credential ->
            credentialsByPerson
                .computeIfAbsent(credential.personId(), _ -> new ArrayList<>())
                .add(statement);
        case Claim.Cancellation cancellation ->
            cancellationsByCredential
                .computeIfAbsent(cancellation.credentialId(), _ -> new ArrayList<>())
                .add(statement);
        default -> {}
      }
    }
  }

  /** Returns the people of a stopped peer. */
  public static People readFrom(StoredManual manual) {
    return new People(manual.manifest().manualId()).withState(manual.document());
  }

  /** Returns the people after adding the statements of {@code state}, whose authors it verifies. */
  public People withState(StateView state) {
    return withRecorders(state.indexStatements()).withStatements(state.listStatements());
  }

  /** Without {@code newRecorders}, the author of no edit or release is verified. */
  public People withRecorders(StatementRecorders newRecorders) {
    return new People(manualId, newRecorders, statementsByEncoding, signatureResults);
  }

  /** Returns the people after adding {@code encodedStatements}. Malformed ones have no effect. */
  public People withStatements(Collection<String> encodedStatements) {
    Map<String, Statement> union = new HashMap<>(statementsByEncoding);
    encodedStatements.forEach(encoded -> union.computeIfAbsent(encoded, Statement::decode));
    return new People(manualId, recorders, union, signatureResults);
  }

  UUID getManualId() {
    return manualId;
  }

  /** Returns whether edits need a sign-in. Once it is true, no statement makes it false. */
  public boolean hasGrants() {
    return grantsByPerson.values().stream().flatMap(List::stream).anyMatch(this::isAuthentic);
  }

  public @Nullable Statement findStatement(UUID id) {
    return statementsById.get(id);
  }

  /**
   * Returns the statements whose claims match {@code filter}, the oldest first. It verifies none.
   */
  public List<Statement> listStatements(Predicate<Claim> filter) {
    return statementsById.values().stream()
        .filter(each -> filter.test(each.claim()))
        .sorted(CHRONOLOGICAL_ORDER)
        .toList();
  }

  /** Returns the people in the order of their names. */
  public List<Person> listPeople() {
    return grantsByPerson.keySet().stream()
        .map(this::findPerson)
        .filter(Objects::nonNull)
        .sorted(
            Comparator.comparing(Person::name, String.CASE_INSENSITIVE_ORDER)
                .thenComparing(Person::id))
        .toList();
  }

  /** A person whose grants are all invalid has no roles, and can be granted some again. */
  public @Nullable Person findPerson(String personId) {
    List<Statement> authentic = listGrants(personId).filter(this::isAuthentic).toList();
    if (authentic.isEmpty()) {
      return null;
    }
    List<Statement> valid = authentic.stream().filter(this::isValid).toList();
    List<Statement> current = listDecisiveGrants(valid);
    List<Statement> disputed =
        listDecisiveGrants(authentic).stream().filter(each -> !isValid(each)).toList();
    List<Statement> roleGrants = listFieldChanges(authentic, valid, Field.ROLES);
    List<Statement> scopeGrants = listFieldChanges(authentic, valid, Field.SCOPE);
    Set<Role> roles =
        intersectRoles(roleGrants.stream().anyMatch(valid::contains) ? roleGrants : List.of());
    if (scopeGrants.stream().noneMatch(valid::contains)) {
      roles.remove(Role.APPROVER);
    }
    // A publisher's concurrent grant must not remove another publisher.
    if (intersectRoles(listAdministratorGrants(personId)).contains(Role.PUBLISHER)
        && roleGrants.stream()
            .allMatch(each -> !isByAdministrator(each) || appointsPublisher(each.getGrant()))) {
      roles.addAll(List.of(Role.READER, Role.PUBLISHER));
    }
    String name = current.isEmpty() ? authentic.getLast().getGrant().name() : resolveName(current);
    Set<Id> scope = new TreeSet<>();
    scopeGrants.forEach(each -> scope.addAll(each.getGrant().scope()));
    return new Person(personId, name, roles, scope, current, disputed, roleGrants, scopeGrants);
  }

  List<Statement> removeReplaced(List<Statement> grants) {
    return grantHistory.removeReplaced(grants);
  }

  /** Returns the name of the latest rename among {@code grants} and the valid ones they replace. */
  private String resolveName(List<Statement> grants) {
    List<Statement> renames =
        grantHistory.listLatestChanges(
            grantHistory.listWithReplaced(grants).stream()
                .filter(each -> grants.contains(each) || isValid(each))
                .toList(),
            Field.NAME);
    return Collections.max(
            renames.isEmpty() ? removeReplaced(grants) : renames, CHRONOLOGICAL_ORDER)
        .getGrant()
        .name();
  }

  /** Returns the latest of {@code grants}, and the latest changes of each field. */
  private List<Statement> listDecisiveGrants(List<Statement> grants) {
    return Stream.of(
            grantHistory.removeReplaced(grants),
            grantHistory.listLatestChanges(grants, Field.NAME),
            grantHistory.listLatestChanges(grants, Field.ROLES),
            grantHistory.listLatestChanges(grants, Field.SCOPE))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the latest valid changes of {@code field}, and the invalid ones that none replaces. */
  private List<Statement> listFieldChanges(
      List<Statement> authentic, List<Statement> valid, Field field) {
    return Stream.of(valid, authentic)
        .flatMap(grants -> grantHistory.listLatestChanges(grants, field).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the label that listings show for the author field {@code encodedAuthor}. It is verified
   * only while the key of the sign-in is valid.
   */
  public String formatAuthor(String encodedAuthor) {
    Attribution attribution = Attribution.parse(encodedAuthor);
    Statement key = findKey(attribution);
    boolean isKeyValid = key != null && isValid(key);
    // An edit has no position among the statements, so it may be from after the cancellation.
    return attribution.formatLabel(isKeyValid, /* hasPeople= */ hasGrants())
        + (key != null && isKeyValid && isCancelledByKey(key) ? " (key since cancelled)" : "");
  }

  /**
   * Returns the key that {@code attribution} names, if its device had recorded that key. The device
   * then ran 0.4.0 or later, which stores a key only for a sign-in.
   */
  @Nullable Statement findKey(Attribution attribution) {
    Statement key = statementsByShortId.get(attribution.keyId());
    return key != null
            && (attribution.site() == 0 || recorders.hasRecorded(attribution.site(), key.encoded()))
        ? key
        : null;
  }

  /** An enrolment cancels a key on its own computer, which refuses that key's edits at once. */
  private boolean isCancelledByKey(Statement key) {
    return listCancellations(key)
        .filter(each -> isEffective(each, VALIDITY_DEPTH))
        .map(each -> statementsById.get(each.signerId()))
        .anyMatch(
            signer ->
                signer == null || signer.getCredential().kind() != Claim.Credential.Kind.CODE);
  }

  /**
   * Returns whether {@code query} is the name or the label of {@code encodedAuthor}, or the present
   * name of the person whom that verifies.
   */
  public boolean matchesAuthor(String encodedAuthor, String query) {
    String personId = findAuthorId(encodedAuthor);
    Person person = personId == null ? null : findPerson(personId);
    return (person != null && query.equalsIgnoreCase(person.name()))
        || query.equalsIgnoreCase(Attribution.parse(encodedAuthor).name())
        || query.equalsIgnoreCase(formatAuthor(encodedAuthor));
  }

  /** Returns the id of the person whom {@code encodedAuthor} verifies, or null. */
  public @Nullable String findAuthorId(String encodedAuthor) {
    Statement key = findKey(Attribution.parse(encodedAuthor));
    return key != null && key.claim() instanceof Claim.Credential credential && isValid(key)
        ? credential.personId()
        : null;
  }

  /** Returns the {@linkplain Statement#getShortId short ids} of the keys that verify no edit. */
  public Set<String> listInvalidKeyIds() {
    return credentialsByPerson.values().stream()
        .flatMap(List::stream)
        .filter(each -> !isValid(each))
        .map(Statement::getShortId)
        .collect(Collectors.toSet());
  }

  /** Returns the distinct labels for {@code encodedAuthors}. */
  public List<String> formatAuthors(Collection<String> encodedAuthors) {
    return encodedAuthors.stream().map(this::formatAuthor).distinct().toList();
  }

  /** Returns the authentic credentials of a person, or for "" the spare administrator keys. */
  public List<Statement> listCredentials(String personId) {
    return credentialsByPerson.getOrDefault(personId, List.of()).stream()
        .filter(this::isAuthentic)
        .toList();
  }

  /** Returns whether {@code credential} may sign now. */
  public boolean isActive(Statement credential) {
    return isValid(credential)
        && !isCancelled(credential)
        && (isExclusive(credential)
            || listAdministratorGrants(credential.getCredential().personId()).stream()
                .noneMatch(each -> appointsPublisher(each.getGrant())));
  }

  public boolean isCancelled(Statement credential) {
    return listCancellations(credential).anyMatch(each -> isEffective(each, VALIDITY_DEPTH));
  }

  /** Returns whether {@code credential} has cancellations, of which none is certainly valid. */
  public boolean hasDisputedCancellation(Statement credential) {
    List<Statement> cancellations = listCancellations(credential).toList();
    return !cancellations.isEmpty() && cancellations.stream().noneMatch(this::isValid);
  }

  /**
   * Returns whether no other person can have seen the secret of {@code credential} or of its
   * signers: they all belong to its person or to an administrator. A publisher needs that.
   */
  private boolean isExclusive(Statement credential) {
    String personId = credential.getCredential().personId();
    return listSignerChain(credential).stream()
        .allMatch(
            each ->
                isAdministratorKey(each.id()) || each.getCredential().personId().equals(personId));
  }

  /** Returns the authentic {@code credential}, its signer, the signer of that, and so on. */
  private List<Statement> listSignerChain(Statement credential) {
    return collectTransitively(Stream.of(credential.id()), each -> Stream.of(each.signerId()));
  }

  /**
   * Returns whether the credential {@code signerId} can cancel the authentic {@code credential}. Of
   * two spare keys, at most one can cancel the other, so they cannot lock each other out.
   */
  boolean mayCancel(UUID signerId, Statement credential) {
    Statement signer = statementsById.get(signerId);
    if (signer == null) {
      return true;
    }
    Claim.Credential target = credential.getCredential();
    if (target.kind() == Claim.Credential.Kind.ADMIN_KEY) {
      return listSignerChain(credential).contains(signer);
    }
    return signer.getCredential().kind() != Claim.Credential.Kind.CODE
        || (target.kind() == Claim.Credential.Kind.KEY
            && target.personId().equals(signer.getCredential().personId()));
  }

  /** Returns a cancellation that retains the valid statements of {@code credentialId}. */
  Claim.Cancellation createCancellation(UUID credentialId) {
    return new Claim.Cancellation(
        credentialId, listValidIds(each -> each.signerId().equals(credentialId)));
  }

  /**
   * Returns the signer's name in the grants that the authentic {@code statement} names, which no
   * rename changes. A code names no grant and has its person's present name; an administrator has
   * "".
   */
  public String getIssuerName(Statement statement) {
    Person issuer = findIssuer(statement);
    if (issuer == null) {
      return "";
    }
    return statement.grantIds().isEmpty()
        ? issuer.name()
        : resolveName(grantHistory.listGrants(statement.grantIds()));
  }

  /**
   * Returns who replaced the code from which the key of the authentic {@code statement} derives,
   * and so could have enrolled it. Null for a first code, and for one from its own person or an
   * administrator.
   */
  public @Nullable String findCodeReissuerName(Statement statement) {
    Statement key = Objects.requireNonNull(statementsById.get(statement.signerId()));
    String personId = key.getCredential().personId();
    Statement code =
        listSignerChain(key).stream()
            .takeWhile(each -> each.getCredential().personId().equals(personId))
            .toList()
            .getLast();
    // The first code has the signer of the first grant, and is the oldest of that signer.
    boolean isFirst =
        listGrants(personId)
                .anyMatch(
                    each ->
                        each.getGrant().replacedIds().isEmpty()
                            && each.signerId().equals(code.signerId()))
            && listCredentials(personId).stream()
                .filter(each -> each.signerId().equals(code.signerId()))
                .findFirst()
                .equals(Optional.of(code));
    return isFirst || isByAdministrator(code) ? null : getIssuerName(code);
  }

  /** Returns the present and former names of a person. */
  public List<String> listNames(String personId) {
    return listGrants(personId)
        .filter(this::isAuthentic)
        .map(each -> each.getGrant().name())
        .distinct()
        .toList();
  }

  /** Returns the other names of whoever is now called {@code name}, the latest first. */
  public List<String> listFormerNames(String name) {
    return grantsByPerson.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().stream().anyMatch(each -> each.getGrant().name().equals(name)))
        .map(entry -> findPerson(entry.getKey()))
        .filter(person -> person != null && person.name().equals(name))
        .flatMap(
            person ->
                listGrants(person.id()).filter(this::isAuthentic).toList().reversed().stream())
        .map(each -> each.getGrant().name())
        .filter(each -> !each.equals(name))
        .distinct()
        .toList();
  }

  /** Returns the person who signed the authentic {@code statement}; null for an administrator. */
  public @Nullable Person findIssuer(Statement statement) {
    Statement signer = statementsById.get(statement.signerId());
    return signer == null ? null : findPerson(signer.getCredential().personId());
  }

  /**
   * Returns whether the decisions of {@code statement} count for the section that {@code path} has
   * with its ancestors.
   */
  public boolean isValidAt(Statement statement, Collection<Id> path) {
    return isValid(statement)
        && listLimitingGrants(statement, Field.SCOPE, VALIDITY_DEPTH)
            .allMatch(each -> each.getGrant().coversPath(path));
  }

  /** Returns the changes of {@code field} that the authentic {@code statement} must satisfy. */
  private Stream<Statement> listLimitingGrants(Statement statement, Field field, int depth) {
    return Stream.concat(
        listNamedChanges(statement, field).stream(),
        listUnseenChanges(statement, field).filter(each -> isEffective(each, depth)));
  }

  /** Returns those of the grants that {@code statement} names that decide {@code field}. */
  List<Statement> listNamedChanges(Statement statement, Field field) {
    return grantHistory.listLatestChanges(grantHistory.listGrants(statement.grantIds()), field);
  }

  /**
   * Returns the changes of its signer's {@code field} that are later than those which {@code
   * statement} names, or concurrent, and do not retain it. It verifies none.
   */
  private Stream<Statement> listUnseenChanges(Statement statement, Field field) {
    Statement signer = Objects.requireNonNull(statementsById.get(statement.signerId()));
    Set<Statement> earlier = grantHistory.listWithReplaced(listNamedChanges(statement, field));
    return listGrants(signer.getCredential().personId())
        .filter(
            each ->
                GrantHistory.setsField(each, field)
                    && !earlier.contains(each)
                    && !each.getGrant().retainedIds().contains(statement.id()));
  }

  /** {@code statement} need not be in this set. */
  public boolean isValid(Statement statement) {
    return isValid(statement, VALIDITY_DEPTH);
  }

  private boolean isValid(Statement statement, int depth) {
    return getOrCompute(
        validityResults,
        new ValidityKey(statement.id(), depth),
        () -> computeValidity(statement, depth));
  }

  /** Returns the ids of the valid statements that match {@code filter}. */
  Set<UUID> listValidIds(Predicate<Statement> filter) {
    return statementsById.values().stream()
        .filter(filter)
        .filter(this::isValid)
        .map(Statement::id)
        .collect(Collectors.toSet());
  }

  /** Returns the grants that decide whether a person is a publisher. */
  private List<Statement> listAdministratorGrants(String personId) {
    return grantHistory.listLatestChanges(listValidAdministratorGrants(personId), Field.ROLES);
  }

  /** Returns the grants that a statement of the publisher {@code personId} names. */
  List<Statement> listPublisherGrants(String personId) {
    return listDecisiveGrants(listValidAdministratorGrants(personId));
  }

  private List<Statement> listValidAdministratorGrants(String personId) {
    return listGrants(personId).filter(this::isByAdministrator).filter(this::isValid).toList();
  }

  /** Returns {@code statements} and all those on which their authenticity depends. */
  List<Statement> listWithDependencies(List<Statement> statements) {
    return collectTransitively(statements.stream().map(Statement::id), People::listDependencyIds);
  }

  private static Stream<UUID> listDependencyIds(Statement statement) {
    Set<UUID> replacedIds =
        statement.claim() instanceof Claim.Grant grant ? grant.replacedIds() : Set.of();
    return Stream.of(Set.of(statement.signerId()), statement.grantIds(), replacedIds)
        .flatMap(Set::stream)
        .filter(id -> !id.equals(statement.manualId()));
  }

  /** {@code statement} need not be in this set. */
  public boolean isAuthentic(@Nullable Statement statement) {
    return statement != null
        && getOrCompute(authenticityResults, statement.id(), () -> computeAuthenticity(statement));
  }

  private boolean computeAuthenticity(Statement statement) {
    if (!statement.manualId().equals(manualId)
        || !listDependencyIds(statement).allMatch(id -> isAuthentic(statementsById.get(id)))
        || (statement.claim() instanceof Claim.Grant grant
            && !areGrants(grant.replacedIds(), grant.personId()))) {
      return false;
    }
    Statement signer = statementsById.get(statement.signerId());
    if (signer == null
        ? statement.claim() instanceof Claim.Personal
        : !(signer.claim() instanceof Claim.Credential && isAuthorized(signer, statement))) {
      return false;
    }
    UUID fingerprint = signer == null ? manualId : signer.getCredential().fingerprint();
    return getOrCompute(signatureResults, statement.id(), () -> statement.isSignedBy(fingerprint));
  }

  private boolean isAuthorized(Statement signer, Statement statement) {
    String personId = signer.getCredential().personId();
    return switch (signer.getCredential().kind()) {
      case ADMIN_KEY -> !(statement.claim() instanceof Claim.Personal);
      case CODE ->
          statement.claim() instanceof Claim.Cancellation
              || (statement.claim() instanceof Claim.Credential key
                  && key.kind() == Claim.Credential.Kind.KEY
                  && key.personId().equals(personId));
      case KEY ->
          !statement.grantIds().isEmpty()
              && areGrants(statement.grantIds(), personId)
              && (statement.claim() instanceof Claim.Decisions
                  ? hasNamedRole(statement, Role.APPROVER)
                      && !listNamedChanges(statement, Field.SCOPE).isEmpty()
                  : hasNamedRole(statement, Role.PUBLISHER)
                      && isExclusive(signer)
                      && mayPublisherSign(statement.claim()));
    };
  }

  private boolean hasNamedRole(Statement statement, Role role) {
    return intersectRoles(listNamedChanges(statement, Field.ROLES)).contains(role);
  }

  private boolean mayPublisherSign(Claim claim) {
    return switch (claim) {
      case Claim.Grant grant ->
          !appointsPublisher(grant)
              && grantHistory
                  .listLatestChanges(
                      grantHistory.listWithReplaced(grantHistory.listGrants(grant.replacedIds())),
                      Field.ROLES)
                  .stream()
                  .noneMatch(each -> appointsPublisher(each.getGrant()));
      case Claim.Credential credential -> credential.kind() == Claim.Credential.Kind.CODE;
      case Claim.Cancellation _, Claim.Personal _ -> true;
    };
  }

  private boolean areGrants(Set<UUID> ids, String personId) {
    return ids.stream()
        .map(statementsById::get)
        .allMatch(
            each ->
                each != null
                    && each.claim() instanceof Claim.Grant grant
                    && grant.personId().equals(personId));
  }

  private boolean computeValidity(Statement statement, int depth) {
    if (!isAuthentic(statement)) {
      return false;
    }
    Statement signer = statementsById.get(statement.signerId());
    return signer == null
        || (isValid(signer, depth)
            && listCancellations(signer)
                .noneMatch(
                    each ->
                        !each.id().equals(statement.id())
                            && !each.getCancellation().retainedIds().contains(statement.id())
                            && isEffective(each, depth))
            && (signer.getCredential().kind() != Claim.Credential.Kind.KEY
                || (statement.claim() instanceof Claim.Decisions
                    ? hasApproverGrants(statement, depth)
                    : !isExcludedByDemotion(statement, depth))));
  }

  private boolean hasApproverGrants(Statement statement, int depth) {
    return Stream.of(Field.ROLES, Field.SCOPE)
            .flatMap(field -> listNamedChanges(statement, field).stream())
            .allMatch(each -> isValid(each, depth))
        && listLimitingGrants(statement, Field.ROLES, depth)
            .allMatch(each -> each.getGrant().roles().contains(Role.APPROVER));
  }

  /** {@code statement} is a cancellation or a demotion. */
  private boolean isEffective(Statement statement, int depth) {
    return depth == 0 ? isAuthentic(statement) : isValid(statement, depth - 1);
  }

  /** A demotion has no effect on statements under a grant that has replaced it. */
  private boolean isExcludedByDemotion(Statement statement, int depth) {
    return listUnseenChanges(statement, Field.ROLES)
        .anyMatch(
            each ->
                isByAdministrator(each)
                    && !appointsPublisher(each.getGrant())
                    && isEffective(each, depth));
  }

  private boolean isByAdministrator(Statement statement) {
    return isAdministratorKey(statement.signerId());
  }

  private boolean isAdministratorKey(UUID id) {
    Statement statement = statementsById.get(id);
    return id.equals(manualId)
        || (statement != null
            && statement.claim() instanceof Claim.Credential credential
            && credential.kind() == Claim.Credential.Kind.ADMIN_KEY);
  }

  static boolean appointsPublisher(Claim.Grant grant) {
    return grant.roles().contains(Role.PUBLISHER);
  }

  private Stream<Statement> listGrants(String personId) {
    return grantsByPerson.getOrDefault(personId, List.of()).stream();
  }

  private Stream<Statement> listCancellations(Statement credential) {
    return cancellationsByCredential.getOrDefault(credential.id(), List.of()).stream()
        .filter(each -> isAuthentic(each) && mayCancel(each.signerId(), credential));
  }

  private List<Statement> collectTransitively(
      Stream<UUID> startIds, Function<Statement, Stream<UUID>> successors) {
    Map<UUID, Statement> visited = new LinkedHashMap<>();
    ArrayDeque<UUID> pending = new ArrayDeque<>(startIds.toList());
    while (!pending.isEmpty()) {
      Statement statement = statementsById.get(pending.remove());
      if (statement != null && visited.put(statement.id(), statement) == null) {
        successors.apply(statement).forEach(pending::add);
      }
    }
    return List.copyOf(visited.values());
  }

  private static Set<Role> intersectRoles(List<Statement> grants) {
    Set<Role> roles = grants.isEmpty() ? EnumSet.noneOf(Role.class) : EnumSet.allOf(Role.class);
    grants.forEach(each -> roles.retainAll(each.getGrant().roles()));
    return roles;
  }

  /** Unlike {@link Map#computeIfAbsent}, it allows {@code supplier} to use {@code results}. */
  private static <K> boolean getOrCompute(
      Map<K, Boolean> results, K key, BooleanSupplier supplier) {
    Boolean result = results.get(key);
    if (result == null) {
      result = supplier.getAsBoolean();
      results.put(key, result);
    }
    return result;
  }
}
