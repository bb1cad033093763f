package keel.core;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Names an encoded composition: the net effect of the edits in {@code range}.
 *
 * @param range names only the sites that have an edit in it
 * @param hash the {@link #computeHash} of the {@code byteCount} bytes
 */
public record CompositionInfo(EditRange range, long hash, int byteCount, int editCount) {
  /** Returns two checksums with different polynomials, which the processor computes natively. */
  public static long computeHash(byte[] bytes) {
    CRC32C high = new CRC32C();
    high.update(bytes);
    CRC32 low = new CRC32();
    low.update(bytes);
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
