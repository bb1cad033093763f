package keel.formats.presentation;

import java.util.List;
import java.util.Locale;

/**
 * The automatic number of a node.
 *
 * @param shown as it precedes the node, such as "b" or "Part II"
 * @param name as a reference names the node, such as "Step 2.b" or "Chapter 3"
 * @param path what the numbers within the node start with, such as "2.b" or "II"
 */
public record Numeral(String shown, String name, String path) {
  static final Numeral NONE = new Numeral("", "", "");

  private static final List<String> NUMERATIONS = List.of("arabic", "loweralpha", "lowerroman");
  private static final int MAX_ROMAN_VALUE = 3999;
  private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
  private static final String[] ROMAN_DIGITS = {
    "M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I"
  };

  boolean isEmpty() {
    return shown.isEmpty();
  }

  /** Returns the numeration of a list within {@code depth} numbered items. */
  public static String getDefaultNumeration(int depth) {
    return NUMERATIONS.get(depth % NUMERATIONS.size());
  }

  /** Formats {@code ordinal} in a {@code numeration} of DocBook; an unknown one is arabic. */
  public static String formatOrdinal(int ordinal, String numeration) {
    String text =
        switch (ordinal < 1 || ordinal > MAX_ROMAN_VALUE ? "" : numeration) {
          case "loweralpha", "upperalpha" -> formatLetters(ordinal);
          case "lowerroman", "upperroman" -> formatRoman(ordinal);
          default -> Integer.toString(ordinal);
        };
    return numeration.startsWith("lower") ? text.toLowerCase(Locale.ROOT) : text;
  }

  private static String formatRoman(int number) {
    StringBuilder digits = new StringBuilder();
    int remainder = number;
    for (int index = 0; index < ROMAN_VALUES.length; index++) {
      digits.repeat(ROMAN_DIGITS[index], remainder / ROMAN_VALUES[index]);
      remainder %= ROMAN_VALUES[index];
    }
    return digits.toString();
  }

  private static String formatLetters(int number) {
    return (number > 26 ? formatLetters((number - 1) / 26) : "") + (char) ('A' + (number - 1) % 26);
  }
}
