package keel.core;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Replaces each occurrence of {@code find}, which is not empty, in labels and texts.
 *
 * @param isWholeWord whether to skip an occurrence that is part of a longer word or number
 */
public record Replacement(String find, String replace, boolean matchesCase, boolean isWholeWord)
    implements NodePlanner {
  /** What belongs to a number besides its digits, as in 1.5, 1/2, -.5, 1 500 and 1 1/2. */
  private static final Pattern NUMBER_PUNCTUATION =
      Pattern.compile(
          "(?<=\\d)[.,/⁄'’](?=\\d)"
              + "|(?<![\\p{L}\\p{N}])[-−.](?=\\.?\\d)"
              + "|(?<=(?<![\\p{L}\\p{N}])\\d{1,3})\\h(?=\\d{3}(?!\\d)|\\d+[/⁄]\\d|[¼-¾⅐-⅞])");

  /** Returns whether {@code text} has {@code find}, even as part of a word. */
  public boolean occursIn(String text) {
    return findNext(text, 0) >= 0;
  }

  /** Returns the ascending offsets of the occurrences that differ from {@link #replace}. */
  public IntList listMatches(String text) {
    IntList offsets = new IntArrayList(0);
    for (int offset = findNext(text, 0); offset >= 0; ) {
      int end = offset + find.length();
      boolean isMatch = !isWholeWord || (isWordEdge(text, offset) && isWordEdge(text, end));
      if (isMatch && !(find.length() == replace.length() && text.startsWith(replace, offset))) {
        offsets.add(offset);
      }
      offset = findNext(text, isMatch ? end : offset + 1);
    }
    return offsets;
  }

  /**
   * Returns the operations for {@code node}. New text gets the marks of the first old character.
   */
  @Override
  public List<Operation> planOperations(NodeView node) {
    List<Operation> operations = new ArrayList<>();
    String label = replaceMatches(node.label(), listMatches(node.label()));
    if (!label.equals(node.label())) {
      operations.add(new Operation.Relabel(node.id(), label, node.label()));
    }
    IntList offsets = listMatches(node.text());
    for (int index = offsets.size() - 1; index >= 0; index--) {
      createRange(offsets.getInt(index)).planOperations(node, operations);
    }
    return operations;
  }

  /** Returns the change of the occurrence at {@code offset}. */
  public RangeReplacement createRange(int offset) {
    return new RangeReplacement(offset, offset + find.length(), replace);
  }

  /** Replaces the occurrences at the ascending {@code offsets}. */
  public String replaceMatches(String text, IntList offsets) {
    StringBuilder result = new StringBuilder();
    int end = 0;
    for (int offset : offsets.toIntArray()) {
      result.append(text, end, offset).append(replace);
      end = offset + find.length();
    }
    return result.append(text, end, text.length()).toString();
  }

  private int findNext(String text, int start) {
    if (matchesCase) {
      return text.indexOf(find, start);
    }
    for (int offset = start; offset <= text.length() - find.length(); offset++) {
      if (text.regionMatches(true, offset, find, 0, find.length())) {
        return offset;
      }
    }
    return -1;
  }

  private static boolean isWordEdge(String text, int offset) {
    return offset == 0
        || offset == text.length()
        || !isInWord(text, offset - 1)
        || !isInWord(text, offset);
  }

  private static boolean isInWord(String text, int index) {
    char character = text.charAt(index);
    if (NUMBER_PUNCTUATION
        .matcher(text)
        .region(index, index + 1)
        .useTransparentBounds(true)
        .matches()) {
      return true;
    }
    int codePoint =
        Character.isLowSurrogate(character)
            ? text.codePointBefore(index + 1)
            : text.codePointAt(index);
    return Character.isLetterOrDigit(codePoint)
        || Character.getType(codePoint) == Character.OTHER_NUMBER
        || Character.getType(codePoint) == Character.NON_SPACING_MARK;
  }
}
