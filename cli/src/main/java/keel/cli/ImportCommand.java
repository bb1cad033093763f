package keel.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import keel.core.NodeContent;
import keel.formats.StagedImport;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PictureImporter;
import keel.peer.Manuals;
import keel.peer.api.edit.ImportTarget;
import keel.peer.blob.PendingPictures;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Add files to a manual.",
      "Each FILE becomes a subtree. All of them form one edit, which is saved whole or not at all. The"
          + " peer need not be running."
    },
    footer = "%nExample:%n  keel import --data ~/keel pumps.xml valves.xml")
final class ImportCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(
      names = "--parent",
      paramLabel = "NODE",
      description = "The id of the node to import under. Default: root.")
  String parent = "root";

  @Option(
      names = "--after",
      paramLabel = "NODE",
      description = "The id of the child to import after. Default: the last one.")
  @Nullable String after;

  @Mixin SourceOptions sources;

  @Mixin RecoveryCommands.AuthorOption author;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "XML, Word (.docx), JSON Lines, a ZIP archive of XML sources, or a picture (PNG, JPEG, GIF, WebP or SVG).")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!InitCommand.holdsManual(data.directory)) {
      throw new IOException(
          data.directory + " holds no manual; `keel init --import FILE` creates one");
    }
    List<ImportedManual> manuals = new ArrayList<>();
    for (Path file : files) {
      ImportedManual manual =
          PictureImporter.isPictureFile(file)
              ? PictureImporter.importPicture(file)
              : sources.readFile(file);
      if (!manual.deletedIndexes().isEmpty()) {
        throw new IOException(file + " has deleted nodes; export it with --scope manual");
      }
      manuals.add(manual);
    }
    sources.reportSaving();
    List<NodeContent> subtrees = manuals.stream().map(ImportedManual::root).toList();
    int nodeCount = countNodes(subtrees);
    Path stagedFile = StagedImport.createFile(data.directory);
    // A failed deletion must not make a saved import fail.
    stagedFile.toFile().deleteOnExit();
    StagedImport.writeSubtrees(stagedFile, subtrees);
    String parameters =
        PeerQuery.formatParameter("parent", parent)
            + PeerQuery.formatParameter("after", after)
            + PeerQuery.formatParameter("author", author.name);
    ImportedManual[] withPictures =
        manuals.stream()
            .filter(manual -> !manual.pictures().listHashes().isEmpty())
            .toArray(ImportedManual[]::new);
    PeerQuery.FileHandler importIntoFiles =
        () ->
            printResult(
                nodeCount,
                Manuals.importSubtrees(
                        data.directory,
                        author.name,
                        new ImportTarget(parent, after),
                        subtrees,
                        withPictures)
                    .toString());
    if (withPictures.length > 0) {
      // Without a running peer, the pictures are stored under the directory's lock.
      AtomicBoolean isPeerRunning = new AtomicBoolean();
      PeerQuery.runQuery(
          data.directory,
          "/import?byteCount=" + Math.min(Files.size(stagedFile), Integer.MAX_VALUE) + parameters,
          _ -> isPeerRunning.set(true),
          importIntoFiles);
      if (!isPeerRunning.get()) {
        return ExitCode.OK;
      }
    }
    String importName = stagedFile.getFileName().toString();
    PendingPictures pendingPictures = new PendingPictures(data.directory);
    try (Closeable _ = StagedImport.lockFile(stagedFile)) {
      Manuals.storePendingPictures(data.directory, importName, withPictures);
      PeerQuery.runRequest(
          data.directory,
          "/import?file=" + importName + parameters,
          new byte[0],
          body -> printResult(nodeCount, PeerQuery.readStringField(body, "edit")),
          importIntoFiles);
    } catch (PeerQuery.RefusedRequestException e) {
      pendingPictures.discardImport(importName);
      throw e;
    }
    return ExitCode.OK;
  }

  private static int countNodes(List<NodeContent> subtrees) {
    int count = 0;
    for (List<NodeContent> pending = new ArrayList<>(subtrees); !pending.isEmpty(); count++) {
      pending.addAll(pending.removeLast().children());
    }
    return count;
  }

  private static void printResult(int nodeCount, String edit) {
    System.out.println(
        "Imported " + nodeCount + (nodeCount == 1 ? " node" : " nodes") + " as edit " + edit);
  }
}
