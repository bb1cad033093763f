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
 * one is kept as it came. A log is composed in small pieces when it is archived, and neighbours are
 * combined in <i>tiers</i> of growing size, so that a backlog can start with small compositions and
 * go on with large ones. The oldest files are deleted, except those whose history is missing.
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

  /** Each step is composed once more for each tier above its piece. */
  private static final int TIER_SIZE_RATIO = 5;

  /** The highest tier has the policy's {@code maxEditBytes}. */
  private static final int TIER_COUNT = 4;

  private final Disk disk;

  private final List<KeptComposition> compositions = new CopyOnWriteArrayList<>();

  /** Covers the latest edits without a gap, up to the end of {@link #composedSequence}. */
  private final List<KeptComposition> combinable = new ArrayList<>();

  /** The latest log, if all its files were written; otherwise negative. */
  private long composedSequence = Long.MIN_VALUE;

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
    replace(new KeptComposition(createName(sequence, RECEIVED_PART), gained, composition));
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
    if (followsGap || composedSequence != sequence - 1) {
      combinable.clear();
    }
    composedSequence = Long.MIN_VALUE;
    Composer composer = new Composer();
    int part = RECEIVED_PART;
    // In a heal, each of many logs has a few edits between two gaps.
    int minFirstEditCount = followsGap ? policy.minEditCount() : 1;
    for (int block = 0; block < log.summaries().size(); block++) {
      for (Edit edit : log.readBlock(disk, block)) {
        if (policy.isSentAlone(edit) || composer.getEditBytes() >= policy.maxEditBytes() / 2) {
          keepPiece(createName(sequence, ++part), composer, minFirstEditCount, policy);
          composer = new Composer();
        }
        if (policy.isSentAlone(edit)) {
          combinable.clear();
          minFirstEditCount = policy.minEditCount();
        } else {
          composer.addEdit(edit);
        }
      }
    }
    keepPiece(
        createName(sequence, part == RECEIVED_PART ? WHOLE_PART : part + 1),
        composer,
        minFirstEditCount,
        policy);
    composedSequence = sequence;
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
      boolean isRecent = totalBytes <= MAX_RECENT_BYTES && fileCount <= MAX_FILE_COUNT / 2;
      if (!isRecent && files.stream().anyMatch(kept::isCombinedIn)) {
        delete(kept);
        continue;
      }
      totalBytes += kept.measureFile(disk);
      if (kept.isLost() || totalBytes > MAX_TOTAL_BYTES || ++fileCount > MAX_FILE_COUNT) {
        delete(kept);
      }
    }
  }

  /** Combines the latest compositions below the tier of {@code tierBytes}, once they fill it. */
  private void combineLatest(long tierBytes, CompositionPolicy policy) throws IOException {
    int start = combinable.size();
    long byteCount = 0;
    while (start > 0 && isBelowTier(combinable.get(start - 1), tierBytes)) {
      byteCount += combinable.get(--start).measureFile(disk);
    }
    if (start == combinable.size() || byteCount < tierBytes) {
      return;
    }
    List<KeptComposition> inputs = combinable.subList(start, combinable.size());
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
    FileNames.Numbered first = inputs.getFirst().name;
    FileNames.Numbered last = inputs.getLast().name;
    KeptComposition combined =
        keep(
            new FileNames.Numbered(
                first.kind(), first.number(), first.part(), last.lastNumber(), last.lastPart(), 0),
            composer);
    inputs.clear();
    combinable.add(combined);
    superseded.forEach(this::delete);
  }

  /** A combination is smaller than the sum of its inputs, so a tier starts below its size. */
  private boolean isBelowTier(KeptComposition kept, long tierBytes) throws IOException {
    return kept.measureFile(disk) < 2 * tierBytes / 3;
  }

  /** A piece with fewer than {@code minFirstEditCount} edits is kept only behind another. */
  private void keepPiece(
      FileNames.Numbered name, Composer composer, int minFirstEditCount, CompositionPolicy policy)
      throws IOException {
    if (composer.getEditCount() < (combinable.isEmpty() ? minFirstEditCount : 1)) {
      return;
    }
    combinable.add(keep(name, composer));
    for (int tier = TIER_COUNT - 1; tier >= 0; tier--) {
      combineLatest(policy.maxEditBytes() / Math.powExact(TIER_SIZE_RATIO, tier), policy);
    }
    if (!combinable.isEmpty() && !isBelowTier(combinable.getLast(), policy.maxEditBytes())) {
      combinable.clear();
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

  private static FileNames.Numbered createName(long sequence, int part) {
    return new FileNames.Numbered(FileNames.Kind.COMPOSED, sequence, part, sequence, part, 0);
  }
}
