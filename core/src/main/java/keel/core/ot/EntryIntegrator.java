package keel.core.ot;

import java.util.Arrays;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Transforms and applies steps on the entries of one node; see {@link IndexedIntegrator}. */
final class EntryIntegrator {
  private final EntryOrder order;
  private final @Nullable Consumer<Step> observer;

  EntryIntegrator(SiteTable sites, @Nullable Consumer<Step> observer) {
    this.order = new EntryOrder(sites);
    this.observer = observer;
  }

  void insertEntry(Node node, Entry entry) {
    EntryKind kind = entry.kind();
    int index =
        ~Arrays.binarySearch(
            node.getEntries(), node.getStart(kind), node.getEnd(kind), entry, order);
    if (index < 0 || kind == EntryKind.INITIAL) {
      throw new MalformedDataException(
          "entry " + order.sites().unpack(entry.id()) + " duplicates another");
    }
    node.insertEntry(index, entry);
    if (observer != null) {
      observer.accept(new Step(true, node.id, index, entry));
    }
  }

  /**
   * Removes the entry {@code entryId} if its kind is in {@code kindMask}, and returns that kind.
   * Returns null for a no-op, as when a concurrent edit has removed the entry.
   */
  @Nullable EntryKind removeEntry(Node node, long entryId, int kindMask) {
    int index = node.findEntry(entryId);
    if (index < 0 || (node.getKind(index).getMask() & kindMask) == 0) {
      return null;
    }
    if (observer != null) {
      observer.accept(new Step(false, node.id, index, node.getEntries()[index]));
    }
    return node.removeEntry(index);
  }
}
