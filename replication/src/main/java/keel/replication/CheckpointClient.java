package keel.replication;

import java.util.ArrayList;
import java.util.List;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Downloads one checkpoint at a time: to join, to complete an interrupted join, or because a
 * neighbour advises it. A download that is interrupted resumes at its next chunk if the same source
 * returns, and otherwise starts again from another source, since two peers' checkpoints differ.
 */
final class CheckpointClient {
  private static final int REQUIRED_ADVICE_COUNT = 3;
  private static final long ADVICE_LIFETIME_MILLIS = 3000;
  private static final long REFUSAL_BACKOFF_MILLIS = 100;
  private static final long FAILURE_BACKOFF_MILLIS = 2000;

  /** A source that is silent for this long is abandoned if there is another. */
  private static final long SILENCE_TIMEOUT_MILLIS = 3000;

  /** A source that answers heartbeats but sends no chunk is abandoned after this long. */
  private static final long STALL_TIMEOUT_MILLIS = 120_000;

  /** How long other sources are ignored after an interruption, in case the first one returns. */
  private static final long RESUME_DELAY_MILLIS = 1000;

  /** How long a peer that needs no checkpoint any more keeps the chunks that it has received. */
  private static final long PROGRESS_LIFETIME_MILLIS = 600_000;

  /** Leaves the processor to the start of a joined peer before a large memory area arrives. */
  private static final long MEMORY_AREA_DELAY_MILLIS = 250;

  /**
   * How long merging pauses after each chunk of a catch-up download. The installation would have to
   * apply every edit that is merged meanwhile a second time.
   */
  private static final long MERGE_PAUSE_MILLIS = 1000;

  /** The chunks of one checkpoint that have been received, over one or more downloads. */
  private static final class Progress {
    final Replica.CheckpointSink sink;
    final long checkpointId;
    final int liveChunkCount;
    final int totalChunkCount;
    @Nullable Member source;
    int chunkCount;
    long partByteCount;
    long interruptedMillis;

    Progress(Replica.CheckpointSink sink, long checkpointId, int liveCount, int totalCount) {
      this.sink = sink;
      this.checkpointId = checkpointId;
      liveChunkCount = liveCount;
      totalChunkCount = totalCount;
    }
  }

  private static final class Download {
    final Connection source;
    final long number;
    boolean isOffered;
    boolean isCatchUp;
    boolean isWitnessed;
    int unstoredCount;
    long progressMillis;

    Download(Connection source, long number, long nowMillis) {
      this.source = source;
      this.number = number;
      this.progressMillis = nowMillis;
    }
  }

  private final Context context;
  private final Merger merger;
  private final Timer timer;
  private @Nullable Download download;
  private @Nullable Progress progress;
  private long downloadCount;
  private long retryMillis;

  CheckpointClient(Context context, Merger merger) {
    this.context = context;
    this.merger = merger;
    this.timer = new Timer(context, this::maintainDownload);
  }

  boolean isDownloading() {
    return download != null;
  }

  ReplicationStatus.@Nullable Transfer getTransfer() {
    if (download == null || progress == null || progress.source == null) {
      return null;
    }
    boolean isMemoryArea = progress.chunkCount > progress.liveChunkCount;
    int firstIndex = isMemoryArea ? progress.liveChunkCount : 0;
    int endIndex = isMemoryArea ? progress.totalChunkCount : progress.liveChunkCount;
    // Chunks are compressed as they are sent, so the total is extrapolated.
    long totalByteCount =
        progress.partByteCount
            * (endIndex - firstIndex)
            / Math.max(1, progress.chunkCount - firstIndex);
    return new ReplicationStatus.Transfer(
        progress.source.address, isMemoryArea, progress.partByteCount, totalByteCount);
  }

  void onAdvice(Connection connection, boolean isFaster, long installCount) {
    if (installCount != connection.inbox.sentInstallCount) {
      return; // It refers to the version before the latest installation.
    }
    connection.inbox.isCheckpointFaster = isFaster;
    // A backlog may hold the edits that the neighbour lacks, so the last advice must follow it.
    connection.inbox.adviceCount =
        Math.min(
            connection.inbox.adviceCount + 1,
            REQUIRED_ADVICE_COUNT - (merger.getPendingEditCount() > 0 ? 1 : 0));
    connection.inbox.adviceMillis = context.getMillis();
    maintainDownload();
  }

  /** Returns whether the neighbour has lately advised a checkpoint instead of streaming edits. */
  boolean isAdvising(Connection connection) {
    return connection.inbox.adviceCount > 0
        && context.getMillis() - connection.inbox.adviceMillis < ADVICE_LIFETIME_MILLIS;
  }

  /** Starts a download if one is needed, and abandons one whose source has failed. */
  void maintainDownload() {
    long now = context.getMillis();
    Download current = download;
    if (current != null) {
      Connection source = current.source;
      boolean isSilent =
          now - source.receivedMillis > SILENCE_TIMEOUT_MILLIS && !listSources().isEmpty();
      boolean isStalled = now - current.progressMillis > STALL_TIMEOUT_MILLIS;
      // Chunks that have arrived may complete the checkpoint, so they are stored first.
      if (current.unstoredCount > 0 || !(source.isClosed() || isSilent || isStalled)) {
        return;
      }
      if (progress != null && current.isOffered) {
        progress.interruptedMillis = now;
      }
      endDownload(current, 0);
    }
    List<Connection> sources = now < retryMillis ? List.of() : listSources();
    if (progress != null) {
      sources = preferEarlierSource(progress, sources, now);
    }
    if (!sources.isEmpty()) {
      Connection source = context.pickRandom(sources);
      download = new Download(source, ++downloadCount, now);
      download.isCatchUp = isComplete();
      source.sendNow(
          MessageType.CHECKPOINT_REQUEST.encodeMessage(
              downloadCount,
              progress == null ? 0 : progress.checkpointId,
              progress == null ? 0 : progress.chunkCount));
    }
  }

  private List<Connection> preferEarlierSource(
      Progress interrupted, List<Connection> sources, long now) {
    long elapsedMillis = now - interrupted.interruptedMillis;
    if (elapsedMillis > PROGRESS_LIFETIME_MILLIS && isComplete()) {
      discardProgress();
    }
    if (elapsedMillis >= RESUME_DELAY_MILLIS) {
      return sources;
    }
    timer.scheduleAt(interrupted.interruptedMillis + RESUME_DELAY_MILLIS);
    return sources.stream().filter(source -> source.member == interrupted.source).toList();
  }

  private boolean isComplete() {
    return context.replica.hasManual() && context.replica.hasMemoryArea();
  }

  private List<Connection> listSources() {
    boolean isComplete = isComplete();
    List<Connection> sources = new ArrayList<>();
    for (Connection connection : context.neighbors) {
      if (connection.hasMemoryArea
          && !connection.isSuspect()
          && (!isComplete || shouldFollowAdvice(connection))) {
        sources.add(connection);
      }
    }
    return sources;
  }

  /** Edits that one neighbour does not store may still come from another. */
  private boolean shouldFollowAdvice(Connection connection) {
    Inbox inbox = connection.inbox;
    return isAdvising(connection)
        && (inbox.isCheckpointFaster
            || (inbox.adviceCount >= REQUIRED_ADVICE_COUNT && merger.getPendingEditCount() == 0));
  }

  void onOffer(
      Connection connection, long number, long checkpointId, int liveCount, int totalCount) {
    Download current = findDownload(connection, number);
    if (current == null || current.isOffered) {
      return;
    }
    current.isOffered = true;
    if (progress == null || progress.checkpointId != checkpointId) {
      discardProgress();
      try {
        progress =
            new Progress(context.replica.openCheckpointSink(), checkpointId, liveCount, totalCount);
      } catch (RuntimeException e) {
        failDownload(current, e);
        return;
      }
    }
    progress.source = connection.member;
  }

  void onWitnessed(Connection connection, long number) {
    Download current = findDownload(connection, number);
    if (current != null) {
      current.isWitnessed = true;
    }
  }

  void onChunk(Connection connection, long number, byte[] chunk) {
    Download current = findDownload(connection, number);
    Progress received = progress;
    if (current == null) {
      return;
    }
    if (received == null
        || !current.isOffered
        || current.unstoredCount >= CheckpointServer.WINDOW_CHUNK_COUNT) {
      throw new MalformedDataException("checkpoint chunk without an offer or beyond the window");
    }
    if (current.isCatchUp) {
      merger.pause(MERGE_PAUSE_MILLIS);
    }
    if (received.chunkCount++ == received.liveChunkCount) {
      received.partByteCount = 0;
    }
    received.partByteCount += chunk.length;
    current.unstoredCount++;
    if (received.chunkCount == received.liveChunkCount && !current.isWitnessed) {
      received.sink.deferCommit();
    }
    boolean delaysMemoryArea =
        current.isWitnessed
            && received.chunkCount == received.liveChunkCount
            && received.totalChunkCount - received.liveChunkCount
                > CheckpointServer.WINDOW_CHUNK_COUNT
            && !context.replica.hasManual();
    context.awaitResult(
        received.sink.acceptChunk(chunk),
        isLast -> onChunkStored(current, isLast, delaysMemoryArea),
        failure -> failDownload(current, failure));
  }

  private void onChunkStored(Download current, boolean isLast, boolean delaysCredit) {
    current.unstoredCount--;
    current.progressMillis = context.getMillis();
    if (download != current) {
      return;
    }
    if (isLast) {
      discardProgress();
      endDownload(current, 0);
      for (Connection connection : context.neighbors) {
        connection.inbox.adviceCount = 0;
        connection.inbox.sentInstallCount++;
        connection.sendNow(MessageType.CHECKPOINT_INSTALLED.encodeMessage());
      }
      merger.resume();
    } else if (delaysCredit) {
      context.scheduler.schedule(() -> sendCredit(current), MEMORY_AREA_DELAY_MILLIS);
    } else {
      sendCredit(current);
    }
  }

  private static void sendCredit(Download current) {
    current.source.sendNow(MessageType.CHECKPOINT_CREDIT.encodeMessage(current.number));
  }

  void onRefusal(Connection connection, long number) {
    Download current = findDownload(connection, number);
    if (current != null) {
      if (current.isOffered) {
        discardProgress(); // The source cannot read the rest.
      }
      endDownload(current, REFUSAL_BACKOFF_MILLIS);
    }
  }

  /** Abandons the download, if any. */
  void stop() {
    discardProgress();
    if (download != null) {
      endDownload(download, 0);
    }
  }

  private @Nullable Download findDownload(Connection connection, long number) {
    return download != null && download.source == connection && download.number == number
        ? download
        : null;
  }

  private void failDownload(Download current, Throwable failure) {
    if (download == current) {
      context.reportWarning(
          "cannot install the checkpoint of " + current.source + ": " + failure.getMessage());
      discardProgress();
      endDownload(current, FAILURE_BACKOFF_MILLIS);
    }
  }

  private void endDownload(Download current, long backoffMillis) {
    download = null;
    current.source.sendNow(MessageType.CHECKPOINT_CLOSE.encodeMessage(current.number));
    retryMillis = context.getMillis() + context.addJitter(backoffMillis);
    timer.scheduleAt(retryMillis);
  }

  private void discardProgress() {
    if (progress != null) {
      progress.sink.close();
      progress = null;
    }
  }
}
