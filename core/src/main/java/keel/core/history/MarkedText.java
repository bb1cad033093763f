package keel.core.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.Mark;
import keel.core.text.Marks;

/** Characters with their marks. */
public record MarkedText(String text, List<Mark> marks) {
  public static final MarkedText EMPTY = new MarkedText("", List.of());

  MarkedText slice(int from, int to) {
    return new MarkedText(text.substring(from, to), Marks.sliceMarks(marks, from, to, 0));
  }

  MarkedText replaceRange(int offset, int length, MarkedText replacement) {
    return slice(0, offset).concat(replacement).concat(slice(offset + length, text.length()));
  }

  /** A mark that {@code next} continues becomes one mark again, unless it is an inline object. */
  MarkedText concat(MarkedText next) {
    List<Mark> result = new ArrayList<>(marks);
    for (Mark mark : next.marks) {
      Mark shifted = mark.shift(text.length());
      int index =
          IntStream.range(0, mark.from() == 0 ? marks.size() : 0)
              .filter(each -> isContinuedBy(result.get(each), shifted))
              .findFirst()
              .orElse(-1);
      if (index < 0) {
        result.add(shifted);
      } else {
        result.set(
            index,
            new Mark(result.get(index).from(), shifted.to(), mark.type(), mark.attributes()));
      }
    }
    return new MarkedText(text + next.text, result);
  }

  private static boolean isContinuedBy(Mark mark, Mark next) {
    return mark.to() == next.from()
        && mark.type().equals(next.type())
        && mark.attributes().equals(next.attributes())
        && !mark.attributes().containsKey(Mark.OBJECT_ATTRIBUTE);
  }
}
