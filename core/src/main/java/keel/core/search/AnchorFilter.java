package keel.core.search;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import keel.core.Mark;

/**
 * Skips, eight bytes at a time, UTF-8 text that lacks a term. The anchor is the rarest three
 * consecutive characters of any term. Bytes pass if they have it in ASCII, or have a multibyte
 * character that is ignored, is an object or folds to one of its characters. Immutable.
 */
public final class AnchorFilter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int ANCHOR_LENGTH = 3;

  /** A step reads up to this many bytes after the end of the range. */
  private static final int OVERREAD_BYTES = 2 * Long.BYTES;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final long CASE_BITS = 0x20 * LOW_BITS;

  /** In descending order of frequency in English. A wrong guess costs only time. */
  private static final String COMMON_CHARACTERS = "eaotinsrlhdcumpfgwyb0123456789.-vk";

  private final String anchor;

  /**
   * A pattern has one character of the anchor in all eight bytes. Its mask is 0 if there is none.
   */
  private final long firstPattern;

  private final long secondPattern;
  private final long thirdPattern;
  private final long secondMask;
  private final long thirdMask;

  /** {@code terms} are as {@link SearchText#parseTerms} returns them, and at least one. */
  public AnchorFilter(List<String> terms) {
    String rarest = "";
    for (String term : SearchText.listLiterals(terms)) {
      // Tabs and line breaks fold to a space, so a space has no single ASCII form.
      for (String word : term.split(" ", -1)) {
        for (int from = 0; from < word.length(); from++) {
          String part = word.substring(from, Math.min(word.length(), from + ANCHOR_LENGTH));
          rarest = estimateRarity(part) > estimateRarity(rarest) ? part : rarest;
        }
      }
    }
    anchor = rarest;
    firstPattern = createPattern(0);
    secondPattern = createPattern(1);
    thirdPattern = createPattern(2);
    secondMask = anchor.length() > 1 ? ~CASE_BITS : 0;
    thirdMask = anchor.length() > 2 ? ~CASE_BITS : 0;
  }

  /**
   * Returns the first index from {@code from} on at which the anchor may be, or {@code to}. A
   * string in that range which has all terms has such an index.
   */
  public int findAnchor(byte[] bytes, int from, int to) {
    int wordEnd = Math.min(to, bytes.length - OVERREAD_BYTES);
    for (int index = from; index < to; index++) {
      if (index < wordEnd) {
        index = skipWords(bytes, index, wordEnd);
      }
      if (index < to && startsAnchor(bytes, index, to)) {
        return index;
      }
    }
    return to;
  }

  /** Skips whole words, and bytes, at which neither the anchor nor a multibyte sequence begins. */
  private int skipWords(byte[] bytes, int from, int to) {
    long matchBits = 0;
    int index = from;
    for (long word = (long) WORDS.get(bytes, index); index < to; index += Long.BYTES) {
      long first = word;
      word = (long) WORDS.get(bytes, index + Long.BYTES);
      long second = first >>> 8 | word << 56;
      long third = first >>> 16 | word << 48;
      long differences =
          ((first ^ firstPattern) & ~CASE_BITS)
              | ((second ^ secondPattern) & secondMask)
              | ((third ^ thirdPattern) & thirdMask);
      long zeroBits = (differences - LOW_BITS) & ~differences;
      long leadBits = first & first << 1 & second & ~(second << 1);
      matchBits = (zeroBits | leadBits) & HIGH_BITS;
      if (matchBits != 0) {
        break;
      }
    }
    return matchBits == 0 ? index : index + Long.numberOfTrailingZeros(matchBits) / Byte.SIZE;
  }

  private boolean startsAnchor(byte[] bytes, int start, int to) {
    if (bytes[start] < 0) {
      int codePoint = Utf8.decodeSequence(bytes, start, to);
      return codePoint >= Character.MIN_SUPPLEMENTARY_CODE_POINT
          || SearchText.isIgnored(codePoint)
          || codePoint == Mark.OBJECT_CHARACTER
          || (codePoint >= 0 && anchor.indexOf(SearchText.foldCharacter((char) codePoint)) >= 0);
    }
    for (int offset = 0; offset < anchor.length(); offset++) {
      if (start + offset == to
          || (bytes[start + offset] | 0x20) != (anchor.charAt(offset) | 0x20)) {
        return false;
      }
    }
    return true;
  }

  private long createPattern(int index) {
    return index < anchor.length() ? LOW_BITS * (anchor.charAt(index) & 0xff) : 0;
  }

  private static int estimateRarity(String part) {
    int rarity = 0;
    for (int index = 0; index < part.length(); index++) {
      int rank = COMMON_CHARACTERS.indexOf(part.charAt(index));
      rarity += COMMON_CHARACTERS.length() / 2 + (rank < 0 ? COMMON_CHARACTERS.length() : rank);
    }
    return rarity;
  }
}
