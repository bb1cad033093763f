package keel.storage;

import java.util.List;
import keel.core.Edit;

/**
 * The sizes at which a replica composes edits, and moves work off its owner thread. See
 * journal/composition.md.
 *
 * @param minEditCount fewer edits are sent as they are, which spares a transfer of their history
 * @param minBacklogMillis edits that span less time are live traffic, for which 16 times that count
 *     applies. A busy neighbour would otherwise get a composition, and a gap, for each lag
 * @param maxEditBytes the size of the edits at which a composition ends, and of the kept
 *     compositions that are combined at most
 * @param minWorkerNodeCount a local edit that inserts fewer nodes is built on the owner thread
 * @param minJoinHistoryBytes a join brings the latest edits up to this size, however small the
 *     state
 */
public record CompositionPolicy(
    int minEditCount,
    int minBacklogMillis,
    int maxEditBytes,
    int minWorkerNodeCount,
    int minJoinHistoryBytes) {

  public static final CompositionPolicy DEFAULT =
      new CompositionPolicy(256, 2000, 1536 << 10, 2000, 192 << 10);

  /** Creates a policy under which the join of a small state leaves all edits as a history gap. */
  public CompositionPolicy(
      int minEditCount, int minBacklogMillis, int maxEditBytes, int minWorkerNodeCount) {
    this(minEditCount, minBacklogMillis, maxEditBytes, minWorkerNodeCount, 0);
  }

  /** Returns whether {@code edits}, which are in causal order, are enough for a composition. */
  public boolean isBacklog(List<Edit> edits) {
    long spanMillis = Math.abs(edits.getLast().timestamp() - edits.getFirst().timestamp()) / 1000;
    return edits.size() >= (spanMillis < minBacklogMillis ? 16 : 1) * minEditCount;
  }

  /** Returns whether {@code edit} is so large that sending it twice would outweigh any gain. */
  public boolean isSentAlone(Edit edit) {
    return edit.bytes().length >= getLargeEditBytes();
  }

  public int getLargeEditBytes() {
    return maxEditBytes / 8;
  }
}
