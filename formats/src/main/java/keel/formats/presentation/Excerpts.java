package keel.formats.presentation;

import java.util.List;
import java.util.function.IntPredicate;

/** Truncates text without dividing a word, a number or a quantity. */
public final class Excerpts {
  private static final int MAX_SUMMARY_LENGTH = 120;

  /** The characters after a digit that may belong to its unit or range, as in "55 lbf ft". */
  private static final int QUANTITY_SUFFIX_LENGTH = 8;

  private Excerpts() {}

  /** Truncates {@code text} to the length of a summary. */
  public static String shortenText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_SUMMARY_LENGTH
        ? text
        : text.substring(0, findBoundary(text, text.offsetByCodePoints(0, MAX_SUMMARY_LENGTH), 0))
            + "…";
  }

  /**
   * Returns the first offset from {@code start} towards {@code limit} at which {@code text} can be
   * truncated, or else {@code limit}. Only text without spaces is truncated between letters.
   */
  public static int findBoundary(String text, int start, int limit) {
    IntPredicate isSpace = offset -> Character.isWhitespace(text.charAt(offset));
    List<IntPredicate> preferences =
        List.of(
            isSpace.and(offset -> !hasDigit(text, offset - QUANTITY_SUFFIX_LENGTH, offset)),
            isSpace.and(offset -> !hasDigit(text, offset - 1, offset)),
            offset ->
                Character.isLetter(text.codePointAt(offset))
                    && !hasDigit(text, offset - QUANTITY_SUFFIX_LENGTH, offset));
    for (IntPredicate isBoundary : preferences) {
      for (int offset = start; offset != limit; offset += Integer.signum(limit - start)) {
        if (offset == 0 || offset == text.length() || isBoundary.test(offset)) {
          return offset;
        }
      }
    }
    return limit;
  }

  private static boolean hasDigit(String text, int start, int end) {
    return text.substring(Math.max(0, start), end).codePoints().anyMatch(Character::isDigit);
  }
}
