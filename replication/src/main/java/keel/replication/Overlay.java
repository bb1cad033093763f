package keel.replication;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.replication.Connection.State;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the links: a few random neighbours, plus probes that find the other side of a partition.
 *
 * <p>A silent link is not closed at first, since its peer may only be slow. Its address is probed
 * with fresh connections instead, and one that completes while the link is still silent replaces
 * it. An attempt whose TCP connect succeeded suspends further probes of that address, so a slow
 * peer is not flooded with handshakes.
 */
final class Overlay {
  /** With fewer neighbours, a peer dials random members at once. */
  static final int MIN_NEIGHBOR_COUNT = 4;

  /**
   * The limit of {@link #getTargetNeighborCount}. At 150 peers, 4 saves 40% of the traffic and adds
   * about 10 ms of latency; see journal/replication-dissemination.md.
   */
  static final int MAX_TARGET_NEIGHBOR_COUNT =
      Math.max(MIN_NEIGHBOR_COUNT, Integer.getInteger("keel.replication.links", 7));

  /** With more links above its target, a peer closes some to neighbours that can spare one. */
  static final int MAX_SPARE_LINK_COUNT = 2;

  /** With this many above its target, it admits only isolated peers that hold the manual. */
  private static final int REFUSAL_SPARE_LINK_COUNT = 8;

  /** After several links fell silent, most members may be unreachable, so more are dialed. */
  private static final int PARTITION_DIAL_FACTOR = 2;

  private static final int HARD_NEIGHBOR_LIMIT = 64;
  private static final int MAX_ATTEMPT_COUNT = 36;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int SLOW_CONNECT_TIMEOUT_MILLIS = 3000;
  private static final long PROMPT_CONNECT_MILLIS = 300;
  private static final long PROMPT_HANDSHAKE_MILLIS = 3000;
  private static final long SILENCE_TIMEOUT_MILLIS = 15_000;
  private static final long ISOLATED_PROBE_MILLIS = 125;
  private static final long UNSENT_PROBE_MILLIS = 60;
  private static final long URGENT_PROBE_MILLIS = 250;
  private static final long MAX_PROBE_MILLIS = 1000;
  private static final long SHUFFLE_MILLIS = 60_000;
  private static final long GROWTH_MILLIS = 3000;
  private static final long MIN_LINK_AGE_MILLIS = 5000;
  private static final long GOODBYE_BACKOFF_MILLIS = 1500;
  private static final int GREETING_MEMBER_COUNT = 256;

  /** Random for each process; it tells a second link to a neighbour from a link to a clone. */
  final long instanceId;

  final MemberTable table = new MemberTable();

  private final Context context;
  private final Consumer<Connection> onNeighborRemoved;
  private final List<Connection> connections = new CopyOnWriteArrayList<>();
  private final IdentityHashMap<Link, Connection> connectionsByLink = new IdentityHashMap<>();
  private long probeMillis = -MAX_PROBE_MILLIS;
  private long shuffleMillis;
  private long growthMillis;
  private long trimMillis;

  Overlay(Context context, Consumer<Connection> onNeighborRemoved) {
    this.context = context;
    this.onNeighborRemoved = onNeighborRemoved;
    this.instanceId = context.random.nextLong() | 1;
    this.shuffleMillis = context.addJitter(SHUFFLE_MILLIS);
  }

  @Nullable Connection findConnection(Link link) {
    return connectionsByLink.get(link);
  }

  Connection addConnection(Link link, @Nullable Member dialed) {
    Connection connection = new Connection(context, link, dialed, this::removeConnection);
    connections.add(connection);
    connectionsByLink.put(link, connection);
    return connection;
  }

  private void removeConnection(Connection connection) {
    connections.remove(connection);
    connectionsByLink.remove(connection.link);
    if (context.neighbors.remove(connection)) {
      onNeighborRemoved.accept(connection);
    }
  }

  /** Handles a link or an attempt that ended without a goodbye. */
  void onFailure(Connection connection) {
    boolean wasEstablished = connection.state == State.ESTABLISHED;
    connection.close();
    Member member = connection.dialed != null ? connection.dialed : connection.member;
    if (member != null && findNeighbor(member) == null) {
      member.isUnreachable = true;
      member.isLost |= wasEstablished;
    }
  }

  void onGoodbye(Connection connection) {
    connection.closeAndBackOff(GOODBYE_BACKOFF_MILLIS);
  }

  void dismiss(Connection connection) {
    if (connection.state.compareTo(State.AWAITING_HELLO) >= 0) {
      connection.sendNow(MessageType.GOODBYE.encodeMessage());
    }
    connection.close();
  }

  /** Closes every link; with {@code isAnnounced}, the neighbours do not probe this peer. */
  void closeAll(boolean isAnnounced) {
    for (Connection connection : connections) {
      if (isAnnounced) {
        dismiss(connection);
      } else {
        connection.close();
      }
    }
  }

  /** Returns whether a probe has become needless, because a link to its address works. */
  boolean isRedundant(Connection connection) {
    Member member = connection.dialed;
    if (member == null) {
      return false;
    }
    for (Connection other : connections) {
      if (other.state == State.AWAITING_HELLO && other.dialed == member && !other.isSuspect()) {
        return true;
      }
    }
    Connection neighbor = findNeighbor(member);
    return neighbor != null && !neighbor.isSuspect();
  }

  /** Makes the sender of a hello a neighbour, or closes its link and returns false. */
  boolean admit(Connection connection, Member member) {
    boolean wasUnreachable = markReachable(member, connection);
    if (connection.dialed != null) {
      wasUnreachable |= markReachable(connection.dialed, connection);
    }
    if (connection.instanceId == instanceId) {
      connection.close();
      return false;
    }
    for (Connection other : context.neighbors) {
      if (other.instanceId == connection.instanceId) {
        if (isPreferred(other, connection)) {
          dismiss(connection);
          return false;
        }
        dismiss(other);
      }
    }
    connection.send(
        table.encodeSample(
            GREETING_MEMBER_COUNT, context.scheduler.getWallClockMillis(), context.random));
    boolean isIsolated = connection.hasManual && connection.neighborCount == 0;
    int limit =
        isIsolated ? HARD_NEIGHBOR_LIMIT : getTargetNeighborCount() + REFUSAL_SPARE_LINK_COUNT;
    if ((connection.dialed == null && context.neighbors.size() >= limit)
        || (!connection.hasManual && !context.replica.hasManual())) {
      dismiss(connection);
      return false;
    }
    if (connection.isClosed()) {
      return false;
    }
    if (wasUnreachable) {
      // A partition may have healed. Lost neighbours stay marked, in case it had a third side.
      for (Member known : table.getMembers()) {
        known.isUnreachable = known.isLost;
      }
    }
    connection.setState(State.ESTABLISHED);
    context.neighbors.add(connection);
    return true;
  }

  private static boolean markReachable(Member member, Connection connection) {
    boolean wasUnreachable = member.isUnreachable;
    member.instanceId = connection.instanceId;
    member.isUnreachable = false;
    member.isLost = false;
    return wasUnreachable;
  }

  /** Of two links to one peer the newer wins, unless they crossed: then the lower dialer's does. */
  private boolean isPreferred(Connection older, Connection newer) {
    boolean isOlderDialed = older.dialed != null;
    return isOlderDialed != (newer.dialed != null)
        && !older.isSuspect()
        && context.getMillis() - older.stateMillis < Connection.SUSPECT_MILLIS
        && isOlderDialed == (instanceId < older.instanceId);
  }

  @Nullable Connection findNeighbor(Member member) {
    for (Connection connection : context.neighbors) {
      if (connection.instanceId == member.instanceId) {
        return connection;
      }
    }
    return null;
  }

  int countResponsiveNeighbors() {
    int count = 0;
    for (Connection connection : context.neighbors) {
      count += connection.isSuspect() ? 0 : 1;
    }
    return count;
  }

  /**
   * Returns the binary logarithm of the member count, which keeps the hop count nearly constant.
   */
  private int getTargetNeighborCount() {
    int logarithm = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(table.getMembers().size());
    return Math.clamp(logarithm, MIN_NEIGHBOR_COUNT, MAX_TARGET_NEIGHBOR_COUNT);
  }

  /** Delays the next link above {@link #MIN_NEIGHBOR_COUNT}, which would slow a catch-up. */
  void postponeGrowth() {
    growthMillis = context.getMillis() + GROWTH_MILLIS;
  }

  /** Discounts the time for which this process, not its neighbours, was silent. */
  void discountPause(long pauseMillis) {
    for (Connection connection : connections) {
      connection.receivedMillis =
          Math.min(context.getMillis(), connection.receivedMillis + pauseMillis);
    }
  }

  /** Retires, dials and trims links; returns the time at which to call it again. */
  long maintainLinks(Transport transport, boolean hasUnsentEdits) {
    long now = context.getMillis();
    long nextMillis = Long.MAX_VALUE;
    int expectedCount = 0;
    List<Member> suspects = new ArrayList<>();
    for (Connection connection : connections) {
      if (now - connection.receivedMillis > SILENCE_TIMEOUT_MILLIS) {
        onFailure(connection);
      } else if (connection.state != State.ESTABLISHED) {
        expectedCount += isLikelyNeighbor(connection) ? 1 : 0;
      } else {
        Member member = connection.dialed != null ? connection.dialed : connection.member;
        if (!connection.isSuspect()) {
          expectedCount++;
          nextMillis = Math.min(nextMillis, connection.receivedMillis + Connection.SUSPECT_MILLIS);
        } else if (member != null) {
          suspects.add(member);
        }
      }
    }
    // A single silent link still counts, so that one slow peer causes no new link.
    expectedCount += suspects.size() == 1 ? 1 : 0;
    if (expectedCount < (now < growthMillis ? MIN_NEIGHBOR_COUNT : getTargetNeighborCount())
        || now >= shuffleMillis) {
      postponeGrowth();
      // The occasional extra link keeps the graph random, and joins a split that nobody noticed.
      shuffleMillis = now + context.addJitter(SHUFFLE_MILLIS);
      List<Member> candidates = listCandidates(member -> !member.isUnreachable, true);
      int dialCount = Math.max(1, MIN_NEIGHBOR_COUNT - expectedCount);
      if (suspects.size() > 1 && expectedCount < MIN_NEIGHBOR_COUNT) {
        dialCount *= PARTITION_DIAL_FACTOR;
      }
      for (; dialCount > 0 && !candidates.isEmpty(); dialCount--) {
        dial(transport, candidates.remove(context.random.nextInt(candidates.size())));
      }
    }
    trimLinks(now);
    return Math.min(nextMillis, probeIfDue(transport, suspects, hasUnsentEdits));
  }

  /** Returns whether an attempt will probably add a neighbour, which a pending probe will not. */
  private boolean isLikelyNeighbor(Connection attempt) {
    return attempt.dialed != null
        && isPromising(attempt)
        && findNeighbor(attempt.dialed) == null
        && (attempt.state != State.CONNECTING || !attempt.dialed.isUnreachable);
  }

  private boolean isStalledHandshake(Connection attempt) {
    return attempt.state == State.HANDSHAKING
        && context.getMillis() - attempt.stateMillis >= PROMPT_CONNECT_MILLIS;
  }

  private boolean isPromising(Connection attempt) {
    return context.getMillis() - attempt.stateMillis
        < (attempt.state == State.CONNECTING ? PROMPT_CONNECT_MILLIS : PROMPT_HANDSHAKE_MILLIS);
  }

  private long probeIfDue(Transport transport, List<Member> suspects, boolean hasUnsentEdits) {
    boolean isIsolated = countResponsiveNeighbors() == 0;
    long intervalMillis;
    if (isIsolated) {
      intervalMillis = hasUnsentEdits ? UNSENT_PROBE_MILLIS : ISOLATED_PROBE_MILLIS;
    } else if (!suspects.isEmpty() || context.neighbors.size() < MIN_NEIGHBOR_COUNT) {
      intervalMillis = URGENT_PROBE_MILLIS;
    } else {
      // With more members, more peers share the probing.
      intervalMillis =
          Math.clamp(5L * table.getMembers().size(), URGENT_PROBE_MILLIS, MAX_PROBE_MILLIS);
    }
    // A forwarder can accept connections and pass nothing on. Every address may then have a pending
    // handshake, so probes ignore those, at about one for each address in a handshake period.
    boolean isStalled = isIsolated && connections.stream().anyMatch(this::isStalledHandshake);
    if (isStalled) {
      int addressCount = Math.clamp(table.getMembers().size() - 1, 1, MAX_ATTEMPT_COUNT / 2);
      intervalMillis =
          Math.clamp(PROMPT_HANDSHAKE_MILLIS / addressCount, intervalMillis, MAX_PROBE_MILLIS);
    }
    long now = context.getMillis();
    if (now < probeMillis + intervalMillis) {
      return probeMillis + intervalMillis;
    }
    suspects.removeAll(listBusyMembers(false));
    List<Member> candidates = suspects;
    if (candidates.isEmpty() && context.random.nextBoolean()) {
      candidates = listCandidates(member -> member.isLost, false);
    }
    if (candidates.isEmpty()) {
      candidates = listCandidates(member -> member.isUnreachable, false);
    }
    if (candidates.isEmpty() && isStalled) {
      candidates =
          table.getMembers().stream()
              .filter(member -> member.instanceId != instanceId && now >= member.dialAfterMillis)
              .toList();
    }
    if (candidates.isEmpty()) {
      return context.neighbors.size() < MIN_NEIGHBOR_COUNT
              && connections.size() > context.neighbors.size()
          ? now + PROMPT_CONNECT_MILLIS
          : Long.MAX_VALUE;
    }
    Member target = pickProbeTarget(candidates);
    target.probedMillis = now;
    dial(transport, target);
    probeMillis = now;
    return now + intervalMillis;
  }

  /**
   * A peer without the manual probes in round-robin order. Often only one of its few addresses is a
   * source, which random choices can miss for seconds.
   */
  private Member pickProbeTarget(List<Member> candidates) {
    Member target = context.pickRandom(candidates);
    if (!context.replica.hasManual()) {
      for (Member candidate : candidates) {
        target = candidate.probedMillis < target.probedMillis ? candidate : target;
      }
    }
    return target;
  }

  /** Returns the members with a recent handshake or, optionally, a pending TCP connect. */
  private Set<Member> listBusyMembers(boolean includesConnecting) {
    Set<Member> busy = new HashSet<>();
    for (Connection connection : connections) {
      if (connection.dialed != null
          && connection.state != State.ESTABLISHED
          && (connection.state == State.CONNECTING
              ? includesConnecting
              : isPromising(connection))) {
        busy.add(connection.dialed);
      }
    }
    return busy;
  }

  private List<Member> listCandidates(Predicate<Member> filter, boolean excludesConnecting) {
    long now = context.getMillis();
    Set<Member> busy = listBusyMembers(excludesConnecting);
    List<Member> candidates = new ArrayList<>();
    for (Member member : table.getMembers()) {
      if (filter.test(member)
          && member.instanceId != instanceId
          && now >= member.dialAfterMillis
          && !busy.contains(member)
          && findNeighbor(member) == null) {
        candidates.add(member);
      }
    }
    return candidates;
  }

  private void dial(Transport transport, Member member) {
    if (connections.size() - context.neighbors.size() >= MAX_ATTEMPT_COUNT) {
      // Handshakes that get no answer must not use up the attempts. The oldest comes first.
      connections.stream()
          .filter(attempt -> attempt.state == State.HANDSHAKING && !isPromising(attempt))
          .findFirst()
          .ifPresent(this::onFailure);
    }
    if (connections.size() - context.neighbors.size() < MAX_ATTEMPT_COUNT) {
      // A few attempts wait longer, for paths whose round trip exceeds the usual timeout.
      int timeoutMillis =
          context.random.nextInt(8) == 0 ? SLOW_CONNECT_TIMEOUT_MILLIS : CONNECT_TIMEOUT_MILLIS;
      addConnection(transport.connect(member.address, timeoutMillis), member);
    }
  }

  private void trimLinks(long now) {
    if (now < trimMillis
        || countResponsiveNeighbors() <= getTargetNeighborCount() + MAX_SPARE_LINK_COUNT) {
      return;
    }
    List<Connection> candidates = new ArrayList<>(context.neighbors);
    candidates.removeIf(
        connection ->
            now - connection.stateMillis < MIN_LINK_AGE_MILLIS
                || connection.neighborCount <= MIN_NEIGHBOR_COUNT
                || !connection.hasMemoryArea
                || connection.inbox.announcedEditCount > 0);
    if (!candidates.isEmpty() && context.replica.hasManual() && context.replica.hasMemoryArea()) {
      trimMillis = now + context.addJitter(1000);
      dismiss(context.pickRandom(candidates));
    }
  }
}
