package keel.replication.transfer;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The unit of a transfer. Its bytes travel in slices, which combine only under one hash.
 *
 * @param description what the receiver learns before the first byte
 */
public record Part(byte[] description, byte[] bytes, long hash) {
  static final int MAX_BYTES = Integer.MAX_VALUE - 1024;

  /** Computes the hash, in time proportional to the size. */
  public Part(byte[] description, byte[] bytes) {
    this(description, bytes, computeHash(bytes));
  }

  /** Returns two checksums with different polynomials, which the processor computes natively. */
  static long computeHash(byte[] bytes) {
    CRC32C high = new CRC32C();
    high.update(bytes);
    CRC32 low = new CRC32();
    low.update(bytes);
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
