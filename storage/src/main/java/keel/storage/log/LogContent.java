package keel.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.MonitoredDisk;
import org.jspecify.annotations.Nullable;

/**
 * The valid prefix of a log file.
 *
 * @param endOffset the end of the prefix, without an end record; 0 if the header is invalid
 * @param isSealed whether an end record follows the prefix
 * @param durableOffset the highest offset of a sync marker, or 0; a marker also proves all earlier
 *     logs durable
 * @param startDigest the digest of the version before the log, or 0 if the log names none
 */
public record LogContent(
    LogIndex index,
    @Nullable LoggedComposition composition,
    List<Edit> edits,
    List<byte[]> replies,
    long endOffset,
    boolean isSealed,
    long durableOffset,
    long startDigest) {
  /** Reads a log. An invalid record is a torn tail, unless a later marker proves it was durable. */
  public static LogContent read(Disk disk, LogFormat format) throws IOException {
    return parse(DiskFiles.readFile(disk, format.getFileName()), format);
  }

  /** As {@link #read}, with the file's content in {@code bytes}. */
  public static LogContent parse(byte[] bytes, LogFormat format) throws IOException {
    return Failures.decode(format.getFileName(), () -> decode(bytes, format));
  }

  /** Reads a log that is known to be complete and durable. */
  public static LogContent readSealed(Disk disk, LogFormat format) throws IOException {
    try {
      LogContent content = read(disk, format);
      if (!content.isSealed()) {
        throw createCorrupt(format, content.endOffset());
      }
      return content;
    } catch (StorageException e) {
      throw MonitoredDisk.reportDamage(disk, e);
    }
  }

  public static StorageException createCorrupt(LogFormat format, long offset) {
    return Failures.createCorrupt(
        format.getFileName(), "invalid data at offset " + offset + ", which had been synced");
  }

  private static LogContent decode(byte[] bytes, LogFormat format) {
    LogIndex index = new LogIndex(format);
    LoggedComposition composition = null;
    List<Edit> edits = new ArrayList<>();
    List<byte[]> replies = new ArrayList<>();
    long durableOffset = 0;
    long startDigest = 0;
    int offset = 0;
    if (FileFormat.LOG.hasHeader(format.getFileName(), bytes)) {
      offset = FileFormat.HEADER_BYTES;
      while (true) {
        LogFormat.Entry entry = format.decodeRecord(bytes, offset, 0);
        if (entry == null) {
          break;
        }
        if (entry.type() == LogFormat.END) {
          return new LogContent(
              index, composition, edits, replies, offset, true, durableOffset, startDigest);
        }
        durableOffset = Math.max(durableOffset, entry.durableOffset());
        startDigest = startDigest == 0 ? entry.startDigest() : startDigest;
        offset += entry.byteCount();
        index.addRecord(entry.edits(), offset);
        edits.addAll(entry.edits());
        if (entry.composition() != null) {
          composition = entry.composition();
          index.addComposition(offset);
        }
        if (entry.reply() != null) {
          replies.add(entry.reply());
        }
      }
    }
    durableOffset = Math.max(durableOffset, format.findDurableOffset(bytes, offset));
    if (durableOffset > offset) {
      throw createCorrupt(format, offset);
    }
    return new LogContent(
        index, composition, edits, replies, offset, false, durableOffset, startDigest);
  }
}
