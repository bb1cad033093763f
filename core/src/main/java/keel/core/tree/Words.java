package keel.core.tree;

import keel.core.state.Text;

/** Finds word boundaries. Peers must agree on them, so they use no Unicode table of the JDK. */
public final class Words {
  /** A word is followed at most this many code units from a change. */
  public static final int MAX_EXTENT = 64;

  private Words() {}

  /** Returns true for ASCII white space, and for the ideographic space, comma and full stop. */
  public static boolean isSeparator(char character) {
    return character <= ' ' || (character >= '\u3000' && character <= '\u3002');
  }

  /** Returns whether a word character is on both sides of {@code offset}. */
  public static boolean spansOffset(CharSequence text, int offset) {
    return offset > 0
        && offset < text.length()
        && !isSeparator(text.charAt(offset - 1))
        && !isSeparator(text.charAt(offset));
  }

  /** Returns the index of the first word character from {@code index} on, or {@code limit}. */
  public static int skipSeparators(Text text, int index, int limit) {
    int start = index;
    while (start < limit && isSeparator(text.charAt(start))) {
      start++;
    }
    return start;
  }

  /** Returns the index after the last word character before {@code index}, or {@code limit}. */
  public static int skipSeparatorsBackward(Text text, int index, int limit) {
    int end = index;
    while (end > limit && isSeparator(text.charAt(end - 1))) {
      end--;
    }
    return end;
  }

  /**
   * Returns the start of the word that ends at or contains {@code index}, at least {@code limit}.
   */
  public static int findStart(Text text, int index, int limit) {
    int start = index;
    while (start > limit
        && !isSeparator(text.charAt(start - 1))
        && (index - start < MAX_EXTENT || Character.isLowSurrogate(text.charAt(start)))) {
      start--;
    }
    return start;
  }

  /**
   * Returns the end of the word that starts at or contains {@code index}, at most {@code limit}.
   */
  public static int findEnd(Text text, int index, int limit) {
    int end = index;
    while (end < limit
        && !isSeparator(text.charAt(end))
        && (end - index < MAX_EXTENT || Character.isLowSurrogate(text.charAt(end)))) {
      end++;
    }
    return end;
  }
}
