package keel.storage.directory;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import keel.storage.Manifest;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.VerificationReport;
import keel.storage.blob.BlobStore;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.storage.recovery.BackupMarker;
import keel.storage.recovery.LogRestorer;
import keel.storage.recovery.OrphanFiles;
import keel.storage.recovery.Recovery;
import keel.storage.repair.SalvageFile;
import keel.storage.repair.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * Copies a manual to an empty directory, under a new device id, while its peer may be running. The
 * copy holds every edit that was acknowledged before it began, and its manifest is committed only
 * after it has passed verification. One use, on any thread. See journal/backup.md.
 *
 * <p>An open file stays readable after the peer deletes it. So the files are all opened first, and
 * if the names and the checkpoint have not changed meanwhile, they are a state that a crash could
 * have left. Only the logs still change, by appends.
 */
final class Backup {
  private static final int MAX_SNAPSHOT_ATTEMPTS = 100;

  private static final List<String> IGNORED_TARGET_NAMES =
      List.of(
          "lock",
          "lost+found",
          "join.html",
          "serve.log",
          BlobStore.DIRECTORY_NAME,
          DataDirectory.REPAIR_DIRECTORY_NAME);

  private final Disk source;
  private final Disk target;
  private final Manifest sourceManifest;
  private final Manifest targetManifest;
  private final Collection<String> sideFileNames;
  private final CopyOptions options;
  private final Map<String, DiskFile> openFiles = new TreeMap<>();
  private final Map<String, byte[]> contents = new TreeMap<>();

  Backup(
      Disk source,
      Manifest sourceManifest,
      Disk target,
      int targetDeviceId,
      Collection<String> sideFileNames,
      CopyOptions options) {
    this.options = options;
    this.source = source;
    this.target = target;
    this.sourceManifest = sourceManifest;
    this.targetManifest =
        new Manifest(sourceManifest.manualId(), sourceManifest.secret(), targetDeviceId);
    this.sideFileNames = sideFileNames;
  }

  /** Throws unless {@code target} is empty or does not exist. */
  static void checkEmpty(Disk target) throws IOException {
    if (!IGNORED_TARGET_NAMES.containsAll(target.listFiles())) {
      throw new StorageException(
          Code.MANUAL_EXISTS, target + " is not empty; name a new or empty directory");
    }
  }

  /** Fills the locked, empty target. After a failure it is empty again. */
  VerificationReport copyManual(Failures.IoConsumer<Recovery> beforeCommit) throws IOException {
    try {
      takeSnapshot();
      ManifestFile.begin(target, targetManifest);
      for (Map.Entry<String, DiskFile> file : openFiles.entrySet()) {
        if (!linkPreviousFile(file.getKey(), file.getValue())) {
          DiskFiles.copyFile(file.getValue(), target, file.getKey());
        }
      }
      for (Map.Entry<String, byte[]> content : contents.entrySet()) {
        DiskFiles.writeFile(target, content.getKey(), content.getValue());
      }
      target.syncDirectory();
      VerificationReport report =
          new Verifier(target, options.decodesMemoryArea()).verify(targetManifest, _ -> List.of());
      if (!report.problems().isEmpty()) {
        throw new StorageException(
            Code.CORRUPT,
            "the copy of " + source + " failed verification: " + report.problems().getFirst());
      }
      Recovery recovery = Recovery.read(target, targetManifest, new SplittableRandom(0));
      beforeCommit.accept(recovery);
      if (!recovery.history().listUncomposedGaps().isEmpty()) {
        new TableMirrors(target).writeMissingFiles(recovery.checkpoint().store().listTables());
      }
      String markerName = BackupMarker.formatName(recovery.document().getVersion());
      if (contents.put(markerName, new byte[0]) == null) {
        DiskFiles.writeFile(target, markerName, new byte[0]);
      }
      DiskFiles.commitRename(target, FileNames.PENDING_MANIFEST, FileNames.MANIFEST);
      return report;
    } catch (IOException | RuntimeException e) {
      DiskFiles.deleteQuietly(target, FileNames.MANIFEST);
      for (String name : openFiles.keySet()) {
        DiskFiles.deleteQuietly(target, name);
        DiskFiles.deleteQuietly(target, TableMirrors.getSpareName(name));
      }
      contents.keySet().forEach(name -> DiskFiles.deleteQuietly(target, name));
      sideFileNames.forEach(name -> DiskFiles.deleteQuietly(target, name));
      DiskFiles.deleteQuietly(target, FileNames.PENDING_MANIFEST);
      throw e;
    } finally {
      discardSnapshot();
    }
  }

  private boolean linkPreviousFile(String name, DiskFile file) throws IOException {
    Disk previous = options.previous();
    return previous != null
        && DiskFiles.hasSameContent(file, previous, name)
        && target.linkFile(previous, name);
  }

  private void takeSnapshot() throws IOException {
    for (int attempt = 1; attempt <= MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      try {
        if (trySnapshot()) {
          return;
        }
      } catch (NoSuchFileException | StorageException e) {
        // The peer has deleted a file, or has overtaken the read of a log. Real damage repeats.
        if (attempt == MAX_SNAPSHOT_ATTEMPTS) {
          throw e;
        }
      }
      discardSnapshot();
    }
    throw new IOException(
        "the files of "
            + source
            + " changed during each of "
            + MAX_SNAPSHOT_ATTEMPTS
            + " attempts");
  }

  private boolean trySnapshot() throws IOException {
    byte[] checkpoint = DiskFiles.readFile(source, FileNames.CHECKPOINT);
    List<String> names = listCopiedNames();
    OrphanFiles.checkAbsent(source, sourceManifest.logDeviceId());
    // Newest first: a log that has a successor is sealed by the time that it is read.
    for (String name : names.reversed()) {
      FileNames.Numbered file = FileNames.parse(name);
      if (file == null) {
        contents.put(name, DiskFiles.readFile(source, name));
      } else if (file.kind() == FileNames.Kind.LOG) {
        byte[] log = convertLog(file.number());
        contents.put(name, log);
        // Without a mirror, a log that is truncated later would look like a torn write.
        contents.put(
            LogMirror.formatName(new LogFormat(targetManifest.logDeviceId(), file.number()), 0),
            log);
      } else {
        openFiles.put(name, source.openFile(name, false));
      }
    }
    new LogRestorer(source, sourceManifest.logDeviceId()).checkLogsComplete();
    contents.put(FileNames.CHECKPOINT, checkpoint);
    return names.equals(listCopiedNames())
        && Arrays.equals(checkpoint, DiskFiles.readFile(source, FileNames.CHECKPOINT));
  }

  private List<String> listCopiedNames() throws IOException {
    List<String> salvageNames = SalvageFile.listNames(source);
    return source.listFiles().stream()
        .filter(
            name ->
                isCopiedKind(FileNames.parse(name))
                    || salvageNames.contains(name)
                    || BackupMarker.isMarkerName(name)
                    || sideFileNames.contains(name))
        .toList();
  }

  /** A mirror is valid for one device id only, so the copy gets one of its own. */
  private static boolean isCopiedKind(FileNames.@Nullable Numbered file) {
    return file != null
        && file.kind() != FileNames.Kind.MIRROR
        && file.kind() != FileNames.Kind.SPARE
        && !TableMirrors.isSpareName(file.toString())
        && file.kind() != FileNames.Kind.CHECKPOINT_COPY;
  }

  /** Returns the valid prefix of a log, with the checksums of the target's device id. */
  private byte[] convertLog(long sequence) throws IOException {
    LogFormat sourceFormat = new LogFormat(sourceManifest.logDeviceId(), sequence);
    LogFormat targetFormat = new LogFormat(targetManifest.logDeviceId(), sequence);
    byte[] bytes = DiskFiles.readFile(source, sourceFormat.getFileName());
    LogContent log = LogContent.parse(bytes, sourceFormat);
    int end = Math.toIntExact(log.endOffset()) + (log.isSealed() ? LogFormat.END_BYTES : 0);
    byte[] converted = Arrays.copyOf(bytes, end);
    for (int offset = FileFormat.HEADER_BYTES; offset < end; ) {
      offset += targetFormat.replaceChecksum(converted, offset);
    }
    return converted;
  }

  private void discardSnapshot() {
    for (Closeable file : openFiles.values()) {
      DiskFiles.closeQuietly(file);
    }
    openFiles.clear();
    contents.clear();
  }
}
