package keel.replication.blob;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import keel.core.Blob;
import keel.replication.BlobStorage;
import keel.replication.transfer.Outcome;
import keel.replication.transfer.TransferKind;
import keel.replication.transfer.Transfers;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;

/**
 * Downloads every blob that a neighbour in the tree stores. Other links are only {@link
 * FallbackSources}, so a blob crosses a laptop's Wi-Fi once, in either direction.
 */
final class BackgroundFetcher implements BlobDownloads.Listener {
  /**
   * 16 MB/s, so that hashing, TLS and the syncs of blobs leave most of a core and the disk to
   * edits.
   */
  private static final int MAX_BYTES_PER_MILLISECOND = 16_000;

  private static final long WRITE_RETRY_MILLIS = 60_000;

  private final BlobDownloads downloads;
  private final Context context;
  private final Inventory inventory;
  private final BlobStorage storage;
  private final FallbackSources fallbacks;

  /** The time at which the blobs so far would have arrived at the highest rate. */
  private long pacedMillis;

  private long retryMillis;
  private boolean isAwaitingSpace;

  BackgroundFetcher(
      Context context, Transfers transfers, Inventory inventory, BlobStorage storage) {
    this.context = context;
    this.inventory = inventory;
    this.storage = storage;
    fallbacks = new FallbackSources(context, inventory);
    downloads =
        new BlobDownloads(
            context, transfers, TransferKind.BLOB, inventory, storage.getWorker(), this);
  }

  void updateDownloads(boolean isPaused) {
    isAwaitingSpace = isAwaitingSpace && !storage.hasFreeSpace();
    boolean isStopped = isPaused || isAwaitingSpace || context.getMillis() < retryMillis;
    fallbacks.updateOffers(isStopped);
    Predicate<Connection> isSource =
        connection ->
            !isStopped
                && (connection.isInTree() || fallbacks.isDue(connection))
                && !connection.isSuspect();
    downloads.cancelDownloads(isSource.negate());
    for (Connection connection : context.neighbors) {
      if (isSource.test(connection)) {
        inventory.compareIfDue(connection);
        downloads.startDownload(connection, inventory.getOfferedKeys(connection));
      }
    }
  }

  @Override
  public CompletableFuture<?> onBlob(Blob blob) {
    long dueMillis =
        Math.max(
            context.getMillis(), pacedMillis + blob.bytes().length / MAX_BYTES_PER_MILLISECOND);
    pacedMillis = dueMillis;
    CompletableFuture<Void> consumed = new CompletableFuture<>();
    context.awaitResult(
        storage.writeReceivedBlob(blob, false),
        _ -> {
          inventory.addBlob(blob.sha256(), false);
          context.scheduler.schedule(
              () -> consumed.complete(null), Math.max(0, dueMillis - context.getMillis()));
        },
        failure -> {
          context.reportWarning("cannot store a picture: " + failure.getMessage());
          isAwaitingSpace = !storage.hasFreeSpace();
          if (!isAwaitingSpace) {
            retryMillis = context.getMillis() + WRITE_RETRY_MILLIS;
          }
          downloads.cancelDownloads(_ -> true);
          consumed.complete(null);
        });
    return consumed;
  }

  @Override
  public void onNoBlob(Connection source, LongArrayList keys, Outcome outcome) {
    if (outcome == Outcome.BUSY) {
      fallbacks.restartTimeout(source);
      retryMillis =
          Math.max(retryMillis, source.isInTree() ? context.getMillis() + Tuning.RETRY_MILLIS : 0);
    } else if (outcome != Outcome.INTERRUPTED) {
      inventory.withdrawOffers(source, keys);
    }
  }
}
