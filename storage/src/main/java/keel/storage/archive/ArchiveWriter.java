package keel.storage.archive;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.history.NodeFingerprints;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFileWriter;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogIndex;
import keel.storage.segment.SiteRanges;

/**
 * Writes one file of the edit archive. Used by one thread. Closing it before {@link #commit}
 * deletes the unfinished file.
 *
 * <p>Layout: a {@link BlockFileWriter} file. First come the edit blocks, each a Zstandard frame of
 * length-prefixed edits. One frame with the length-prefixed {@link SiteRanges} of each edit block
 * follows. The next blocks are the node index: pairs of a {@link NodeFingerprints fingerprint} (as
 * the difference from the previous one) and a {@link #getSlice slice} that names the node, in
 * ascending order. An optional last block holds the {@linkplain ArchiveFile#readPredecessors
 * predecessors}. The metadata holds the number of edit blocks, the length-prefixed ranges of the
 * whole file, and the first fingerprint of each index block.
 */
final class ArchiveWriter implements AutoCloseable {
  private static final int EDIT_BLOCK_BYTES = 128 << 10;
  static final int SLICE_COUNT = 64;
  static final int INDEX_BLOCK_PAIR_COUNT = 2048;

  private final Disk disk;
  private final String name;
  private final BlockFileWriter file;
  private final ByteWriter summaries = new ByteWriter(256);
  private final SiteRanges ranges = new SiteRanges();

  /** Each element is a fingerprint in the high half and a slice in the low half. */
  private final LongArrayList pairs = new LongArrayList();

  private int blockCount;
  private byte[] predecessors = {};

  ArchiveWriter(Disk disk, String name) throws IOException {
    this.disk = disk;
    this.name = name;
    file = new BlockFileWriter(disk, name + FileNames.TEMPORARY_SUFFIX, FileFormat.EDIT_SEGMENT);
  }

  /**
   * Returns the number of the slice with the edit that starts at {@code offset} of {@code block}. A
   * reader decompresses a whole block, but decodes only the slices that the node index names.
   */
  static int getSlice(int block, int offset) {
    return block * SLICE_COUNT
        + Math.min(offset / (EDIT_BLOCK_BYTES / SLICE_COUNT), SLICE_COUNT - 1);
  }

  void setPredecessors(SiteRanges edits) {
    predecessors = edits.encode();
  }

  void addEdits(List<Edit> edits) throws IOException {
    for (int start = 0, end; start < edits.size(); start = end) {
      end = Encodings.findRunEnd(edits, start, EDIT_BLOCK_BYTES);
      List<Edit> run = edits.subList(start, end);
      ByteWriter block = new ByteWriter(Encodings.estimateFieldBytes(run));
      SiteRanges summary = new SiteRanges();
      int sliceStart = 0;
      int slice = getSlice(blockCount, 0);
      for (int index = 0; index < run.size(); index++) {
        Encodings.writeField(block, run.get(index).bytes());
        summary.addEdit(run.get(index));
        if (index + 1 == run.size() || getSlice(blockCount, block.size()) != slice) {
          for (int fingerprint :
              NodeFingerprints.collectFingerprints(run.subList(sliceStart, index + 1))) {
            addPair(fingerprint, slice);
          }
          sliceStart = index + 1;
          slice = getSlice(blockCount, block.size());
        }
      }
      addBlock(Compression.compress(block.toByteArray()), summary.encode());
    }
  }

  /**
   * Adds the edits of {@code log}, holding about one block of them at a time. A collection that had
   * to copy them all would delay saves; see journal/save-latency.md.
   */
  void addLog(LogIndex.Segment log) throws IOException {
    List<Edit> edits = new ArrayList<>();
    for (int index = 0; index < log.summaries().size(); index++) {
      edits.addAll(log.readBlock(disk, index));
      int end = Encodings.findRunEnd(edits, 0, EDIT_BLOCK_BYTES);
      if (end < edits.size()) {
        List<Edit> run = edits.subList(0, end);
        addEdits(run);
        run.clear();
      }
    }
    addEdits(edits);
  }

  /** Appends the edit blocks of {@code sources} as they are. */
  void addFiles(List<ArchiveFile> sources) throws IOException {
    // The array takes megabytes, so each step of its growth would be garbage in the old generation.
    pairs.ensureCapacity(
        pairs.size() + sources.stream().mapToInt(ArchiveFile::getMaxPairCount).sum());
    for (ArchiveFile source : sources) {
      addFile(source);
    }
  }

  private void addFile(ArchiveFile source) throws IOException {
    if (blockCount == 0) {
      predecessors = source.readPredecessors(disk);
    }
    int firstSlice = getSlice(blockCount, 0);
    List<byte[]> sourceSummaries = source.readSummaries(disk);
    for (int index = 0; index < sourceSummaries.size(); index++) {
      addBlock(source.readFrame(disk, index), sourceSummaries.get(index));
    }
    source.forEachPair(disk, (fingerprint, slice) -> addPair(fingerprint, firstSlice + slice));
  }

  /** Makes the file appear under its name, atomically and durably. */
  void commit() throws IOException {
    ByteWriter metadata = new ByteWriter(256);
    metadata.writeVarint(blockCount);
    Encodings.writeField(metadata, ranges.encode());
    file.addBlock(Compression.compress(summaries.toByteArray()));
    Arrays.sort(pairs.elements(), 0, pairs.size());
    ByteWriter block = new ByteWriter(4 * INDEX_BLOCK_PAIR_COUNT);
    for (int start = 0; start < pairs.size(); start += INDEX_BLOCK_PAIR_COUNT) {
      long previous = pairs.getLong(start) >>> Integer.SIZE;
      metadata.writeVarint(previous);
      for (int index = start;
          index < Math.min(pairs.size(), start + INDEX_BLOCK_PAIR_COUNT);
          index++) {
        long fingerprint = pairs.getLong(index) >>> Integer.SIZE;
        block.writeVarint(fingerprint - previous);
        block.writeVarint(pairs.getLong(index) & Integer.MAX_VALUE);
        previous = fingerprint;
      }
      file.addBlock(block.toByteArray());
      block.clear();
    }
    if (blockCount > 0 && predecessors.length > 0) {
      file.addBlock(predecessors);
    }
    file.finish(metadata.toByteArray());
    file.close();
    disk.renameFile(name + FileNames.TEMPORARY_SUFFIX, name);
    disk.syncDirectory();
  }

  @Override
  public void close() {
    file.close();
  }

  private void addBlock(byte[] frame, byte[] summary) throws IOException {
    file.addBlock(frame);
    Encodings.writeField(summaries, summary);
    ranges.addEncoded(summary);
    blockCount++;
  }

  private void addPair(int fingerprint, int slice) {
    pairs.add((long) fingerprint << Integer.SIZE | slice);
  }
}
