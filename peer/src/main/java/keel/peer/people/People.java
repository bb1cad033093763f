package keel.peer.people;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The people that one set of statements defines, whatever their order. Thread-safe. A signature is
 * verified when a query first depends on it.
 *
 * <p>A statement is <i>authentic</i> if its signatures lead to the administrator key, and the
 * grants that it names authorize it. No further statement changes that. It is <i>valid</i> unless
 * its signer was cancelled or demoted by someone who did not hold it. Every authentic cancellation
 * counts, so validity has no cyclic definition if two signers cancel each other.
 */
public final class People {
  private static final Comparator<Statement> CHRONOLOGICAL_ORDER =
      Comparator.comparingLong(Statement::timeMillis).thenComparing(Statement::id);

  private final UUID manualId;
  private final Map<String, Statement> statementsByEncoding;
  private final Map<UUID, Statement> statementsById = new HashMap<>();
  private final Map<String, List<Statement>> grantsByPerson = new HashMap<>();
  private final Map<String, List<Statement>> credentialsByPerson = new HashMap<>();
  private final Map<UUID, List<Statement>> cancellationsByCredential = new HashMap<>();

  /** Shared with the results of {@link #withStatements}. */
  private final Map<UUID, Boolean> signatureResults;

  private final Map<UUID, Boolean> authenticityResults = new ConcurrentHashMap<>();
  private final Map<UUID, Boolean> validityResults = new ConcurrentHashMap<>();

  /** Creates the people of a manual that has no statement. */
  public People(UUID manualId) {
    this(manualId, Map.of(), new ConcurrentHashMap<>());
  }

  private People(
      UUID manualId,
      Map<String, Statement> statementsByEncoding,
      Map<UUID, Boolean> signatureResults) {
    this.manualId = manualId;
    this.statementsByEncoding = statementsByEncoding;
    this.signatureResults = signatureResults;
    for (Statement statement :
        statementsByEncoding.values().stream().sorted(CHRONOLOGICAL_ORDER).toList()) {
      statementsById.put(statement.id(), statement);
      List<Statement> group =
          switch (statement.claim()) {
            case Claim.Grant grant ->
                grantsByPerson.computeIfAbsent(grant.personId(), _ -> new ArrayList<>());
            case Claim.Credential credential ->
                credentialsByPerson.computeIfAbsent(credential.personId(), _ -> new ArrayList<>());
            case Claim.Cancellation cancellation ->
                cancellationsByCredential.computeIfAbsent(
                    cancellation.credentialId(), _ -> new ArrayList<>());
          };
      group.add(statement);
    }
  }

  /** Returns the people after adding {@code encodedStatements}. Malformed ones have no effect. */
  public People withStatements(Collection<String> encodedStatements) {
    Map<String, Statement> union = new HashMap<>(statementsByEncoding);
    encodedStatements.forEach(encoded -> union.computeIfAbsent(encoded, Statement::decode));
    return new People(manualId, union, signatureResults);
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
    List<Statement> current = removeReplaced(valid);
    Set<Role> roles = intersectRoles(current);
    // A publisher's concurrent grant must not remove another publisher.
    if (intersectRoles(removeReplaced(valid.stream().filter(this::isByAdministrator).toList()))
        .contains(Role.PUBLISHER)) {
      roles.addAll(List.of(Role.READER, Role.PUBLISHER));
    }
    String name = (current.isEmpty() ? authentic : current).getLast().getGrant().name();
    return new Person(personId, name, roles, current);
  }

  /** Returns the authentic credentials of a person, or for "" the spare administrator keys. */
  public List<Statement> listCredentials(String personId) {
    return credentialsByPerson.getOrDefault(personId, List.of()).stream()
        .filter(this::isAuthentic)
        .toList();
  }

  /** Returns whether {@code credential} may sign now. */
  public boolean isActive(Statement credential) {
    return isValid(credential) && !isCancelled(credential);
  }

  public boolean isCancelled(Statement credential) {
    return listCancellations(credential.id()).findAny().isPresent();
  }

  /** Returns the person who signed the authentic {@code statement}; null for an administrator. */
  public @Nullable Person findIssuer(Statement statement) {
    Statement signer = statementsById.get(statement.signerId());
    return signer == null ? null : findPerson(signer.getCredential().personId());
  }

  boolean isValid(Statement statement) {
    return getOrCompute(validityResults, statement, this::computeValidity);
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
  List<Statement> listAdministratorGrants(String personId) {
    return removeReplaced(
        listGrants(personId).filter(this::isByAdministrator).filter(this::isValid).toList());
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

  private boolean isAuthentic(@Nullable Statement statement) {
    return statement != null
        && getOrCompute(authenticityResults, statement, this::computeAuthenticity);
  }

  private boolean computeAuthenticity(Statement statement) {
    if (!statement.manualId().equals(manualId)
        || !listDependencyIds(statement).allMatch(id -> isAuthentic(statementsById.get(id)))
        || (statement.claim() instanceof Claim.Grant grant
            && !areGrants(grant.replacedIds(), grant.personId(), _ -> true))) {
      return false;
    }
    Statement signer = statementsById.get(statement.signerId());
    if (signer != null
        && !(signer.claim() instanceof Claim.Credential credential
            && isAuthorized(credential, statement))) {
      return false;
    }
    UUID fingerprint = signer == null ? manualId : signer.getCredential().fingerprint();
    return getOrCompute(signatureResults, statement, each -> each.isSignedBy(fingerprint));
  }

  private boolean isAuthorized(Claim.Credential signer, Statement statement) {
    return switch (signer.kind()) {
      case ADMIN_KEY -> true;
      case CODE ->
          statement.claim() instanceof Claim.Credential key
              && key.kind() == Claim.Credential.Kind.KEY
              && key.personId().equals(signer.personId());
      case KEY ->
          !statement.grantIds().isEmpty()
              && areGrants(statement.grantIds(), signer.personId(), People::appointsPublisher)
              && mayPublisherSign(statement.claim());
    };
  }

  private boolean mayPublisherSign(Claim claim) {
    return switch (claim) {
      case Claim.Grant grant ->
          !appointsPublisher(grant)
              && areGrants(grant.replacedIds(), grant.personId(), each -> !appointsPublisher(each));
      case Claim.Credential credential -> credential.kind() == Claim.Credential.Kind.CODE;
      case Claim.Cancellation _ -> true;
    };
  }

  private boolean areGrants(Set<UUID> ids, String personId, Predicate<Claim.Grant> condition) {
    return ids.stream()
        .map(statementsById::get)
        .allMatch(
            each ->
                each != null
                    && each.claim() instanceof Claim.Grant grant
                    && grant.personId().equals(personId)
                    && condition.test(grant));
  }

  private boolean computeValidity(Statement statement) {
    if (!isAuthentic(statement)) {
      return false;
    }
    Statement signer = statementsById.get(statement.signerId());
    return signer == null
        || (isValid(signer)
            && listCancellations(signer.id())
                .allMatch(each -> each.retainedIds().contains(statement.id()))
            && (signer.getCredential().kind() != Claim.Credential.Kind.KEY
                || !isExcludedByDemotion(statement, signer.getCredential().personId())));
  }

  /** A demotion has no effect on statements under a grant that has replaced it. */
  private boolean isExcludedByDemotion(Statement statement, String publisherId) {
    List<Statement> earlier = listWithReplaced(statement.grantIds().stream());
    return listGrants(publisherId)
        .anyMatch(
            each ->
                isByAdministrator(each)
                    && !appointsPublisher(each.getGrant())
                    && !each.getGrant().retainedIds().contains(statement.id())
                    && !earlier.contains(each)
                    && isValid(each));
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

  private Stream<Claim.Cancellation> listCancellations(UUID credentialId) {
    return cancellationsByCredential.getOrDefault(credentialId, List.of()).stream()
        .filter(
            each ->
                isAuthentic(each) && (isByAdministrator(each) || !isAdministratorKey(credentialId)))
        .map(each -> (Claim.Cancellation) each.claim());
  }

  private List<Statement> removeReplaced(List<Statement> grants) {
    List<Statement> replaced =
        listWithReplaced(grants.stream().flatMap(each -> each.getGrant().replacedIds().stream()));
    return grants.stream().filter(each -> !replaced.contains(each)).toList();
  }

  private List<Statement> listWithReplaced(Stream<UUID> grantIds) {
    return collectTransitively(grantIds, each -> each.getGrant().replacedIds().stream());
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

  /** Unlike {@link Map#computeIfAbsent}, it allows {@code predicate} to use {@code results}. */
  private static boolean getOrCompute(
      Map<UUID, Boolean> results, Statement statement, Predicate<Statement> predicate) {
    Boolean result = results.get(statement.id());
    if (result == null) {
      result = predicate.test(statement);
      results.put(statement.id(), result);
    }
    return result;
  }
}
