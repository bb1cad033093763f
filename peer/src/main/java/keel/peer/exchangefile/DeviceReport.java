package keel.peer.exchangefile;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.EditRange;
import keel.peer.access.Encodings;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import org.jspecify.annotations.Nullable;

/**
 * What a device durably stored when it wrote an exchange file.
 *
 * @param millis the time on its clock, which {@link #limitTime} may have lowered
 * @param writtenMillis the time on its clock
 * @param copyId distinguishes its directory from copies
 * @param gaps the edits of {@code version} whose history it lacks
 * @param missingBlobCount the pictures that it knew to be missing
 */
record DeviceReport(
    long millis,
    long writtenMillis,
    long copyId,
    Counters version,
    List<EditRange> gaps,
    Set<Long> blobKeys,
    int missingBlobCount) {
  /** Creates the report of a device of which only {@code version} is known. */
  DeviceReport(long millis, Counters version) {
    this(millis, millis, 0, version, List.of(), Set.of(), 0);
  }

  DeviceReport limitTime(long maxMillis) {
    return new DeviceReport(
        Math.min(millis, maxMillis),
        writtenMillis,
        copyId,
        version,
        gaps,
        blobKeys,
        missingBlobCount);
  }

  /**
   * Returns whether this report was written after {@code stored}; both have passed {@link
   * #limitTime}. The device's clock decides, unless there is evidence that it was set back: this
   * report follows the import of {@code stored}, or the same directory has gained edits.
   */
  boolean supersedesReport(DeviceReport stored) {
    return writtenMillis >= stored.writtenMillis
        || (millis == writtenMillis && millis >= stored.millis)
        || (copyId == stored.copyId
            && stored.version.isCoveredBy(version)
            && !version.isCoveredBy(stored.version));
  }

  boolean isFetching() {
    return !gaps.isEmpty() || missingBlobCount > 0;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter(256);
    writer.writeLong(millis);
    writer.writeLong(copyId);
    version.writeTo(writer);
    Encodings.writeSet(writer, gaps, EditRanges::writeRange);
    Encodings.writeSet(writer, blobKeys, ByteWriter::writeLong);
    writer.writeVarint(missingBlobCount);
    writer.writeLong(writtenMillis);
    return writer.toByteArray();
  }

  static @Nullable DeviceReport decodeUnlessEmpty(byte[] bytes) {
    return bytes.length == 0 ? null : decode(bytes);
  }

  static DeviceReport decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    long millis = reader.readLong();
    long copyId = reader.readLong();
    Counters version = Counters.readFrom(reader);
    List<EditRange> gaps = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      gaps.add(EditRanges.readRange(reader));
    }
    Set<Long> blobKeys = Encodings.readSet(reader, ByteReader::readLong);
    // A report of format 4 ends here.
    int missingBlobCount = reader.hasRemaining() ? reader.readInt(Integer.MAX_VALUE) : 0;
    long writtenMillis = reader.hasRemaining() ? reader.readLong() : millis;
    return new DeviceReport(
        millis, writtenMillis, copyId, version, gaps, blobKeys, missingBlobCount);
  }

  /** Returns, for each site, the counter up to which the device stores every edit itself. */
  Counters computeStoredVersion() {
    Counters stored = Counters.copyOf(version);
    for (EditRange gap : gaps) {
      gap.to()
          .forEachSite(
              (site, _) ->
                  stored.setCounter(
                      site, Math.min(stored.getCounter(site), gap.from().getCounter(site))));
    }
    return stored;
  }
}
