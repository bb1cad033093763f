package keel.replication.catchup;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.Version;
import keel.replication.Replica;
import keel.replication.transfer.Part;
import keel.replication.transfer.PartReader;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/** Serves the requests that {@link StateDownloads} makes on other peers. */
final class StateSource {
  private final Context context;

  /**
   * By the receiver's instance id, the whole states whose upload has not begun. Composing one can
   * outlast a link, so the receiver's next request gets the same result.
   */
  private final Map<Long, CompletableFuture<Optional<Part>>> pendingStates = new HashMap<>();

  StateSource(Context context) {
    this.context = context;
  }

  @Nullable PartReader openReader(Connection receiver, ByteReader parameters) {
    boolean maySendState = parameters.readInt(1) == 1;
    boolean prefersEdits = parameters.readInt(1) == 1;
    EditRange range = EditRanges.readRange(parameters);
    Counters bounds = readBounds(parameters);
    if (!Counters.copyOf(range.to()).isCoveredBy(context.version)) {
      return null;
    }
    CompletableFuture<Optional<Part>> pending = pendingStates.remove(receiver.instanceId);
    if (maySendState && pending != null && !pending.isCompletedExceptionally()) {
      return retainState(
          receiver, pending, () -> CompletableFuture.completedFuture(Optional.empty()));
    }
    Replica.DifferenceReader differences =
        context.replica.openDifferenceReader(range, maySendState, !prefersEdits);
    if (differences == null) {
      return null;
    }
    PartReader reader =
        () ->
            differences
                .readNext()
                .thenApplyAsync(
                    difference ->
                        Optional.ofNullable(difference).map(next -> encodePart(next, bounds)),
                    context.replica.getWorker());
    return maySendState ? retainState(receiver, reader.readPart(), reader) : reader;
  }

  /** Returns this peer's counters of the listed sites. No stored edit depends on a later one. */
  private Counters readBounds(ByteReader sites) {
    Counters bounds = new Counters();
    Version stored = context.replica.getSendableVersion();
    for (int count = sites.readCount(); count > 0; count--) {
      long site = sites.readLong();
      bounds.setCounter(site, Math.max(context.version.getCounter(site), stored.getCounter(site)));
    }
    return bounds;
  }

  /** Edits are not forwarded, and need no bounds. */
  private static Part encodePart(Difference difference, Counters bounds) {
    return DifferenceParts.encodePart(
        difference, difference instanceof Difference.Composition ? bounds : new Counters());
  }

  /** Returns a reader of {@code state} and then {@code rest}. */
  private PartReader retainState(
      Connection receiver, CompletableFuture<Optional<Part>> state, PartReader rest) {
    long instanceId = receiver.instanceId;
    pendingStates.put(instanceId, state);
    context.scheduler.schedule(
        () -> pendingStates.keySet().remove(instanceId), Tuning.RETENTION_MILLIS);
    ArrayDeque<CompletableFuture<Optional<Part>>> unread = new ArrayDeque<>(List.of(state));
    return () -> {
      if (!unread.isEmpty()) {
        return unread.remove();
      }
      pendingStates.keySet().remove(instanceId);
      return rest.readPart();
    };
  }
}
