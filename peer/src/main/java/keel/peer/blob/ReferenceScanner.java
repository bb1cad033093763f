package keel.peer.blob;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Release;
import keel.core.document.BlobReferences;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.peer.past.PastStates;
import keel.replication.Scheduler;
import keel.replication.blob.BlobKeys;
import keel.storage.Replica;
import keel.storage.ReplicaListener;

/**
 * Knows which blobs the visible manual and the releases name. Only the status and the holders need
 * that, so a merge merely marks the result as outdated, and the next request scans a snapshot on a
 * worker. Owned by the event loop.
 */
final class ReferenceScanner implements ReplicaListener {
  /** A delete or a restore changes the references without writing a hash, and shows this late. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** The same while no blob is missing. */
  private static final long MAX_IDLE_AGE_NANOS = Duration.ofSeconds(30).toNanos();

  /** The first scan waits this long for a release whose state the previous run did not store. */
  private static final int PREPARATION_TIMEOUT_SECONDS = 5;

  private final Replica replica;
  private final PastStates states;
  private final Scheduler scheduler;
  private final Executor worker;
  private final Consumer<long[]> keyConsumer;
  private boolean isOutdated = true;
  private long scannedDigest;
  private long scanNanos;

  /** The running scan or, while {@link #isScanQueued}, the one that follows it. */
  private CompletableFuture<Void> scan = CompletableFuture.completedFuture(null);

  private boolean isScanQueued;
  private boolean hasScanned;

  ReferenceScanner(
      Replica replica,
      PastStates states,
      Scheduler scheduler,
      Executor worker,
      Consumer<long[]> keyConsumer) {
    this.keyConsumer = keyConsumer;
    this.replica = replica;
    this.states = states;
    this.scheduler = scheduler;
    this.worker = worker;
  }

  /**
   * Completes once {@link #keyConsumer} has each hash that an edit has written so far.
   *
   * @param hasMissingKey whether the removal of a reference would matter too
   */
  CompletableFuture<Void> updateKeys(boolean hasMissingKey) {
    if (!hasScanned && BlobReferences.mayNameBlob(replica.getDocument())) {
      scan =
          states
              .prepareReleases()
              .orTimeout(PREPARATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .handleAsync((_, _) -> null, scheduler);
    }
    hasScanned = true;
    isOutdated |= states.getPictures().pollChange();
    isOutdated |=
        scheduler.getNanoTime() - scanNanos > (hasMissingKey ? MAX_AGE_NANOS : MAX_IDLE_AGE_NANOS)
            && replica.getDocument().getVersion().getDigest() != scannedDigest;
    if (isOutdated && !isScanQueued) {
      isScanQueued = true;
      scan = scan.thenCompose(_ -> startScan()).exceptionally(BlobService::logFailure);
    }
    return scan;
  }

  private CompletableFuture<Void> startScan() {
    Document document = replica.getDocument();
    isScanQueued = false;
    isOutdated = false;
    scannedDigest = document.getVersion().getDigest();
    scanNanos = scheduler.getNanoTime();
    if (!BlobReferences.mayNameBlob(document)) {
      return CompletableFuture.completedFuture(null);
    }
    DocumentSnapshot snapshot = document.createSnapshot();
    List<Release> releases = document.getReleases().listAll();
    return CompletableFuture.supplyAsync(
            () ->
                Stream.concat(
                        BlobReferences.findHashes(snapshot).stream(),
                        states.getPictures().findHashes(releases).stream())
                    .mapToLong(BlobKeys::parseKey)
                    .distinct()
                    .toArray(),
            worker)
        .whenCompleteAsync((_, _) -> {}, scheduler)
        .thenAccept(keyConsumer);
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    for (int index = 0; !isOutdated && index < edits.size(); index++) {
      isOutdated = BlobReferences.mayNameBlob(edits.get(index));
    }
  }

  @Override
  public void onDocumentReplaced() {
    isOutdated = true;
  }

  @Override
  public void onEditsSalvaged() {
    isOutdated = true;
  }
}
