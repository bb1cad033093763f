package keel.core;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Moves through records in ascending order of key, without a copy of each. The fields are those of
 * the current {@link NodeRecord}, and are valid until the next {@link #advance}. Used by one
 * thread.
 */
public abstract class RecordScan {
  public long key;

  /** Has the record's bytes from {@link #start} to before {@link #end}. */
  public byte[] bytes = {};

  public int start;
  public int end;
  public boolean isArchivable;
  public int indexFlags;
  public long indexValue;
  public long indexTime;

  /** Moves to the first or next record, and returns false if there is none. */
  public abstract boolean advance();

  public static RecordScan fromIterator(Iterator<NodeRecord> records) {
    return new RecordScan() {
      @Override
      public boolean advance() {
        if (!records.hasNext()) {
          return false;
        }
        assignFrom(records.next());
        return true;
      }
    };
  }

  /** Returns a copy of the current record. */
  public final NodeRecord toRecord() {
    return new NodeRecord(
        key,
        Arrays.copyOfRange(bytes, start, end),
        isArchivable,
        indexFlags,
        indexValue,
        indexTime);
  }

  /** Returns copies of the remaining records. */
  public final Iterator<NodeRecord> toIterator() {
    return new Iterator<>() {
      private boolean isAtNext;

      @Override
      public boolean hasNext() {
        isAtNext = isAtNext || advance();
        return isAtNext;
      }

      @Override
      public NodeRecord next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        isAtNext = false;
        return toRecord();
      }
    };
  }

  protected final void assignFrom(NodeRecord record) {
    key = record.key();
    bytes = record.bytes();
    start = 0;
    end = bytes.length;
    isArchivable = record.isArchivable();
    indexFlags = record.indexFlags();
    indexValue = record.indexValue();
    indexTime = record.indexTime();
  }

  protected final void assignFrom(RecordScan other) {
    key = other.key;
    bytes = other.bytes;
    start = other.start;
    end = other.end;
    isArchivable = other.isArchivable;
    indexFlags = other.indexFlags;
    indexValue = other.indexValue;
    indexTime = other.indexTime;
  }
}
