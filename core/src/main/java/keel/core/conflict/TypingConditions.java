package keel.core.conflict;

import static keel.core.conflict.ConditionRecords.coversId;
import static keel.core.conflict.ConditionRecords.listChanges;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.Entry.CrossingContext;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Words;
import keel.core.tree.ChildLists;

/**
 * Finds words that were typed under other conditions than their present ones, and that no change
 * record covers. The first key of a site under a condition writes a <i>typing record</i> on the
 * text family, with the hash of the conditions and the first id to which it applies.
 */
public final class TypingConditions {
  /** A change of a larger subtree, such as a section, conflicts with no typing. */
  private static final int MAX_NODE_COUNT = 32;

  /** No node has this key. */
  private static final int[] KEY_PREFIX = OrderKeys.addOffset(OrderKeys.getInitialKey(4), -1);

  private TypingConditions() {}

  public static boolean isRecordKey(int[] key) {
    return key.length > KEY_PREFIX.length
        && OrderKeys.getCommonLength(key, KEY_PREFIX) == KEY_PREFIX.length;
  }

  public static Entry createRecord(long id, int hash, long firstId) {
    return new CrossingContext(
        id,
        OrderKeys.appendSegment(
            KEY_PREFIX, KEY_PREFIX.length, hash, SiteTable.INITIAL_SITE, OrderKeys.OFFSET_STEP),
        new long[] {firstId});
  }

  public static List<CrossingContext> listRecords(Node family) {
    List<CrossingContext> contexts = family.getList(EntryKind.CROSSING_CONTEXT);
    return contexts.isEmpty()
        ? contexts
        : contexts.stream().filter(each -> isRecordKey(each.key())).toList();
  }

  /** Returns the hash of the conditions of the text that {@code host} shows. */
  public static int hashConditions(NodeSource nodes, Node host) {
    return ConditionRecords.hashConditions(listPath(nodes, host));
  }

  /**
   * Returns whether the site of {@code id} had typed in {@code family} under {@code hash} by then.
   */
  public static boolean isTypedUnder(Node family, long id, int hash) {
    boolean hasRecord = false;
    for (CrossingContext record : listRecords(family)) {
      if (PackedIds.getSiteIndex(record.id()) == PackedIds.getSiteIndex(id)
          && record.context()[0] <= id) {
        hasRecord = true;
        if (record.key()[KEY_PREFIX.length] == hash) {
          return true;
        }
      }
    }
    return !hasRecord && hash == 0;
  }

  /** Adds a pair of sides for each text in the visible {@code changed} that a change has missed. */
  static void addSides(NodeSource nodes, Node changed, List<Conflict.Side> sides) {
    for (CrossingContext change : listChanges(changed)) {
      for (Node host : listSeenNodes(nodes, changed, change)) {
        long id = findUnseenWord(nodes, host, change);
        if (id != PackedIds.NONE) {
          ConditionConflicts.addSides(
              nodes, Conflict.Action.INSERT, id, host, changed, change, sides);
        }
      }
    }
  }

  /**
   * Omits the subtrees that have been positioned since {@code change}, as their own records apply.
   * Returns no node of a large subtree.
   */
  private static List<Node> listSeenNodes(NodeSource nodes, Node root, CrossingContext change) {
    List<Node> seen = new ArrayList<>(List.of(root));
    LongArrayList ids = new LongArrayList(0);
    int nodeCount = 1;
    for (int index = 0; index < seen.size(); index++) {
      nodeCount += seen.get(index).getChildCount();
      if (nodeCount > MAX_NODE_COUNT) {
        return List.of();
      }
      ChildLists.pushChildren(seen.get(index), ids);
      while (!ids.isEmpty()) {
        Node child = nodes.findVisibleNode(ids.popLong());
        if (child != null && isWhereSeen(child, change)) {
          seen.add(child);
        }
      }
    }
    return seen;
  }

  private static boolean isWhereSeen(Node node, CrossingContext change) {
    return ConditionConflicts.listArrivalIds(node).longStream().allMatch(id -> coversId(change, id))
        && ConditionRecords.listRecords(node).stream()
            .noneMatch(record -> coversId(record, change.id()));
  }

  /** Returns the first id of such a run in the text of {@code host}, or none. */
  private static long findUnseenWord(NodeSource nodes, Node host, CrossingContext change) {
    for (NodeText.Segment segment : NodeText.of(nodes, host).segments()) {
      if (segment.member().id != host.id && !isWhereSeen(segment.member(), change)) {
        continue;
      }
      String characters = segment.slice().getText().getCharacters();
      int end = 0;
      for (Run run : segment.slice().getText().getRuns()) {
        end += run.length();
        if (run.getSiteIndex() != SiteTable.INITIAL_SITE
            && !run.isRestored()
            && !coversId(change, run.getNewestId())
            && !Words.split(characters.substring(end - run.length(), end)).isEmpty()
            && hasOtherConditions(nodes, host, segment.member(), run.getNewestId())) {
          return Run.getNewestId(run.key(), 1);
        }
      }
    }
    return PackedIds.NONE;
  }

  private static boolean hasOtherConditions(NodeSource nodes, Node host, Node member, long id) {
    List<Node> path = listPath(nodes, host);
    return !isTypedUnder(nodes.getTextFamily(member), id, ConditionRecords.hashConditions(path))
        && path.stream()
            .flatMap(node -> listChanges(node).stream())
            .noneMatch(change -> coversId(change, id));
  }

  private static List<Node> listPath(NodeSource nodes, Node host) {
    List<Node> path = ConditionRecords.listAncestors(nodes, host);
    if (host.placement.family() != PackedIds.NONE) {
      path.add(host);
    }
    return path;
  }
}
