package keel.formats.xml;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keel.core.Mark;
import keel.core.replace.RangeReplacement;

/**
 * Carries the marks of a text over to an edited copy of it, which has none. Equal words are matched
 * first, and then equal characters at the ends of what lies between them. Used once.
 */
final class TextAlignment {
  private static final Pattern TOKEN = Pattern.compile("[\\p{L}\\p{N}]+|\\S");

  /** Bounds the table of the longest common subsequence. Past it, only the ends are matched. */
  private static final int MAX_TABLE_SIZE = 1 << 20;

  private final String source;
  private final List<Mark> sourceMarks;
  private final String newText;

  /** The characters of the source that the edit saw, and the source offset of each. */
  private final StringBuilder oldText = new StringBuilder();

  private final List<Integer> sourceOffsets = new ArrayList<>();

  /** For each source character, the new offsets of a mark that starts or ends with it. */
  private final int[] starts;

  private final int[] ends;

  private final StringBuilder result = new StringBuilder();
  private int copiedLength;

  private TextAlignment(InlineContent content, String plainText, String newText) {
    source = content.text();
    sourceMarks = content.marks();
    this.newText = newText;
    starts = new int[source.length()];
    ends = new int[source.length()];
    for (int offset = 0;
        offset < source.length() && oldText.length() < plainText.length();
        offset++) {
      if (source.charAt(offset) == plainText.charAt(oldText.length())
          || (source.charAt(offset) < ' ' && plainText.charAt(oldText.length()) == ' ')) {
        oldText.append(plainText.charAt(oldText.length()));
        sourceOffsets.add(offset);
      }
    }
  }

  /**
   * Applies the change from {@code plainText}, a subsequence of the text of {@code content}, to
   * {@code newText}. The other characters, such as objects, stay.
   */
  static InlineContent applyChange(InlineContent content, String plainText, String newText) {
    TextAlignment alignment = new TextAlignment(content, plainText, newText);
    alignment.replaceChangedWords();
    List<Mark> marks = new ArrayList<>();
    for (Mark mark : content.marks()) {
      int from = alignment.starts[mark.from()];
      int to = alignment.ends[mark.to() - 1];
      if (from < to) {
        marks.add(new Mark(from, to, mark.type(), mark.attributes()));
      }
    }
    return new InlineContent(alignment.result.toString(), marks);
  }

  private void replaceChangedWords() {
    List<MatchResult> oldWords = TOKEN.matcher(oldText).results().toList();
    List<MatchResult> newWords = TOKEN.matcher(newText).results().toList();
    if ((long) oldWords.size() * newWords.size() > MAX_TABLE_SIZE) {
      oldWords = List.of();
    }
    int[][] lengths = new int[oldWords.size() + 1][newWords.size() + 1];
    for (int row = oldWords.size() - 1; row >= 0; row--) {
      String word = oldWords.get(row).group();
      for (int column = newWords.size() - 1; column >= 0; column--) {
        lengths[row][column] =
            word.equals(newWords.get(column).group())
                ? lengths[row + 1][column + 1] + 1
                : Math.max(lengths[row + 1][column], lengths[row][column + 1]);
      }
    }
    int oldStart = 0;
    int newStart = 0;
    for (int row = 0, column = 0; lengths[row][column] > 0; ) {
      if (oldWords.get(row).group().equals(newWords.get(column).group())) {
        replaceWords(oldStart, oldWords.get(row).start(), newStart, newWords.get(column).start());
        oldStart = oldWords.get(row++).end();
        newStart = newWords.get(column++).end();
      } else if (lengths[row + 1][column] >= lengths[row][column + 1]) {
        row++;
      } else {
        column++;
      }
    }
    replaceWords(oldStart, oldText.length(), newStart, newText.length());
    copySource(source.length());
  }

  /** Equally many words replace each other one by one. */
  private void replaceWords(int oldStart, int oldEnd, int newStart, int newEnd) {
    List<MatchResult> oldWords = TOKEN.matcher(oldText).region(oldStart, oldEnd).results().toList();
    List<MatchResult> newWords = TOKEN.matcher(newText).region(newStart, newEnd).results().toList();
    for (int index = 0; oldWords.size() == newWords.size() && index < oldWords.size(); index++) {
      replaceDifference(oldStart, oldWords.get(index).end(), newStart, newWords.get(index).end());
      oldStart = oldWords.get(index).end();
      newStart = newWords.get(index).end();
    }
    replaceDifference(oldStart, oldEnd, newStart, newEnd);
  }

  private void replaceDifference(int oldStart, int oldEnd, int newStart, int newEnd) {
    while (oldStart < oldEnd
        && newStart < newEnd
        && oldText.codePointAt(oldStart) == newText.codePointAt(newStart)) {
      oldStart = oldText.offsetByCodePoints(oldStart, 1);
      newStart = newText.offsetByCodePoints(newStart, 1);
    }
    while (oldStart < oldEnd
        && newStart < newEnd
        && oldText.codePointBefore(oldEnd) == newText.codePointBefore(newEnd)) {
      oldEnd = oldText.offsetByCodePoints(oldEnd, -1);
      newEnd = newText.offsetByCodePoints(newEnd, -1);
    }
    String replacement = newText.substring(newStart, newEnd);
    if (oldStart < oldEnd) {
      int distance = oldStart - sourceOffsets.get(oldStart);
      for (RangeReplacement part :
          new RangeReplacement(oldStart, oldEnd, replacement)
              .separateExponent(
                  oldText.toString(),
                  sourceMarks.stream().map(mark -> mark.shift(distance)).toList())) {
        if (part.from() == part.to()) {
          insertText(part.from(), part.insert());
        } else {
          replaceCharacters(sourceOffsets.subList(part.from(), part.to()), part.insert());
        }
      }
    } else if (!replacement.isEmpty()) {
      insertText(oldStart, replacement);
    }
  }

  /** A suffix of a word precedes the objects after that word, and a new word follows them. */
  private void insertText(int oldOffset, String text) {
    if (oldOffset > 0 && oldText.charAt(oldOffset - 1) != ' ' && !text.startsWith(" ")) {
      copySource(sourceOffsets.get(oldOffset - 1) + 1);
    } else if (oldOffset > 0) {
      copySource(oldOffset < oldText.length() ? sourceOffsets.get(oldOffset) : source.length());
    }
    result.append(text).append(oldText.isEmpty() && !source.isEmpty() ? " " : "");
  }

  /** Only a mark over all of {@code offsets} covers {@code replacement}. */
  private void replaceCharacters(List<Integer> offsets, String replacement) {
    copySource(offsets.getFirst());
    int start = result.length();
    int end = result.append(replacement).length();
    for (int offset : offsets) {
      copySource(offset);
      starts[offset] = offset == offsets.getFirst() ? start : result.length();
      ends[offset] = offset == offsets.getLast() || result.length() > end ? result.length() : start;
      copiedLength++;
      boolean separatesObject =
          source.startsWith(" " + Mark.OBJECT_CHARACTER, offset)
              || source.startsWith(Mark.OBJECT_CHARACTER + " ", offset - 1);
      if (separatesObject
          && oldText.length() < source.length()
          && !result.isEmpty()
          && result.charAt(result.length() - 1) != ' ') {
        result.append(' ');
      }
    }
  }

  private void copySource(int end) {
    for (; copiedLength < end; copiedLength++) {
      starts[copiedLength] = result.length();
      ends[copiedLength] = result.append(source.charAt(copiedLength)).length();
    }
  }
}
