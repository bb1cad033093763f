package keel.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import keel.formats.Formats;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PendingChangesException;
import keel.formats.importer.TrackedChanges;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Reads the files of an import, and reports progress on standard error if that takes a while. */
final class SourceOptions {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  @Option(
      names = "--source-root",
      paramLabel = "DIR",
      description =
          "The directory that holds every file which FILE includes or refers to. Nothing outside"
              + " it is read. Default: the directory of FILE.")
  @Nullable Path sourceRoot;

  @Option(
      names = "--allow-missing",
      description =
          "Imports the rest if files that FILE includes or refers to are missing. They are listed,"
              + " and the manual marks each gap.")
  boolean allowsMissingFiles;

  @Option(
      names = "--tracked-changes",
      paramLabel = "accept|reject",
      description =
          "Accepts or rejects all pending tracked changes of a Word document. Default: ask in a"
              + " terminal, and else fail.")
  @Nullable TrackedChanges trackedChanges;

  private long byteCount;
  private long lastReportNanos;
  private boolean hasReported;

  ImportedManual readFile(Path file) throws IOException {
    if (byteCount == 0) {
      lastReportNanos = System.nanoTime();
    }
    ImportedManual manual;
    try {
      manual = importFile(file, trackedChanges);
    } catch (PendingChangesException e) {
      manual = importFile(file, askForDecision(e));
    }
    manual.warnings().forEach(message -> System.err.println("warning: " + message));
    List<String> warnings = manual.pictures().listWarnings();
    warnings.forEach(message -> System.err.println("warning: " + message));
    if (!warnings.isEmpty()) {
      System.err.println("The manual shows only the names of these pictures.");
    }
    return manual;
  }

  private ImportedManual importFile(Path file, @Nullable TrackedChanges decision)
      throws IOException {
    return Formats.importFile(
        file,
        new ImportOptions(
            sourceRoot,
            this::countBytes,
            allowsMissingFiles ? message -> System.err.println("warning: " + message) : null,
            decision));
  }

  @SuppressWarnings("SystemConsoleNull") // Null without a terminal, again since JDK 25.
  private static TrackedChanges askForDecision(PendingChangesException pending) throws IOException {
    Console console = System.console();
    String answer =
        console == null
            ? null
            : console.readLine(
                "%s%nType accept or reject for all of them, or Enter to cancel: ",
                pending.getMessage());
    for (TrackedChanges decision : TrackedChanges.values()) {
      if (answer != null && decision.name().equalsIgnoreCase(answer.strip())) {
        return decision;
      }
    }
    throw new IOException(
        pending.getMessage() + "; review them in Word, or pass --tracked-changes accept or reject",
        pending);
  }

  /** Announces the step after reading, unless the import is too quick to need progress. */
  void reportSaving() {
    if (hasReported) {
      System.err.println("Read " + byteCount / 1_000_000 + " MB; saving");
    }
  }

  private void countBytes(long blockSize) {
    byteCount += blockSize;
    if (System.nanoTime() - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      hasReported = true;
      System.err.println("Read " + byteCount / 1_000_000 + " MB");
    }
  }
}
