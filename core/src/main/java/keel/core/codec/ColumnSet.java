package keel.core.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one run of records, which the encoder and the decoder request in the same order.
 * The next run reuses their arrays. Used by one thread at a time.
 */
public final class ColumnSet {
  /** Receives the content of a column, which is valid only during the call. */
  public interface ColumnConsumer {
    /**
     * Receives one column.
     *
     * @param isText whether the bytes are characters, whose sequences repeat, rather than
     *     independent symbols
     */
    void accept(byte[] bytes, int length, boolean isText);
  }

  /** Supplies the columns that a {@link ColumnConsumer} has received, in order. */
  public interface Source {
    /** Puts the next column at the start of the array that {@code allocator} has for its length. */
    void readColumn(IntFunction<byte[]> allocator);
  }

  /** Each string of the records and a terminator; a {@link TokenDictionary} codes them. */
  final Column strings = new Column(new byte[0]);

  private final List<Column> columns = new ArrayList<>();
  private @Nullable Source source;
  private int requestedCount;

  /** Reports the columns that {@link RecordColumns#encodeRecords} has written, in order. */
  public void forEachColumn(ColumnConsumer consumer) {
    columns.subList(0, requestedCount).forEach(c -> consumer.accept(c.bytes, c.position, c.isText));
  }

  boolean isEncoding() {
    return source == null;
  }

  void startEncoding() {
    startDecoding(null);
  }

  void startDecoding(@Nullable Source newSource) {
    source = newSource;
    requestedCount = 0;
    strings.position = 0;
  }

  /** A column is read only now, so that it is still in the processor's cache when it is used. */
  Column nextColumn() {
    if (requestedCount == columns.size()) {
      columns.add(new Column(new byte[0]));
    }
    Column column = columns.get(requestedCount++);
    column.position = 0;
    if (source != null) {
      source.readColumn(column::resetForReading);
    }
    return column;
  }

  Column nextTextColumn() {
    Column column = nextColumn();
    column.isText = true;
    return column;
  }

  /** Returns the columns of one field, of which earlier fields select one for each value. */
  Column[] nextColumns(int contextCount) {
    Column[] contexts = new Column[contextCount];
    for (int index = 0; index < contextCount; index++) {
      contexts[index] = nextColumn();
    }
    return contexts;
  }

  /** Throws unless each column was read exactly to its end, and not into an earlier run's bytes. */
  void checkConsumed() {
    for (int index = 0; index < requestedCount; index++) {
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
}
