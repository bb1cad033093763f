package keel.storage.checkpoint;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.storage.table.RecordTable;

/**
 * Decides which stored replies have expired. Two consecutive intervals of {@link
 * ReplyIndex#RETENTION_MILLIS} must have passed: one up to a later reply, and one since. A
 * correction of the clock, of any size and also across a restart, lengthens only one of them. The
 * times of one checkpoint's replies never decrease.
 *
 * <p>In a table, a 0 and the first log of the reply's checkpoint precede its time. A reply of
 * format 1 or 2 lacks both, and counts as earlier than all others.
 */
final class ReplyExpiry {
  private record Age(long firstLog, long timeMillis) {}

  /** A table is in the order of hashes, so its first replies are a random sample. */
  private static final int SAMPLED_REPLY_COUNT = 256;

  /**
   * By first log: the time before which the replies of that or an earlier checkpoint have expired.
   */
  private final TreeMap<Long, Long> minRetainedMillis = new TreeMap<>();

  ReplyExpiry(List<RecordTable> tables, long nowMillis) {
    for (RecordTable table : tables) {
      RecordScan records = table.scanRecords();
      for (int index = 0; index < SAMPLED_REPLY_COUNT && records.advance(); index++) {
        Age age = decodeAge(records);
        if (nowMillis - age.timeMillis() > ReplyIndex.RETENTION_MILLIS) {
          minRetainedMillis.merge(
              age.firstLog(), age.timeMillis() - ReplyIndex.RETENTION_MILLIS, Math::max);
        }
      }
    }
    long maxMillis = Long.MIN_VALUE;
    for (Map.Entry<Long, Long> entry : minRetainedMillis.descendingMap().entrySet()) {
      maxMillis = Math.max(maxMillis, entry.getValue());
      entry.setValue(maxMillis);
    }
  }

  /** Returns {@code reply} as the checkpoint with {@code firstLog} stores it. */
  static NodeRecord addFirstLog(NodeRecord reply, long firstLog) {
    byte[] bytes = reply.bytes();
    int keyEnd = skipKey(bytes).getPosition();
    ByteWriter writer = new ByteWriter(bytes.length + Long.BYTES);
    writer.writeBytes(bytes, 0, keyEnd);
    writer.writeVarint(0);
    writer.writeVarint(firstLog);
    writer.writeBytes(bytes, keyEnd, bytes.length - keyEnd);
    return new NodeRecord(reply.key(), writer.toByteArray());
  }

  /** Reads the fields that follow the key of a reply, up to its time. */
  static long readTimeMillis(ByteReader reader) {
    return readAge(reader).timeMillis();
  }

  static long decodeTimeMillis(NodeRecord reply) {
    return readTimeMillis(skipKey(reply.bytes()));
  }

  boolean isKept(RecordScan reply) {
    Age age = decodeAge(reply);
    Map.Entry<Long, Long> later = minRetainedMillis.ceilingEntry(age.firstLog());
    return later == null || age.timeMillis() >= later.getValue();
  }

  private static Age decodeAge(RecordScan reply) {
    return readAge(skipKey(reply.toRecord().bytes()));
  }

  private static Age readAge(ByteReader reader) {
    long timeMillis = reader.readVarint();
    return timeMillis == 0
        ? new Age(reader.readVarint(), reader.readVarint())
        : new Age(0, timeMillis);
  }

  private static ByteReader skipKey(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    reader.advance(reader.readCount());
    return reader;
  }
}
