package keel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create a manual.",
      "Run it once, on one machine; every other peer joins by invitation. It refuses a DIR that"
          + " already holds a manual."
    },
    footer = "%nExample:%n  keel init --data ~/keel --import manual.xml")
final class InitCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(
      names = "--import",
      paramLabel = "FILE",
      description =
          "The manual's first content, as XML, Word (.docx) or JSON Lines. Default: an empty book.")
  @Nullable Path importFile;

  @Mixin SourceOptions sources;

  @Option(
      names = "--admin-key",
      paramLabel = "FILE",
      description =
          "Write the administrator key, which `keel revoke` needs, to this new file outside DIR."
              + " Default: print it once on standard error.")
  @Nullable Path adminKeyFile;

  @Override
  public Integer call() throws IOException {
    // Storage repeats this check under its lock; this one comes before a long import.
    if (holdsManual(data.directory)) {
      throw new IOException(data.directory + " already holds a manual");
    }
    int nodeCount = AdminKeyOutput.createManual(data.directory, readManual(), adminKeyFile);
    System.out.println(
        "Created a manual of "
            + nodeCount
            + (nodeCount == 1 ? " node in " : " nodes in ")
            + data.directory);
    return ExitCode.OK;
  }

  static boolean holdsManual(Path dataDirectory) {
    return new DataDirectory(dataDirectory).readManifest() != null;
  }

  private ImportedManual readManual() throws IOException {
    if (importFile == null) {
      return new ImportedManual(NodeContent.of("book", "Untitled manual", ""));
    }
    if (Files.isDirectory(importFile)) {
      throw new IOException("--import " + importFile + " is a directory, expected a file");
    }
    ImportedManual manual = sources.readFile(importFile);
    sources.reportSaving();
    return manual;
  }
}
