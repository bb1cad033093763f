package keel.peer.people;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.Id;

/**
 * A person and their present roles.
 *
 * @param scope what the scopes of the grants have in common; empty for the whole manual
 * @param grants the valid grants that no valid one replaces; several are concurrent
 * @param disputedGrants the invalid grants that none replaces; they remove roles, but add none
 */
public record Person(
    String id,
    String name,
    Set<Role> roles,
    Set<Id> scope,
    List<Statement> grants,
    List<Statement> disputedGrants) {
  /** {@code path} has a section and its ancestors. */
  public boolean mayApprove(Collection<Id> path) {
    return roles.contains(Role.APPROVER)
        && listAllGrants().stream().allMatch(each -> each.getGrant().mayApprove(path));
  }

  /** Returns the grants that the next one replaces. */
  List<Statement> listAllGrants() {
    return Stream.concat(grants.stream(), disputedGrants.stream()).toList();
  }
}
