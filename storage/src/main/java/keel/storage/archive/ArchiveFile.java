package keel.storage.archive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.Id;
import keel.core.history.NodeFingerprints;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFile;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.segment.EditSegment;

/** Reads a file that {@link ArchiveWriter} wrote. Immutable; holds no descriptor. */
public final class ArchiveFile implements EditSegment.Blocks {
  /** Receives a pair of the node index. */
  public interface PairConsumer {
    void accept(int fingerprint, int slice);
  }

  private final BlockFile file;
  private final int editBlockCount;
  private final byte[] summary;
  private final int[] firstFingerprints;

  private ArchiveFile(BlockFile file) {
    this.file = file;
    ByteReader metadata = file.takeMetadata();
    editBlockCount = metadata.readInt(file.getBlockCount() - 1);
    summary = Encodings.readField(metadata);
    IntArrayList fingerprints = new IntArrayList();
    while (metadata.hasRemaining()
        && editBlockCount + 1 + fingerprints.size() < file.getBlockCount()) {
      fingerprints.add(metadata.readInt(Integer.MAX_VALUE));
    }
    firstFingerprints = fingerprints.toIntArray();
  }

  static ArchiveFile open(Disk disk, String name) throws IOException {
    BlockFile file = BlockFile.open(disk, name, FileFormat.EDIT_SEGMENT);
    return Failures.decode(name, () -> new ArchiveFile(file));
  }

  public int getEditBlockCount() {
    return editBlockCount;
  }

  /** Returns the size of the file without its predecessors and footer. */
  long getBlockBytes() {
    return file.getOffset(getPredecessorBlockIndex());
  }

  /**
   * Returns the encoded ranges of all edits that its directory held before the first edit of this
   * file. A file of format 1 or 2 names none.
   */
  public byte[] readPredecessors(Disk disk) throws IOException {
    int index = getPredecessorBlockIndex();
    return index < file.getBlockCount() ? file.readBlock(disk, index) : new byte[0];
  }

  private int getPredecessorBlockIndex() {
    return editBlockCount + 1 + firstFingerprints.length;
  }

  @Override
  public byte[] getSummary() {
    return summary;
  }

  @Override
  public List<byte[]> readSummaries(Disk disk) throws IOException {
    return readFields(disk, editBlockCount);
  }

  @Override
  public List<Edit> readBlock(Disk disk, int index) throws IOException {
    List<byte[]> fields = readFields(disk, index);
    return Failures.decode(file.getName(), () -> fields.stream().map(Edit::parse).toList());
  }

  @Override
  public void forEachEditOfNodes(Disk disk, List<Id> nodes, Consumer<Edit> consumer)
      throws IOException {
    BitSet slices = findSlices(disk, nodes);
    for (int slice = slices.nextSetBit(0); slice >= 0; ) {
      int block = slice / ArchiveWriter.SLICE_COUNT;
      byte[] frame = file.readBlock(disk, block);
      Failures.decode(file.getName(), () -> parseSlices(frame, block, slices)).forEach(consumer);
      slice = slices.nextSetBit(ArchiveWriter.getSlice(block + 1, 0));
    }
  }

  private static List<Edit> parseSlices(byte[] frame, int block, BitSet slices) {
    List<Edit> edits = new ArrayList<>();
    for (ByteReader reader = new ByteReader(Compression.decompress(frame));
        reader.hasRemaining(); ) {
      if (slices.get(ArchiveWriter.getSlice(block, reader.getPosition()))) {
        edits.add(Edit.parse(Encodings.readField(reader)));
      } else {
        reader.advance(reader.readCount());
      }
    }
    return edits;
  }

  private BitSet findSlices(Disk disk, List<Id> nodes) throws IOException {
    BitSet slices = new BitSet();
    int[] targets =
        nodes.stream().mapToInt(NodeFingerprints::computeFingerprint).sorted().toArray();
    IntOpenHashSet targetSet = new IntOpenHashSet(targets);
    int next = 0;
    for (int index = 0; index < firstFingerprints.length; index++) {
      while (next < targets.length && targets[next] < firstFingerprints[index]) {
        next++;
      }
      if (next < targets.length
          && (index + 1 == firstFingerprints.length
              || targets[next] <= firstFingerprints[index + 1])) {
        readPairs(
            disk,
            index,
            (fingerprint, slice) -> {
              if (targetSet.contains(fingerprint)) {
                slices.set(slice);
              }
            });
      }
    }
    return slices;
  }

  int getMaxPairCount() {
    return firstFingerprints.length * ArchiveWriter.INDEX_BLOCK_PAIR_COUNT;
  }

  /** Returns an edit block as it is stored. */
  byte[] readFrame(Disk disk, int index) throws IOException {
    return file.readBlock(disk, index);
  }

  public void forEachPair(Disk disk, PairConsumer consumer) throws IOException {
    for (int index = 0; index < firstFingerprints.length; index++) {
      readPairs(disk, index, consumer);
    }
  }

  private void readPairs(Disk disk, int index, PairConsumer consumer) throws IOException {
    ByteReader reader = new ByteReader(file.readBlock(disk, editBlockCount + 1 + index));
    for (int fingerprint = firstFingerprints[index]; reader.hasRemaining(); ) {
      fingerprint += reader.readInt(Integer.MAX_VALUE - fingerprint);
      consumer.accept(fingerprint, reader.readInt(ArchiveWriter.getSlice(editBlockCount, 0) - 1));
    }
  }

  private List<byte[]> readFields(Disk disk, int index) throws IOException {
    byte[] frame = file.readBlock(disk, index);
    return Failures.decode(
        file.getName(),
        () -> {
          List<byte[]> fields = new ArrayList<>();
          for (ByteReader reader = new ByteReader(Compression.decompress(frame));
              reader.hasRemaining(); ) {
            fields.add(Encodings.readField(reader));
          }
          return fields;
        });
  }
}
