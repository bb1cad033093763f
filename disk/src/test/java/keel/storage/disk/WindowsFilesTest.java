package keel.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory that is not empty stands for a mapped file: no system can delete it. */
class WindowsFilesTest {
  @TempDir Path directory;

  @Test
  void refusedDeletionIsRetriedUnlessCancelled() throws IOException {
    WindowsFiles files = new WindowsFiles(directory);
    Path firstChild = Files.createDirectories(directory.resolve("first/child"));
    Path secondChild = Files.createDirectories(directory.resolve("second/child"));
    files.deleteWhenUnmapped("first");
    files.deleteWhenUnmapped("second");
    Files.delete(firstChild);
    Files.delete(secondChild);
    files.cancelDeletion("second");
    files.deleteWhenUnmapped("third");
    assertThat(directory.resolve("first")).doesNotExist();
    assertThat(directory.resolve("second")).exists();
  }

  @Test
  void refusedRenameIsRetried() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    WindowsFiles.retryWhileInUse(
        () -> {
          if (attemptCount.incrementAndGet() < 3) {
            throw new AccessDeniedException("checkpoint");
          }
        });
    assertThat(attemptCount).hasValue(3);
  }
}
