package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.storage.CompositionPolicy;
import keel.storage.StorageException;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.CompositionCodec;
import keel.storage.composition.KeptComposition;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Reads a set of edits in the forms that cost least to send, in stored order, which is causal.
 * Where the next edit is in a kept composition of which the receiver lacks most, that is sent.
 * Other edits are composed on demand, unless they are few. Used by one worker at a time.
 */
public final class DifferenceReader {
  /** A kept composition is sent if the receiver lacks at least this share of it. */
  private static final double MIN_MISSING_SHARE = 0.75;

  /** A smaller one joins its neighbours, since each merge and each gap has a fixed cost. */
  private static final int MIN_SEPARATE_BYTES = 32 << 10;

  private static final int EDIT_BYTES_PER_COMPOSED_BYTE = 6;

  private static final int MAX_RUN_BYTES = 256 << 10;

  private record Candidate(KeptComposition kept, SiteRanges ranges, int editCount) {}

  private final Disk disk;
  private final CompositionPolicy policy;
  private final HistoryReader edits;
  private final SiteRanges requested;
  private final Version requestedEnd;
  private final List<KeptComposition> keptCompositions;

  /** The compositions of the examined segment that are worth sending, the largest first. */
  private final List<Candidate> candidates = new ArrayList<>();

  private @Nullable EditSegment examinedSegment;
  private boolean hasSentComposition;
  private long readBytes;
  private @Nullable Supplier<EncodedComposition> state;

  /**
   * {@code state}, if it is given, is sent first, and covers each gap that {@code kept} does not.
   */
  DifferenceReader(
      Disk disk,
      CompositionPolicy policy,
      List<EditSegment> segments,
      List<KeptComposition> kept,
      SiteRanges requested,
      @Nullable Supplier<EncodedComposition> state) {
    this.disk = disk;
    this.policy = policy;
    this.requested = requested;
    this.state = state;
    requestedEnd = requested.toEditRange().to();
    edits = new HistoryReader(disk, segments, SiteRanges.decode(requested.encode()));
    keptCompositions = new ArrayList<>(kept);
  }

  /** Returns the next step, or null at the end. */
  public @Nullable Difference readNext() throws IOException {
    Supplier<Difference> step = planNext();
    return step == null ? null : step.get();
  }

  /**
   * As {@link #readNext}, but leaves the composing to the result. Any thread may call that once,
   * while this reader goes on.
   */
  public @Nullable Supplier<Difference> planNext() throws IOException {
    if (state != null) {
      Difference.Composition whole = CompositionCodec.compress(state.get());
      state = null;
      edits.skipEdits(SiteRanges.of(whole.range()));
      return () -> whole;
    }
    Batch batch = new Batch();
    while (!batch.isFull) {
      Edit edit = edits.peekEdit();
      if (edits.isAtEnd()) {
        break;
      }
      Difference.Composition composition = edit == null ? readGap() : readCandidate(edit);
      if (composition != null) {
        if (!batch.tryAddComposition(composition)) {
          break;
        }
        edits.skipEdits(SiteRanges.of(composition.range()));
      } else if (batch.tryAddEdit(Objects.requireNonNull(edit))) {
        var _ = edits.takeEdit();
      } else {
        break;
      }
    }
    readBytes += batch.byteCount;
    return batch.finish();
  }

  /** The first steps are small, since the receiver is idle until one has arrived. */
  private long getMaxBatchBytes() {
    return Math.clamp(readBytes, policy.maxEditBytes() / 3, policy.maxEditBytes());
  }

  /** As {@link #readNext}, but stored edits stay edits, and a gap is the composition that came. */
  public @Nullable Difference readNextAsStored() throws IOException {
    if (state != null) {
      return readNext();
    }
    List<Edit> run = new ArrayList<>();
    long byteCount = 0;
    for (Edit edit = edits.peekEdit(); edit != null; edit = edits.peekEdit()) {
      byteCount += edit.bytes().length;
      if (!run.isEmpty() && byteCount > MAX_RUN_BYTES) {
        break;
      }
      run.add(edits.takeEdit());
    }
    if (!run.isEmpty()) {
      return new Difference.Edits(run);
    }
    if (edits.isAtEnd()) {
      return null;
    }
    Difference.Composition received = readGap();
    edits.skipEdits(SiteRanges.of(received.range()));
    return received;
  }

  /** Returns the composition that left the gap at which the edits have stopped. */
  private Difference.Composition readGap() throws IOException {
    Checkpoint.Gap gap = ((GapSegment) edits.getSegment()).gap();
    for (KeptComposition kept : keptCompositions) {
      Difference.Composition composition = kept.readForGap(disk, gap);
      if (composition != null) {
        return composition;
      }
    }
    throw new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "the composition after log " + gap.sequence() + " is no longer stored");
  }

  private Difference.@Nullable Composition readCandidate(Edit edit) throws IOException {
    examineSegment(edits.getSegment());
    for (Iterator<Candidate> rest = candidates.iterator(); rest.hasNext(); ) {
      Candidate candidate = rest.next();
      if (candidate.ranges().contains(edit)) {
        Difference.Composition composition = candidate.kept().read(disk);
        if (composition != null) {
          return composition;
        }
        rest.remove();
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality")
  private void examineSegment(EditSegment segment) throws IOException {
    if (segment == examinedSegment) {
      return;
    }
    examinedSegment = segment;
    candidates.clear();
    for (KeptComposition kept : keptCompositions) {
      KeptComposition.Summary summary =
          kept.overlapsLogs(segment.first().sequence(), segment.last().sequence())
              ? kept.readSummary(disk)
              : null;
      if (summary != null
          && summary.editCount() >= policy.minEditCount()
          && requested.countOverlap(summary.ranges())
              >= MIN_MISSING_SHARE * summary.counterCount()) {
        SiteRanges ranges = SiteRanges.decode(summary.ranges());
        // An edit beyond the request may depend on an earlier one that is not requested either.
        if (ranges.isCoveredBy(requestedEnd)) {
          candidates.add(new Candidate(kept, ranges, summary.editCount()));
        }
      }
    }
    candidates.sort(Comparator.comparingInt(Candidate::editCount).reversed());
  }

  /**
   * Consecutive edits and small compositions, or one large one of either, which become one step.
   */
  private final class Batch {
    private final List<Difference> parts = new ArrayList<>();
    private final SiteRanges ranges = new SiteRanges();
    private long byteCount;
    boolean isFull;

    boolean tryAddEdit(Edit edit) {
      boolean isSentAlone = policy.isSentAlone(edit);
      if (isSentAlone
          ? !ranges.isEmpty()
          : !ranges.isContinuedAt(edit.site(), edit.firstCounter() - 1)) {
        return false;
      }
      if (parts.isEmpty() || parts.getLast() instanceof Difference.Composition) {
        parts.add(new Difference.Edits(new ArrayList<>()));
      }
      ((Difference.Edits) parts.getLast()).edits().add(edit);
      ranges.addEdit(edit);
      byteCount += edit.bytes().length;
      isFull = isSentAlone || byteCount >= getMaxBatchBytes();
      return true;
    }

    boolean tryAddComposition(Difference.Composition composition) {
      SiteRanges added = SiteRanges.of(composition.range());
      boolean isSentAlone =
          composition.editCount() == 0
              ||
              // Combining one that the receiver mostly holds would widen it at every hop.
              requested.countOverlap(added.encode()) < MIN_MISSING_SHARE * added.countCounters()
              || composition.bytes().length >= MIN_SEPARATE_BYTES;
      if (!ranges.isEmpty() && (isSentAlone || !ranges.isContinuedBy(added))) {
        return false;
      }
      parts.add(composition);
      ranges.addEncoded(added.encode());
      byteCount += (long) EDIT_BYTES_PER_COMPOSED_BYTE * composition.bytes().length;
      isFull = isSentAlone || byteCount >= getMaxBatchBytes();
      return true;
    }

    @Nullable Supplier<Difference> finish() {
      if (parts.isEmpty()) {
        return null;
      }
      if (parts.size() == 1
          && parts.getFirst() instanceof Difference.Edits(List<Edit> run)
          && ((hasSentComposition || isFull)
              ? run.size() < policy.minEditCount()
              : !policy.isBacklog(run))) {
        return parts::getFirst;
      }
      hasSentComposition = true;
      return parts.size() == 1 && parts.getFirst() instanceof Difference.Composition
          ? parts::getFirst
          : this::composeParts;
    }

    private Difference composeParts() {
      Composer composer = new Composer();
      for (Difference part : parts) {
        switch (part) {
          case Difference.Edits(List<Edit> run) -> run.forEach(composer::addEdit);
          case Difference.Composition composition ->
              composer.addComposition(CompositionCodec.decompress(composition.bytes()));
        }
      }
      return CompositionCodec.compress(composer.encode());
    }
  }
}
