package keel.core.state;

/**
 * Consecutive elements of a {@link RunList}, as arrays. Runs that differ only in offset and length
 * share one template, so each takes 12 bytes. A block is not changed once it is in a list.
 */
final class RunBlock {
  static final int MAX_SIZE = 64;

  private final Run[] templates;
  private final int[] offsets;
  private final int[] lengths;
  private int size;

  RunBlock(int capacity) {
    templates = new Run[capacity];
    offsets = new int[capacity];
    lengths = new int[capacity];
  }

  int size() {
    return size;
  }

  Run getRun(int index) {
    Run template = templates[index];
    int delta = offsets[index] - template.getOffset();
    return delta == 0 && lengths[index] == template.length()
        ? template
        : new Run(OrderKeys.addOffset(template.key(), delta), lengths[index], template.copies());
  }

  int getLength(int index) {
    return lengths[index];
  }

  /** Returns the number of characters in the runs before {@code index}. */
  int countCharacters(int index) {
    int count = 0;
    for (int at = 0; at < index; at++) {
      count += lengths[at];
    }
    return count;
  }

  /** Implements {@link Text#hashIdentities}. */
  long hashIdentities(SiteTable sites) {
    long hash = 0;
    for (int index = 0; index < size; index++) {
      hash += Text.hashRun(templates[index].getSiteIndex(), offsets[index], lengths[index], sites);
    }
    return hash;
  }

  /** May return false for equal runs that do not stem from one block. */
  @SuppressWarnings("ReferenceEquality")
  boolean sharesRun(int index, RunBlock other, int otherIndex) {
    return templates[index] == other.templates[otherIndex]
        && offsets[index] == other.offsets[otherIndex]
        && lengths[index] == other.lengths[otherIndex];
  }

  void addRun(Run run) {
    addRun(findTemplate(run), run.getOffset(), run.length());
  }

  /** Adds the characters of {@code source} from {@code from} to before {@code to}. */
  void addCharacters(RunBlock source, int from, int to) {
    for (int index = 0, start = 0; index < source.size && start < to; index++) {
      int skippedCount = Math.max(0, from - start);
      int length = Math.min(source.lengths[index], to - start) - skippedCount;
      if (length > 0) {
        int offset = source.offsets[index] + OrderKeys.OFFSET_STEP * skippedCount;
        addRun(source.templates[index], offset, length);
      }
      start += source.lengths[index];
    }
  }

  /** Returns the runs in blocks of at most {@link #MAX_SIZE}. */
  PersistentList<RunBlock> divideRuns() {
    RunBlock[] parts = new RunBlock[Math.ceilDiv(size, MAX_SIZE)];
    for (int index = 0, start = 0; index < parts.length; index++) {
      int count = (size - start) / (parts.length - index);
      RunBlock part = new RunBlock(count);
      System.arraycopy(templates, start, part.templates, 0, count);
      System.arraycopy(offsets, start, part.offsets, 0, count);
      System.arraycopy(lengths, start, part.lengths, 0, count);
      part.size = count;
      parts[index] = part;
      start += count;
    }
    return PersistentList.fromArray(
        parts, 0, parts.length, part -> part.countCharacters(part.size));
  }

  private void addRun(Run template, int offset, int length) {
    templates[size] = template;
    offsets[size] = offset;
    lengths[size++] = length;
  }

  private Run findTemplate(Run run) {
    for (int index = size - 1; index >= Math.max(0, size - MAX_SIZE); index--) {
      if (templates[index].hasSamePrefixAndCopies(run)) {
        return templates[index];
      }
    }
    return run;
  }
}
