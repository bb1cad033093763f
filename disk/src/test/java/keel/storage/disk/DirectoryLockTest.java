package keel.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  @Test
  void replacedFileIsLockedAgainWithoutFileKeys(@TempDir Path directory) throws IOException {
    Path file = directory.resolve(DirectoryLock.FILE_NAME);
    try (DirectoryLock lock =
        DirectoryLock.tryAcquire(new LocalDisk(directory, false), directory, false)) {
      assertThat(lock.renew()).isTrue();
      Files.delete(file);
      Files.createFile(file);

      assertThat(lock.renew()).isTrue();

      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        assertThatThrownBy(channel::tryLock).isInstanceOf(OverlappingFileLockException.class);
      }
    }
  }
}
