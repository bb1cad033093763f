package keel.core.codec;

import java.util.List;
import keel.core.composition.CounterRange;
import keel.core.state.PackedIds;

/**
 * Offers the ids from which the next id of a composition is likely to be derived. An edit has steps
 * on several nodes, and they name each other's nodes. So whichever comes first predicts the others:
 * a node tells which steps have <i>mentioned</i> it, and a step's id tells the <i>holders</i> of
 * the adjacent ids. The tables are not exact, as a wrong prediction is just not used.
 *
 * <p>Ids are packed with the number of their site in the header, from 1. A <i>new</i> id is in the
 * composed range of its site, and an <i>old</i> one precedes that. The encoder and the decoder each
 * have one, and make the same calls.
 */
final class IdPredictor {
  // The bases.
  static final int NODE = 0;

  /** The id of the step, or that of the previous one until it is known. */
  static final int STEP = 1;

  static final int PREVIOUS_ID = 2;
  static final int PREVIOUS_IN_FIELD = 3;

  /** The latest existing node or parent. Existing nodes ascend. */
  static final int CURSOR = 4;

  /** The id of the latest key segment, or that of the last inserted character. */
  static final int SEGMENT = 5;

  /** The latest step that has mentioned the node. */
  static final int MENTION = 6;

  /** The latest ids of the history, which has those that no base before the mention was near. */
  static final int FIRST_RECENT = MENTION + 1;

  static final int RECENT_COUNT = 4;

  /** The id of the history after the one that was last named by its age. */
  static final int SUCCESSOR = FIRST_RECENT + RECENT_COUNT;

  /** An id of the history, whose age follows. */
  static final int AGED = SUCCESSOR + 1;

  /** A base has a symbol for each distance up to this, and then one for a distance that follows. */
  static final int MAX_NEAR_DISTANCE = 4;

  static final int SYMBOLS_PER_BASE = 2 * MAX_NEAR_DISTANCE + 2;
  static final int FAR = SYMBOLS_PER_BASE - 1;

  /**
   * From this symbol on: the holder of an id up to {@link #MAX_HOLDER_DISTANCE} from the step's.
   */
  static final int FIRST_HOLDER = (AGED + 1) * SYMBOLS_PER_BASE;

  static final int MAX_HOLDER_DISTANCE = 8;

  /** Its index among the new ids follows. */
  static final int NEW_ID = FIRST_HOLDER + 2 * MAX_HOLDER_DISTANCE + 1;

  /** Its site and its distance from the range follow. */
  static final int OLD_ID = NEW_ID + 1;

  /** Its site and its counter follow. */
  static final int OTHER_ID = OLD_ID + 1;

  static final int NO_ID = OTHER_ID + 1;

  // Larger tables save 1% of the bytes, and cost more time in cache misses.
  private static final int MAX_HISTORY_LENGTH = 1 << 12;
  private static final int MAX_HOLDER_COUNT = 1 << 13;
  private static final int MAX_MENTION_COUNT = 1 << 13;

  /** The search for a mentioned id ends after this many words of {@link #mentionedBits}. */
  private static final int MAX_SCANNED_WORD_COUNT = 4;

  /** By base, before the mention. */
  final long[] bases = new long[MENTION];

  final long[] history;

  /** The number of ids that were added to the history, which keeps the latest. */
  int historyLength;

  /** The position in the history of the latest id that was named by its age. */
  int agedPosition;

  /** By site number, the range's bounds; and the index of its first id, then the count of all. */
  final int[] starts;

  final int[] ends;
  private final long[] firstIndexes;

  /** By the low bits of the index of a new id, the node that has its step. */
  private final long[] holders;

  private long stepIndex;

  /** By the hash of an id, the latest step that has mentioned it. */
  private final long[] mentions;

  /** By the hash of an id, whether a step has mentioned it. */
  private final long[] mentionedBits;

  /** {@code ranges} are in the order of the header. */
  IdPredictor(List<CounterRange> ranges) {
    starts = new int[ranges.size() + 1];
    ends = new int[starts.length];
    firstIndexes = new long[starts.length + 1];
    for (int site = 1; site < starts.length; site++) {
      starts[site] = ranges.get(site - 1).from();
      ends[site] = ranges.get(site - 1).to();
      firstIndexes[site + 1] = firstIndexes[site] + ends[site] - starts[site];
    }
    history = new long[getTableSize(getNewIdCount() / 2, MAX_HISTORY_LENGTH)];
    holders = new long[getTableSize(getNewIdCount(), MAX_HOLDER_COUNT)];
    mentions = new long[getTableSize(getNewIdCount(), MAX_MENTION_COUNT)];
    mentionedBits = new long[mentions.length / 2];
  }

  /** Returns a power of two of at least {@code size}, unless that exceeds {@code maxSize}. */
  static int getTableSize(long size, int maxSize) {
    return Integer.highestOneBit(2 * Math.clamp(size, 64, maxSize) - 1);
  }

  /** Adjacent ids have adjacent hashes, so that their slots share a cache line. */
  static int hashId(long id) {
    return (int) id + ((PackedIds.getSiteIndex(id) * 0x9e3779b1) >>> 7);
  }

  long getNewIdCount() {
    return firstIndexes[starts.length];
  }

  /** Returns the index of {@code id} among the new ids, or -1. */
  long findNewIndex(long id) {
    int site = PackedIds.getSiteIndex(id);
    int counter = PackedIds.getCounter(id);
    return site < starts.length && starts[site] < counter && counter <= ends[site]
        ? firstIndexes[site] + counter - starts[site] - 1
        : -1;
  }

  /** The inverse of {@link #findNewIndex}. */
  long getNewId(long index) {
    int site = 1;
    for (int count = starts.length - 1; count > 1; count -= count >>> 1) {
      int half = count >>> 1;
      site += half & (int) ((firstIndexes[site + half] - index - 1) >> (Long.SIZE - 1));
    }
    return PackedIds.pack(site, (int) (index - firstIndexes[site]) + starts[site] + 1);
  }

  /** Returns the id of any {@code base} except {@link #AGED}. */
  long getBase(int base) {
    if (base < MENTION) {
      return bases[base];
    }
    return base == MENTION
        ? mentions[hashId(bases[NODE]) & (mentions.length - 1)]
        : history[getPosition(base) & (history.length - 1)];
  }

  long getHolder(int symbol) {
    long index = stepIndex + symbol - FIRST_HOLDER - MAX_HOLDER_DISTANCE;
    return holders[(int) index & (holders.length - 1)];
  }

  /** Returns the distance from {@code id} to the next mentioned id, or 0 if none is near. */
  int findNextMention(long id) {
    int start = hashId(id) + 1;
    long mask = -1L << start;
    for (int count = 0; count < MAX_SCANNED_WORD_COUNT; count++, mask = -1) {
      long word = mentionedBits[((start >>> 6) + count) & (mentionedBits.length - 1)] & mask;
      if (word != 0) {
        return Long.SIZE * count + Long.numberOfTrailingZeros(word) - (start & 63) + 1;
      }
    }
    return 0;
  }

  /** Sets the id of the current step, which is on the current node. */
  void setStepId(long id) {
    bases[STEP] = id;
    stepIndex = findNewIndex(id);
    holders[(int) stepIndex & (holders.length - 1)] = bases[NODE];
  }

  /** Records an {@code id} that was coded with {@code symbol}. */
  void addId(long id, int symbol) {
    bases[PREVIOUS_ID] = id;
    if (symbol >= MENTION * SYMBOLS_PER_BASE || symbol % SYMBOLS_PER_BASE == FAR) {
      history[historyLength++ & (history.length - 1)] = id;
    }
  }

  /** Records that a field of the current step has {@code id}. */
  void addMention(long id) {
    long stepId = bases[STEP];
    if (id == bases[NODE] || Math.abs(id - stepId) <= MAX_NEAR_DISTANCE) {
      return;
    }
    int hash = hashId(id);
    mentions[hash & (mentions.length - 1)] = stepId;
    mentionedBits[hash >>> 6 & (mentionedBits.length - 1)] |= 1L << hash;
  }

  private int getPosition(int base) {
    return base == SUCCESSOR ? agedPosition + 1 : historyLength - 1 - (base - FIRST_RECENT);
  }
}
