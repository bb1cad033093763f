package keel.replication.holding;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.replication.version.Counters;

/**
 * A device's statement that some edits are durable on it.
 *
 * @param counters a lower bound of its version
 * @param isFetching as in {@link Holding}
 */
public record Receipt(long deviceKey, long millis, boolean isFetching, Counters counters) {
  /** A receipt lists the sites that changed last, so that its size does not grow with the years. */
  public static final int MAX_SITE_COUNT = 2048;

  static Receipt readFrom(ByteReader reader) {
    return new Receipt(
        reader.readLong(), reader.readVarint(), reader.readInt(1) == 1, Counters.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(deviceKey);
    writer.writeVarint(millis);
    writer.writeByte(isFetching ? 1 : 0);
    counters.writeTo(writer);
  }

  Holding describeEdit(Id edit) {
    return new Holding(deviceKey, false, counters.contains(edit), isFetching, millis);
  }
}
