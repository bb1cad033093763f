package keel.core.codec;

import keel.core.MalformedDataException;
import keel.core.RecordScan;
import keel.core.state.PackedIds;

/**
 * Copies the fields of stored records to columns, or back, and returns their values. With one
 * method for both directions, {@link NodeTranscoder} states the layout once. Used by one thread.
 */
final class FieldCopier {
  /** The symbols from this one on are slots of the cache of {@link #copyRepeatedVarint}. */
  private static final int FIRST_CACHE_SYMBOL = 128;

  private static final int CACHE_MISS = 255;

  /** A timestamp is milliseconds times 1,000 plus a small count, and is stored times 2. */
  private static final int STORED_MILLISECOND = 2000;

  private static final int CONTEXT_SLOT_BITS = 12;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final boolean isEncoding;
  private final BitStream bits;
  private final IdModel ids;
  private final Column strings;
  private final Column uncachedValues;
  private final long[] cachedValues = new long[CACHE_MISS - FIRST_CACHE_SYMBOL];
  private final Column record = new Column(new byte[0]);

  /** Pairs of a context of {@link #copyRepeatedId} and its latest id, by the context's hash. */
  private final long[] contextIds = new long[2 << CONTEXT_SLOT_BITS];

  /** The state of {@link NodeEncoder#writeId}. */
  private long latestId;

  private long otherId;

  FieldCopier(ColumnSet columns, BitStream bits) {
    isEncoding = columns.isEncoding();
    this.bits = bits;
    strings = columns.strings;
    ids = new IdModel(bits, columns.nextColumn());
    uncachedValues = columns.nextColumn();
  }

  /** Starts the current record of {@code scan}, of which a decoder has only the key. */
  void startRecord(RecordScan scan) {
    record.position = 0;
    if (isEncoding) {
      record.bytes = scan.bytes;
      record.position = scan.start;
    }
    latestId = scan.key;
    otherId = PackedIds.NONE;
  }

  /** A decoder sets the bytes of {@code scan}. */
  void finishRecord(RecordScan scan) {
    if (!isEncoding) {
      scan.bytes = record.bytes;
      scan.end = record.position;
    } else if (record.position != scan.end) {
      throw new MalformedDataException(
          "record %d has %d bytes, but its fields have %d"
              .formatted(scan.key, scan.end - scan.start, record.position - scan.start));
    }
  }

  int copyByte(Column column) {
    int value = (isEncoding ? record : column).readByte();
    (isEncoding ? column : record).writeByte(value);
    return value;
  }

  long copyVarint(Column column) {
    // A value below 128 is the same byte on both sides.
    Column source = isEncoding ? record : column;
    long value = source.bytes[source.position];
    if (value >= 0) {
      source.position++;
      (isEncoding ? column : record).writeByte((int) value);
    } else if (isEncoding) {
      value = record.readVarint();
      bits.writeNumber(column, value);
    } else {
      value = bits.readNumber(column);
      record.writeVarint(value);
    }
    return value;
  }

  /** Copies a varint as its distance from {@code prediction}. */
  long copyPredictedVarint(Column column, long prediction) {
    long value;
    if (isEncoding) {
      value = record.readVarint();
      bits.writeNumber(column, NodeEncoder.encodeZigzag(value - prediction));
    } else {
      value = prediction + EntryDecoder.decodeZigzag(bits.readNumber(column));
      record.writeVarint(value);
    }
    return value;
  }

  /** Copies a varint of a field that has few distinct values, some of them large. */
  long copyRepeatedVarint(Column column) {
    long value;
    if (isEncoding) {
      value = record.readVarint();
      if (value >= 0 && value < FIRST_CACHE_SYMBOL) {
        column.writeByte((int) value);
        return value;
      }
      int slot = findCacheSlot(value);
      if (cachedValues[slot] == value) {
        column.writeByte(FIRST_CACHE_SYMBOL + slot);
      } else {
        column.writeByte(CACHE_MISS);
        bits.writeNumber(uncachedValues, value);
        cachedValues[slot] = value;
      }
      return value;
    }
    value = column.readByte();
    if (value == CACHE_MISS) {
      value = bits.readNumber(uncachedValues);
      cachedValues[findCacheSlot(value)] = value;
    } else if (value >= FIRST_CACHE_SYMBOL) {
      value = cachedValues[(int) value - FIRST_CACHE_SYMBOL];
    }
    record.writeVarint(value);
    return value;
  }

  /**
   * Copies a stored timestamp. Its symbol is 0 for none, 1 for {@code prediction}, or else 2 plus
   * the distance from that in milliseconds, which the count within the millisecond follows.
   */
  long copyTimestamp(Column column, Column remainders, long prediction) {
    long predictedMillis = prediction / STORED_MILLISECOND;
    if (isEncoding) {
      long value = record.readVarint();
      if (value == 0 || value == prediction) {
        column.writeByte(value == 0 ? 0 : 1);
      } else {
        long millis = Math.floorDiv(value, STORED_MILLISECOND);
        bits.writeNumber(column, 2 + NodeEncoder.encodeZigzag(millis - predictedMillis));
        bits.writeNumber(remainders, value - millis * STORED_MILLISECOND);
      }
      return value;
    }
    long code = bits.readNumber(column);
    long value = code * prediction;
    if (code >= 2) {
      long millis = predictedMillis + EntryDecoder.decodeZigzag(code - 2);
      value = millis * STORED_MILLISECOND + bits.readNumber(remainders);
    }
    record.writeVarint(value);
    return value;
  }

  long copyId(Column column, long prediction) {
    long id;
    if (isEncoding) {
      id = readStoredId();
      ids.writeId(column, id, prediction);
    } else {
      id = ids.readId(column, prediction);
      writeStoredId(id);
    }
    return id;
  }

  /** Copies an id that is probably the latest one with the same {@code context}, if any. */
  long copyRepeatedId(Column column, long context, long defaultPrediction) {
    int slot = 2 * (int) ((context * HASH_MULTIPLIER) >>> (Long.SIZE - CONTEXT_SLOT_BITS));
    long id =
        copyId(column, contextIds[slot] == context ? contextIds[slot + 1] : defaultPrediction);
    contextIds[slot] = context;
    contextIds[slot + 1] = id;
    return id;
  }

  void copyIds(Column column, long idCount, long prediction) {
    for (long count = idCount; count > 0; count--) {
      copyId(column, prediction);
    }
  }

  void copyString() {
    if (isEncoding) {
      strings.copyBytes(record, (int) record.readVarint());
      strings.writeByte(TokenScanner.TERMINATOR);
    } else {
      int length = strings.measureUntil(TokenScanner.TERMINATOR);
      record.writeVarint(length);
      record.copyBytes(strings, length);
      strings.position++;
    }
  }

  private int findCacheSlot(long value) {
    long hash = (value * HASH_MULTIPLIER) >>> Integer.SIZE;
    return (int) ((hash * cachedValues.length) >>> Integer.SIZE);
  }

  private long readStoredId() {
    long code = record.readVarint();
    if (code == 0) {
      return PackedIds.NONE;
    }
    if ((code & 1) != 0) {
      latestId += EntryDecoder.decodeZigzag(code >>> 1);
      return latestId;
    }
    long id =
        (code & 2) != 0
            ? otherId + EntryDecoder.decodeZigzag(code >>> 2)
            : PackedIds.pack((int) (code >>> 2), (int) record.readVarint());
    otherId = latestId;
    latestId = id;
    return id;
  }

  private void writeStoredId(long id) {
    if (id == PackedIds.NONE) {
      record.writeByte(0);
      return;
    }
    int siteIndex = PackedIds.getSiteIndex(id);
    if (siteIndex == PackedIds.getSiteIndex(latestId)) {
      record.writeVarint(NodeEncoder.encodeZigzag(id - latestId) << 1 | 1);
    } else {
      if (siteIndex == PackedIds.getSiteIndex(otherId)) {
        record.writeVarint(NodeEncoder.encodeZigzag(id - otherId) << 2 | 2);
      } else {
        record.writeVarint((long) siteIndex << 2);
        record.writeVarint(PackedIds.getCounter(id));
      }
      otherId = latestId;
    }
    latestId = id;
  }
}
