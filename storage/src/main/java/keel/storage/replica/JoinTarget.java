package keel.storage.replica;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.Manifest;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.MonitoredDisk;
import keel.storage.recovery.Recovery;
import keel.storage.segment.SiteRanges;
import keel.storage.table.TableStore;
import keel.storage.task.Tasks;
import keel.storage.transfer.CheckpointDownload;

/** Turns a download into the first checkpoint of a locked, empty directory. Owner thread. */
public final class JoinTarget implements CheckpointDownload.Target {
  /** No save can wait behind these writes yet, and each fsync delays the next chunk. */
  private static final int LIVE_SYNC_INTERVAL_BYTES = 8 << 20;

  private final MonitoredDisk disk;
  private final Closeable lock;
  private final StorageEnvironment environment;
  private final Manifest manifest;
  private final AtomicLong fileNumbers;
  private boolean ownsLock = true;

  public JoinTarget(
      MonitoredDisk disk,
      Closeable lock,
      StorageEnvironment environment,
      Manifest manifest,
      AtomicLong fileNumbers) {
    this.disk = disk;
    this.lock = lock;
    this.environment = environment;
    this.manifest = manifest;
    this.fileNumbers = fileNumbers;
  }

  @Override
  public int getLiveSyncIntervalBytes() {
    return LIVE_SYNC_INTERVAL_BYTES;
  }

  @Override
  public CompletableFuture<Replica> commitCheckpoint(TableStore store, List<Edit> recentEdits) {
    RandomGenerator random = new SplittableRandom(environment.random().nextLong());
    return Tasks.callOnWorker(environment, () -> createReplica(store, recentEdits, random))
        .thenApply(
            created -> {
              ownsLock = false;
              // After a repair, the first reader must see this directory's saved edits.
              requireSalvagedEdits(created);
              created.restoreKeys(recentEdits);
              return created;
            });
  }

  @Override
  public void releaseResources() {
    if (ownsLock) {
      ownsLock = false;
      DiskFiles.closeQuietly(lock);
    }
  }

  /** Archives the last {@code edits} of {@code version}, and returns the gaps of its checkpoint. */
  private List<Checkpoint.Gap> writeRecentEdits(Version version, List<Edit> edits)
      throws IOException {
    SiteRanges missing = SiteRanges.subtract(version, FixedVersion.EMPTY);
    if (edits.isEmpty()) {
      return List.of(new Checkpoint.Gap(0, missing.encode()));
    }
    for (Edit edit : edits.reversed()) {
      if (missing.getLastCounter(edit.site()) != edit.lastCounter()) {
        throw Failures.createCorrupt("the received history", edit + " is out of order");
      }
      missing.removeSuffix(edit.site(), edit.firstCounter() - 1);
    }
    return Failures.decode(
        "the received history", () -> EditHistory.writeAfterFirstGap(disk, missing, edits));
  }

  /** The manual is committed, so only a new start can go on after a failure. */
  private static void requireSalvagedEdits(DurableReplica replica) {
    try {
      replica.requireSalvagedEdits();
    } catch (StorageException e) {
      throw new StorageException(StorageException.Code.FAILED, String.valueOf(e.getMessage()), e);
    }
  }

  private DurableReplica createReplica(
      TableStore store, List<Edit> recentEdits, RandomGenerator random) throws IOException {
    Version version =
        Failures.decode("the received header", () -> Document.open(store, 0, random).getVersion());
    List<Checkpoint.Gap> gaps = writeRecentEdits(version, recentEdits);
    if (gaps.getFirst().ranges().length > 0) {
      new TableMirrors(disk).writeMissingFiles(store.listTables());
    }
    ManifestFile.commit(disk, store, gaps);
    try {
      return new DurableReplica(
          disk, lock, environment, Recovery.read(disk, manifest, random), fileNumbers);
    } catch (IOException | RuntimeException e) {
      throw new StorageException(
          StorageException.Code.FAILED, "opening the joined manual failed: " + e, e);
    }
  }
}
