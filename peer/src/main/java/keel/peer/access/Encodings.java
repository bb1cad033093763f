package keel.peer.access;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.peer.link.DeviceId;

/** The elements that this package's formats share. Longs are little-endian. */
public final class Encodings {
  private Encodings() {}

  /** Returns the first 128 bits of the SHA-256 of {@code bytes}. */
  public static UUID computeHash(byte[] bytes) {
    try {
      ByteBuffer hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
      return new UUID(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java runtime lacks SHA-256", e);
    }
  }

  /** A field is a varint length and the content. */
  public static void writeField(ByteWriter writer, byte[] content) {
    writer.writeVarint(content.length);
    writer.writeBytes(content);
  }

  public static byte[] readField(ByteReader reader) {
    return reader.readBytes(reader.readCount());
  }

  public static void writeUuid(ByteWriter writer, UUID value) {
    writer.writeLong(value.getMostSignificantBits());
    writer.writeLong(value.getLeastSignificantBits());
  }

  public static UUID readUuid(ByteReader reader) {
    return new UUID(reader.readLong(), reader.readLong());
  }

  public static void writeId(ByteWriter writer, Id id) {
    writer.writeLong(id.site());
    writer.writeVarint(id.counter());
  }

  public static Id readId(ByteReader reader) {
    return new Id(reader.readLong(), reader.readInt(Integer.MAX_VALUE));
  }

  public static void writeDevice(ByteWriter writer, DeviceId device) {
    writer.writeLong(device.high());
    writer.writeLong(device.low());
  }

  public static DeviceId readDevice(ByteReader reader) {
    return new DeviceId(reader.readLong(), reader.readLong());
  }

  /** A set is a varint count and the elements, in any order. */
  public static <T> void writeSet(
      ByteWriter writer, Collection<T> elements, BiConsumer<ByteWriter, T> encoder) {
    writer.writeVarint(elements.size());
    elements.forEach(element -> encoder.accept(writer, element));
  }

  public static <T> Set<T> readSet(ByteReader reader, Function<ByteReader, T> decoder) {
    Set<T> elements = new HashSet<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      elements.add(decoder.apply(reader));
    }
    return elements;
  }

  /** Returns {@code content} followed by its CRC-32C as a long. */
  public static byte[] appendChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    ByteWriter writer = new ByteWriter(content.length + Long.BYTES);
    writer.writeBytes(content);
    writer.writeLong(checksum.getValue());
    return writer.toByteArray();
  }

  /** Reverses {@link #appendChecksum}; throws {@link MalformedDataException} on a mismatch. */
  public static byte[] removeChecksum(byte[] bytes) {
    byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Long.BYTES));
    if (!Arrays.equals(appendChecksum(content), bytes)) {
      throw new MalformedDataException("wrong checksum");
    }
    return content;
  }
}
