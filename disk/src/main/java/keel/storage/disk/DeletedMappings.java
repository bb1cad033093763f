package keel.storage.disk;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the disk space of files that are deleted but still mapped. A snapshot may read such a file
 * for any time, so only the garbage collector can unmap it, and nothing else makes the collector
 * run for the sake of the disk. Thread-safe.
 */
final class DeletedMappings {
  private record Mapping(WeakReference<ByteBuffer> buffer, long byteCount) {}

  private final long allowedBytes;
  private final Runnable collector;
  private final Map<String, Mapping> mappings = new HashMap<>();
  private final List<Mapping> deleted = new ArrayList<>();
  private long limitBytes;

  /** Runs {@code collector} when {@code allowedBytes} more are held than after its last run. */
  DeletedMappings(long allowedBytes, Runnable collector) {
    this.allowedBytes = allowedBytes;
    this.collector = collector;
    limitBytes = allowedBytes;
  }

  synchronized void recordMapping(String name, ByteBuffer buffer) {
    mappings.put(name, new Mapping(new WeakReference<>(buffer), buffer.capacity()));
  }

  synchronized void recordDeletion(String name) {
    Mapping mapping = mappings.remove(name);
    if (mapping == null) {
      return;
    }
    deleted.add(mapping);
    if (countHeldBytes() > limitBytes) {
      collector.run();
      limitBytes = countHeldBytes() + allowedBytes;
    }
  }

  private long countHeldBytes() {
    deleted.removeIf(mapping -> mapping.buffer().refersTo(null));
    long byteCount = 0;
    for (Mapping mapping : deleted) {
      byteCount += mapping.byteCount();
    }
    return byteCount;
  }
}
