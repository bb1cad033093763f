package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.StoredTreeHash;
import keel.storage.Manifest;
import keel.storage.StorageException;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.composition.KeptCompositions;
import keel.storage.disk.Disk;
import keel.storage.file.DeviceIds;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.file.RepairRequest;
import keel.storage.recovery.LogRestorer;
import keel.storage.recovery.Recovery;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Checks every file of a locked directory, and turns each damage into a state that recovery and
 * replication complete. It deletes only copies. The request file exists from before its first
 * change until after its last, so a repair that a crash interrupts runs again. One use.
 */
public final class Repair {

  private final Disk disk;
  private final Quarantine quarantine;
  private final List<String> nodeProblems = new ArrayList<>();
  private final List<String> replyProblems = new ArrayList<>();

  /** The problem of each, by name. */
  private final Map<String, String> damagedTables = new LinkedHashMap<>();

  private boolean isDiscarding;

  public Repair(Disk disk) {
    this.disk = disk;
    this.quarantine = new Quarantine(disk);
  }

  /** Returns the manifest of a directory that a repair has emptied to join again, or null. */
  public static @Nullable Manifest findManifestToRejoin(Disk disk) throws IOException {
    for (String name : SalvageFile.listNames(disk)) {
      Manifest manifest = ManifestFile.read(disk, FileNames.PENDING_MANIFEST);
      if (manifest != null && manifest.manualId().equals(SalvageFile.read(disk, name).manualId())) {
        return manifest;
      }
    }
    return null;
  }

  /** As {@link #repairFiles}, but sets the manual aside even if it is intact, to join it again. */
  public void discardManual() throws IOException {
    isDiscarding = true;
    repairFiles();
  }

  public void repairFiles() throws IOException {
    RepairRequest.create(disk);
    for (String name : SalvageFile.listNames(disk)) {
      String problem = restoreCopy(name, FileFormat.SALVAGE);
      if (problem != null) {
        quarantine.addNote(problem + "; its salvaged edits are lost unless another peer has them");
        quarantine.moveFiles(List.of(name));
      }
    }
    restoreCopy(FileNames.PENDING_MANIFEST, FileFormat.MANIFEST);
    String problem = restoreCopy(FileNames.MANIFEST, FileFormat.MANIFEST);
    if (problem != null) {
      throw new StorageException(
          StorageException.Code.CORRUPT,
          problem
              + " in both copies, or the disk could not read them. If the next start says the same, replace it by the `manifest` of any `keel backup` of this manual, which keeps the saved edits");
    }
    Manifest manifest = ManifestFile.read(disk);
    if (manifest != null) {
      repairManual(manifest);
    } else if (disk.listFiles().contains(FileNames.PENDING_MANIFEST)) {
      removeManualFiles();
    }
    RepairRequest.delete(disk);
  }

  /** Rewrites a file of two copies from the intact one; returns the problem if neither is. */
  private @Nullable String restoreCopy(String name, FileFormat format) throws IOException {
    byte[] bytes = DiskFiles.readFileIfPresent(disk, name);
    String problem =
        bytes == null ? null : Failures.findDamage(() -> format.decodeTwice(name, bytes));
    byte[] restored = bytes == null || problem == null ? null : format.restoreCopy(name, bytes);
    if (restored == null) {
      return problem;
    }
    quarantine.addNote(problem + "; restored from its second copy, without loss");
    quarantine.copyFile(name);
    DiskFiles.replaceFile(disk, name, restored);
    disk.syncDirectory();
    return null;
  }

  /** Replaces a missing or wholly damaged checkpoint by its latest intact copy. */
  private void restoreLostCheckpoint() throws IOException {
    String problem = Failures.findDamage(() -> Checkpoint.read(disk, _ -> List.of()));
    if (problem == null) {
      return;
    }
    for (FileNames.Numbered copy :
        FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY).reversed()) {
      String name = copy.toString();
      if (Failures.findDamage(() -> Checkpoint.read(disk, name, _ -> List.of())) == null) {
        quarantine.addNote(problem + "; restored from " + name);
        quarantine.moveFiles(List.of(FileNames.CHECKPOINT));
        DiskFiles.replaceFile(disk, FileNames.CHECKPOINT, DiskFiles.readFile(disk, name));
        disk.syncDirectory();
        return;
      }
    }
  }

  private void repairManual(Manifest manifest) throws IOException {
    removeCompositions();
    new SpareRestorer(disk, quarantine).restoreFiles();
    restoreCopy(FileNames.CHECKPOINT, FileFormat.CHECKPOINT);
    restoreLostCheckpoint();
    new StrayFileSalvage(disk, manifest).salvageFiles();
    new ArchiveOrder(disk).sortFiles();
    Checkpoint checkpoint = readCheckpoint();
    if (checkpoint != null && !damagedTables.isEmpty()) {
      checkpoint = correctTables();
    }
    Version version = checkpoint == null ? null : checkpoint.readVersion();
    long firstLog = checkpoint == null ? findFirstUnarchivedLog() : checkpoint.firstLog();
    new LogRestorer(disk, manifest.logDeviceId()).restoreLogs(() -> firstLog);

    List<RecordTable> replyTables = checkpoint == null ? List.of() : checkpoint.replyTables();
    ArchiveRepair archive =
        new ArchiveRepair(
            disk,
            manifest.logDeviceId(),
            firstLog,
            checkpoint == null ? List.of() : checkpoint.gaps(),
            version);
    addNotes(
        archive.problems,
        "the intact edits are kept, and the others fetched if another peer stores them");
    addNotes(replyProblems, "its keys are restored from the edit archive");
    TableStore store = checkpoint == null || !nodeProblems.isEmpty() ? null : checkpoint.store();
    if (store == null && (version != null || archive.problems.isEmpty())) {
      store = new TableRebuild(disk).replayArchive(archive, version);
    }
    if (isDiscarding) {
      quarantine.addNote(
          "`keel rejoin` set the manual aside; it is fetched from another peer, and the stored edits are reapplied");
    }
    if (store == null
        && checkpoint != null
        && !Document.open(checkpoint.store(), 0, new SplittableRandom(0)).isComplete()) {
      quarantine.addNote(
          "this directory was incomplete, and only a complete peer serves a join; if none has the"
              + " edits of its first join, restore a `keel backup` of another incomplete peer to a"
              + " new directory, and copy the salvage- files there before you start it");
    }
    if (store == null || isDiscarding) {
      LogSalvage logs = new LogSalvage(disk, manifest.logDeviceId(), firstLog, version);
      prepareRejoin(manifest, archive, logs, replyTables, store);
      return;
    }
    addNotes(nodeProblems, "rebuilt from the edit archive");
    if (!replyProblems.isEmpty() || checkpoint == null) {
      salvageKeyedEdits(manifest, archive, store);
    }
    TableStore corrected = nodeProblems.isEmpty() ? correctTreeHash(store, archive, version) : null;
    if (corrected != null
        || !nodeProblems.isEmpty()
        || !damagedTables.isEmpty()
        || !archive.problems.isEmpty()) {
      // Recovery deletes the tables that the new checkpoint does not name.
      for (String name : damagedTables.keySet()) {
        if (disk.listFiles().contains(name)) {
          quarantine.copyFile(name);
        }
      }
      if (!archive.problems.isEmpty()) {
        archive.salvageReplacedFiles(manifest.manualId());
        archive.deleteUnusableCompositions();
      }
      new Checkpoint(
              corrected != null ? corrected : store, replyTables, firstLog, archive.listGaps())
          .commit(disk);
      archive.replaceFiles(quarantine);
    }
    repairLogs(manifest, firstLog);
  }

  /** The replica restores the reply of each salvaged edit of its device. */
  private void salvageKeyedEdits(Manifest manifest, ArchiveRepair archive, TableStore store)
      throws IOException {
    Document document = Document.open(store, 0, new SplittableRandom(0));
    DeviceIds deviceIds = new DeviceIds(manifest.deviceId(), disk.listFiles());
    Predicate<Step> isOwnKeyedEdit =
        step ->
            step instanceof Salvaged(Edit edit)
                && edit.getRequestHash() > 0
                && deviceIds.hasSite(document, edit.site(), DeviceIds.Relation.OWN);
    SalvageWriter salvage = new SalvageWriter(disk, manifest.manualId());
    salvage.addSteps(List.of(new Barrier(document.getVersion())));
    archive.forEachBlock(steps -> salvage.addSteps(steps.stream().filter(isOwnKeyedEdit).toList()));
    salvage.finish(List.of());
  }

  /**
   * Returns null if the tables have their tree hash. The cause of a mismatch may be a bug that
   * every peer has, so it never makes a peer set its manual aside.
   */
  private @Nullable TableStore correctTreeHash(
      TableStore store, ArchiveRepair archive, @Nullable Version version) throws IOException {
    String problem = Failures.findDamage(() -> Scrubber.checkTreeHash(store));
    if (problem == null) {
      return null;
    }
    TableStore rebuilt =
        archive.problems.isEmpty() ? new TableRebuild(disk).replayArchive(archive, version) : null;
    if (rebuilt != null) {
      quarantine.addNote(problem + "; rebuilt from the edit archive");
      return rebuilt;
    }
    quarantine.addNote(problem + "; the hash is recomputed, so a real difference raises an alarm");
    return new TableStore(
        StoredTreeHash.correctHeader(store), store.liveTables(), store.memorySegments(), true);
  }

  /** Returns the checkpoint without its damaged tables, or null if the file itself is lost. */
  private @Nullable Checkpoint readCheckpoint() throws IOException {
    List<Checkpoint> read = new ArrayList<>();
    String problem = Failures.findDamage(() -> read.add(Checkpoint.read(disk, this::openTable)));
    if (problem != null) {
      nodeProblems.add(problem);
      damagedTables.put(FileNames.CHECKPOINT, problem);
      return null;
    }
    return read.getFirst();
  }

  /** As {@link #readCheckpoint}, after {@link TableCorrector}. */
  private @Nullable Checkpoint correctTables() throws IOException {
    new TableCorrector(disk, quarantine).correctTables(FileNames.CHECKPOINT);
    nodeProblems.clear();
    replyProblems.clear();
    damagedTables.clear();
    return readCheckpoint();
  }

  private List<RecordTable> openTable(String name) {
    List<RecordTable> intact = new ArrayList<>();
    String problem =
        Failures.findDamage(() -> intact.add(TableCorrector.openIntactTable(disk, name)));
    if (problem != null) {
      (TableCorrector.isReplyTable(name) ? replyProblems : nodeProblems).add(problem);
      damagedTables.put(name, problem);
    }
    return intact;
  }

  private long findFirstUnarchivedLog() throws IOException {
    List<ArchiveSegment> archive = ArchiveSegment.selectCurrent(disk.listFiles());
    return archive.isEmpty() ? 1 : archive.getLast().last().sequence() + 1;
  }

  /** Moves the edits of damaged logs to a salvage file, and starts an empty log. */
  private void repairLogs(Manifest manifest, long firstLog) throws IOException {
    String problem =
        Failures.findDamage(
            () ->
                Recovery.read(disk, manifest, new SplittableRandom(0))
                    .checkpoint()
                    .listTables()
                    .forEach(RecordTable::closeDescriptor));
    if (problem == null) {
      return;
    }
    quarantine.addNote(
        problem + "; intact edits are salvaged, and a damaged one is lost unless a peer has it");
    Version version = Checkpoint.read(disk, _ -> List.of()).readVersion();
    LogSalvage logs = new LogSalvage(disk, manifest.logDeviceId(), firstLog, version);
    List<Step> steps = new ArrayList<>(logs.listSteps());
    steps.addFirst(new Barrier(version));
    new SalvageFile(manifest.manualId(), logs.listReplies(), steps).write(disk);
    // The mirrors go first, or they would be restored into the new log.
    quarantine.moveFiles(
        FileNames.listNumbered(disk, FileNames.Kind.MIRROR).stream()
            .filter(mirror -> mirror.number() >= firstLog)
            .map(Object::toString)
            .toList());
    quarantine.moveFiles(logs.fileNames);
    DiskFiles.replaceFile(
        disk, FileNames.format(FileNames.Kind.LOG, firstLog), FileFormat.LOG.encodeHeader());
    disk.syncDirectory();
  }

  /**
   * Salvages all stored edits, and leaves a directory that {@link DataDirectory#join} can fill.
   *
   * @param store the intact tables, or null
   */
  private void prepareRejoin(
      Manifest manifest,
      ArchiveRepair archive,
      LogSalvage logs,
      List<RecordTable> replyTables,
      @Nullable TableStore store)
      throws IOException {
    addNotes(
        nodeProblems,
        "the edit archive is incomplete, so the manual is fetched from another peer and the"
            + " intact edits are reapplied");
    SalvageWriter salvage = new SalvageWriter(disk, manifest.manualId());
    archive.forEachBlock(salvage::addSteps);
    SiteRanges unstoredEdits = salvage.copyUnstoredEdits();
    salvage.addSteps(logs.listSteps());
    List<byte[]> replies = ReplyIndex.readReplies(replyTables);
    replies.addAll(logs.listReplies());
    salvage.finish(replies);
    if (store != null) {
      new StateSalvage(disk, manifest.manualId()).writeState(store, unstoredEdits);
    }
    DiskFiles.commitRename(disk, FileNames.MANIFEST, FileNames.PENDING_MANIFEST);
    removeManualFiles();
  }

  private void removeManualFiles() throws IOException {
    List<String> names = new ArrayList<>(disk.listFiles());
    names.removeIf(name -> !FileNames.isReserved(name) || name.equals(FileNames.PENDING_MANIFEST));
    quarantine.moveFiles(names);
  }

  private void addNotes(List<String> problems, String remedy) throws IOException {
    for (String problem : problems) {
      quarantine.addNote(problem + "; " + remedy);
    }
  }

  /**
   * Those of this peer's logs rely on the stored order, which a repair may change. A received one
   * may be all that is stored of its edits.
   */
  private void removeCompositions() throws IOException {
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
      String problem = Failures.findDamage(() -> Scrubber.checkComposition(disk, file.toString()));
      if (problem != null) {
        quarantine.addNote(problem + "; it was a copy for other peers, so nothing is lost");
        quarantine.moveFiles(List.of(file.toString()));
      } else if (!KeptCompositions.isReceived(file)) {
        disk.deleteFile(file.toString());
      }
    }
  }
}
