package keel.core.legacy;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.MergeRules;
import keel.core.PinnedUnicode;
import keel.core.text.Words;

/** The English patterns by which formats 2 and 3 recognize a quantity. */
final class Quantities {
  private static final int DIGIT_GROUP_LENGTH = 3;

  private static final Pattern LEADING_GROUP = Pattern.compile("[-+−±~<>≤≥(]*[0-9]{1,3}");

  private static final String NUMERAL_REGEX = "[-+−±~<>≤≥(Øø⌀.]{0,3}[0-9¼-¾⅐-⅞]";
  private static final String OPERAND_REGEX = "(?<!\\S)" + NUMERAL_REGEX + "\\S{0,15}(?<![.,;:!?])";
  private static final String TOLERANCE_REGEX = "\\(?(?:±|\\+/[-−])";
  private static final String OPERATOR_REGEX = "(?:" + TOLERANCE_REGEX + "|[-+−–×x/÷…]|to)";

  /** The start of a fraction or a signed tolerance. */
  private static final String SUFFIX_REGEX =
      "(?:[0-9]+[/⁄][0-9]|[¼-¾⅐-⅞]|(?:[-+−]|" + TOLERANCE_REGEX + ")\\.?[0-9])";

  /**
   * A space inside one number: {@code 1 500}, {@code 2 1/2}, {@code 10 to 20}, {@code 55 ± 4} or
   * {@code 55 Nm ± 4}.
   */
  private static final Pattern GROUP_SEPARATOR =
      Pattern.compile(
          Stream.of(
                  "(?=[0-9]{3}(?![0-9]))(?<=(?<!\\S)[-+−±~<>≤≥(]{0,3}[0-9]{1,3} )",
                  "(?=%s|%s %s|\\S{1,8}(?<![.!?]) %s)(?<=%s )"
                      .formatted(
                          SUFFIX_REGEX,
                          OPERATOR_REGEX,
                          NUMERAL_REGEX,
                          TOLERANCE_REGEX,
                          OPERAND_REGEX),
                  "(?=%s)(?<=%s %s |%s )"
                      .formatted(NUMERAL_REGEX, OPERAND_REGEX, OPERATOR_REGEX, TOLERANCE_REGEX),
                  "(?=%s)(?<=%s \\S{1,8}(?<![.!?]) )".formatted(TOLERANCE_REGEX, OPERAND_REGEX))
              .collect(Collectors.joining("|", " (?:", ")")));

  private static final Pattern NUMBER_PART =
      Pattern.compile(
          "%s|(?:%s|%s)\\S*(?<![.!?])".formatted(OPERATOR_REGEX, NUMERAL_REGEX, SUFFIX_REGEX));

  /** A word that says how the next number applies. */
  private static final Pattern QUALIFIER =
      Pattern.compile(
          "(?i)\\(?(?:above|below|over|under|(?:max|min)(?:\\.|imum)?|least|most|than|within|beyond"
              + "|about|approx(?:\\.|imately)?|exactly|plus|minus|at|to|by|from|until|before|after"
              + "|every|[-+−±~≈<>≤≥=]{1,2})");

  /** Those that stand before a number. */
  private static final Pattern ABBREVIATION =
      Pattern.compile(
          "(?i)\\(?(max|min|approx|appr|abt|ca|nos?|nr|figs?|ref|tol|dia|diam|qty|nom|incl|excl|avg|temp"
              + "|vol|pos|rev|sect?|para|chap|ch|tab|pp?|art|dwg|cyl|wt|resp|cf|e\\.g|i\\.e)\\.");

  private Quantities() {}

  /** Returns {@code text} with no-break spaces in numbers such as {@code 1 500}. */
  static String joinDigitGroups(String text) {
    return GROUP_SEPARATOR.matcher(text).replaceAll("\u00a0");
  }

  /**
   * Returns whether replacing {@code oldText} by {@code newText} changes a word that forms a
   * quantity with {@code text}. They follow it if {@code isAfter}, with {@code middle} in between.
   */
  static boolean changesQuantity(
      String text, String middle, String oldText, String newText, boolean isAfter) {
    List<String> words = Words.split(oldText);
    return !words.isEmpty()
        && (!isAfter || mayStartQuantity(text))
        && !Words.split(newText).contains(isAfter ? words.getFirst() : words.getLast())
        // Erasing a space or a full stop can form a quantity too.
        && Stream.of(
                oldText,
                PinnedUnicode.isBlank(middle)
                        && (Words.hasWesternDigit(oldText) || !Words.hasWesternDigit(newText))
                    ? newText
                    : "")
            .anyMatch(
                other ->
                    isAfter
                        ? formsQuantity(text, middle, other)
                        : formsQuantity(other, middle, text));
  }

  /** Returns whether the last word of {@code text} is a number or a {@link #QUALIFIER}. */
  static boolean mayStartQuantity(String text) {
    String word = text.substring(Words.findStart(text, text.length()));
    return Words.hasWesternDigit(word) || QUALIFIER.matcher(word).matches();
  }

  /**
   * Returns whether {@code text} may be a new word that is being typed in front of {@code word}.
   */
  static boolean isPrefixed(String word, String text) {
    return text.endsWith(word) && !Words.hasWesternDigit(word);
  }

  /**
   * Returns whether the last word of {@code left}, {@code middle} and the first word of {@code
   * right} are one number, a number and the word beside it, or a qualifier, a number and its unit.
   */
  static boolean formsQuantity(String left, String middle, String right) {
    List<String> leftWords = Words.split(left);
    List<String> rightWords = Words.split(right);
    if (leftWords.isEmpty() || rightWords.isEmpty()) {
      return false;
    }
    String text = leftWords.getLast() + middle + rightWords.getFirst();
    List<String> words = Words.split(joinDigitGroups(String.join(" ", Words.split(text))));
    if (words.size() == 3
        && QUALIFIER.matcher(words.getFirst()).matches()
        && Words.hasWesternDigit(words.get(1))) {
      words.removeFirst();
    }
    return words.size() <= 2
        && Words.hasWesternDigit(text)
        && (words.size() == 1 || !endsSentence(words.getFirst(), MergeRules.FORMAT_3));
  }

  static boolean endsSentence(String word, MergeRules rules) {
    return word.endsWith("!")
        || word.endsWith("?")
        || (word.endsWith(".")
            && (rules == MergeRules.FORMAT_2 || !ABBREVIATION.matcher(word).matches()));
  }

  /** Returns whether {@code word} can be any part of a number such as {@code 1 500 ± 5}. */
  static boolean mayBeGroup(String word) {
    return NUMBER_PART.matcher(word).matches() || isDigitGroup(word, MergeRules.FORMAT_3);
  }

  /** Returns whether {@code word} can be the first group of a number such as {@code -1 500}. */
  static boolean isLeadingGroup(String word) {
    return LEADING_GROUP.matcher(word).matches();
  }

  /** Returns whether {@code word} can continue a number such as {@code 1 500}. */
  static boolean isDigitGroup(String word, MergeRules rules) {
    return word.chars().takeWhile(Words::isWesternDigit).count() == DIGIT_GROUP_LENGTH
        && (word.length() == DIGIT_GROUP_LENGTH || rules != MergeRules.FORMAT_2);
  }
}
