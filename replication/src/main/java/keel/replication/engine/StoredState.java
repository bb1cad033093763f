package keel.replication.engine;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.replication.AddressStore;
import keel.replication.member.MemberTable;
import keel.replication.member.Sighting;
import keel.replication.overlay.MemberDirectory;
import keel.replication.version.Counters;
import keel.replication.wire.Context;
import keel.replication.wire.StateEnvelope;

/**
 * Saves the member table and the confirmed counters of {@link UnsentEdits} in an {@link
 * AddressStore}.
 *
 * <p>The {@link StateEnvelope} holds the wall-clock time of writing, the sightings, the counters,
 * the once-linked addresses (from version 4) and any given addresses. The sightings of version 1
 * lack the upgrade flag and the device key. Versions 1 and 2 omit the sites that are confirmed in
 * full.
 */
public final class StoredState {
  /** "KEELPEER" in ASCII, little-endian. */
  private static final StateEnvelope ENVELOPE = new StateEnvelope(0x524545504c45454bL, 4);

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
  static UnconfirmedRanges.Saved decodeState(byte[] state, MemberTable table) {
    if (state.length == 0) {
      return UnconfirmedRanges.Saved.createEmpty();
    }
    StateEnvelope.Content content = ENVELOPE.decodeState(state);
    ByteReader reader = content.reader();
    long writtenMillis = reader.readVarint();
    table.mergeSightings(
        reader,
        writtenMillis,
        content.version() > 1 ? Sighting.Format.STORED : Sighting.Format.FIRST_RELEASE);
    Counters confirmed = Counters.readFrom(reader);
    if (content.version() >= 4) {
      table.readLinkedAddresses(reader);
    }
    table.readGivenAddresses(reader);
    return new UnconfirmedRanges.Saved(confirmed, content.version() < 3 ? writtenMillis : 0);
  }

  /**
   * Counts the unsent edits of a stopped peer as its next start would.
   *
   * @param localStartMillis as {@link keel.replication.Replica#findLocalStartMillis}
   * @param editReader reports at least the stored edits of a range
   */
  public static int countUnsentEdits(
      byte[] state,
      Version version,
      LongUnaryOperator localStartMillis,
      BiConsumer<EditRange, Consumer<Edit>> editReader) {
    UnconfirmedRanges ranges =
        new UnconfirmedRanges(
            decodeStateOrEmpty(state, new MemberTable()), version, localStartMillis);
    editReader.accept(ranges.takeUnsplitRange(), ranges::splitRange);
    return ranges.getRangeCount();
  }

  /**
   * Returns {@code state} with an entry for each unconfirmed site, so that a copy with another
   * device id counts its edits. The parameters are those of {@link #countUnsentEdits}.
   */
  public static byte[] addUnconfirmedSites(
      byte[] state, Version version, LongUnaryOperator localStartMillis, long nowMillis) {
    MemberTable table = new MemberTable();
    UnconfirmedRanges ranges =
        new UnconfirmedRanges(decodeStateOrEmpty(state, table), version, localStartMillis);
    return ranges.getRangeCount() == 0
        ? state
        : encodeState(table, ranges.listConfirmedCounters(), nowMillis);
  }

  private static UnconfirmedRanges.Saved decodeStateOrEmpty(byte[] state, MemberTable table) {
    try {
      return decodeState(state, table);
    } catch (MalformedDataException e) {
      return UnconfirmedRanges.Saved.createEmpty();
    }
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
    Counters confirmed = unsentEdits.listConfirmedCounters();
    unsentEdits.observeSave(store.writeState(encodeState(table, confirmed, nowMillis)));
  }

  private static byte[] encodeState(MemberTable table, Counters confirmed, long nowMillis) {
    return ENVELOPE.encodeState(
        writer -> {
          writer.writeVarint(nowMillis);
          MemberTable.writeSightings(
              writer, table.listSightings(), nowMillis, Sighting.Format.STORED);
          confirmed.writeTo(writer);
          table.writeLinkedAddresses(writer);
          table.writeGivenAddresses(writer);
        });
  }
}
