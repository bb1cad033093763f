package keel.peer.people;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A person and their present roles.
 *
 * @param grants the valid grants that no valid one replaces; several are concurrent
 * @param disputedGrants the invalid grants that none replaces; they remove roles, but add none
 */
public record Person(
    String id,
    String name,
    Set<Role> roles,
    List<Statement> grants,
    List<Statement> disputedGrants) {
  /** Returns the grants that the next one replaces. */
  List<Statement> listAllGrants() {
    return Stream.concat(grants.stream(), disputedGrants.stream()).toList();
  }
}
