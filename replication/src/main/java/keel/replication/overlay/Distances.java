package keel.replication.overlay;

import java.util.HashMap;
import java.util.Map;
import keel.replication.member.Member;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.DistanceMeter;
import keel.replication.wire.Tuning;

/**
 * Tells the {@link Dialer} which members are far. One measurement counts for a member's whole zone.
 * A wrong result does not last: a far link in the tree goes on measuring, and joins two zones once
 * it is near.
 */
final class Distances {
  private static final long LIFETIME_MILLIS = 3_600_000;

  private final Context context;
  private final Overlay overlay;
  private final SpanningTree tree;
  private final ReachableSet reachable;

  /** For each zone, the monotonic time at which one of its members was measured as far. */
  private final Map<Integer, Long> farZoneMillis = new HashMap<>();

  private long narrowMillis = Member.NEVER;
  private int ownZoneId;
  private int nearCount;

  Distances(Context context, Overlay overlay, SpanningTree tree, ReachableSet reachable) {
    this.reachable = reachable;
    this.context = context;
    this.overlay = overlay;
    this.tree = tree;
  }

  /** Call it before the queries, after any change of the links. */
  void updateLinks() {
    ownZoneId = tree.getPlacement().zoneId();
    nearCount = 0;
    for (Connection neighbor : context.neighbors) {
      nearCount += neighbor.isSuspect() || neighbor.isFar() ? 0 : 1;
      Member member = neighbor.getDialableMember();
      if (member != null && neighbor.sighting != null) {
        overlay.table.recordLink(
            member, neighbor.sighting.deviceId(), neighbor.isFar(), context.getMillis());
      }
      if (member != null && neighbor.distance.isMeasuredNarrow() && !isNarrow(member)) {
        member.narrowMillis = context.getMillis();
        narrowMillis = member.narrowMillis;
      }
      if (member != null && isNarrow(member)) { // The zones separate only after the measurement.
        recordFarZone(member);
      }
    }
  }

  int getNearCount() {
    return nearCount;
  }

  void clear() {
    farZoneMillis.clear();
    narrowMillis = Member.NEVER;
    for (Member member : overlay.table.getMembers()) {
      member.connectMillis = 0;
      member.narrowMillis = Member.NEVER;
    }
  }

  void recordConnect(Member member, long durationMillis) {
    member.connectMillis = durationMillis;
    member.connectedMillis = context.getMillis();
    if (durationMillis > DistanceMeter.LONG_MILLIS) {
      recordFarZone(member);
    }
  }

  private void recordFarZone(Member member) {
    if (isInOtherZone(member)) {
      farZoneMillis.values().removeIf(millis -> !isRecent(millis));
      farZoneMillis.put(member.getZoneId(), context.getMillis());
    }
  }

  /** Behind a narrow link, a new link that counted as near for a while would join two zones. */
  void classifyLink(Connection connection) {
    Member member = connection.getDialableMember();
    if (member != null && isNarrow(member)) {
      connection.distance.markNarrow();
    } else if (isRecent(narrowMillis)) {
      connection.distance.presumeNarrow();
    }
  }

  private boolean isRecent(long millis) {
    return context.getMillis() - millis < LIFETIME_MILLIS;
  }

  boolean isNarrow(Member member) {
    return isRecent(member.narrowMillis);
  }

  boolean isInOwnZone(Member member) {
    return member.getZoneId() != 0 && member.getZoneId() == ownZoneId;
  }

  private boolean isInOtherZone(Member member) {
    return member.getZoneId() != 0 && member.getZoneId() != ownZoneId;
  }

  boolean isFar(Member member) {
    if (isNarrow(member)) {
      return true;
    }
    // Within a zone, a long connect was probably delayed by a queue or a busy processor.
    long lifetimeMillis = isInOwnZone(member) ? Tuning.RETENTION_MILLIS : LIFETIME_MILLIS;
    if (context.getMillis() - member.connectedMillis < lifetimeMillis
        && member.connectMillis > DistanceMeter.LONG_MILLIS) {
      return true;
    }
    // Only the peers that need a link measure another zone.
    return isInOtherZone(member)
        && member.discoveredMillis == Member.NEVER
        && ((nearCount >= Overlay.MIN_NEIGHBOR_COUNT && !tree.isCrossingPeer())
            || isRecent(farZoneMillis.getOrDefault(member.getZoneId(), Member.NEVER))
            // A firewall or NAT prevents the measurement.
            || (member.isUnreachable && reachable.containsZone(member.getZoneId())));
  }
}
