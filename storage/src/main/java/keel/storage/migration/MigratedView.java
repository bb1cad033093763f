package keel.storage.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.ForwardingDisk;
import keel.storage.disk.ForwardingFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;

/**
 * Shows a directory as {@link Migration} would leave it, and changes nothing. Commands that only
 * read use it, so they accept a backup of an earlier release on a read-only medium.
 */
public final class MigratedView extends ForwardingDisk {
  /** The converted content of small files, by their stored content. A checkpoint takes a scan. */
  private final Map<ByteBuffer, byte[]> conversions = new ConcurrentHashMap<>();

  public MigratedView(Disk disk) {
    super(disk);
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    DiskFile file = disk.openFile(name, false);
    try {
      FileFormat format = FormatOne.findFormat(name, file);
      if (format == null) {
        return file;
      }
      if (!FormatOne.hasEnvelopes(format)) {
        return new PatchedFile(file, format.encodeHeader(), file.getSize());
      }
      byte[] stored = DiskFiles.readFile(disk, name);
      byte[] content =
          conversions.computeIfAbsent(
              ByteBuffer.wrap(stored), _ -> FormatOne.convertEnvelopes(format, stored, this));
      return new PatchedFile(file, content, content.length);
    } catch (IOException | RuntimeException e) {
      DiskFiles.closeQuietly(file);
      throw e;
    }
  }

  /** A file whose first bytes are replaced. */
  private static final class PatchedFile extends ForwardingFile {
    private final byte[] prefix;
    private final long size;

    PatchedFile(DiskFile file, byte[] prefix, long size) {
      super(file);
      this.prefix = prefix;
      this.size = size;
    }

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void readFully(long position, ByteBuffer target) throws IOException {
      int prefixBytes = Math.clamp(prefix.length - position, 0, target.remaining());
      if (prefixBytes > 0) {
        target.put(prefix, (int) position, prefixBytes);
      }
      if (target.hasRemaining()) {
        super.readFully(position + prefixBytes, target);
      }
    }
  }
}
