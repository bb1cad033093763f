package keel.replication.blob;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import keel.core.Blob;
import keel.core.ByteReader;
import keel.replication.BlobStorage;
import keel.replication.poll.Polls;
import keel.replication.transfer.BackgroundPause;
import keel.replication.transfer.PartReader;
import keel.replication.transfer.TransferKind;
import keel.replication.transfer.Transfers;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Makes every peer store every blob. The blobs are a set that only grows, and that is replicated
 * apart from the edits: no merge looks for references, and the pictures of deleted nodes and of old
 * releases need no rule of their own. A manual without blobs causes no message.
 */
public final class BlobExchange {
  private record Fetchers(BackgroundFetcher background, UrgentFetcher urgent) {}

  private final Context context;
  private final Transfers transfers;
  private final Inventory inventory;
  private final BlobRoutes routes;
  private final BackgroundPause pause;
  private final Timer timer;
  private @Nullable Fetchers fetchers;
  private long[] referencedKeys = {};

  /** Whether this peer or a neighbour has a blob. */
  private boolean isInUse;

  public BlobExchange(Context context, Transfers transfers, Polls polls) {
    this.context = context;
    this.transfers = transfers;
    inventory = new Inventory(context);
    routes = new BlobRoutes(context, polls, inventory);
    pause = transfers.pause;
    timer = new Timer(context, this::updateDownloads);
    Transfers.Server server =
        new Transfers.Server() {
          // A neighbour outside the tree will probably get the blob from the current receiver.
          @Override
          public boolean isBusy(Connection receiver, TransferKind kind) {
            return kind == TransferKind.BLOB
                && !receiver.isInTree()
                && (transfers.hasOtherUpload(kind, receiver)
                    || transfers.hasOtherUpload(TransferKind.URGENT_BLOB, receiver));
          }

          @Override
          public @Nullable PartReader openReader(
              Connection receiver, TransferKind kind, ByteReader parameters) {
            return fetchers == null ? null : fetchers.urgent.openReader(parameters);
          }
        };
    transfers.setServer(TransferKind.BLOB, server);
    transfers.setServer(TransferKind.URGENT_BLOB, server);
  }

  /**
   * Starts to serve and to fetch, after {@link #addBlob} for each stored blob.
   *
   * @param onSent gets the hash of each unsent blob once another peer stores it
   */
  public void start(BlobStorage storage, Consumer<String> onSent) {
    BackgroundFetcher background = new BackgroundFetcher(context, transfers, inventory, storage);
    UrgentFetcher urgent =
        new UrgentFetcher(
            context, transfers, inventory, routes, storage, () -> timer.scheduleAt(0));
    fetchers = new Fetchers(background, urgent);

    inventory.start(onSent);
    timer.scheduleAt(0);
  }

  /** Announces a durable blob. */
  public void addBlob(String hash, boolean isUnsent) {
    isInUse = true;
    inventory.addBlob(hash, isUnsent);
  }

  /** Reports that a blob was damaged, so that it is fetched again. */
  public void removeBlob(String hash) {
    inventory.removeBlob(hash);
  }

  public List<String> listHashes() {
    return inventory.listHashes();
  }

  public boolean isStored(String hash) {
    return hash.equals(inventory.findHash(BlobKeys.parseKey(hash)));
  }

  /**
   * Downloads a blob ahead of the others, after {@link #start}. Yields nothing if no reachable peer
   * has it.
   */
  public CompletableFuture<Optional<Blob>> fetchBlob(String hash) {
    return Objects.requireNonNull(fetchers)
        .urgent
        .fetchBlob(BlobKeys.parseKey(hash), false)
        .thenApply(blob -> blob.filter(found -> found.sha256().equals(hash)));
  }

  /** Counts the blobs of this device that no other peer is known to store. */
  public int countUnsentBlobs() {
    return inventory.countUnsentBlobs();
  }

  /** Records that another peer stores the blob {@code key}. */
  public void markSent(long key) {
    inventory.markSent(key);
  }

  /** Sets the keys of the blobs that the manual names. */
  public void setReferencedKeys(long[] keys) {
    referencedKeys = keys;
  }

  /** Counts the blobs that the manual names or a neighbour stores, and that this peer lacks. */
  public int countMissingBlobs() {
    return inventory.countMissingBlobs(referencedKeys);
  }

  /** Returns whether a neighbour stores a blob that this peer lacks. */
  public boolean lacksBlobs() {
    return inventory.lacksBlobs();
  }

  public void greetNeighbor(Connection connection) {
    inventory.greetNeighbor(connection);
  }

  public void removeNeighbor(Connection connection) {
    inventory.removeNeighbor(connection);
  }

  public void handleMessage(Connection connection, MessageType type, ByteReader message) {
    isInUse = true;
    inventory.handleMessage(connection, type, message);
    timer.scheduleAt(0);
  }

  /** Call it after each round of merging, which also follows the end of every transfer. */
  public void onRound(BooleanSupplier isCatchingUp) {
    if (isInUse || (fetchers != null && fetchers.urgent.hasRequests())) {
      if (isCatchingUp.getAsBoolean()) {
        pause.recordCatchUp();
      }
      updateDownloads();
    }
  }

  private void updateDownloads() {
    if (fetchers != null) {
      fetchers.urgent.updateDownloads();
      fetchers.background.updateDownloads(pause.isActive() || fetchers.urgent.hasRequests());
    }
  }
}
