package keel.replication.catchup;

import keel.core.EditRange;
import keel.core.Hashes;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;

/**
 * Keeps a crew from uploading its shared edits once for each member. A child's backlog of many
 * sites is probably that of a crew, each of whose members offers it to its own parent. Those
 * parents wait for random times, so that the first has passed it on through the tree before most
 * others start.
 */
final class CrewDelay {
  private static final long MILLIS_PER_SITE = 50;
  private static final long MAX_MILLIS = 2500;

  private CrewDelay() {}

  /** Returns the same delay for each call on one link, and 0 for one site or a fast link. */
  static long computeMillis(Context context, Connection source, EditRange backlog) {
    if (!source.roundTrip.isSlow()) {
      return 0;
    }
    long spreadMillis = (Counters.copyOf(backlog.to()).size() - 1) * MILLIS_PER_SITE;
    long linkHash = Hashes.combine(context.instanceId, source.instanceId);
    return Math.floorMod(linkHash, Math.clamp(spreadMillis, 1, MAX_MILLIS));
  }
}
