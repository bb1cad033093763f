package keel.storage.replica;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import keel.storage.Manifest;
import keel.storage.StorageEnvironment;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.task.Tasks;

/** Rewrites a manifest that was damaged, replaced or deleted while the peer ran. Owner thread. */
final class ManifestRestorer {
  private final Disk disk;
  private final StorageEnvironment environment;
  private final byte[] expected;
  private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);

  ManifestRestorer(Disk disk, StorageEnvironment environment, Manifest manifest) {
    this.disk = disk;
    this.environment = environment;
    expected = ManifestFile.encode(manifest);
  }

  /** Starts a check unless one is running. It never fails, since the next call repeats it. */
  CompletableFuture<Void> checkFile() {
    if (check.isDone()) {
      check = Tasks.runOnWorker(environment, this::restoreFile).exceptionally(_ -> null);
    }
    return check;
  }

  private void restoreFile() throws IOException {
    String problem = Failures.findDamage(this::compareFile);
    // Without a checkpoint, the directory is being deleted or has been moved.
    if (problem != null && disk.listFiles().contains(FileNames.CHECKPOINT)) {
      DiskFiles.requireLock(disk);
      Quarantine quarantine = new Quarantine(disk);
      quarantine.addNote(problem + "; restored by the running peer, without loss");
      if (disk.listFiles().contains(FileNames.MANIFEST)) {
        quarantine.copyFile(FileNames.MANIFEST);
      }
      DiskFiles.replaceFile(disk, FileNames.MANIFEST, expected);
      disk.syncDirectory();
    }
  }

  private void compareFile() throws IOException {
    Manifest stored = ManifestFile.read(disk);
    if (stored == null || !Arrays.equals(ManifestFile.encode(stored), expected)) {
      throw Failures.createCorrupt(FileNames.MANIFEST, "it was deleted or replaced");
    }
  }
}
