package keel.replication.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the live edits that one link sends, and decompresses those that it receives. Each
 * direction is one DEFLATE stream, so a message refers to earlier ones. A link outside the tree
 * allocates neither.
 */
final class StreamCompressor {
  /** A flush ends with these bytes, so they are not sent. */
  private static final byte[] FLUSH_SUFFIX = {0, 0, -1, -1};

  private static final int LEVEL = 4;

  private @Nullable Deflater deflater;
  private @Nullable Inflater inflater;

  /** Writes the size of {@code payload}, and its compressed form. */
  void compress(byte[] payload, ByteWriter writer) {
    if (deflater == null) {
      deflater = new Deflater(LEVEL, true);
    }
    // Incompressible input grows by far less than this.
    byte[] output = new byte[payload.length + payload.length / 8 + 64];
    deflater.setInput(payload);
    int byteCount = deflater.deflate(output, 0, output.length, Deflater.SYNC_FLUSH);
    writer.writeVarint(payload.length);
    writer.writeBytes(output, 0, byteCount - FLUSH_SUFFIX.length);
  }

  /** Reads the rest of {@code reader}, and returns a payload of at most {@code maxBytes}. */
  byte[] decompress(ByteReader reader, int maxBytes) {
    if (inflater == null) {
      inflater = new Inflater(true);
    }
    int expectedBytes = reader.readInt(maxBytes);
    int inputBytes = reader.getEnd() - reader.getPosition();
    inflater.setInput(
        ByteBuffer.allocate(inputBytes + FLUSH_SUFFIX.length)
            .put(reader.getArray(), reader.advance(inputBytes), inputBytes)
            .put(FLUSH_SUFFIX)
            .array());
    try {
      // The spare byte makes the inflater consume the end of the flush.
      byte[] payload = new byte[expectedBytes + 1];
      int actualBytes = inflater.inflate(payload);
      if (actualBytes != expectedBytes || inflater.getRemaining() > 0) {
        throw new MalformedDataException(
            "compressed edits have " + actualBytes + " bytes, expected " + expectedBytes);
      }
      return Arrays.copyOf(payload, actualBytes);
    } catch (DataFormatException e) {
      throw new MalformedDataException("invalid compressed edits: " + e.getMessage());
    }
  }

  /** Frees the native memory. */
  void close() {
    if (deflater != null) {
      deflater.end();
    }
    if (inflater != null) {
      inflater.end();
    }
  }
}
