package keel.core.tree;

import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;

/**
 * A restore under a live parent, or by the undo of a move, leaves a {@link Entry.CrossingContext}
 * whose context is its target. Its author has then not chosen to override a deletion that the node
 * survives, so that is a conflict.
 */
public final class Restorations {
  /** No node has this key. */
  private static final int[] RECORD_KEY = OrderKeys.addOffset(OrderKeys.getInitialKey(1), -1);

  private Restorations() {}

  public static Entry createRecord(long id, Node node) {
    return new Entry.CrossingContext(id, RECORD_KEY, new long[] {node.placement.id()});
  }

  public static List<Entry.CrossingContext> listRecords(Node node) {
    return node.<Entry.CrossingContext>getList(EntryKind.CROSSING_CONTEXT).stream()
        .filter(each -> Arrays.equals(each.key(), RECORD_KEY))
        .toList();
  }

  public static boolean wasRestoredUnderLiveParent(Node node) {
    return listRecords(node).stream()
        .flatMapToLong(each -> Arrays.stream(each.context()))
        .anyMatch(id -> id == node.placement.id());
  }
}
