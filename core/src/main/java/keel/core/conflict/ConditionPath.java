package keel.core.conflict;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keel.core.Hashes;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import org.jspecify.annotations.Nullable;

/**
 * A node and its ancestors, with their <i>conditions</i>: the attributes that select the hulls of a
 * subtree. No condition applies to the root. Valid until the next change of the state.
 */
public final class ConditionPath {
  public static final List<String> NAMES = List.of("condition", "product");

  /** A change record, and the path of the node that has it or shows the text of its holder. */
  public record Change(ConditionRecord record, Node holder, ConditionPath path) {
    /** Returns whether the holder is joined to a node with other conditions, which its text has. */
    public boolean isOverriddenByHost() {
      return !getConditions(holder).equals(getConditions(path.node));
    }
  }

  final Node node;
  final @Nullable ConditionPath parent;
  final int depth;

  /** Of the distinct conditions of the path; 0 if it has none. */
  public final int hash;

  /** Those of the whole path, downwards. */
  public final List<Change> changes;

  private final Set<Map.Entry<String, String>> conditions;

  /** {@code members} are a node and, if its text matters, the nodes that are joined to it. */
  public ConditionPath(@Nullable ConditionPath parent, List<Node> members) {
    node = members.getFirst();
    this.parent = parent;
    depth = parent == null ? 0 : parent.depth + 1;
    Map<String, String> own = parent == null ? Map.of() : getConditions(node);
    if (parent == null || own.isEmpty()) {
      conditions = parent == null ? Set.of() : parent.conditions;
      hash = getParentHash();
    } else {
      conditions = new HashSet<>(parent.conditions);
      conditions.addAll(own.entrySet());
      long sum =
          conditions.stream()
              .mapToLong(
                  each -> Hashes.combine(each.getKey().hashCode(), each.getValue().hashCode()))
              .sum();
      hash = 1 + Math.floorMod(sum, ConditionRecord.UNKNOWN_HASH - 1);
    }
    List<Change> all = parent == null ? List.of() : parent.changes;
    for (Node member : members) {
      for (ConditionRecord record :
          ConditionRecord.listRecords(member, ConditionRecord.Kind.CHANGE)) {
        all = new ArrayList<>(all);
        all.add(new Change(record, member, this));
      }
    }
    changes = all;
  }

  /** {@code members} are as in the constructor. */
  public static ConditionPath read(NodeSource nodes, List<Node> members) {
    List<Node> ancestors = new ArrayList<>();
    for (Node node = nodes.getParent(members.getFirst());
        node != null;
        node = nodes.getParent(node)) {
      ancestors.add(node);
    }
    ConditionPath path = null;
    for (Node ancestor : ancestors.reversed()) {
      path = new ConditionPath(path, List.of(ancestor));
    }
    return new ConditionPath(path, members);
  }

  /** Returns the path that the children of this node have as that of their parent. */
  public ConditionPath excludeJoinedNodes() {
    return new ConditionPath(parent, List.of(node));
  }

  public int getParentHash() {
    return parent == null ? 0 : parent.hash;
  }

  /** Returns the changes of this node that a concurrent one may have combined with, or removed. */
  List<Change> listCombinedChanges() {
    List<Change> combined = new ArrayList<>(0);
    for (Change change : changes) {
      if (change.path.depth == depth
          && change.record.hash() != hash
          && (isCombined(change.record) || isLostAfterUndo(change))) {
        combined.add(change);
      }
    }
    return combined;
  }

  /** Two conditions that nobody has seen together can leave a text for no hull. */
  private boolean isCombined(ConditionRecord change) {
    return conditions.size() > 1
        && (change.parentHash() != getParentHash() || getConditions(node).size() > 1);
  }

  /** The revert of a mark keeps no split, so it can reach content that its author saw outside. */
  private boolean isLostAfterUndo(Change change) {
    return change.holder.id == node.id
        && change.record.hash() != change.record.parentHash()
        && node.hasKind(EntryKind.WITHDRAWAL)
        && getConditions(node).isEmpty();
  }

  public boolean hasConditionsOf(ConditionPath other) {
    return conditions.containsAll(other.conditions);
  }

  /** Returns whether the path has neither a condition nor a change. */
  public boolean isEmpty() {
    return hash == 0 && changes.isEmpty();
  }

  public static Map<String, String> getConditions(Node node) {
    if (listValues(node).isEmpty()) {
      return Map.of();
    }
    Map<String, String> conditions = new TreeMap<>(NodeViews.getAttributes(node));
    conditions.keySet().retainAll(NAMES);
    return conditions;
  }

  /** Returns the values of the conditions of {@code node} that are not retracted. */
  public static List<Entry.Value> listValues(Node node) {
    for (Entry.Value value : node.<Entry.Value>getList(EntryKind.ATTRIBUTE)) {
      if (NAMES.contains(value.name())) {
        return node.getValues(EntryKind.ATTRIBUTE).stream()
            .filter(each -> NAMES.contains(each.name()))
            .toList();
      }
    }
    return List.of();
  }
}
