package keel.replication.catchup;

import java.util.SplittableRandom;
import keel.core.EditRange;
import keel.core.Hashes;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;

/**
 * Keeps a crew from uploading its shared edits once for each member. A child's backlog of many
 * sites is probably that of a crew, each of whose members offers it to its own parent. Those
 * parents wait for random times, so that the first has passed it on through the tree before most
 * others start.
 */
final class UploadDelay {
  /** The expected number of parents that have started doubles in this time. */
  private static final long DOUBLING_MILLIS = 350;

  private UploadDelay() {}

  /**
   * Returns the same delay for each call on one link, and 0 for one site or a fast link. A far zone
   * uploads through one gateway, and needs only the time to agree on it.
   */
  static long computeMillis(Context context, Connection source, EditRange backlog) {
    if (!source.roundTrip.isSlow()) {
      return 0;
    }
    int siteCount = Counters.copyOf(backlog.to()).size();
    double uniform =
        new SplittableRandom(Hashes.combine(context.instanceId, source.instanceId)).nextDouble();
    return Math.min(
        (long) (DOUBLING_MILLIS * Math.log1p(uniform * (siteCount - 1)) / Math.log(2)),
        source.isFar() ? Tuning.POLL_MILLIS : Tuning.FALLBACK_MILLIS);
  }
}
