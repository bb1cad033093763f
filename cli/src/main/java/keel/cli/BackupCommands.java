package keel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import keel.peer.Manuals;
import keel.storage.VerificationReport;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that copy a manual out of and into a data directory. */
final class BackupCommands {
  private BackupCommands() {}

  @Command(
      name = "backup",
      description = {
        "Copy the manual, its history and its pictures to a new directory, and verify the copy.",
        "The peer may be running. The copy has every edit that was acknowledged before the command"
            + " began. It also has the manual's secret, so keep it private."
      },
      footer = "%nExample:%n  keel backup --data ~/keel --to /media/backup/keel-monday")
  static final class Backup implements Callable<Integer> {
    @Mixin DataOption data;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "BACKUP",
        description = "A new or empty directory.")
    Path backupDirectory;

    @Option(
        names = "--previous",
        paramLabel = "BACKUP",
        description =
            "An earlier backup on the same file system. Its unchanged files are hard-linked instead of copied.")
    @Nullable Path previousDirectory;

    @Override
    public Integer call() throws IOException {
      OldGenerationCollector.startThread();
      OutputPaths.requireOutside("--to", backupDirectory, data.directory);
      if (previousDirectory != null) {
        OutputPaths.requireOutside("--previous", previousDirectory, data.directory);
        var _ = new DataDirectory(previousDirectory).requireManifest();
      }
      Set<String> omittedHashes = new TreeSet<>(new BlobStore(data.directory).listBlobs().hashes());
      printReport(
          data.directory,
          backupDirectory,
          Manuals.copyManual(data.directory, backupDirectory, previousDirectory));
      new BlobStore(backupDirectory).listBlobs().hashes().forEach(omittedHashes::remove);
      for (String hash : omittedHashes) {
        System.err.printf(
            "keel: %s/%s is corrupt, so the backup lacks that picture; it holds everything else%n",
            BlobStore.DIRECTORY_NAME, hash);
      }
      return omittedHashes.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  @Command(
      name = "restore",
      description = {
        "Fill a new or empty data directory from a backup, and verify it.",
        "The result is a new device, which can edit at once and fetches later edits from the other"
            + " peers. `keel undelete` and `keel revert` bring back single nodes."
      },
      footer = "%nExample:%n  keel restore --data ~/keel --from /media/backup/keel-monday")
  static final class Restore implements Callable<Integer> {
    @Mixin DataOption data;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "BACKUP",
        description = "A directory that `keel backup` wrote. It is only read.")
    Path backupDirectory;

    @Override
    public Integer call() throws IOException {
      OldGenerationCollector.startThread();
      OutputPaths.requireOutside("--data", data.directory, backupDirectory);
      printReport(
          backupDirectory, data.directory, Manuals.restoreManual(backupDirectory, data.directory));
      return ExitCode.OK;
    }
  }

  private static void printReport(Path source, Path target, VerificationReport report)
      throws IOException {
    System.out.printf(
        "Copied %s to %s and verified it (edits: %d, visible nodes: %d)%n",
        source, target, report.editCount(), report.nodeCount());
    VerifyCommand.printPictures(target, report);
    for (String note : new DataDirectory(target).readRepairNotes()) {
      System.err.println("warning: in " + source + ", " + note);
    }
    for (String problem : VerifyCommand.verifySideFiles(target, report)) {
      System.err.println("warning: in " + source + " and its copy, " + problem);
    }
  }
}
