package keel.replication.overlay;

import java.util.Comparator;
import java.util.List;
import keel.replication.member.Member;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The rule that joins separate groups. A member is <i>missing</i> while the {@link ReachableSet}
 * lacks its device. Every peer probes the missing members, and links to one that answers, at any
 * distance. Distance only lengthens the time between probes, since a far link may be metered.
 *
 * <p>A <i>contact</i> is a given or once-linked address. Each missing one has a timer of its own;
 * the other missing members share one.
 */
final class MissingMembers {
  /** A shorter absence is probably a change of the tree. */
  private static final long MIN_ABSENCE_MILLIS = 1000;

  /** A contact is due after this time, and then takes the place of another probe. */
  private static final long CONTACT_INTERVAL_MILLIS = 4000;

  /** Probes are up to 1 s apart, and the rest of 10 s is left for a handshake and a download. */
  private static final long FAR_DEADLINE_MILLIS = 5000;

  private static final long NEAR_DEADLINE_MILLIS = 8000;

  /** Further missing contacts take turns with the other members. */
  private static final int MAX_TIMED_CONTACT_COUNT = 12;

  /** A tree with several zones backs off from a contact that nobody has seen for this long. */
  private static final long RETIREMENT_MILLIS = 86_400_000;

  /** With backoff, the interval is the duration of the absence divided by this. */
  private static final int BACKOFF_DIVISOR = 4;

  /** The peers of a large group together probe other zones about once in this time. */
  private static final long GROUP_INTERVAL_MILLIS = 125;

  /** They probe one member of their own zone about once in this time. */
  private static final long MEMBER_INTERVAL_MILLIS = 500;

  /**
   * A larger group shares its probes, and the peers that have no known route out let the others
   * link first.
   */
  private static final int SMALL_GROUP_KEY_COUNT = 20;

  /** About the time until all peers know of a new link between two trees. */
  private static final long DEFERRAL_MILLIS = 1500;

  /** After a change of root, a large tree needs about this long to report all of its devices. */
  private static final long REBUILD_MILLIS = 3000;

  static final long MAX_INTERVAL_MILLIS = 300_000;

  private final Context context;
  private final Overlay overlay;
  private final SpanningTree tree;
  private final ReachableSet reachable;
  private final Distances distances;

  /** The latest time at which the tree had several zones. */
  private long severalZonesMillis = Member.NEVER;

  /** The latest time at which this peer had a far link, and so a route out of its zone. */
  private long farLinkMillis = Member.NEVER;

  /**
   * The far member that has answered a probe, and is to be dialed again at {@link #redialMillis}.
   */
  private @Nullable Member deferred;

  private long redialMillis = Member.NEVER;

  /** The far member that was last dialed again. */
  private @Nullable Member redialed;

  private int previousKeyCount;

  /** The latest time at which the tree gained or lost more than a small group at once. */
  private long resizeMillis = Member.NEVER;

  /** The latest time at which it gained as many, and had several zones. */
  private long zoneJoinMillis = Member.NEVER;

  /** The latest time at which this peer had a responsive far link in the tree, or was a standby. */
  private long crossingMillis = Member.NEVER;

  MissingMembers(
      Context context,
      Overlay overlay,
      SpanningTree tree,
      ReachableSet reachable,
      Distances distances) {
    this.context = context;
    this.overlay = overlay;
    this.tree = tree;
    this.reachable = reachable;
    this.distances = distances;
  }

  /** Records since when each member is absent. Call it at least once a second. */
  void updateAbsences() {
    long now = context.getMillis();
    for (Member member : overlay.table.getMembers()) {
      boolean isAbsent = isAbsent(member);
      if (!isAbsent && member.absentMillis != Long.MAX_VALUE && distances.isInOwnZone(member)) {
        // Otherwise each peer whose probe has failed would link to a member that has returned.
        member.isUnreachable &= member.isLost;
      }
      member.absentMillis = isAbsent ? Math.min(member.absentMillis, now) : Long.MAX_VALUE;
    }
    severalZonesMillis = reachable.hasSeveralZones() ? now : severalZonesMillis;
    farLinkMillis = context.neighbors.stream().anyMatch(Connection::isFar) ? now : farLinkMillis;
    if (tree.isCrossingPeer()
        || context.neighbors.stream()
            .anyMatch(other -> other.isFar() && other.isInTree() && !other.isSuspect())) {
      crossingMillis = now;
    }
  }

  /** Call it after each update of the reachable set. */
  void updateTreeSize() {
    int growth = reachable.getKeyCount() - previousKeyCount;
    if (Math.abs(growth) > SMALL_GROUP_KEY_COUNT) {
      resizeMillis = context.getMillis();
      zoneJoinMillis = growth > 0 && reachable.hasSeveralZones() ? resizeMillis : Member.NEVER;
    }
    previousKeyCount = reachable.getKeyCount();
  }

  /** Returns whether most missing members are probably linked, and only not yet reported. */
  boolean isTreeRebuilding() {
    return context.getMillis() - resizeMillis < REBUILD_MILLIS;
  }

  /** Returns whether that is so because a far link has joined two trees. */
  private boolean isZoneJoining() {
    return context.getMillis() - zoneJoinMillis < REBUILD_MILLIS;
  }

  private boolean isAbsent(Member member) {
    if (!context.replica.hasManual()) {
      // A joiner is in no tree, and needs only one source.
      return context.neighbors.stream()
          .noneMatch(neighbor -> neighbor.remote.isComplete() && !neighbor.isSuspect());
    }
    // This device's id at another address may be that of a copied directory.
    return member.getDeviceId() == context.replica.getDeviceId()
        || !reachable.containsDevice(member.getDeviceId());
  }

  boolean isMissing(Member member) {
    long minMillis = MIN_ABSENCE_MILLIS + context.stalls.getAllowanceMillis();
    return member.absentMillis <= context.getMillis() - minMillis && isAbsent(member);
  }

  boolean isLargeGroup() {
    return reachable.getKeyCount() > SMALL_GROUP_KEY_COUNT;
  }

  /**
   * Draws whether this peer may probe the near {@code member} in the next {@code intervalMillis},
   * so that the probes of the whole group do not grow with its size.
   *
   * @param isContact whether this peer may be the only one that can dial the address
   */
  boolean drawTurn(Member member, boolean isContact, long intervalMillis) {
    long periodMillis = MEMBER_INTERVAL_MILLIS * (reachable.getKeyCount() - SMALL_GROUP_KEY_COUNT);
    return !isLargeGroup()
        || (isContact
            && isMissing(member)
            && context.getMillis() - member.dialedMillis >= CONTACT_INTERVAL_MILLIS)
        || context.random.nextLong(periodMillis) < intervalMillis;
  }

  /**
   * Returns whether to link to the far {@code member}, which has answered a probe. At the end of a
   * partition every peer's probe is answered, and a few links are enough.
   */
  boolean admitLink(Member member) {
    if (!isMissing(member)) {
      return false;
    }
    long now = context.getMillis();
    boolean hasWaited =
        now >= redialMillis
            && now < redialMillis + FAR_DEADLINE_MILLIS
            && (member == redialed || !isZoneJoining());
    if (tree.isCrossingPeer()
        || now - crossingMillis < 2 * FAR_DEADLINE_MILLIS
        || !isLargeGroup()
        || hasWaited) {
      return true;
    }
    if (deferred == null) {
      deferred = member;
      redialMillis = now + DEFERRAL_MILLIS;
    }
    return false;
  }

  /** Returns, once, the member whose link {@link #admitLink} has deferred, if it is now needed. */
  @Nullable Member takeDeferredMember() {
    Member member = deferred;
    long now = context.getMillis();
    if (member == null || now < redialMillis + (isZoneJoining() ? REBUILD_MILLIS : 0)) {
      return null;
    }
    deferred = null;
    redialed = member;
    redialMillis = now;
    return isMissing(member) ? member : null;
  }

  private boolean hasRouteOut() {
    return tree.isCrossingPeer() || context.getMillis() - farLinkMillis < Tuning.RETENTION_MILLIS;
  }

  /** Returns the time since this peer's zone lost the last other one, or a very long time. */
  long getSeparationMillis() {
    return context.getMillis() - (reachable.hasSeveralZones() ? Member.NEVER : severalZonesMillis);
  }

  /**
   * Returns the contacts among {@code candidates} whose timers have expired, the longest first.
   * Given addresses, then those of far links, then recent ones get the limited timers.
   */
  List<Member> listDueContacts(List<Member> candidates) {
    return candidates.stream()
        .filter(member -> member.isContact() && isMissing(member))
        .filter(member -> !hasBackoff(member) || isDue(member))
        .sorted(Member.CONTACT_ORDER)
        .limit(MAX_TIMED_CONTACT_COUNT)
        .filter(this::isDue)
        .filter(member -> !isTreeRebuilding() || mayBeFar(member) || isOverdue(member))
        .sorted(Comparator.comparingLong(member -> member.dialedMillis))
        .toList();
  }

  /** Returns whether a due contact must be dialed now, even beside another probe. */
  boolean isOverdue(Member contact) {
    long deadlineMillis = mayBeFar(contact) ? FAR_DEADLINE_MILLIS : NEAR_DEADLINE_MILLIS;
    return context.getMillis() - Math.max(contact.dialedMillis, contact.absentMillis)
        >= deadlineMillis;
  }

  private static boolean mayBeFar(Member contact) {
    return contact.wasFar || contact.isGiven || contact.wasGiven;
  }

  private boolean isDue(Member contact) {
    return context.getMillis() - contact.dialedMillis
        >= Math.max(CONTACT_INTERVAL_MILLIS, hasBackoff(contact) ? getBackoffMillis(contact) : 0);
  }

  /** A member whose zone is connected will link to that zone when it returns. */
  private boolean hasBackoff(Member contact) {
    long unseenMillis = context.scheduler.getWallClockMillis() - contact.getLastSeenMillis();
    return reachable.hasSeveralZones()
        && !distances.isInOwnZone(contact)
        && (reachable.containsZone(contact.getZoneId())
            || (!contact.isGiven && unseenMillis > RETIREMENT_MILLIS));
  }

  private long getBackoffMillis(Member member) {
    return Math.min(
        (context.getMillis() - member.absentMillis) / BACKOFF_DIVISOR, MAX_INTERVAL_MILLIS);
  }

  /**
   * Returns the time that must pass between any probe out of this zone and one of the missing
   * {@code member}, unless that is a due contact.
   *
   * @param isSearching whether this peer has too few links
   */
  long getSharedIntervalMillis(Member member, boolean isSearching) {
    long groupMillis =
        isSearching || hasRouteOut() ? 0 : GROUP_INTERVAL_MILLIS * reachable.getKeyCount();
    if (!reachable.hasSeveralZones()) {
      return groupMillis;
    }
    return reachable.containsZone(member.getZoneId())
        ? MAX_INTERVAL_MILLIS
        : Math.max(groupMillis, getBackoffMillis(member));
  }
}
