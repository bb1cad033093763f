package keel.replication.catchup;

import keel.replication.stream.Inbox;
import keel.replication.stream.Merger;
import keel.replication.stream.Streams;
import keel.replication.transfer.Transfers;
import keel.replication.wire.Context;

/** Joins the streams, their merge and the three downloads, and starts each when it is due. */
public final class CatchUp {
  public final Streams streams;
  public final Merger merger;
  public final Transfers transfers;
  public final HistoryDownload history;
  public final CheckpointDownload checkpoint;

  private final Context context;
  private final Runnable afterRound;

  private final StateDownloads state;
  private final CheckpointCache cache;

  /**
   * {@code afterRound} runs after each round of the {@link Merger}, once the downloads that are
   * then due have started.
   */
  public CatchUp(Context context, Runnable afterRound) {
    this.afterRound = afterRound;
    this.context = context;
    this.streams = new Streams(context);
    Merger rounds = new Merger(context, streams, this::startDownloads, this::cancelStateDownloads);
    this.merger = rounds;
    this.cache = new CheckpointCache(context);
    this.transfers =
        new Transfers(context, new TransferServer(context, cache), () -> rounds.scheduleRound(0));
    this.history = new HistoryDownload(context, transfers);
    this.checkpoint = new CheckpointDownload(context, transfers, cache);
    this.state = new StateDownloads(context, streams, merger, transfers);
  }

  /** Returns whether a neighbour has state that this peer lacks, other than live edits. */
  public boolean isCatchingUp() {
    return !context.replica.hasManual()
        || checkpoint.isDownloading()
        || state.isBehind()
        || merger.hasBacklog();
  }

  /** Returns whether a backlog from the parent is downloading or waits for its merge. */
  public boolean hasBacklog() {
    return state.hasBacklog();
  }

  /** Returns the edits of the differences that are arriving or wait for their merge. */
  public long countPendingEdits() {
    return state.countArrivingEdits() + merger.queue.getEditCount();
  }

  /** Returns an estimate of the most ids that remain to be downloaded from one neighbour. */
  public long countBacklogIds() {
    long idCount = 0;
    for (Inbox inbox : streams.listInboxes()) {
      idCount = Math.max(idCount, state.estimateRemainingIds(inbox.getRemoteVersion()));
    }
    return idCount;
  }

  private void cancelStateDownloads() {
    state.cancelDownloads();
  }

  private void startDownloads() {

    cache.clearIfUnused();
    merger.scheduleRound(checkpoint.startDownload());
    merger.scheduleRound(state.startDownloads());

    boolean hasBacklog = checkpoint.isDownloading() || state.hasBacklog();
    if (hasBacklog) {
      transfers.pause.recordCatchUp();
    }
    merger.scheduleRound(history.startDownload(hasBacklog));
    afterRound.run();
    transfers.pause.sendRenewals();
  }
}
