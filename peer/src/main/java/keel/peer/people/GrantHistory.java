package keel.peer.people;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import keel.peer.people.Claim.Grant.Field;

/**
 * Tells which authentic grants replace which. Only the grants that set a field decide its value, so
 * concurrent changes of different fields all take effect. Thread-safe.
 */
final class GrantHistory {
  private final Map<UUID, Statement> statementsById;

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
    Set<Statement> replaced =
        listWithReplaced(
            listGrants(
                grants.stream().flatMap(each -> each.getGrant().replacedIds().stream()).toList()));
    return grants.stream().filter(each -> !replaced.contains(each)).toList();
  }

  /** Returns those of {@code grants} that set {@code field}, unless another such replaces them. */
  List<Statement> listLatestChanges(Collection<Statement> grants, Field field) {
    return removeReplaced(grants.stream().filter(each -> setsField(each, field)).toList());
  }

  static boolean setsField(Statement grant, Field field) {
    return grant.getGrant().changedFields().contains(field);
  }
}
