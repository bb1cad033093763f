package keel.peer.link;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import keel.core.MalformedDataException;

/**
 * Reads a small file that repeats one record: magic number (8 bytes), content, CRC-32C (8 bytes).
 */
public final class RedundantRecords {
  private RedundantRecords() {}

  /**
   * Returns the first intact record, without its checksum. Searches by magic number and checksum,
   * because damage may have changed the file's length.
   */
  public static byte[] selectIntactRecord(byte[] file, long magic) {
    ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int maxOffset = file.length - Long.BYTES;
    for (int start = 0; start <= maxOffset; start++) {
      if (buffer.getLong(start) == magic) {
        CRC32C checksum = new CRC32C();
        for (int end = start + 1; end <= maxOffset; end++) {
          checksum.update(file[end - 1]);
          if (buffer.getLong(end) == checksum.getValue()) {
            return Arrays.copyOfRange(file, start, end);
          }
        }
      }
    }
    throw new MalformedDataException("both halves are damaged");
  }
}
