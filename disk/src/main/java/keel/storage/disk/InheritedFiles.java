package keel.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;

/** Files that a killed process, or a program that copied the directory, may have left unsynced. */
final class InheritedFiles {
  private InheritedFiles() {}

  /** Syncs {@code names}, except the lock file. Windows requires {@code isWritable} handles. */
  static void syncFiles(Disk disk, List<String> names, boolean isWritable) throws IOException {
    for (String name : names) {
      // Closing any descriptor of the lock file would release a POSIX lock.
      if (name.equals(DirectoryLock.FILE_NAME)) {
        continue;
      }
      try (DiskFile file = disk.openFile(name, isWritable)) {
        file.sync();
      } catch (FileSystemException ignored) {
        // The open failed: it may be a directory, or a file of the user that denies access.
      }
    }
  }
}
