package keel.formats.word;

import java.nio.charset.Charset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts text in a symbol font, where "m" may be drawn as "µ", to Unicode. */
final class Symbols {
  /** Word stores a character of a symbol font as its code, or as its code plus this. */
  private static final int PRIVATE_USE_OFFSET = 0xF000;

  private static final String SYMBOL_FROM_0X20 =
      " !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼";
  private static final String SYMBOL_FROM_0XA0 =
      "\u00A0ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊〈®©™∑";
  private static final String WINGDINGS_CODES = " ßàáâçèéêóûüýþo¨nl§ØJLvquw¡\u009F";
  private static final String WINGDINGS_CHARACTERS = " ←→↑↓⬅➔⬆⬇⇔✗✓☒☑□◻■●▪➢☺☹❖❑◆⬥○•";

  private static final String WINGDINGS_2_CODES = " OPQRST£";
  private static final String WINGDINGS_2_CHARACTERS = " ✗✓☒☑☒☒☐";

  private Symbols() {}

  /**
   * Returns the character of a SYMBOL field, or null if it has none that can be shown. In a text
   * font, a {@code code} below 256 is of the ANSI code page unless {@code isUnicode}.
   */
  static @Nullable String decodeCode(
      int code, String font, boolean isUnicode, ImportReport report) {
    String text = decodeText(Character.toString(code), font, report);
    if (!Character.isISOControl(text.charAt(0))) {
      return text;
    }
    String ansi = new String(new byte[] {(byte) code}, Charset.forName("windows-1252"));
    return isUnicode || Character.isISOControl(ansi.charAt(0)) || ansi.equals("\uFFFD")
        ? null
        : ansi;
  }

  /** A character without an equivalent becomes U+FFFD, with a warning. */
  static String decodeText(String text, String font, ImportReport report) {
    String name = font.toLowerCase(Locale.ROOT).replace(" ", "").replace("symbolmt", "symbol");
    boolean isSymbolFont =
        name.matches("symbol|wingdings.*|webdings|(itc)?zapfdingbats|monotypesorts|marlett");
    // Only the lower-case letters of these fonts are tolerance symbols.
    boolean isToleranceFont = name.matches("(am)?gdt");
    char[] units = text.toCharArray();
    for (int index = 0; index < units.length; index++) {
      int code = units[index] & 0xFF;
      if (units[index] - code == PRIVATE_USE_OFFSET
          || (isSymbolFont && units[index] == code && code > ' ')
          || (isToleranceFont && units[index] >= 'a' && units[index] <= 'z')) {
        units[index] = decodeCharacter(code, name);
        if (units[index] == '\uFFFD') {
          report.addWarning(
              "the character %d of the font %s is shown as \uFFFD"
                  .formatted(code, ImportReport.quoteText(font)));
        }
      }
    }
    return new String(units);
  }

  private static char decodeCharacter(int code, String font) {
    return switch (font) {
      case "symbol" ->
          code < 0xA0
              ? getCharacter(SYMBOL_FROM_0X20, code - 0x20)
              : getCharacter(SYMBOL_FROM_0XA0, code - 0xA0);
      case "wingdings" -> getCharacter(WINGDINGS_CHARACTERS, WINGDINGS_CODES.indexOf(code));
      case "wingdings2" -> getCharacter(WINGDINGS_2_CHARACTERS, WINGDINGS_2_CODES.indexOf(code));
      default -> code == ' ' ? ' ' : '\uFFFD';
    };
  }

  private static char getCharacter(String characters, int index) {
    return index >= 0 && index < characters.length() ? characters.charAt(index) : '\uFFFD';
  }
}
