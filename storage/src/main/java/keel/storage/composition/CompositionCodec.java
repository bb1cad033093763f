package keel.storage.composition;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.codec.EncodedComposition;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;

/**
 * The bytes of a composition, which are the same on the wire, in the log and in a kept file: each
 * column as a length-prefixed Zstandard frame, or as an empty field. Thread-safe.
 */
public final class CompositionCodec {
  private CompositionCodec() {}

  public static Difference.Composition compress(EncodedComposition composition) {
    ByteWriter writer = new ByteWriter(1024);
    for (byte[] column : composition.getColumns()) {
      Encodings.writeField(writer, column.length == 0 ? column : Compression.compress(column));
    }
    return new Difference.Composition(
        composition.getRange(), composition.getEditCount(), writer.toByteArray());
  }

  /** Throws {@link keel.core.MalformedDataException} if {@code bytes} are invalid. */
  public static EncodedComposition decompress(byte[] bytes) {
    List<byte[]> columns = new ArrayList<>();
    for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); ) {
      byte[] frame = Encodings.readField(reader);
      columns.add(frame.length == 0 ? frame : Compression.decompress(frame));
    }
    return new EncodedComposition(columns);
  }
}
