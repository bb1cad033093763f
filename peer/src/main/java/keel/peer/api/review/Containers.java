package keel.peer.api.review;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;

/**
 * Finds what encloses each of many nodes. The view of a node with a conflict would merge its text,
 * so the type decides where it can. Used by one thread.
 */
final class Containers {
  private final DocumentSnapshot snapshot;
  private final Presenter presenter;
  private final Map<Id, Id> sections = new HashMap<>();
  private final Map<Id, Id> warnings = new HashMap<>();

  Containers(DocumentSnapshot snapshot, Presenter presenter) {
    this.snapshot = snapshot;
    this.presenter = presenter;
  }

  Id findSection(Id node) {
    return findAncestor(
        node,
        sections,
        id -> getRole(id) == Role.OTHER && presenter.tree.isSection(presenter.tree.getNode(id)));
  }

  /** Returns whether {@code node} is, or is in, a warning or a caution. */
  boolean isInWarning(Id node) {
    Predicate<Id> isWarning =
        id ->
            getRole(id).isAdmonition() && presenter.warnings.isWarning(presenter.tree.getNode(id));
    return !findAncestor(node, warnings, isWarning).equals(snapshot.getRootId());
  }

  private Role getRole(Id id) {
    return Role.fromType(presenter.tree.getType(id));
  }

  /** Returns the nearest match from {@code node} up, or else the root. */
  private Id findAncestor(Id node, Map<Id, Id> results, Predicate<Id> isMatch) {
    List<Id> path = new ArrayList<>();
    Id result = results.get(node);
    for (Id id = node; result == null; ) {
      path.add(id);
      Id parent = isMatch.test(id) ? null : snapshot.findParent(id);
      if (parent == null) {
        result = id;
      } else {
        id = parent;
        result = results.get(parent);
      }
    }
    for (Id id : path) {
      results.put(id, result);
    }
    return result;
  }
}
