package keel.core.tree;

/**
 * Finds the extent of a word in the text that a node shows. A word is compound if it has several
 * pieces, each with its own word change: the digit groups of a number such as {@code 1 500}, or the
 * parts that a join has put together. An edit of one piece records a change on all of them.
 */
public final class CompoundWords {
  private static final int GROUP_LENGTH = 3;

  private CompoundWords() {}

  /** Returns the start of the word that ends at or contains {@code offset}. */
  public static int findStart(CharSequence text, int offset) {
    int start = offset;
    while (offset - start < Words.MAX_EXTENT && isInWord(text, start - 1)) {
      start--;
    }
    return start;
  }

  /** Returns the end of the word that starts at or contains {@code offset}. */
  public static int findEnd(CharSequence text, int offset) {
    int end = offset;
    while (end - offset < Words.MAX_EXTENT && isInWord(text, end)) {
      end++;
    }
    return end;
  }

  /** Returns whether the characters on both sides of {@code offset} are in one word. */
  public static boolean spansOffset(CharSequence text, int offset) {
    return isInWord(text, offset - 1) && isInWord(text, offset);
  }

  /** Returns false also for an {@code index} outside {@code text}. */
  public static boolean isInWord(CharSequence text, int index) {
    if (index < 0 || index >= text.length()) {
      return false;
    }
    char character = text.charAt(index);
    return character == ' ' ? separatesDigitGroups(text, index) : !Words.isSeparator(character);
  }

  private static boolean separatesDigitGroups(CharSequence text, int index) {
    int leftCount = countDigits(text, index - 1, -1);
    return leftCount > 0
        && leftCount <= GROUP_LENGTH
        && !isLetter(text, index - leftCount - 1) // As in "M12 150 Nm".
        && countDigits(text, index + 1, 1) == GROUP_LENGTH;
  }

  private static int countDigits(CharSequence text, int start, int direction) {
    int count = 0;
    while (count <= GROUP_LENGTH && isInRange(text, start + direction * count, '0', '9')) {
      count++;
    }
    return count;
  }

  private static boolean isLetter(CharSequence text, int index) {
    return isInRange(text, index, 'a', 'z') || isInRange(text, index, 'A', 'Z');
  }

  private static boolean isInRange(CharSequence text, int index, char first, char last) {
    char character = index >= 0 && index < text.length() ? text.charAt(index) : 0;
    return character >= first && character <= last;
  }
}
