package keel.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import keel.storage.StorageException;
import keel.storage.StorageSizes;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.FileInUseException;
import keel.storage.disk.UnreadableDataException;
import org.jspecify.annotations.Nullable;

/** Whole-file operations on a {@link Disk}. */
public final class DiskFiles {
  private static final int SECTOR_BYTES = 512;

  private static final int COPY_BYTES = 1 << 20;

  private static final byte[] ZEROS = new byte[16 << 10];

  private DiskFiles() {}

  /** As {@link #readRange}, for a whole file. */
  public static byte[] readFile(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.openFile(name, false)) {
      return readRange(file, 0, Math.toIntExact(file.getSize()));
    }
  }

  /**
   * Reads checksummed data. Each byte of an unreadable sector is 0xff, so that it fails its
   * checksum and is repaired like any other damage, and the rest of the file stays usable.
   */
  public static byte[] readRange(DiskFile file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    try {
      file.readFully(position, ByteBuffer.wrap(bytes));
    } catch (UnreadableDataException e) {
      for (int start = 0, end; start < length; start = end) {
        end = (int) Math.min(length, start + SECTOR_BYTES - (position + start) % SECTOR_BYTES);
        try {
          file.readFully(position + start, ByteBuffer.wrap(bytes, start, end - start));
        } catch (UnreadableDataException again) {
          Arrays.fill(bytes, start, end, (byte) 0xff);
        }
      }
    }
    return bytes;
  }

  public static byte @Nullable [] readFileIfPresent(Disk disk, String name) throws IOException {
    try {
      return readFile(disk, name);
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Writes and syncs a file. Its name is not yet durable. */
  public static void writeFile(Disk disk, String name, byte[] content) throws IOException {
    try (DiskFile file = disk.createFile(name)) {
      file.write(0, content, content.length);
      file.sync();
    } catch (IOException e) {
      deleteQuietly(disk, name);
      throw e;
    }
  }

  /** As {@link #writeFile}, with the content of {@code input}. */
  public static void copyFile(DiskFile input, Disk disk, String name) throws IOException {
    try (DiskFile output = disk.createFile(name)) {
      long size = input.getSize();
      for (long position = 0; position < size; position += COPY_BYTES) {
        byte[] bytes = input.read(position, (int) Math.min(COPY_BYTES, size - position));
        output.write(position, bytes, bytes.length);
      }
      output.sync();
    } catch (IOException e) {
      deleteQuietly(disk, name);
      throw e;
    }
  }

  /** Returns false also if {@code name} is missing or unreadable. */
  public static boolean hasSameContent(DiskFile expected, Disk disk, String name) {
    try (DiskFile actual = disk.openFile(name, false)) {
      long size = expected.getSize();
      boolean isSame = actual.getSize() == size;
      for (long position = 0; isSame && position < size; position += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, size - position);
        isSame = Arrays.equals(expected.read(position, length), actual.read(position, length));
      }
      return isSame;
    } catch (IOException e) {
      return false;
    }
  }

  /** As {@link #copyFile}, but {@code name} is durable, and never that of a partial copy. */
  public static void copyFileAtomically(DiskFile input, Disk disk, String name) throws IOException {
    copyFile(input, disk, name + FileNames.TEMPORARY_SUFFIX);
    disk.renameFile(name + FileNames.TEMPORARY_SUFFIX, name);
    disk.syncDirectory();
  }

  /** Allocates the bytes from {@code start} to {@code end}. */
  public static void writeZeros(DiskFile file, long start, long end) throws IOException {
    for (long offset = start; offset < end; offset += ZEROS.length) {
      file.write(offset, ZEROS, (int) Math.min(ZEROS.length, end - offset));
    }
  }

  /** Replaces a file atomically. The replacement is durable after the next directory sync. */
  public static void replaceFile(Disk disk, String name, byte[] content) throws IOException {
    String temporaryName = name + FileNames.TEMPORARY_SUFFIX;
    writeFile(disk, temporaryName, content);
    disk.renameFile(temporaryName, name);
  }

  /** Renames durably. A failure after which either name may survive a crash is {@code FAILED}. */
  public static void commitRename(Disk disk, String source, String target)
      throws FileInUseException {
    boolean isRenamed = false;
    try {
      disk.renameFile(source, target);
      isRenamed = true;
      disk.syncDirectory();
    } catch (IOException e) {
      if (e instanceof FileInUseException inUse && !isRenamed) {
        throw inUse;
      }
      throw new StorageException(
          StorageException.Code.FAILED, "committing " + target + " failed: " + e, e);
    }
  }

  /** Deletes a file that nothing references. */
  public static void deleteQuietly(Disk disk, String name) {
    try {
      disk.deleteFile(name);
    } catch (IOException ignored) {
      // The next recovery deletes unreferenced files.
    }
  }

  /** Closes a file or lock whose content is already durable or is being abandoned. */
  public static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException ignored) {
      // The descriptor is released even if close reports an error.
    }
  }

  public static StorageSizes measureSizes(Disk disk) throws IOException {
    long[] sizes = new long[FileNames.Kind.values().length];
    for (String name : disk.listFiles()) {
      FileNames.Numbered parsed = FileNames.parse(name);
      if (parsed != null || name.equals(FileNames.CHECKPOINT)) {
        try (DiskFile file = disk.openFile(name, false)) {
          sizes[(parsed == null ? FileNames.Kind.LIVE : parsed.kind()).ordinal()] += file.getSize();
        } catch (NoSuchFileException ignored) {
          // A concurrent checkpoint has deleted the file.
        }
      }
    }
    return new StorageSizes(
        sizes[FileNames.Kind.LIVE.ordinal()],
        sizes[FileNames.Kind.MEMORY.ordinal()],
        sizes[FileNames.Kind.LOG.ordinal()] + sizes[FileNames.Kind.MIRROR.ordinal()],
        sizes[FileNames.Kind.EDITS.ordinal()]
            + sizes[FileNames.Kind.COMPOSED.ordinal()]
            + sizes[FileNames.Kind.SPARE.ordinal()]
            + sizes[FileNames.Kind.LIVE_SPARE.ordinal()]
            + sizes[FileNames.Kind.MEMORY_SPARE.ordinal()],
        sizes[FileNames.Kind.REPLIES.ordinal()]);
  }

  /** Fails with {@code FAILED} if this process no longer has the directory to itself. */
  public static void requireLock(Disk disk) throws IOException {
    if (!disk.renewLock()) {
      throw new StorageException(
          StorageException.Code.FAILED,
          "the files of "
              + disk
              + " were replaced, and another Keel process has locked it since; run one peer for each directory");
    }
  }
}
