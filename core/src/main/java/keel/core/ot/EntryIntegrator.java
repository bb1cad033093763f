package keel.core.ot;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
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
  private static final int MAX_INSERTION_SORT_COUNT = 32;

  private final EntryOrder order;
  private final @Nullable Consumer<Step> observer;

  EntryIntegrator(SiteTable sites, @Nullable Consumer<Step> observer) {
    this.order = new EntryOrder(sites);
    this.observer = observer;
  }

  /** Returns the kind of {@code entry}. */
  EntryKind insertEntry(Node node, Entry entry) {
    EntryKind kind = Entry.getKind(entry);
    int index = findInsertionIndex(node, entry, kind);
    node.insertEntry(index, entry);
    reportStep(true, node, index, entry);
    return kind;
  }

  /**
   * Inserts entries with distinct ids, and copies the node's array once. Sorts {@code added}, and
   * returns the kind of each.
   */
  EntryKind[] insertEntries(Node node, List<Entry> added) {
    int count = added.size();
    if (count > MAX_INSERTION_SORT_COUNT) {
      added.sort(order);
    }
    EntryKind[] kinds = new EntryKind[count];
    int[] indexes = new int[count];
    for (int sortedCount = 0; sortedCount < count; sortedCount++) {
      Entry entry = added.get(sortedCount);
      EntryKind kind = Entry.getKind(entry);
      int index = findInsertionIndex(node, entry, kind);
      int rank = sortedCount;
      for (; rank > 0; rank--) {
        int difference = kinds[rank - 1].ordinal() - kind.ordinal();
        difference = difference != 0 ? difference : indexes[rank - 1] - index;
        if (difference < 0 || (difference == 0 && order.compare(added.get(rank - 1), entry) < 0)) {
          break;
        }
        added.set(rank, added.get(rank - 1));
        kinds[rank] = kinds[rank - 1];
        indexes[rank] = indexes[rank - 1];
      }
      added.set(rank, entry);
      kinds[rank] = kind;
      indexes[rank] = index;
    }
    Entry[] present = node.getEntries();
    Entry[] result = new Entry[present.length + count];
    long addedMask = 0;
    int start = 0;
    for (int rank = 0; rank < count; rank++) {
      int index = indexes[rank];
      if (index > start) {
        System.arraycopy(present, start, result, start + rank, index - start);
      }
      start = index;
      result[index + rank] = added.get(rank);
      addedMask |= kinds[rank].getMask();
      reportStep(true, node, index + rank, result[index + rank]);
    }
    System.arraycopy(present, start, result, start + count, present.length - start);
    node.extendEntries(result, addedMask);
    return kinds;
  }

  private int findInsertionIndex(Node node, Entry entry, EntryKind kind) {
    int index = ~searchEntries(node, entry, kind);
    if (index < 0 || kind == EntryKind.INITIAL) {
      throw new MalformedDataException(
          "entry " + order.sites().unpack(entry.id()) + " duplicates another");
    }
    return index;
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
   * Removes the entries {@code entryIds}, copies the node's array once, and returns those entries.
   * An id is a no-op if a concurrent edit has removed its entry.
   */
  Entry[] removeEntries(Node node, LongList entryIds) {
    int[] indexes = order.findEntries(node, entryIds);
    if (indexes.length > 1) {
      Arrays.sort(indexes);
    }
    int count = 0;
    for (int index : indexes) {
      if (index >= 0 && (count == 0 || indexes[count - 1] != index)) {
        indexes[count++] = index;
      }
    }
    Entry[] removed = new Entry[count];
    for (int rank = 0; rank < count; rank++) {
      removed[rank] = node.getEntries()[indexes[rank]];
      reportStep(false, node, indexes[rank] - rank, removed[rank]);
    }
    if (count > 0) {
      node.removeEntries(indexes, count);
    }
    return removed;
  }

  private void reportStep(boolean isInsert, Node node, int index, Entry entry) {
    if (observer != null) {
      observer.accept(new Step(isInsert, node.id, index, entry));
    }
  }
}
