package keel.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Thread-safe. A created, renamed or deleted name is durable only after {@link
 * #syncDirectory}. A missing file is reported by {@link java.nio.file.NoSuchFileException}.
 */
public interface Disk {
  /** Returns the directory {@code path} of its file system. */
  static Disk forDirectory(Path path) {
    LocalDisk disk = new LocalDisk(path);
    return disk.isPosix() ? disk : new WindowsDisk(disk, LockSupport::parkNanos);
  }

  /** Creates the directory if it does not exist. */
  void createDirectory() throws IOException;

  /** Returns the file names in ascending order; none if the directory does not exist. */
  List<String> listFiles() throws IOException;

  /** Creates an empty file that only its owner can access, in place of any file of that name. */
  DiskFile createFile(String name) throws IOException;

  DiskFile openFile(String name, boolean isWritable) throws IOException;

  /** Maps an immutable file. The buffer stays valid after the file is deleted. */
  ByteBuffer mapFile(String name) throws IOException;

  /** Renames atomically, in place of any file named {@code target}. */
  void renameFile(String source, String target) throws IOException;

  /** As {@link #renameFile}, but fails at once if another program holds the file. */
  default void renameFileWithoutRetry(String source, String target) throws IOException {
    renameFile(source, target);
  }

  /**
   * Gives the immutable file {@code name} of {@code source} the same name here, as a hard link.
   * Returns false if that is impossible, as on another file system. The caller then copies it.
   */
  default boolean linkFile(Disk source, String name) {
    return false;
  }

  /** Deletes the file if it exists. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Makes the name of {@code file} durable. */
  static void syncParentDirectory(Path file) throws IOException {
    new LocalDisk(Objects.requireNonNull(file.toAbsolutePath().getParent())).syncDirectory();
  }

  /**
   * Locks the directory until the result is closed; returns null if a conflicting lock is held. On
   * a real disk, an exclusive lock also makes the existing files and their names durable.
   */
  @Nullable Closeable tryLock(boolean isShared) throws IOException;

  /**
   * Keeps the exclusive lock in effect after another program has replaced its file. Returns false
   * if another process has taken it meanwhile.
   */
  boolean renewLock() throws IOException;
}
