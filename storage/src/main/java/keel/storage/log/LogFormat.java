package keel.storage.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.MalformedDataException;
import keel.storage.StorageException;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The records of one log file, which follow its {@link FileFormat} header; zeros follow them.
 *
 * <p>A record is its payload's length and checksum (big-endian, 4 bytes each) and the payload. The
 * checksum is the CRC-32C of the payload, XORed with a hash of the device id, the log's sequence
 * number and the record's offset, so a record is valid at one position only. The payload starts
 * with a type byte:
 *
 * <ul>
 *   <li>{@link #EDITS}: length-prefixed edits.
 *   <li>{@link #LOCAL_EDIT}: three length-prefixed fields. They are the {@link SiteRanges} of the
 *       previous local edit and all later ones, for {@link LogSalvage}; a {@link ReplyIndex} reply,
 *       which is empty without an idempotency key; and the edit.
 *   <li>{@link #COMPOSITION}: the components of a {@link LoggedComposition}, length-prefixed.
 *   <li>{@link #SYNC_MARKER}: the offset (8 bytes) up to which a finished fsync covered the file.
 *   <li>{@link #END}: nothing; the log continues in the next file.
 * </ul>
 *
 * <p>The first record with edits or a composition may have {@link #START_DIGEST_FLAG} in its type.
 * The digest of the version before the log then follows that byte, so that a log of another copy of
 * the directory is not replayed on this one's state.
 */
public record LogFormat(int deviceId, long sequence) {
  public static final int FRAME_BYTES = 8;
  static final int EDITS = 1;
  static final int LOCAL_EDIT = 2;
  static final int SYNC_MARKER = 3;
  public static final int END = 4;
  static final int COMPOSITION = 5;
  private static final int START_DIGEST_FLAG = 0x40;
  private static final int MARKER_PAYLOAD_BYTES = 9;
  public static final int MARKER_BYTES = FRAME_BYTES + MARKER_PAYLOAD_BYTES;
  public static final int END_BYTES = FRAME_BYTES + 1;

  /**
   * A decoded record.
   *
   * @param dependencies null unless the record is a local edit
   * @param durableOffset 0 unless the record is a sync marker
   * @param startDigest 0 unless the record has one
   */
  public record Entry(
      int type,
      int byteCount,
      List<Edit> edits,
      byte @Nullable [] dependencies,
      byte @Nullable [] reply,
      long durableOffset,
      long startDigest,
      @Nullable LoggedComposition composition) {}

  public String getFileName() {
    return FileNames.format(FileNames.Kind.LOG, sequence);
  }

  /** Returns the fields that precede a local edit in its record. */
  public static byte[] encodeLocalFields(SiteRanges dependencies, byte @Nullable [] reply) {
    ByteWriter writer = new ByteWriter(256);
    Encodings.writeField(writer, dependencies.encode());
    Encodings.writeField(writer, reply == null ? new byte[0] : reply);
    return writer.toByteArray();
  }

  static byte[] encodeEdits(List<Edit> edits, byte @Nullable [] localFields) {
    int capacity =
        Encodings.estimateFieldBytes(edits) + (localFields == null ? 0 : localFields.length);
    ByteWriter writer = new ByteWriter(capacity);
    writer.writeByte(localFields == null ? EDITS : LOCAL_EDIT);
    if (localFields != null) {
      writer.writeBytes(localFields);
    }
    for (Edit edit : edits) {
      Encodings.writeField(writer, edit.bytes());
    }
    return writer.toByteArray();
  }

  public static byte[] encodeComposition(LoggedComposition composition) {
    ByteWriter writer =
        new ByteWriter(composition.gained().length + composition.bytes().length + 32);
    writer.writeByte(COMPOSITION);
    Encodings.writeField(writer, composition.gained());
    Encodings.writeField(writer, composition.bytes());
    return writer.toByteArray();
  }

  static byte[] addStartDigest(byte[] payload, long startDigest) {
    ByteWriter writer = new ByteWriter(payload.length + Long.BYTES);
    writer.writeByte(payload[0] | START_DIGEST_FLAG);
    writer.writeLong(startDigest);
    writer.writeBytes(payload, 1, payload.length - 1);
    return writer.toByteArray();
  }

  /** Returns the type of the result of {@link #encodeRecord}. */
  static int getType(byte[] record) {
    return record[FRAME_BYTES] & ~START_DIGEST_FLAG;
  }

  public static byte[] encodeMarker(long durableOffset) {
    return ByteBuffer.allocate(MARKER_PAYLOAD_BYTES)
        .put((byte) SYNC_MARKER)
        .putLong(durableOffset)
        .array();
  }

  public byte[] encodeRecord(long offset, byte[] payload) {
    return ByteBuffer.allocate(FRAME_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(offset, payload, 0, payload.length))
        .put(payload)
        .array();
  }

  /** Makes the whole record at {@code offset} valid in this log, and returns its size in bytes. */
  public int replaceChecksum(byte[] file, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(file);
    int length = buffer.getInt(offset);
    buffer.putInt(
        offset + Integer.BYTES, computeChecksum(offset, file, offset + FRAME_BYTES, length));
    return FRAME_BYTES + length;
  }

  /**
   * Returns the record at {@code position} of {@code bytes}, or null if there is no valid one.
   *
   * @param baseOffset the file offset of {@code bytes[0]}
   */
  public @Nullable Entry decodeRecord(byte[] bytes, int position, long baseOffset) {
    int start = position + FRAME_BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int length = readPayloadLength(bytes, position);
    if (length == 0
        || buffer.getInt(position + Integer.BYTES)
            != computeChecksum(baseOffset + position, bytes, start, length)) {
      return null;
    }
    ByteReader reader = new ByteReader(bytes, start, start + length);
    int typeByte = reader.readByte();
    int type = typeByte & ~START_DIGEST_FLAG;
    long startDigest = type == typeByte ? 0 : reader.readLong();
    byte[] dependencies = type == LOCAL_EDIT ? Encodings.readField(reader) : null;
    byte[] replyField = type == LOCAL_EDIT ? Encodings.readField(reader) : null;
    byte[] reply = replyField == null || replyField.length == 0 ? null : replyField;
    if (reply != null) {
      ReplyIndex.decodeReceipt(reply); // Refuses a malformed one here, not at a later retry.
    }
    LoggedComposition composition =
        type == COMPOSITION
            ? new LoggedComposition(Encodings.readField(reader), Encodings.readField(reader))
            : null;
    List<Edit> edits = new ArrayList<>(1);
    if (type == EDITS || type == LOCAL_EDIT) {
      Encodings.readEdits(reader, edits);
    } else if (type != SYNC_MARKER && type != END && type != COMPOSITION) {
      throw Failures.createCorrupt(
          getFileName(), "record type " + type + " at offset " + (baseOffset + position));
    }
    long durableOffset =
        type == SYNC_MARKER && length == MARKER_PAYLOAD_BYTES ? buffer.getLong(start + 1) : 0;
    return new Entry(
        type,
        FRAME_BYTES + length,
        edits,
        dependencies,
        reply,
        durableOffset,
        startDigest,
        composition);
  }

  /** Returns the size of the valid record at {@code offset}, or 0 if there is none. */
  public int measureRecord(byte[] file, int offset) {
    try {
      Entry record = decodeRecord(file, offset, 0);
      return record == null ? 0 : record.byteCount();
    } catch (MalformedDataException | StorageException e) {
      return 0;
    }
  }

  /**
   * Returns the format of another device in which the first two records of {@code file} are valid,
   * or null. If both are whole and neither is valid here, it tests every id, which takes seconds.
   */
  public @Nullable LogFormat findFormatOfOtherDevice(byte[] file) {
    int firstOffset = FileFormat.HEADER_BYTES;
    int firstLength = readPayloadLength(file, firstOffset);
    int secondOffset = firstOffset + FRAME_BYTES + firstLength;
    if (firstLength == 0
        || readPayloadLength(file, secondOffset) == 0
        || measureRecord(file, firstOffset) > 0
        || measureRecord(file, secondOffset) > 0) {
      return null;
    }
    int positionHash =
        ByteBuffer.wrap(file).getInt(firstOffset + Integer.BYTES)
            ^ computeChecksum(firstOffset, file, firstOffset + FRAME_BYTES, firstLength)
            ^ hashPosition(deviceId, firstOffset);
    for (int candidateId = 0; candidateId < Integer.MAX_VALUE; candidateId++) {
      if (hashPosition(candidateId, firstOffset) == positionHash) {
        LogFormat candidate = new LogFormat(candidateId, sequence);
        if (candidate.measureRecord(file, secondOffset) > 0) {
          return candidate;
        }
      }
    }
    return null;
  }

  /** Returns the payload length of the record at {@code position}, or 0 if it is not whole. */
  private static int readPayloadLength(byte[] bytes, int position) {
    int maxLength = bytes.length - position - FRAME_BYTES;
    int length = maxLength > 0 ? ByteBuffer.wrap(bytes).getInt(position) : 0;
    return length > 0 && length <= maxLength ? length : 0;
  }

  /** Returns the highest offset that a marker at or after {@code position} reports, or 0. */
  long findDurableOffset(byte[] file, int position) {
    ByteBuffer buffer = ByteBuffer.wrap(file);
    long durableOffset = 0;
    for (int offset = position; offset + MARKER_BYTES <= file.length; offset++) {
      if (file[offset + FRAME_BYTES] == SYNC_MARKER
          && buffer.getInt(offset) == MARKER_PAYLOAD_BYTES) {
        Entry marker = decodeRecord(file, offset, 0);
        durableOffset = Math.max(durableOffset, marker == null ? 0 : marker.durableOffset());
      }
    }
    return durableOffset;
  }

  private int computeChecksum(long offset, byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue() ^ hashPosition(deviceId, offset);
  }

  private int hashPosition(int writerDeviceId, long offset) {
    return (int) Hashes.combine(Hashes.combine(writerDeviceId, sequence), offset);
  }
}
