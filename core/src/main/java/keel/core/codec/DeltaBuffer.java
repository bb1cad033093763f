package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.composition.CharacterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.PackedIds;
import keel.core.state.SymbolTable;

/**
 * Holds the decoded steps of one composition as plain bytes, from which {@link DeltaReader} reads
 * the nodes in any order. As objects, the steps would take five times the memory, and the garbage
 * collector would copy each. The bytes are never stored or sent. Used by one thread at a time.
 */
final class DeltaBuffer extends EntryEncoder {
  // The flags in the first byte of a delta, for the parts that follow.
  static final int HAS_CREATION = 1;
  static final int HAS_INSERTED_TEXT = 2;
  static final int HAS_REMOVED_TEXT = 4;
  static final int HAS_INSERTED_ENTRIES = 8;
  static final int HAS_REMOVED_ENTRIES = 16;

  // The codes of content. One character needs no conversion, and may be half of a surrogate pair.
  static final int EMPTY_STRING = 0;
  static final int LONG_STRING = 1;
  static final int FIRST_CHARACTER = 2;

  static final int SLAB_SHIFT = 16;

  /** By the index of a delta, its node. */
  final LongArrayList nodes = new LongArrayList();

  /** The indexes of the deltas that create their nodes. */
  final BitSet creations = new BitSet();

  /** The initial family of each created node, in order. */
  final LongArrayList parents = new LongArrayList();

  final SymbolTable symbols = new SymbolTable();

  /** The base of the timestamps. */
  final long clock;

  /** The number of nodes and steps. */
  long size;

  /** By the index of a delta, the index of its slab and its offset there. */
  final IntArrayList addresses = new IntArrayList();

  final List<byte[]> slabs = new ArrayList<>();
  private final ByteWriter output = new ByteWriter(256);
  private long previousId;

  DeltaBuffer(long clock) {
    this.clock = clock;
  }

  void addDelta(NodeDelta delta) {
    if (output.size() >= 1 << SLAB_SHIFT) {
      finishSlab();
    }
    NodeDelta.Creation creation = delta.creation;
    if (creation != null) {
      creations.set(nodes.size());
      parents.add(creation.initial().family());
    }
    nodes.add(delta.node);
    addresses.add(Math.multiplyExact(slabs.size(), 1 << SLAB_SHIFT) | output.size());
    size += 1 + delta.countSteps();
    previousId = delta.node;
    clearPreviousKey();
    output.writeByte(
        (creation == null ? 0 : HAS_CREATION)
            | (delta.insertedText.isEmpty() ? 0 : HAS_INSERTED_TEXT)
            | (delta.removedText.isEmpty() ? 0 : HAS_REMOVED_TEXT)
            | (delta.insertedEntries.isEmpty() ? 0 : HAS_INSERTED_ENTRIES)
            | (delta.removedEntries.isEmpty() ? 0 : HAS_REMOVED_ENTRIES));
    if (creation != null) {
      writeId(creation.childFamily());
      writeId(creation.textFamily());
      writeId(creation.initial().family());
      writeKey(creation.initial().key());
      writeSymbol(creation.type());
      writeContent(creation.text());
    }
    writeCharacters(delta);
    writeEntries(delta);
  }

  /** Call it after the last delta. */
  void finishSlab() {
    slabs.add(output.toByteArray());
    output.clear();
  }

  /** Frees the lists that only the building of an index reads. */
  void discardIndex() {
    nodes.clear();
    nodes.trim();
    addresses.clear();
    addresses.trim();
    parents.clear();
    parents.trim();
  }

  private void writeCharacters(NodeDelta delta) {
    writeCount(delta.insertedText.size());
    for (int index = 0; index < delta.insertedText.size(); index++) {
      CharacterRange range = delta.insertedText.get(index);
      writeKey(range.key());
      writeContent(range.characters());
      writeId(range.copy());
    }
    writeCount(delta.removedText.size());
    for (int index = 0; index < delta.removedText.size(); index++) {
      CharacterRange range = delta.removedText.get(index);
      output.writeVarint(range.siteIndex());
      output.writeSignedVarint(range.offset());
      output.writeVarint(range.length());
      writeId(range.copy());
    }
  }

  private void writeEntries(NodeDelta delta) {
    writeCount(delta.insertedEntries.size());
    for (int index = 0; index < delta.insertedEntries.size(); index++) {
      writeEntry(delta.insertedEntries.get(index));
    }
    writeCount(delta.removedEntries.size());
    for (int index = 0; index < delta.removedEntries.size(); index++) {
      writeId(delta.removedEntries.getLong(index));
    }
  }

  /** The flags tell a count of 0. */
  private void writeCount(int count) {
    if (count > 0) {
      output.writeVarint(count);
    }
  }

  @Override
  void writeEntryTag(int tag) {
    output.writeByte(tag);
  }

  @Override
  void writeNumber(long value) {
    output.writeVarint(value);
  }

  @Override
  void writeLong(long value) {
    output.writeLong(value);
  }

  /** Writes 0 for none, an odd difference from the previous id, or an even site and a counter. */
  @Override
  void writeId(long id) {
    if (id == PackedIds.NONE) {
      output.writeByte(0);
      return;
    }
    if (PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(previousId)) {
      output.writeVarint(NodeEncoder.encodeZigzag(id - previousId) << 1 | 1);
    } else {
      output.writeVarint((long) PackedIds.getSiteIndex(id) << 1);
      output.writeVarint(PackedIds.getCounter(id));
    }
    previousId = id;
  }

  @Override
  void writeSegment(int[] key, int at) {
    output.writeSignedVarint(key[at]);
    output.writeVarint(key[at + 1]);
    output.writeSignedVarint(key[at + 2]);
  }

  @Override
  void writeTimestamp(long timestamp, long id) {
    output.writeByte(timestamp == 0 ? 0 : 1);
    if (timestamp != 0) {
      output.writeSignedVarint(clock - timestamp);
    }
  }

  @Override
  void writeSymbol(String symbol) {
    output.writeVarint(symbols.intern(symbol));
  }

  @Override
  void writeContent(String content) {
    if (content.length() > 1) {
      output.writeByte(LONG_STRING);
      output.writeString(content);
    } else {
      output.writeVarint(content.isEmpty() ? EMPTY_STRING : FIRST_CHARACTER + content.charAt(0));
    }
  }
}
