package keel.replication.overlay;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.member.Member;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.Tuning;

/**
 * The devices and zones that this peer's tree connects. Each peer reports its subtree to its
 * parent, and the root's set travels down. Only changes are sent.
 *
 * <p>A set is a sorted array of keys: device ids, and negated zone ids.
 */
public final class ReachableSet {
  private static final int[] EMPTY = {};
  private static final int MAX_KEY_COUNT = 1 << 20;
  private static final long UPDATE_INTERVAL_MILLIS = 2 * Tuning.POLL_MILLIS;

  /** A former child's keys count this long, so that a change of parent changes no other set. */
  private static final long HANDOVER_MILLIS = 500;

  /** What the sender of a report is to its receiver. Ordinals are sent on the wire. */
  private enum Role {
    NONE,
    CHILD,
    PARENT
  }

  /** The latest reports on one link. */
  private static final class Reports {
    Role sentRole = Role.NONE;
    int[] sentKeys = EMPTY;
    long sentMillis;
    Role receivedRole = Role.NONE;
    int[] receivedKeys = EMPTY;
    int[] childKeys = EMPTY;

    /** The latest time at which the other end was a responsive child. */
    long childMillis = Member.NEVER;
  }

  private final Context context;
  private final SpanningTree tree;
  private final Map<Connection, Reports> reportsByLink = new LinkedHashMap<>();

  /** The arrays whose union is {@link #subtreeKeys}. */
  private List<int[]> subtreeParts = List.of();

  private int[] ownKeys = EMPTY;
  private int[] subtreeKeys = EMPTY;
  private int[] treeKeys = EMPTY;
  private long parentMillis = Member.NEVER;
  private long changeMillis = Member.NEVER;

  public ReachableSet(Context context, SpanningTree tree) {
    this.context = context;
    this.tree = tree;
  }

  boolean containsDevice(int deviceId) {
    return deviceId >= 0 && containsKey(deviceId);
  }

  boolean containsZone(int zoneId) {
    return zoneId > 0 && containsKey(-zoneId);
  }

  boolean hasSeveralZones() {
    return treeKeys.length > 1 && treeKeys[1] < 0;
  }

  /** Returns the number of devices and zones. */
  int getKeyCount() {
    return treeKeys.length;
  }

  private boolean containsKey(int key) {
    return Arrays.binarySearch(treeKeys, key) >= 0 || Arrays.binarySearch(subtreeKeys, key) >= 0;
  }

  /** Reads a {@link MessageType#REACHABLE}, and returns whether it has changed anything. */
  public boolean onReport(Connection connection, ByteReader message) {
    Role role = Role.values()[message.readInt(Role.values().length - 1)];
    int[] toggledKeys = new int[message.readCount()];
    long key = Integer.MIN_VALUE;
    for (int index = 0; index < toggledKeys.length; index++) {
      long gap = message.readVarint();
      if (gap <= 0 || gap > Integer.MAX_VALUE - key) {
        throw new MalformedDataException("invalid gap " + gap + " after reachable key " + key);
      }
      key += gap;
      toggledKeys[index] = (int) key;
    }
    Reports reports = reportsByLink.computeIfAbsent(connection, _ -> new Reports());
    if (role == reports.receivedRole && toggledKeys.length == 0) {
      return false;
    }
    int[] keys = computeSymmetricDifference(reports.receivedKeys, toggledKeys);
    if (keys.length > MAX_KEY_COUNT) {
      throw new MalformedDataException("the reachable set exceeds " + MAX_KEY_COUNT + " keys");
    }
    reports.receivedRole = role;
    reports.receivedKeys = keys;
    connection.expectsKeepalives = role != Role.NONE;
    return true;
  }

  /** Updates the set, sends the reports that are due, and returns the time to call it again. */
  public long exchangeReports() {
    long now = context.getMillis();
    if (!context.replica.hasManual()) {
      return Long.MAX_VALUE;
    }
    if (now < changeMillis + UPDATE_INTERVAL_MILLIS) {
      return changeMillis + UPDATE_INTERVAL_MILLIS;
    }
    updateSubtreeKeys();
    updateTreeKeys();
    context.neighbors.forEach(this::sendReportIfDue);
    return Long.MAX_VALUE;
  }

  private long getHandoverMillis() {
    return HANDOVER_MILLIS + context.stalls.getAllowanceMillis() / 2;
  }

  private void updateSubtreeKeys() {
    long now = context.getMillis();
    int zoneId = tree.getPlacement().zoneId();
    int deviceId = context.replica.getDeviceId();
    IntArrayList directKeys = zoneId == 0 ? IntArrayList.of() : IntArrayList.of(-zoneId);
    directKeys.add(deviceId);
    for (Connection neighbor : context.neighbors) {
      // A busy peer reports to a new parent late, and every other peer would dial it meanwhile.
      if (neighbor.remote.allowanceMillis() > 0
          && neighbor.sighting != null
          && !neighbor.isSuspect()) {
        directKeys.add(neighbor.sighting.deviceId());
      }
    }
    int[] keys = directKeys.toIntArray();
    ownKeys = Arrays.equals(keys, ownKeys) ? ownKeys : keys;
    List<int[]> parts = new ArrayList<>(List.of(ownKeys));
    reportsByLink.forEach(
        (connection, reports) -> {
          if (reports.receivedRole == Role.CHILD && !connection.isSuspect()) {
            reports.childKeys = reports.receivedKeys;
            reports.childMillis = now;
          }
          if (now - reports.childMillis <= getHandoverMillis()) {
            parts.add(reports.childKeys);
          }
        });
    reportsByLink
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().isClosed()
                    && now - entry.getValue().childMillis > getHandoverMillis());
    if (!parts.equals(subtreeParts)) { // No array is modified, so identity suffices.
      subtreeParts = parts;
      subtreeKeys = parts.stream().flatMapToInt(IntStream::of).sorted().distinct().toArray();
    }
  }

  private void updateTreeKeys() {
    for (Connection connection : context.neighbors) {
      Reports reports = reportsByLink.get(connection);
      if (connection.isParent && reports != null && reports.receivedRole == Role.PARENT) {
        treeKeys = reports.receivedKeys;
        parentMillis = context.getMillis();
      }
    }
    if (context.getMillis() - parentMillis > HANDOVER_MILLIS + getHandoverMillis()) {
      treeKeys = subtreeKeys;
    }
  }

  private void sendReportIfDue(Connection connection) {
    long now = context.getMillis();
    Reports reports = reportsByLink.computeIfAbsent(connection, _ -> new Reports());
    Role role =
        connection.isParent ? Role.CHILD : connection.remote.isChild() ? Role.PARENT : Role.NONE;
    int[] keys =
        switch (role) {
          case NONE -> reports.sentKeys;
          case CHILD -> subtreeKeys;
          case PARENT -> treeKeys;
        };
    boolean hasChanged = role != reports.sentRole || !Arrays.equals(keys, reports.sentKeys);
    boolean needsKeepalive =
        role != Role.NONE
            && connection.activeMillis == Long.MAX_VALUE
            && now - reports.sentMillis >= Tuning.IDLE_KEEPALIVE_MILLIS - Tuning.HEARTBEAT_MILLIS;
    if ((hasChanged || needsKeepalive) && connection.link.isWritable()) {
      connection.sendNow(encodeReport(role, computeSymmetricDifference(keys, reports.sentKeys)));
      reports.sentRole = role;
      reports.sentKeys = keys;
      reports.sentMillis = now;
      changeMillis = hasChanged ? now : changeMillis;
    }
  }

  private static byte[] encodeReport(Role role, int[] toggledKeys) {
    ByteWriter writer = MessageType.REACHABLE.startMessage();
    writer.writeVarint(role.ordinal());
    writer.writeVarint(toggledKeys.length);
    long previousKey = Integer.MIN_VALUE;
    for (int key : toggledKeys) {
      writer.writeVarint(key - previousKey);
      previousKey = key;
    }
    return writer.toByteArray();
  }

  private static int[] computeSymmetricDifference(int[] first, int[] second) {
    IntArrayList result = new IntArrayList();
    int firstIndex = 0;
    int secondIndex = 0;
    while (firstIndex < first.length && secondIndex < second.length) {
      if (first[firstIndex] < second[secondIndex]) {
        result.add(first[firstIndex++]);
      } else if (first[firstIndex] > second[secondIndex]) {
        result.add(second[secondIndex++]);
      } else {
        firstIndex++;
        secondIndex++;
      }
    }
    result.addElements(result.size(), first, firstIndex, first.length - firstIndex);
    result.addElements(result.size(), second, secondIndex, second.length - secondIndex);
    return result.toIntArray();
  }
}
