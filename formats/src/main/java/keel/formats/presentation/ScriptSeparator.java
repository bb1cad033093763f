package keel.formats.presentation;

import java.util.Map;
import java.util.regex.Pattern;

/**
 * Passes a text to a visitor without styles, and separates each superscript or subscript that would
 * extend a number: 25_0^+0.2, 10^n, (2+3)^2. After a letter, as in m2 or CO2, it adds nothing.
 */
final class ScriptSeparator implements PresentedText.Visitor {
  private static final Map<String, String> OPERATORS = Map.of("superscript", "^", "subscript", "_");
  private static final Pattern VALUE_END = Pattern.compile("[\\p{N})\\]]");
  private static final Pattern SCRIPT_START =
      Pattern.compile("(?!(st|nd|rd|th|er|ère|ème)\\b)[-+−–±]?[.,]?[\\p{N}\\p{Lu}\\p{Ll}(]");
  private static final Pattern NUMBER_START = Pattern.compile("[.,]?\\d");

  private final PresentedText.Visitor output;
  private char lastCharacter = ' ';

  /** That of a script that has started and has no text yet; else empty. */
  private String pendingOperator = "";

  /** Whether {@link #lastCharacter} is the end of a script. */
  private boolean followsScript;

  ScriptSeparator(PresentedText.Visitor output) {
    this.output = output;
  }

  @Override
  public void addText(String text, boolean isGenerated) {
    if (text.isEmpty()) {
      return;
    } else if (!pendingOperator.isEmpty()) {
      if (VALUE_END.matcher(String.valueOf(lastCharacter)).matches()
          && SCRIPT_START.matcher(text).lookingAt()) {
        output.addText(pendingOperator, true);
      }
    } else if (followsScript
        && Character.isDigit(lastCharacter)
        && NUMBER_START.matcher(text).lookingAt()) {
      output.addText(" ", true);
    }
    output.addText(text, isGenerated);
    lastCharacter = text.charAt(text.length() - 1);
    pendingOperator = "";
    followsScript = false;
  }

  @Override
  public void startExponent() {} // startSpan handles every script.

  @Override
  public void startSpan(PresentedText.Span span) {
    pendingOperator = OPERATORS.getOrDefault(span.style(), pendingOperator);
  }

  @Override
  public void endSpan(PresentedText.Span span) {
    if (OPERATORS.containsKey(span.style())) {
      followsScript |= pendingOperator.isEmpty();
      pendingOperator = "";
    }
  }
}
