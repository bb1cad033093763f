package keel.storage.composition;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.storage.CompositionPolicy;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.log.LogIndex;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The compositions of a peer's recent edits, so that a heal need not wait for composing. A received
 * one is kept as it came. A log is composed when it is archived, and small neighbours are composed
 * with each other. The oldest files are deleted, except those whose history is missing.
 *
 * <p>Any thread may add and list compositions; one worker at a time changes the files.
 */
public final class KeptCompositions {
  /** The part in the name of a composition of whole logs. */
  static final int WHOLE_PART = 0;

  /** Higher parts number the pieces of a long log. */
  static final int RECEIVED_PART = 1;

  /** Holds a month of 200,000 edits a working day. Older edits are composed on demand. */
  private static final long MAX_TOTAL_BYTES = 128 << 20;

  /** The inputs of a combined composition stay only among the newest files of this size. */
  private static final long MAX_RECENT_BYTES = 32 << 20;

  private static final int MAX_FILE_COUNT = 512;

  /**
   * A wider one saves few bytes, and a receiver can neither merge nor relay it until it is whole.
   */
  private static final long MAX_COMBINED_BYTES = 768 << 10;

  /**
   * A kept composition of edits may be this many times as large as one that a receiver waits for.
   */
  private static final int PIECE_SIZE_FACTOR = 5;

  private static final int MIN_COMBINED_COUNT = 3;

  private final Disk disk;

  private final List<KeptComposition> compositions = new CopyOnWriteArrayList<>();

  /** Covers the latest logs, between which there is no gap. */
  private final List<KeptComposition> combinable = new ArrayList<>();

  public KeptCompositions(Disk disk) {
    this.disk = disk;
  }

  public List<KeptComposition> listCompositions() {
    return List.copyOf(compositions);
  }

  /** Returns the sequence number of each gap whose composition is kept. */
  public LongSet listComposedGaps() {
    LongSet sequences = new LongOpenHashSet();
    for (KeptComposition kept : compositions) {
      if (kept.fillsGap(kept.name.number())) {
        sequences.add(kept.name.number());
      }
    }
    return sequences;
  }

  /** Returns the received composition that holds the edits of {@code gap}, or null. */
  public Difference.@Nullable Composition readReceived(Checkpoint.Gap gap) throws IOException {
    for (KeptComposition kept : compositions) {
      Difference.Composition composition = kept.readForGap(disk, gap);
      if (composition != null) {
        return composition;
      }
    }
    return null;
  }

  /** Returns whether {@code name} is that of a composition which another peer has sent. */
  public static boolean isReceived(FileNames.Numbered name) {
    return name.part() == RECEIVED_PART;
  }

  public void addFile(FileNames.Numbered name) {
    compositions.add(new KeptComposition(name));
  }

  /** Keeps a composition that added {@code gained} after the log {@code sequence}. */
  public void addReceived(long sequence, SiteRanges gained, Difference.Composition composition) {
    replace(
        new KeptComposition(createName(sequence, sequence, RECEIVED_PART), gained, composition));
  }

  /**
   * Writes the files for a log that is about to be deleted.
   *
   * @param followsGap whether the peer got edits in another form between the previous log and this
   */
  public void addLog(LogIndex.Segment log, boolean followsGap, CompositionPolicy policy)
      throws IOException {
    long sequence = log.format().sequence();
    for (KeptComposition kept : compositions) {
      if (kept.fillsGap(sequence - 1)) {
        kept.writeFile(disk);
      }
    }
    if (followsGap
        || combinable.isEmpty()
        || combinable.getLast().name.lastNumber() != sequence - 1) {
      combinable.clear();
    }
    Composer composer = new Composer();
    int part = RECEIVED_PART;
    for (int block = 0; block < log.summaries().size(); block++) {
      for (Edit edit : log.readBlock(disk, block)) {
        if (policy.isSentAlone(edit)
            || composer.getEditBytes() >= (long) PIECE_SIZE_FACTOR * policy.maxEditBytes()) {
          keepPiece(createName(sequence, sequence, ++part), composer, policy);
          composer = new Composer();
        }
        if (!policy.isSentAlone(edit)) {
          composer.addEdit(edit);
        }
      }
    }
    if (part > RECEIVED_PART || followsGap) {
      keepPiece(createName(sequence, sequence, part + 1), composer, policy);
    } else {
      combinable.add(keep(createName(sequence, sequence, WHOLE_PART), composer));
      combineLatest(policy);
    }
  }

  /** Deletes the oldest files above the limits, but none that fills one of {@code gaps}. */
  public void deleteOldFiles(List<Checkpoint.Gap> gaps) throws IOException {
    List<KeptComposition> files = new ArrayList<>(compositions);
    files.removeIf(
        kept -> !kept.isWritten() || gaps.stream().anyMatch(gap -> kept.fillsGap(gap.sequence())));
    files.sort(Comparator.comparingLong(kept -> -kept.name.lastNumber()));
    long totalBytes = 0;
    int fileCount = 0;
    for (KeptComposition kept : files) {
      if (totalBytes > MAX_RECENT_BYTES && files.stream().anyMatch(kept::isCombinedIn)) {
        delete(kept);
        continue;
      }
      totalBytes += kept.measureFile(disk);
      if (kept.isLost() || totalBytes > MAX_TOTAL_BYTES || ++fileCount > MAX_FILE_COUNT) {
        delete(kept);
      }
    }
  }

  /** Combines by size tiers, so each step is composed again a logarithmic number of times. */
  private void combineLatest(CompositionPolicy policy) throws IOException {
    int start = combinable.size();
    long byteCount = 0;
    for (int index = start - 1; index >= 0; index--) {
      long size = combinable.get(index).measureFile(disk);
      if (byteCount + size > MAX_COMBINED_BYTES) {
        combinable.subList(0, index + 1).clear();
        start -= index + 1;
        break;
      }
      start = size <= byteCount ? index : start;
      byteCount += size;
    }
    List<KeptComposition> inputs = combinable.subList(start, combinable.size());
    if (inputs.size() < MIN_COMBINED_COUNT) {
      return;
    }
    Composer composer = new Composer();
    List<KeptComposition> superseded = new ArrayList<>();
    for (KeptComposition input : inputs) {
      Difference.Composition composition = input.read(disk);
      if (composition == null) {
        combinable.clear();
        return;
      }
      composer.addComposition(CompositionCodec.decompress(composition.bytes()));
      // A large input stays, for a receiver that holds much of the result.
      if (composition.editCount() < 8 * policy.minEditCount()) {
        superseded.add(input);
      }
    }
    KeptComposition combined =
        keep(
            createName(
                inputs.getFirst().name.number(), inputs.getLast().name.lastNumber(), WHOLE_PART),
            composer);
    inputs.clear();
    combinable.add(combined);
    superseded.forEach(this::delete);
  }

  private void keepPiece(FileNames.Numbered name, Composer composer, CompositionPolicy policy)
      throws IOException {
    if (composer.getEditCount() >= policy.minEditCount()) {
      var _ = keep(name, composer);
    }
  }

  private KeptComposition keep(FileNames.Numbered name, Composer composer) throws IOException {
    Difference.Composition composition = CompositionCodec.compress(composer.encode());
    KeptComposition kept =
        new KeptComposition(name, SiteRanges.of(composition.range()), composition);
    kept.writeFile(disk);
    replace(kept);
    return kept;
  }

  /** A log is composed again if archiving it has failed. */
  private void replace(KeptComposition kept) {
    compositions.removeIf(other -> other.name.equals(kept.name));
    compositions.add(kept);
  }

  private void delete(KeptComposition kept) {
    compositions.remove(kept);
    DiskFiles.deleteQuietly(disk, kept.name.toString());
  }

  private static FileNames.Numbered createName(long first, long last, int part) {
    return new FileNames.Numbered(FileNames.Kind.COMPOSED, first, part, last, part, 0);
  }
}
