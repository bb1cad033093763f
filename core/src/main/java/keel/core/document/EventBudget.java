package keel.core.document;

import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/**
 * Bounds the text merges for the events of one call of {@link Document#integrate}. The executed
 * form of each edit of a text with several heads repeats its merge, which local saves wait for.
 */
final class EventBudget {
  /** A merge costs about as much for one entry as an event does for this many changes. */
  private static final int CHANGES_PER_ENTRY = 3;

  /** A merge costs about as much for this many characters as for one entry. */
  private static final int CHARACTERS_PER_ENTRY = 200;

  private long cost;

  void addMerges(List<Node> touchedNodes) {
    for (Node node : touchedNodes) {
      if (node.getList(EntryKind.TEXT_HEAD).size() > 1) {
        cost += node.getEntries().length + node.text.length() / CHARACTERS_PER_ENTRY;
        cost += node.getList(EntryKind.TOMBSTONE).size();
        for (Entry.TextMerge merge : node.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE)) {
          cost += merge.tombstones().size();
        }
      }
    }
  }

  boolean isExhausted(ChangeListener listener) {
    return cost * CHANGES_PER_ENTRY > listener.getMaxChangeCount();
  }
}
