package keel.storage.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;
import keel.core.history.EditReader;
import keel.storage.CompositionPolicy;
import keel.storage.StoredEdits;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.KeptComposition;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.segment.EditSegment;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.EncodedRanges;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/** Implements {@link StoredEdits} on a fixed list of segments. */
final class SegmentSearch implements StoredEdits {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final Checkpoint.Gap START = new Checkpoint.Gap(0, 0, new byte[0]);
  private static final Checkpoint.Gap END = new Checkpoint.Gap(Long.MAX_VALUE, 0, new byte[0]);

  private final Disk disk;
  private final List<Checkpoint.Gap> gaps;
  private final List<KeptComposition> compositions;

  /** The segments between {@link #gaps}. A relocated one may also hold the edits of a gap. */
  private final List<EditSegment> listedSegments;

  private List<EditSegment> segments;

  SegmentSearch(
      Disk disk,
      List<EditSegment> segments,
      List<Checkpoint.Gap> gaps,
      List<KeptComposition> compositions) {
    this.compositions = compositions;
    this.disk = disk;
    this.segments = segments;
    listedSegments = segments;
    this.gaps = List.copyOf(gaps);
  }

  @Override
  public Map<Id, Edit> findEdits(Collection<Id> ids) {
    NavigableSet<Id> remaining = new TreeSet<>(ids);
    Map<Id, Edit> found = new HashMap<>();
    runRelocating(
        () -> {
          for (int index = segments.size() - 1; index >= 0 && !remaining.isEmpty(); index--) {
            EditSegment.Blocks blocks = segments.get(index).openBlocks(disk);
            if (!SiteRanges.selectIds(blocks.getSummary(), remaining).isEmpty()) {
              findInSegment(blocks, remaining, found);
            }
          }
        });
    return found;
  }

  @Override
  public void forEachEditOfNodes(List<Id> nodes, Consumer<Edit> consumer) {
    searchLogs(gaps.isEmpty() ? START : gaps.getLast(), END, nodes, consumer);
  }

  @Override
  public void forEachEditBeforeGaps(List<Id> nodes, Consumer<Edit> consumer) {
    searchLogs(START, gaps.isEmpty() ? END : gaps.getFirst(), nodes, consumer);
  }

  @Override
  public void forEachEditAcrossGaps(List<Id> nodes, Consumer<Edit> consumer) {
    List<SiteRanges> missing = gaps.stream().map(gap -> SiteRanges.decode(gap.ranges())).toList();
    searchLogs(
        START,
        END,
        nodes,
        edit -> {
          // A relocated segment can include backfilled edits, which would be reported out of order.
          if (missing.stream().noneMatch(ranges -> ranges.contains(edit))) {
            consumer.accept(edit);
          }
        });
  }

  @Override
  public EditReader createEditReader() {
    return new EditReader() {
      @Override
      public void forEachEdit(List<Id> nodes, Consumer<Edit> consumer) {
        forEachEditAcrossGaps(nodes, consumer);
      }

      @Override
      public boolean forEachEditSince(Version version, List<Id> nodes, Consumer<Edit> consumer) {
        Predicate<byte[]> isNeeded = summary -> !new EncodedRanges(summary).isCoveredBy(version);
        if (gaps.stream().map(Checkpoint.Gap::ranges).anyMatch(isNeeded)) {
          return false;
        }
        searchLogs(START, END, isNeeded, nodes, consumer);
        return true;
      }
    };
  }

  @Override
  public void forEachEditBackward(@Nullable Id start, Predicate<Edit> consumer) {
    BackwardScan scan = new BackwardScan(disk, start, consumer);
    runRelocating(() -> scan.scanSegments(segments));
  }

  @Override
  public long countMissingCounters(Version from, Version to) {
    if (gaps.isEmpty()) {
      return 0;
    }
    SiteRanges requested = SiteRanges.subtract(to, from);
    return gaps.stream().mapToLong(gap -> requested.countOverlap(gap.ranges())).sum();
  }

  @Override
  public void forEachEdit(Version from, Version to, Consumer<Edit> consumer) {
    HistoryReader reader = new HistoryReader(disk, segments, SiteRanges.subtract(to, from));
    Failures.run(
        () -> {
          while (reader.peekEdit() != null) {
            consumer.accept(reader.takeEdit());
          }
        });
  }

  @Override
  public boolean hasDifferences(Version from, Version to) {
    if (gaps.isEmpty()) {
      return true;
    }
    SiteRanges requested = SiteRanges.subtract(to, from);
    return gaps.stream()
        .allMatch(
            gap ->
                requested.countOverlap(gap.ranges()) == 0
                    || Failures.call(() -> hasComposition(gap, to)));
  }

  private boolean hasComposition(Checkpoint.Gap gap, Version end) throws IOException {
    for (KeptComposition kept : compositions) {
      Difference.Composition received = kept.readForGap(disk, gap);
      if (received != null) {
        return SiteRanges.of(received.range()).isCoveredBy(end)
            && CompositionBundle.decode(received.bytes()).members().stream()
                .allMatch(member -> SiteRanges.subtract(member.getDependencies(), end).isEmpty());
      }
    }
    return false;
  }

  @Override
  public void forEachDifference(Version from, Version to, Consumer<Difference> consumer) {
    List<EditSegment> all = new ArrayList<>(listedSegments);
    gaps.stream().map(GapSegment::new).forEach(all::add);
    all.sort(Comparator.comparing(EditSegment::last));
    DifferenceReader reader =
        new DifferenceReader(
            disk,
            CompositionPolicy.DEFAULT,
            all,
            compositions,
            SiteRanges.subtract(to, from),
            null);
    Failures.run(
        () -> {
          for (Difference next = reader.readNextAsStored();
              next != null;
              next = reader.readNextAsStored()) {
            consumer.accept(next);
          }
        });
  }

  /** Searches the edits between the gaps {@code startGap} and {@code endGap}. */
  private void searchLogs(
      Checkpoint.Gap startGap, Checkpoint.Gap endGap, List<Id> nodes, Consumer<Edit> consumer) {
    searchLogs(startGap, endGap, _ -> true, nodes, consumer);
  }

  /** May skip the segments whose summary fails {@code isNeeded}. */
  private void searchLogs(
      Checkpoint.Gap startGap,
      Checkpoint.Gap endGap,
      Predicate<byte[]> isNeeded,
      List<Id> nodes,
      Consumer<Edit> consumer) {
    Position start = startGap.getPosition();
    Position end = endGap.getPosition();
    SiteRanges reported = new SiteRanges();
    Consumer<Edit> reportOnce =
        edit -> {
          if (edit.lastCounter() > reported.getLastCounter(edit.site())) {
            reported.addEdit(edit);
            consumer.accept(edit);
          }
        };
    runRelocating(
        () -> {
          for (EditSegment segment : segments) {
            Position first = segment.first();
            Position last = segment.last();
            if (start.compareTo(first) <= 0 && last.compareTo(end) <= 0) {
              EditSegment.Blocks blocks = segment.openBlocks(disk);
              if (isNeeded.test(blocks.getSummary())) {
                blocks.forEachEditOfNodes(disk, nodes, reportOnce);
              }
            } else if (start.compareTo(last) <= 0 && first.compareTo(end) <= 0) {
              EditSegment.Blocks blocks = segment.openBlocks(disk);
              SiteRanges selected = selectEditsBetween(blocks, startGap, endGap);
              blocks.forEachEditOfNodes(
                  disk,
                  nodes,
                  edit -> {
                    if (selected.contains(edit)) {
                      reportOnce.accept(edit);
                    }
                  });
            }
          }
        });
  }

  /** Returns the edits between two gaps, in a file that was merged after one had been filled. */
  private SiteRanges selectEditsBetween(
      EditSegment.Blocks blocks, Checkpoint.Gap startGap, Checkpoint.Gap endGap)
      throws IOException {
    SiteRanges startEdits = SiteRanges.decode(startGap.ranges());
    SiteRanges endEdits = SiteRanges.decode(endGap.ranges());
    SiteRanges selected = new SiteRanges();
    for (byte[] summary : blocks.readSummaries(disk)) {
      if (endEdits.countOverlap(summary) > 0) {
        break;
      }
      if (startEdits.countOverlap(summary) > 0) {
        selected.clear();
      } else {
        selected.addEncoded(summary);
      }
    }
    return selected;
  }

  private void findInSegment(
      EditSegment.Blocks blocks, NavigableSet<Id> remaining, Map<Id, Edit> found)
      throws IOException {
    List<byte[]> summaries = blocks.readSummaries(disk);
    for (int index = 0; index < summaries.size(); index++) {
      // A block has a thousand edits and few of the ids, so each edit is compared only with those.
      NavigableSet<Id> blockIds = SiteRanges.selectIds(summaries.get(index), remaining);
      if (blockIds.isEmpty()) {
        continue;
      }
      for (Edit edit : blocks.readBlock(disk, index)) {
        for (Id id = blockIds.ceiling(new Id(edit.site(), edit.firstCounter()));
            id != null && id.site() == edit.site() && id.counter() <= edit.lastCounter();
            id = blockIds.higher(id)) {
          found.put(id, edit);
          remaining.remove(id);
        }
      }
    }
  }

  /** Repeats {@code search} if one of its files has been archived or merged meanwhile. */
  private void runRelocating(Failures.IoAction search) {
    Failures.run(
        () -> {
          for (int attempt = 1; ; attempt++) {
            try {
              search.run();
              return;
            } catch (NoSuchFileException e) {
              if (attempt == MAX_ATTEMPT_COUNT) {
                throw e;
              }
              segments = ArchiveSegment.relocateSegments(disk, segments);
            }
          }
        });
  }
}
