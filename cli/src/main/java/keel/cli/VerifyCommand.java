package keel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import keel.peer.access.StoredAccess;
import keel.peer.control.SignatureCheck;
import keel.peer.link.DeviceKey;
import keel.peer.link.NettyTransport;
import keel.peer.past.StateReader;
import keel.peer.people.KeyFiles;
import keel.storage.VerificationReport;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description = {
      "Check the stored data, the tree's invariants and all signatures.",
      "It changes nothing, and exits with status 1 if it finds a problem. The peer may be running."
    })
final class VerifyCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Override
  public Integer call() throws IOException {
    OldGenerationCollector.startThread();
    DataDirectory directory = new DataDirectory(data.directory);
    VerificationReport report =
        directory.verify(
            state -> SignatureCheck.listProblems(directory.requireManifest().manualId(), state));

    List<String> problems = new ArrayList<>(report.problems());
    problems.addAll(new BlobStore(data.directory).verifyBlobs());
    problems.addAll(verifySideFiles(data.directory, report));
    problems.addAll(new KeyFiles(directory).verifyFiles());
    if (report.problems().isEmpty()) {
      problems.addAll(directory.verifyMirrors());
    }
    if (!report.hasHistoryGap()) {
      for (String problem : StateReader.createReadOnly(data.directory).verifyReleases()) {
        System.err.println("note: " + problem + "; it is a cache, which the history rebuilds");
      }
    }
    String keyDamage =
        DeviceKey.findDamage(data.directory.resolve(NettyTransport.DEVICE_KEY_FILE_NAME));
    if (keyDamage != null) {
      problems.add(keyDamage);
    }
    if (!problems.isEmpty()) {
      problems.forEach(System.err::println);
      throw new IOException(data.directory + " failed verification");
    }
    System.out.printf(
        "%s is valid (files: %d, edits: %d, visible nodes: %d)%n",
        data.directory, report.fileCount(), report.editCount(), report.nodeCount());
    String tail = directory.findLastingLogTail();
    if (tail != null) {
      System.err.println(
          "warning: "
              + tail
              + "; after a crash that is an unanswered write, but in a backup or copy saved edits are missing");
    }
    printPictures(data.directory, report);
    return ExitCode.OK;
  }

  /** Without a history gap, the stored releases are only a cache. */
  static List<String> verifySideFiles(Path dataDirectory, VerificationReport report)
      throws IOException {
    List<String> problems =
        new ArrayList<>(StoredAccess.verifyFiles(new DataDirectory(dataDirectory)));
    if (report.hasHistoryGap()) {
      for (String problem : StateReader.createReadOnly(dataDirectory).verifyReleases()) {
        problems.add(
            problem
                + "; it may be the only copy of a release, and a running peer corrects it if it can");
      }
    }
    return problems;
  }

  /** A missing picture is no damage, since it may not have arrived yet. */
  static void printPictures(Path dataDirectory, VerificationReport report) {
    Set<String> stored =
        Set.copyOf(new BlobStore(dataDirectory).listBlobs(report::blobHashes).hashes());
    long missingCount = report.blobHashes().stream().filter(hash -> !stored.contains(hash)).count();
    if (!stored.isEmpty()) {
      System.out.println("Valid pictures: " + stored.size());
    }
    if (report.hasHistoryGap()) {
      System.out.println(
          "It lacks part of the history; a running peer fetches that from the others, if they have it.");
    }
    if (missingCount > 0) {
      System.err.printf(
          "warning: %s lacks %d of the manual's pictures; a running peer fetches them from the others%n",
          dataDirectory, missingCount);
    }
  }
}
