package keel.core.search;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * Matching for search: a term matches anywhere in a text, ignoring case, accents and typographic
 * variants such as × for x. Folding maps one code unit to one, and a match skips combining accents
 * and invisible characters.
 */
public final class SearchText {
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
    for (int index = start; index <= text.length() - term.length(); index++) {
      if (foldCharacter(text.charAt(index)) == first && findMatchEnd(text, term, index) >= 0) {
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
      if (length < term.length() && foldCharacter(character) == term.charAt(length)) {
        length++;
      } else if (!isIgnored(character)) {
        break;
      }
    }
    return length == term.length() ? index : -1;
  }

  /** Returns whether {@code codePoint} is a combining accent, a soft hyphen or has no width. */
  static boolean isIgnored(int codePoint) {
    return (codePoint >= 0x300 && codePoint <= 0x36f)
        || codePoint == 0xad
        || codePoint == 0x200b
        || codePoint == 0x2060;
  }

  /** Returns {@code text} folded and without combining accents. */
  public static String foldTerm(String text) {
    StringBuilder term = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      if (!isIgnored(text.charAt(index))) {
        term.append(foldCharacter(text.charAt(index)));
      }
    }
    return term.toString();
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
      base = replaceVariant(base);
      boolean isSpace = Character.isWhitespace(base) || Character.isSpaceChar(base);
      table[character - from] = isSpace ? ' ' : Character.toLowerCase(Character.toUpperCase(base));
    }
    return table;
  }

  /** Returns the character of a keyboard that people type for {@code character}. */
  private static char replaceVariant(char character) {
    return switch (character) {
      case '×' -> 'x';
      case '‐', '‑', '‒', '–', '—', '−' -> '-';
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
