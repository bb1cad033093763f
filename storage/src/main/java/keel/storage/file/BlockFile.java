package keel.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;

/**
 * The block index of a file that {@link BlockFileWriter} wrote. Thread-safe; holds no descriptor.
 */
public final class BlockFile {
  static final int TRAILER_BYTES = 8;

  private final Disk disk;
  private final String name;
  private final long[] offsets;
  private final int[] checksums;
  private byte[] metadata;

  /** The CRC-32C of the bytes outside the blocks. */
  private final int outerChecksum;

  private BlockFile(
      Disk disk, String name, long[] offsets, int[] checksums, byte[] metadata, int outerChecksum) {
    this.outerChecksum = outerChecksum;
    this.disk = disk;
    this.name = name;
    this.offsets = offsets;
    this.checksums = checksums;
    this.metadata = metadata;
  }

  public static BlockFile open(Disk disk, String name, FileFormat format) throws IOException {
    try (DiskFile file = disk.openFile(name, false)) {
      return MonitoredDisk.readChecked(disk, name, () -> readIndex(disk, file, name, format));
    }
  }

  private static BlockFile readIndex(Disk disk, DiskFile file, String name, FileFormat format)
      throws IOException {
    byte[] header = file.read(0, FileFormat.HEADER_BYTES);
    format.checkHeader(name, header);
    long footerEnd = file.getSize() - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.wrap(file.read(footerEnd, TRAILER_BYTES));
    int footerLength = trailer.getInt();
    if (footerLength < 0 || footerLength > footerEnd - FileFormat.HEADER_BYTES) {
      throw new MalformedDataException("invalid footer length " + footerLength);
    }
    byte[] footer = file.read(footerEnd - footerLength, footerLength);
    if (trailer.getInt() != FileFormat.computeChecksum(footer, footerLength)) {
      throw new MalformedDataException("checksum mismatch in the footer");
    }
    ByteReader reader = new ByteReader(footer);
    int[] checksums = new int[reader.readCount()];
    long[] offsets = new long[checksums.length + 1];
    offsets[0] = FileFormat.HEADER_BYTES;
    for (int index = 0; index < checksums.length; index++) {
      offsets[index + 1] = offsets[index] + reader.readInt(Integer.MAX_VALUE);
      checksums[index] = (int) reader.readVarint();
    }
    if (offsets[checksums.length] != footerEnd - footerLength) {
      throw new MalformedDataException("the block lengths do not add up to the file size");
    }
    CRC32C outer = new CRC32C();
    outer.update(header);
    outer.update(footer);
    outer.update(trailer.array());
    byte[] metadata = reader.readBytes(footerLength - reader.getPosition());
    return new BlockFile(disk, name, offsets, checksums, metadata, (int) outer.getValue());
  }

  public String getName() {
    return name;
  }

  public int getBlockCount() {
    return checksums.length;
  }

  /** Returns the start of a block; for {@link #getBlockCount}, the end of the last block. */
  public long getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return (int) (offsets[index + 1] - offsets[index]);
  }

  /** Returns a hash of the content of all blocks. */
  public int getChecksum() {
    return Arrays.hashCode(checksums);
  }

  /** Checks that the bytes before and after the blocks are still those of the opening. */
  public void checkHeaderAndFooter(byte[] header, byte[] footer) {
    CRC32C outer = new CRC32C();
    outer.update(header);
    outer.update(footer);
    if ((int) outer.getValue() != outerChecksum) {
      throw MonitoredDisk.reportDamage(
          disk, Failures.createCorrupt(name, "checksum mismatch in the header or footer"));
    }
  }

  /** Returns the writer's metadata and frees it. The opener calls this once, before it shares. */
  public ByteReader takeMetadata() {
    ByteReader reader = new ByteReader(metadata);
    metadata = new byte[0];
    return reader;
  }

  /** Reads and checks one block through a descriptor of its own. */
  public byte[] readBlock(Disk disk, int index) throws IOException {
    try (DiskFile file = disk.openFile(name, false)) {
      return readBlock(file, index);
    }
  }

  byte[] readBlock(DiskFile file, int index) throws IOException {
    byte[] block =
        MonitoredDisk.readChecked(disk, name, () -> file.read(offsets[index], getLength(index)));
    checkBlock(index, ByteBuffer.wrap(block));
    return block;
  }

  public void checkBlock(int index, ByteBuffer block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    if ((int) checksum.getValue() != checksums[index]) {
      String detail = "checksum mismatch in block " + index + " at offset " + offsets[index];
      throw MonitoredDisk.reportDamage(disk, Failures.createCorrupt(name, detail));
    }
  }
}
