package keel.core.search;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * Matching for search: a term matches anywhere in a text, ignoring case and accents. Folding maps
 * one code unit to one, so an index in a folded text is valid in the original.
 */
public final class SearchText {
  /** Latin, Greek and Cyrillic. */
  private static final char[] FOLDED = createFoldingTable(0, 0x530);

  private static final int EXTENDED_START = 0x1e00;

  /** The further accented Latin and Greek letters, as in Vietnamese, and the narrow spaces. */
  private static final char[] EXTENDED_FOLDED = createFoldingTable(EXTENDED_START, 0x2060);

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

  public static String foldText(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = foldCharacter(characters[index]);
    }
    return new String(characters);
  }

  /** Returns the first index from {@code start} on at which the folded {@code term} is, or -1. */
  public static int findTerm(String text, String term, int start) {
    char first = term.charAt(0);
    for (int index = start; index <= text.length() - term.length(); index++) {
      if (foldCharacter(text.charAt(index)) != first) {
        continue;
      }
      int length = 1;
      while (length < term.length()
          && foldCharacter(text.charAt(index + length)) == term.charAt(length)) {
        length++;
      }
      if (length == term.length()) {
        return index;
      }
    }
    return -1;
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
    String[] parts = foldText(query).split("[\"“”]", -1);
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
      boolean isSpace = Character.isWhitespace(base) || Character.isSpaceChar(base);
      table[character - from] = isSpace ? ' ' : Character.toLowerCase(Character.toUpperCase(base));
    }
    return table;
  }
}
