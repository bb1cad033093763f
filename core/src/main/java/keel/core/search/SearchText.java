package keel.core.search;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Matching for search: a term matches anywhere in a text, ignoring case, accents and typographic
 * variants such as × for x. Folding maps one code unit to one, and a match skips combining accents
 * and invisible characters, repeated spaces, and the spaces in "M16 × 1.5". A term spells ½ as 1/2,
 * and matches both.
 */
public final class SearchText {
  private static final String FRACTIONS = "¼½¾⅐⅑⅒⅓⅔⅕⅖⅗⅘⅙⅚⅛⅜⅝⅞";

  /** In a term, where superscript digits follow a number. It matches "^" or nothing. */
  private static final String EXPONENT_MARKER = "⌃";

  private static final Pattern EXPONENT_START = Pattern.compile("(?<=\\d)(?=[⁺⁻]?[⁰¹²³⁴-⁹])");
  private static final Pattern SPACED_PRODUCT = Pattern.compile("(?<=\\d) *x *(?=\\d)");

  /**
   * The characters of a term that a matching text may spell in another way, or put spaces beside.
   */
  private static final Pattern VARIABLE_CHARACTERS =
      Pattern.compile("(?<=\\d)x| ?\\d(?=/)|(?<=/)\\d+|(?<=\\d)" + EXPONENT_MARKER);

  /** Latin, Greek and Cyrillic. */
  private static final char[] FOLDED = createFoldingTable(0, 0x530);

  private static final int EXTENDED_START = 0x1e00;

  /**
   * The further accented Latin and Greek letters, as in Vietnamese, punctuation, superscripts and
   * the minus sign.
   */
  private static final char[] EXTENDED_FOLDED = createFoldingTable(EXTENDED_START, 0x2216);

  private SearchText() {}

  public static char foldCharacter(char character) {
    return character < FOLDED.length ? FOLDED[character] : foldExtendedCharacter(character);
  }

  private static char foldExtendedCharacter(char character) {
    int index = character - EXTENDED_START;
    return index >= 0 && index < EXTENDED_FOLDED.length
        ? EXTENDED_FOLDED[index]
        : Character.toLowerCase(character);
  }

  /** Returns the first index from {@code start} on at which the folded {@code term} is, or -1. */
  public static int findTerm(String text, String term, int start) {
    char first = term.charAt(0);
    for (int index = start; index < text.length(); index++) {
      char folded = foldCharacter(text.charAt(index));
      if ((folded == first || folded == '/') && findMatchEnd(text, term, index) >= 0) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the end of a match of {@code term} at {@code start}, with its accents, or -1. */
  public static int findMatchEnd(String text, String term, int start) {
    int length = 0;
    int index = start;
    for (; index < text.length(); index++) {
      char character = text.charAt(index);
      int matchedCount = length < term.length() ? matchCharacter(character, term, length) : 0;
      length += matchedCount;
      if (matchedCount == 0
          && !isIgnored(character)
          && !(foldCharacter(character) == ' ' && allowsSpace(term, length))) {
        break;
      }
    }
    return length == term.length() ? index : -1;
  }

  /**
   * Returns how many characters of {@code term} from {@code offset} on {@code character} matches.
   */
  private static int matchCharacter(char character, String term, int offset) {
    char folded = foldCharacter(character);
    if (term.startsWith(EXPONENT_MARKER, offset)
        && isDigit(term, offset - 1)
        && offset + 1 < term.length()) {
      return character == '^' ? 1 : folded == term.charAt(offset + 1) ? 2 : 0;
    }
    if (folded != '/' || !isFraction(character)) {
      return folded == term.charAt(offset) ? 1 : 0;
    }
    String fraction = (isDigit(term, offset - 1) ? " " : "") + spellFraction(character);
    int length = Math.min(fraction.length(), term.length() - offset);
    return length > fraction.indexOf('/') && term.regionMatches(offset, fraction, 0, length)
        ? length
        : 0;
  }

  /** Returns whether a match may have a further space at {@code offset} of {@code term}. */
  private static boolean allowsSpace(String term, int offset) {
    return (offset < term.length() && term.startsWith(" ", offset - 1))
        || isInProduct(term, offset);
  }

  /**
   * Returns whether {@code offset} is inside {@code term}, and beside an x that follows a digit.
   */
  private static boolean isInProduct(String term, int offset) {
    return (term.startsWith("x", offset)
            && isDigit(term, offset - 1)
            && (offset + 1 == term.length() || isDigit(term, offset + 1)))
        || (term.startsWith("x", offset - 1) && isDigit(term, offset - 2) && isDigit(term, offset));
  }

  private static boolean isDigit(CharSequence text, int index) {
    return index >= 0
        && index < text.length()
        && text.charAt(index) >= '0'
        && text.charAt(index) <= '9';
  }

  private static boolean isFraction(char character) {
    return FRACTIONS.indexOf(character) >= 0;
  }

  private static String spellFraction(char fraction) {
    return Normalizer.normalize(String.valueOf(fraction), Normalizer.Form.NFKD).replace('⁄', '/');
  }

  /** Returns strings that each text with all {@code terms} has after {@link #foldCharacter}. */
  static List<String> listLiterals(List<String> terms) {
    return terms.stream()
        .flatMap(VARIABLE_CHARACTERS::splitAsStream)
        .filter(part -> !part.isBlank())
        .toList();
  }

  /** Returns whether {@code codePoint} is a combining accent, a soft hyphen or has no width. */
  static boolean isIgnored(int codePoint) {
    return (codePoint >= 0x300 && codePoint <= 0x36f)
        || codePoint == 0xad
        || codePoint == 0x200b
        || codePoint == 0x2060;
  }

  /** Returns {@code source} folded and without combining accents. */
  public static String foldTerm(String source) {
    String text = EXPONENT_START.matcher(source).replaceAll(EXPONENT_MARKER);
    StringBuilder term = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      if (isFraction(text.charAt(index))) {
        term.append(isDigit(term, term.length() - 1) ? " " : "")
            .append(spellFraction(text.charAt(index)));
      } else if (!isIgnored(text.charAt(index))) {
        term.append(foldCharacter(text.charAt(index)));
      }
    }
    return SPACED_PRODUCT.matcher(term).replaceAll("x");
  }

  /** Returns whether each of the folded {@code terms} is in {@code label} or in {@code text}. */
  public static boolean containsTerms(String label, String text, List<String> terms) {
    for (String term : terms) {
      if (findTerm(text, term, 0) < 0 && findTerm(label, term, 0) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Splits {@code query} into folded words. Text in double quotes is one term. */
  public static List<String> parseTerms(String query) {
    List<String> terms = new ArrayList<>();
    String[] parts = foldTerm(query).split("\"", -1);
    for (int index = 0; index < parts.length; index++) {
      boolean isQuoted = index % 2 == 1;
      terms.addAll(isQuoted ? List.of(parts[index]) : List.of(parts[index].split(" ", -1)));
    }
    terms.removeIf(String::isBlank);
    return terms;
  }

  private static char[] createFoldingTable(int from, int to) {
    char[] table = new char[to - from];
    for (char character = (char) from; character < to; character++) {
      char base = Normalizer.normalize(String.valueOf(character), Normalizer.Form.NFD).charAt(0);
      base = isFraction(base) ? '/' : replaceVariant(base);
      boolean isSpace = Character.isWhitespace(base) || Character.isSpaceChar(base);
      table[character - from] = isSpace ? ' ' : Character.toLowerCase(Character.toUpperCase(base));
    }
    return table;
  }

  /** Returns the character of a keyboard that people type for {@code character}. */
  private static char replaceVariant(char character) {
    return switch (character) {
      case '×' -> 'x';
      case '‐', '‑', '‒', '–', '—', '−', '⁻', '₋' -> '-';
      case '⁺', '₊' -> '+';
      case '‘', '’', 'ʼ', '′' -> '\'';
      case '“', '”', '„', '″' -> '"';
      case '⁄', '∕' -> '/';
      default ->
          "⁰¹²³⁴⁵⁶⁷⁸⁹₀₁₂₃₄₅₆₇₈₉".indexOf(character) >= 0
              ? Normalizer.normalize(String.valueOf(character), Normalizer.Form.NFKD).charAt(0)
              : character;
    };
  }
}
