package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongConsumer;
import keel.core.NodeState;
import org.jspecify.annotations.Nullable;

/**
 * A map from node ids to live or deleted, for states that records do not have yet. The ids of a
 * subtree are nearly consecutive, so a word holds 32 of them: the low half has a bit for each live
 * node, and the high half for each deleted one. No word is 0.
 */
public final class StateOverlay {
  private static final int WORD_SHIFT = 5;
  private static final int INDEX_MASK = Integer.SIZE - 1;
  private static final long BOTH_HALVES = 1L << Integer.SIZE | 1;

  private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();
  private int size;

  public int size() {
    return size;
  }

  public @Nullable NodeState get(long id) {
    long bits = size == 0 ? 0 : words.get(id >>> WORD_SHIFT) & getMask(id);
    return bits == 0 ? null : (int) bits != 0 ? NodeState.LIVE : NodeState.DELETED;
  }

  /** {@code state} is live or deleted. */
  public void put(long id, NodeState state) {
    long bit = 1L << ((id & INDEX_MASK) + (state == NodeState.LIVE ? 0 : Integer.SIZE));
    replaceBits(id >>> WORD_SHIFT, getMask(id), bit);
  }

  public void putAll(StateOverlay source) {
    source
        .words
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              long word = entry.getLongValue();
              replaceBits(entry.getLongKey(), word | Long.rotateLeft(word, Integer.SIZE), word);
            });
  }

  public void remove(long id) {
    if (size > 0) {
      replaceBits(id >>> WORD_SHIFT, getMask(id), 0);
    }
  }

  /** Returns the entries that {@code other} lacks or has with the other state. */
  public StateOverlay subtract(StateOverlay other) {
    StateOverlay result = new StateOverlay();
    words
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              long key = entry.getLongKey();
              result.replaceBits(key, 0, entry.getLongValue() & ~other.words.get(key));
            });
    return result;
  }

  /** Reports each id, in no particular order. */
  public void forEachId(LongConsumer consumer) {
    words
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              for (long bits = entry.getLongValue(); bits != 0; bits &= bits - 1) {
                consumer.accept(
                    entry.getLongKey() << WORD_SHIFT
                        | (Long.numberOfTrailingZeros(bits) & INDEX_MASK));
              }
            });
  }

  private void replaceBits(long key, long mask, long bits) {
    long oldWord = words.get(key);
    long word = (oldWord & ~mask) | bits;
    if (word != oldWord) {
      size += Long.bitCount(word) - Long.bitCount(oldWord);
      if (word == 0) {
        words.remove(key);
      } else {
        words.put(key, word);
      }
    }
  }

  private static long getMask(long id) {
    return BOTH_HALVES << (id & INDEX_MASK);
  }
}
