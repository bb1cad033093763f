package keel.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The operating system's lock on the file {@code lock} of a {@link LocalDisk}. Thread-safe. */
final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "lock";

  /** Closing any descriptor of a file drops its POSIX lock, so a process opens it only once. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private static final Duration READER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);

  private final LocalDisk disk;
  private final Path path;
  private @Nullable FileChannel channel;
  private @Nullable Object fileKey;

  private DirectoryLock(LocalDisk disk, Path path) {
    this.disk = disk;
    this.path = path;
  }

  /**
   * Returns null if a conflicting lock is held. An exclusive lock first waits for readers in other
   * processes.
   */
  static @Nullable DirectoryLock tryAcquire(LocalDisk disk, Path directory, boolean isShared)
      throws IOException {
    DirectoryLock lock = new DirectoryLock(disk, directory.toRealPath().resolve(FILE_NAME));
    if (!LOCKED_PATHS.add(lock.path)) {
      return null;
    }
    try {
      long deadlineNanos = System.nanoTime() + READER_TIMEOUT.toNanos();
      while (!lock.lockFile(isShared)) {
        if (isShared || lock.hasExclusiveHolder() || System.nanoTime() - deadlineNanos > 0) {
          return null;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
      return lock;
    } finally {
      if (lock.channel == null) {
        LOCKED_PATHS.remove(lock.path);
      }
    }
  }

  /** Implements {@link Disk#renewLock}. */
  synchronized boolean renew() throws IOException {
    if (channel != null && fileKey == null) {
      return lockFileAgain();
    }
    try {
      return channel == null || Objects.equals(fileKey, readFileKey()) || lockReplacedFile();
    } catch (NoSuchFileException e) {
      return lockReplacedFile();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      try {
        channel.close();
      } finally {
        channel = null;
        LOCKED_PATHS.remove(path);
      }
    }
  }

  /**
   * Windows has no file keys, but the JDK's table of locks identifies the file. Closing the second
   * handle releases no lock there.
   */
  private boolean lockFileAgain() throws IOException {
    try {
      return lockReplacedFile();
    } catch (OverlappingFileLockException e) {
      return true;
    } catch (FileSystemException e) {
      return true; // The program that replaces the file keeps other peers from opening it too.
    }
  }

  /** If only readers hold the new file, the next renewal locks it. */
  private boolean lockReplacedFile() throws IOException {
    return lockFile(false) || !hasExclusiveHolder();
  }

  private boolean hasExclusiveHolder() throws IOException {
    try (FileChannel probe = FileChannel.open(path, READ)) {
      return probe.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  private boolean lockFile(boolean isShared) throws IOException {
    FileChannel opened =
        disk.openChannel(
            path, isShared && Files.exists(path) ? Set.of(READ) : Set.of(CREATE, READ, WRITE));
    FileChannel unused = opened;
    try {
      long byteCount = isShared ? Long.MAX_VALUE : LockHolder.getLockedByteCount();
      if (opened.tryLock(0, byteCount, isShared) == null) {
        return false;
      }
      fileKey = readFileKey();
      unused = channel;
      channel = opened;
      return true;
    } finally {
      if (unused != null) {
        unused.close();
      }
    }
  }

  private @Nullable Object readFileKey() throws IOException {
    return disk.isPosix() ? Files.readAttributes(path, BasicFileAttributes.class).fileKey() : null;
  }
}
