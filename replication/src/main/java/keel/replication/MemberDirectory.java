package keel.replication;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.MalformedDataException;

/** Loads, gossips, lists and saves the {@link MemberTable}. Owned by the scheduler's thread. */
final class MemberDirectory {
  private static final long GOSSIP_MILLIS = 4000;
  private static final int GOSSIP_MEMBER_COUNT = 128;
  private static final int SMALL_TABLE_MEMBER_COUNT = 16;
  private static final long MIN_SAVE_MILLIS = 1000;
  private static final long SAVE_MILLIS = 30_000;
  private static final long IDLE_SAVE_MILLIS = 600_000;

  private final Context context;
  private final Overlay overlay;
  private final UnsentEdits unsentEdits;
  private final AddressStore addressStore;
  private long gossipMillis;
  private long savedMillis = -SAVE_MILLIS;
  private long savedChangeCount;
  private int savedMemberCount;

  /** Restores the table of {@code overlay} and {@code unsentEdits} from {@code addressStore}. */
  MemberDirectory(
      Context context, Overlay overlay, UnsentEdits unsentEdits, AddressStore addressStore) {
    this.context = context;
    this.overlay = overlay;
    this.unsentEdits = unsentEdits;
    this.addressStore = addressStore;
    try {
      StoredState.decodeState(addressStore.readState(), overlay.table, unsentEdits);
    } catch (MalformedDataException e) {
      context.reportWarning("ignored the stored peer addresses: " + e.getMessage());
    }
  }

  /** Implements {@link Replicator#listStoredMembers}. */
  static List<ReplicationStatus.Member> listStoredMembers(byte[] state, long idCount) {
    MemberTable table = new MemberTable();
    StoredState.decodeState(state, table, new UnsentEdits());
    return table.listByRecency().stream()
        .map(
            member ->
                new ReplicationStatus.Member(
                    member.deviceId,
                    member.address,
                    false,
                    member.lastSeenMillis,
                    Math.max(0, idCount - member.idCount)))
        .toList();
  }

  /** Implements {@link Replicator#listMembers}. */
  List<ReplicationStatus.Member> listMembers() {
    List<ReplicationStatus.Member> result = new ArrayList<>();
    Set<Integer> deviceIds = new HashSet<>();
    Set<Connection> listedLinks = new HashSet<>();
    if (context.replica.hasManual()) {
      deviceIds.add(context.replica.getDeviceId());
    }
    for (Member member : overlay.table.listByRecency()) {
      Connection neighbor = overlay.findNeighbor(member);
      boolean isConnected = neighbor != null && !neighbor.isSuspect();
      // A device is listed at its latest address, and again only for a link to a clone of it.
      boolean isNewLink = isConnected && listedLinks.add(neighbor);
      if (deviceIds.add(member.deviceId) || isNewLink) {
        result.add(
            new ReplicationStatus.Member(
                member.deviceId,
                member.address,
                isConnected,
                member.lastSeenMillis,
                Math.max(0, context.version.getIdCount() - member.idCount)));
      }
    }
    return result;
  }

  boolean hasSavedMembers() {
    return savedMemberCount > 0;
  }

  /** Queues member lists for some neighbours. The caller flushes the connections. */
  void gossipMembers(long now) {
    if (now >= gossipMillis && !context.neighbors.isEmpty()) {
      gossipMillis = now + context.addJitter(GOSSIP_MILLIS);
      sendMembers(context.pickRandom(context.neighbors));
    }
    for (Connection connection : context.neighbors) {
      // A neighbour with too few links may depend on this peer alone, as on its inviter.
      if (connection.neighborCount < Overlay.MIN_NEIGHBOR_COUNT
          && connection.gossipedMemberCount != overlay.table.countIdentified()) {
        connection.gossipedMemberCount = overlay.table.countIdentified();
        sendMembers(connection);
      }
    }
  }

  private void sendMembers(Connection connection) {
    if (connection.isWritable()) {
      connection.send(
          overlay.table.encodeSample(
              GOSSIP_MEMBER_COUNT, context.scheduler.getWallClockMillis(), context.random));
    }
  }

  /** Saves soon while the stored table is small, since a crash could then isolate this peer. */
  void saveStateIfDue(long now) {
    long intervalMillis = IDLE_SAVE_MILLIS;
    if (savedMemberCount < SMALL_TABLE_MEMBER_COUNT
        && overlay.table.countIdentified() > savedMemberCount) {
      intervalMillis = MIN_SAVE_MILLIS;
    } else if (getChangeCount() != savedChangeCount) {
      intervalMillis = SAVE_MILLIS;
    }
    if (now - savedMillis >= intervalMillis) {
      saveState();
    }
  }

  private long getChangeCount() {
    return overlay.table.getAdditionCount() + unsentEdits.getChangeCount();
  }

  void saveState() {
    MemberTable table = overlay.table;
    table.pruneMembers(
        member -> member.instanceId == overlay.instanceId || overlay.findNeighbor(member) != null);
    savedMillis = context.getMillis();
    savedChangeCount = getChangeCount();
    savedMemberCount = table.countIdentified();
    addressStore.writeState(
        StoredState.encodeState(table, unsentEdits, context.scheduler.getWallClockMillis()));
  }
}
