package keel.storage.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.storage.Manifest;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Stores the manifest. It is written under a pending name before any other file, and renamed after
 * all of them, so a directory holds a whole manual or none, and leftovers are known as such.
 *
 * <p>Layout, in two {@link FileFormat} envelopes: the manual id (two longs, high bits first), the
 * length-prefixed secret, the device id, and that of the logs if it differs.
 */
public final class ManifestFile {
  private ManifestFile() {}

  public static @Nullable Manifest read(Disk disk) throws IOException {
    return read(disk, FileNames.MANIFEST);
  }

  public static @Nullable Manifest read(Disk disk, String name) throws IOException {
    byte[] envelope = DiskFiles.readFileIfPresent(disk, name);
    if (envelope == null) {
      return null;
    }
    ByteReader reader = FileFormat.MANIFEST.decodeTwice(name, envelope);
    return Failures.decode(name, () -> decode(reader));
  }

  private static Manifest decode(ByteReader reader) {
    UUID manualId = new UUID(reader.readLong(), reader.readLong());
    byte[] secret = Encodings.readField(reader);
    int deviceId = reader.readInt(Integer.MAX_VALUE);
    return new Manifest(
        manualId,
        secret,
        deviceId,
        reader.hasRemaining() ? reader.readInt(Integer.MAX_VALUE) : deviceId);
  }

  /** Returns the content of the file. */
  public static byte[] encode(Manifest manifest) {
    ByteWriter writer = new ByteWriter(64);
    writer.writeLong(manifest.manualId().getMostSignificantBits());
    writer.writeLong(manifest.manualId().getLeastSignificantBits());
    Encodings.writeField(writer, manifest.secret());
    writer.writeVarint(manifest.deviceId());
    if (manifest.logDeviceId() != manifest.deviceId()) {
      writer.writeVarint(manifest.logDeviceId());
    }
    return FileFormat.MANIFEST.encodeTwice(writer.toByteArray());
  }

  /** Throws unless the directory is free for a new manual. */
  public static void checkAbsent(Disk disk) throws IOException {
    List<String> names = disk.listFiles();
    if (names.contains(FileNames.MANIFEST)) {
      throw new StorageException(Code.MANUAL_EXISTS, disk + " already holds a manual");
    }
    if (!names.contains(FileNames.PENDING_MANIFEST)) {
      for (String name : names) {
        if (FileNames.isReserved(name)) {
          throw new StorageException(
              Code.MANUAL_EXISTS,
              disk + " holds " + name + " but no manifest; restore it or use another directory");
        }
      }
    }
  }

  /** Begins a manual in a locked directory, and deletes what an earlier attempt left. */
  public static void begin(Disk disk, Manifest manifest) throws IOException {
    checkAbsent(disk);
    for (String name : disk.listFiles()) {
      if (FileNames.isReserved(name) && !name.equals(FileNames.PENDING_MANIFEST)) {
        disk.deleteFile(name);
      }
    }
    DiskFiles.replaceFile(disk, FileNames.PENDING_MANIFEST, encode(manifest));
    disk.syncDirectory();
  }

  /** Writes the first log and checkpoint, then makes the directory hold the manual. */
  public static void commit(Disk disk, TableStore store, List<Checkpoint.Gap> gaps)
      throws IOException {
    DiskFiles.writeFile(
        disk, FileNames.format(FileNames.Kind.LOG, 1), FileFormat.LOG.encodeHeader());
    new Checkpoint(store, List.of(), 1, gaps).commit(disk);
    DiskFiles.commitRename(disk, FileNames.PENDING_MANIFEST, FileNames.MANIFEST);
  }
}
