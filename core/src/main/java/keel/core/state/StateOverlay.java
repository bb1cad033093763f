package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map from node ids to states that their records do not have yet. The ids of a subtree are nearly
 * consecutive, so a word holds 32 of them in two bits each: 0, or the state's ordinal plus 1. No
 * word is 0.
 */
public final class StateOverlay {
  private static final OverlayState[] STATES = OverlayState.values();
  private static final int WORD_SHIFT = 5;
  private static final long CODE_MASK = 3;
  private static final long LOW_BITS = 0x5555_5555_5555_5555L;

  private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();
  private int size;

  public int size() {
    return size;
  }

  public @Nullable OverlayState get(long id) {
    int code = size == 0 ? 0 : (int) ((words.get(id >>> WORD_SHIFT) >>> getShift(id)) & CODE_MASK);
    return code == 0 ? null : STATES[code - 1];
  }

  public void put(long id, OverlayState state) {
    replaceBits(
        id >>> WORD_SHIFT, CODE_MASK << getShift(id), (state.ordinal() + 1L) << getShift(id));
  }

  public void putAll(StateOverlay source) {
    source
        .words
        .long2LongEntrySet()
        .fastForEach(
            entry ->
                replaceBits(
                    entry.getLongKey(), maskCodes(entry.getLongValue()), entry.getLongValue()));
  }

  public void remove(long id) {
    if (size > 0) {
      replaceBits(id >>> WORD_SHIFT, CODE_MASK << getShift(id), 0);
    }
  }

  /** Returns the entries that {@code other} lacks or has with another state. */
  public StateOverlay subtract(StateOverlay other) {
    StateOverlay result = new StateOverlay();
    words
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              long key = entry.getLongKey();
              long word = entry.getLongValue();
              result.replaceBits(key, 0, word & maskCodes(word ^ other.words.get(key)));
            });
    return result;
  }

  /** Reports each id, in no particular order. */
  public void forEachId(LongConsumer consumer) {
    words
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              long firstId = entry.getLongKey() << WORD_SHIFT;
              for (long bits = maskCodes(entry.getLongValue()) & LOW_BITS;
                  bits != 0;
                  bits &= bits - 1) {
                consumer.accept(firstId + Long.numberOfTrailingZeros(bits) / 2);
              }
            });
  }

  private void replaceBits(long key, long mask, long bits) {
    long oldWord = words.get(key);
    long word = (oldWord & ~mask) | bits;
    if (word != oldWord) {
      size += (Long.bitCount(maskCodes(word)) - Long.bitCount(maskCodes(oldWord))) / 2;
      if (word == 0) {
        words.remove(key);
      } else {
        words.put(key, word);
      }
    }
  }

  /** Returns a mask with both bits of each code of {@code word} that is not 0. */
  private static long maskCodes(long word) {
    return ((word | word >>> 1) & LOW_BITS) * CODE_MASK;
  }

  private static int getShift(long id) {
    return 2 * (int) (id & ((1 << WORD_SHIFT) - 1));
  }
}
