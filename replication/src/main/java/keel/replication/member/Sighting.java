package keel.replication.member;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.PeerAddress;

/**
 * The state of a device that holds the manual, when some peer last heard from it at one address.
 *
 * @param deviceKey as in {@link keel.replication.Link#getDeviceKey}
 * @param lastSeenMillis the wall-clock time
 * @param idCount the sum of the counters of its version
 * @param needsUpgrade whether it ran a release with an older wire protocol
 */
public record Sighting(
    PeerAddress address,
    int deviceId,
    long deviceKey,
    long lastSeenMillis,
    long idCount,
    boolean needsUpgrade,
    Placement placement) {
  /** The encodings, each of which appends fields to the previous one. */
  public enum Format {
    /** Ends after the id count. */
    FIRST_RELEASE,
    /** Ends after the device key. */
    STORED,
    GOSSIP
  }

  static Sighting readFrom(ByteReader reader, long nowMillis, Format format) {
    boolean isCurrentFormat = format != Format.FIRST_RELEASE;
    PeerAddress address = MemberTable.readAddress(reader);
    int deviceId = reader.readInt(Integer.MAX_VALUE);
    long lastSeenMillis = nowMillis - Math.max(0, reader.readVarint());
    long idCount = reader.readVarint();
    boolean needsUpgrade = isCurrentFormat && reader.readInt(1) == 1;
    long deviceKey = isCurrentFormat ? reader.readLong() : 0;
    Placement placement = format == Format.GOSSIP ? Placement.readFrom(reader) : Placement.UNKNOWN;
    return new Sighting(
        address, deviceId, deviceKey, lastSeenMillis, idCount, needsUpgrade, placement);
  }

  void writeTo(ByteWriter writer, long nowMillis, Format format) {
    MemberTable.writeAddress(writer, address);
    writer.writeVarint(deviceId);
    writer.writeVarint(Math.max(0, nowMillis - lastSeenMillis));
    writer.writeVarint(idCount);
    writer.writeByte(needsUpgrade ? 1 : 0);
    writer.writeLong(deviceKey);
    if (format == Format.GOSSIP) {
      placement.writeTo(writer);
    }
  }

  /** Returns the device key, or the device id if the key is unknown. */
  public long getIdentity() {
    return deviceKey != 0 ? deviceKey : deviceId;
  }
}
