package keel.replication.overlay;

import keel.replication.member.Member;
import keel.replication.overlay.Route.Claim;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Ranks this peer's claim to be the gateway of its zone. The oldest claim wins. A peer that cannot
 * merge, or whose parent cannot, makes the newest possible one, and a standby that had to bypass
 * the gateway antedates the gateway's.
 */
final class GatewayClaims {
  private static final long RESIGNED_SINCE_MILLIS = 1L << 62;

  /** A takeover that does not help, as when all peers are overloaded, is not repeated sooner. */
  private static final long TAKEOVER_INTERVAL_MILLIS = 30_000;

  private final Context context;
  private @Nullable Claim replaced;
  private long takeoverMillis = Member.NEVER;
  private long mergeFaultMillis = Member.NEVER;

  GatewayClaims(Context context) {
    this.context = context;
  }

  void recordMergeFault() {
    mergeFaultMillis = context.getMillis();
  }

  boolean hasMergeFault() {
    return context.getMillis() - mergeFaultMillis < Tuning.FALLBACK_MILLIS;
  }

  /** Decides whether to replace the gateway of {@code route}, which is this peer's own. */
  void updateTakeover(Route route) {
    long now = context.getMillis();
    if (route.gateway().instanceId() != context.instanceId || route.farHopCount() == 0) {
      replaced = null;
      if (route.farHopCount() > 0
          && now - takeoverMillis >= TAKEOVER_INTERVAL_MILLIS
          && context.neighbors.stream().anyMatch(this::isBypass)) {
        context.trace("replaces a gateway that withholds edits");
        replaced = route.gateway();
        takeoverMillis = now;
      }
    }
  }

  private boolean isBypass(Connection connection) {
    return context.getMillis() - connection.bypassMillis <= Tuning.HEARTBEAT_MILLIS
        && !connection.defersToGateway(Tuning.FALLBACK_MILLIS);
  }

  /**
   * Returns the claim that this peer would make with the far route {@code offered}, instead of
   * {@code route}.
   */
  Claim createClaim(Route route, Route offered, long sequence, boolean isSlow) {
    if (hasMergeFault() || offered.hasMergeFault()) {
      return new Claim(context.instanceId, sequence, true, RESIGNED_SINCE_MILLIS);
    }
    if (replaced != null) {
      return new Claim(
          context.instanceId, sequence, isSlow && replaced.isSlow(), replaced.sinceMillis() - 1);
    }
    boolean isGateway =
        route.gateway().instanceId() == context.instanceId && route.farHopCount() > 0;
    long nowMillis = context.scheduler.getWallClockMillis();
    boolean keepsClaim = isGateway && route.gateway().sinceMillis() != RESIGNED_SINCE_MILLIS;
    return new Claim(
        context.instanceId,
        sequence,
        isSlow,
        keepsClaim ? route.gateway().sinceMillis() : nowMillis);
  }
}
