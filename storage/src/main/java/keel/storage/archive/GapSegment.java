package keel.storage.archive;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;

/** A history gap at its position in the stored order, where a {@link HistoryReader} stops. */
record GapSegment(Checkpoint.Gap gap) implements EditSegment, EditSegment.Blocks {
  @Override
  public EditSegment.Position first() {
    return gap.getPosition();
  }

  @Override
  public EditSegment.Position last() {
    return first();
  }

  @Override
  public EditSegment.Blocks openBlocks(Disk disk) {
    return this;
  }

  @Override
  public byte[] getSummary() {
    return gap.ranges();
  }

  @Override
  public List<byte[]> readSummaries(Disk disk) {
    return List.of();
  }

  @Override
  public void forEachEditOfNodes(Disk disk, List<Id> nodes, Consumer<Edit> consumer) {}

  @Override
  public List<Edit> readBlock(Disk disk, int index) {
    throw new IndexOutOfBoundsException(index);
  }
}
