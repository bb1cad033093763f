package keel.core.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The children of a node that has many, such as the body of a long table. An update returns a new
 * version, which copies one chunk and the chunk index and shares the rest. A key is null until it
 * is set, which every version that shares its chunk sees. All versions belong to one thread.
 */
final class ChunkedChildList {
  private static final int CHUNK_LENGTH = 128;

  private record Chunk(long[] ids, int[][] keys) {
    Chunk slice(int start, int end) {
      return new Chunk(Arrays.copyOfRange(ids, start, end), Arrays.copyOfRange(keys, start, end));
    }

    /** Returns a copy in which the elements from {@code start} on are {@code shift} further on. */
    Chunk shift(int start, int shift) {
      int length = ids.length + shift;
      Chunk copy = new Chunk(Arrays.copyOf(ids, length), Arrays.copyOf(keys, length));
      System.arraycopy(ids, start, copy.ids, start + shift, ids.length - start);
      System.arraycopy(keys, start, copy.keys, start + shift, ids.length - start);
      return copy;
    }
  }

  /** At least one; none is empty. */
  private final Chunk[] chunks;

  /** The index of the first child of each chunk, then the number of children. */
  private final int[] starts;

  /** The chunk of the latest access, so that a scan needs no search. */
  private int chunkIndex;

  private ChunkedChildList(Chunk[] chunks, int[] starts) {
    this.chunks = chunks;
    this.starts = starts;
  }

  /** Copies the first {@code count} children, which must be at least one. */
  static ChunkedChildList copyOf(long[] ids, int[][] keys, int count) {
    Chunk all = new Chunk(ids, keys);
    Chunk[] chunks = new Chunk[Math.ceilDiv(count, CHUNK_LENGTH)];
    int[] starts = new int[chunks.length + 1];
    for (int index = 0; index < chunks.length; index++) {
      starts[index + 1] = Math.min(count, starts[index] + CHUNK_LENGTH);
      chunks[index] = all.slice(starts[index], starts[index + 1]);
    }
    return new ChunkedChildList(chunks, starts);
  }

  long getId(int index) {
    int offset = seekChunk(index);
    return chunks[chunkIndex].ids[offset];
  }

  int @Nullable [] findKey(int index) {
    int offset = seekChunk(index);
    return chunks[chunkIndex].keys[offset];
  }

  void setKey(int index, int[] key) {
    int offset = seekChunk(index);
    chunks[chunkIndex].keys[offset] = key;
  }

  ChunkedChildList insertChild(int index, long id, int[] key) {
    int offset = index == 0 ? seekChunk(0) : seekChunk(index - 1) + 1;
    Chunk chunk = chunks[chunkIndex].shift(offset, 1);
    chunk.ids[offset] = id;
    chunk.keys[offset] = key;
    return chunk.ids.length < 2 * CHUNK_LENGTH
        ? replaceChunk(chunk)
        : replaceChunk(chunk.slice(0, CHUNK_LENGTH), chunk.slice(CHUNK_LENGTH, chunk.ids.length));
  }

  /** The list must have at least two children. */
  ChunkedChildList removeChild(int index) {
    int offset = seekChunk(index);
    Chunk chunk = chunks[chunkIndex];
    return chunk.ids.length == 1 ? replaceChunk() : replaceChunk(chunk.shift(offset + 1, -1));
  }

  /** Sets {@link #chunkIndex} to the chunk of the child {@code index}, and returns its offset. */
  private int seekChunk(int index) {
    if (index < starts[chunkIndex] || index >= starts[chunkIndex + 1]) {
      int found = Arrays.binarySearch(starts, index);
      chunkIndex = found >= 0 ? found : ~found - 1;
    }
    return index - starts[chunkIndex];
  }

  /** Returns a version with {@code replacements} instead of the chunk at {@link #chunkIndex}. */
  private ChunkedChildList replaceChunk(Chunk... replacements) {
    int end = chunkIndex + replacements.length;
    int tailLength = chunks.length - chunkIndex - 1;
    Chunk[] newChunks = new Chunk[end + tailLength];
    System.arraycopy(chunks, 0, newChunks, 0, chunkIndex);
    System.arraycopy(replacements, 0, newChunks, chunkIndex, replacements.length);
    System.arraycopy(chunks, chunkIndex + 1, newChunks, end, tailLength);
    int[] newStarts = Arrays.copyOf(starts, newChunks.length + 1);
    for (int index = chunkIndex; index < end; index++) {
      newStarts[index + 1] = newStarts[index] + newChunks[index].ids.length;
    }
    int shift = newStarts[end] - starts[chunkIndex + 1];
    for (int index = 1; index <= tailLength; index++) {
      newStarts[end + index] = starts[chunkIndex + 1 + index] + shift;
    }
    return new ChunkedChildList(newChunks, newStarts);
  }
}
