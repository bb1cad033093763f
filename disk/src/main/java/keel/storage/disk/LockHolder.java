package keel.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The process that holds the exclusive lock of a data directory. A peer locks as many bytes of the
 * empty lock file as its process id, so the id needs no disk space and never outlives the lock.
 *
 * @param peerProcessId 0 for a command, or for a peer of release 0.4.0 or earlier
 */
public record LockHolder(long peerProcessId) {
  private static final long MAX_PROCESS_ID = 1L << 32;

  private static volatile long lockedByteCount = Long.MAX_VALUE;

  /** Makes the later exclusive locks of this process name it as a peer. */
  public static void markProcessAsPeer() {
    lockedByteCount = ProcessHandle.current().pid();
  }

  static long getLockedByteCount() {
    return lockedByteCount;
  }

  /**
   * Returns null if no process holds the exclusive lock of {@code directory}. The calling process
   * must hold no lock of it, since closing the file would release that.
   */
  public static @Nullable LockHolder findHolder(Path directory) throws IOException {
    Path path = directory.resolve(DirectoryLock.FILE_NAME);
    if (!Files.isRegularFile(path)) {
      return null;
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      while (isLocked(channel, 0)) {
        if (isLocked(channel, MAX_PROCESS_ID)) {
          return new LockHolder(0);
        }
        long lockedOffset = 0;
        long freeOffset = MAX_PROCESS_ID;
        while (freeOffset - lockedOffset > 1) {
          long offset = (lockedOffset + freeOffset) / 2;
          if (isLocked(channel, offset)) {
            lockedOffset = offset;
          } else {
            freeOffset = offset;
          }
        }
        // The holder may have changed during the search.
        if (isLocked(channel, lockedOffset) && !isLocked(channel, freeOffset)) {
          return new LockHolder(freeOffset);
        }
      }
      return null;
    }
  }

  public boolean isPeer() {
    return peerProcessId != 0;
  }

  private static boolean isLocked(FileChannel channel, long offset) throws IOException {
    try (FileLock probe = channel.tryLock(offset, 1, true)) {
      return probe == null;
    }
  }
}
