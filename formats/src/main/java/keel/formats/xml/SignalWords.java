package keel.formats.xml;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes a warning, caution or note that only its first word marks, such as "WARNING:". A
 * <i>level</i> is the English word: danger, warning, caution, important, notice or note.
 */
public final class SignalWords {
  private static final Map<String, String> LEVELS_BY_WORD =
      indexWords(
          Map.of(
              "danger",
              """
              danger fare livsfare fara livsfara gefahr lebensgefahr gevaar peligro perigo pericolo
              pericol vaara hætta oht pavojus bīstami niebezpieczeństwo nebezpečí opasnost veszély
              tehlike tehli̇ke bahaya опасно опасность небезпека κίνδυνος κινδυνος 危险 危險 危険 위험
              """,
              "warning",
              """
              warning advarsel åtvaring varning warnung warnhinweis waarschuwing avertissement
              advertencia advertência avvertenza avvertimento avertisment avertizare varoitus
              viðvörun hoiatus įspėjimas brīdinājums ostrzeżenie varování upozorenje figyelmeztetés
              uyarı uyari peringatan babala предупреждение попередження προειδοποίηση προειδοποιηση
              警告 경고
              """,
              "caution",
              """
              caution attention forsiktig forsigtig försiktig försiktighet vorsicht achtung
              voorzichtig opgelet prudence precaución precaucion atención atencion cuidado atenção
              attenzione cautela atenție huomio varúð ettevaatust atsargiai uzmanību uwaga
              przestroga pozor oprez vigyázat dikkat di̇kkat perhatian осторожно внимание увага
              προσοχή προσοχη 注意 小心 주의
              """,
              "important",
              """
              important viktig viktigt vigtigt wichtig belangrijk importante tärkeää ważne obs
              важно 重要 중요
              """,
              "notice",
              "notice avis aviso avviso",
              "note",
              "note merk merknad bemærk hinweis anmerkung opmerking remarque nota"));

  /** The first word after any symbols, and the rest. A quoted word is only mentioned. */
  private static final Pattern FIRST_WORD =
      Pattern.compile("(?s)[^\\p{L}\\d“\"(]*+([\\p{L}\\p{M}]{2,20}+)(.*)");

  /** The word stands alone, or before punctuation: "Note the reading" is an instruction. */
  private static final Pattern PUNCTUATION =
      Pattern.compile("(?U)(\\h\\d{1,2})?\\s*[:!–—：！]|\\s+-\\s|\\.\\s|[^\\p{L}\\d]*$");

  /** What may follow any word but that of a note, as in "Danger of fire" or "Warning / Fare". */
  private static final Pattern HAZARD_SEPARATOR =
      Pattern.compile("(?U),\\s|\\s*/\\s*\\p{Lu}|\\]|-\\s");

  private static final Pattern HAZARD_PREPOSITION = Pattern.compile("(?U)\\s(of|for|durch|de)\\s");
  private static final Pattern SENTENCE_START = Pattern.compile("(?U)\\s+\\p{Lu}\\p{Ll}");
  private static final Pattern NON_WORD = Pattern.compile("[^\\p{L}\\p{M}\\d]+");

  private SignalWords() {}

  /** Returns the level of {@code word}, or "" if it is no signal word. */
  public static String findWordLevel(String word) {
    return LEVELS_BY_WORD.getOrDefault(word.strip().toLowerCase(Locale.ROOT), "");
  }

  /** Returns whether content of {@code level}, which may be "", applies to what follows it. */
  public static boolean isWarningLevel(String level) {
    return !level.isEmpty() && !level.equals("note");
  }

  /**
   * Returns the level of the signal word that starts {@code text}, or "". In doubt it is one:
   * "WARNING LAMP IS HOT" cannot be told from "WARNING LAMP IS LIT".
   */
  public static String findLevel(String text) {
    return findLevel(text, /* acceptsAmbiguous= */ true);
  }

  private static String findLevel(String text, boolean acceptsAmbiguous) {
    Matcher start = FIRST_WORD.matcher(text);
    String level = start.matches() ? findWordLevel(start.group(1)) : "";
    if (level.isEmpty() || PUNCTUATION.matcher(start.group(2)).lookingAt()) {
      return level;
    }
    String rest = start.group(2);
    boolean isUpperCase = isUpperCase(start.group(1));
    boolean isSignal =
        acceptsAmbiguous
            ? (isUpperCase && !rest.matches("(?s)[-_\\d].*"))
                || HAZARD_SEPARATOR.matcher(rest).lookingAt()
                || (level.equals("danger") && HAZARD_PREPOSITION.matcher(rest).lookingAt())
            : isUpperCase && SENTENCE_START.matcher(rest).lookingAt();
    return isSignal && isWarningLevel(level) ? level : "";
  }

  /** As {@link #findLevel}, but "" if the word may be a part of the sentence. */
  public static String findUnambiguousLevel(String text) {
    return findLevel(text, /* acceptsAmbiguous= */ false);
  }

  /** Returns the level of the first word of {@code text}, whatever follows it, or "". */
  public static String findFirstWordLevel(String text) {
    Matcher start = FIRST_WORD.matcher(text);
    return start.matches() ? findWordLevel(start.group(1)) : "";
  }

  /** Returns whether {@code text} has only signal words, which introduce the next paragraph. */
  public static boolean isBareWord(String text) {
    return !findFirstWordLevel(text).isEmpty()
        && NON_WORD
            .splitAsStream(text)
            .allMatch(word -> word.isEmpty() || !findWordLevel(word).isEmpty());
  }

  /**
   * Returns whether the cell {@code cellIndex} of a row with {@code cellTexts} is a signal word
   * that only names a column or a value, as in a table of alarm limits. {@code isFirstRow} is false
   * for the only row of a table.
   */
  public static boolean isTableValue(
      List<String> cellTexts, int cellIndex, boolean isHeadingRow, boolean isFirstRow) {
    String text = cellTexts.get(cellIndex);
    if (!isBareWord(text) || text.contains(":") || text.contains("!")) {
      return false;
    }
    long textCellCount = cellTexts.stream().filter(SignalWords::hasLetter).count();
    if (isHeadingRow) {
      // "WARNING | Hot steam" and "Warning | Advarsel" head one warning, not two columns.
      boolean isOneLevel =
          cellTexts.stream()
              .filter(SignalWords::hasLetter)
              .allMatch(other -> findWordLevel(other).equals(findFirstWordLevel(text)));
      boolean isBanner =
          cellIndex == 0
              && textCellCount == 2
              && isUpperCase(text)
              && !isBareWord(cellTexts.getLast());
      return textCellCount > 1 && !isOneLevel && !isBanner;
    }
    return cellTexts.subList(0, cellIndex).stream().anyMatch(SignalWords::hasLetter)
        ? isFirstRow || !isUpperCase(text)
        : isFirstRow && textCellCount > 2 && !isUpperCase(text);
  }

  public static boolean hasLetter(String text) {
    return text.codePoints().anyMatch(Character::isLetter);
  }

  private static boolean isUpperCase(String text) {
    return text.codePoints().noneMatch(Character::isLowerCase);
  }

  private static Map<String, String> indexWords(Map<String, String> wordsByLevel) {
    Map<String, String> levels = new HashMap<>();
    wordsByLevel.forEach(
        (level, words) -> Whitespace.splitWords(words).forEach(word -> levels.put(word, level)));
    return levels;
  }
}
