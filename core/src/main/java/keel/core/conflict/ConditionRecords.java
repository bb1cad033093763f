package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.Entry.CrossingContext;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * Records who has seen which content under a <i>condition</i>, an attribute that selects the hulls
 * of a subtree. A <i>change</i> record covers the subtree whose conditions an edit has changed. It
 * and the <i>arrival</i> record of any other positioned node also cover the change records of the
 * ancestors, and their keys have a hash of the ancestors' conditions. See journal/conditions.md.
 */
public final class ConditionRecords {
  public static final List<String> NAMES = List.of("condition", "product");

  /** No node has this key. */
  private static final int[] KEY_PREFIX = OrderKeys.addOffset(OrderKeys.getInitialKey(3), -1);

  private static final int HASH_MASK = Integer.MAX_VALUE >> 2;

  private ConditionRecords() {}

  public static boolean isRecordKey(int[] key) {
    return key.length > KEY_PREFIX.length
        && OrderKeys.getCommonLength(key, KEY_PREFIX) == KEY_PREFIX.length;
  }

  public static Entry createRecord(long id, boolean isChange, int hash, LongList seenIds) {
    int digit = (hash & HASH_MASK) << 1 | (isChange ? 1 : 0);
    return new CrossingContext(
        id,
        OrderKeys.appendSegment(
            KEY_PREFIX, KEY_PREFIX.length, digit, SiteTable.INITIAL_SITE, OrderKeys.OFFSET_STEP),
        PackedIds.createContext(seenIds));
  }

  public static List<CrossingContext> listRecords(Node node) {
    List<CrossingContext> contexts = node.getList(EntryKind.CROSSING_CONTEXT);
    return contexts.isEmpty()
        ? contexts
        : contexts.stream().filter(each -> isRecordKey(each.key())).toList();
  }

  public static List<CrossingContext> listChanges(Node node) {
    List<CrossingContext> records = listRecords(node);
    return records.isEmpty()
        ? records
        : records.stream().filter(ConditionRecords::isChange).toList();
  }

  public static boolean isChange(CrossingContext record) {
    return (record.key()[KEY_PREFIX.length] & 1) == 1;
  }

  static int getHash(CrossingContext record) {
    return record.key()[KEY_PREFIX.length] >> 1;
  }

  /** Returns whether the author of {@code record} had seen {@code id}. */
  public static boolean coversId(CrossingContext record, long id) {
    return record.id() == id || PackedIds.isCovered(id, record.context());
  }

  public static Map<String, String> getConditions(Node node) {
    if (!mayHaveCondition(node)) {
      return Map.of();
    }
    Map<String, String> conditions = new TreeMap<>(NodeViews.getAttributes(node));
    conditions.keySet().retainAll(NAMES);
    return conditions;
  }

  private static boolean mayHaveCondition(Node node) {
    for (Entry.Value value : node.<Entry.Value>getList(EntryKind.ATTRIBUTE)) {
      if (NAMES.contains(value.name())) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 if {@code path} has no condition. */
  public static int hashConditions(List<Node> path) {
    if (path.stream().noneMatch(ConditionRecords::mayHaveCondition)) {
      return 0;
    }
    return path.stream()
            .flatMap(node -> getConditions(node).entrySet().stream())
            .distinct()
            .mapToInt(Map.Entry::hashCode)
            .sum()
        & HASH_MASK;
  }

  /** Returns the ancestors of {@code node}, upwards. No condition applies to the root. */
  public static List<Node> listAncestors(NodeSource nodes, Node node) {
    List<Node> ancestors = new ArrayList<>();
    for (Node parent = nodes.getParent(node);
        parent != null && parent.placement.family() != PackedIds.NONE;
        parent = nodes.getParent(parent)) {
      ancestors.add(parent);
    }
    return ancestors;
  }
}
