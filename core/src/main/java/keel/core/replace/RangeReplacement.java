package keel.core.replace;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;

/** Replaces the text from {@code from} to {@code to} by {@code insert}, and keeps its marks. */
public record RangeReplacement(int from, int to, String insert) {
  /** Group 1 is the exponent. It may follow the period of an abbreviation, as in in.². */
  private static final Pattern EXPONENT =
      Pattern.compile("\\.?([-+−]?\\d+(?:[.,/]\\d+)?(?:[-+−](?![\\p{L}\\d]))?)");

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
    List<Mark> innerMarks =
        marks.stream().filter(mark -> isInside(mark.from()) || isInside(mark.to())).toList();
    return innerMarks.isEmpty()
        ? List.of(this)
        : new ReplacementDiff(this, text, innerMarks).listParts();
  }

  /**
   * Returns this or, if the range starts with an exponent, parts of which only a leading number
   * replaces that exponent.
   */
  public List<RangeReplacement> separateExponent(String text, List<Mark> marks) {
    Mark exponent =
        marks.stream()
            .filter(mark -> mark.from() == from && mark.to() <= to && isExponent(mark, text))
            .findFirst()
            .orElse(null);
    if (exponent == null || insert.isEmpty()) {
      return List.of(this);
    }
    int base = text.offsetByCodePoints(from, -1);
    Matcher number = EXPONENT.matcher(insert);
    // A period or a zero continues a numeric base, as in 10.5 and 1000.
    if (!number.lookingAt()
        || (Character.isDigit(text.codePointAt(base))
            && (insert.startsWith(".") || insert.startsWith("0")))) {
      return List.of(new RangeReplacement(base, to, text.substring(base, from) + insert));
    }
    return Stream.of(
            new RangeReplacement(from, from, insert.substring(0, number.start(1))),
            new RangeReplacement(from, exponent.to(), number.group(1)),
            new RangeReplacement(exponent.to(), to, insert.substring(number.end())))
        .filter(part -> part.from < part.to || !part.insert.isEmpty())
        .toList();
  }

  private boolean isInside(int offset) {
    return from < offset && offset < to;
  }

  /** Returns whether {@code mark} covers a number that continues a word, as in m³, CO₂ or 10⁶. */
  static boolean isExponent(Mark mark, String text) {
    if (mark.from() == 0 || !Character.isLetterOrDigit(text.codePointBefore(mark.from()))) {
      return false;
    }
    String marked = text.substring(mark.from(), mark.to());
    return marked.codePoints().anyMatch(Character::isDigit)
        && marked.codePoints().noneMatch(Character::isLetter);
  }

  /**
   * Adds the operations for one of the {@link #listParts}. New text gets the marks of the first old
   * character. A mark does not cover what is inserted before its first character, or after its
   * last.
   */
  public void planSplice(NodeView node, List<Operation> operations) {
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
