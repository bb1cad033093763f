package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the latest changes of a document. A change is a node's packed id, or its
 * complement for the node's child list. Thread-safe; no call blocks for longer than one copy.
 */
final class ChangeLog {
  /** A power of 2; about 15 s of the usual load. */
  private static final int CAPACITY = 1 << 15;

  private final long[] changes = new long[CAPACITY];
  private long position;

  /** Returns the number of changes so far. */
  synchronized long getPosition() {
    return position;
  }

  synchronized void addChange(long change) {
    changes[(int) position++ & (CAPACITY - 1)] = change;
  }

  /** Records that any node may have changed. */
  synchronized void addUnknownChanges() {
    position += CAPACITY + 1;
  }

  /** Returns the changes between two positions, in either order; null if some are unknown. */
  @Nullable LongSet listChanges(long first, long second) {
    long start = Math.min(first, second);
    long[] copy;
    synchronized (this) {
      if (position - start > CAPACITY) {
        return null;
      }
      copy = new long[(int) Math.abs(first - second)];
      for (int index = 0; index < copy.length; index++) {
        copy[index] = changes[(int) (start + index) & (CAPACITY - 1)];
      }
    }
    return new LongOpenHashSet(copy);
  }
}
