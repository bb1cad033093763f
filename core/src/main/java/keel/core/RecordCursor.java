package keel.core;

import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a {@link NodeStore} in place, for a walk whose keys mostly ascend. Used by
 * one thread.
 */
public interface RecordCursor {
  /**
   * As {@link NodeStore#readRecord}, but returns a reader of the record, which is valid until the
   * next call.
   */
  @Nullable ByteReader openRecord(long key);
}
