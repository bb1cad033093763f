package keel.core.codec;

import java.util.ArrayList;
import java.util.List;
import keel.core.MalformedDataException;

/**
 * The columns of one run of records, which the encoder and the decoder request in the same order.
 * The next run reuses their arrays. Used by one thread at a time.
 */
public final class ColumnSet {
  /** Receives the content of a column, which is valid only during the call. */
  public interface ColumnConsumer {
    void accept(byte[] bytes, int length);
  }

  /** Each string of the records and a terminator; a {@link TokenDictionary} codes them. */
  final Column strings = new Column(new byte[0]);

  boolean isEncoding;

  private final List<Column> columns = new ArrayList<>();
  private int filledCount;
  private int requestedCount;

  /** Empties the set, for {@link #addColumn}. */
  public void startDecoding() {
    startRun(false);
  }

  /** Adds a column, and returns the array whose first {@code length} bytes the caller fills. */
  public byte[] addColumn(int length) {
    Column column = resetColumn(filledCount++);
    if (column.bytes.length < length) {
      column.bytes = new byte[length + length / 4];
    }
    column.limit = length;
    return column.bytes;
  }

  /** Reports the columns that {@link RecordColumns#encodeRecords} has written, in order. */
  public void forEachColumn(ColumnConsumer consumer) {
    columns.subList(0, requestedCount).forEach(c -> consumer.accept(c.bytes, c.position));
  }

  void startRun(boolean encodes) {
    isEncoding = encodes;
    filledCount = 0;
    requestedCount = 0;
    strings.position = 0;
  }

  Column nextColumn() {
    if (isEncoding) {
      return resetColumn(requestedCount++);
    }
    if (requestedCount == filledCount) {
      throw new MalformedDataException("column " + filledCount + " is missing");
    }
    return columns.get(requestedCount++);
  }

  /** Throws unless each column was read exactly to its end, and not into an earlier run's bytes. */
  void checkConsumed() {
    for (int index = 0; index < filledCount; index++) {
      Column column = columns.get(index);
      if (column.position != column.limit) {
        throw new MalformedDataException(
            "column %d was read to %d, expected %d"
                .formatted(index, column.position, column.limit));
      }
    }
    if (strings.position != strings.limit) {
      throw new MalformedDataException("the number of strings differs from that of the records");
    }
  }

  private Column resetColumn(int index) {
    if (index == columns.size()) {
      columns.add(new Column(new byte[0]));
    }
    Column column = columns.get(index);
    column.position = 0;
    return column;
  }
}
