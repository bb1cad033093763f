package keel.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Thread-safe. A created, renamed or deleted name is durable only after {@link
 * #syncDirectory}. A missing file is reported by {@link java.nio.file.NoSuchFileException}.
 */
public interface Disk {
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

  /** Deletes the file if it exists. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Locks the directory until the result is closed; returns null if a conflicting lock is held. */
  @Nullable Closeable tryLock(boolean isShared) throws IOException;
}
