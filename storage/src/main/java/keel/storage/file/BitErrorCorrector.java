package keel.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;

/**
 * Corrects one flipped bit in each checksummed range of a {@link BlockFile}. Below 2^31 bits, each
 * bit of a range changes its CRC-32C differently, so that difference locates the bit. One use.
 */
public final class BitErrorCorrector {
  private static final int REVERSED_POLYNOMIAL = 0x82F63B78;

  private final byte[] bytes;
  private final ByteBuffer buffer;
  private final List<Integer> correctedOffsets = new ArrayList<>();

  private BitErrorCorrector(byte[] bytes) {
    this.bytes = bytes;
    buffer = ByteBuffer.wrap(bytes);
  }

  /** Returns whether it has changed the file {@code name}, whose checksums then all match. */
  public static boolean correctFile(Disk disk, String name) throws IOException {
    byte[] bytes = DiskFiles.readFileIfPresent(disk, name);
    if (bytes == null || bytes.length < FileFormat.HEADER_BYTES + BlockFile.TRAILER_BYTES) {
      return false;
    }
    BitErrorCorrector corrector = new BitErrorCorrector(bytes);
    if (!corrector.correctRanges() || corrector.correctedOffsets.isEmpty()) {
      return false;
    }
    Quarantine quarantine = new Quarantine(disk);
    quarantine.addNote(
        "%s has a flipped bit at the offsets %s; corrected from its checksums"
            .formatted(name, corrector.correctedOffsets));
    quarantine.copyFile(name);
    try (DiskFile file = disk.openFile(name, true)) {
      for (int offset : corrector.correctedOffsets) {
        file.write(offset, new byte[] {bytes[offset]}, 1);
      }
      file.sync();
    }
    return true;
  }

  private boolean correctRanges() {
    int footerEnd = bytes.length - BlockFile.TRAILER_BYTES;
    correctFooterLength(footerEnd);
    int footerStart = findFooterStart(footerEnd, buffer.getInt(footerEnd));
    int headerEnd = FileFormat.HEADER_BYTES - Integer.BYTES;
    return footerStart >= 0
        && correctRangeOrChecksum(0, headerEnd, headerEnd)
        // The migration has passed over a file with a damaged header.
        && buffer.getInt(Integer.BYTES) >= FileFormat.MIN_VERSION
        && correctRangeOrChecksum(footerStart, footerEnd, footerEnd + Integer.BYTES)
        && correctBlocks(footerStart, footerEnd);
  }

  private boolean correctBlocks(int footerStart, int footerEnd) {
    ByteReader footer = new ByteReader(bytes, footerStart, footerEnd);
    int start = FileFormat.HEADER_BYTES;
    try {
      for (int remaining = footer.readCount(); remaining > 0; remaining--) {
        int end = start + footer.readInt(footerStart - start);
        if (!correctRange(start, end, computeChecksum(start, end) ^ (int) footer.readVarint())) {
          return false;
        }
        start = end;
      }
    } catch (MalformedDataException e) {
      return false;
    }
    return start == footerStart;
  }

  /** No checksum covers the footer's length, so each of its bits is tried. */
  private void correctFooterLength(int footerEnd) {
    int checksum = buffer.getInt(footerEnd + Integer.BYTES);
    for (int mask = 1; mask != 0; mask <<= 1) {
      int start = findFooterStart(footerEnd, buffer.getInt(footerEnd) ^ mask);
      if (start >= 0 && computeChecksum(start, footerEnd) == checksum) {
        flipIntegerBit(footerEnd, mask);
        return;
      }
    }
  }

  /** Returns -1 if {@code length} is invalid. */
  private static int findFooterStart(int footerEnd, int length) {
    return length > 0 && length <= footerEnd - FileFormat.HEADER_BYTES ? footerEnd - length : -1;
  }

  private boolean correctRangeOrChecksum(int start, int end, int checksumOffset) {
    int syndrome = computeChecksum(start, end) ^ buffer.getInt(checksumOffset);
    if (Integer.bitCount(syndrome) == 1) {
      flipIntegerBit(checksumOffset, syndrome);
      return true;
    }
    return correctRange(start, end, syndrome);
  }

  private boolean correctRange(int start, int end, int syndrome) {
    if (syndrome == 0) {
      return true;
    }
    int bitSyndrome = 1;
    for (int offset = end - 1; offset >= start; offset--) {
      for (int bitIndex = Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
        bitSyndrome = (bitSyndrome >>> 1) ^ ((bitSyndrome & 1) * REVERSED_POLYNOMIAL);
        if (bitSyndrome == syndrome) {
          flipBit(offset, bitIndex);
          return true;
        }
      }
    }
    return false;
  }

  private void flipIntegerBit(int offset, int mask) {
    flipBit(
        offset + Integer.numberOfLeadingZeros(mask) / Byte.SIZE,
        Integer.numberOfTrailingZeros(mask) % Byte.SIZE);
  }

  private void flipBit(int offset, int bitIndex) {
    bytes[offset] ^= (byte) (1 << bitIndex);
    correctedOffsets.add(offset);
  }

  private int computeChecksum(int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }
}
