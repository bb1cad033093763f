package keel.peer.exchangefile;

import java.util.Arrays;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.peer.access.Encodings;
import org.jspecify.annotations.Nullable;

/**
 * A checksummed piece of an {@link Envelope}. A part is a sequence of segments, and each but the
 * last of an envelope has {@link #SIZE} bytes, so a client can upload a part in slices without
 * parsing it.
 *
 * <pre>
 * segment = magic, version (1 byte), manual fingerprint (16 bytes), file id, index, count,
 *           segments per part (8 bytes each), payload, CRC-32C (8 bytes)
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Segment(UUID fileId, long index, long count, long countPerPart, byte[] payload) {
  static final int SIZE = 256 << 10;

  private static final int FINGERPRINT_BYTES = 16;
  static final int MAX_PAYLOAD_BYTES = SIZE - (7 * Long.BYTES + 1 + FINGERPRINT_BYTES);

  /** "KEELXCHG" in little-endian byte order. */
  private static final long MAGIC = 0x474843584c45454bL;

  /** That of the edits and compositions inside. */
  private static final int FORMAT_VERSION = Edit.FORMAT_VERSION;

  /** Later versions only add to the encodings, so a file that is in transit outlives an upgrade. */
  private static final int MIN_FORMAT_VERSION = 4;

  /** Allows a file of 256 GB. */
  private static final int MAX_COUNT = 1 << 20;

  byte[] encode(byte[] fingerprint) {
    ByteWriter writer = new ByteWriter(SIZE);
    writer.writeLong(MAGIC);
    writer.writeByte(FORMAT_VERSION);
    writer.writeBytes(fingerprint);
    Encodings.writeUuid(writer, fileId);
    writer.writeLong(index);
    writer.writeLong(count);
    writer.writeLong(countPerPart);
    writer.writeBytes(payload);
    return Encodings.appendChecksum(writer.toByteArray());
  }

  /**
   * Returns null if {@code bytes} are damaged or no segment, and fails for one of another manual.
   */
  static @Nullable Segment decode(byte[] bytes, byte[] fingerprint) throws ExchangeFileException {
    try {
      ByteReader reader = new ByteReader(Encodings.removeChecksum(bytes));
      if (reader.readLong() != MAGIC) {
        return null;
      }
      int version = reader.readByte();
      if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
        throw ExchangeFileException.createInvalid(
            "the file has format version %d, expected %d; upgrade the older Keel"
                .formatted(version, FORMAT_VERSION));
      }
      if (!Arrays.equals(reader.readBytes(FINGERPRINT_BYTES), fingerprint)) {
        throw ExchangeFileException.createInvalid("the file belongs to another manual");
      }
      Segment segment =
          new Segment(
              Encodings.readUuid(reader),
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              reader.readBytes(reader.getEnd() - reader.getPosition()));
      return segment.index >= 0
              && segment.index < segment.count
              && segment.count <= MAX_COUNT
              && segment.countPerPart > 0
          ? segment
          : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }
}
