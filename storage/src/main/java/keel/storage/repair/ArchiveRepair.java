package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.EditSegment;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Checks the edits that a checkpoint covers, and replaces each damaged file by an empty one and a
 * history gap, which replication then fills from other peers. What a damaged file held is known
 * from its summary, or else from the counters that the other files lack.
 */
final class ArchiveRepair {
  /** A file, or a gap, in the causal order. */
  private static final class Piece {
    final Position first;
    final Position last;
    @Nullable String fileName;
    @Nullable EditSegment segment;
    Checkpoint.@Nullable Gap gap;

    /** Null if unknown. */
    @Nullable EditRange ranges;

    boolean isReplaced;

    Piece(Position first, Position last) {
      this.first = first;
      this.last = last;
    }
  }

  /** One message for each damaged or missing file. */
  final List<String> problems = new ArrayList<>();

  private final Disk disk;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<String> replacedFiles = new ArrayList<>();
  private final List<ArchiveSegment> emptySegments = new ArrayList<>();

  /**
   * Reads every file.
   *
   * @param version the edits of the checkpoint; null if it is lost
   */
  ArchiveRepair(
      Disk disk, int deviceId, long firstLog, List<Checkpoint.Gap> gaps, @Nullable Version version)
      throws IOException {
    this.disk = disk;
    gaps.forEach(gap -> pieces.add(createPiece(gap)));
    List<ArchiveSegment> archived = ArchiveSegment.selectCurrent(disk.listFiles());
    // A directory that has joined starts with a gap or its files, not with log 0.
    boolean hasFirstPiece =
        (!archived.isEmpty() && archived.getFirst().first().sequence() == 0)
            || (!gaps.isEmpty() && gaps.getFirst().sequence() == 0);
    long nextLog = hasFirstPiece ? 1 : 0;
    for (ArchiveSegment segment : archived) {
      checkLogs(
          deviceId, nextLog, segment.first().sequence() + Math.min(1, segment.first().part()));
      checkFile(new Piece(segment.first(), segment.last()), segment.getFileName(), () -> segment);
      nextLog = segment.last().sequence() + 1;
    }
    checkLogs(deviceId, nextLog, firstLog);
    pieces.sort(Comparator.comparing(piece -> piece.first));
    if (version != null) {
      inferUnknownRanges(version);
    }
    replaceDamagedPieces();
  }

  /** Returns the gaps of the repaired archive. */
  List<Checkpoint.Gap> listGaps() {
    List<Checkpoint.Gap> gaps = new ArrayList<>();
    for (Piece piece : pieces) {
      if (piece.gap != null && piece.gap.ranges().length > 0) {
        gaps.add(piece.gap);
      }
    }
    return gaps;
  }

  /** Passes the intact edits in causal order, and a barrier for each gap. */
  void forEachBlock(Failures.IoConsumer<List<Step>> consumer) throws IOException {
    for (Piece piece : pieces) {
      if (piece.segment != null) {
        forEachBlock(disk, piece.segment, consumer);
      } else if (piece.gap != null) {
        consumer.accept(List.of(new Barrier(SiteRanges.decode(piece.gap.ranges()))));
      }
    }
  }

  static void forEachBlock(Disk disk, EditSegment segment, Failures.IoConsumer<List<Step>> consumer)
      throws IOException {
    EditSegment.Blocks blocks = segment.openBlocks(disk);
    for (int index = 0, count = blocks.readSummaries(disk).size(); index < count; index++) {
      consumer.accept(blocks.readBlock(disk, index).stream().<Step>map(Salvaged::new).toList());
    }
  }

  /** Supersedes the replaced files, once a checkpoint holds {@link #listGaps}. */
  void replaceFiles(Quarantine quarantine) throws IOException {
    quarantine.moveFiles(replacedFiles);
    for (ArchiveSegment segment : emptySegments) {
      segment.writeEdits(disk, List.of());
    }
  }

  private static Piece createPiece(Checkpoint.Gap gap) {
    Position position = new Position(gap.sequence(), Integer.MAX_VALUE);
    Piece piece = new Piece(position, position);
    piece.gap = gap;
    piece.ranges = SiteRanges.decode(gap.ranges()).toEditRange();
    return piece;
  }

  /** Checks the sealed logs from {@code start} up to {@code end}, which are not archived. */
  private void checkLogs(int deviceId, long start, long end) {
    for (long sequence = start; sequence < end; sequence++) {
      LogFormat log = new LogFormat(deviceId, sequence);
      Position position = new Position(sequence, 0);
      checkFile(
          new Piece(position, position),
          log.getFileName(),
          () -> LogContent.readSealed(disk, log).index().createSegment());
    }
  }

  private void checkFile(Piece piece, String name, Failures.IoSupplier<EditSegment> opener) {
    String problem =
        Failures.findDamage(
            () -> {
              EditSegment segment = opener.get();
              piece.ranges = SiteRanges.decode(segment.openBlocks(disk).getSummary()).toEditRange();
              Scrubber.checkSegment(disk, segment);
              piece.segment = segment;
            });
    if (problem != null) {
      problems.add(problem);
      piece.isReplaced = true;
    }
    piece.fileName = name;
    pieces.add(piece);
  }

  /** Gives the pieces from the first unknown one to the last what precedes all later ones. */
  private void inferUnknownRanges(Version version) {
    int start = 0;
    int end = pieces.size();
    while (start < end && pieces.get(start).ranges != null) {
      start++;
    }
    while (start < end && pieces.get(end - 1).ranges != null) {
      end--;
    }
    if (start == end) {
      if (isComplete(version)) {
        return;
      }
      problems.add("a file of the edit archive is missing");
      start = 0;
    }
    Map<Long, Integer> counters = new HashMap<>();
    version.forEachSite(counters::put);
    for (Piece piece : pieces.subList(end, pieces.size())) {
      forEachRange(piece, (site, from, _) -> counters.merge(site, from, Math::min));
    }
    for (Piece piece : pieces.subList(start, end)) {
      piece.isReplaced = true;
      piece.ranges = null;
    }
    pieces.get(start).ranges = new EditRange(FixedVersion.EMPTY, createVersion(counters));
  }

  private boolean isComplete(Version version) {
    Map<Long, Integer> counters = new HashMap<>();
    for (Piece piece : pieces) {
      forEachRange(
          piece,
          (site, from, to) -> {
            if (from <= counters.getOrDefault(site, 0)) {
              counters.merge(site, to, Math::max);
            }
          });
    }
    return createVersion(counters).getDigest() == version.getDigest();
  }

  /** A gap comes last in its sequence number, so it also takes the pieces up to there. */
  private void replaceDamagedPieces() throws IOException {
    List<String> existingFiles = disk.listFiles();
    List<Piece> original = List.copyOf(pieces);
    pieces.clear();
    Map<Long, Integer> counters = new HashMap<>();
    for (int index = 0; index < original.size(); ) {
      Piece head = original.get(index);
      SiteRanges missing = new SiteRanges();
      Position last = head.last;
      Position lastInFile = head.first;
      do {
        Piece piece = original.get(index++);
        forEachRange(
            piece,
            (site, _, to) -> {
              missing.addRange(site, counters.getOrDefault(site, 0), to);
              counters.merge(site, to, Math::max);
            });
        last = piece.last;
        lastInFile = piece.fileName == null ? lastInFile : last;
        if (head.isReplaced && piece.fileName != null && existingFiles.contains(piece.fileName)) {
          replacedFiles.add(piece.fileName);
        }
      } while (head.isReplaced
          && index < original.size()
          && (original.get(index).isReplaced
              || original.get(index).first.sequence() == last.sequence()));
      if (!head.isReplaced) {
        pieces.add(head);
        continue;
      }
      pieces.add(createPiece(new Checkpoint.Gap(last.sequence(), missing.encode())));
      if (head.fileName != null || !lastInFile.equals(head.first)) {
        Position first =
            head.fileName == null ? new Position(head.first.sequence(), 1) : head.first;
        emptySegments.add(new ArchiveSegment(first, lastInFile));
      }
    }
  }

  private interface RangeConsumer {
    void accept(long site, int from, int to);
  }

  private static void forEachRange(Piece piece, RangeConsumer consumer) {
    EditRange ranges = piece.ranges;
    if (ranges != null) {
      ranges
          .to()
          .forEachSite((site, to) -> consumer.accept(site, ranges.from().getCounter(site), to));
    }
  }

  private static Version createVersion(Map<Long, Integer> counters) {
    FixedVersion.Builder builder = new FixedVersion.Builder();
    counters.forEach(builder::accept);
    return builder.build();
  }
}
