package keel.replication.engine;

import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.AddressStore;
import keel.replication.member.MemberTable;
import keel.replication.overlay.MemberDirectory;
import keel.replication.version.Counters;
import keel.replication.wire.Context;

/**
 * Saves the member table and the confirmed counters of {@link UnsentEdits} in an {@link
 * AddressStore}.
 *
 * <p>Layout: magic (8 bytes), format version, the wall-clock time of writing, the members, the
 * counters, and the CRC-32C of all that (8 bytes). The members of version 1 lack the upgrade flag.
 */
final class StoredState {
  /** "KEELPEER" in ASCII, little-endian. */
  private static final long MAGIC = 0x524545504c45454bL;

  private static final int VERSION = 2;

  /** While fewer members are saved, a crash could isolate this peer, so each new one is urgent. */
  private static final int SMALL_TABLE_MEMBER_COUNT = 16;

  private static final long URGENT_SAVE_MILLIS = 1000;
  private static final long SAVE_MILLIS = 30_000;
  private static final long IDLE_SAVE_MILLIS = 600_000;

  private final Context context;
  private final AddressStore store;
  private final MemberTable table;
  private final MemberDirectory directory;
  private final UnsentEdits unsentEdits;
  private long savedMillis = -SAVE_MILLIS;
  private long savedAdditionCount;
  private int savedMemberCount;

  StoredState(
      Context context,
      AddressStore store,
      MemberTable table,
      MemberDirectory directory,
      UnsentEdits unsentEdits) {
    this.context = context;
    this.store = store;
    this.table = table;
    this.directory = directory;
    this.unsentEdits = unsentEdits;
  }

  /** Adds the members of {@code state}, which may be empty, and returns its confirmed counters. */
  static Counters decodeState(byte[] state, MemberTable table) {
    if (state.length == 0) {
      return new Counters();
    }
    ByteReader reader = new ByteReader(state);
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("the data is corrupt: wrong magic number");
    }
    long version = reader.readVarint();
    if (version > VERSION) {
      throw new MalformedDataException("format version " + version + " is too new");
    }
    int end = state.length - Long.BYTES;
    if (new ByteReader(state, end, state.length).readLong() != computeChecksum(state, end)) {
      throw new MalformedDataException("the data is corrupt: wrong checksum");
    }
    table.mergeMembers(reader, reader.readVarint(), version > 1);
    return Counters.readFrom(reader);
  }

  void saveIfDue() {
    long intervalMillis = IDLE_SAVE_MILLIS;
    if (unsentEdits.hasUnsavedConfirmation()
        || (savedMemberCount < SMALL_TABLE_MEMBER_COUNT
            && table.countIdentified() > savedMemberCount)) {
      intervalMillis = URGENT_SAVE_MILLIS;
    } else if (table.getAdditionCount() != savedAdditionCount) {
      intervalMillis = SAVE_MILLIS;
    }
    if (context.getMillis() - savedMillis >= intervalMillis) {
      saveState();
    }
  }

  void saveState() {
    directory.pruneMembers();
    savedMillis = context.getMillis();
    savedAdditionCount = table.getAdditionCount();
    savedMemberCount = table.countIdentified();
    long nowMillis = context.scheduler.getWallClockMillis();
    Counters confirmed = unsentEdits.prepareSave();
    ByteWriter writer = new ByteWriter(1024);
    writer.writeLong(MAGIC);
    writer.writeVarint(VERSION);
    writer.writeVarint(nowMillis);
    MemberTable.writeMembers(writer, table.listByRecency(), nowMillis);
    confirmed.writeTo(writer);
    writer.writeLong(computeChecksum(writer.toByteArray(), writer.size()));
    context.awaitResult(
        store.writeState(writer.toByteArray()),
        _ -> unsentEdits.onSaved(confirmed),
        _ -> unsentEdits.onSaved(confirmed));
  }

  private static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
