package keel.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of replication at one moment.
 *
 * @param connectedPeerCount the peers with a link that is not silent
 * @param isCatchingUp whether a neighbour has a backlog or a checkpoint for this peer
 * @param pendingEditCount the edits of a catch-up that are arriving or wait for their merge
 * @param unsentEditCount the edits made on this device whose history no other peer has confirmed,
 *     plus {@code unsentBlobCount}, so that 0 means that nothing exists only here
 * @param unsentBlobCount the blobs of this device that no other peer is known to store
 * @param transfer the checkpoint download in progress, or null
 * @param divergence the message of {@link ReplicationListener#onDivergence}, or null
 */
public record ReplicationStatus(
    boolean isOnline,
    int connectedPeerCount,
    boolean isCatchingUp,
    long pendingEditCount,
    int unsentEditCount,
    int unsentBlobCount,
    @Nullable Transfer transfer,
    @Nullable String divergence,
    long sentByteCount,
    long receivedByteCount) {
  /**
   * The progress of a checkpoint download.
   *
   * @param isMemoryArea false for the live part, true for the memory area that follows it
   * @param totalByteCount the estimated size of that part
   */
  public record Transfer(
      PeerAddress source, boolean isMemoryArea, long receivedByteCount, long totalByteCount) {}

  /**
   * The devices of one zone, as they were last reported.
   *
   * @param gatewayDeviceId the device that carries the site's link towards the root, or -1
   * @param uplinkDeviceId the device at the other end of that link, or -1
   * @param lastSeenMillis the latest {@link Member#lastSeenMillis} of its devices
   * @param missingIdCount the least {@link Member#missingIdCount} of its devices
   */
  public record Site(
      boolean isOwn,
      List<Integer> deviceIds,
      int gatewayDeviceId,
      int uplinkDeviceId,
      long lastSeenMillis,
      long missingIdCount) {}

  /**
   * A device that holds the manual.
   *
   * @param deviceKey as in {@link Link#getDeviceKey}
   * @param lastSeenMillis the wall-clock time at which some peer last heard from it
   * @param missingIdCount a lower bound of the ids that it lacked then, of those that this peer
   *     holds now; an edit takes at least one id
   * @param needsUpgrade whether it then ran an older release, with which no edits are exchanged
   */
  public record Member(
      int deviceId,
      long deviceKey,
      PeerAddress address,
      boolean isConnected,
      long lastSeenMillis,
      long missingIdCount,
      boolean needsUpgrade) {}
}
