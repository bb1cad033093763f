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
 * @param scope the subtrees that {@code limitingGrants} name; empty for the whole manual
 * @param grants the valid grants that no valid one replaces; several are concurrent
 * @param disputedGrants the invalid grants that none replaces; they remove roles, but add none
 * @param limitingGrants those of both that decide the roles and the scope
 */
public record Person(
    String id,
    String name,
    Set<Role> roles,
    Set<Id> scope,
    List<Statement> grants,
    List<Statement> disputedGrants,
    List<Statement> limitingGrants) {
  /** {@code path} has a section and its ancestors. */
  public boolean mayApprove(Collection<Id> path) {
    return roles.contains(Role.APPROVER)
        && limitingGrants.stream().allMatch(each -> each.getGrant().mayApprove(path));
  }

  /**
   * Returns this person with the subtrees that concurrent grants have in common. If they have none,
   * the person is no approver.
   *
   * @param pathFinder returns a node and its ancestors
   */
  public Person resolveScope(Function<Id, Collection<Id>> pathFinder) {
    if (limitingGrants.size() < 2 || scope.isEmpty()) {
      return this;
    }
    Set<Id> common = new TreeSet<>(scope);
    for (Statement each : limitingGrants) {
      common.removeIf(id -> !each.getGrant().coversPath(pathFinder.apply(id)));
    }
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
        limitingGrants);
  }

  /** Returns whether the roles are only those that concurrent grants have in common. */
  public boolean hasConcurrentGrants() {
    return grants.stream().filter(limitingGrants::contains).count() > 1;
  }

  /** Returns the grants that the next one replaces. */
  List<Statement> listAllGrants() {
    return Stream.concat(grants.stream(), disputedGrants.stream()).toList();
  }
}
