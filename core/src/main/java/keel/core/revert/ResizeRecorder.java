package keel.core.revert;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry.Markup;
import keel.core.text.Markups;

/**
 * Pairs the steps of a {@link MarkResizer}. It records the former and the new range of each mark,
 * then removes the marks, and then inserts them in the order of their records.
 */
final class ResizeRecorder {
  private final List<Markup> ranges = new ArrayList<>();

  void addRange(Markup range) {
    ranges.add(range);
  }

  boolean hasRange(Markup markup) {
    return ranges.stream().anyMatch(range -> Markups.haveSameValue(range, markup));
  }

  /** Removes the ranges through that of {@code inserted}, and returns the first of them. */
  Markup takeFormerRange(Markup inserted) {
    Markup former = ranges.removeFirst();
    for (Markup range = former; !Markups.haveSameValue(range, inserted); ) {
      range = ranges.removeFirst();
    }
    return former;
  }
}
