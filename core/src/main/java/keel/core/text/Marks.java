package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Mark;

/** Compares and cuts the marks of a text. */
public final class Marks {
  /** A mark without its range. */
  public record Format(String type, Map<String, String> attributes) {}

  private Marks() {}

  /** Returns the offsets that have each format, however the marks divide them. */
  public static Map<Format, BitSet> computeCoverage(List<Mark> marks) {
    Map<Format, BitSet> coverage = new HashMap<>();
    for (Mark mark : marks) {
      coverage
          .computeIfAbsent(new Format(mark.type(), mark.attributes()), _ -> new BitSet())
          .set(mark.from(), mark.to());
    }
    return coverage;
  }

  /**
   * Returns the marks of the text from {@code from} to {@code to}, once that is at {@code offset}.
   */
  public static List<Mark> sliceMarks(List<Mark> marks, int from, int to, int offset) {
    List<Mark> slice = new ArrayList<>();
    for (Mark mark : marks) {
      if (Math.max(from, mark.from()) < Math.min(to, mark.to())) {
        slice.add(
            new Mark(
                    Math.max(from, mark.from()),
                    Math.min(to, mark.to()),
                    mark.type(),
                    mark.attributes())
                .shift(offset - from));
      }
    }
    return slice;
  }
}
