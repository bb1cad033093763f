package keel.core.codec;

import java.util.Iterator;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;

/**
 * Converts a run of live records to the columns that a join transfers, and back to the same bytes.
 * Each column holds one field, so that a compressor which knows only the frequencies of its bytes
 * comes near to its entropy. See journal/history-record-size.md.
 *
 * <p>The columns are those of the {@link TokenDictionary}; the {@link BitStream}; for each record
 * its key minus the previous one, times 2, plus 1 if it is indexed; the index flags, value and time
 * of those that are; and the columns of the {@link NodeTranscoder}.
 */
public final class RecordColumns {
  private RecordColumns() {}

  /** Returns the strings of {@code records}, for {@link TokenDictionary#fromSample}. */
  public static byte[] collectStrings(Iterator<NodeRecord> records) {
    ColumnSet columns = new ColumnSet();
    columns.startRun(true);
    splitRecords(records, columns);
    return columns.strings.toByteArray();
  }

  /**
   * Replaces the content of {@code columns}. The keys of {@code records} must ascend. Whether a
   * record is archivable is not encoded.
   */
  public static void encodeRecords(
      Iterator<NodeRecord> records, TokenDictionary dictionary, ColumnSet columns) {
    columns.startRun(true);
    TokenDictionary.Columns text = new TokenDictionary.Columns(columns);
    splitRecords(records, columns);
    dictionary.encodeText(columns.strings, text);
  }

  /**
   * Reports the records in order. Bad input throws {@link MalformedDataException}, possibly after
   * wrong records were reported.
   */
  public static void decodeRecords(
      ColumnSet columns, TokenDictionary dictionary, Consumer<NodeRecord> consumer) {
    long key = 0;
    try {
      dictionary.decodeText(new TokenDictionary.Columns(columns), columns.strings);
      BitStream bits = new BitStream(columns.nextColumn());
      Column keys = columns.nextColumn();
      Column index = columns.nextColumn();
      NodeTranscoder transcoder = new NodeTranscoder(columns, bits);
      while (keys.position < keys.limit) {
        long tag = bits.readNumber(keys);
        key += tag >>> 1;
        boolean isIndexed = (tag & 1) != 0;
        int flags = isIndexed ? index.readByte() : 0;
        long value = isIndexed ? bits.readNumber(index) : 0;
        long time = isIndexed ? bits.readNumber(index) : 0;
        byte[] bytes = transcoder.copyRecord(key, keys.bytes);
        consumer.accept(new NodeRecord(key, bytes, false, flags, value, time));
      }
      columns.checkConsumed();
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the columns are inconsistent at record " + key);
    }
  }

  private static void splitRecords(Iterator<NodeRecord> records, ColumnSet columns) {
    BitStream bits = new BitStream(columns.nextColumn());
    Column keys = columns.nextColumn();
    Column index = columns.nextColumn();
    NodeTranscoder transcoder = new NodeTranscoder(columns, bits);
    for (long previousKey = 0; records.hasNext(); ) {
      NodeRecord record = records.next();
      boolean isIndexed = record.indexFlags() != 0;
      bits.writeNumber(keys, (record.key() - previousKey) << 1 | (isIndexed ? 1 : 0));
      previousKey = record.key();
      if (isIndexed) {
        index.writeByte(record.indexFlags());
        bits.writeNumber(index, record.indexValue());
        bits.writeNumber(index, record.indexTime());
      }
      try {
        transcoder.copyRecord(record.key(), record.bytes());
      } catch (IndexOutOfBoundsException e) {
        throw new MalformedDataException("record " + record.key() + " is truncated");
      }
    }
    bits.flushBits();
  }
}
