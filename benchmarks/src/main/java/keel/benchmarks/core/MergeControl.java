package keel.benchmarks.core;

import java.util.List;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * The control experiment of {@link MergeBenchmark}: only a model of a merge's memory accesses. It
 * reads each edit's bytes once, copies them, and makes dependent loads in an array of about the
 * size of the manual. On a shared host their latency varies from one minute to the next.
 */
final class MergeControl {
  private static final int ARRAY_BYTES = 32 << 20;
  private static final int CACHE_LINE_INTS = 16;
  private static final int LATENCY_LOAD_COUNT = 100_000;

  /** The slot of the node's chain. */
  private static final int CONTENT_LOAD_COUNT = 1;

  /** An index slot and a record, for the node and two parents. */
  private static final int STRUCTURE_LOAD_COUNT = 6;

  private final List<byte[]> edits;
  private final int[] loadCounts;
  private final byte[] copies;

  /** The first int of each cache line is the index of the next, in one random cycle. */
  private final int[] nextIndexes = new int[ARRAY_BYTES / Integer.BYTES];

  private int position;

  /** Keeps the compiler from dropping the reads. */
  long checksum;

  MergeControl(List<byte[]> edits) {
    this.edits = edits;
    copies = new byte[edits.stream().mapToInt(edit -> edit.length).sum()];
    SiteTable sites = new SiteTable();
    EditDecoder decoder = new EditDecoder(sites, null);
    loadCounts = new int[edits.size()];
    for (int index = 0; index < loadCounts.length; index++) {
      Edit edit = Edit.parse(edits.get(index));
      decoder.open(edit, sites.defineSite(edit.site(), 0, 1));
      boolean isContentEdit = decoder.getContentNode() != PackedIds.NONE;
      loadCounts[index] = isContentEdit ? CONTENT_LOAD_COUNT : STRUCTURE_LOAD_COUNT;
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int line = CACHE_LINE_INTS; line < nextIndexes.length; line += CACHE_LINE_INTS) {
      int previous = random.nextInt(line / CACHE_LINE_INTS) * CACHE_LINE_INTS;
      nextIndexes[line] = nextIndexes[previous];
      nextIndexes[previous] = line;
    }
  }

  /** Returns the milliseconds that the accesses of all edits take. */
  double timeAccesses() {
    long startNanos = System.nanoTime();
    int offset = 0;
    for (int index = 0; index < loadCounts.length; index++) {
      byte[] edit = edits.get(index);
      int sum = 0;
      for (byte value : edit) {
        sum += value;
      }
      checksum += sum;
      System.arraycopy(edit, 0, copies, offset, edit.length);
      offset += edit.length;
      followCycle(loadCounts[index]);
    }
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Returns the nanoseconds of one dependent load. */
  double timeLoad() {
    long startNanos = System.nanoTime();
    followCycle(LATENCY_LOAD_COUNT);
    return (System.nanoTime() - startNanos) / (double) LATENCY_LOAD_COUNT;
  }

  private void followCycle(int loadCount) {
    for (int count = 0; count < loadCount; count++) {
      position = nextIndexes[position];
    }
  }
}
