package keel.peer.people;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import keel.core.Id;

/**
 * A person and their present roles.
 *
 * @param scope the subtrees that {@code scopeGrants} name; empty for the whole manual
 * @param grants the valid grants that no valid one replaces, and the latest valid changes of each
 *     field
 * @param disputedGrants likewise the invalid ones; they remove roles and subtrees, but add none
 * @param roleGrants those of both that decide the roles; several are concurrent or disputed
 * @param scopeGrants those of both that decide the scope
 */
public record Person(
    String id,
    String name,
    Set<Role> roles,
    Set<Id> scope,
    List<Statement> grants,
    List<Statement> disputedGrants,
    List<Statement> roleGrants,
    List<Statement> scopeGrants) {
  /** {@code path} has a section and its ancestors. */
  public boolean mayApprove(Collection<Id> path) {
    return roles.contains(Role.APPROVER)
        && scopeGrants.stream().allMatch(each -> each.getGrant().coversPath(path));
  }

  /**
   * Returns this person with the subtrees that concurrent grants have in common. If they have none,
   * the person is no approver.
   *
   * @param pathFinder returns a node and its ancestors
   */
  public Person resolveScope(Function<Id, Collection<Id>> pathFinder) {
    if (scopeGrants.size() < 2 || scope.isEmpty()) {
      return this;
    }
    Set<Id> common = listCommonSubtrees(pathFinder);
    Set<Role> remaining = new TreeSet<>(roles);
    if (common.isEmpty()) {
      remaining.remove(Role.APPROVER);
    }
    return new Person(
        id,
        name,
        remaining,
        common.isEmpty() ? scope : common,
        grants,
        disputedGrants,
        roleGrants,
        scopeGrants);
  }

  /** Returns whether concurrent or disputed grants leave no subtree to approve. */
  boolean hasDisjointScopes(Function<Id, Collection<Id>> pathFinder) {
    return !scope.isEmpty() && listCommonSubtrees(pathFinder).isEmpty();
  }

  private Set<Id> listCommonSubtrees(Function<Id, Collection<Id>> pathFinder) {
    Set<Id> common = new TreeSet<>(scope);
    for (Statement each : scopeGrants) {
      common.removeIf(id -> !each.getGrant().coversPath(pathFinder.apply(id)));
    }
    return common;
  }

  /** Returns whether the roles or subtrees are only those that concurrent grants have in common. */
  public boolean hasConcurrentGrants() {
    return Stream.of(roleGrants, scopeGrants)
        .anyMatch(changes -> changes.stream().filter(grants::contains).count() > 1);
  }

  /** Returns whether {@code changes}, of the roles or of the scope, are one valid grant. */
  boolean isSettled(List<Statement> changes) {
    return changes.size() == 1 && grants.containsAll(changes);
  }

  List<Statement> listAllGrants() {
    return Stream.concat(grants.stream(), disputedGrants.stream()).toList();
  }
}
