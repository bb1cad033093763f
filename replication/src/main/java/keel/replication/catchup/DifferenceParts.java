package keel.replication.catchup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.HistoryPart;
import keel.core.MalformedDataException;
import keel.replication.transfer.Part;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.EditCodec;

/**
 * Converts between differences and the parts of a transfer. Thread-safe.
 *
 * <pre>
 * description = range, edit count, size of the encoded edits or 0 for a composition,
 *               for state the bounds of its dependencies, and for history the missing edits before it
 * bytes       = the composition, or the encoded edits as one Zstandard frame
 * </pre>
 */
public final class DifferenceParts {
  private static final int COMPRESSION_LEVEL = 1;

  /** A Zstandard block of at most 128 KiB takes at least 4 bytes. */
  private static final long MAX_RATIO = 32 << 10;

  /** What the receiver knows of a difference before its bytes. */
  record Description(EditRange range, int editCount, int encodedEditBytes) {
    static Description decode(byte[] bytes) {
      return readFrom(new ByteReader(bytes));
    }

    static Description readFrom(ByteReader reader) {
      return new Description(
          EditRanges.readRange(reader),
          reader.readInt(Integer.MAX_VALUE),
          reader.readInt(Integer.MAX_VALUE));
    }
  }

  private DifferenceParts() {}

  public static Part encodePart(Difference difference) {
    ByteWriter description = new ByteWriter(64);
    EditRanges.writeRange(description, EditRanges.computeRange(difference));
    description.writeVarint(difference.editCount());
    byte[] bytes =
        switch (difference) {
          case Difference.Composition composition -> {
            description.writeVarint(0);
            yield composition.bytes();
          }
          case Difference.Edits(List<Edit> edits) -> {
            byte[] encoded = new EditCodec().encodeEdits(edits);
            description.writeVarint(encoded.length);
            yield Zstd.compress(encoded, COMPRESSION_LEVEL);
          }
        };
    return new Part(description.toByteArray(), bytes);
  }

  /**
   * Returns the difference in {@code part}.
   *
   * @throws MalformedDataException if it holds none
   */
  public static Difference decodePart(Part part) {
    Description description = Description.decode(part.description());
    if (description.encodedEditBytes == 0) {
      return new Difference.Composition(description.range, description.editCount, part.bytes());
    }
    byte[] encoded = decompress(part.bytes(), description.encodedEditBytes);
    return new Difference.Edits(new EditCodec().decodeEdits(encoded));
  }

  /** Returns a part whose description ends with {@code counters}. */
  static Part encodePart(Difference difference, Counters counters) {
    Part part = encodePart(difference);
    ByteWriter description = new ByteWriter(64);
    description.writeBytes(part.description());
    counters.writeTo(description);
    return new Part(description.toByteArray(), part.bytes(), part.hash());
  }

  /** Returns the counters of {@link #encodePart(Difference, Counters)}. */
  static Counters decodeCounters(Part part) {
    ByteReader description = new ByteReader(part.description());
    var _ = Description.readFrom(description);
    return Counters.readFrom(description);
  }

  public static Part encodeHistory(HistoryPart history) {
    return encodePart(new Difference.Edits(history.edits()), Counters.copyOf(history.missing()));
  }

  public static HistoryPart decodeHistory(Part part) {
    if (!(decodePart(part) instanceof Difference.Edits(List<Edit> edits))) {
      throw new MalformedDataException("history arrived as a composition");
    }
    return new HistoryPart(decodeCounters(part), edits);
  }

  /** Loads the native library, which takes tens of milliseconds that a heal should not wait for. */
  public static void loadCompressor() {
    decompress(Zstd.compress(new byte[1], COMPRESSION_LEVEL), 1);
  }

  private static byte[] decompress(byte[] compressed, int byteCount) {
    try {
      if (compressed.length > 0
          && byteCount <= compressed.length * MAX_RATIO
          && Zstd.getFrameContentSize(compressed) == byteCount) {
        return Zstd.decompress(compressed, byteCount);
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid compressed edits: " + e.getMessage());
    }
    throw new MalformedDataException("compressed edits lack the declared size " + byteCount);
  }
}
