package keel.testkit.checker.record;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The words that make edits traceable, such as {@code "[k3f9:1204é] "}. The prefix separates runs
 * on the same manual. Thread-safe.
 */
final class Tokens {
  /** One token in a text, from {@code start} to {@code end} exclusive. */
  record Occurrence(int token, int start, int end) {}

  /** Several scripts, a combining mark, and emoji that share their high or their low surrogate. */
  private static final List<String> SUFFIXES =
      List.of("", "ß", "Ж", "Ω", "阀门", "밸브", "صمام", "कि", "é", "🔧", "🔩", "🤧", "👩‍🔧");

  private final String prefix = Long.toString(System.currentTimeMillis() % 2_000_000_000, 36) + ":";
  private final Pattern pattern = Pattern.compile("\\[" + prefix + "(\\d{1,9})(\\P{ASCII}*)\\] ");
  private final AtomicInteger nextToken = new AtomicInteger();

  int allocateToken() {
    return nextToken.getAndIncrement();
  }

  String formatToken(int token) {
    return "[" + formatKey(token) + getSuffix(token) + "] ";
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
      if (hasIntactSuffix(match)) {
        occurrences.add(
            new Occurrence(Integer.parseInt(match.group(1)), match.start(), match.end()));
      }
    }
    return occurrences;
  }

  String removeTokens(String text) {
    return pattern.matcher(text).replaceAll(match -> hasIntactSuffix(match) ? "" : "$0");
  }

  private static boolean hasIntactSuffix(MatchResult match) {
    return match.group(2).equals(getSuffix(Integer.parseInt(match.group(1))));
  }

  private static String getSuffix(int token) {
    return SUFFIXES.get(Math.floorMod(token, SUFFIXES.size()));
  }
}
