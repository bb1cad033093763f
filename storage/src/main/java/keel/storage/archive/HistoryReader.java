package keel.storage.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.HistoryPart;
import keel.core.Version;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Reads a set of edits in stored order, which is causal. It goes back through the summaries only as
 * far as the oldest edit of the set, and reads only blocks that hold part of the set. Used by one
 * worker at a time.
 */
public final class HistoryReader {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Disk disk;
  private final SiteRanges remaining;
  private final SiteRanges missing = new SiteRanges();
  private final ArrayDeque<Edit> buffered = new ArrayDeque<>();
  private List<EditSegment> segments;
  private EditSegment.@Nullable Blocks blocks;
  private List<byte[]> summaries = List.of();
  private int segmentIndex = -1;
  private int blockIndex;

  /** Takes ownership of {@code requested}. */
  public HistoryReader(Disk disk, List<EditSegment> segments, SiteRanges requested) {
    this.disk = disk;
    this.segments = segments;
    this.remaining = requested;
  }

  /** Returns at least one edit, or none at the end. */
  public List<Edit> readBatch(int maxBytes) throws IOException {
    List<Edit> batch = new ArrayList<>();
    for (long bytes = 0; (batch.isEmpty() || bytes < maxBytes) && peekEdit() != null; ) {
      batch.add(takeEdit());
      bytes += batch.getLast().bytes().length;
    }
    return batch;
  }

  /** As {@link #readBatch}, but passes the gaps that come first. */
  public HistoryPart readPart(int maxBytes) throws IOException {

    while (peekEdit() == null && !isAtEnd()) {
      Version end =
          SiteRanges.decode(getSegment().openBlocks(disk).getSummary()).toEditRange().to();
      missing.addEncoded(remaining.takePrefixes(end).encode());
    }
    return new HistoryPart(missing.toEditRange().to(), readBatch(maxBytes));
  }

  /** Returns the next edit, or null at the end or at a {@link GapSegment} with requested edits. */
  @Nullable Edit peekEdit() throws IOException {
    int attemptCount = 0;
    while (buffered.isEmpty() && !remaining.isEmpty()) {
      try {
        if (segmentIndex < 0) {
          segmentIndex = findFirstSegment();
        }
        if (segmentIndex == segments.size()) {
          throw createUnavailable(remaining.countCounters());
        }
        if (getSegment() instanceof GapSegment gap
            && remaining.countOverlap(gap.getSummary()) > 0) {
          return null;
        }
        readNextBlock();
      } catch (NoSuchFileException e) {
        if (++attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        relocateSegments();
      }
    }
    return buffered.peek();
  }

  /** Consumes the edit that {@link #peekEdit} has returned. */
  Edit takeEdit() {
    return buffered.remove();
  }

  boolean isAtEnd() {
    return buffered.isEmpty() && remaining.isEmpty();
  }

  /** Returns the segment at which {@link #peekEdit} has stopped, unless that is the end. */
  EditSegment getSegment() {
    return segments.get(segmentIndex);
  }

  /** Leaves out the edits of each site up to its last one in {@code ranges}. */
  void skipEdits(SiteRanges ranges) {
    remaining.removePrefixes(ranges);
    buffered.removeIf(edit -> edit.lastCounter() <= ranges.getLastCounter(edit.site()));
  }

  /**
   * Continues after a file was archived or merged. Edits that were read do not match again. The
   * first segment cannot be found by counting any more: a merged file may hold the edits of a gap
   * that is still listed.
   */
  private void relocateSegments() throws IOException {
    segments =
        ArchiveSegment.relocateSegments(
            disk, segments.subList(Math.max(0, segmentIndex), segments.size()));
    segmentIndex = 0;
    blocks = null;
  }

  private int findFirstSegment() throws IOException {
    int index = segments.size();
    for (long unlocated = remaining.countCounters(); unlocated > 0; ) {
      if (index == 0) {
        throw createUnavailable(unlocated);
      }
      unlocated -= remaining.countOverlap(segments.get(--index).openBlocks(disk).getSummary());
    }
    return index;
  }

  private void readNextBlock() throws IOException {
    if (blocks == null) {
      blocks = segments.get(segmentIndex).openBlocks(disk);
      boolean isNeeded = remaining.countOverlap(blocks.getSummary()) > 0;
      summaries = isNeeded ? blocks.readSummaries(disk) : List.of();
      blockIndex = 0;
    }
    if (blockIndex == summaries.size()) {
      blocks = null;
      segmentIndex++;
      return;
    }
    if (remaining.countOverlap(summaries.get(blockIndex)) > 0) {
      for (Edit edit : blocks.readBlock(disk, blockIndex)) {
        if (remaining.removeIfNext(edit)) {
          buffered.add(edit);
        }
      }
    }
    blockIndex++;
  }

  private static StorageException createUnavailable(long counterCount) {
    return new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "the edit archive lacks " + counterCount + " of the requested counters");
  }
}
