package keel.storage.directory;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.history.EditSplitter;
import keel.storage.CheckpointReceiver;
import keel.storage.Manifest;
import keel.storage.OpenedManual;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StoredManual;
import keel.storage.VerificationReport;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.disk.Disk;
import keel.storage.file.DeviceIds;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import keel.storage.file.Quarantine;
import keel.storage.file.RepairRequest;
import keel.storage.migration.MigratedView;
import keel.storage.migration.Migration;
import keel.storage.recovery.BackupMarker;
import keel.storage.recovery.LogRestorer;
import keel.storage.recovery.LogTail;
import keel.storage.recovery.OrphanFiles;
import keel.storage.recovery.Recovery;
import keel.storage.repair.ArchiveOrder;
import keel.storage.repair.Repair;
import keel.storage.repair.SalvageFile;
import keel.storage.repair.Verifier;
import keel.storage.repair.WaitingEdits;
import keel.storage.replica.DurableReplica;
import keel.storage.replica.JoinTarget;
import keel.storage.table.TableStore;
import keel.storage.transfer.CheckpointDownload;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to the files of one peer. Methods block, may be called on any thread, and report
 * failures by {@link StorageException}.
 */
public final class DataDirectory {
  /** The subdirectory in which a restore repairs a damaged backup. */
  public static final String REPAIR_DIRECTORY_NAME = "repaired-backup";

  private static final int MAX_VERIFY_ATTEMPTS = 10;
  private static final int CREATION_PART_BYTES = 128 << 10;

  private final Disk disk;

  /** The same directory for a reader, which must not migrate it. */
  private final Disk view;

  public DataDirectory(Path path) {
    this(Disk.forDirectory(path));
  }

  public DataDirectory(Disk disk) {
    this.disk = disk;
    view = new MigratedView(disk);
  }

  /** Returns the manifest, or null if the directory holds no manual. Needs no lock. */
  public @Nullable Manifest readManifest() {
    try {
      return ManifestFile.read(view);
    } catch (IOException e) {
      throw Failures.translate(e);
    }
  }

  /** Creates a manual with a new id and secret, completely or not at all. */
  public Manifest create(NodeContent root) {
    return create(root, List.of(), Runnable::run);
  }

  /**
   * As {@link #create(NodeContent)}, with the nodes at the preorder {@code deletedIndexes} deleted.
   * The edit archive is built on {@code worker}, in parallel with the tables.
   */
  public Manifest create(NodeContent root, List<Integer> deletedIndexes, Executor worker) {
    return create(root, deletedIndexes, UUID.randomUUID(), worker);
  }

  /** As {@link #create(NodeContent, List, Executor)}, with the id {@code manualId}. */
  public Manifest create(
      NodeContent root, List<Integer> deletedIndexes, UUID manualId, Executor worker) {
    return create(
        root, deletedIndexes, manualId, worker, InstantSource.system(), new SecureRandom());
  }

  /** As {@link #create(NodeContent)}; {@code random} yields the secret. */
  public Manifest create(NodeContent root, InstantSource clock, RandomGenerator random) {
    return create(root, List.of(), null, Runnable::run, clock, random);
  }

  private Manifest create(
      NodeContent root,
      List<Integer> deletedIndexes,
      @Nullable UUID manualId,
      Executor worker,
      InstantSource clock,
      RandomGenerator random) {
    Failures.run(() -> ManifestFile.checkAbsent(disk));
    checkNoRejoin(StorageException.Code.MANUAL_EXISTS);
    byte[] secret = new byte[Manifest.SECRET_BYTES];
    random.nextBytes(secret);
    Manifest manifest =
        new Manifest(
            manualId == null ? new UUID(random.nextLong(), random.nextLong()) : manualId,
            secret,
            random.nextInt(Integer.MAX_VALUE));
    Document document = Document.open(TableStore.EMPTY, manifest.deviceId(), random);
    PendingEdit pending =
        document.prepareEdit(
            "", List.of(new Operation.Insert(null, Position.LAST, root)), clock.millis());
    Edit creation = pending.getEdit();
    CompletableFuture<List<Edit>> parts =
        CompletableFuture.supplyAsync(
            () -> EditSplitter.splitCreation(creation, CREATION_PART_BYTES), worker);
    List<Operation> deletions = new ArrayList<>();
    if (!deletedIndexes.isEmpty()) {
      List<Id> created = pending.getCreated();
      deletedIndexes.forEach(index -> deletions.add(new Operation.Delete(created.get(index))));
    }
    pending.commit();
    List<Edit> edits = parts.join();
    if (!deletions.isEmpty()) {
      PendingEdit deletion = document.prepareEdit("", deletions, clock.millis());
      edits.add(deletion.getEdit());
      deletion.commit();
    }
    Failures.run(disk::createDirectory);
    return callLocked(
        false,
        () -> {
          ManifestFile.begin(disk, manifest);
          ManifestFile.commit(disk, writeFirstFiles(document, edits, worker), List.of());
          return manifest;
        });
  }

  /** Writes the archive on {@code worker} and the tables on this thread, and waits for both. */
  private TableStore writeFirstFiles(Document document, List<Edit> edits, Executor worker)
      throws IOException {
    CompletableFuture<Void> archive =
        CompletableFuture.runAsync(
            () -> Failures.run(() -> new ArchiveSegment(0, 0).writeEdits(disk, edits)), worker);
    TableStore store;
    try {
      // The writer stays unclosed, since closing would delete the tables; if this attempt fails,
      // the next one deletes them.
      store =
          new CheckpointWriter(disk, new AtomicLong())
              .writeNodes(TableStore.EMPTY, document.createSnapshot());
    } finally {
      archive.exceptionally(_ -> null).join(); // No write may outlast the lock.
    }
    if (archive.isCompletedExceptionally()) {
      throw Failures.translate(archive.exceptionNow());
    }
    return store;
  }

  /** Locks the directory and recovers the manual. The result belongs to the owner thread. */
  public Replica open(StorageEnvironment environment) {
    Manifest manifest = requireManifest();
    Closeable lock = acquireLock(false);
    try {
      checkOrderOfEarlierRelease();
      Migration.migrateFiles(disk);
      OrphanFiles.checkAbsent(disk, manifest.logDeviceId());
      MonitoredDisk monitored = new MonitoredDisk(disk);
      new LogRestorer(monitored, manifest.logDeviceId())
          .restoreLogs(() -> Checkpoint.read(monitored, _ -> List.of()).firstLog());
      Recovery recovery = Recovery.read(monitored, manifest, environment.random());
      LogTail tail = new LogTail(monitored);
      while (tail.restoreMarker(recovery.logs().getLast())) {
        recovery = Recovery.read(monitored, manifest, environment.random());
      }
      recovery.checkHistoryComplete(monitored);
      tail.quarantineDiscardedBytes(recovery.logs().getLast());
      // Salvaged edits are not counted yet, and their repair has noted any loss.
      new BackupMarker(disk)
          .deleteAfterCheck(
              SalvageFile.listNames(disk).isEmpty() ? recovery.document().getVersion() : null);
      DurableReplica replica =
          new DurableReplica(monitored, lock, environment, recovery, new AtomicLong());
      replica.requireSalvagedEdits();

      return replica;
    } catch (IOException | RuntimeException e) {
      DiskFiles.closeQuietly(lock);
      throw Failures.translate(e);
    }
  }

  /**
   * As {@link #open}, but repairs the directory if that meets damage or an earlier run has met
   * some. Returns null if the directory holds no manual.
   */
  public @Nullable OpenedManual openOrRepair(StorageEnvironment environment) {
    try {
      if (!Failures.call(() -> RepairRequest.exists(disk))) {
        return openIfPresent(environment);
      }
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.CORRUPT) {
        throw e;
      }
    }
    repairFiles();
    return openIfPresent(environment);
  }

  private void repairFiles() {
    callLocked(
        false,
        () -> {
          Migration.migrateFiles(disk);
          new Repair(disk).repairFiles();
          return true;
        });
  }

  /**
   * Fails with {@code CORRUPT} if a log ends in an invalid record. {@link #copyTo} omits that as a
   * write in progress, but in a backup it is damage.
   */
  public void checkLogTails() {
    int deviceId = requireManifest().logDeviceId();
    Failures.run(() -> new LogTail(view).checkAbsent(deviceId));
  }

  /** Returns the message of {@link #checkLogTails} unless it is a write in progress, or null. */
  public @Nullable String findLastingLogTail() {
    String problem = Failures.findDamage(this::checkLogTails);
    return problem != null && problem.equals(Failures.findDamage(this::checkLogTails))
        ? problem
        : null;
  }

  /**
   * Fails with {@code CORRUPT} if an earlier release has stored the archive out of causal order.
   */
  public void checkOrderOfEarlierRelease() {
    if (Failures.call(() -> Migration.isPending(disk))) {
      Failures.run(new ArchiveOrder(view)::checkFiles);
    }
  }

  /** Copies the files, as they are, to the new directory {@code target}, and repairs them there. */
  public void copyAndRepair(DataDirectory target, List<String> sideFileNames) {
    Failures.run(target.disk::createDirectory);
    for (String name : Failures.call(disk::listFiles)) {
      if (FileNames.isReserved(name)
          || SalvageFile.isSalvageName(name)
          || BackupMarker.isMarkerName(name)
          || sideFileNames.contains(name)) {
        Failures.run(() -> DiskFiles.writeFile(target.disk, name, DiskFiles.readFile(disk, name)));
      }
    }
    target.repairFiles();
  }

  /**
   * Sets the manual of a stopped peer aside, so that its next start joins again and reapplies the
   * stored edits that the other peers lack.
   */
  public void prepareRejoin() {
    prepareRejoin(() -> {});
  }

  /** As {@link #prepareRejoin()}; {@code afterLock} runs before any file changes. */
  public void prepareRejoin(Runnable afterLock) {
    requireManifest();
    callLocked(
        false,
        () -> {
          afterLock.run();
          Migration.migrateFiles(disk);
          new Repair(disk).discardManual();
          return true;
        });
  }

  /**
   * Gives the manual of a stopped peer, if there is one, a new device id.
   *
   * @param isCopy whether the earlier id, with its idempotency keys, stays with another directory
   */
  public void renewDeviceId(boolean isCopy) {
    if (Failures.findDamage(
            () -> {
              checkOrderOfEarlierRelease();
              var _ = readManifest();
            })
        != null) {
      repairFiles();
    }
    callLocked(
        false,
        () -> {
          Migration.migrateFiles(disk);
          String name = readManifest() != null ? FileNames.MANIFEST : FileNames.PENDING_MANIFEST;
          Manifest previous = ManifestFile.read(disk, name);
          if (previous != null) {
            new DeviceIds(previous.deviceId(), disk.listFiles())
                .retireOwnIds(
                    disk, isCopy ? DeviceIds.Relation.ORIGINAL : DeviceIds.Relation.RETIRED);
            Manifest renewed =
                new Manifest(
                    previous.manualId(),
                    previous.secret(),
                    new SecureRandom().nextInt(Integer.MAX_VALUE),
                    previous.logDeviceId());
            DiskFiles.replaceFile(disk, name, ManifestFile.encode(renewed));
            disk.syncDirectory();
          }
          return true;
        });
  }

  /** Reports the saved edits of a stopped peer that wait in salvage files for earlier ones. */
  public void forEachWaitingEdit(Consumer<Edit> consumer) {
    Version version =
        findManifestToRejoin() != null
            ? FixedVersion.EMPTY
            : openReadOnly().document().getVersion();
    Failures.run(() -> new WaitingEdits(view, version).forEachEdit(consumer));
  }

  /** See {@link WaitingEdits#removeLostPredecessors}. The peer must be stopped. */
  public void removeLostPredecessors() {
    Version version = openReadOnly().document().getVersion();
    callLocked(
        false,
        () -> {
          Migration.migrateFiles(disk);
          new WaitingEdits(disk, version).removeLostPredecessors();
          return true;
        });
  }

  /** Returns the notes of {@link RepairStatus}. Needs no lock. */
  public List<String> readRepairNotes() {
    return Failures.call(new Quarantine(disk)::readNotes);
  }

  private @Nullable OpenedManual openIfPresent(StorageEnvironment environment) {
    Manifest manifest = readManifest();
    if (manifest != null) {
      return new OpenedManual(manifest, open(environment));
    }
    Manifest pending = findManifestToRejoin();
    return pending == null ? null : new OpenedManual(pending, null);
  }

  private @Nullable Manifest findManifestToRejoin() {
    try {
      return Repair.findManifestToRejoin(view);
    } catch (IOException e) {
      throw Failures.translate(e);
    }
  }

  /**
   * Locks a directory without a manual, creating it if necessary, to fill it from another peer. The
   * directory holds no manual until {@link CheckpointReceiver#getReplica} completes.
   */
  public CheckpointReceiver join(UUID manualId, byte[] secret, StorageEnvironment environment) {
    RandomGenerator random = environment.random();
    // Idempotency keys and the editor's unsent typing belong to a device, so a second join keeps
    // its id.
    Manifest previous = findManifestToRejoin();
    if (previous != null && !previous.manualId().equals(manualId)) {
      checkNoRejoin(StorageException.Code.MANUAL_EXISTS);
    }
    Manifest manifest =
        new Manifest(
            manualId,
            secret.clone(),
            previous == null ? random.nextInt(Integer.MAX_VALUE) : previous.deviceId());
    Failures.run(disk::createDirectory);
    Closeable lock = acquireLock(false);
    try {
      ManifestFile.begin(disk, manifest);
      Migration.migrateFiles(disk);
    } catch (IOException | RuntimeException e) {
      DiskFiles.closeQuietly(lock);
      throw Failures.translate(e);
    }
    // A closed receiver may still be deleting its files, so each attempt has numbers of its own.
    AtomicLong fileNumbers = new AtomicLong(random.nextLong(1L << 32));
    MonitoredDisk monitored = new MonitoredDisk(disk);
    JoinTarget target = new JoinTarget(monitored, lock, environment, manifest, fileNumbers);
    return new CheckpointDownload(monitored, environment, manualId, fileNumbers, target);
  }

  /** Reads the manual of a stopped peer; fails with {@code LOCKED} if the peer is running. */
  public StoredManual openReadOnly() {
    Manifest manifest = requireManifest();
    return callLocked(
        true,
        () -> {
          OrphanFiles.checkAbsent(view, manifest.logDeviceId());
          Recovery recovery = Recovery.read(view, manifest, new SplittableRandom());
          new LogRestorer(view, manifest.logDeviceId()).checkLogsComplete();
          new BackupMarker(view).checkComplete(recovery.document().getVersion());
          return createStoredManual(recovery);
        });
  }

  private StoredManual createStoredManual(Recovery recovery) throws IOException {
    return new StoredManual(
        recovery.manifest(),
        recovery.document(),
        recovery.history().createStoredEdits(recovery.logs().getLast().index()),
        DiskFiles.measureSizes(disk),
        recovery.checkpoint().store().hasMemoryArea(),
        recovery.history().listGaps().isEmpty());
  }

  /** Checks every checksum and the tree's invariants. Takes no lock, so the peer may be running. */
  public VerificationReport verify() {
    return verify(_ -> List.of());
  }

  /** As {@link #verify()}, with the problems that {@code stateCheck} returns. */
  public VerificationReport verify(Function<DocumentSnapshot, List<String>> stateCheck) {
    Manifest manifest = requireManifest();
    // A running peer can delete or extend a file between two reads; real damage repeats.
    VerificationReport report =
        new Verifier(view, /* decodesMemoryArea= */ true).verify(manifest, stateCheck);
    List<String> previousProblems = List.of();
    for (int attempt = 1;
        attempt < MAX_VERIFY_ATTEMPTS
            && !report.problems().isEmpty()
            && !report.problems().equals(previousProblems);
        attempt++) {
      previousProblems = report.problems();
      report = new Verifier(view, /* decodesMemoryArea= */ true).verify(manifest, stateCheck);
    }
    // Not in the Verifier: a misordered archive loses nothing, so it must not prevent a backup.
    String problem =
        report.problems().isEmpty()
            ? Failures.findDamage(new ArchiveOrder(view)::checkFiles)
            : null;
    return problem == null
        ? report
        : new VerificationReport(
            report.fileCount(),
            report.editCount(),
            report.nodeCount(),
            List.of(problem + "; the peer's next scrub sorts them"),
            report.blobHashes(),
            report.hasHistoryGap());
  }

  /** See {@link LogRestorer#listDamagedMirrors}. */
  public List<String> verifyMirrors() {
    return Failures.call(
        new LogRestorer(view, requireManifest().logDeviceId())::listDamagedMirrors);
  }

  /**
   * Makes the empty directory {@code target} a verified copy of the manual and of those of {@code
   * sideFileNames} that exist, with a new device id. The peer may be running.
   */
  public VerificationReport copyTo(DataDirectory target, List<String> sideFileNames) {
    return copyTo(target, sideFileNames, CopyOptions.RESTORE, _ -> {});
  }

  /**
   * As {@link #copyTo(DataDirectory, List)}. {@code beforeCommit} gets the copied manual, to copy
   * the other files that it needs.
   */
  public VerificationReport copyTo(
      DataDirectory target,
      List<String> sideFileNames,
      CopyOptions options,
      Consumer<StoredManual> beforeCommit) {
    Manifest manifest = requireManifest();
    int deviceId = new SecureRandom().nextInt(Integer.MAX_VALUE);
    target.createEmptyDirectory();
    return target.callLocked(
        false,
        () -> {
          Backup.checkEmpty(target.disk);
          return new Backup(view, manifest, target.disk, deviceId, sideFileNames, options)
              .copyManual(recovery -> beforeCommit.accept(target.createStoredManual(recovery)));
        });
  }

  /** Fails with {@code MANUAL_EXISTS} if the directory exists and is not empty. */
  public void createEmptyDirectory() {
    Failures.run(() -> Backup.checkEmpty(disk));
    Failures.run(disk::createDirectory);
  }

  /** Returns the names that match {@code pattern}. Needs no lock. */
  public List<String> listSideFiles(Pattern pattern) {
    return Failures.call(disk::listFiles).stream().filter(pattern.asMatchPredicate()).toList();
  }

  /** Returns the content of a side file, or null if it does not exist. Needs no lock. */
  public byte @Nullable [] readSideFile(String name) {
    checkSideFileName(name);
    try {
      return DiskFiles.readFileIfPresent(disk, name);
    } catch (IOException e) {
      throw Failures.translate(e);
    }
  }

  /**
   * Replaces a small file atomically and durably, with mode 0600 and exactly {@code content}. It
   * waits for fsync, so keep it off the owner thread.
   */
  public void writeSideFile(String name, byte[] content) {
    checkSideFileName(name);
    synchronized (this) {
      Failures.run(() -> DiskFiles.replaceFile(disk, name, content));
    }
    Failures.run(disk::syncDirectory);
  }

  /** Deletes a side file if it exists. */
  public void deleteSideFile(String name) {
    checkSideFileName(name);
    Failures.run(() -> disk.deleteFile(name));
    Failures.run(disk::syncDirectory);
  }

  private static void checkSideFileName(String name) {
    if (FileNames.isReserved(name) || name.equals("lock") || name.contains("/")) {
      throw new IllegalArgumentException("name=" + name + " is not valid for a side file");
    }
  }

  /**
   * As {@link #readManifest}, but throws {@code NO_MANUAL} with the reason instead of returning
   * null.
   */
  public Manifest requireManifest() {
    Manifest manifest = readManifest();
    if (manifest == null) {
      checkNoRejoin(StorageException.Code.NO_MANUAL);
      throw new StorageException(StorageException.Code.NO_MANUAL, disk + " holds no manual");
    }
    return manifest;
  }

  private void checkNoRejoin(StorageException.Code code) {
    if (findManifestToRejoin() != null) {
      throw new StorageException(
          code,
          disk
              + " holds saved edits, and waits to fetch their manual again; run `keel serve` on it while another peer is reachable");
    }
  }

  private Closeable acquireLock(boolean isShared) {
    Closeable lock;
    try {
      lock = disk.tryLock(isShared);
    } catch (IOException e) {
      throw Failures.translate(e);
    }
    if (lock == null) {
      throw new StorageException(
          StorageException.Code.LOCKED, disk + " is in use by another Keel process");
    }
    return lock;
  }

  private <T> T callLocked(boolean isShared, Failures.IoSupplier<T> task) {
    Closeable lock = acquireLock(isShared);
    try {
      return Failures.call(task);
    } finally {
      DiskFiles.closeQuietly(lock);
    }
  }
}
