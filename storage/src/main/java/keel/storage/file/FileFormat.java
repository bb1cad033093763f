package keel.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.storage.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * The formats that storage writes. Each starts with a header of three big-endian 32-bit fields: the
 * magic number, the version, and the CRC-32C of both. The checksum tells another version from a
 * flipped bit. An envelope is a header, a payload, and the CRC-32C of everything before it.
 */
public enum FileFormat {
  MANIFEST("KLMF"),
  CHECKPOINT("KLCP"),
  LOG("KLOG"),
  SALVAGE("KLSV"),
  LIVE_TABLE("KLLT"),
  MEMORY_SEGMENT("KLMS"),
  EDIT_SEGMENT("KLED"),
  COMPOSITION("KLCO"),
  BLOB("KLBL"),
  TRANSFER_CHUNK("KLCH"),
  CONFLICT_INDEX("KLCI"),
  CONFLICT_CHANGES("KLCC");

  public static final int HEADER_BYTES = 12;
  public static final int VERSION = 5;

  /** Later versions only add to the encodings, so a file of version 2 is read as it is. */
  static final int MIN_VERSION = 2;

  private static final int SECTOR_BYTES = 4096;

  private final int magic;

  FileFormat(String magic) {
    this.magic = ByteBuffer.wrap(magic.getBytes(StandardCharsets.US_ASCII)).getInt();
  }

  public static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  public byte[] encodeHeader() {
    return encodeHeader(VERSION);
  }

  public byte[] encodeHeader(int version) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(magic).putInt(version);
    return header.putInt(computeChecksum(header.array(), 8)).array();
  }

  /** Returns whether {@code bytes} starts with an intact header; throws if its version differs. */
  public boolean hasHeader(String name, byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(0) != magic
        || header.getInt(8) != computeChecksum(bytes, 8)) {
      return false;
    }
    int version = header.getInt(4);
    if (version > VERSION) {
      throw new StorageException(
          StorageException.Code.TOO_NEW,
          name + " has format version " + version + ", expected " + VERSION + "; upgrade Keel");
    }
    if (version < MIN_VERSION) {
      throw new StorageException(
          StorageException.Code.TOO_OLD,
          name
              + " has format version "
              + version
              + ", expected "
              + VERSION
              + "; start the peer that wrote it with this release, which migrates it");
    }
    return true;
  }

  public void checkHeader(String name, byte[] bytes) {
    if (!hasHeader(name, bytes)) {
      throw Failures.createCorrupt(name, "invalid header at offset 0");
    }
  }

  public byte[] encodeEnvelope(byte[] payload) {
    ByteBuffer envelope = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    envelope.put(encodeHeader()).put(payload);
    return envelope.putInt(computeChecksum(envelope.array(), envelope.position())).array();
  }

  /**
   * Returns two copies of an envelope, for a small file that nothing else could restore. Its
   * payload is length-prefixed and padded, so that the copies share no sector.
   */
  public byte[] encodeTwice(byte[] payload) {
    ByteWriter writer = new ByteWriter(payload.length + 8);
    Encodings.writeField(writer, payload);
    int paddingBytes = Math.floorMod(-(HEADER_BYTES + writer.size() + Integer.BYTES), SECTOR_BYTES);
    return repeatBytes(
        encodeEnvelope(Arrays.copyOf(writer.toByteArray(), writer.size() + paddingBytes)));
  }

  /** Returns the payload if both copies are intact. */
  public ByteReader decodeTwice(String name, byte[] bytes) throws IOException {
    int half = bytes.length / 2;
    boolean areEqual = Arrays.equals(bytes, 0, half, bytes, half, bytes.length);
    ByteReader padded = decodeEnvelope(name, areEqual ? Arrays.copyOf(bytes, half) : bytes);
    return new ByteReader(Failures.decode(name, () -> Encodings.readField(padded)));
  }

  /**
   * Returns the intact copy in {@code bytes} twice, or null if neither is intact. The file may have
   * been truncated or extended.
   */
  public byte @Nullable [] restoreCopy(String name, byte[] bytes) {
    int half = bytes.length / 2;
    int length = measureFirstCopy(bytes);
    for (int[] range : new int[][] {{0, half}, {half, 2 * half}, {0, length}}) {
      byte[] copy = Arrays.copyOfRange(bytes, range[0], range[1]);
      if (Failures.findDamage(() -> decodeEnvelope(name, copy)) == null) {
        return repeatBytes(copy);
      }
    }
    return null;
  }

  /** Returns the length that the first copy declares, or 0 if {@code bytes} cannot hold it. */
  private static int measureFirstCopy(byte[] bytes) {
    try {
      ByteReader reader = new ByteReader(bytes);
      reader.advance(HEADER_BYTES);
      reader.advance(reader.readCount());
      return Math.ceilDiv(reader.getPosition() + Integer.BYTES, SECTOR_BYTES) * SECTOR_BYTES;
    } catch (MalformedDataException e) {
      return 0;
    }
  }

  private static byte[] repeatBytes(byte[] bytes) {
    return ByteBuffer.allocate(2 * bytes.length).put(bytes).put(bytes).array();
  }

  public ByteReader decodeEnvelope(String name, byte[] envelope) {
    checkHeader(name, envelope);
    int end = envelope.length - Integer.BYTES;
    if (end < HEADER_BYTES
        || ByteBuffer.wrap(envelope).getInt(end) != computeChecksum(envelope, end)) {
      throw Failures.createCorrupt(name, "checksum mismatch");
    }
    return new ByteReader(envelope, HEADER_BYTES, end);
  }
}
