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
 * @param millis the time on its clock
 * @param copyId distinguishes its directory from copies
 * @param gaps the edits of {@code version} whose history it lacks
 */
record DeviceReport(
    long millis, long copyId, Counters version, List<EditRange> gaps, Set<Long> blobKeys) {
  byte[] encode() {
    ByteWriter writer = new ByteWriter(256);
    writer.writeLong(millis);
    writer.writeLong(copyId);
    version.writeTo(writer);
    Encodings.writeSet(writer, gaps, EditRanges::writeRange);
    Encodings.writeSet(writer, blobKeys, ByteWriter::writeLong);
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
    return new DeviceReport(
        millis, copyId, version, gaps, Encodings.readSet(reader, ByteReader::readLong));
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
