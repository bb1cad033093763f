package keel.replication.engine;

import java.util.HashSet;
import java.util.Set;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.PeerAddress;
import keel.replication.member.Member;
import keel.replication.member.MemberTable;
import keel.replication.member.Placement;
import keel.replication.member.Sighting;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;

/**
 * Writes and reads the start of a hello. Every protocol version begins it in the same way, so that
 * a peer can name one that runs another release.
 *
 * <pre>
 * all versions: magic, protocol version, instance id, host, port, device id + 1 or 0
 * version 5:    then the wall-clock time, the dialer's number of the link, and a heartbeat
 * </pre>
 */
final class Hellos {
  /** Covers the messages, the encodings of edits and compositions, and the merge rules. */
  private static final int PROTOCOL_VERSION = 5;

  /** "KEELLINK" in ASCII, little-endian. */
  private static final long MAGIC = 0x4b4e494c4c45454bL;

  private static final long OLD_RELEASE_BACKOFF_MILLIS = 10_000;
  private static final long MAX_CLOCK_DIFFERENCE_MINUTES = 10;

  private final Context context;
  private final MemberTable table;
  private final Set<Long> reportedOldDevices = new HashSet<>();
  private final Set<Member> reportedClocks = new HashSet<>();
  private long dialedLinkCount;

  Hellos(Context context, MemberTable table) {
    this.context = context;
    this.table = table;
  }

  ByteWriter startHello(Connection connection, PeerAddress address) {
    ByteWriter writer = MessageType.HELLO.startMessage();
    writer.writeLong(MAGIC);
    writer.writeVarint(PROTOCOL_VERSION);
    writer.writeLong(context.instanceId);
    MemberTable.writeAddress(writer, address);
    writer.writeVarint(context.replica.hasManual() ? context.replica.getDeviceId() + 1L : 0);
    writer.writeVarint(context.scheduler.getWallClockMillis());
    connection.number = connection.dialed == null ? 0 : ++dialedLinkCount;
    writer.writeVarint(connection.number);
    return writer;
  }

  /** Identifies the other end. Closes the link and returns false if that needs an upgrade. */
  boolean readHello(Connection connection, ByteReader reader) {
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("the hello has a wrong magic number");
    }
    int protocolVersion = reader.readInt(Integer.MAX_VALUE);
    if (protocolVersion > PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "the peer uses protocol version %d, which is too new for this release (version %d); upgrade Keel on this computer"
              .formatted(protocolVersion, PROTOCOL_VERSION));
    }
    connection.instanceId = reader.readLong();
    PeerAddress address = MemberTable.readAddress(reader);
    if (address.isWildcard()) {
      address = new PeerAddress(connection.link.getRemoteHost(), address.port());
    }
    Member member = table.getOrAdd(address);
    connection.member = member;

    int deviceId = (int) (reader.readVarint() - 1);
    if (protocolVersion < PROTOCOL_VERSION) {
      recordOldRelease(address, deviceId, connection.link.getDeviceKey());
      connection.closeAndBackOff(OLD_RELEASE_BACKOFF_MILLIS);
      return false;
    }
    compareClocks(member, reader.readVarint());
    connection.number = Math.max(connection.number, reader.readVarint());
    return true;
  }

  private void recordOldRelease(PeerAddress address, int deviceId, long deviceKey) {
    Sighting sighting =
        new Sighting(
            address,
            deviceId,
            deviceKey,
            context.scheduler.getWallClockMillis(),
            table.getIdCount(deviceKey),
            true,
            Placement.UNKNOWN);
    if (deviceId >= 0) {
      table.recordSighting(sighting);
    }
    if (reportedOldDevices.add(sighting.getIdentity())) {
      context.reportWarning(
          "the peer at "
              + address
              + " needs the upgrade: it runs an older release of Keel."
              + " It can go on editing, and exchanges edits with this peer once it is upgraded");
    }
  }

  private void compareClocks(Member member, long remoteMillis) {
    long minutes = (remoteMillis - context.scheduler.getWallClockMillis()) / 60_000;
    if (Math.abs(minutes) >= MAX_CLOCK_DIFFERENCE_MINUTES && reportedClocks.add(member)) {
      context.reportWarning(
          ("the clock of the peer at %s is %d minutes %s this computer's; correct the wrong one,"
                  + " since clocks date the history and order concurrent edits")
              .formatted(member.address, Math.abs(minutes), minutes > 0 ? "ahead of" : "behind"));
    }
  }
}
