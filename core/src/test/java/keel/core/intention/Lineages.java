package keel.core.intention;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;

/** Disjoint sets of the nodes that splits and joins relate to each other. */
final class Lineages {
  private final Map<Id, Id> parents = new HashMap<>();

  void unite(Id first, Id second) {
    if (!areRelated(first, second)) {
      parents.put(findRoot(first), findRoot(second));
    }
  }

  Id findRoot(Id node) {
    Id parent = parents.get(node);
    return parent == null ? node : findRoot(parent);
  }

  boolean areRelated(Id first, Id second) {
    return findRoot(first).equals(findRoot(second));
  }

  boolean containsRelative(List<Id> nodes, Id node) {
    for (Id other : nodes) {
      if (areRelated(other, node)) {
        return true;
      }
    }
    return false;
  }
}
