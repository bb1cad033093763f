package keel.storage;

/**
 * When a replica checkpoints by itself. Reaching either threshold starts a checkpoint after a
 * random delay, so that peers with the same edits do not all write at once. Eight times a threshold
 * starts one without delay, or 64 times while compositions arrive. 1/32 of a threshold is enough
 * when the replica is idle or closing.
 *
 * @param changedNodeCount bounds the nodes on the heap
 * @param logBytes bounds the replay at a restart
 * @param maxDelayMillis the upper bound of the random delay; the lower bound is a quarter of it, so
 *     that the burst of edits that reached the threshold is relayed first
 * @param idleMillis the time without edits, before the random delay, after which a replica is idle
 * @param maxMergedBytes the size of the compositions that are merged without a checkpoint. Their
 *     records stay on the heap, and can take 20 times as much
 */
public record CheckpointPolicy(
    int changedNodeCount,
    long logBytes,
    long maxDelayMillis,
    long idleMillis,
    long maxMergedBytes) {
  public static final CheckpointPolicy DEFAULT =
      new CheckpointPolicy(8_000, 512 << 10, 8_000, 20_000);

  /** Derives {@code maxMergedBytes} from the size of the heap. */
  public CheckpointPolicy(
      int changedNodeCount, long logBytes, long maxDelayMillis, long idleMillis) {
    this(
        changedNodeCount,
        logBytes,
        maxDelayMillis,
        idleMillis,
        Runtime.getRuntime().maxMemory() / 64);
  }
}
