package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry.WordChange;
import keel.core.state.PersistentList.Location;
import org.jspecify.annotations.Nullable;

/**
 * The immutable list of a text family's word changes, in {@link EntryOrder}, which is by first key.
 * It is an interval tree: updates and searches by key range take logarithmic time. All versions of
 * a list belong to one thread.
 */
public final class WordChanges {
  /** Finds the greatest last key. */
  private record LastKeys(SiteTable sites) implements PersistentList.Summarizer<WordChange, int[]> {
    @Override
    public int[] summarize(WordChange change) {
      return change.last();
    }

    @Override
    public int[] combine(int[] left, int[] right) {
      return OrderKeys.compare(left, right, sites) > 0 ? left : right;
    }
  }

  public static final WordChanges EMPTY = new WordChanges(PersistentList.getEmpty());

  private static final int MAX_SCANNED_COUNT = 32;

  private final PersistentList<WordChange> changes;

  /** Only in a long list. Mutable, so an update hands it over to the next version. */
  private @Nullable Long2ObjectOpenHashMap<WordChange> changesById;

  private WordChanges(PersistentList<WordChange> changes) {
    this.changes = changes;
  }

  /** The {@code changes} must be in {@link EntryOrder}. */
  public static WordChanges fromSorted(WordChange[] changes) {
    return changes.length == 0
        ? EMPTY
        : new WordChanges(PersistentList.fromArray(changes, 0, changes.length, _ -> 1));
  }

  public int size() {
    return changes.size;
  }

  public WordChange get(int index) {
    return changes.get(index);
  }

  /** Returns a new array of {@code entries} followed by the changes. */
  Entry[] appendTo(Entry[] entries) {
    Entry[] result = Arrays.copyOf(entries, entries.length + size());
    changes.copyTo(0, size(), result, entries.length);
    return result;
  }

  /** Returns the index of {@code change}, or the complement of the index that it would get. */
  public int search(WordChange change, EntryOrder order) {
    Location<WordChange> last = changes.findLast(other -> compare(other, change, order) <= 0);
    if (last == null) {
      return ~0;
    }
    return last.element().id() == change.id() ? last.index() : ~(last.index() + 1);
  }

  /** Returns the index of the change {@code id}, or -1. */
  public int findIndex(long id, EntryOrder order) {
    if (size() <= MAX_SCANNED_COUNT) {
      return scanForId(changes, id);
    }
    if (changesById == null) {
      changesById = new Long2ObjectOpenHashMap<>(size());
      for (WordChange change : changes.copyTo(0, size(), new WordChange[size()], 0)) {
        changesById.put(change.id(), change);
      }
    }
    WordChange change = changesById.get(id);
    return change == null ? -1 : search(change, order);
  }

  /**
   * Returns the first index from {@code from} on of a change whose last key is greater than {@code
   * key}, or the size. A null key is less than all others.
   */
  public int findEndingAfter(int @Nullable [] key, int from, SiteTable sites) {
    return key == null
        ? from
        : changes.findFirst(
            from, new LastKeys(sites), last -> OrderKeys.compare(last, key, sites) > 0);
  }

  /** Returns the changes that {@code earlier} lacks. */
  public List<WordChange> listAddedSince(WordChanges earlier, EntryOrder order) {
    List<WordChange> added = new ArrayList<>();
    ListCursor<WordChange> current = ListCursor.open(changes);
    ListCursor<WordChange> old = ListCursor.open(earlier.changes);
    for (current.skipShared(old); !current.isAtEnd(); current.skipShared(old)) {
      int comparison = old.isAtEnd() ? -1 : compare(current.getElement(), old.getElement(), order);
      if (comparison < 0) {
        added.add(current.getElement());
      } else {
        old.advance();
      }
      if (comparison <= 0) {
        current.advance();
      }
    }
    return added;
  }

  public WordChanges insert(int index, WordChange change) {
    WordChanges result =
        createNextVersion(changes.replace(index, index, PersistentList.createSingleton(change, 1)));
    if (result.changesById != null) {
      result.changesById.put(change.id(), change);
    }
    return result;
  }

  public WordChanges remove(int index) {
    WordChanges result =
        createNextVersion(changes.replace(index, index + 1, PersistentList.getEmpty()));
    if (result.changesById != null) {
      result.changesById.remove(get(index).id());
    }
    return result;
  }

  /** Returns a view without {@code excluded}, and leaves the index by id with this version. */
  public WordChanges exclude(List<WordChange> excluded, EntryOrder order) {
    WordChanges result = new WordChanges(changes);
    for (WordChange change : excluded) {
      int index = result.search(change, order);
      result = index < 0 ? result : result.remove(index);
    }
    return result;
  }

  private WordChanges createNextVersion(PersistentList<WordChange> updated) {
    WordChanges result = new WordChanges(updated);
    if (changesById != null) {
      result.changesById = changesById;
      changesById = null;
    }
    return result;
  }

  /**
   * Agrees with {@code order}, and skips its dispatch on the kind unless the first keys are equal.
   */
  private static int compare(WordChange first, WordChange second, EntryOrder order) {
    int comparison = OrderKeys.compare(first.first(), second.first(), order.sites());
    return comparison != 0 || first.id() == second.id() ? comparison : order.compare(first, second);
  }

  private static int scanForId(PersistentList<WordChange> list, long id) {
    if (list.size == 0) {
      return -1;
    }
    if (list.element.id() == id) {
      return list.left.size;
    }
    int index = scanForId(list.right, id);
    return index >= 0 ? list.left.size + 1 + index : scanForId(list.left, id);
  }
}
