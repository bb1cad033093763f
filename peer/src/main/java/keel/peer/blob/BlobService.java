package keel.peer.blob;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import keel.core.Blob;
import keel.core.document.DocumentSnapshot;
import keel.peer.past.PastStates;
import keel.replication.BlobStorage;
import keel.replication.Scheduler;
import keel.replication.blob.BlobExchange;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.blob.BlobStore;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import keel.storage.file.SpaceReserve;

/**
 * The blobs of a running peer: stores, reads, fetches and repairs them. Called on the event loop,
 * where every future completes too.
 */
public final class BlobService implements BlobStorage {
  /** The download goes on after this time, so a later request succeeds. */
  static final Duration FETCH_TIMEOUT = Duration.ofSeconds(25);

  /** Longer than a usual heal, so that an open editor causes one scan for all its compositions. */
  private static final Duration REFERENCE_DELAY = Duration.ofSeconds(5);

  private static final Duration FIRST_SCRUB_DELAY = Duration.ofMinutes(30);
  private static final Duration SCRUB_INTERVAL = Duration.ofHours(6);

  private final Path dataDirectory;
  private final BlobStore store;
  private final PendingPictures pendingPictures;
  private final UUID manualId;
  private final BlobExchange exchange;
  private final ReferenceScanner references;
  private final Scheduler scheduler;
  private final Executor worker;
  private final List<String> repairNotes = new ArrayList<>();
  private final CompletableFuture<Void> started;
  private boolean isUpdateScheduled;

  /** Lists the stored blobs in the background, so that they do not delay the start. */
  public BlobService(
      Path dataDirectory,
      Replica replica,
      PastStates states,
      BlobExchange exchange,
      Scheduler scheduler,
      Executor worker) {
    this.dataDirectory = dataDirectory;
    this.exchange = exchange;
    this.scheduler = scheduler;
    this.worker = worker;
    store = new BlobStore(dataDirectory);
    manualId = replica.getManifest().manualId();
    references =
        new ReferenceScanner(replica, states, scheduler, worker, exchange::setReferencedKeys);
    replica.addListener(references);
    pendingPictures = new PendingPictures(dataDirectory);
    DocumentSnapshot snapshot = replica.getDocument().createSnapshot();
    started =
        CompletableFuture.runAsync(store::deleteTemporaryFiles, worker)
            .thenRunAsync(() -> pendingPictures.recoverImports(snapshot), worker)
            .exceptionally(BlobService::logFailure)
            .thenCompose(_ -> addStoredBlobs())
            .exceptionally(BlobService::logFailure)
            .thenRunAsync(
                () -> exchange.start(this, hash -> worker.execute(() -> store.markSent(hash))),
                scheduler);
    scheduler.schedule(this::scrubBlobs, FIRST_SCRUB_DELAY.toMillis());
  }

  /** Blocks until the imports that a crash has interrupted are completed or cancelled. */
  public void awaitImportRecovery() {
    // A join of the shared future could run the event loop's callbacks on this thread.
    started.copy().join();
  }

  /** Publishes and announces the pending pictures of a saved import. */
  public CompletableFuture<Void> publishImport(String importName) {
    return started
        .thenCompose(
            _ ->
                callOnWorker(
                    () -> {
                      pendingPictures.publishImport(importName);
                      return listOwnedBlobs();
                    }))
        .thenAccept(this::announceBlobs);
  }

  private CompletableFuture<Void> addStoredBlobs() {
    return callOnWorker(this::listOwnedBlobs).thenAcceptAsync(this::announceBlobs, scheduler);
  }

  private void announceBlobs(BlobStore.Listing listing) {
    listing.hashes().forEach(hash -> exchange.addBlob(hash, listing.unsentHashes().contains(hash)));
  }

  /** Completes once {@code blob} is durable. May be called on any thread. */
  public CompletableFuture<Void> storeBlob(Blob blob) {
    return started
        .thenRunAsync(
            () -> {
              store.recordOwner(manualId);
              store.writeLocalBlob(blob);
            },
            worker)
        .thenAcceptAsync(_ -> exchange.addBlob(blob.sha256(), true), scheduler);
  }

  /**
   * Reads a blob, or else fetches it ahead of the others. Yields nothing if no reachable peer has
   * it.
   */
  public CompletableFuture<Optional<Blob>> findBlob(String hash) {
    return started
        .thenCompose(_ -> readBlob(hash))
        .thenCompose(
            blob ->
                blob.isPresent()
                    ? CompletableFuture.completedFuture(blob)
                    : exchange.fetchBlob(hash))
        .completeOnTimeout(Optional.empty(), FETCH_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .whenCompleteAsync((_, _) -> {}, scheduler);
  }

  /** Yields the hashes of the stored blobs. */
  public CompletableFuture<List<String>> listHashes() {
    return started.thenApply(_ -> exchange.listHashes());
  }

  /** Stores and announces a blob of another peer, unless it is stored. */
  public CompletableFuture<Void> importBlob(Blob blob) {
    return started.thenCompose(
        _ ->
            exchange.isStored(blob.sha256())
                ? started
                : writeReceivedBlob(blob, /* isUrgent= */ true)
                    .thenRunAsync(() -> exchange.addBlob(blob.sha256(), false), scheduler));
  }

  /** Returns those of {@code hashes} that are not known to be stored. */
  List<String> selectMissing(Set<String> hashes) {
    return hashes.stream().filter(hash -> !exchange.isStored(hash)).toList();
  }

  /**
   * Completes once {@link #countMissingBlobs} is 0 only if no edit so far names a missing blob.
   * While a neighbour offers blobs that needs no scan, so a heal with new pictures has none.
   * Without {@code isExact}, it only schedules that update.
   */
  public CompletableFuture<Void> updateReferences(boolean isExact) {
    if (!isExact) {
      scheduleReferenceUpdate();
      return started;
    }
    return started.thenCompose(
        _ -> exchange.lacksBlobs() ? started : references.updateKeys(countMissingBlobs() > 0));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The scanner logs its failure.
  private void scheduleReferenceUpdate() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      scheduler.schedule(
          () -> {
            isUpdateScheduled = false;
            updateReferences(true);
          },
          REFERENCE_DELAY.toMillis());
    }
  }

  /** Counts the blobs that the manual names or a neighbour stores, and that this peer lacks. */
  public int countMissingBlobs() {
    return exchange.countMissingBlobs();
  }

  /** Returns a note for each blob that was found damaged in this run. */
  public List<String> listRepairNotes() {
    return List.copyOf(repairNotes);
  }

  @Override
  public CompletableFuture<Optional<Blob>> readBlob(String hash) {
    boolean wasStored = exchange.isStored(hash);
    return callOnWorker(() -> readOrQuarantine(hash))
        .thenApply(
            blob -> {
              if (blob.isEmpty() && wasStored && exchange.isStored(hash)) {
                exchange.removeBlob(hash);
                addRepairNote(hash);
              }
              return blob;
            });
  }

  @Override
  public CompletableFuture<Void> writeReceivedBlob(Blob blob, boolean isUrgent) {
    return CompletableFuture.runAsync(
        () -> {
          if (!isUrgent && !hasFreeSpace()) {
            throw new StorageException(
                StorageException.Code.DISK_FULL,
                "the disk has less than "
                    + (SpaceReserve.MIN_FREE_BYTES >> 20)
                    + " MB of free space");
          }
          store.recordOwner(manualId);
          store.writeReceivedBlob(blob);
        },
        worker);
  }

  @Override
  public boolean hasFreeSpace() {
    return SpaceReserve.isAvailable(dataDirectory);
  }

  @Override
  public Executor getWorker() {
    return worker;
  }

  private BlobStore.Listing listOwnedBlobs() {
    BlobStore.Listing listing = store.listDurableBlobs();
    try {
      if (!listing.hashes().isEmpty()) {
        store.recordOwner(manualId);
      }
    } catch (StorageException e) {
      logFailure(e); // A peer with a full disk still serves its blobs.
    }
    return listing;
  }

  private Optional<Blob> readOrQuarantine(String hash) {
    try {
      return Optional.ofNullable(store.readBlob(hash));
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.CORRUPT) {
        throw e;
      }
      store.quarantineBlob(hash);
      return Optional.empty();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The failure is logged.
  private void addRepairNote(String hash) {
    String note =
        "The picture %s/%s was damaged or deleted. It is fetched again from another peer."
            .formatted(BlobStore.DIRECTORY_NAME, hash);
    repairNotes.add(note);
    logWarning(note);
    CompletableFuture.runAsync(() -> writeRepairNote(note), worker)
        .exceptionally(BlobService::logFailure);
  }

  private synchronized void writeRepairNote(String note) {
    Failures.run(() -> new Quarantine(Disk.forDirectory(dataDirectory)).addNote(note));
  }

  /** Reads every blob, one at a time, so that damage is repaired while another peer has a copy. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each failure is logged.
  private void scrubBlobs() {
    scheduler.schedule(this::scrubBlobs, SCRUB_INTERVAL.toMillis());
    CompletableFuture<Void> previous = started;
    for (String hash : exchange.listHashes()) {
      previous =
          previous
              .thenCompose(_ -> readBlob(hash))
              .thenRun(() -> {})
              .exceptionally(BlobService::logFailure);
    }
  }

  private <T> CompletableFuture<T> callOnWorker(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, worker).whenCompleteAsync((_, _) -> {}, scheduler);
  }

  static Void logFailure(Throwable failure) {
    logWarning("an operation on the pictures failed: " + failure.getMessage());
    return null;
  }

  private static void logWarning(String message) {
    System.getLogger("keel.peer").log(System.Logger.Level.WARNING, message);
  }
}
