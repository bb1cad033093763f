package keel.core.document;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.codec.EditDecoder;
import keel.core.state.ContentSink;
import keel.core.state.PackedIds;

/**
 * For each node, the chain of content edits that its record lacks. Adding an edit costs one hash
 * table access, where applying it costs reading, decoding and encoding the record.
 *
 * <p>The edits are copied into append-only chunks, which hold no references for the collector to
 * follow and which a copy shares. An item is the link to the node's previous item, and the edit in
 * its compact form. A link is the item's position and, in the low bits, the length of its chain.
 */
final class DeferredEdits {
  /** Bounds the work of reading one node. */
  private static final int MAX_CHAIN_LENGTH = 127;

  private static final int CHAIN_LENGTH_BITS = 7;
  private static final int CHUNK_BITS = 15;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;
  private static final int MAX_EDIT_BYTES = 2 << 10;
  private static final long NO_LINK = 0;

  private Long2LongOpenHashMap heads = new Long2LongOpenHashMap();
  private final List<byte[]> chunks = new ArrayList<>();

  private final ByteWriter item = new ByteWriter(0);
  private final ByteReader reader = new ByteReader(ByteArrays.EMPTY_ARRAY);
  private final long[] chainLinks = new long[MAX_CHAIN_LENGTH];

  /** The items before this position are released, or part of the store. */
  private long startPosition;

  private long endPosition;

  private long[] passNodes = LongArrays.EMPTY_ARRAY;
  private int passIndex;

  /** The end position at the start of the pass. */
  private long passPosition;

  /** Pairs of a node and its previous head, for the open transaction. */
  private final LongArrayList undoLog = new LongArrayList();

  /** Returns a copy for another thread, to which nothing may be added. */
  DeferredEdits copy() {
    DeferredEdits copy = new DeferredEdits();
    if (!isEmpty()) {
      copy.heads = heads.clone();
      copy.chunks.addAll(chunks);
    }
    copy.startPosition = isEmpty() ? endPosition : startPosition;
    copy.endPosition = endPosition;
    return copy;
  }

  boolean isEmpty() {
    return heads.isEmpty();
  }

  int getNodeCount() {
    return heads.size();
  }

  /** Returns the size of the items that are not released, whether or not a chain has them. */
  long getByteCount() {
    return endPosition - startPosition;
  }

  /** Returns a position after every present item and at or before every later one. */
  long getEndPosition() {
    return endPosition;
  }

  /**
   * Returns the node whose chain should be removed next, or {@link PackedIds#NONE} if there is no
   * chain. The nodes come in passes, each in the order of the stored records, and the end of a pass
   * frees the chunks that were filled before it.
   */
  long findNextNode() {
    while (passIndex < passNodes.length && !heads.containsKey(passNodes[passIndex])) {
      passIndex++;
    }
    if (passIndex == passNodes.length) {
      releaseBefore(passPosition);
      passNodes = heads.keySet().toLongArray();
      LongArrays.radixSort(passNodes);
      passIndex = 0;
      passPosition = endPosition;
    }
    return isEmpty() ? PackedIds.NONE : passNodes[passIndex];
  }

  /**
   * Appends the open edit of {@code decoder} to the chain of {@code node}, or returns false if it
   * does not fit.
   */
  boolean addEdit(long node, EditDecoder decoder) {
    long head = heads.get(node);
    int chainLength = (int) head & MAX_CHAIN_LENGTH;
    if (chainLength == MAX_CHAIN_LENGTH || decoder.getBodySize() > MAX_EDIT_BYTES) {
      return false;
    }
    item.clear();
    item.writeVarint(head);
    decoder.writeCompact(item);
    int offset = getOffset(endPosition);
    if (chunks.isEmpty() || offset == 0 || offset + item.size() > CHUNK_BYTES) {
      endPosition = Math.ceilDiv(endPosition, CHUNK_BYTES) * CHUNK_BYTES;
      startPosition = chunks.isEmpty() ? endPosition : startPosition;
      chunks.add(new byte[CHUNK_BYTES]);
      offset = 0;
    }
    item.copyTo(chunks.getLast(), offset);
    heads.put(node, endPosition << CHAIN_LENGTH_BITS | (chainLength + 1));
    endPosition += item.size();
    undoLog.add(node);
    undoLog.add(head);
    return true;
  }

  /** Returns whether {@code node} has a chain. */
  boolean hasChain(long node) {
    return !isEmpty() && heads.containsKey(node);
  }

  /** Passes the steps of the chain of {@code node} to {@code sink}, oldest first. */
  void readChain(long node, EditDecoder decoder, ContentSink sink) {
    int count = 0;
    for (long link = heads.get(node); isRetained(link); link = openItem(link).readVarint()) {
      chainLinks[count++] = link;
    }
    while (count > 0) {
      openItem(chainLinks[--count]).readVarint();
      decoder.openCompact(reader);
      decoder.readSteps(sink);
    }
  }

  /** Returns whether the chain of {@code node} has an item before {@code position}. */
  boolean hasEditBefore(long node, long position) {
    long link = heads.get(node);
    while (isRetained(link) && link >>> CHAIN_LENGTH_BITS >= position) {
      link = openItem(link).readVarint();
    }
    return isRetained(link);
  }

  /** Returns whether {@code node} had a chain. No transaction may have added to it. */
  boolean removeChain(long node) {
    return !isEmpty() && heads.remove(node) != NO_LINK;
  }

  /** Removes the items before {@code position} from all chains, and frees their chunks. */
  void releaseBefore(long position) {
    if (position > startPosition) {
      int chunkCount = getChunkIndex(position);
      chunks.subList(0, chunkCount).clear();
      startPosition = position;
      heads.values().removeIf((long link) -> !isRetained(link));
    }
    if (isEmpty() && !chunks.isEmpty()) {
      heads = new Long2LongOpenHashMap();
      chunks.clear();
      startPosition = endPosition;
    }
  }

  void commit() {
    undoLog.clear();
  }

  /** Removes the edits of the open transaction, and returns whether there were any. */
  boolean rollBack() {
    boolean hasEdits = !undoLog.isEmpty();
    while (!undoLog.isEmpty()) {
      long head = undoLog.popLong();
      long node = undoLog.popLong();
      if (head == NO_LINK) {
        heads.remove(node);
      } else {
        heads.put(node, head);
      }
    }
    return hasEdits;
  }

  private boolean isRetained(long link) {
    return link != NO_LINK && link >>> CHAIN_LENGTH_BITS >= startPosition;
  }

  private ByteReader openItem(long link) {
    long position = link >>> CHAIN_LENGTH_BITS;
    reader.reset(chunks.get(getChunkIndex(position)), getOffset(position), CHUNK_BYTES);
    return reader;
  }

  private int getChunkIndex(long position) {
    return (int) ((position >> CHUNK_BITS) - (startPosition >> CHUNK_BITS));
  }

  private static int getOffset(long position) {
    return (int) position & (CHUNK_BYTES - 1);
  }
}
