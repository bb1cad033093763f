package keel.core.search;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Rejects, eight bytes at a time, most UTF-8 bytes that lack a term. The anchor is the rarest three
 * consecutive characters of any term. Bytes pass if they have it in ASCII, or have a multibyte
 * character that folds to one of its characters. Immutable.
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
    for (String term : terms) {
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

  /** Returns false only if a term is absent from {@code from} to {@code to}, exclusive. */
  public boolean mayHaveTerms(byte[] bytes, int from, int to) {
    if (to + OVERREAD_BYTES > bytes.length) {
      return true;
    }
    for (int index = skipWords(bytes, from, to);
        index < to;
        index = skipWords(bytes, index + Long.BYTES, to)) {
      for (int start = index; start < index + Long.BYTES && start < to; start++) {
        if (startsAnchor(bytes, start, to)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the start of the first word in which the anchor or a multibyte sequence may begin. */
  private int skipWords(byte[] bytes, int from, int to) {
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
      long leadBits = first & first << 1 & second;
      // The first term marks the bytes in which differences is 0.
      if (((((differences - LOW_BITS) & ~differences) | leadBits) & HIGH_BITS) != 0) {
        break;
      }
    }
    return index;
  }

  private boolean startsAnchor(byte[] bytes, int start, int to) {
    if (bytes[start] < 0) {
      int codePoint = Utf8.decodeSequence(bytes, start, to);
      return codePoint >= Character.MIN_SUPPLEMENTARY_CODE_POINT
          || (codePoint >= 0 && anchor.indexOf(SearchText.foldCharacter((char) codePoint)) >= 0);
    }
    for (int offset = 0; offset < anchor.length(); offset++) {
      if ((bytes[start + offset] | 0x20) != (anchor.charAt(offset) | 0x20)) {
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
