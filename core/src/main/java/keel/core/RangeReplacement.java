package keel.core;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Replaces the text from {@code from} to {@code to} by {@code insert}, and keeps its marks. */
public record RangeReplacement(int from, int to, String insert) {
  private static final String SIGN_REGEX = "(?:(?<![\\p{L}\\p{N}])[-+−.])?";
  private static final String RANGE_REGEX = "\\p{N}(?:[-–/.,\\p{N}]*\\p{N})?";

  /** Matches the separator in 1 500, 1'500 or 1 1/2, but not in M8 500 or 2 50. */
  private static final String GROUP_SEPARATOR_REGEX =
      "(?<=(?<![\\p{L}\\p{N}])\\p{N}{1,3})[\\p{Zs}'’]"
          + "(?=\\p{N}{3}(?!\\p{N})|\\p{N}+/\\p{N}|[¼-¾⅐-⅞])";

  /** Coarsest first: a grouped number, a signed range or fraction, a decimal, a single digit. */
  private static final List<Pattern> TOKEN_PATTERNS =
      List.of(
          compileTokenPattern(
              SIGN_REGEX + RANGE_REGEX + "(?:" + GROUP_SEPARATOR_REGEX + RANGE_REGEX + "){0,16}"),
          compileTokenPattern(SIGN_REGEX + RANGE_REGEX),
          compileTokenPattern("\\p{N}(?:[.,\\p{N}]*\\p{N})?"),
          compileTokenPattern("\\p{N}"));

  /** Bounds the search for unchanged text between two differences. */
  private static final int MAX_SKIPPED_TOKEN_COUNT = 32;

  private static final int MAX_PART_COUNT = 100;

  /**
   * Decides whether the old text from {@code start} to {@code end} can stay at {@code insertStart}.
   */
  private interface RunFilter {
    boolean acceptsRun(int start, int end, int insertStart);
  }

  /**
   * Adds the operations. Earlier ones may have changed the text of {@code node} after the range.
   */
  public void planOperations(NodeView node, List<Operation> operations) {
    listParts(node.text(), node.marks())
        .reversed()
        .forEach(part -> part.planSplice(node, operations));
  }

  /** Returns this or, if a mark starts or ends inside the range, the parts of it that differ. */
  public List<RangeReplacement> listParts(String text, List<Mark> marks) {
    if (!containsMarkEdge(marks)) {
      return List.of(this);
    }
    List<RangeReplacement> parts = new ArrayList<>();
    List<Mark> exponents = marks.stream().filter(mark -> isExponent(mark, text)).toList();
    String replaced = text.substring(from, to);
    Pattern tokenPattern =
        TOKEN_PATTERNS.stream()
            .filter(pattern -> !hasMarkEdgeInNumber(pattern, replaced, marks))
            .findFirst()
            .orElse(TOKEN_PATTERNS.getLast());
    addDifferences(
        from,
        splitTokens(tokenPattern, replaced),
        0,
        splitTokens(tokenPattern, insert),
        (start, end, insertStart) ->
            exponents.stream().allMatch(mark -> keepsExponent(mark, text, start, end, insertStart)),
        parts);
    return List.copyOf(parts);
  }

  private boolean isInside(int offset) {
    return from < offset && offset < to;
  }

  /** Returns whether {@code mark} covers a number that continues a word, as in m³, CO₂ or 10⁶. */
  private boolean isExponent(Mark mark, String text) {
    if (!isInside(mark.from()) || !Character.isLetterOrDigit(text.codePointBefore(mark.from()))) {
      return false;
    }
    String marked = text.substring(mark.from(), mark.to());
    return marked.codePoints().anyMatch(Character::isDigit)
        && marked.codePoints().noneMatch(Character::isLetter);
  }

  /** Without its base, an exponent matches only the whole exponent of a base of the same kind. */
  private boolean keepsExponent(Mark mark, String text, int start, int end, int insertStart) {
    if (start < mark.from() || mark.to() <= start) {
      return true;
    }
    if (start > mark.from() || insertStart == 0) {
      return false;
    }
    int base = insert.codePointBefore(insertStart);
    int insertEnd = insertStart + end - start;
    return Character.isLetterOrDigit(base)
        && Character.isDigit(base) == Character.isDigit(text.codePointBefore(start))
        && (end != mark.to()
            || insertEnd == insert.length()
            || !Character.isDigit(insert.codePointAt(insertEnd)));
  }

  /** Returns the offset of each of {@code tokens} and of their end. */
  private static int[] computeOffsets(int start, List<String> tokens) {
    int[] offsets = new int[tokens.size() + 1];
    offsets[0] = start;
    for (int index = 0; index < tokens.size(); index++) {
      offsets[index + 1] = offsets[index] + tokens.get(index).length();
    }
    return offsets;
  }

  private static Pattern compileTokenPattern(String numberRegex) {
    return Pattern.compile("(" + numberRegex + ")|[\\p{L}\\p{M}]+|.", Pattern.DOTALL);
  }

  private boolean hasMarkEdgeInNumber(Pattern tokenPattern, String replaced, List<Mark> marks) {
    return tokenPattern
        .matcher(replaced)
        .results()
        .filter(token -> token.group(1) != null)
        .map(token -> new RangeReplacement(from + token.start(), from + token.end(), ""))
        .anyMatch(number -> number.containsMarkEdge(marks));
  }

  private boolean containsMarkEdge(List<Mark> marks) {
    return marks.stream().anyMatch(mark -> isInside(mark.from()) || isInside(mark.to()));
  }

  private static List<String> splitTokens(Pattern tokenPattern, String text) {
    return tokenPattern.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Keeps the longest common run of tokens, and compares what is on each side of it. */
  private static void addDifferences(
      int offset,
      List<String> before,
      int insertOffset,
      List<String> after,
      RunFilter filter,
      List<RangeReplacement> parts) {
    int[] offsets = computeOffsets(offset, before);
    int[] insertOffsets = computeOffsets(insertOffset, after);
    int beforeStart = 0;
    int afterStart = 0;
    int commonCount = 0;
    for (int beforeIndex = 0;
        beforeIndex < Math.min(before.size(), MAX_SKIPPED_TOKEN_COUNT);
        beforeIndex++) {
      for (int afterIndex = 0;
          afterIndex < Math.min(after.size(), MAX_SKIPPED_TOKEN_COUNT);
          afterIndex++) {
        int count = 0;
        while (beforeIndex + count < before.size()
            && afterIndex + count < after.size()
            && before.get(beforeIndex + count).equals(after.get(afterIndex + count))) {
          count++;
        }
        boolean isSuffix =
            beforeIndex + count == before.size() && afterIndex + count == after.size();
        if ((count > commonCount || (count == commonCount && isSuffix && beforeStart > 0))
            && filter.acceptsRun(
                offsets[beforeIndex], offsets[beforeIndex + count], insertOffsets[afterIndex])) {
          beforeStart = beforeIndex;
          afterStart = afterIndex;
          commonCount = count;
        }
      }
    }
    if (commonCount > 0 && parts.size() < MAX_PART_COUNT) {
      addDifferences(
          offset,
          before.subList(0, beforeStart),
          insertOffset,
          after.subList(0, afterStart),
          filter,
          parts);
      addDifferences(
          offsets[beforeStart + commonCount],
          before.subList(beforeStart + commonCount, before.size()),
          insertOffsets[afterStart + commonCount],
          after.subList(afterStart + commonCount, after.size()),
          filter,
          parts);
    } else if (!before.isEmpty() || !after.isEmpty()) {
      parts.add(new RangeReplacement(offset, offsets[before.size()], String.join("", after)));
    }
  }

  /**
   * New text gets the marks of the first old character. A mark does not cover what is inserted
   * before its first character, or after its last.
   */
  private void planSplice(NodeView node, List<Operation> operations) {
    Id id = node.id();
    if (from == to || insert.isEmpty()) {
      operations.add(new Operation.Splice(id, from, to - from, insert, null));
      return;
    }
    int second = node.text().offsetByCodePoints(from, 1);
    boolean insertsAfterFirst =
        node.marks().stream().anyMatch(mark -> mark.from() == from && mark.to() > second);
    if (insertsAfterFirst) {
      operations.add(new Operation.Splice(id, second, to - second, insert, null));
      operations.add(new Operation.Splice(id, from, second - from, "", null));
    } else {
      operations.add(new Operation.Splice(id, from, to - from, insert, null));
    }
    for (Mark mark : node.marks()) {
      if (mark.to() == second && (insertsAfterFirst || mark.from() == from)) {
        operations.add(
            new Operation.AddMark(
                id, new Mark(from, from + insert.length(), mark.type(), mark.attributes()), null));
      }
    }
  }
}
