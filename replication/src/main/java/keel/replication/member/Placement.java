package keel.replication.member;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * Where a device is in the overlay. It is gossiped, and not stored.
 *
 * @param zoneId a random number that the peers of one zone share, or 0 if it is unknown
 * @param uplinkDeviceId the device id of a gateway's parent, and -1 for any other peer
 */
public record Placement(int zoneId, int uplinkDeviceId) {
  public static final Placement UNKNOWN = new Placement(0, -1);

  public static Placement readFrom(ByteReader reader) {
    return new Placement(reader.readInt(Integer.MAX_VALUE), (int) (reader.readVarint() - 1));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(zoneId);
    writer.writeVarint(uplinkDeviceId + 1L);
  }
}
