package keel.storage.archive;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.codec.EncodedComposition;
import keel.storage.CompositionPolicy;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StoredEdits;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.KeptCompositions;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.log.LogIndex;
import keel.storage.log.LogMirror;
import keel.storage.segment.EditSegment;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.EncodedRanges;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * The sealed logs and archive segments in causal order, and the gaps between them. Every edit of
 * the document is in exactly one segment, one gap, or the current log. Used on the owner thread.
 */
public final class EditHistory {
  /** The number of new files after which the archive looks for some to merge. */
  private static final int MERGE_INTERVAL = 16;

  /** A gap gets two part numbers for each counter or, if there are too few, at least this many. */
  private static final int MIN_PART_COUNT = 1 << 13;

  private final Disk disk;
  private final List<EditSegment> segments = new ArrayList<>();
  private final List<Checkpoint.Gap> gaps = new ArrayList<>();
  private final KeptCompositions compositions;
  private int countAfterMerge;

  /** The views that {@link #listGapRanges} has last returned, by the identity of a gap's bytes. */
  private IdentityHashMap<byte[], EditRange> gapRanges = new IdentityHashMap<>();

  /** Null unless the latest write of a gap's part has succeeded, and left the gap open. */
  private @Nullable FilledPrefix filledPrefix;

  /** {@code edits} are all that precede {@code gap}. One worker at a time uses them. */
  private record FilledPrefix(Checkpoint.Gap gap, SiteRanges edits) {}

  public EditHistory(Disk disk) {
    this.disk = disk;
    compositions = new KeptCompositions(disk);
  }

  /**
   * Starts the archive of a join with {@code edits}, and returns the gap before them and their
   * marker.
   */
  public static List<Checkpoint.Gap> writeAfterFirstGap(
      Disk disk, SiteRanges missing, List<Edit> edits) throws IOException {
    int gapPart = Math.clamp(2 * missing.countCounters(), 1, Integer.MAX_VALUE / 2);
    ArchiveSegment.forEdits(new Position(0, gapPart + 1), edits).writeEdits(disk, edits, missing);
    return List.of(
        new Checkpoint.Gap(0, gapPart, missing.encode()),
        new Checkpoint.Gap(0, gapPart + 1, new byte[0]));
  }

  public KeptCompositions getCompositions() {
    return compositions;
  }

  /** Adds a segment, in place of those whose positions it includes. */
  public void addSegment(EditSegment segment) {
    int end = segments.size();
    while (end > 0 && segments.get(end - 1).last().compareTo(segment.last()) > 0) {
      end--;
    }
    int start = end;
    while (start > 0 && segment.includes(segments.get(start - 1).last())) {
      start--;
    }
    segments.subList(start, end).clear();
    segments.add(start, segment);
  }

  public void addGap(Checkpoint.Gap gap) {
    if (gap.ranges().length > 0) {
      gaps.add(gap);
    }
  }

  /** Adds a gap of a checkpoint, less the segments that were backfilled after it was written. */
  public void recoverGap(Checkpoint.Gap gap) throws IOException {
    SiteRanges ranges = SiteRanges.decode(gap.ranges());
    for (EditSegment segment : segments) {
      if (!ranges.isEmpty()
          && segment.first().compareTo(gap.getPosition()) < 0
          && segment.last().compareTo(new Position(gap.sequence(), 0)) > 0) {
        ranges.removePrefixes(SiteRanges.decode(segment.openBlocks(disk).getSummary()));
      }
    }
    addGap(new Checkpoint.Gap(gap.sequence(), gap.part(), ranges.encode()));
  }

  public List<Checkpoint.Gap> listGaps() {
    return new ArrayList<>(gaps);
  }

  /** Returns the edits of each gap, without decoding them. */
  public List<EditRange> listGapRanges() {
    IdentityHashMap<byte[], EditRange> current = new IdentityHashMap<>();
    for (Checkpoint.Gap gap : gaps) {
      EditRange range = gapRanges.get(gap.ranges());
      current.put(
          gap.ranges(), range != null ? range : new EncodedRanges(gap.ranges()).toEditRange());
    }
    gapRanges = current;
    return gaps.stream().map(gap -> Objects.requireNonNull(current.get(gap.ranges()))).toList();
  }

  /** Returns {@code openGaps} and the empty gaps that a checkpoint stores with them, in order. */
  public List<Checkpoint.Gap> addFileMarkers(List<Checkpoint.Gap> openGaps) {
    List<Checkpoint.Gap> all = new ArrayList<>(openGaps);
    for (EditSegment segment : segments) {
      if (segment.first().part() > 0) {
        all.add(
            new Checkpoint.Gap(segment.first().sequence(), segment.first().part(), new byte[0]));
      }
    }
    all.sort(Comparator.comparing(Checkpoint.Gap::getPosition));
    return all;
  }

  /** Returns the segments, the gaps and {@code currentLog}, in causal order. */
  public List<EditSegment> listSegmentsAndGaps(LogIndex currentLog) {
    List<EditSegment> all = new ArrayList<>(segments);
    gaps.stream().map(GapSegment::new).forEach(all::add);
    all.sort(Comparator.comparing(EditSegment::last));
    all.add(currentLog.createSegment());
    return all;
  }

  public List<EditSegment> listSegments() {
    return new ArrayList<>(segments);
  }

  public boolean hasEdits(SiteRanges requested) {
    return !overlapsGap(requested, gaps);
  }

  public static boolean overlapsGap(SiteRanges requested, List<Checkpoint.Gap> gaps) {
    for (Checkpoint.Gap gap : gaps) {
      if (requested.countOverlap(gap.ranges()) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the present segments and {@code currentLog} for a worker to search. */
  public StoredEdits createStoredEdits(LogIndex currentLog) {
    List<EditSegment> all = listSegments();
    all.add(currentLog.createSegment());
    return new SegmentSearch(
        disk, all, gaps, gaps.isEmpty() ? List.of() : compositions.listCompositions());
  }

  /** Returns the edits before the log {@code firstLog} that follow the last gap before it. */
  public StoredEdits createLastRun(long firstLog) {
    List<EditSegment> run = listSegments();
    run.removeIf(segment -> segment.first().sequence() >= firstLog);
    for (Checkpoint.Gap gap : gaps.reversed()) {
      if (gap.sequence() < firstLog) {
        run.removeIf(segment -> segment.first().compareTo(gap.getPosition()) < 0);
        break;
      }
    }
    return new SegmentSearch(disk, run, List.of(), List.of());
  }

  /** Returns the edits that are stored in no form but as part of the state. */
  public List<Checkpoint.Gap> listUncomposedGaps() {
    LongSet composed = compositions.listComposedGaps();
    return gaps.stream().filter(gap -> !composed.contains(gap.sequence())).toList();
  }

  /**
   * Returns a reader of {@code requested}, which starts with {@code state} if that has one of the
   * {@link #listUncomposedGaps}.
   */
  public DifferenceReader openDifference(
      SiteRanges requested,
      LogIndex currentLog,
      CompositionPolicy policy,
      Supplier<EncodedComposition> state) {
    return new DifferenceReader(
        disk,
        policy,
        listSegmentsAndGaps(currentLog),
        compositions.listCompositions(),
        requested,
        overlapsGap(requested, listUncomposedGaps()) ? state : null);
  }

  /** Returns the logs before {@code firstLog} that are not yet archived. */
  public List<LogIndex.Segment> listArchivableLogs(long firstLog) {
    List<LogIndex.Segment> logs = new ArrayList<>();
    for (EditSegment segment : segments) {
      if (segment instanceof LogIndex.Segment log && log.format().sequence() < firstLog) {
        logs.add(log);
      }
    }
    return logs;
  }

  /** Compresses the logs that {@code checkpoint} covers into the archive, and deletes them. */
  public CompletableFuture<Void> archiveLogs(
      StorageEnvironment environment, Checkpoint checkpoint) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (LogIndex.Segment log : listArchivableLogs(checkpoint.firstLog())) {
      Failures.IoSupplier<SiteRanges> predecessors = planPredecessors(checkpoint, log.first());
      LogFormat format = log.format();
      ArchiveSegment segment = ArchiveSegment.forLog(log);
      boolean followsGap = followsGap(format.sequence());
      Failures.IoAction archiveLog =
          () -> {
            compositions.addLog(log, followsGap, environment.compositionPolicy());
            segment.writeLog(disk, log, predecessors.get());
            LogMirror.deleteFiles(disk, format.sequence());
            DiskFiles.deleteQuietly(disk, format.getFileName());
          };
      done =
          done.thenCompose(_ -> Tasks.runOnWorker(environment, archiveLog))
              .thenRun(() -> addSegment(segment));
    }
    List<Checkpoint.Gap> openGaps = listGaps();
    return done.thenCompose(
            _ -> Tasks.runOnWorker(environment, () -> compositions.deleteOldFiles(openGaps)))
        .thenCompose(_ -> updateSpares(environment))
        .thenCompose(_ -> mergeSegmentsIfDue(environment));
  }

  /**
   * Returns a worker's task that yields the edits of {@code checkpoint} before {@code position}.
   */
  private Failures.IoSupplier<SiteRanges> planPredecessors(
      Checkpoint checkpoint, Position position) {
    List<EditSegment> laterSegments =
        Stream.concat(segments.stream(), gaps.stream().map(GapSegment::new))
            .filter(segment -> segment.first().compareTo(position) >= 0)
            .toList();
    return () -> {
      SiteRanges edits = SiteRanges.subtract(checkpoint.readVersion(), FixedVersion.EMPTY);
      for (EditSegment segment : laterSegments) {
        edits.removeSuffixes(SiteRanges.decode(segment.openBlocks(disk).getSummary()));
      }
      return edits;
    };
  }

  /** Returns whether a gap, open or filled, lies directly before the log {@code sequence}. */
  private boolean followsGap(long sequence) {
    return gaps.stream().anyMatch(gap -> gap.sequence() == sequence - 1)
        || segments.stream()
            .map(EditSegment::last)
            .anyMatch(last -> last.sequence() == sequence - 1 && last.part() > 0);
  }

  /** Archives the edits that come next in a gap, and skips others. Calls must not overlap. */
  public CompletableFuture<Void> fillGap(
      StorageEnvironment environment, Checkpoint checkpoint, List<Edit> edits) {
    LongSet sites = new LongOpenHashSet();
    edits.forEach(edit -> sites.add(edit.site()));
    for (int index = 0; index < gaps.size(); index++) {
      SiteRanges ranges = new EncodedRanges(gaps.get(index).ranges()).selectSites(sites::contains);
      List<Edit> accepted = new ArrayList<>();
      for (Edit edit : edits) {
        if (ranges.contains(edit)) {
          if (!ranges.removeIfNext(edit)) {
            break; // The later edits may depend on it.
          }
          accepted.add(edit);
        }
      }
      if (!accepted.isEmpty()) {
        return writeGapPart(environment, checkpoint, index, accepted)
            .thenCompose(_ -> mergeSegmentsIfDue(environment))
            .thenCompose(_ -> fillGap(environment, checkpoint, edits));
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the gaps, with the missing edits of {@code part} in gaps of their own, so that its
   * edits can be stored first. Pass the result to {@link #replaceGaps} once a checkpoint holds it.
   */
  public List<Checkpoint.Gap> planSplit(HistoryPart part, long firstLog) {
    List<Checkpoint.Gap> planned = new ArrayList<>();
    for (Checkpoint.Gap gap : gaps) {
      if (gap.sequence() >= firstLog) {
        break;
      }
      SiteRanges rest = SiteRanges.decode(gap.ranges());
      SiteRanges first = rest.takePrefixes(part.missing());
      // In any other gap, those counters need not be a causal prefix.
      if (first.isEmpty() || part.edits().stream().noneMatch(rest::contains)) {
        planned.add(gap);
        continue;
      }
      int previousPart = findPreviousPart(gap);
      // A counter takes at most one part number for its file, and one for a gap.
      long requiredCount = 2L * first.countCounters();
      int availableCount = gap.part() - previousPart;
      boolean isSufficient = requiredCount + 2L * rest.countCounters() <= availableCount;
      int partCount =
          (int) (isSufficient ? requiredCount : Math.min(requiredCount, availableCount / 4));
      if (partCount < Math.min(requiredCount, MIN_PART_COUNT)) {
        throw new StorageException(
            StorageException.Code.HISTORY_UNAVAILABLE,
            "the history after log " + gap.sequence() + " has too many gaps for another");
      }
      planned.add(new Checkpoint.Gap(gap.sequence(), previousPart + partCount, first.encode()));
      planned.add(new Checkpoint.Gap(gap.sequence(), gap.part(), rest.encode()));
    }
    return planned;
  }

  /** Replaces the gaps before the log {@code firstLog}. */
  public void replaceGaps(List<Checkpoint.Gap> planned, long firstLog) {
    gaps.removeIf(gap -> gap.sequence() < firstLog);
    gaps.addAll(0, planned);
  }

  /** Returns the highest part of the sequence of {@code gap} that lies before it, or 0. */
  private int findPreviousPart(Checkpoint.Gap gap) {
    return Stream.concat(
            segments.stream().map(EditSegment::last),
            gaps.stream().map(Checkpoint.Gap::getPosition))
        .filter(position -> position.sequence() == gap.sequence() && position.part() < gap.part())
        .mapToInt(Position::part)
        .max()
        .orElse(0);
  }

  private CompletableFuture<Void> writeGapPart(
      StorageEnvironment environment, Checkpoint checkpoint, int gapIndex, List<Edit> edits) {
    Checkpoint.Gap gap = gaps.get(gapIndex);
    ArchiveSegment segment =
        ArchiveSegment.forEdits(new Position(gap.sequence(), findPreviousPart(gap) + 1), edits);
    FilledPrefix previous = filledPrefix;
    filledPrefix = null;
    Failures.IoSupplier<SiteRanges> predecessors =
        previous != null && previous.gap.equals(gap)
            ? previous::edits
            : planPredecessors(checkpoint, segment.first());
    return Tasks.callOnWorker(
            environment,
            () -> {
              deleteFailedAttempts(segment);
              SiteRanges prefix = predecessors.get();
              segment.writeEdits(disk, edits, prefix);
              SiteRanges added = new SiteRanges();
              edits.forEach(added::addEdit);
              added.forEachRange(prefix::addRange);
              byte[] rest = new EncodedRanges(gap.ranges()).encodeWithoutPrefixes(added);
              return new FilledPrefix(new Checkpoint.Gap(gap.sequence(), gap.part(), rest), prefix);
            })
        .thenAccept(
            filled -> {
              addSegment(segment);
              if (filled.gap.ranges().length == 0) {
                gapRanges.remove(gaps.remove(gapIndex).ranges());
              } else {
                gaps.set(gapIndex, filled.gap);
                filledPrefix = filled;
              }
            });
  }

  /** A failed write may have left other edits, and so another name, at the same position. */
  private void deleteFailedAttempts(ArchiveSegment segment) throws IOException {
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.EDITS)) {
      if (ArchiveSegment.fromName(file).first().equals(segment.first())) {
        disk.deleteFile(file.toString());
        disk.syncDirectory();
      }
    }
  }

  private CompletableFuture<Void> mergeSegmentsIfDue(StorageEnvironment environment) {
    if (segments.size() < countAfterMerge + MERGE_INTERVAL) {
      return CompletableFuture.completedFuture(null);
    }
    // A failed merge waits for the next interval too.
    countAfterMerge = segments.size();
    List<EditSegment> inputs = listSegments();
    List<Checkpoint.Gap> openGaps = listGaps();
    return Tasks.callOnWorker(environment, () -> ArchiveMerger.planMerges(disk, inputs, openGaps))
        .thenCompose(runs -> mergeRuns(environment, runs))
        .thenCompose(_ -> updateSpares(environment))
        .thenRun(() -> countAfterMerge = segments.size());
  }

  private CompletableFuture<Void> updateSpares(StorageEnvironment environment) {
    List<EditSegment> current = listSegments();
    return Tasks.runOnWorker(environment, () -> new ArchiveSpares(disk).updateFiles(current));
  }

  private CompletableFuture<Void> mergeRuns(
      StorageEnvironment environment, List<List<ArchiveSegment>> runs) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<ArchiveSegment> run : runs) {
      Failures.IoAction deleteInputs =
          () -> run.forEach(input -> DiskFiles.deleteQuietly(disk, input.getFileName()));
      done =
          done.thenCompose(
                  _ -> Tasks.callOnWorker(environment, () -> ArchiveMerger.mergeRun(disk, run)))
              .thenAccept(this::addSegment)
              .thenCompose(_ -> Tasks.runOnWorker(environment, deleteInputs));
    }
    return done;
  }
}
