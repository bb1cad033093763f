package keel.core.codec;

import keel.core.ByteReader;
import keel.core.state.Entry;
import keel.core.state.PackedIds;

/** Reads what {@link ByteEntryEncoder} wrote. */
abstract class ByteEntryDecoder extends EntryDecoder {
  private static final byte[] NO_BYTES = {};

  final ByteReader input = new ByteReader(NO_BYTES);
  private long previousId;

  abstract int readSite();

  abstract long getTimeBase(long id);

  /** Starts to read {@code bytes} from {@code start} to before {@code end}. */
  final void reset(byte[] bytes, int start, int end, long baseId) {
    input.reset(bytes, start, end);
    previousId = baseId;
    clearPreviousKey();
  }

  final int readEntryTag() {
    return input.readByte();
  }

  final Entry readEntry() {
    return readEntry(readEntryTag());
  }

  @Override
  final int readInt(int maximum) {
    return input.readInt(maximum);
  }

  @Override
  final int readCount() {
    return input.readCount();
  }

  @Override
  final long readSignedNumber() {
    return input.readSignedVarint();
  }

  @Override
  final long readLong() {
    return input.readLong();
  }

  @Override
  final String readContent() {
    return input.readString();
  }

  @Override
  long readId(int minCounter) {
    long code = input.readVarint();
    if (code == 0) {
      return PackedIds.NONE;
    }
    int siteIndex = code == 1 ? readSite() : PackedIds.getSiteIndex(previousId);
    long counter =
        code == 1 ? input.readVarint() : PackedIds.getCounter(previousId) + decodeZigzag(code - 2);
    previousId = packId(siteIndex, counter, minCounter);
    return previousId;
  }

  @Override
  void readSegment(int[] key, int at) {
    key[at] = (int) input.readSignedVarint();
    key[at + 1] = readSite();
    key[at + 2] = (int) input.readSignedVarint();
  }

  @Override
  long readTimestamp(long id) {
    long code = input.readVarint();
    return code == 0 ? 0 : getTimeBase(id) + decodeZigzag(code - 1);
  }
}
