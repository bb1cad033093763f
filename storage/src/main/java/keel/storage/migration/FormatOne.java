package keel.storage.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.document.StoredTreeHash;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Converts the files of format version 1, and the manifest of any earlier version, which makes its
 * release refuse the directory.
 *
 * <p>Each version only adds to the encodings of edits, records, blocks and log records. So an edit
 * has the same bytes on every peer, whenever that peer migrates, and a large file only needs a new
 * header.
 */
final class FormatOne {
  private FormatOne() {}

  /** Returns the format of the file {@code name} if it needs a conversion, and otherwise null. */
  static @Nullable FileFormat findFormat(String name, DiskFile file) throws IOException {

    FileFormat format = matchHeader(file, 0);
    // A small file holds two copies, of which the first may be damaged.
    return format == null && FileNames.parse(name) == null
        ? matchHeader(file, file.getSize() / 2)
        : format;
  }

  /**
   * Returns whether a file of {@code format} needs {@link #convertEnvelopes}, not only a header.
   */
  static boolean hasEnvelopes(FileFormat format) {
    return format == FileFormat.MANIFEST
        || format == FileFormat.CHECKPOINT
        || format == FileFormat.SALVAGE;
  }

  /**
   * Converts a file of two envelopes. If both are damaged, so is the result.
   *
   * @param tables the directory, in which tables are converted
   */
  static byte[] convertEnvelopes(FileFormat format, byte[] bytes, Disk tables) {
    for (int start : new int[] {0, bytes.length / 2}) {
      byte[] copy = Arrays.copyOfRange(bytes, start, bytes.length);
      int end = findChecksum(copy);
      if (end >= 0) {
        byte[] payload = Arrays.copyOfRange(copy, FileFormat.HEADER_BYTES, end);
        if (!hasVersion(format, copy, 1)) {
          return format.encodeTwice(Encodings.readField(new ByteReader(payload)));
        }
        return format.encodeTwice(
            format == FileFormat.CHECKPOINT ? convertCheckpoint(payload, tables) : payload);
      }
    }
    return ByteBuffer.wrap(bytes.clone()).put(format.encodeHeader()).array();
  }

  /** Returns the offset of the first envelope's checksum, or -1. The file may be truncated. */
  private static int findChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    for (int end = 0; end + Integer.BYTES <= bytes.length; end++) {
      if (end > FileFormat.HEADER_BYTES
          && ByteBuffer.wrap(bytes).getInt(end) == (int) checksum.getValue()) {
        return end;
      }
      checksum.update(bytes[end]);
    }
    return -1;
  }

  private static @Nullable FileFormat matchHeader(DiskFile file, long offset) throws IOException {
    if (offset + FileFormat.HEADER_BYTES <= file.getSize()) {
      byte[] header = DiskFiles.readRange(file, offset, FileFormat.HEADER_BYTES);
      for (FileFormat format : FileFormat.values()) {
        if (hasVersion(format, header, 1)
            || (format == FileFormat.MANIFEST && hasEarlierVersion(format, header))) {
          return format;
        }
      }
    }
    return null;
  }

  private static boolean hasEarlierVersion(FileFormat format, byte[] bytes) {
    return IntStream.range(1, FileFormat.VERSION)
        .anyMatch(version -> hasVersion(format, bytes, version));
  }

  private static boolean hasVersion(FileFormat format, byte[] bytes, int version) {
    return Arrays.equals(
        Arrays.copyOf(bytes, FileFormat.HEADER_BYTES), format.encodeHeader(version));
  }

  /** Only the document header changes: its version, and its hash, which now covers all content. */
  private static byte[] convertCheckpoint(byte[] payload, Disk tables) {
    ByteReader reader = new ByteReader(payload);
    byte[] header = Encodings.readField(reader);
    int headerEnd = reader.getPosition();
    header[0] = Edit.FORMAT_VERSION;
    ByteWriter writer = new ByteWriter(payload.length + 16);
    Encodings.writeField(writer, correctTreeHash(header, reader, tables));
    writer.writeBytes(payload, headerEnd, payload.length - headerEnd);
    return writer.toByteArray();
  }

  /**
   * If a record is unfetched or damaged, the hash stays: the join or repair replaces the header.
   */
  private static byte[] correctTreeHash(byte[] header, ByteReader names, Disk disk) {
    List<RecordTable> live = new ArrayList<>();
    List<RecordTable> memory = new ArrayList<>();
    byte[][] corrected = {header};
    Failures.findDamage(
        () -> {
          for (List<RecordTable> tables : List.of(live, memory)) {
            for (int remaining = names.readCount(); remaining > 0; remaining--) {
              tables.add(RecordTable.open(disk, names.readString()));
            }
          }
          for (int replyTableCount = names.readCount(); replyTableCount > 0; replyTableCount--) {
            names.readString();
          }
          boolean hasMemoryArea = names.readByte() != 0;
          if (hasMemoryArea) {
            corrected[0] = StoredTreeHash.correctHeader(new TableStore(header, live, memory, true));
          }
        });
    TableStore.concatenate(live, memory).forEach(RecordTable::closeDescriptor);
    return corrected[0];
  }
}
