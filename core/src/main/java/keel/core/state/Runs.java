package keel.core.state;

import org.jspecify.annotations.Nullable;

/** Operations on arrays of maximal runs, at the indexes of their characters. */
final class Runs {
  private static final Run[] NONE = {};

  private Runs() {}

  /** Returns the characters from {@code from} to before {@code to}. */
  static Run[] slice(Run[] runs, int from, int to) {
    if (from == to) {
      return NONE;
    }
    int first = 0;
    int firstStart = 0;
    while (firstStart + runs[first].length() <= from) {
      firstStart += runs[first++].length();
    }
    int last = first;
    int lastStart = firstStart;
    while (lastStart + runs[last].length() < to) {
      lastStart += runs[last++].length();
    }
    if (first == last) {
      return new Run[] {runs[first].slice(from - firstStart, to - firstStart)};
    }
    Run[] result = new Run[last - first + 1];
    System.arraycopy(runs, first, result, 0, result.length);
    result[0] = runs[first].slice(from - firstStart, runs[first].length());
    result[last - first] = runs[last].slice(0, to - lastStart);
    return result;
  }

  /** Replaces the characters from {@code from} to before {@code to} by {@code inserted}, if any. */
  static Run[] replace(Run[] runs, int from, int to, @Nullable Run inserted) {
    // The head is the part of a run that ends at from, and the tail the part that starts at to.
    int headIndex = 0;
    int start = 0;
    while (headIndex < runs.length && start + runs[headIndex].length() < from) {
      start += runs[headIndex++].length();
    }
    Run head = from == 0 ? null : runs[headIndex].slice(0, from - start);
    int tailIndex = headIndex;
    while (tailIndex < runs.length && start + runs[tailIndex].length() <= to) {
      start += runs[tailIndex++].length();
    }
    Run tail = null;
    if (tailIndex < runs.length) {
      tail = runs[tailIndex].slice(to - start, runs[tailIndex].length());
      tailIndex++;
    }
    Run middle = inserted;
    if (middle == null || (head != null && head.isContinuedBy(middle))) {
      middle = head == null || middle == null ? head : head.append(middle);
      head = null;
    }
    if (middle != null && tail != null && middle.isContinuedBy(tail)) {
      middle = middle.append(tail);
      tail = null;
    }
    int addedCount = (head == null ? 0 : 1) + (middle == null ? 0 : 1) + (tail == null ? 0 : 1);
    Run[] result = new Run[headIndex + addedCount + runs.length - tailIndex];
    System.arraycopy(runs, 0, result, 0, headIndex);
    int size = headIndex;
    if (head != null) {
      result[size++] = head;
    }
    if (middle != null) {
      result[size++] = middle;
    }
    if (tail != null) {
      result[size++] = tail;
    }
    System.arraycopy(runs, tailIndex, result, size, runs.length - tailIndex);
    return result;
  }
}
