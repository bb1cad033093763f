package keel.testkit.checker.record;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The words that make edits traceable, such as {@code "[kdfj:bcah] "} for token 1207. Each digit is
 * spelled as a letter, because two concurrent numbers are a conflict, of which one is hidden. The
 * prefix separates runs on the same manual. Thread-safe.
 */
final class Tokens {
  /** One token in a text, from {@code start} to {@code end} exclusive. */
  record Occurrence(int token, int start, int end) {}

  private final String prefix = Long.toString(System.currentTimeMillis() % 2_000_000_000, 36) + ":";
  private final Pattern pattern = Pattern.compile("\\[" + spellDigits(prefix) + "([a-j]{1,9})\\] ");
  private final AtomicInteger nextToken = new AtomicInteger();

  int allocateToken() {
    return nextToken.getAndIncrement();
  }

  String formatToken(int token) {
    return "[" + spellDigits(formatKey(token)) + "] ";
  }

  String formatKey(int token) {
    return prefix + token;
  }

  List<Occurrence> findTokens(String text) {
    if (text.indexOf('[') < 0) {
      return List.of();
    }
    List<Occurrence> occurrences = new ArrayList<>();
    for (Matcher match = pattern.matcher(text); match.find(); ) {
      occurrences.add(
          new Occurrence(
              match.group(1).chars().reduce(0, (token, letter) -> 10 * token + letter - 'a'),
              match.start(),
              match.end()));
    }
    return occurrences;
  }

  String removeTokens(String text) {
    return pattern.matcher(text).replaceAll("");
  }

  private static String spellDigits(String text) {
    StringBuilder spelled = new StringBuilder();
    text.chars()
        .forEach(
            next -> spelled.append((char) (Character.isDigit(next) ? next - '0' + 'a' : next)));
    return spelled.toString();
  }
}
