package keel.storage.recovery;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.archive.ArchiveFile;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames.Kind;
import keel.storage.file.FileNames.Numbered;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;

/**
 * Selects the history of a checkpoint from the files of several copies of a directory. Going back
 * from the checkpoint's version, it takes one file that fits at each position. A repair turns what
 * they lack into a gap.
 */
final class HistorySelection {
  private final Checkpoint checkpoint;
  private final Version version;
  private final Map<Numbered, SiteRanges> contents = new LinkedHashMap<>();

  /** For each archive file that names them, the edits that precede it in its own directory. */
  private final Map<Numbered, SiteRanges> predecessors = new HashMap<>();

  /** For each file that names its start, the digest of its own directory's version after it. */
  private final Map<Numbered, Long> endDigests = new HashMap<>();

  /** The logs and mirrors that lack an end record, or belong to another device. */
  private final Set<Numbered> unusable = new HashSet<>();

  /** The files with an edit, also in a composition, that the checkpoint lacks. */
  private final Set<Numbered> uncovered = new HashSet<>();

  private final List<Numbered> selected;

  /**
   * Reads {@code files}, which precede the first log. A damaged log or archive file is left to its
   * own repair.
   */
  HistorySelection(Disk disk, int deviceId, Checkpoint checkpoint, List<Numbered> files) {
    this.checkpoint = checkpoint;
    version = checkpoint.readVersion();
    for (Numbered file : files) {
      if (Failures.findDamage(() -> readRanges(disk, deviceId, file)) != null
          && file.kind() == Kind.MIRROR) {
        contents.put(file, new SiteRanges());
        unusable.add(file);
      }
    }
    contents.keySet().stream()
        .filter(file -> !getRanges(file).isCoveredBy(version))
        .forEach(uncovered::add);
    Comparator<Numbered> largestFirst =
        Comparator.<Numbered>comparingLong(file -> -getRanges(file).countCounters())
            .thenComparing(HistorySelection::getFirst);
    Comparator<Numbered> archivedFirst = Comparator.comparing(file -> file.kind() != Kind.EDITS);
    selected =
        Collections.max(
            List.of(
                selectFiles(archivedFirst.thenComparing(largestFirst), this::endsAtCounters),
                selectFiles(archivedFirst.thenComparing(largestFirst), this::precedesCounters),
                selectFiles(largestFirst.thenComparing(archivedFirst), this::precedesCounters)),
            Comparator.comparingLong(this::countCounters));
  }

  static Position getFirst(Numbered file) {
    return new Position(file.number(), file.part());
  }

  static Position getLast(Numbered file) {
    return new Position(file.lastNumber(), file.lastPart());
  }

  List<Numbered> listUnselected() {
    return contents.keySet().stream().filter(file -> !selected.contains(file)).toList();
  }

  /** Returns whether one directory can have both the unselected {@code file} and the history. */
  boolean isRedundant(Numbered file) {
    return !uncovered.contains(file)
        && (unusable.contains(file) || selected.stream().anyMatch(kept -> supersedes(kept, file)));
  }

  /** Returns whether {@code file} is a copy of {@code kept}, or an input that a crash has left. */
  private boolean supersedes(Numbered kept, Numbered file) {
    int firstOrder = getFirst(kept).compareTo(getFirst(file));
    int lastOrder = getLast(kept).compareTo(getLast(file));
    if (firstOrder > 0 || lastOrder < 0) {
      return false;
    }
    SiteRanges ranges = getRanges(kept);
    // A repair leaves an empty file in place of the logs that it has turned into a gap.
    return firstOrder != 0
        || lastOrder != 0
        || (file.kind() != Kind.EDITS
            && getRanges(file).countOverlap(ranges.encode()) == ranges.countCounters()
            && (ranges.isEmpty() || getRanges(file).countCounters() == ranges.countCounters()));
  }

  private List<Numbered> selectFiles(
      Comparator<Numbered> preference, BiPredicate<Numbered, Map<Long, Integer>> fitsCounters) {
    List<Numbered> files = new ArrayList<>(contents.keySet());
    files.removeIf(file -> unusable.contains(file) || uncovered.contains(file));
    files.sort(
        Comparator.comparing(HistorySelection::getLast, Comparator.reverseOrder())
            .thenComparing(preference)
            .thenComparing(Numbered::kind));
    Deque<Checkpoint.Gap> gaps = new ArrayDeque<>(checkpoint.gaps());
    // For each site, the counter before the selected files and the gaps among them.
    Map<Long, Integer> counters = new HashMap<>();
    List<Numbered> kept = new ArrayList<>();
    for (Numbered file : files) {
      while (!gaps.isEmpty()
          && new Position(gaps.getLast().sequence(), 0).compareTo(getLast(file)) >= 0) {
        lowerCounters(counters, SiteRanges.decode(gaps.removeLast().ranges()));
      }
      if ((kept.isEmpty() || getLast(file).compareTo(getFirst(kept.getLast())) < 0)
          && fitsCounters.test(file, counters)
          && followsEarlierGaps(file, gaps)) {
        lowerCounters(counters, getRanges(file));
        kept.add(file);
      }
    }
    return kept;
  }

  /** Returns whether each gap before {@code file} ends below the counters of that file. */
  private boolean followsEarlierGaps(Numbered file, Deque<Checkpoint.Gap> gaps) {
    Map<Long, Integer> counters = new HashMap<>();
    lowerCounters(counters, getRanges(file));
    return gaps.stream()
        .filter(gap -> gap.getPosition().compareTo(getFirst(file)) < 0)
        .allMatch(gap -> endsAtOrBelow(SiteRanges.decode(gap.ranges()), counters));
  }

  /**
   * Returns whether neither {@code file} nor an edit that it may depend on exceeds {@code
   * counters}.
   */
  private boolean precedesCounters(Numbered file, Map<Long, Integer> counters) {
    return endsAtOrBelow(getRanges(file), counters)
        && endsAtOrBelow(predecessors.getOrDefault(file, new SiteRanges()), counters);
  }

  /** As {@link #precedesCounters}, but rejects a file that is known to leave a gap after it. */
  private boolean endsAtCounters(Numbered file, Map<Long, Integer> counters) {
    SiteRanges remaining = SiteRanges.subtract(version, FixedVersion.EMPTY);
    counters.forEach(remaining::removeSuffix);
    long expectedDigest = remaining.addToDigest(0);
    return precedesCounters(file, counters)
        && endDigests.getOrDefault(file, expectedDigest) == expectedDigest;
  }

  private static boolean endsAtOrBelow(SiteRanges ranges, Map<Long, Integer> counters) {
    boolean[] fits = {true};
    ranges.forEachRange((site, _, to) -> fits[0] &= to <= counters.getOrDefault(site, to));
    return fits[0];
  }

  private static void lowerCounters(Map<Long, Integer> counters, SiteRanges ranges) {
    ranges.forEachRange((site, from, _) -> counters.merge(site, from, Math::min));
  }

  private long countCounters(List<Numbered> files) {
    return files.stream().mapToLong(file -> getRanges(file).countCounters()).sum();
  }

  private void readRanges(Disk disk, int deviceId, Numbered file) throws IOException {
    if (file.kind() == Kind.EDITS) {
      ArchiveFile archive = ArchiveSegment.fromName(file).openBlocks(disk);
      contents.put(file, SiteRanges.decode(archive.getSummary()));
      SiteRanges earlier = new SiteRanges();
      Failures.findDamage(() -> earlier.addEncoded(archive.readPredecessors(disk)));
      if (!earlier.isEmpty()) {
        predecessors.put(file, earlier);
        endDigests.put(file, getRanges(file).addToDigest(earlier.addToDigest(0)));
      }
      return;
    }
    LogFormat format = LogMirror.getFormat(file, deviceId);
    LogContent log = LogContent.parse(DiskFiles.readFile(disk, file.toString()), format);
    SiteRanges gained =
        log.composition() == null
            ? new SiteRanges()
            : SiteRanges.decode(log.composition().gained());
    if (!gained.isCoveredBy(version)) {
      uncovered.add(file);
    }
    if (!log.isSealed() || format.deviceId() != deviceId) {
      unusable.add(file);
    }
    contents.put(file, SiteRanges.decode(log.index().createSegment().getSummary()));
    if (log.startDigest() != 0) {
      endDigests.put(file, getRanges(file).addToDigest(gained.addToDigest(log.startDigest())));
    }
  }

  private SiteRanges getRanges(Numbered file) {
    return Objects.requireNonNull(contents.get(file));
  }
}
