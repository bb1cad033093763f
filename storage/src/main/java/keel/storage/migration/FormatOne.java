package keel.storage.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * Converts the files of format version 1, each from its own bytes.
 *
 * <p>Version 2 only adds to the encodings of edits, records, blocks and log records. So an edit has
 * the same bytes on every peer, whenever that peer migrates, and a large file only needs a new
 * header.
 */
final class FormatOne {
  private static final int VERSION = 1;

  private FormatOne() {}

  /** Returns the format of the file {@code name} if it has version 1, and otherwise null. */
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

  /** Converts a file of two envelopes. If both are damaged, so is the result. */
  static byte[] convertEnvelopes(FileFormat format, byte[] bytes) {
    int half = bytes.length / 2;
    int end = half - Integer.BYTES;
    for (int start = 0; start <= half && end >= FileFormat.HEADER_BYTES; start += half) {
      byte[] copy = Arrays.copyOfRange(bytes, start, start + half);
      if (ByteBuffer.wrap(copy).getInt(end) == FileFormat.computeChecksum(copy, end)) {
        byte[] payload = Arrays.copyOfRange(copy, FileFormat.HEADER_BYTES, end);
        return format.encodeTwice(
            format == FileFormat.CHECKPOINT ? convertCheckpoint(payload) : payload);
      }
    }
    return format.encodeHeader();
  }

  private static @Nullable FileFormat matchHeader(DiskFile file, long offset) throws IOException {
    if (offset + FileFormat.HEADER_BYTES <= file.getSize()) {
      byte[] header = DiskFiles.readRange(file, offset, FileFormat.HEADER_BYTES);
      for (FileFormat format : FileFormat.values()) {
        if (Arrays.equals(header, format.encodeHeader(VERSION))) {
          return format;
        }
      }
    }
    return null;
  }

  private static byte[] convertCheckpoint(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    ByteWriter writer = new ByteWriter(payload.length + 64);
    Encodings.writeField(writer, convertDocumentHeader(Encodings.readField(reader)));
    // The live tables, the memory-area segments and the reply tables.
    for (int list = 0; list < 3; list++) {
      int nameCount = reader.readCount();
      writer.writeVarint(nameCount);
      for (int index = 0; index < nameCount; index++) {
        writer.writeString(reader.readString());
      }
    }
    writer.writeByte(reader.readByte()); // hasMemoryArea
    writer.writeVarint(reader.readVarint()); // firstLog
    int gapCount = reader.readCount();
    writer.writeVarint(gapCount);
    for (int index = 0; index < gapCount; index++) {
      writer.writeVarint(reader.readVarint());
      Encodings.writeField(writer, Encodings.readField(reader));
    }
    return writer.toByteArray();
  }

  private static byte[] convertDocumentHeader(byte[] header) {
    header[0] = Edit.FORMAT_VERSION;
    return header;
  }
}
