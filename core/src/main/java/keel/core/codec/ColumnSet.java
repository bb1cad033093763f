package keel.core.codec;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import keel.core.MalformedDataException;

/**
 * The columns of one run of records, which the encoder and the decoder request in the same order.
 * Used by one thread.
 */
final class ColumnSet {
  final boolean isEncoding;

  /** Each string of the records and a terminator; a {@link TokenDictionary} codes them. */
  final Column strings;

  final BitStream bits;

  private final Iterator<byte[]> received;
  private final List<Column> columns = new ArrayList<>();

  /** Creates empty columns for encoding. */
  ColumnSet() {
    this(true, List.of(), new byte[0]);
  }

  /** Opens the result of {@link #finishColumns} for decoding. */
  ColumnSet(List<byte[]> received, byte[] strings) {
    this(false, received, strings);
  }

  private ColumnSet(boolean isEncoding, List<byte[]> received, byte[] strings) {
    this.isEncoding = isEncoding;
    this.received = received.iterator();
    this.strings = new Column(strings);
    bits = new BitStream(nextColumn());
  }

  Column nextColumn() {
    if (!isEncoding && !received.hasNext()) {
      throw new MalformedDataException("column " + columns.size() + " is missing");
    }
    Column column = new Column(isEncoding ? new byte[0] : received.next());
    columns.add(column);
    return column;
  }

  /** Returns the content of each column but the strings. */
  List<byte[]> finishColumns() {
    bits.flushBits();
    return columns.stream().map(Column::toByteArray).toList();
  }
}
