package keel.formats.xml;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes a warning, caution or note that only its first word marks, such as "WARNING:". */
public final class SignalWords {
  /** The alternatives of a regular expression. */
  public static final String WORDS = "danger|warning|caution|important|notice|note";

  /** The word stands alone, or before punctuation: "Note the reading" is an instruction. */
  private static final Pattern SIGNAL_WORD =
      Pattern.compile("(?i)[^\\p{L}\\d“\"(]*(" + WORDS + ")(\\h*($|[:!–—])|\\h+-\\h)");

  private static final Pattern UPPER_CASE_SIGNAL_WORD =
      Pattern.compile("[^\\p{L}\\d“\"(]*(DANGER|WARNING|CAUTION)\\h+\\p{Lu}\\p{Ll}");

  private SignalWords() {}

  /** Returns the signal word that starts {@code text}, in lower case, or "". */
  public static String findSignalWord(String text) {
    for (Pattern pattern : List.of(SIGNAL_WORD, UPPER_CASE_SIGNAL_WORD)) {
      Matcher word = pattern.matcher(text);
      if (word.lookingAt()) {
        return word.group(1).toLowerCase(Locale.ROOT);
      }
    }
    return "";
  }

  /** Returns whether {@code text} is only a signal word, which introduces the next paragraph. */
  public static boolean isBareWord(String text) {
    return SIGNAL_WORD.matcher(text).matches();
  }
}
