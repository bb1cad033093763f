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
    EntryKind kind = Entry.getKind(entry);
    int index = ~searchEntries(node, entry, kind);
    if (index < 0 || kind == EntryKind.INITIAL) {
      throw new MalformedDataException(
          "entry " + order.sites().unpack(entry.id()) + " duplicates another");
    }
    node.insertEntry(index, entry);
    if (observer != null) {
      observer.accept(new Step(true, node.id, index, entry));
    }
  }

  /** Returns the index of {@code entry}, or the complement of the index that it would get. */
  private int searchEntries(Node node, Entry entry, EntryKind kind) {
    int start = node.getStart(kind);
    // Most lists have the latest entry first, and most new entries are the latest.
    if (!node.hasKind(kind) || order.compare(entry, node.getEntries()[start]) < 0) {
      return ~start;
    }
    return Arrays.binarySearch(node.getEntries(), start, node.getEnd(kind), entry, order);
  }

  /**
   * Removes the entry {@code entryId} if its kind is in {@code kindMask}, and returns that kind.
   * Returns null for a no-op, as when a concurrent edit has removed the entry.
   */
  @Nullable EntryKind removeEntry(Node node, long entryId, long kindMask) {
    int index = order.findEntry(node, entryId);
    if (index < 0 || (node.getKind(index).getMask() & kindMask) == 0) {
      return null;
    }
    if (observer != null) {
      observer.accept(new Step(false, node.id, index, node.getEntries()[index]));
    }
    return node.removeEntry(index);
  }
}
