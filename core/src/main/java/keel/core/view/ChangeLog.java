package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes of a document. Each is one of the {@link NodeAspects}. The log grows while it
 * has a reader, so that it can hold a bulk merge. Thread-safe; no call blocks for longer than one
 * copy.
 */
final class ChangeLog {
  /** About 15 s of the usual load. At least half as many changes are always kept. */
  private static final int MIN_CAPACITY = 1 << 15;

  /** With more changes than this, a search of the whole manual is no slower. */
  static final int MAX_CAPACITY = 1 << 20;

  private final LongArrayList changes = new LongArrayList();
  private long startPosition;
  private int capacity = MIN_CAPACITY;

  /** Returns the number of changes so far. */
  synchronized long getPosition() {
    return startPosition + changes.size();
  }

  synchronized boolean hasReader() {
    return capacity == MAX_CAPACITY;
  }

  synchronized boolean hasChangesFrom(long position) {
    return position >= startPosition;
  }

  /** Keeps the changes from {@code position} on for a reader, until the log is full. */
  synchronized void retainFrom(long position) {
    capacity = MAX_CAPACITY;
    if (position - startPosition > MIN_CAPACITY) {
      discardBefore(position - MIN_CAPACITY / 2); // Older snapshots may still be waiting.
    }
  }

  synchronized void addChange(long change) {
    changes.add(change);
    discardIfFull();
  }

  /**
   * Repeats the changes from {@code forkPosition} on, and adds all of {@code fork}, which no thread
   * uses any more; null if they are unknown.
   */
  synchronized void addFork(@Nullable ChangeLog fork, long forkPosition) {
    long[] undoneChanges = fork == null ? null : listChanges(forkPosition, getPosition());
    if (fork != null && undoneChanges != null && fork.startPosition == 0) {
      changes.addElements(changes.size(), undoneChanges);
      changes.addAll(fork.changes);
      discardIfFull();
    } else {
      discardBefore(getPosition());
      startPosition++;
    }
  }

  /** Returns the changes between two positions, in either order; null if some are unknown. */
  synchronized long @Nullable [] listChanges(long first, long second) {
    long start = Math.min(first, second) - startPosition;
    return start < 0
        ? null
        : Arrays.copyOfRange(
            changes.elements(), (int) start, (int) (start + Math.abs(first - second)));
  }

  private void discardIfFull() {
    if (changes.size() >= capacity) {
      capacity = MIN_CAPACITY;
      discardBefore(getPosition() - MIN_CAPACITY / 2);
    }
  }

  private void discardBefore(long position) {
    changes.removeElements(0, (int) (position - startPosition));
    changes.trim(2 * MIN_CAPACITY);
    startPosition = position;
  }
}
