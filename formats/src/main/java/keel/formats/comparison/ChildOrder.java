package keel.formats.comparison;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Change;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The children of a parent in one state, followed by those of the parts that are split off from it
 * only in that state.
 */
final class ChildOrder {
  private final DocumentSnapshot state;
  private final DocumentSnapshot otherState;
  private final List<Id> children;
  private final Map<Id, Integer> indexes = new HashMap<>();
  private final Map<Id, @Nullable Id> originsByPart = new HashMap<>();

  private ChildOrder(DocumentSnapshot state, DocumentSnapshot otherState, Id parent) {
    this.state = state;
    this.otherState = otherState;
    children = new ArrayList<>(state.getChildren(parent));
    // Only the reverse comparison of a section names the parts that have its later children.
    List<Id> candidates = new ArrayList<>(List.of(parent));
    otherState
        .listChangesSince(state, List.of(parent))
        .forEach(change -> candidates.add(change.node()));
    for (Change split : listSplits(candidates)) {
      if (parent.equals(split.source())) {
        children.addAll(state.getChildren(split.node()));
      }
    }
    children.forEach(child -> indexes.put(child, indexes.size()));
  }

  /**
   * Of the children that {@code parent} has in both states, returns those that passed the content
   * of another, also if a split or join has put that content into another node.
   */
  static Set<Id> findReorderedChildren(DocumentSnapshot before, DocumentSnapshot after, Id parent) {
    Set<Id> reordered = new LinkedHashSet<>(after.getChildren(parent));
    reordered.retainAll(new HashSet<>(before.getChildren(parent)));
    if (reordered.isEmpty()) {
      return reordered;
    }
    ChildOrder former = new ChildOrder(before, after, parent);
    ChildOrder current = new ChildOrder(after, before, parent);
    int childCount = current.children.size();
    // At each index, the extreme former indexes of the content before it, and from it on.
    int[] prefixMaxima = new int[childCount + 1];
    int[] suffixMinima = new int[childCount + 1];
    Arrays.fill(suffixMinima, Integer.MAX_VALUE);
    for (ChildOrder order : List.of(former, current)) {
      for (Id child : order.children) {
        int formerIndex = former.findContentIndex(child, current);
        int index = current.findContentIndex(child, former);
        if (formerIndex >= 0 && index >= 0) {
          prefixMaxima[index + 1] = Math.max(prefixMaxima[index + 1], formerIndex);
          suffixMinima[index] = Math.min(suffixMinima[index], formerIndex);
        }
      }
    }
    for (int index = 1; index <= childCount; index++) {
      prefixMaxima[index] = Math.max(prefixMaxima[index], prefixMaxima[index - 1]);
    }
    for (int index = childCount - 1; index >= 0; index--) {
      suffixMinima[index] = Math.min(suffixMinima[index], suffixMinima[index + 1]);
    }
    reordered.removeIf(
        child -> {
          int formerIndex = former.findContentIndex(child, current);
          int index = current.findContentIndex(child, former);
          return prefixMaxima[index] <= formerIndex && formerIndex <= suffixMinima[index + 1];
        });
    return reordered;
  }

  /**
   * Returns the index of {@code child} or, if it is split off only in {@code other}, of the node
   * that has its content here; else -1.
   */
  private int findContentIndex(Id child, ChildOrder other) {
    Integer index = indexes.get(child);
    return index != null ? index : indexes.getOrDefault(other.findSplitOrigin(child), -1);
  }

  private @Nullable Id findSplitOrigin(Id child) {
    if (!originsByPart.containsKey(child)) {
      listSplits(List.of(child)).forEach(split -> originsByPart.put(split.node(), split.source()));
    }
    return originsByPart.get(child);
  }

  /** A join in {@code otherState} counts as a split in {@code state}. */
  private List<Change> listSplits(List<Id> candidates) {
    return state.listChangesSince(otherState, candidates).stream()
        .filter(change -> change.kind() == Change.Kind.SPLIT)
        .toList();
  }
}
