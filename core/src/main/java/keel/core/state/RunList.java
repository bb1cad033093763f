package keel.core.state;

import java.util.Arrays;
import java.util.function.Predicate;
import keel.core.state.PersistentList.Location;
import keel.core.state.Text.Piece;
import org.jspecify.annotations.Nullable;

/** An immutable list of runs, in blocks that its versions share. Indexes count characters. */
record RunList(PersistentList<RunBlock> blocks) {
  static RunList of(Run... runs) {
    RunBlock block = new RunBlock(runs.length);
    for (Run run : runs) {
      block.addRun(run);
    }
    return new RunList(block.divideRuns());
  }

  int length() {
    return blocks.weight;
  }

  /** Returns the whole run that has the character at {@code index}. */
  Piece findRun(int index) {
    Location<RunBlock> location = blocks.findByOffset(index);
    RunBlock block = location.element();
    int start = location.offset();
    int inBlock = 0;
    while (start + block.getLength(inBlock) <= index) {
      start += block.getLength(inBlock++);
    }
    return new Piece(start, block.getRun(inBlock));
  }

  /** Returns the last run that passes {@code test}, which must hold for a prefix only. */
  @Nullable Piece findLast(Predicate<Run> test) {
    Location<RunBlock> location = blocks.findLast(block -> test.test(block.getRun(0)));
    if (location == null) {
      return null;
    }
    RunBlock block = location.element();
    int low = 0;
    for (int high = block.size(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (test.test(block.getRun(middle))) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return new Piece(location.offset() + block.countCharacters(low), block.getRun(low));
  }

  /** Returns at least the number of runs in a range, which must not be empty. */
  int estimateRunCount(int from, int to) {
    int blockCount = blocks.findByOffset(to - 1).index() - blocks.findByOffset(from).index() + 1;
    return Math.min(to - from, blockCount * RunBlock.MAX_SIZE);
  }

  /** Returns the characters from {@code from} to before {@code to}. */
  Run[] listRuns(int from, int to) {
    if (from == to) {
      return new Run[0];
    }
    RunBlock all = new RunBlock(estimateRunCount(from, to));
    for (int index = from; index < to; ) {
      Location<RunBlock> location = blocks.findByOffset(index);
      RunBlock block = location.element();
      all.addCharacters(block, index - location.offset(), to - location.offset());
      index = location.offset() + block.countCharacters(block.size());
    }
    Run[] runs = new Run[all.size()];
    Arrays.setAll(runs, all::getRun);
    return runs;
  }

  /** Replaces the characters from {@code from} to before {@code to}, and joins no runs. */
  RunList replace(int from, int to, Run... added) {
    if (length() == 0) {
      return of(added);
    }
    // The rewritten blocks include the characters on both sides, so emptied ones do not remain.
    Location<RunBlock> first = blocks.findByOffset(Math.max(0, from - 1));
    Location<RunBlock> last = blocks.findByOffset(Math.min(length() - 1, to));
    int keptCount = first.element().size() + (first.equals(last) ? 1 : last.element().size());
    RunBlock all = new RunBlock(keptCount + added.length);
    all.addCharacters(first.element(), 0, from - first.offset());
    for (Run run : added) {
      all.addRun(run);
    }
    all.addCharacters(last.element(), to - last.offset(), Integer.MAX_VALUE);
    return new RunList(blocks.replace(first.index(), last.index() + 1, all.divideRuns()));
  }

  /** The range must not be empty. */
  RunList slice(int from, int to) {
    Location<RunBlock> first = blocks.findByOffset(from);
    RunList whole =
        new RunList(blocks.slice(first.index(), blocks.findByOffset(to - 1).index() + 1));
    return whole.replace(to - first.offset(), whole.length()).replace(0, from - first.offset());
  }
}
