package keel.replication.holding;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.replication.version.Counters;

/**
 * A device's statement that some edits are durable on it.
 *
 * @param counters a lower bound of its version
 * @param isFetching as in {@link Holding}
 * @param bucketDigests the {@link SiteBuckets#computeDigests digests} of its whole version if
 *     {@code counters} omits sites, else empty
 */
public record Receipt(
    long deviceKey, long millis, boolean isFetching, Counters counters, LongList bucketDigests) {
  /** A receipt lists the sites that changed last, so that its size does not grow with the years. */
  public static final int MAX_SITE_COUNT = 2048;

  private static final int IS_FETCHING = 1;
  private static final int HAS_DIGESTS = 2;

  public Receipt(long deviceKey, long millis, boolean isFetching, Counters counters) {
    this(deviceKey, millis, isFetching, counters, LongList.of());
  }

  static Receipt readFrom(ByteReader reader) {
    long deviceKey = reader.readLong();
    long millis = reader.readVarint();
    int flags = reader.readInt(IS_FETCHING | HAS_DIGESTS);
    Counters counters = Counters.readFrom(reader);
    long[] digests = new long[(flags & HAS_DIGESTS) == 0 ? 0 : SiteBuckets.BUCKET_COUNT];
    Arrays.setAll(digests, _ -> reader.readLong());
    return new Receipt(
        deviceKey, millis, (flags & IS_FETCHING) != 0, counters, LongList.of(digests));
  }

  Receipt withCounters(Counters newCounters) {
    return new Receipt(deviceKey, millis, isFetching, newCounters, bucketDigests);
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(deviceKey);
    writer.writeVarint(millis);
    writer.writeByte((isFetching ? IS_FETCHING : 0) | (bucketDigests.isEmpty() ? 0 : HAS_DIGESTS));
    counters.writeTo(writer);
    bucketDigests.forEach(writer::writeLong);
  }

  Holding describeEdit(Id edit) {
    return new Holding(deviceKey, false, counters.contains(edit), isFetching, millis);
  }
}
