package keel.replication;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Writes and reads hellos and heartbeats, and compares the tree hashes that they carry. */
final class Heartbeats {
  static final int PROTOCOL_VERSION = 1;

  /** "KEELLINK" in ASCII, little-endian. */
  private static final long MAGIC = 0x4b4e494c4c45454bL;

  private static final int HASH_HISTORY_LENGTH = 32;

  private final Context context;
  private final UnsentEdits unsentEdits;
  private final long[] pastDigests = new long[HASH_HISTORY_LENGTH];
  private final long[] pastTreeHashes = new long[HASH_HISTORY_LENGTH];
  private int latestIndex;
  private @Nullable String divergence;

  Heartbeats(Context context, UnsentEdits unsentEdits) {
    this.context = context;
    this.unsentEdits = unsentEdits;
  }

  @Nullable String getDivergence() {
    return divergence;
  }

  byte[] encodeHello(Connection connection, long instanceId, PeerAddress address) {
    ByteWriter writer = MessageType.HELLO.startMessage(128);
    writer.writeLong(MAGIC);
    writer.writeVarint(PROTOCOL_VERSION);
    writer.writeLong(instanceId);
    MemberTable.writeAddress(writer, address);
    return appendHeartbeat(writer, connection);
  }

  /** Reads a hello, and returns the member at its address. */
  Member readHello(Connection connection, ByteReader reader, MemberTable table) {
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("the hello has a wrong magic number");
    }
    long protocolVersion = reader.readVarint();
    if (protocolVersion != PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "the peer uses protocol version "
              + protocolVersion
              + (protocolVersion > PROTOCOL_VERSION ? ", which is too new" : ", which is invalid")
              + "; this release supports version "
              + PROTOCOL_VERSION);
    }
    connection.instanceId = reader.readLong();
    PeerAddress address = MemberTable.readAddress(reader);
    if (address.isWildcard()) {
      address = new PeerAddress(connection.link.getRemoteHost(), address.port());
    }
    Member member = table.getOrAdd(address);
    connection.member = member;
    readHeartbeat(connection, reader);
    return member;
  }

  byte[] encodeHeartbeat(Connection connection) {
    return appendHeartbeat(MessageType.HEARTBEAT.startMessage(), connection);
  }

  private byte[] appendHeartbeat(ByteWriter writer, Connection connection) {
    Replica replica = context.replica;
    boolean hasManual = replica.hasManual();
    recordTreeHash();
    writer.writeVarint(hasManual ? replica.getDeviceId() + 1L : 0);
    writer.writeByte(hasManual && replica.hasMemoryArea() ? 1 : 0);
    writer.writeVarint(context.neighbors.size());
    writer.writeVarint(context.version.getIdCount());
    writer.writeLong(pastDigests[latestIndex]);
    writer.writeLong(pastTreeHashes[latestIndex]);
    writer.writeLong(unsentEdits.getSiteToConfirm());
    writer.writeLong(connection.siteToConfirm);
    writer.writeVarint(context.version.getCounter(connection.siteToConfirm));
    return writer.toByteArray();
  }

  void readHeartbeat(Connection connection, ByteReader reader) {
    int deviceId = (int) (reader.readVarint() - 1);
    connection.hasManual = deviceId >= 0;
    connection.hasMemoryArea = reader.readInt(1) == 1;
    connection.neighborCount = reader.readInt(Integer.MAX_VALUE);
    long idCount = reader.readVarint();
    compareTreeHash(connection, reader.readLong(), reader.readLong());
    connection.siteToConfirm = reader.readLong();
    unsentEdits.confirmEdits(reader.readLong(), reader.readInt(Edit.MAX_COUNTER));
    Member member = connection.member;
    if (member != null && connection.hasManual) {
      member.deviceId = deviceId;
      member.idCount = idCount;
      member.lastSeenMillis = context.scheduler.getWallClockMillis();
    }
  }

  /** With deferred edits the hash is costly, so the latest recorded pair is sent again. */
  private void recordTreeHash() {
    if (context.replica.hasManual() && !context.replica.hasDeferredEdits()) {
      long digest = context.replica.getVersionDigest();
      if (digest != pastDigests[latestIndex]) {
        latestIndex = (latestIndex + 1) % HASH_HISTORY_LENGTH;
        pastDigests[latestIndex] = digest;
      }
      pastTreeHashes[latestIndex] = context.replica.getTreeHash();
    }
  }

  private void compareTreeHash(Connection connection, long digest, long treeHash) {
    recordTreeHash();
    for (int index = 0; index < HASH_HISTORY_LENGTH && divergence == null; index++) {
      if (digest != 0 && pastDigests[index] == digest && pastTreeHashes[index] != treeHash) {
        divergence =
            "this peer and "
                + connection
                + " hold the same edits (version "
                + Long.toHexString(digest)
                + ") but different manuals: tree hash "
                + Long.toHexString(pastTreeHashes[index])
                + " here, "
                + Long.toHexString(treeHash)
                + " there. Keep both data directories and run `keel verify` on each.";
        context.listener.onDivergence(divergence);
      }
    }
  }
}
