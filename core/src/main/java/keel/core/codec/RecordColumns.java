package keel.core.codec;

import java.util.List;
import keel.core.MalformedDataException;
import keel.core.RecordScan;

/**
 * Converts a run of records to the columns that a join transfers, and back to the same bytes. Each
 * column holds one field, so that a compressor which knows only the frequencies of its bytes comes
 * near to its entropy. See journal/history-record-size.md.
 *
 * <p>The columns are those of the {@link TokenDictionary}; the {@link BitStream}; for each record
 * its key minus the previous one, times 2, plus 1 if it is indexed; the index flags, value and time
 * of those that are; and the columns of the {@link NodeTranscoder}.
 */
public final class RecordColumns {
  private RecordColumns() {}

  /** Returns the strings of {@code scans}, for {@link TokenDictionary#fromSample}. */
  public static byte[] collectStrings(List<RecordScan> scans) {
    ColumnSet columns = new ColumnSet();
    columns.startEncoding();
    splitRecords(scans, columns);
    return columns.strings.toByteArray();
  }

  /** Replaces the content of {@code columns}. Whether a record is archivable is not encoded. */
  public static void encodeRecords(
      RecordScan records, TokenDictionary dictionary, ColumnSet columns) {
    columns.startEncoding();
    TokenDictionary.Columns text = new TokenDictionary.Columns(columns);
    splitRecords(List.of(records), columns);
    dictionary.encodeText(columns.strings, text);
  }

  /**
   * Returns the records of {@code source}, and reuses the arrays of {@code columns}. Bad input
   * throws {@link MalformedDataException}, possibly after wrong records were returned.
   */
  public static RecordScan decodeRecords(
      ColumnSet.Source source, TokenDictionary dictionary, ColumnSet columns) {
    columns.startDecoding(source);
    try {
      dictionary.decodeText(new TokenDictionary.Columns(columns), columns.strings);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the columns of the text are inconsistent");
    }
    return new Decoder(columns);
  }

  private static final class Decoder extends RecordScan {
    private final ColumnSet columns;
    private final BitStream bits;
    private final Column keys;
    private final Column index;
    private final NodeTranscoder transcoder;

    Decoder(ColumnSet columns) {
      this.columns = columns;
      bits = new BitStream(columns.nextColumn());
      keys = columns.nextColumn();
      index = columns.nextColumn();
      transcoder = new NodeTranscoder(columns, bits);
    }

    @Override
    public boolean advance() {
      if (keys.position >= keys.limit) {
        bits.finishBits();
        columns.checkConsumed();
        return false;
      }
      try {
        long tag = bits.readNumber(keys);
        key += tag >>> 1;
        boolean isIndexed = (tag & 1) != 0;
        indexFlags = isIndexed ? index.readByte() : 0;
        indexValue = isIndexed ? bits.readNumber(index) : 0;
        indexTime = isIndexed ? bits.readNumber(index) : 0;
        transcoder.copyRecord(this);
        return true;
      } catch (IndexOutOfBoundsException e) {
        throw new MalformedDataException("the columns are inconsistent at record " + key);
      }
    }
  }

  private static void splitRecords(List<RecordScan> scans, ColumnSet columns) {
    BitStream bits = new BitStream(columns.nextColumn());
    Column keys = columns.nextColumn();
    Column index = columns.nextColumn();
    NodeTranscoder transcoder = new NodeTranscoder(columns, bits);
    long previousKey = 0;
    for (RecordScan record : scans) {
      while (record.advance()) {
        boolean isIndexed = record.indexFlags != 0;
        bits.writeNumber(keys, (record.key - previousKey) << 1 | (isIndexed ? 1 : 0));
        previousKey = record.key;
        if (isIndexed) {
          index.writeByte(record.indexFlags);
          bits.writeNumber(index, record.indexValue);
          bits.writeNumber(index, record.indexTime);
        }
        try {
          transcoder.copyRecord(record);
        } catch (IndexOutOfBoundsException e) {
          throw new MalformedDataException("record " + record.key + " is truncated");
        }
      }
    }
    bits.finishBits();
  }
}
