package keel.storage.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import keel.storage.StorageException;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointCopy;
import keel.storage.disk.Disk;
import keel.storage.file.FileNames;
import keel.storage.file.FileNames.Kind;
import keel.storage.file.FileNames.Numbered;
import keel.storage.log.LogMirror;

/**
 * Finds the files that do not belong to a directory's checkpoint. They appear when an older, newer
 * or diverged copy of the directory is copied into it.
 *
 * <p>The names show whether that may have happened. Only then does a {@link HistorySelection} read
 * the archive.
 */
public final class OrphanFiles {
  public static final String PROBLEM = "the directory holds files of two copies of it";

  private final Disk disk;
  private final int deviceId;
  private final Checkpoint checkpoint;

  private OrphanFiles(Disk disk, int deviceId, Checkpoint checkpoint) {
    this.disk = disk;
    this.deviceId = deviceId;
    this.checkpoint = checkpoint;
  }

  /**
   * Returns the stray files in causal order, or none. If there are any, they include every log
   * after the checkpoint, since nothing tells which copy wrote it.
   */
  public static List<Numbered> findFiles(Disk disk, int deviceId, Checkpoint checkpoint)
      throws IOException {
    return new OrphanFiles(disk, deviceId, checkpoint).collectFiles(false);
  }

  /** As {@link #findFiles}, for a directory that is already known to be mixed. */
  public static List<Numbered> listFiles(Disk disk, int deviceId, Checkpoint checkpoint)
      throws IOException {
    return new OrphanFiles(disk, deviceId, checkpoint).collectFiles(true);
  }

  /** Fails with {@code CORRUPT} if there is a stray file. */
  public static void checkAbsent(Disk disk, int deviceId) throws IOException {
    if (!findFiles(disk, deviceId, Checkpoint.read(disk, _ -> List.of())).isEmpty()) {
      throw new StorageException(
          StorageException.Code.CORRUPT,
          PROBLEM + "; delete none of them, and start the peer, which merges their edits");
    }
  }

  private List<Numbered> collectFiles(boolean isKnownMixed) throws IOException {
    List<Numbered> covered = new ArrayList<>();
    List<Numbered> later = new ArrayList<>();
    List<Numbered> copies = new ArrayList<>();
    for (String name : disk.listFiles()) {
      Numbered file = FileNames.parse(name);
      if (file != null && file.kind() == Kind.CHECKPOINT_COPY) {
        copies.add(file);
      } else if (file != null && Set.of(Kind.LOG, Kind.MIRROR, Kind.EDITS).contains(file.kind())) {
        (file.lastNumber() < checkpoint.firstLog() ? covered : later).add(file);
      }
    }
    List<Numbered> stray =
        new ArrayList<>(copies.stream().filter(checkpoint::isOlderThan).toList());
    stray.addAll(CheckpointCopy.listDiverged(disk, checkpoint, copies));
    boolean isMixed =
        isKnownMixed
            || !stray.isEmpty()
            || hasMirrorsOfTwoRuns(covered)
            || hasMirrorsOfTwoRuns(later);
    for (Numbered file : later) {
      isMixed |=
          file.kind() == Kind.EDITS || (file.kind() == Kind.MIRROR && isOfOtherCopyThanLog(file));
    }
    boolean hasOtherCopy = copies.stream().anyMatch(copy -> copy.part() != checkpoint.generation());
    if (isMixed || hasOtherCopy || hasRivalFiles(covered)) {
      HistorySelection history = new HistorySelection(disk, deviceId, checkpoint, covered);
      isMixed |= !history.listUnselected().stream().allMatch(history::isRedundant);
      stray.addAll(history.listUnselected());
    }
    if (!isMixed) {
      return List.of();
    }
    stray.addAll(later);
    stray.sort(Comparator.comparing(HistorySelection::getFirst));
    return stray;
  }

  private boolean isOfOtherCopyThanLog(Numbered mirror) throws IOException {
    return LogMirror.getFormat(mirror, deviceId).deviceId() != deviceId
        || MirrorState.compareWithLog(disk, mirror, deviceId) == MirrorState.DIVERGED;
  }

  /** Returns whether two files, other than a log and its one mirror, hold the same position. */
  private boolean hasRivalFiles(List<Numbered> files) throws IOException {
    List<Numbered> sorted =
        files.stream()
            .sorted(Comparator.comparing(HistorySelection::getFirst).thenComparing(Numbered::kind))
            .toList();
    for (int index = 1; index < sorted.size(); index++) {
      Numbered previous = sorted.get(index - 1);
      Numbered file = sorted.get(index);
      if (HistorySelection.getLast(previous).compareTo(HistorySelection.getFirst(file)) >= 0
          && (previous.kind() != Kind.LOG
              || file.kind() != Kind.MIRROR
              || isOfOtherCopyThanLog(file))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasMirrorsOfTwoRuns(List<Numbered> files) {
    return files.stream()
        .filter(file -> file.kind() == Kind.MIRROR)
        .anyMatch(
            mirror -> files.stream().anyMatch(other -> LogMirror.areOfTwoRuns(mirror, other)));
  }
}
