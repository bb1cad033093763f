package keel.core.replace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Divides a text and its replacement into words, numbers and single characters. A number is divided
 * only as finely as the marks inside it require.
 */
final class NumberTokens {
  private static final String SIGN_REGEX = "(?:(?<![\\p{L}\\p{N}])[-+−.])?";
  private static final String RANGE_REGEX = "\\p{N}(?:[-–/.,\\p{N}]*\\p{N})?";

  /** Matches the separator in 1 500, 1'500 or 1 1/2, but not in M8 500 or 2 50. */
  private static final String GROUP_SEPARATOR_REGEX =
      "(?<=(?<![\\p{L}\\p{N}])\\p{N}{1,3})[\\p{Zs}'’]"
          + "(?=\\p{N}{3}(?!\\p{N})|\\p{N}+/\\p{N}|[¼-¾⅐-⅞])";

  private static final Pattern GROUP_SEPARATOR = Pattern.compile(GROUP_SEPARATOR_REGEX);

  /** By level: a grouped number, a signed range or fraction, a decimal, a single digit. */
  private static final List<Pattern> TOKEN_PATTERNS =
      List.of(
          compileTokenPattern(
              SIGN_REGEX + RANGE_REGEX + "(?:" + GROUP_SEPARATOR_REGEX + RANGE_REGEX + "){0,16}"),
          compileTokenPattern(SIGN_REGEX + RANGE_REGEX),
          compileTokenPattern("\\p{N}(?:[.,\\p{N}]*\\p{N})?"),
          compileTokenPattern("\\p{N}"));

  /** The tokens of one number with its sign, and the {@code words} since the previous number. */
  record Operand(int start, int end, String words) {
    boolean hasSimilarSeparator(Operand other) {
      return words.isEmpty() || other.words.isEmpty() || words.equals(other.words);
    }
  }

  final List<String> oldTokens;
  final List<String> newTokens;

  /** The offsets between tokens, by level. */
  private final List<BitSet> oldBoundaries;

  private final List<BitSet> newBoundaries;

  /** For each old character, the level that its number requires. */
  private final int[] levels;

  /** {@code markEdges} has the offsets in {@code oldText} at which a mark starts or ends. */
  NumberTokens(String oldText, BitSet markEdges, String newText) {
    oldBoundaries = listBoundaries(oldText);
    newBoundaries = listBoundaries(newText);
    levels = new int[oldText.length()];
    for (MatchResult number : listNumbers(oldText)) {
      int level = 0;
      for (int offset = number.start(); offset < number.end(); offset++) {
        while (markEdges.get(offset)
            && level < TOKEN_PATTERNS.size() - 1
            && !oldBoundaries.get(level).get(offset)) {
          level++;
        }
      }
      Arrays.fill(levels, number.start(), number.end(), level);
    }
    Pattern finest = TOKEN_PATTERNS.get(Arrays.stream(levels).max().orElse(0));
    oldTokens = finest.matcher(oldText).results().map(MatchResult::group).toList();
    newTokens = finest.matcher(newText).results().map(MatchResult::group).toList();
  }

  /** Returns the undivided numbers of {@code text}. */
  static List<MatchResult> listNumbers(String text) {
    return TOKEN_PATTERNS
        .getFirst()
        .matcher(text)
        .results()
        .filter(token -> token.group(1) != null)
        .toList();
  }

  /** Returns the numbers in a range of {@code tokens}, or none if a token is part of a number. */
  static List<Operand> listOperands(List<String> tokens, int start, int end) {
    List<Operand> operands = new ArrayList<>();
    StringBuilder words = new StringBuilder();
    for (int index = start; index < end; index++) {
      if (startsWith(tokens, index, Character::isLetter)) {
        words.append(tokens.get(index));
      } else if (startsWith(tokens, index, Character::isDigit)
          && !startsWith(tokens, index - 1, Character::isLetter)) {
        if (startsWith(tokens, index - 1, Character::isDigit)
            || startsWith(tokens, index + 1, Character::isDigit)
            || isAfterGroupSeparator(tokens, index)) {
          return List.of();
        }
        boolean hasSign =
            index > start
                && "-+−.".contains(tokens.get(index - 1))
                && !startsWith(tokens, index - 2, Character::isLetterOrDigit);
        operands.add(new Operand(hasSign ? index - 1 : index, index + 1, words.toString()));
        words.setLength(0);
      }
    }
    return operands;
  }

  /** Returns the words in a range of {@code tokens}, with an empty string for each number. */
  static List<String> listWords(List<String> tokens, int start, int end) {
    return tokens.subList(start, end).stream()
        .filter(token -> token.codePoints().anyMatch(Character::isLetterOrDigit))
        .map(token -> Character.isLetter(token.codePointAt(0)) ? token : "")
        .toList();
  }

  private static boolean isAfterGroupSeparator(List<String> tokens, int index) {
    return index >= 2
        && GROUP_SEPARATOR
            .matcher(String.join("", tokens.subList(index - 2, Math.min(tokens.size(), index + 3))))
            .find();
  }

  private static boolean startsWith(List<String> tokens, int index, IntPredicate isAccepted) {
    return index >= 0 && index < tokens.size() && isAccepted.test(tokens.get(index).codePointAt(0));
  }

  /** Returns whether a common run of {@code length} characters divides no number needlessly. */
  boolean acceptsRun(int oldStart, int newStart, int length) {
    return isBoundary(levels[oldStart], oldStart, newStart)
        && isBoundary(levels[oldStart + length - 1], oldStart + length, newStart + length);
  }

  private boolean isBoundary(int level, int oldOffset, int newOffset) {
    return oldBoundaries.get(level).get(oldOffset) && newBoundaries.get(level).get(newOffset);
  }

  private static List<BitSet> listBoundaries(String text) {
    return TOKEN_PATTERNS.stream()
        .map(
            pattern -> {
              BitSet boundaries = new BitSet();
              boundaries.set(0);
              pattern.matcher(text).results().forEach(token -> boundaries.set(token.end()));
              return boundaries;
            })
        .toList();
  }

  private static Pattern compileTokenPattern(String numberRegex) {
    return Pattern.compile("(" + numberRegex + ")|[\\p{L}\\p{M}]+|.", Pattern.DOTALL);
  }
}
