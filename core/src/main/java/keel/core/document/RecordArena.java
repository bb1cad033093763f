package keel.core.document;

import java.util.Arrays;
import keel.core.ByteReader;

/**
 * Packs small records into append-only slabs, so that the garbage collector copies and scans no
 * object for each. A record is named by its <i>address</i>: the index of its slab, its offset and
 * its length. A large record is a slab of its own, whose address has the length 0.
 *
 * <p>Copies share the bytes that are written. Each copy is used by one thread at a time.
 */
final class RecordArena {
  static final long NO_ADDRESS = -1;

  private static final int SLAB_BYTES = 16 << 10;

  /** Bounds the garbage that each save of a node leaves until the next checkpoint. */
  private static final int MAX_PACKED_BYTES = 512;

  private byte[][] slabs = {};
  private int slabCount;

  /** The slab to which only this copy appends. */
  private int openIndex;

  private int openOffset = SLAB_BYTES;

  RecordArena copy() {
    RecordArena copy = new RecordArena();
    copy.slabs = Arrays.copyOf(slabs, slabCount);
    copy.slabCount = slabCount;
    return copy;
  }

  /**
   * Copies the first {@code length} bytes of {@code source}, at least one, and may free the record
   * at {@code previousAddress}.
   */
  long replaceRecord(long previousAddress, byte[] source, int length) {
    if (getLength(previousAddress) == 0) {
      slabs[getSlabIndex(previousAddress)] = Arrays.copyOf(source, length);
      return previousAddress;
    }
    if (length > MAX_PACKED_BYTES) {
      return packAddress(addSlab(Arrays.copyOf(source, length)), 0, 0);
    }
    if (length > SLAB_BYTES - openOffset) {
      openIndex = addSlab(new byte[SLAB_BYTES]);
      openOffset = 0;
    }
    System.arraycopy(source, 0, slabs[openIndex], openOffset, length);
    openOffset += length;
    return packAddress(openIndex, openOffset - length, length);
  }

  /** The result must not be modified. */
  byte[] getRecord(long address) {
    byte[] slab = slabs[getSlabIndex(address)];
    int offset = (int) address >>> Character.SIZE;
    return getLength(address) == 0
        ? slab
        : Arrays.copyOfRange(slab, offset, offset + getLength(address));
  }

  /** As {@link #getRecord}, without a copy. */
  ByteReader openRecord(long address) {
    byte[] slab = slabs[getSlabIndex(address)];
    int offset = (int) address >>> Character.SIZE;
    return new ByteReader(
        slab, offset, getLength(address) == 0 ? slab.length : offset + getLength(address));
  }

  /** Returns whether {@code address}, which is valid in both arenas, names one write in both. */
  @SuppressWarnings("ReferenceEquality")
  boolean sharesRecord(RecordArena other, long address) {
    return slabs[getSlabIndex(address)] == other.slabs[getSlabIndex(address)];
  }

  private int addSlab(byte[] slab) {
    if (slabCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * slabCount + 1);
    }
    slabs[slabCount] = slab;
    return slabCount++;
  }

  private static long packAddress(int slabIndex, int offset, int length) {
    return (long) slabIndex << Integer.SIZE | (long) offset << Character.SIZE | length;
  }

  private static int getSlabIndex(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  private static int getLength(long address) {
    return (char) address;
  }
}
