package keel.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import keel.core.document.BlobReferences;
import keel.peer.access.StoredAccess;
import keel.peer.api.review.ReadMarks;
import keel.peer.past.StateReader;
import keel.peer.sync.Synchronizer;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.VerificationReport;
import keel.storage.blob.BlobStore;
import keel.storage.directory.CopyOptions;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import org.jspecify.annotations.Nullable;

/**
 * Copies a data directory with its pictures, access files and irreplaceable releases.
 *
 * @param previous an earlier backup, whose unchanged files the copy shares
 */
record ManualCopier(Path source, Path target, @Nullable Path previous) {
  /** Implements {@link Manuals#copyManual}. */
  VerificationReport copyManual() {
    return copyFiles(
        new DataDirectory(source),
        listSideFileNames(),
        CopyOptions.forBackup(previous == null ? null : Disk.forDirectory(previous)));
  }

  /** Implements {@link Manuals#restoreManual}. */
  VerificationReport restoreManual() throws IOException {
    try {
      new DataDirectory(source).checkLogTails();
      new DataDirectory(source).checkOrderOfEarlierRelease();
      return copyFiles(new DataDirectory(source), listSideFileNames(), CopyOptions.RESTORE);
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.CORRUPT) {
        throw e;
      }
      return copyRepairedFiles(e);
    }
  }

  private VerificationReport copyRepairedFiles(StorageException damage) throws IOException {
    DataDirectory copy = new DataDirectory(target);
    copy.createEmptyDirectory();
    Path path = target.resolve(DataDirectory.REPAIR_DIRECTORY_NAME);
    deleteDirectory(path);
    try {
      DataDirectory repaired = new DataDirectory(path);
      List<String> sideFileNames = listSideFileNames();
      new DataDirectory(source).copyAndRepair(repaired, sideFileNames);
      if (repaired.readManifest() == null) {
        throw damage;
      }
      applySalvagedEdits(repaired);
      sideFileNames.add(Quarantine.NOTES);
      String notes = String.join("\n", repaired.readRepairNotes());
      repaired.listSideFiles(Quarantine.COPY_NAME_PATTERN).stream()
          .filter(notes::contains)
          .forEach(sideFileNames::add);
      return copyFiles(repaired, sideFileNames, CopyOptions.RESTORE);
    } finally {
      deleteDirectory(path);
    }
  }

  /** Commands that only read a directory do not see its salvage files. */
  static void applySalvagedEdits(DataDirectory directory) {
    PeerThreads threads = new PeerThreads();
    try {
      CompletableFuture.supplyAsync(() -> directory.open(threads.getStorageEnvironment()), threads)
          .thenComposeAsync(Replica::close, threads)
          .join();
    } catch (CompletionException e) {
      throw Failures.translate(e);
    } finally {
      threads.stopThreads();
    }
  }

  private static void deleteDirectory(Path path) throws IOException {
    Disk disk = Disk.forDirectory(path);
    disk.listFiles().forEach(name -> DiskFiles.deleteQuietly(disk, name));
    // On Windows, a mapped table keeps it from being empty.
    var _ = path.toFile().delete();
  }

  private List<String> listSideFileNames() {
    List<String> sideFileNames =
        new ArrayList<>(StoredAccess.listFileNames(new DataDirectory(source)));
    sideFileNames.addAll(StoredAccess.listMarkerNames(new DataDirectory(source)));
    sideFileNames.add(Synchronizer.ADDRESS_FILE_NAME);
    sideFileNames.add(ReadMarks.FILE_NAME);

    return sideFileNames;
  }

  private VerificationReport copyFiles(
      DataDirectory directory, List<String> sideFileNames, CopyOptions options) {
    DataDirectory copy = new DataDirectory(target);
    return directory.copyTo(
        copy,
        sideFileNames,
        options,
        manual -> {
          // Only those in sideFileNames, which a failure deletes.
          StoredAccess.listMarkerNames(copy).stream()
              .filter(sideFileNames::contains)
              .forEach(name -> copy.writeSideFile(name, new byte[0]));
          Synchronizer.saveUnconfirmedSites(copy, manual, directory.requireManifest().deviceId());
          BlobStore blobs = new BlobStore(source);
          blobs.copyTo(
              new BlobStore(target),
              blobs.listBlobs(() -> BlobReferences.findHashes(manual.document().createSnapshot())),
              /* skipsDamaged= */ true,
              previous == null ? null : new BlobStore(previous));
          if (!manual.hasHistory()) { // No replay rebuilds a release across a history gap.
            StateReader.createReadOnly(source).copyReleases(target);
          }
        });
  }
}
