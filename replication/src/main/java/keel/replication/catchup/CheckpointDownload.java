package keel.replication.catchup;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.Completeness;
import keel.replication.Replica;
import keel.replication.ReplicationStatus;
import keel.replication.catchup.CheckpointReader.Chunk;
import keel.replication.member.Member;
import keel.replication.transfer.Download;
import keel.replication.transfer.Outcome;
import keel.replication.transfer.Part;
import keel.replication.transfer.TransferKind;
import keel.replication.transfer.Transfers;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a checkpoint while a neighbour's state is more complete than this peer's: to join, or
 * to complete an interrupted join. It resumes within a chunk if the same source returns, and
 * otherwise starts again, since two peers' checkpoints differ.
 */
public final class CheckpointDownload implements Download.Handler {
  private static final long BUSY_BACKOFF_MILLIS = 100;
  private static final long FAILURE_BACKOFF_MILLIS = 1000;

  /** The received chunks of one checkpoint. */
  private static final class Progress {
    final Replica.CheckpointSink sink;
    final long startMillis;
    Chunk last;

    /** The bytes of the live part, or those of the memory area once that has begun. */
    long byteCount;

    Progress(Replica.CheckpointSink sink, long startMillis, Chunk first) {
      this.sink = sink;
      this.startMillis = startMillis;
      this.last = first;
    }
  }

  private final Context context;
  private final Download download;
  private final Reservation reservation;
  private final Set<Connection> askedSources = new HashSet<>();
  private @Nullable Progress progress;
  private @Nullable Member source;
  private long retryMillis;

  public CheckpointDownload(Context context, Transfers transfers) {
    this.context = context;
    this.download = transfers.createDownload(TransferKind.CHECKPOINT, this);
    this.reservation = new Reservation(context);
  }

  public boolean isDownloading() {
    return !download.isIdle();
  }

  public ReplicationStatus.@Nullable Transfer getTransfer() {
    if (download.isIdle() || progress == null || source == null) {
      return null;
    }
    Chunk last = progress.last;
    boolean isMemoryArea = last.index() >= last.liveChunkCount();
    int firstIndex = isMemoryArea ? last.liveChunkCount() : 0;
    int endIndex = isMemoryArea ? last.chunkCount() : last.liveChunkCount();
    // Chunks are compressed as they are sent, so the total is extrapolated.
    long totalBytes =
        progress.byteCount * (endIndex - firstIndex) / (last.index() + 1 - firstIndex);
    return new ReplicationStatus.Transfer(
        source.address, isMemoryArea, progress.byteCount, totalBytes);
  }

  /** Starts a download if one is needed, and returns the time at which to call it again. */
  public long startDownload() {
    List<Connection> sources = context.neighbors.stream().filter(this::isSource).toList();
    if (sources.isEmpty()) {
      return Long.MAX_VALUE;
    }
    Connection current = download.getSource();
    if (current != null && current.isSuspect()) {
      download.cancel();
    }
    // Chunks that have arrived may complete the checkpoint, so they are stored first.
    if (!download.isIdle()) {
      return Long.MAX_VALUE;
    }
    sources =
        sources.stream().filter(other -> progress == null || reservation.admits(other)).toList();
    if (context.getMillis() < retryMillis || sources.isEmpty()) {
      return Math.max(retryMillis, context.getMillis() + BUSY_BACKOFF_MILLIS / 2);
    }
    Replica replica = context.replica;
    download.requestParts(
        chooseSource(sources),
        CheckpointReader.encodeParameters(
            progress == null ? null : progress.last,
            replica.hasManual() ? replica.getRequiredVersion() : new Counters()));
    return Long.MAX_VALUE;
  }

  /** Asks each source once before any is asked again; a reserved one is the only candidate. */
  private Connection chooseSource(List<Connection> sources) {
    if (askedSources.containsAll(sources)) {
      askedSources.clear();
    }
    Connection chosen =
        context.pickRandom(
            sources.stream().filter(other -> !askedSources.contains(other)).toList());
    askedSources.add(chosen);
    return chosen;
  }

  private boolean isSource(Connection connection) {
    Completeness own =
        context.replica.hasManual() ? context.replica.getCompleteness() : Completeness.LIVE_PART;
    Completeness other = connection.remote.completeness();
    return other != null && other.compareTo(own) > 0 && !connection.isSuspect();
  }

  /** Abandons the download, if any, and the chunks that it has received. */
  public void discardProgress() {
    download.cancel();
    closeSink();
  }

  private void closeSink() {
    if (progress != null) {
      progress.sink.close();
      progress = null;
    }
  }

  @Override
  public CompletableFuture<?> onPart(Connection connection, Part part) {
    Chunk chunk = Chunk.decode(part.description());
    if (chunk.index() == 0) {
      closeSink();
      try {
        progress = new Progress(context.replica.openCheckpointSink(), context.getMillis(), chunk);
      } catch (RuntimeException e) {
        failDownload(connection, e);
        return CompletableFuture.failedFuture(e);
      }
    } else if (progress == null
        || progress.last.checkpointId() != chunk.checkpointId()
        || progress.last.index() + 1 != chunk.index()) {
      // The source has resumed a part of a checkpoint that this peer has discarded since.
      discardProgress();
      return CompletableFuture.completedFuture(null);
    }
    Progress current = Objects.requireNonNull(progress);
    source = connection.member;
    current.last = chunk;
    current.byteCount =
        part.bytes().length + (chunk.index() == chunk.liveChunkCount() ? 0 : current.byteCount);
    CompletableFuture<Boolean> stored = current.sink.acceptChunk(part.bytes());
    context.awaitResult(
        stored,
        isLast -> {
          if (isLast && progress == current) {
            discardProgress();
          }
        },
        failure -> {
          if (progress == current) {
            failDownload(connection, failure);
          }
        });
    return stored;
  }

  @Override
  public void onEnd(Connection connection, Outcome outcome) {
    long now = context.getMillis();
    switch (outcome) {
      case BUSY -> retryMillis = now + context.addJitter(BUSY_BACKOFF_MILLIS);
      case UNAVAILABLE -> retryMillis = now + context.addJitter(FAILURE_BACKOFF_MILLIS);
      case COMPLETE, INTERRUPTED -> {}
    }
    if (progress != null && connection.member == source) {
      if (outcome == Outcome.UNAVAILABLE) {
        closeSink(); // The source cannot read the rest.
      } else {
        reservation.reserveFor(connection, BUSY_BACKOFF_MILLIS * 2 + now - progress.startMillis);
      }
    }
  }

  private void failDownload(Connection connection, Throwable failure) {
    context.reportWarning(
        "cannot install the checkpoint of " + connection + ": " + failure.getMessage());
    discardProgress();
    retryMillis = context.getMillis() + context.addJitter(FAILURE_BACKOFF_MILLIS);
  }
}
