package keel.core;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** An immutable checkpoint: a header and one {@link NodeRecord} for each node. Thread-safe. */
public interface NodeStore {
  /** Selects every index value. */
  long ANY_VALUE = -1;

  /** Receives the index fields of a record. */
  interface IndexConsumer {
    void accept(long key, int indexFlags, long indexValue, long indexTime);
  }

  /** Receives the bytes of a record as a range of an array that is valid only during the call. */
  interface RecordVisitor {
    /**
     * Returns the first index of interest from {@code from} on, or {@code to}. The range may hold
     * several records. A store may skip a record without such an index, unless it is {@link
     * #isAlwaysVisited}.
     */
    int findCandidate(byte[] bytes, int from, int to);

    boolean isAlwaysVisited(byte firstByte);

    /** Returns false if the visitor needs no record with a higher key. */
    boolean visitRecord(long key, byte[] bytes, int from, int to);
  }

  /** Returns the header; an empty array stands for a document without edits. */
  byte[] readHeader();

  /** Returns false if a method may throw {@link ArchiveUnavailableException}. */
  boolean hasMemoryArea();

  /**
   * Returns the bytes of the newest record with {@code key}, or null if there is none.
   *
   * @throws ArchiveUnavailableException if the record may be in an archive that is not fetched
   */
  byte @Nullable [] readRecord(long key);

  /** Returns a cursor for one thread. */
  default RecordCursor openCursor() {
    return key -> {
      byte[] record = readRecord(key);
      return record == null ? null : new ByteReader(record);
    };
  }

  /**
   * Reports each record that has an index flag of {@code mask} and the index value {@code value},
   * in any order. It may also report superseded records; the caller checks the newest one. It omits
   * the records that are not fetched.
   */
  void forEachIndexed(int mask, long value, IndexConsumer consumer);

  /**
   * Returns the newest record of each key, in ascending order of key.
   *
   * @throws ArchiveUnavailableException if the archive is not fetched
   */
  Iterator<NodeRecord> scanRecords();

  /** As {@link #scanRecords}, but omits an archive that is not fetched. */
  default Iterator<NodeRecord> scanFetchedRecords() {
    return scanRecords();
  }

  /**
   * Reports each record that is not archivable, in any order, and never needs the archive. It may
   * also report archivable and superseded records; the caller checks the newest one.
   */
  void forEachLiveRecord(RecordVisitor visitor);

  /**
   * As {@link #forEachLiveRecord}, for at least the records that it omits.
   *
   * <p>Without the memory area, those are the records that were archived since the join.
   */
  default void forEachArchivedRecord(RecordVisitor visitor) {
    scanRecords()
        .forEachRemaining(
            record -> visitor.visitRecord(record.key(), record.bytes(), 0, record.bytes().length));
  }
}
