package keel.storage;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import keel.core.NodeRecord;
import org.jspecify.annotations.Nullable;

/** Merges a few sorted runs, given newest first, and yields the newest record of each key. */
final class MergingIterator implements Iterator<NodeRecord> {
  /** A run and its next record. */
  private static final class Cursor {
    final Iterator<NodeRecord> records;
    NodeRecord head;

    Cursor(Iterator<NodeRecord> records) {
      this.records = records;
      head = records.next();
    }
  }

  private Cursor[] cursors = {};
  private Predicate<NodeRecord> filter = _ -> true;
  private @Nullable NodeRecord nextRecord;

  MergingIterator(Iterator<NodeRecord> newest, List<RecordTable> olderTables) {
    addRun(newest);
    for (RecordTable table : olderTables) {
      addRun(table.scanRecords());
    }
  }

  /** Merges the records whose keys are from {@code minKey} to {@code maxKey}, inclusive. */
  MergingIterator(List<RecordTable> tables, long minKey, long maxKey) {
    for (RecordTable table : tables) {
      addRun(table.scanRecords(minKey, maxKey));
    }
  }

  /** Skips each key whose newest record fails {@code test}, and returns this iterator. */
  MergingIterator filterRecords(Predicate<NodeRecord> test) {
    filter = test;
    return this;
  }

  @Override
  public boolean hasNext() {
    while (nextRecord == null && cursors.length > 0) {
      NodeRecord record = takeLowest();
      nextRecord = filter.test(record) ? record : null;
    }
    return nextRecord != null;
  }

  @Override
  public NodeRecord next() {
    NodeRecord record = hasNext() ? nextRecord : null;
    if (record == null) {
      throw new NoSuchElementException();
    }
    nextRecord = null;
    return record;
  }

  private NodeRecord takeLowest() {
    Cursor[] all = cursors;
    NodeRecord lowest = all[0].head;
    for (Cursor cursor : all) {
      lowest = cursor.head.key() < lowest.key() ? cursor.head : lowest;
    }
    for (Cursor cursor : all) {
      if (cursor.head.key() != lowest.key()) {
        continue;
      }
      if (cursor.records.hasNext()) {
        cursor.head = cursor.records.next();
      } else {
        removeCursor(cursor);
      }
    }
    return lowest;
  }

  private void addRun(Iterator<NodeRecord> run) {
    if (run.hasNext()) {
      cursors = Arrays.copyOf(cursors, cursors.length + 1);
      cursors[cursors.length - 1] = new Cursor(run);
    }
  }

  private void removeCursor(Cursor ended) {
    cursors = Arrays.stream(cursors).filter(cursor -> cursor != ended).toArray(Cursor[]::new);
  }
}
