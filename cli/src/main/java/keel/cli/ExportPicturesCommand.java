package keel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import keel.core.Blob;
import keel.core.document.BlobReferences;
import keel.formats.picture.PictureType;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export-pictures",
    description = {
      "Write every stored picture to a directory, named by its hash.",
      "JSON Lines names pictures without holding them, and its import reads them from the directory"
          + " `pictures` beside the file. The peer need not be running."
    },
    footer = "%nExample:%n  keel export-pictures --data ~/keel --to pictures")
final class ExportPicturesCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIRECTORY",
      description = "It is created if necessary.")
  Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    if (!InitCommand.holdsManual(data.directory)) {
      throw new IOException(data.directory + " holds no manual");
    }
    OutputPaths.requireOutsideCache("--to", outputDirectory);
    BlobStore store = new BlobStore(data.directory);
    List<String> hashes = store.listBlobs(this::findReferencedHashes).hashes();
    Files.createDirectories(outputDirectory);
    for (String hash : hashes) {
      Blob blob = store.readBlob(hash);
      if (blob == null) {
        throw new IOException("the picture " + hash + " is being repaired; retry later");
      }
      Files.write(
          outputDirectory.resolve(PictureType.formatFileName(hash, blob.bytes())), blob.bytes());
    }
    System.out.println("Pictures written to " + outputDirectory + ": " + hashes.size());
    return ExitCode.OK;
  }

  private Set<String> findReferencedHashes() {
    return BlobReferences.findHashes(
        new DataDirectory(data.directory).openReadOnly().document().createSnapshot());
  }
}
