package keel.core.view;

import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a document's {@link ConflictIndex} between snapshots. The document's thread reports changes
 * without waiting for a query; queries run on any thread, one at a time.
 */
public final class ConflictCache {
  private static final long NO_POSITION = Long.MAX_VALUE;

  /** Null until the first snapshot. */
  private volatile @Nullable ChangeLog log;

  private volatile @Nullable ConflictBaseline baseline;

  /** Guards the index, and the writes of the fields that describe it, while a query runs. */
  private final Object queryLock = new Object();

  /** Guards {@link #queryCount}, and the index while that is 0. */
  private final Object idleLock = new Object();

  /** The queries that run or wait. */
  private int queryCount;

  private @Nullable ConflictIndex index;

  /** The position in the log that the index reflects. */
  private volatile long indexPosition = NO_POSITION;

  /** In the cache of a fork, the position in the document's log at which the fork began. */
  private long forkPosition;

  private volatile int pendingSearchCount;
  private volatile int unstoredSearchCount;

  /** Returns the position of the document's present state. Call it on the document's thread. */
  long markPosition() {
    ChangeLog current = log;
    if (current == null) {
      current = new ChangeLog();
      log = current;
    }
    return current.getPosition();
  }

  /** Records the changes of the open transaction of {@code nodes}. */
  public void addChanges(NodeTable nodes) {
    ChangeLog current = log;
    if (current == null) {
      return;
    }
    LongConsumer consumer = current::addChange;
    for (Node node : nodes.getTouchedNodes()) {
      Node before = NodeTable.getBefore(node);
      if (before == null) {
        consumer.accept(node.id);
      } else {
        NodeAspects.forEachChange(before, node, consumer);
      }
    }
    nodes.pendingStates.forEachId(current::addChange);
  }

  /** Returns the cache of a fork. It records changes only if this one is being queried. */
  public ConflictCache createFork() {
    ConflictCache fork = new ConflictCache();
    ChangeLog current = log;
    if (current != null && current.hasReader()) {
      ChangeLog forkLog = new ChangeLog();
      forkLog.retainFrom(0);
      fork.log = forkLog;
      fork.forkPosition = current.getPosition();
    }
    return fork;
  }

  /**
   * Records the changes of {@code fork}, whose state the document has taken over, and again the
   * document's own since the fork began, which that has undone.
   */
  public void addFork(ConflictCache fork) {
    ChangeLog current = log;
    if (current != null) {
      current.addFork(fork.log, fork.forkPosition);
    }
  }

  /**
   * Says that the document's present state is that of a checkpoint, and returns the baseline that
   * follows the later ones. Call it on the document's thread, before any query.
   */
  public ConflictBaseline openBaseline(String checkpointId) {
    ConflictBaseline opened = new ConflictBaseline(this, checkpointId, markPosition());
    baseline = opened;
    retainChanges();
    return opened;
  }

  /** Returns null unless the document's index is stored. */
  public @Nullable ConflictBaseline getBaseline() {
    return baseline;
  }

  /**
   * Returns about how many changes and searches the next query has to process, or nothing if it has
   * to search the whole manual. It does not wait for a query.
   */
  public OptionalLong countPendingWork() {
    ConflictBaseline stored = baseline;
    long position = indexPosition;
    if (position == NO_POSITION) {
      return stored == null ? OptionalLong.empty() : stored.countChanges();
    }
    return OptionalLong.of(getLog().getPosition() - position + pendingSearchCount);
  }

  /** Returns the searches since the index was last stored, or 0 while any is pending. */
  public int getUnstoredSearchCount() {
    return pendingSearchCount > 0 ? 0 : unstoredSearchCount;
  }

  /**
   * Runs {@code query} on the index of {@code view}, whose state was marked as {@code position}. A
   * cancelled query keeps its finished searches.
   */
  <T> T runQuery(StateView view, long position, Function<ConflictIndex, T> query) {
    synchronized (idleLock) {
      queryCount++;
    }
    try {
      synchronized (queryLock) {
        WorkScope.checkCancellation();
        if (index != null && position < indexPosition && !getLog().hasChangesFrom(position)) {
          // Later queries need the present index more than that of an outdated snapshot.
          return query.apply(ConflictIndex.searchAll(view));
        }
        return query.apply(updateIndex(view, position));
      }
    } finally {
      synchronized (idleLock) {
        queryCount--;
      }
    }
  }

  /** Passes the index and its position to {@code action}. Returns null if a query is using it. */
  <T> @Nullable T callIfIdle(BiFunction<ConflictIndex, Long, @Nullable T> action) {
    synchronized (idleLock) {
      if (queryCount > 0) {
        return null;
      }
      T result = index == null ? null : action.apply(index, indexPosition);
      setIndex(index, indexPosition);
      return result;
    }
  }

  ChangeLog getLog() {
    return Objects.requireNonNull(log);
  }

  /** Lets the log discard the changes that neither the index nor its baseline needs. */
  void retainChanges() {
    ConflictBaseline stored = baseline;
    getLog()
        .retainFrom(Math.min(indexPosition, stored == null ? NO_POSITION : stored.getPosition()));
  }

  private ConflictIndex updateIndex(StateView view, long position) {
    ConflictIndex consistent = null; // Any other exception than a cancellation discards the index.
    try {
      ConflictIndex moved = WorkScope.callUnlimited(() -> moveIndex(view, position));
      setIndex(moved, position);
      try {
        moved.runSearches(view.getNodes());
      } catch (ReadCancelledException e) {
        consistent = moved;
        throw e;
      }
      consistent = moved;
      return moved;
    } finally {
      setIndex(consistent, position);
    }
  }

  private ConflictIndex moveIndex(StateView view, long position) {
    long formerPosition = indexPosition;
    indexPosition = Math.min(formerPosition, position);
    retainChanges();
    ConflictBaseline stored = baseline;
    ConflictIndex moved = index;
    long[] changes = moved == null ? null : getLog().listChanges(formerPosition, position);
    if (moved == null && stored != null) {
      changes = stored.listChangesTo(position);
      moved = changes == null ? null : stored.takeStoredIndex();
    }
    if (moved == null || changes == null) {
      return new ConflictIndex(view);
    }
    moved.applyChanges(view.getNodes(), SortedIds.sortDistinct(changes, changes.length));
    return moved;
  }

  private void setIndex(@Nullable ConflictIndex newIndex, long position) {
    index = newIndex;
    indexPosition = newIndex == null ? NO_POSITION : position;
    pendingSearchCount = newIndex == null ? 0 : newIndex.getPendingSearchCount();
    unstoredSearchCount = newIndex == null ? 0 : newIndex.getUnstoredSearchCount();
    if (newIndex != null) {
      retainChanges();
    }
  }
}
