package keel.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A directory of the operating system's file system. */
public final class LocalDisk implements Disk {
  /** Bounds the direct buffer that the JDK caches for each thread that does I/O. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /** Closing any descriptor of a file drops its POSIX lock, so a process opens it only once. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private static final long MAX_DELETED_MAPPED_BYTES = 512 << 20;

  private final DeletedMappings deletedMappings =
      new DeletedMappings(MAX_DELETED_MAPPED_BYTES, System::gc);
  private final Path directory;
  private final boolean isPosix;
  private final WindowsFiles windowsFiles;

  public LocalDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
    this.isPosix = directory.getFileSystem().supportedFileAttributeViews().contains("posix");
    this.windowsFiles = new WindowsFiles(this.directory);
  }

  @Override
  public void createDirectory() throws IOException {
    Path existing = directory;
    while (existing != null && !Files.isDirectory(existing)) {
      existing = existing.getParent();
    }
    if (directory.equals(existing)) {
      return;
    }
    Files.createDirectories(directory, getPermissions("rwx------"));
    if (!isPosix) {
      WindowsFiles.restrictToOwner(directory);
    }
    for (Path path = directory.getParent(); path != null; path = path.getParent()) {
      syncPath(path);
      if (path.equals(existing)) {
        break;
      }
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    List<String> names = new ArrayList<>();
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
        for (Path path : paths) {
          names.add(path.getFileName().toString());
        }
      }
    }
    Collections.sort(names);
    return names;
  }

  @Override
  public DiskFile createFile(String name) throws IOException {
    deleteFile(name);
    windowsFiles.cancelDeletion(name);
    return new LocalFile(
        FileChannel.open(
            directory.resolve(name), Set.of(CREATE_NEW, READ, WRITE), getPermissions("rw-------")));
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    return new LocalFile(
        FileChannel.open(directory.resolve(name), isWritable ? Set.of(READ, WRITE) : Set.of(READ)));
  }

  @Override
  public ByteBuffer mapFile(String name) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), READ)) {
      ByteBuffer buffer = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
      deletedMappings.recordMapping(name, buffer);
      return buffer;
    }
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    WindowsFiles.Action rename =
        () ->
            Files.move(
                directory.resolve(source),
                directory.resolve(target),
                StandardCopyOption.ATOMIC_MOVE);
    if (isPosix) {
      rename.run();
    } else {
      WindowsFiles.retryWhileInUse(rename);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    if (!isPosix && deletedMappings.isMapped(name)) {
      windowsFiles.deleteWhenUnmapped(name);
    } else {
      Files.deleteIfExists(directory.resolve(name));
    }
    deletedMappings.recordDeletion(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    syncPath(directory);
  }

  @Override
  public @Nullable Closeable tryLock(boolean isShared) throws IOException {
    Path realDirectory = directory.toRealPath();
    if (!LOCKED_DIRECTORIES.add(realDirectory)) {
      return null;
    }
    Closeable lock = null;
    try {
      Path path = directory.resolve("lock");
      FileChannel channel =
          FileChannel.open(
              path,
              isShared && Files.exists(path) ? Set.of(READ) : Set.of(CREATE, READ, WRITE),
              getPermissions("rw-------"));
      try {
        if (channel.tryLock(0, Long.MAX_VALUE, isShared) != null) {
          lock = () -> releaseLock(channel, realDirectory);
        }
      } finally {
        if (lock == null) {
          channel.close();
        }
      }
    } finally {
      if (lock == null) {
        LOCKED_DIRECTORIES.remove(realDirectory);
      }
    }
    return lock;
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private static void releaseLock(FileChannel channel, Path realDirectory) throws IOException {
    if (channel.isOpen()) {
      try {
        channel.close();
      } finally {
        LOCKED_DIRECTORIES.remove(realDirectory);
      }
    }
  }

  private void syncPath(Path path) throws IOException {
    // Windows cannot open a directory as a channel.
    if (isPosix) {
      try (FileChannel channel = FileChannel.open(path, READ)) {
        channel.force(true);
      }
    }
  }

  private FileAttribute<?>[] getPermissions(String mode) {
    return isPosix
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode))
        }
        : new FileAttribute<?>[0];
  }

  private record LocalFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void readFully(long position, ByteBuffer target) throws IOException {
      for (long end = position + target.remaining(); target.hasRemaining(); ) {
        ByteBuffer part =
            target.slice(target.position(), Math.min(target.remaining(), MAX_TRANSFER_BYTES));
        if (channel.read(part, end - target.remaining()) < 0) {
          throw new EOFException("file ends before offset " + end);
        }
        target.position(target.position() + part.position());
      }
    }

    @Override
    public void write(long position, byte[] bytes, int length) throws IOException {
      for (int done = 0; done < length; ) {
        ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(length - done, MAX_TRANSFER_BYTES));
        done += channel.write(part, position + done);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
