package keel.core.codec;

import keel.core.ByteReader;
import keel.core.composition.CharacterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.PackedIds;

/** Reads the steps in a {@link DeltaBuffer}, which are validated. Used by one thread at a time. */
final class DeltaReader extends EntryDecoder {
  private final ByteReader input = new ByteReader(new byte[0]);
  private DeltaBuffer buffer = new DeltaBuffer(0);
  private long previousId;

  /** Adds the steps at {@code offset} in {@code slab}, one of {@code source}, to {@code delta}. */
  void addSteps(DeltaBuffer source, byte[] slab, int offset, NodeDelta delta) {
    buffer = source;
    input.reset(slab, offset, slab.length);
    previousId = delta.node;
    clearPreviousKey();
    int flags = input.readByte();
    if ((flags & DeltaBuffer.HAS_CREATION) != 0) {
      long childFamily = readId();
      long textFamily = readId();
      Entry.Placement initial = Entry.Placement.createInitial(delta.node, readId(), readKey());
      delta.creation =
          new NodeDelta.Creation(initial, readSymbol(), childFamily, textFamily, readContent());
    }
    for (int count = readCount(flags & DeltaBuffer.HAS_INSERTED_TEXT); count > 0; count--) {
      delta.insertedText.add(CharacterRange.ofText(readKey(), readContent(), readId()));
    }
    for (int count = readCount(flags & DeltaBuffer.HAS_REMOVED_TEXT); count > 0; count--) {
      delta.removedText.add(
          CharacterRange.ofIds(
              (int) input.readVarint(),
              (int) input.readSignedVarint(),
              (int) input.readVarint(),
              readId()));
    }
    for (int count = readCount(flags & DeltaBuffer.HAS_INSERTED_ENTRIES); count > 0; count--) {
      delta.insertedEntries.add(readEntry(input.readByte()));
    }
    for (int count = readCount(flags & DeltaBuffer.HAS_REMOVED_ENTRIES); count > 0; count--) {
      delta.removedEntries.add(readId());
    }
  }

  private int readCount(int flag) {
    return flag == 0 ? 0 : input.readCount();
  }

  @Override
  int readInt(int maximum) {
    return input.readInt(maximum);
  }

  @Override
  int readCount() {
    return input.readCount();
  }

  @Override
  long readSignedNumber() {
    return input.readSignedVarint();
  }

  @Override
  long readLong() {
    return input.readLong();
  }

  @Override
  long readId(int minCounter) {
    long code = input.readVarint();
    if (code == 0) {
      return PackedIds.NONE;
    }
    long id =
        (code & 1) != 0
            ? previousId + decodeZigzag(code >>> 1)
            : PackedIds.pack((int) (code >>> 1), (int) input.readVarint());
    previousId = id;
    return id;
  }

  @Override
  void readSegment(int[] key, int at) {
    key[at] = (int) input.readSignedVarint();
    key[at + 1] = (int) input.readVarint();
    key[at + 2] = (int) input.readSignedVarint();
  }

  @Override
  long readTimestamp(long id) {
    return input.readByte() == 0 ? 0 : buffer.clock - input.readSignedVarint();
  }

  @Override
  String readSymbol() {
    return buffer.symbols.getSymbol((int) input.readVarint());
  }

  @Override
  String readContent() {
    int code = (int) input.readVarint();
    return switch (code) {
      case DeltaBuffer.EMPTY_STRING -> "";
      case DeltaBuffer.LONG_STRING -> input.readString();
      default -> String.valueOf((char) (code - DeltaBuffer.FIRST_CHARACTER));
    };
  }
}
