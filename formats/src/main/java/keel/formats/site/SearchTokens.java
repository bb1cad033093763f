package keel.formats.site;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.search.SearchText;

/**
 * Folds text as the editor's search does, and splits it into the tokens of the index. The site
 * receives {@link #FOLDED_CHARACTERS} and {@link #PATTERN} as data, and applies them to a query.
 */
final class SearchTokens {
  /** A longer token is indexed by its prefix of this length. */
  static final int MAX_LENGTH = 12;

  /**
   * Matches at the start of each token, which is its group 1: a word, a character of a script
   * without spaces, or a run of digits with the numbers that punctuation joins to its end. So
   * "4711-08" has the tokens "4711-08" and "08". The syntax is valid in Java and in JavaScript.
   */
  static final Pattern PATTERN =
      Pattern.compile(
          "(?=(%1$s|[0-9]{1,12}(?:[-.,/][0-9]{1,12}){0,6}|%2$s{1,12}))(?:%1$s|[0-9]+|%2$s+)"
              .formatted(
                  "[\\u0e00-\\u0eff\\u2c00-\\u2dff\\u3040-\\ud7af\\uf900-\\ufdff\\ufe70-\\ufefc\\uff10-\\uff19\\uff41-\\uff5a\\uff66-\\uffdc]",
                  "[a-z\\u00df-\\u00f6\\u00f8-\\u0dff\\u0f00-\\u1fff]"));

  /**
   * Matches between a number and its superscript digits, where folding puts a "^": 10⁵ is not 105.
   * The syntax is valid in Java and in JavaScript.
   */
  static final Pattern EXPONENT_START = Pattern.compile("(?<=[0-9])(?=[⁺⁻]?[⁰¹²³⁴-⁹])");

  /** The replacement of each character that folding changes. */
  static final Map<Character, String> FOLDED_CHARACTERS = createFoldingTable();

  private SearchTokens() {}

  static void forEachToken(String source, Consumer<String> consumer) {
    String text =
        source.chars().allMatch(unit -> unit < 0x80)
            ? source
            : EXPONENT_START.matcher(source).replaceAll("^");
    StringBuilder folded = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < 0x80) {
        folded.append(SearchText.foldCharacter(character));
      } else {
        folded.append(FOLDED_CHARACTERS.getOrDefault(character, String.valueOf(character)));
      }
    }
    for (Matcher matcher = PATTERN.matcher(folded); matcher.find(); ) {
      String token = matcher.group(1);
      consumer.accept(token.substring(0, Math.min(token.length(), MAX_LENGTH)));
    }
  }

  private static Map<Character, String> createFoldingTable() {
    Map<Character, String> table = new TreeMap<>();
    for (char character = 0; character < Character.MAX_VALUE; character++) {
      String folded = SearchText.foldTerm(String.valueOf(character));
      if (!folded.equals(String.valueOf(character))) {
        table.put(character, (folded.length() > 1 ? " " : "") + folded); // "1½" is "1 1/2".
      }
    }
    return table;
  }
}
