package keel.core.view;

import java.util.OptionalLong;
import java.util.function.Supplier;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what has changed between a document's stored {@link ConflictIndex} and its checkpoint. A
 * start repeats only the searches that those changes and the replayed log affect. Thread-safe.
 */
public final class ConflictBaseline {
  /**
   * At least the changes between the stored index and the checkpoint {@code checkpointId}.
   *
   * @param changes as in a {@link ChangeLog}, distinct and ascending
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Difference(String checkpointId, long[] changes) {}

  private final ConflictCache cache;
  private String checkpointId;
  private long checkpointPosition;

  /** Those between the stored index and {@link #position}; null if no usable index is stored. */
  private long @Nullable [] changes;

  private long position;

  /** Null once the index is in memory. */
  private @Nullable Supplier<@Nullable ByteReader> source;

  ConflictBaseline(ConflictCache cache, String checkpointId, long checkpointPosition) {
    this.cache = cache;
    this.checkpointId = checkpointId;
    this.checkpointPosition = checkpointPosition;
  }

  /**
   * Has the first query start from a stored index, which differs from the checkpoint by {@code
   * storedChanges}. {@code reader} returns a result of {@link #encodeIndex}, or null if it is lost.
   */
  public synchronized void setStoredIndex(
      long[] storedChanges, Supplier<@Nullable ByteReader> reader) {
    changes = storedChanges;
    position = checkpointPosition;
    source = reader;
  }

  /** Says that the committed checkpoint {@code id} has the state of {@code snapshot}. */
  public synchronized void moveToCheckpoint(String id, StateView snapshot) {
    checkpointId = id;
    checkpointPosition = snapshot.header.changePosition;
    if (checkpointPosition > position) {
      changes = listChangesTo(checkpointPosition);
      position = checkpointPosition;
    }
    cache.retainChanges();
  }

  /** Returns null if no usable index is stored. */
  public synchronized @Nullable Difference findDifference() {
    long[] found = listChangesTo(checkpointPosition);
    return found == null ? null : new Difference(checkpointId, found);
  }

  /**
   * Encodes the index, which counts as the stored one from now on. Returns null if it is in use, is
   * incomplete, or differs from the checkpoint in unknown nodes.
   */
  public byte @Nullable [] encodeIndex() {
    return cache.callIfIdle(
        (index, indexPosition) ->
            index.getPendingSearchCount() == 0 && restartAt(indexPosition)
                ? index.encodeIndex()
                : null);
  }

  /** Returns the earliest position in the log that this needs. */
  synchronized long getPosition() {
    return changes == null ? checkpointPosition : Math.min(position, checkpointPosition);
  }

  /** Returns about the size of {@link #listChangesTo} for the present state. */
  synchronized OptionalLong countChanges() {
    return changes == null || source == null
        ? OptionalLong.empty()
        : OptionalLong.of(changes.length + cache.getLog().getPosition() - position);
  }

  /** Returns null if some changes are unknown, or so many that a full search is no slower. */
  synchronized long @Nullable [] listChangesTo(long target) {
    long[] logged = changes == null ? null : cache.getLog().listChanges(position, target);
    long[] union =
        changes == null || logged == null ? null : SortedIds.computeUnion(changes, logged);
    return union == null || union.length > ChangeLog.MAX_CAPACITY ? null : union;
  }

  /** Returns the index that the document was opened with, at most once; or null. */
  @Nullable ConflictIndex takeStoredIndex() {
    Supplier<@Nullable ByteReader> reader;
    synchronized (this) {
      reader = source;
      source = null;
    }
    ByteReader input = reader == null ? null : reader.get();
    try {
      return input == null ? null : new ConflictIndex(input);
    } catch (MalformedDataException _) {
      return null;
    }
  }

  private synchronized boolean restartAt(long indexPosition) {
    if (!cache.getLog().hasChangesFrom(Math.min(indexPosition, checkpointPosition))) {
      return false;
    }
    changes = new long[0];
    position = indexPosition;
    source = null;
    return true;
  }
}
