package keel.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a Windows directory the semantics of {@link Disk}. Thread-safe. It is tested on a simulated
 * disk only; see journal/windows-disk.md.
 *
 * <ul>
 *   <li>A rename is not written through, and only NTFS is documented to store names when their
 *       directory is flushed. Elsewhere a name can only be stored as metadata of its file. So both
 *       are flushed, and either suffices.
 *   <li>A mapped file cannot be deleted, though it can be renamed.
 *   <li>A program that has a file open can keep others from renaming or writing it.
 * </ul>
 */
public final class WindowsDisk extends ForwardingDisk {
  private static final String DELETED_PREFIX = "keel-deleted-";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
  private static final Duration IN_USE_TIMEOUT = Duration.ofSeconds(30);

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private final LongConsumer sleeper;

  /**
   * The names whose file has not been flushed since it got them. A created file is the value of its
   * name until it is closed; so long, no other program can deny the handle that flushes it.
   */
  private final Map<String, Object> unflushedNames = new ConcurrentSkipListMap<>();

  private final Object flushLock = new Object();
  private final AtomicLong deletionCount = new AtomicLong();

  /** {@code sleeper} blocks the calling thread for a number of nanoseconds. */
  public WindowsDisk(Disk disk, LongConsumer sleeper) {
    super(disk);
    this.sleeper = sleeper;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> !name.startsWith(DELETED_PREFIX)).toList();
  }

  @Override
  public DiskFile createFile(String name) throws IOException {
    deleteFile(name);
    DiskFile file = disk.createFile(name);
    unflushedNames.put(name, file);
    return new ForwardingFile(file) {
      private volatile boolean isFlushed;

      @Override
      public void sync() throws IOException {
        super.sync();
        isFlushed = true;
      }

      @Override
      public void close() throws IOException {
        try (file) {
          if (file.equals(unflushedNames.get(name))) {
            if (!isFlushed) {
              super.sync();
            }
            unflushedNames.remove(name, file);
          }
        }
      }
    };
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    return retryWhileInUse(() -> disk.openFile(name, isWritable));
  }

  @Override
  public ByteBuffer mapFile(String name) throws IOException {
    return retryWhileInUse(() -> disk.mapFile(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    // Another program could open the file under its new name first, so the handle precedes the
    // rename.
    try (DiskFile file = openFile(source, true)) {
      retryWhileInUse(
          () -> {
            disk.renameFile(source, target);
            return target;
          });
      file.sync();
    }
  }

  @Override
  public void renameFileWithoutRetry(String source, String target) throws IOException {
    disk.renameFile(source, target);
    unflushedNames.put(target, new Object());
  }

  /** Frees the name durably, and the space once the file is no longer mapped. */
  @Override
  public void deleteFile(String name) throws IOException {
    List<String> names = disk.listFiles();
    if (!names.contains(name)) {
      return;
    }
    String deletedName;
    do {
      deletedName = DELETED_PREFIX + deletionCount.incrementAndGet();
    } while (names.contains(deletedName));
    try {
      renameFile(name, deletedName);
    } catch (NoSuchFileException e) {
      return;
    }
    syncDirectory();
  }

  @Override
  public void syncDirectory() throws IOException {
    // A second caller must not return while the first still flushes its name.
    synchronized (flushLock) {
      List<String> names = disk.listFiles();
      for (Map.Entry<String, Object> entry : List.copyOf(unflushedNames.entrySet())) {
        try {
          flushFile(entry.getKey());
          unflushedNames.remove(entry.getKey(), entry.getValue());
        } catch (FileSystemException e) {
          // After a rename that must not wait, a held file is left to a later call.
          if (entry.getValue() instanceof DiskFile) {
            throw e;
          }
        }
      }
      disk.syncDirectory();
      for (String name : names) {
        if (name.startsWith(DELETED_PREFIX)) {
          purgeFile(name);
        }
      }
    }
  }

  /** Also flushes every file, since a killed process may have left any name unflushed. */
  @Override
  public @Nullable Closeable tryLock(boolean isShared) throws IOException {
    Closeable lock = disk.tryLock(isShared);
    if (lock == null || isShared) {
      return lock;
    }
    try {
      InheritedFiles.syncFiles(disk, disk.listFiles(), true);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    return lock;
  }

  private void flushFile(String name) throws IOException {
    try (DiskFile file = disk.openFile(name, true)) {
      file.sync();
    } catch (NoSuchFileException ignored) {
      // The file has a newer name, which is flushed instead.
    }
  }

  private void purgeFile(String name) {
    try {
      disk.deleteFile(name);
    } catch (IOException ignored) {
      // The file is still mapped, and a later call deletes it.
    }
  }

  private <T> T retryWhileInUse(FileOperation<T> operation) throws IOException {
    for (long retryCount = IN_USE_TIMEOUT.dividedBy(RETRY_INTERVAL); ; retryCount--) {
      try {
        return operation.run();
      } catch (NoSuchFileException e) {
        throw e;
      } catch (FileSystemException e) {
        if (retryCount == 0) {
          throw new FileInUseException(e);
        }
        sleeper.accept(RETRY_INTERVAL.toNanos());
      }
    }
  }
}
