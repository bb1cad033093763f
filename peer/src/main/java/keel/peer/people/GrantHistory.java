package keel.peer.people;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Tells what each authentic grant has changed. A grant repeats the fields that it leaves alone, so
 * a rename and a concurrent change of roles merge field by field. Thread-safe.
 */
final class GrantHistory {
  /** A grant that changes nothing counts as a change of roles, since it confirms them. */
  private record Change(boolean setsName, boolean setsRoles) {}

  private final Map<UUID, Statement> statementsById;
  private final Map<UUID, Change> changesById = new ConcurrentHashMap<>();

  GrantHistory(Map<UUID, Statement> statementsById) {
    this.statementsById = statementsById;
  }

  List<Statement> listGrants(Collection<UUID> ids) {
    return ids.stream().map(id -> Objects.requireNonNull(statementsById.get(id))).toList();
  }

  /** Returns {@code grants} and those that they replace, directly or not. */
  Set<Statement> listWithReplaced(Collection<Statement> grants) {
    Set<Statement> visited = new LinkedHashSet<>();
    for (ArrayDeque<Statement> pending = new ArrayDeque<>(grants); !pending.isEmpty(); ) {
      Statement grant = pending.remove();
      if (visited.add(grant)) {
        pending.addAll(listGrants(grant.getGrant().replacedIds()));
      }
    }
    return visited;
  }

  List<Statement> removeReplaced(List<Statement> grants) {
    Set<Statement> replaced = listReplaced(grants);
    return grants.stream().filter(each -> !replaced.contains(each)).toList();
  }

  /** Returns the name that the latest rename up to the concurrent {@code grants} has set. */
  String resolveName(List<Statement> grants) {
    return (grants.size() == 1 ? grants : listLatestChanges(grants, Change::setsName))
        .stream().max(People.CHRONOLOGICAL_ORDER).orElseThrow().getGrant().name();
  }

  /** Returns {@code grants} without the renames whose roles one of {@code current} has replaced. */
  List<Statement> removeOutdatedRenames(List<Statement> grants, List<Statement> current) {
    return grants.stream()
        .filter(
            each ->
                current.equals(List.of(each))
                    || !isRenameOf(
                        each, listReplaced(listLatestChanges(current, Change::setsRoles))))
        .toList();
  }

  /**
   * Returns whether {@code grant} is a rename that repeats the roles of some of {@code earlier}.
   */
  boolean isRenameOf(Statement grant, Set<Statement> earlier) {
    return !getChange(grant).setsRoles
        && earlier.containsAll(listLatestChanges(List.of(grant), Change::setsRoles));
  }

  private Set<Statement> listReplaced(List<Statement> grants) {
    return listWithReplaced(
        listGrants(
            grants.stream().flatMap(each -> each.getGrant().replacedIds().stream()).toList()));
  }

  private List<Statement> listLatestChanges(List<Statement> grants, Predicate<Change> filter) {
    return removeReplaced(
        listWithReplaced(grants).stream().filter(each -> filter.test(getChange(each))).toList());
  }

  private Change getChange(Statement statement) {
    Change change = changesById.get(statement.id());
    if (change == null) {
      Claim.Grant grant = statement.getGrant();
      List<Statement> replaced = listGrants(grant.replacedIds());
      boolean setsName = replaced.isEmpty() || !grant.name().equals(resolveName(replaced));
      change =
          new Change(
              setsName,
              replaced.isEmpty()
                  || !setsName
                  || listLatestChanges(replaced, Change::setsRoles).stream()
                      .map(Statement::getGrant)
                      .anyMatch(
                          each ->
                              !each.roles().equals(grant.roles())
                                  || !each.scope().equals(grant.scope())));
      changesById.put(statement.id(), change);
    }
    return change;
  }
}
