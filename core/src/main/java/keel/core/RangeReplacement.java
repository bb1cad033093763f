package keel.core;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Replaces the text from {@code from} to {@code to} by {@code insert}, and keeps its marks. */
public record RangeReplacement(int from, int to, String insert) {
  /** A mark can cover single digits, as in an exponent. */
  private static final Pattern TOKEN = Pattern.compile("[\\p{L}\\p{M}]+|.", Pattern.DOTALL);

  /** Bounds the search for unchanged text between two differences. */
  private static final int MAX_SKIPPED_TOKEN_COUNT = 32;

  private static final int MAX_PART_COUNT = 100;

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
    if (marks.stream().noneMatch(mark -> isInside(mark.from()) || isInside(mark.to()))) {
      return List.of(this);
    }
    List<RangeReplacement> parts = new ArrayList<>();
    addDifferences(from, splitTokens(text.substring(from, to)), splitTokens(insert), parts);
    return List.copyOf(parts);
  }

  private boolean isInside(int offset) {
    return from < offset && offset < to;
  }

  private static List<String> splitTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Keeps the longest common run of tokens, and compares what is on each side of it. */
  private static void addDifferences(
      int offset, List<String> before, List<String> after, List<RangeReplacement> parts) {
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
        if (count > commonCount) {
          beforeStart = beforeIndex;
          afterStart = afterIndex;
          commonCount = count;
        }
      }
    }
    if (commonCount > 0 && parts.size() < MAX_PART_COUNT) {
      addDifferences(offset, before.subList(0, beforeStart), after.subList(0, afterStart), parts);
      addDifferences(
          offset + String.join("", before.subList(0, beforeStart + commonCount)).length(),
          before.subList(beforeStart + commonCount, before.size()),
          after.subList(afterStart + commonCount, after.size()),
          parts);
    } else if (!before.isEmpty() || !after.isEmpty()) {
      parts.add(
          new RangeReplacement(
              offset, offset + String.join("", before).length(), String.join("", after)));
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
