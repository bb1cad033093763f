package keel.core.search;

import java.util.List;

/**
 * Finds which terms may occur in UTF-8 bytes, ignoring case and accents, in one pass and without
 * allocation. It is a Shift-And automaton in which the terms share the 64 bits of a word. It misses
 * no term. It may report one that is absent, because it compares only a prefix of a long term and
 * only a hash of each folded character. The bytes may have binary fields between their strings.
 * Immutable.
 */
public final class TermFilter {
  private static final int HASH_MASK = 0xff;
  private static final int ASCII_COUNT = 0x80;

  /** For each hash of a folded character, the bits of the term characters with that hash. */
  private final long[] foldedMasks = new long[HASH_MASK + 1];

  private final long[] asciiMasks = new long[ASCII_COUNT];
  private final long startBits;
  private final long endBits;

  /** The states after a space, which a further space keeps. */
  private final long spaceBits;

  /** Whether there is one term, of which every character is compared. */
  private final boolean isSingleTerm;

  /** {@code terms} are as {@link SearchText#parseTerms} returns them, and at least one. */
  public TermFilter(List<String> terms) {
    List<String> literals = SearchText.listLiterals(terms);
    int termCount = Math.min(literals.size(), Long.SIZE);
    long starts = 0;
    long ends = 0;
    int bitCount = 0;
    for (int index = 0; index < termCount; index++) {
      String term = literals.get(index);
      int length = Math.min(term.length(), (Long.SIZE - bitCount) / (termCount - index));
      starts |= 1L << bitCount;
      for (int offset = 0; offset < length; offset++) {
        foldedMasks[term.charAt(offset) & HASH_MASK] |= 1L << bitCount++;
      }
      ends |= 1L << (bitCount - 1);
    }
    isSingleTerm = literals.size() == 1 && literals.getFirst().length() <= Long.SIZE;
    startBits = starts;
    endBits = ends;
    spaceBits = getMask(' ');
    for (char character = 0; character < ASCII_COUNT; character++) {
      asciiMasks[character] = getMask(character);
    }
  }

  /** Returns whether {@code termBits}, a union of results of {@link #findTerms}, has each term. */
  public boolean hasAllTerms(long termBits) {
    return termBits == endBits;
  }

  /**
   * Returns false if the bytes from {@code from} to {@code to} certainly lack a term. Binary fields
   * have many false anchors, so this compares only the bytes around each, up to an ASCII character
   * that the term lacks.
   */
  public boolean mayHaveAllTerms(byte[] bytes, int from, int to, AnchorFilter anchors) {
    for (int end = from; ; ) {
      int start = anchors.findAnchor(bytes, end, to);
      if (start == to) {
        return false;
      }
      if (!isSingleTerm) {
        return hasAllTerms(findTerms(bytes, from, to));
      }
      end = start + 1;
      while (start > from && mayBeInTerm(bytes[start - 1])) {
        start--;
      }
      while (end < to && mayBeInTerm(bytes[end])) {
        end++;
      }
      if (hasAllTerms(findTerms(bytes, start, end))) {
        return true;
      }
    }
  }

  private boolean mayBeInTerm(byte value) {
    return value < 0 || asciiMasks[value] != 0;
  }

  /** Returns one bit for each term that may occur from {@code from} to {@code to}, exclusive. */
  public long findTerms(byte[] bytes, int from, int to) {
    long state = 0;
    long reached = 0;
    for (int index = from; index < to; index++) {
      long mask = 0;
      if (bytes[index] >= 0) {
        mask = asciiMasks[bytes[index]];
      } else {
        int codePoint = Utf8.decodeSequence(bytes, index, to);
        if (SearchText.isIgnored(codePoint)) {
          index += Utf8.getSequenceLength(bytes[index]) - 1;
          continue;
        }
        if (codePoint >= Character.MIN_SUPPLEMENTARY_CODE_POINT) {
          state = (state << 1 | startBits) & getMask(Character.highSurrogate(codePoint));
          reached |= state;
          codePoint = Character.lowSurrogate(codePoint);
        }
        if (codePoint >= 0) {
          mask = getMask((char) codePoint);
          index += Utf8.getSequenceLength(bytes[index]) - 1;
        }
      }
      state = (state << 1 | startBits | (state & spaceBits)) & mask;
      reached |= state;
    }
    return reached & endBits;
  }

  private long getMask(char character) {
    return foldedMasks[SearchText.foldCharacter(character) & HASH_MASK];
  }
}
