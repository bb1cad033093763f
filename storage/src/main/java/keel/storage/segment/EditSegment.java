package keel.storage.segment;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.storage.disk.Disk;

/** An immutable, causally ordered run of stored edits: a log, or a segment of the edit archive. */
public interface EditSegment {
  /**
   * A position in the causal order of the stored edits.
   *
   * @param sequence the number of the log that the edits come from, or that they follow
   * @param part 0 for the edits of a log; counts up from 1 for backfilled edits
   */
  record Position(long sequence, int part) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return sequence != other.sequence
          ? Long.compare(sequence, other.sequence)
          : Integer.compare(part, other.part);
    }
  }

  /** The blocks of an opened segment. */
  interface Blocks {
    /** Returns the encoded {@link SiteRanges} of the whole segment. */
    byte[] getSummary();

    /** Returns the encoded {@link SiteRanges} of each block. */
    List<byte[]> readSummaries(Disk disk) throws IOException;

    /** Reports, in stored order, at least the edits that name one of {@code nodes}. */
    void forEachEditOfNodes(Disk disk, List<Id> nodes, Consumer<Edit> consumer) throws IOException;

    List<Edit> readBlock(Disk disk, int index) throws IOException;
  }

  Position first();

  Position last();

  Blocks openBlocks(Disk disk) throws IOException;

  default boolean includes(Position position) {
    return first().compareTo(position) <= 0 && position.compareTo(last()) <= 0;
  }
}
