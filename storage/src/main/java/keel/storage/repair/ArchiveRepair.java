package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.KeptCompositions;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.recovery.Recovery;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.EditSegment;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Checks the edits that a checkpoint covers, and replaces each damaged file by an empty one and a
 * history gap, which the salvaged intact blocks and other peers then fill. What a damaged file held
 * is known from its summary, or else from the counters that the other files lack.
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

    /** An archive file with an intact summary. It counts only without {@link #segment}. */
    @Nullable ArchiveSegment damagedSegment;

    /** Stands for the edits of all pieces whose ranges were unknown, on the first of them. */
    @Nullable Barrier inferredEdits;

    boolean isReplaced;

    Piece(Position first, Position last) {
      this.first = first;
      this.last = last;
    }
  }

  private static final String MISSING_FILE = "a file of the edit archive is missing";

  /** One message for each damaged or missing file. */
  final List<String> problems = new ArrayList<>();

  private final Disk disk;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Piece> checkedPieces = new ArrayList<>();
  private final List<Checkpoint.Gap> fileMarkers = new ArrayList<>();
  private final KeptCompositions compositions;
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
    compositions = new KeptCompositions(disk);
    FileNames.listNumbered(disk, FileNames.Kind.COMPOSED).forEach(compositions::addFile);
    List<ArchiveSegment> archived = ArchiveSegment.selectCurrent(disk.listFiles());
    for (Checkpoint.Gap gap : gaps) {
      if (gap.ranges().length == 0) {
        fileMarkers.add(gap);
      }
      // A gap within a file has been filled since the checkpoint.
      if (archived.stream().noneMatch(segment -> segment.includes(gap.getPosition()))) {
        addGapOrMissingFile(gap);
      }
    }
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
    checkedPieces.addAll(pieces);
    replaceDamagedPieces();
  }

  private void addGapOrMissingFile(Checkpoint.Gap gap) {
    if (gap.ranges().length > 0) {
      pieces.add(createPiece(gap));
    } else {
      problems.add(MISSING_FILE);
      pieces.add(new Piece(gap.getPosition(), gap.getPosition()));
      pieces.getLast().isReplaced = true;
    }
  }

  /** Returns the gaps of the repaired archive. */
  List<Checkpoint.Gap> listGaps() {
    List<Checkpoint.Gap> gaps = new ArrayList<>(fileMarkers);
    for (Piece piece : pieces) {
      if (piece.gap != null && piece.gap.ranges().length > 0) {
        gaps.add(piece.gap);
      }
    }
    gaps.sort(Comparator.comparing(Checkpoint.Gap::getPosition));
    return gaps;
  }

  /** Deletes the received compositions that do not hold all edits of their gaps. */
  void deleteUnusableCompositions() throws IOException {
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
      for (Checkpoint.Gap gap : listGaps()) {
        if (gap.sequence() == file.number() && compositions.readReceived(gap) == null) {
          disk.deleteFile(file.toString());
        }
      }
    }
  }

  /**
   * Writes the intact blocks of the files that are replaced, so that they can fill the new gaps.
   */
  void salvageReplacedFiles(UUID manualId) throws IOException {
    SalvageWriter salvage = new SalvageWriter(disk, manualId);
    boolean followsUnorderedBarrier = false;
    for (Piece piece : checkedPieces) {
      followsUnorderedBarrier |= piece.inferredEdits != null && !piece.inferredEdits.isOrdered();
      if (piece.isReplaced) {
        if (followsUnorderedBarrier && piece.damagedSegment != null) {
          salvageInOwnOrder(piece.damagedSegment, manualId);
        }
        forEachBlock(piece, salvage::addSteps);
      } else if (piece.ranges != null) {
        salvage.addSteps(List.of(new Barrier(piece.ranges.to())));
      }
    }
    salvage.finish(List.of());
  }

  /** With the predecessors that it lists, a file need not wait for history that may be lost. */
  private void salvageInOwnOrder(ArchiveSegment segment, UUID manualId) throws IOException {
    SiteRanges predecessors = new SiteRanges();
    Failures.findDamage(
        () -> predecessors.addEncoded(segment.openBlocks(disk).readPredecessors(disk)));
    if (!predecessors.isEmpty()) {
      SalvageWriter.writeSegment(disk, manualId, segment, predecessors);
    }
  }

  /** Passes the intact edits in causal order, and a barrier for each gap or damaged block. */
  void forEachBlock(Failures.IoConsumer<List<Step>> consumer) throws IOException {
    for (Piece piece : checkedPieces) {
      forEachBlock(piece, consumer);
    }
  }

  private void forEachBlock(Piece piece, Failures.IoConsumer<List<Step>> consumer)
      throws IOException {
    if (piece.inferredEdits != null) {
      consumer.accept(List.of(piece.inferredEdits));
    }
    if (piece.segment != null) {
      BlockSalvage.readSegment(disk, piece.segment, consumer);
    } else if (piece.damagedSegment != null) {
      BlockSalvage.readDamagedFile(disk, piece.damagedSegment, consumer);
    } else if (piece.gap != null) {
      Difference.Composition received = compositions.readReceived(piece.gap);
      consumer.accept(
          List.of(
              new Barrier(
                  SiteRanges.decode(piece.gap.ranges()),
                  received == null ? new byte[0] : received.bytes())));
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
    Piece piece = new Piece(gap.getPosition(), gap.getPosition());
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
          () -> {
            LogContent content = LogContent.readSealed(disk, log);
            var _ = Recovery.keepComposition(compositions, content);
            return content.index().createSegment();
          });
    }
  }

  private void checkFile(Piece piece, String name, Failures.IoSupplier<EditSegment> opener) {
    String problem =
        Failures.findDamage(
            () -> {
              EditSegment segment = opener.get();
              piece.ranges = SiteRanges.decode(segment.openBlocks(disk).getSummary()).toEditRange();
              piece.damagedSegment = segment instanceof ArchiveSegment file ? file : null;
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
    // The checkpoint's gap may also list the edits of an unknown file that has filled it since.
    for (int index = end; start < end && index < pieces.size(); index++) {
      Checkpoint.Gap gap = pieces.get(index).gap;
      if (gap != null && gap.sequence() == pieces.get(end - 1).last.sequence()) {
        end = index + 1;
      }
    }
    if (start == end) {
      if (isComplete(pieces, version)) {
        return;
      }
      problems.add(MISSING_FILE);
      start = 0;
    }
    Map<Long, Integer> counters = new HashMap<>();
    version.forEachSite(counters::put);
    for (Piece piece : pieces.subList(end, pieces.size())) {
      forEachRange(piece, (site, from, _) -> counters.merge(site, from, Math::min));
    }
    Piece inferred = new Piece(pieces.get(start).first, pieces.get(start).last);
    inferred.ranges = new EditRange(FixedVersion.EMPTY, createVersion(counters));
    List<Piece> repaired = new ArrayList<>(pieces);
    repaired.subList(start, end).replaceAll(_ -> inferred);
    if (!isComplete(repaired, version)) {
      // A further file is missing, and nothing tells where.
      start = 0;
      end = pieces.size();
      version.forEachSite(counters::put);
    }

    pieces.get(start).inferredEdits = createBarrier(pieces.subList(start, end), counters);
    for (Piece piece : pieces.subList(start, end)) {
      piece.isReplaced = true;
      piece.ranges = null;
    }
    pieces.get(start).ranges = new EditRange(FixedVersion.EMPTY, createVersion(counters));
  }

  /** Returns a barrier for the edits up to {@code lastCounters} that {@code span} does not list. */
  private static Barrier createBarrier(List<Piece> span, Map<Long, Integer> lastCounters) {
    Map<Long, Integer> counters = new HashMap<>(lastCounters);
    List<Piece> files =
        span.stream().filter(piece -> piece.gap == null && piece.ranges != null).toList();
    for (Piece piece : files.reversed()) {
      forEachRange(piece, (site, from, to) -> counters.replace(site, to, from));
    }
    return new Barrier(
        SiteRanges.subtract(createVersion(counters), FixedVersion.EMPTY),
        new byte[0],
        /* isOrdered= */ files.isEmpty());
  }

  private static boolean isComplete(List<Piece> pieces, Version version) {
    Map<Long, Integer> counters = new HashMap<>();
    boolean[] isContiguous = {true};
    for (Piece piece : pieces) {
      forEachRange(
          piece,
          (site, from, to) -> {
            isContiguous[0] &= from <= counters.getOrDefault(site, 0);
            counters.merge(site, to, Math::max);
          });
    }
    return isContiguous[0] && createVersion(counters).getDigest() == version.getDigest();
  }

  /** A gap comes last in its sequence number, so it also takes the pieces up to there. */
  private void replaceDamagedPieces() throws IOException {
    List<String> existingFiles = disk.listFiles();
    pieces.clear();
    Map<Long, Integer> counters = new HashMap<>();
    for (int index = 0; index < checkedPieces.size(); ) {
      Piece head = checkedPieces.get(index);
      SiteRanges missing = new SiteRanges();
      Position last = head.last;
      Position lastInFile = head.first;
      do {
        Piece piece = checkedPieces.get(index++);
        forEachRange(
            piece,
            (site, _, to) -> {
              missing.addRange(site, counters.getOrDefault(site, 0), to);
              counters.merge(site, to, Math::max);
            });
        piece.isReplaced = head.isReplaced;
        last = piece.last;
        lastInFile = piece.gap == null ? last : lastInFile;
        if (head.isReplaced && piece.fileName != null && existingFiles.contains(piece.fileName)) {
          replacedFiles.add(piece.fileName);
        }
      } while (head.isReplaced
          && index < checkedPieces.size()
          && (checkedPieces.get(index).isReplaced
              || checkedPieces.get(index).first.sequence() == last.sequence()));
      if (!head.isReplaced) {
        pieces.add(head);
        continue;
      }
      pieces.add(createPiece(new Checkpoint.Gap(last.sequence(), missing.encode())));
      if (head.gap == null || !lastInFile.equals(head.first)) {
        Position first = head.gap != null ? new Position(head.first.sequence(), 1) : head.first;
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
