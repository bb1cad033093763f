package keel.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Position;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.MonitoredDisk;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/** Divides a growing log into blocks, and knows which edits each holds. Used by one thread. */
public final class LogIndex {
  private static final int BLOCK_BYTES = 64 << 10;

  /**
   * The edits that a log held at one moment. Block i ends at {@code endOffsets.get(i)}.
   *
   * @param openFile is read while it is open, since another program may have replaced the named
   *     file
   */
  public record Segment(
      LogFormat format, List<Long> endOffsets, List<byte[]> summaries, @Nullable LogFile openFile)
      implements EditSegment, EditSegment.Blocks {
    @Override
    public Position first() {
      return new Position(format.sequence(), 0);
    }

    @Override
    public Position last() {
      return first();
    }

    @Override
    public byte[] getSummary() {
      SiteRanges ranges = new SiteRanges();
      summaries.forEach(ranges::addEncoded);
      return ranges.encode();
    }

    @Override
    public List<byte[]> readSummaries(Disk disk) {
      return summaries;
    }

    /** A log is short, and has no node index. */
    @Override
    public void forEachEditOfNodes(Disk disk, List<Id> nodes, Consumer<Edit> consumer)
        throws IOException {
      for (int index = 0; index < summaries.size(); index++) {
        readBlock(disk, index).forEach(consumer);
      }
    }

    @Override
    public EditSegment.Blocks openBlocks(Disk disk) {
      return this;
    }

    @Override
    public List<Edit> readBlock(Disk disk, int index) throws IOException {
      long start = index == 0 ? FileFormat.HEADER_BYTES : endOffsets.get(index - 1);
      int length = Math.toIntExact(endOffsets.get(index) - start);
      byte[] bytes =
          MonitoredDisk.readChecked(
              disk, format.getFileName(), () -> readRange(disk, start, length));
      List<Edit> edits = new ArrayList<>();
      for (int position = 0; position < length; ) {
        LogFormat.Entry entry = format.decodeRecord(bytes, position, start);
        if (entry == null) {
          String detail = "invalid record at offset " + (start + position);
          throw MonitoredDisk.reportDamage(
              disk, Failures.createCorrupt(format.getFileName(), detail));
        }
        edits.addAll(entry.edits());
        position += entry.byteCount();
      }
      return edits;
    }

    private byte[] readRange(Disk disk, long start, int length) throws IOException {
      byte[] bytes = openFile == null ? null : openFile.readUnlessClosed(start, length);
      if (bytes != null) {
        return bytes;
      }
      try (DiskFile file = disk.openFile(format.getFileName(), false)) {
        return file.read(start, length);
      }
    }
  }

  private final LogFormat format;
  private final List<Long> endOffsets = new ArrayList<>();
  private final List<byte[]> summaries = new ArrayList<>();
  private SiteRanges openBlock = new SiteRanges();
  private @Nullable LogFile openFile;
  private long openBlockStart;
  private long openBlockEnd;

  LogIndex(LogFormat format) {
    this.format = format;
  }

  void setOpenFile(LogFile file) {
    openFile = file;
  }

  public LogFormat getFormat() {
    return format;
  }

  public boolean hasEdits() {
    return openBlockEnd > 0;
  }

  /** Gives the log's first record a block without edits, which readers of later edits skip. */
  void addComposition(long endOffset) {
    endOffsets.add(endOffset);
    summaries.add(new byte[0]);
    openBlockStart = endOffset;
    openBlockEnd = endOffset;
  }

  void addRecord(List<Edit> edits, long endOffset) {
    if (edits.isEmpty()) {
      return;
    }
    for (int index = 0; index < edits.size(); index++) {
      openBlock.addEdit(edits.get(index));
    }
    openBlockEnd = endOffset;
    if (openBlockEnd - openBlockStart >= BLOCK_BYTES) {
      endOffsets.add(openBlockEnd);
      summaries.add(openBlock.encode());
      openBlock = new SiteRanges();
      openBlockStart = openBlockEnd;
    }
  }

  public Segment createSegment() {
    List<Long> allEndOffsets = new ArrayList<>(endOffsets);
    List<byte[]> allSummaries = new ArrayList<>(summaries);
    if (!openBlock.isEmpty()) {
      allEndOffsets.add(openBlockEnd);
      allSummaries.add(openBlock.encode());
    }
    return new Segment(format, allEndOffsets, allSummaries, openFile);
  }
}
