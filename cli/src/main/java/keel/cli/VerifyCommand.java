package keel.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import keel.storage.VerificationReport;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description = {
      "Check the stored data and the tree's invariants.",
      "It changes nothing, and exits with status 1 if it finds a problem. The peer may be running."
    })
final class VerifyCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Override
  public Integer call() throws IOException {
    OldGenerationCollector.startThread();
    VerificationReport report = new DataDirectory(data.directory).verify();
    if (!report.problems().isEmpty()) {
      report.problems().forEach(System.err::println);
      throw new IOException(data.directory + " failed verification");
    }
    System.out.printf(
        "%s is valid (files: %d, edits: %d, visible nodes: %d)%n",
        data.directory, report.fileCount(), report.editCount(), report.nodeCount());
    return ExitCode.OK;
  }
}
