package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import keel.core.MalformedDataException;
import keel.core.RecordScan;
import keel.storage.table.MergingScan;
import keel.storage.table.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The live or the archivable records that interrupted transfers have stored. A source names a group
 * by its digest only if it would send the same bytes, so the result of a transfer is exactly the
 * checkpoint of its last source. Immutable. See journal/interrupted-join.md.
 */
final class RetainedRecords {
  static final RetainedRecords EMPTY = new RetainedRecords();

  private record StoredGroup(RecordGroup group, List<RecordTable> tables) {}

  private final Long2ObjectMap<StoredGroup> groupsByDigest = new Long2ObjectOpenHashMap<>();

  private RetainedRecords() {}

  /**
   * Returns the {@code groups} that a later transfer has stored in {@code tables}, and those of
   * this object that have higher keys.
   */
  RetainedRecords withGroups(List<RecordGroup> groups, List<RecordTable> tables) {
    long lastKey = groups.isEmpty() ? 0 : groups.getLast().lastKey();
    RetainedRecords result = new RetainedRecords();
    for (StoredGroup stored : groupsByDigest.values()) {
      if (stored.group.firstKey() > lastKey) {
        result.groupsByDigest.put(stored.group.digest(), stored);
      }
    }
    groups.forEach(
        group -> result.groupsByDigest.put(group.digest(), new StoredGroup(group, tables)));
    return result;
  }

  LongSet getDigests() {
    return groupsByDigest.keySet();
  }

  List<RecordTable> listTables() {
    return groupsByDigest.values().stream()
        .flatMap(stored -> stored.tables.stream())
        .distinct()
        .toList();
  }

  /** Returns {@code received} plus the groups of {@code digests}, which ascend by key. */
  RecordScan insertGroups(RecordScan received, long[] digests) {
    if (digests.length == 0) {
      return received;
    }
    ArrayDeque<StoredGroup> groups = new ArrayDeque<>();
    for (long digest : digests) {
      StoredGroup stored = groupsByDigest.get(digest);
      if (stored == null) {
        throw new MalformedDataException("no retained record group has digest " + digest);
      }
      groups.add(stored);
    }
    return new RecordScan() {
      private @Nullable RecordScan groupRecords;
      private boolean isReceivedConsumed = true;
      private boolean hasReceived;

      @Override
      public boolean advance() {
        if (isReceivedConsumed) {
          hasReceived = received.advance();
          isReceivedConsumed = false;
        }
        while (groupRecords == null || !groupRecords.advance()) {
          groupRecords = null;
          StoredGroup next = groups.peek();
          if (next == null || (hasReceived && received.key < next.group.firstKey())) {
            isReceivedConsumed = hasReceived;
            assignFrom(received);
            return hasReceived;
          }
          groups.remove();
          groupRecords = new MergingScan(next.tables, next.group.firstKey(), next.group.lastKey());
        }
        assignFrom(groupRecords);
        return true;
      }
    };
  }
}
