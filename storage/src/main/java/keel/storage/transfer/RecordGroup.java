package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import keel.core.Hashes;
import keel.core.LittleEndian;
import keel.core.NodeRecord;
import keel.core.RecordScan;

/**
 * Consecutive records of one chunk: the unit that an interrupted transfer reuses. The keys alone
 * determine where a group starts, so a changed record affects no other group.
 *
 * @param digest covers every field of every record
 */
record RecordGroup(long digest, long firstKey, long lastKey) {
  /** A power of 2. Each group takes 8 bytes of the request that resumes a transfer. */
  private static final int MEAN_RECORD_COUNT = 128;

  /** Divides the records of one chunk into groups. Used by one thread. */
  static final class Builder {
    private long digest;
    private long firstKey;
    private long lastKey;

    /** Returns whether the group must be taken before the record with {@code key} is added. */
    boolean endsBefore(long key) {
      return !isEmpty() && (Hashes.mix(key) & (MEAN_RECORD_COUNT - 1)) == 0;
    }

    boolean isEmpty() {
      return firstKey == 0;
    }

    void addRecord(RecordScan record) {
      lastKey = record.key;
      firstKey = isEmpty() ? lastKey : firstKey;
      long lengthAndFlags =
          (long) (record.end - record.start) << 9
              | (long) record.indexFlags << 1
              | (record.isArchivable ? 1 : 0);
      long hash = Hashes.combine(Hashes.combine(digest, record.key), lengthAndFlags);
      if (record.indexFlags != 0) {
        hash = Hashes.combine(Hashes.combine(hash, record.indexValue), record.indexTime);
      }
      int offset = record.start;
      for (; offset + Long.BYTES <= record.end; offset += Long.BYTES) {
        hash = Hashes.mix(hash + LittleEndian.getLong(record.bytes, offset));
      }
      long tail = 0;
      for (; offset < record.end; offset++) {
        tail = tail << Byte.SIZE | (record.bytes[offset] & 0xff);
      }
      digest = Hashes.mix(hash + tail);
    }

    RecordGroup takeGroup() {
      RecordGroup group = new RecordGroup(digest, firstKey, lastKey);
      digest = 0;
      firstKey = 0;
      return group;
    }
  }

  /**
   * Returns {@code records} without the groups of {@code digests}, and reports the digest of each
   * such group to {@code omittedConsumer}, in the order of keys.
   */
  static RecordScan omitGroups(RecordScan records, LongSet digests, LongConsumer omittedConsumer) {
    if (digests.isEmpty()) {
      return records;
    }
    return new RecordScan() {
      private final Builder builder = new Builder();
      private final ArrayDeque<NodeRecord> remaining = new ArrayDeque<>();
      private boolean hasNext = records.advance();

      @Override
      public boolean advance() {
        while (remaining.isEmpty() && hasNext) {
          readGroup();
        }
        if (remaining.isEmpty()) {
          return false;
        }
        assignFrom(remaining.remove());
        return true;
      }

      private void readGroup() {
        List<NodeRecord> group = new ArrayList<>();
        for (; hasNext && !builder.endsBefore(records.key); hasNext = records.advance()) {
          builder.addRecord(records);
          group.add(records.toRecord());
        }
        long digest = builder.takeGroup().digest();
        if (digests.contains(digest)) {
          omittedConsumer.accept(digest);
        } else {
          remaining.addAll(group);
        }
      }
    };
  }
}
