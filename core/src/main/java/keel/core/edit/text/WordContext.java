package keel.core.edit.text;

import java.util.List;
import keel.core.text.Words;

/**
 * The text on each side of a range: the rest of the word at its edge, and the next word. An undo
 * compares these with what its edit left, so that it gives only words that their author has seen.
 */
public record WordContext(String before, String after) {
  /** Bounds the size of an inverse in a text without spaces. */
  private static final int MAX_LENGTH = 64;

  static WordContext of(CharSequence text, int from, int to) {
    return new WordContext(readBefore(text, from), readAfter(text, to));
  }

  static String readBefore(CharSequence text, int offset) {
    int windowStart = Math.max(0, offset - MAX_LENGTH);
    windowStart += windowStart > 0 && Character.isLowSurrogate(text.charAt(windowStart)) ? 1 : 0;
    String window = text.subSequence(windowStart, offset).toString();
    int end = Words.findStart(window, window.length());
    while (end > 0 && Words.isSeparator(window.charAt(end - 1))) {
      end--;
    }
    return window.substring(Words.findStart(window, end));
  }

  static String readAfter(CharSequence text, int offset) {
    int windowEnd = Math.min(text.length(), offset + MAX_LENGTH);
    windowEnd -=
        windowEnd < text.length() && Character.isLowSurrogate(text.charAt(windowEnd)) ? 1 : 0;
    String window = text.subSequence(offset, windowEnd).toString();
    int start = Words.findEnd(window, 0);
    while (start < window.length() && Words.isSeparator(window.charAt(start))) {
      start++;
    }
    return window.substring(0, Words.findEnd(window, start));
  }

  boolean hasEdgeWordsOf(WordContext other) {
    return getEdgeWord(reverse(before)).equals(getEdgeWord(reverse(other.before)))
        && getEdgeWord(after).equals(getEdgeWord(other.after));
  }

  /** Returns whether no word spans this point, or else the word that spanned {@code earlier}. */
  boolean keepsWordOf(WordContext earlier) {
    String left = getEdgeWord(reverse(before));
    String right = getEdgeWord(after);
    return left.isEmpty()
        || right.isEmpty()
        || (left.equals(getEdgeWord(reverse(earlier.before)))
            && right.equals(getEdgeWord(earlier.after)));
  }

  /**
   * Returns whether no number adjoins a word across this point, unless it did at {@code earlier}.
   */
  boolean keepsQuantityOf(WordContext earlier) {
    String left = getFirstWord(reverse(before));
    String right = getFirstWord(after);
    return left.isEmpty()
        || right.isEmpty()
        || !Words.hasDigit(left + right)
        || (left.equals(getFirstWord(reverse(earlier.before)))
            && right.equals(getFirstWord(earlier.after)));
  }

  /**
   * Returns whether replacing {@code current} here by {@code restored} gives no other word, and no
   * other number with its neighbour, than it would have given between {@code earlier}.
   */
  boolean allowsReplacement(String current, String restored, WordContext earlier) {
    return allowsAtEnd(current, restored, earlier)
        && mirror().allowsAtEnd(reverse(current), reverse(restored), earlier.mirror());
  }

  private boolean allowsAtEnd(String current, String restored, WordContext earlier) {
    if (after.equals(earlier.after)) {
      return true;
    }
    boolean endsInWord = endsInWord(before + restored);
    if ((endsInWord || endsInWord(before + current))
        && !getEdgeWord(after).equals(getEdgeWord(earlier.after))) {
      return false;
    }
    int ownLength = endsInWord ? getEdgeWord(after).length() : 0;
    String own = getFirstWord(reverse(before + restored + after.substring(0, ownLength)));
    String neighbor = getFirstWord(after.substring(ownLength));
    return neighbor.equals(getFirstWord(earlier.after.substring(ownLength)))
        || own.isEmpty()
        || neighbor.isEmpty()
        || !Words.hasDigit(own + neighbor);
  }

  private WordContext mirror() {
    return new WordContext(reverse(after), reverse(before));
  }

  private static boolean endsInWord(String text) {
    return !text.isEmpty() && !Words.isSeparator(text.charAt(text.length() - 1));
  }

  /** Returns the word characters at the very start of {@code text}. */
  private static String getEdgeWord(String text) {
    return text.substring(0, Words.findEnd(text, 0));
  }

  private static String getFirstWord(String text) {
    List<String> words = Words.split(text);
    return words.isEmpty() ? "" : words.getFirst();
  }

  private static String reverse(String text) {
    return new StringBuilder(text).reverse().toString();
  }
}
