package keel.core.property;

import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import keel.core.NodeRecord;
import keel.core.NodeStore;

/** Adds each lookup of a record in {@code store} to {@code readCount}. */
record CountingStore(NodeStore store, AtomicInteger readCount) implements NodeStore {
  @Override
  public byte[] readRecord(long key) {
    readCount.incrementAndGet();
    return store.readRecord(key);
  }

  @Override
  public byte[] readHeader() {
    return store.readHeader();
  }

  @Override
  public boolean hasMemoryArea() {
    return store.hasMemoryArea();
  }

  @Override
  public void forEachIndexed(int mask, long value, IndexConsumer consumer) {
    store.forEachIndexed(mask, value, consumer);
  }

  @Override
  public Iterator<NodeRecord> scanRecords() {
    return store.scanRecords();
  }

  @Override
  public void forEachLiveRecord(RecordVisitor visitor) {
    store.forEachLiveRecord(visitor);
  }
}
