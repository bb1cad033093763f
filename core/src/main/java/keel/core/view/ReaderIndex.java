package keel.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * For each of the {@link NodeAspects}, at least the searches that have read it. Most pairs are in
 * one array, at about 4 bytes each, which is stored as it is. Used by one thread at a time.
 *
 * <p>The array has an entry for each read, in ascending order: its distance from the previous read,
 * the byte count of its searches, and the distance of each search from the previous one.
 */
final class ReaderIndex {
  private static final int ENTRIES_PER_BLOCK = 32;

  /** The added pairs are encoded once there are this many, and one for each 16 encoded bytes. */
  private static final int MIN_COMPACTED_PAIR_COUNT = 1 << 16;

  private static final int ENCODED_BYTES_PER_ADDED_PAIR = 16;

  private byte[] encoded = {};

  /** For each block of entries, the read of its first one, and the offset after that read. */
  private final LongArrayList blockReads = new LongArrayList();

  private final IntArrayList blockOffsets = new IntArrayList();

  /** The searches whose encoded pairs no longer count. */
  private LongSet removedSearches = new LongOpenHashSet(0);

  // The added pairs are linked lists in arrays, so that a collection has no objects to copy. A link
  // is an index plus 1, or 0 at the end.
  private Long2IntOpenHashMap linksByRead = new Long2IntOpenHashMap(0);
  private LongArrayList addedSearches = new LongArrayList(0);
  private IntArrayList nextLinks = new IntArrayList(0);

  /** {@code encoded} is a result of {@link #encodePairs}. */
  ReaderIndex(byte[] encoded) {
    setEncodedPairs(encoded);
  }

  void addSearch(long search, long[] reads) {
    for (long read : reads) {
      // Any other change of a node repeats its own search anyway.
      if (NodeAspects.isChildList(read) || NodeAspects.getNodeId(read) != search) {
        addedSearches.add(search);
        nextLinks.add(linksByRead.put(read, addedSearches.size()));
      }
    }
    if (addedSearches.size() + removedSearches.size()
        >= Math.max(MIN_COMPACTED_PAIR_COUNT, encoded.length / ENCODED_BYTES_PER_ADDED_PAIR)) {
      var _ = encodePairs();
    }
  }

  /** Call it for a search that will be repeated. Some of its pairs may remain. */
  void removeSearch(long search) {
    if (encoded.length > 0) {
      removedSearches.add(search);
    }
  }

  /** Reports the searches that have read {@code read}. The caller must remove each. */
  void takeSearches(long read, LongConsumer consumer) {
    readAddedSearches(linksByRead.remove(read), consumer);
    int found = Arrays.binarySearch(blockReads.elements(), 0, blockReads.size(), read);
    int block = found >= 0 ? found : ~found - 1;
    if (block < 0) {
      return;
    }
    ByteReader input = new ByteReader(encoded, blockOffsets.getInt(block), encoded.length);
    long current = blockReads.getLong(block);
    while (current < read) {
      input.advance(input.readCount());
      if (!input.hasRemaining()) {
        return;
      }
      current += input.readSignedVarint();
    }
    if (current == read) {
      readSearches(input, read, consumer);
    }
  }

  /** Moves all pairs to the array, and returns that. The caller must not modify it. */
  byte[] encodePairs() {
    long[] addedReads =
        SortedIds.sortDistinct(linksByRead.keySet().toLongArray(), linksByRead.size());
    ByteWriter output = new ByteWriter(encoded.length + 5 * addedSearches.size() + 16);
    ByteWriter distances = new ByteWriter(64);
    LongArrayList searches = new LongArrayList();
    LongConsumer collector = searches::add;
    ByteReader input = new ByteReader(encoded);
    long encodedRead = readNextRead(input, 0);
    long previousRead = 0;
    for (int index = 0; index < addedReads.length || encodedRead != Long.MAX_VALUE; ) {
      long read =
          index < addedReads.length ? Math.min(addedReads[index], encodedRead) : encodedRead;
      searches.clear();
      if (read == encodedRead) {
        readSearches(input, read, collector);
        encodedRead = readNextRead(input, read);
      }
      if (index < addedReads.length && read == addedReads[index]) {
        readAddedSearches(linksByRead.get(addedReads[index++]), collector);
        LongArrays.unstableSort(searches.elements(), 0, searches.size());
      }
      if (!searches.isEmpty()) {
        output.writeSignedVarint(read - previousRead);
        previousRead = read;
        distances.clear();
        writeSearches(distances, read, searches);
        output.writeVarint(distances.size());
        output.writeBytes(distances.toByteArray());
      }
    }
    setEncodedPairs(output.toByteArray());
    return encoded;
  }

  private void readAddedSearches(int firstLink, LongConsumer consumer) {
    for (int link = firstLink; link != 0; link = nextLinks.getInt(link - 1)) {
      consumer.accept(addedSearches.getLong(link - 1));
    }
  }

  private static long readNextRead(ByteReader input, long previousRead) {
    return input.hasRemaining() ? previousRead + input.readSignedVarint() : Long.MAX_VALUE;
  }

  private static void writeSearches(ByteWriter output, long read, LongArrayList searches) {
    long previous = NodeAspects.getNodeId(read);
    for (int index = 0; index < searches.size(); index++) {
      if (index == 0 || searches.getLong(index) != previous) {
        output.writeSignedVarint(searches.getLong(index) - previous);
        previous = searches.getLong(index);
      }
    }
  }

  private void readSearches(ByteReader input, long read, LongConsumer consumer) {
    int byteCount = input.readCount();
    int end = input.getPosition() + byteCount;
    for (long search = NodeAspects.getNodeId(read); input.getPosition() < end; ) {
      search += input.readSignedVarint();
      if (!removedSearches.contains(search)) {
        consumer.accept(search);
      }
    }
  }

  private void setEncodedPairs(byte[] pairs) {
    encoded = pairs;
    removedSearches = new LongOpenHashSet(0);
    linksByRead = new Long2IntOpenHashMap(0);
    addedSearches = new LongArrayList(0);
    nextLinks = new IntArrayList(0);
    blockReads.clear();
    blockOffsets.clear();
    ByteReader input = new ByteReader(pairs);
    long read = 0;
    for (int index = 0; input.hasRemaining(); index++) {
      read += input.readSignedVarint();
      if (index % ENTRIES_PER_BLOCK == 0) {
        blockReads.add(read);
        blockOffsets.add(input.getPosition());
      }
      input.advance(input.readCount());
    }
  }
}
