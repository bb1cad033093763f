package keel.storage.composition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.LittleEndian;
import keel.core.MalformedDataException;
import keel.core.codec.EncodedComposition;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;

/**
 * The bytes of a composition, which are the same on the wire, in the log and in a kept file. They
 * are length-prefixed fields: the header as a Zstandard frame, the other columns, and the CRC-32C
 * of those fields. In formats 2 to 4, each column is a frame or empty, and there is no checksum.
 * Thread-safe.
 */
public final class CompositionCodec {
  private CompositionCodec() {}

  /** {@code composition} must be of the present format. */
  public static Difference.Composition compress(EncodedComposition composition) {
    List<byte[]> fields = new ArrayList<>(composition.getColumns());
    fields.set(0, Compression.compress(fields.getFirst()));
    fields.add(computeChecksum(fields));
    ByteWriter writer = new ByteWriter(1024);
    fields.forEach(field -> Encodings.writeField(writer, field));
    return new Difference.Composition(
        composition.getRange(), composition.getEditCount(), writer.toByteArray());
  }

  /** Throws {@link MalformedDataException} if {@code bytes} are invalid. */
  public static EncodedComposition decompress(byte[] bytes) {
    List<byte[]> fields = new ArrayList<>();
    for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); ) {
      fields.add(Encodings.readField(reader));
    }
    if (fields.size() > EncodedComposition.COLUMN_COUNT + 1) {
      fields.replaceAll(frame -> frame.length == 0 ? frame : Compression.decompress(frame));
    } else if (fields.size() > 1 && Arrays.equals(fields.removeLast(), computeChecksum(fields))) {
      fields.set(0, Compression.decompress(fields.getFirst()));
    } else {
      throw new MalformedDataException(
          "composition of " + bytes.length + " bytes does not match its checksum");
    }
    return new EncodedComposition(fields);
  }

  /** Many bits of a column are raw, and any value of them is valid. */
  private static byte[] computeChecksum(List<byte[]> fields) {
    CRC32C checksum = new CRC32C();
    fields.forEach(checksum::update);
    byte[] field = new byte[Integer.BYTES];
    LittleEndian.setInt(field, 0, (int) checksum.getValue());
    return field;
  }
}
