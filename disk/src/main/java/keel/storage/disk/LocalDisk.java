package keel.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A directory of the operating system's file system. */
public final class LocalDisk implements Disk {
  /** A write that fails with less free space than this has failed for lack of it. */
  private static final long MIN_FREE_BYTES = 4 << 20;

  private static final long MAX_DELETED_MAPPED_BYTES = 512 << 20;

  private final DeletedMappings deletedMappings =
      new DeletedMappings(MAX_DELETED_MAPPED_BYTES, System::gc);
  private final Path directory;
  private final boolean isPosix;
  private final @Nullable WindowsDirectoryFlusher directoryFlusher;
  private volatile @Nullable DirectoryLock exclusiveLock;

  public LocalDisk(Path directory) {
    this(directory, directory.getFileSystem().supportedFileAttributeViews().contains("posix"));
  }

  LocalDisk(Path directory, boolean isPosix) {
    this.directory = directory.toAbsolutePath();
    this.isPosix = isPosix;
    boolean isOnWindows =
        System.getProperty("os.name", "").startsWith("Windows")
            && directory.getFileSystem().equals(FileSystems.getDefault());
    directoryFlusher = isOnWindows ? WindowsDirectoryFlusher.linkToKernel() : null;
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
    try {
      Files.createDirectories(directory, getPermissions("rwx------"));
    } catch (IOException e) {
      throw existing == null ? e : classifyWriteFailure(e, existing);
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
    return new LocalFile(
        this, name, openChannel(directory.resolve(name), Set.of(CREATE_NEW, READ, WRITE)));
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    return new LocalFile(
        this,
        name,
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
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    // A table is renamed only to be deleted or set aside.
    deletedMappings.recordDeletion(source);
  }

  @Override
  public boolean linkFile(Disk source, String name) {
    if (!(source instanceof LocalDisk local)) {
      return false;
    }
    try {
      Files.createLink(directory.resolve(name), local.directory.resolve(name));
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
    deletedMappings.recordDeletion(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    syncPath(directory);
  }

  @Override
  public @Nullable Closeable tryLock(boolean isShared) throws IOException {
    DirectoryLock lock = DirectoryLock.tryAcquire(this, directory, isShared);
    if (lock != null && !isShared) {
      exclusiveLock = lock;
      try {
        if (isPosix) {
          syncInheritedFiles();
        } else {
          OwnerOnlyAccess.restrictDirectory(directory, listFiles());
        }
        syncDirectoryAndParent();
      } catch (IOException e) {
        lock.close();
        throw e;
      }
    }
    return lock;
  }

  @Override
  public boolean renewLock() throws IOException {
    DirectoryLock lock = exclusiveLock;
    return lock == null || lock.renew();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  boolean isPosix() {
    return isPosix;
  }

  /** Opens a file; one that it creates is accessible to its owner only. */
  FileChannel openChannel(Path path, Set<StandardOpenOption> options) throws IOException {
    try {
      return FileChannel.open(path, options, getPermissions("rw-------"));
    } catch (IOException e) {
      throw classifyWriteFailure(e);
    }
  }

  /** The JDK reports a full disk only by a message in the system's language. */
  IOException classifyWriteFailure(IOException failure) {
    return classifyWriteFailure(failure, directory);
  }

  private static IOException classifyWriteFailure(IOException failure, Path directory) {
    try {
      // The usable space reflects a quota on Windows, but not on every Unix file system.
      if (Files.getFileStore(directory).getUsableSpace() < MIN_FREE_BYTES
          || String.valueOf(failure.getMessage()).contains("quota")) {
        return new DiskFullException(failure);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }

  private void syncInheritedFiles() throws IOException {
    // Opening a FIFO would block.
    List<String> names =
        listFiles().stream().filter(name -> Files.isRegularFile(directory.resolve(name))).toList();
    InheritedFiles.syncFiles(this, names, false);
  }

  private void syncDirectoryAndParent() throws IOException {
    syncDirectory();
    Path parent = directory.toRealPath().getParent();
    if (parent != null) {
      try {
        syncPath(parent);
      } catch (IOException e) {
        // A parent that is unreadable, or on a read-only file system, may not support a sync.
        if (Files.isReadable(parent) && Files.isWritable(parent)) {
          throw e;
        }
      }
    }
  }

  private void syncPath(Path path) throws IOException {
    if (directoryFlusher != null) {
      directoryFlusher.flushDirectory(path.normalize().toString());
    } else if (isPosix) {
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
}
