package keel.peer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keel.storage.directory.DataDirectory;

/** Changes the edit archive of a stopped peer. */
final class StoppedArchive {
  private StoppedArchive() {}

  static void archiveLog(Path data) {
    PeerThreads threads = new PeerThreads();
    try {
      CompletableFuture.supplyAsync(
              () -> new DataDirectory(data).open(threads.getStorageEnvironment()), threads)
          .thenComposeAsync(
              replica -> replica.writeCheckpoint().thenComposeAsync(_ -> replica.close(), threads),
              threads)
          .join();
    } finally {
      threads.stopThreads();
    }
  }

  static List<Path> listArchiveFiles(Path data) throws Exception {
    try (Stream<Path> files = Files.list(data)) {
      return files.filter(file -> file.toString().endsWith(".edits")).toList();
    }
  }

  static void destroyArchiveFile(Path file) throws Exception {
    Files.write(file, new byte[0]);
    Files.deleteIfExists(Path.of(file.toString().replace(".edits", ".spare")));
  }
}
