package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.Edit;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import keel.storage.log.LogIndex;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;

/**
 * A file of the edit archive, which holds the positions from {@code first} to {@code last}. It
 * costs no descriptor, and no heap beyond its name, until it is read. {@link ArchiveWriter} has the
 * layout.
 *
 * @param tag a hash of the edits' counters, for the {@link FileNames.Numbered name}
 */
public record ArchiveSegment(Position first, Position last, long tag) implements EditSegment {

  public ArchiveSegment(Position first, Position last) {
    this(first, last, 0);
  }

  public ArchiveSegment(long sequence, int part) {
    this(new Position(sequence, part), new Position(sequence, part));
  }

  static ArchiveSegment forLog(LogIndex.Segment log) {
    return forSummary(log.first(), log.getSummary());
  }

  static ArchiveSegment forEdits(Position position, List<Edit> edits) {
    SiteRanges ranges = new SiteRanges();
    edits.forEach(ranges::addEdit);
    return forSummary(position, ranges.encode());
  }

  static ArchiveSegment forSummary(Position position, byte[] summary) {
    return new ArchiveSegment(
        position,
        position,
        Integer.toUnsignedLong(FileFormat.computeChecksum(summary, summary.length)));
  }

  public static ArchiveSegment fromName(FileNames.Numbered name) {
    return new ArchiveSegment(
        new Position(name.number(), name.part()),
        new Position(name.lastNumber(), name.lastPart()),
        name.tag());
  }

  /** Returns the segments among {@code names} in order, except inputs that a merge has replaced. */
  public static List<ArchiveSegment> selectCurrent(List<String> names) {
    List<ArchiveSegment> all = new ArrayList<>();
    for (String name : names) {
      FileNames.Numbered file = FileNames.parse(name);
      if (file != null && file.kind() == FileNames.Kind.EDITS) {
        all.add(fromName(file));
      }
    }
    all.sort(
        Comparator.comparing(ArchiveSegment::first)
            .thenComparing(ArchiveSegment::last, Comparator.reverseOrder()));
    List<ArchiveSegment> current = new ArrayList<>();
    for (ArchiveSegment segment : all) {
      if (current.isEmpty() || !current.getLast().includes(segment.last())) {
        current.add(segment);
      }
    }
    return current;
  }

  /**
   * Returns {@code segments} with each archived or merged one replaced by the file that has it. A
   * gap stays unless it is in the file of the previous segment, since its first parts may be in
   * files that are not listed.
   */
  static List<EditSegment> relocateSegments(Disk disk, List<EditSegment> segments)
      throws IOException {
    List<ArchiveSegment> files = selectCurrent(disk.listFiles());
    List<EditSegment> relocated = new ArrayList<>();
    int index = 0;
    for (EditSegment segment : segments) {
      while (index < files.size() && files.get(index).last().compareTo(segment.last()) < 0) {
        index++;
      }
      boolean isInFile = index < files.size() && files.get(index).includes(segment.first());
      EditSegment holder = isInFile ? files.get(index) : segment;
      if (relocated.isEmpty() || !relocated.getLast().equals(holder)) {
        relocated.add(segment instanceof GapSegment ? segment : holder);
      }
    }
    return relocated;
  }

  public String getFileName() {
    return formatName(FileNames.Kind.EDITS);
  }

  String formatName(FileNames.Kind kind) {
    return new FileNames.Numbered(
            kind, first.sequence(), first.part(), last.sequence(), last.part(), tag)
        .toString();
  }

  /** As {@link #writeEdits(Disk, List, SiteRanges)}, for edits that follow no others. */
  public void writeEdits(Disk disk, List<Edit> edits) throws IOException {
    writeEdits(disk, edits, new SiteRanges());
  }

  /** Creates the file atomically and durably. */
  public void writeEdits(Disk disk, List<Edit> edits, SiteRanges predecessors) throws IOException {
    try (ArchiveWriter writer = new ArchiveWriter(disk, getFileName())) {
      writer.setPredecessors(predecessors);
      writer.addEdits(edits);
      writer.commit();
    }
  }

  /** As {@link #writeEdits}, with the edits of a sealed log. */
  void writeLog(Disk disk, LogIndex.Segment log, SiteRanges predecessors) throws IOException {
    try (ArchiveWriter writer = new ArchiveWriter(disk, getFileName())) {
      writer.setPredecessors(predecessors);
      writer.addLog(log);
      writer.commit();
    } catch (StorageException e) {
      throw MonitoredDisk.reportDamage(disk, e);
    }
  }

  @Override
  public ArchiveFile openBlocks(Disk disk) throws IOException {
    return ArchiveFile.open(disk, getFileName());
  }
}
