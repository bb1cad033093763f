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
 * A short list is an array. A long one is an interval tree, in which updates and searches by key
 * range take logarithmic time. All versions of a list belong to one thread.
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

  private static final int MAX_ARRAY_LENGTH = 64;
  private static final WordChange[] NONE = {};

  public static final WordChanges EMPTY = new WordChanges(NONE, null);

  /** Empty if there is a tree. */
  private final WordChange[] array;

  private final @Nullable PersistentList<WordChange> tree;

  /** Only beside a tree. Mutable, so an update hands it over to the next version. */
  private @Nullable Long2ObjectOpenHashMap<WordChange> changesById;

  private WordChanges(WordChange[] array, @Nullable PersistentList<WordChange> tree) {
    this.array = array;
    this.tree = tree;
  }

  /** Keeps {@code changes}, which must be in {@link EntryOrder}. */
  public static WordChanges fromSorted(WordChange[] changes) {
    if (changes.length > MAX_ARRAY_LENGTH) {
      return new WordChanges(NONE, PersistentList.fromArray(changes, 0, changes.length, _ -> 1));
    }
    return changes.length == 0 ? EMPTY : new WordChanges(changes, null);
  }

  public int size() {
    return tree == null ? array.length : tree.size;
  }

  public WordChange get(int index) {
    return tree == null ? array[index] : tree.get(index);
  }

  /** Returns all changes; the caller must not modify the array. */
  public WordChange[] toArray() {
    return tree == null ? array : tree.copyTo(0, tree.size, new WordChange[tree.size], 0);
  }

  /** Returns the index of {@code change}, or the complement of the index that it would get. */
  public int search(WordChange change, EntryOrder order) {
    if (tree == null) {
      return Arrays.binarySearch(array, change, order);
    }
    Location<WordChange> last = tree.findLast(other -> order.compare(other, change) <= 0);
    if (last == null) {
      return ~0;
    }
    return last.element().id() == change.id() ? last.index() : ~(last.index() + 1);
  }

  /** Returns the index of the change {@code id}, or -1. */
  public int findIndex(long id, EntryOrder order) {
    if (tree == null) {
      int index = array.length - 1;
      while (index >= 0 && array[index].id() != id) {
        index--;
      }
      return index;
    }
    if (changesById == null) {
      changesById = new Long2ObjectOpenHashMap<>(tree.size);
      for (WordChange change : toArray()) {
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
    if (key == null) {
      return from;
    }
    if (tree != null) {
      return tree.findFirst(
          from, new LastKeys(sites), last -> OrderKeys.compare(last, key, sites) > 0);
    }
    int index = from;
    while (index < array.length && OrderKeys.compare(array[index].last(), key, sites) <= 0) {
      index++;
    }
    return index;
  }

  /** Returns the changes that {@code earlier} lacks. */
  public List<WordChange> listAddedSince(WordChanges earlier, EntryOrder order) {
    List<WordChange> added = new ArrayList<>();
    ListCursor<WordChange> current = openCursor();
    ListCursor<WordChange> old = earlier.openCursor();
    for (current.skipShared(old); !current.isAtEnd(); current.skipShared(old)) {
      int comparison = old.isAtEnd() ? -1 : order.compare(current.getElement(), old.getElement());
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
    if (tree == null) {
      WordChange[] result = new WordChange[array.length + 1];
      System.arraycopy(array, 0, result, 0, index);
      result[index] = change;
      System.arraycopy(array, index, result, index + 1, array.length - index);
      return fromSorted(result);
    }
    if (changesById != null) {
      changesById.put(change.id(), change);
    }
    return createNextVersion(tree.replace(index, index, PersistentList.createSingleton(change, 1)));
  }

  public WordChanges remove(int index) {
    if (tree == null) {
      WordChange[] result = new WordChange[array.length - 1];
      System.arraycopy(array, 0, result, 0, index);
      System.arraycopy(array, index + 1, result, index, result.length - index);
      return fromSorted(result);
    }
    if (changesById != null) {
      changesById.remove(tree.get(index).id());
    }
    return createNextVersion(tree.replace(index, index + 1, PersistentList.getEmpty()));
  }

  /** Returns a view without {@code excluded}, and leaves the index by id with this version. */
  public WordChanges exclude(List<WordChange> excluded, EntryOrder order) {
    WordChanges result = new WordChanges(array, tree);
    for (WordChange change : excluded) {
      int index = result.search(change, order);
      result = index < 0 ? result : result.remove(index);
    }
    return result;
  }

  /** Returns a new array of {@code entries} followed by the changes. */
  Entry[] appendTo(Entry[] entries) {
    Entry[] result = Arrays.copyOf(entries, entries.length + size());
    System.arraycopy(toArray(), 0, result, entries.length, size());
    return result;
  }

  private ListCursor<WordChange> openCursor() {
    return tree == null ? ListCursor.open(array, _ -> 1) : ListCursor.open(tree);
  }

  private WordChanges createNextVersion(PersistentList<WordChange> updated) {
    WordChanges result = new WordChanges(NONE, updated);
    result.changesById = changesById;
    changesById = null;
    return result;
  }
}
