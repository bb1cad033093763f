package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import keel.core.WorkScope;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a document's {@link ConflictIndex} between snapshots. The document's thread reports changes
 * without waiting for a query; queries run on any thread, one at a time.
 */
public final class ConflictCache {
  /** Null until the first snapshot. */
  private volatile @Nullable ChangeLog log;

  private @Nullable ConflictIndex index;

  /** The position in the log that the index reflects. */
  private long indexPosition;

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
    for (Node node : nodes.getTouchedNodes()) {
      Node before = NodeTable.getBefore(node);
      current.addChange(
          before != null && areEqualExceptChildren(before, node) ? ~node.id : node.id);
    }
    nodes.pendingStates.forEachId(current::addChange);
  }

  @SuppressWarnings("ReferenceEquality") // A text is immutable, and equals would read all of it.
  private static boolean areEqualExceptChildren(Node before, Node after) {
    return before.text == after.text
        && before.placement == after.placement
        && before.state == after.state
        && before.isListed == after.isListed
        && before.isPinned == after.isPinned
        && before.mayHaveLateEdit == after.mayHaveLateEdit
        && Arrays.equals(before.getEntries(), after.getEntries())
        && Arrays.equals(before.getEffectiveEntries(), after.getEffectiveEntries());
  }

  /** Returns the cache of a fork. It records changes only if this one is being queried. */
  public ConflictCache createFork() {
    ConflictCache fork = new ConflictCache();
    ChangeLog current = log;
    if (current != null && current.hasReader()) {
      ChangeLog forkLog = new ChangeLog();
      forkLog.retainFrom(0);
      fork.log = forkLog;
    }
    return fork;
  }

  /** Records the changes of {@code fork}, whose state the document has taken over. */
  public void addFork(ConflictCache fork) {
    ChangeLog current = log;
    if (current != null) {
      current.addFork(fork.log);
    }
  }

  /**
   * Runs {@code query} on the index of {@code view}, whose state was marked as {@code position}.
   */
  synchronized <T> T runQuery(StateView view, long position, Function<ConflictIndex, T> query) {
    WorkScope.checkCancellation();
    // A cancelled update would discard the index, which the next query needs.
    return query.apply(WorkScope.callUnlimited(() -> updateIndex(view, position)));
  }

  private ConflictIndex updateIndex(StateView view, long position) {
    ChangeLog current = Objects.requireNonNull(log);
    current.retainFrom(Math.min(indexPosition, position));
    long[] changes = current.listChanges(indexPosition, position);
    ConflictIndex updated = index;
    index = null; // An exception leaves it incomplete.
    if (updated == null || changes == null) {
      updated = new ConflictIndex(view);
    } else {
      updated.applyChanges(view.getNodes(), new LongOpenHashSet(changes));
    }
    index = updated;
    indexPosition = position;
    current.retainFrom(position);
    return updated;
  }
}
