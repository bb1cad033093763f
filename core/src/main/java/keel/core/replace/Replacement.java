package keel.core.replace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keel.core.NodePlanner;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Replaces each occurrence of {@code find}, which is not empty, in labels and texts. A single space
 * between its words stands for any spaces, including no-break ones.
 *
 * @param isWholeWord whether to skip an occurrence that is part of a longer word or number
 */
public record Replacement(String find, String replace, boolean matchesCase, boolean isWholeWord)
    implements NodePlanner {
  /**
   * What belongs to a number besides its digits, as in 1.5, 1/2, -.5, 1E-6, 10⁻⁶, 1 500, 1 1/2 and
   * 1-1/2. An en dash is a sign only at the start of a word.
   */
  private static final Pattern NUMBER_PUNCTUATION =
      Pattern.compile(
          "(?<=\\d)[.,/⁄'’](?=\\d)"
              + "|(?<=\\d[eE])[\\p{Pd}+−](?=\\d)|[⁺⁻₊₋](?=\\p{No})"
              + "|(?<![\\p{L}\\p{N}])(?!(?<=\\p{N}[\"″])-)[-−.](?=\\.?\\d|[¼-¾⅐-⅞])"
              + "|(?<![^\\s\\h\\p{Ps}\\p{Pi}\\p{Sm}/…:])[\\u2010-\\u2013](?=\\.?\\d|[¼-¾⅐-⅞])"
              + "|(?<=\\d)(?<![/⁄]\\d{1,3}|(?<!\\d)0)[-\\u2010-\\u2013](?=\\d+[/⁄]\\d|[¼-¾⅐-⅞])"
              + "|(?<=(?<![\\p{L}\\p{N}])\\d{1,3})\\h(?=\\d{3}(?!\\d)|\\d+[/⁄]\\d|[¼-¾⅐-⅞])");

  private static final Pattern INNER_SPACES = Pattern.compile("(?<=\\P{Zs})\\p{Zs}++(?=\\P{Zs})");

  /** Returns whether {@code text} has {@code find}, even as part of a word. */
  public boolean occursIn(String text) {
    return findNext(text, 0) >= 0;
  }

  /** Returns the ascending offsets of the occurrences that the replacement changes. */
  public IntList listMatches(String text) {
    IntList offsets = new IntArrayList(0);
    for (int offset = findNext(text, 0); offset >= 0; ) {
      int end = findMatchEnd(text, offset);
      boolean isMatch = !isWholeWord || (isWordEdge(text, offset) && isWordEdge(text, end));
      if (isMatch && !createRange(text, offset).insert().equals(text.substring(offset, end))) {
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
      createRange(node.text(), offsets.getInt(index)).planOperations(node, operations);
    }
    return operations;
  }

  /**
   * Returns the change of the occurrence at {@code offset}. It keeps its own spaces where {@link
   * #find} and {@link #replace} have the same ones.
   */
  public RangeReplacement createRange(String text, int offset) {
    int end = findMatchEnd(text, offset);
    if (text.startsWith(find, offset) || !listSpaces(find).equals(listSpaces(replace))) {
      return new RangeReplacement(offset, end, replace);
    }
    Iterator<String> spaces = listSpaces(text.substring(offset, end)).iterator();
    return new RangeReplacement(
        offset, end, INNER_SPACES.matcher(replace).replaceAll(_ -> spaces.next()));
  }

  private static List<String> listSpaces(String text) {
    return INNER_SPACES.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Replaces the occurrences at the ascending {@code offsets}. */
  private String replaceMatches(String text, IntList offsets) {
    StringBuilder result = new StringBuilder();
    int end = 0;
    for (int offset : offsets.toIntArray()) {
      RangeReplacement range = createRange(text, offset);
      result.append(text, end, offset).append(range.insert());
      end = range.to();
    }
    return result.append(text, end, text.length()).toString();
  }

  private int findNext(String text, int start) {
    for (int offset = start; offset <= text.length() - find.length(); offset++) {
      if (findMatchEnd(text, offset) >= 0) {
        return offset;
      }
    }
    return -1;
  }

  /** Returns the end of the occurrence at {@code offset}, or -1 if there is none. */
  private int findMatchEnd(String text, int offset) {
    int end = offset;
    for (int index = 0; index < find.length(); ) {
      int length = Character.charCount(find.codePointAt(index));
      boolean isSeparator =
          isSpace(find, index)
              && 0 < index
              && index < find.length() - 1
              && !isSpace(find, index - 1)
              && !isSpace(find, index + 1);
      boolean isMatch =
          (isSeparator || find.charAt(index) == ' ')
              ? isSpace(text, end)
              : text.regionMatches(!matchesCase, end, find, index, length);
      if (!isMatch) {
        return -1;
      }
      index += length;
      end += length;
      while (isSeparator && isSpace(text, end)) {
        end++;
      }
    }
    return end;
  }

  private static boolean isSpace(String text, int index) {
    return index < text.length()
        && Character.getType(text.charAt(index)) == Character.SPACE_SEPARATOR;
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
