package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.storage.CompositionPolicy;
import keel.storage.StorageException;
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
  private static final int MIN_SEPARATE_BYTES = 16 << 10;

  private record Candidate(KeptComposition kept, SiteRanges ranges, int editCount) {}

  private final Disk disk;
  private final CompositionPolicy policy;
  private final HistoryReader edits;
  private final SiteRanges requested;
  private final List<KeptComposition> keptCompositions;

  /** The compositions of the examined segment that are worth sending, the largest first. */
  private final List<Candidate> candidates = new ArrayList<>();

  private @Nullable EditSegment examinedSegment;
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
    edits = new HistoryReader(disk, segments, SiteRanges.decode(requested.encode()));
    keptCompositions = new ArrayList<>(kept);
  }

  /** Returns the next step, or null at the end. */
  public @Nullable Difference readNext() throws IOException {
    if (state != null) {
      Difference.Composition whole = CompositionCodec.compress(state.get());
      state = null;
      return skipEditsOf(whole);
    }
    Batch batch = new Batch();
    while (batch.byteCount < policy.maxEditBytes()) {
      Edit edit = edits.peekEdit();
      if (edit == null) {
        return batch.isEmpty() ? readGap() : batch.finish();
      }
      KeptComposition kept = findCandidate(edit);
      Difference.Composition composition = kept == null ? null : kept.read(disk);
      if (kept != null && composition != null) {
        if (kept.isReceived()
            || composition.bytes().length >= MIN_SEPARATE_BYTES
            || !batch.ranges.isContinuedBy(SiteRanges.of(composition.range()))) {
          return batch.isEmpty() ? skipEditsOf(composition) : batch.finish();
        }
        batch.addComposition(skipEditsOf(composition));
      } else if (kept != null) {
        candidates.removeIf(candidate -> candidate.kept().equals(kept));
      } else if (policy.isSentAlone(edit)) {
        return batch.isEmpty() ? new Difference.Edits(List.of(edits.takeEdit())) : batch.finish();
      } else if (!batch.ranges.isContinuedAt(edit.site(), edit.firstCounter() - 1)) {
        return batch.finish();
      } else {
        batch.addEdit(edits.takeEdit());
      }
    }
    return batch.finish();
  }

  /** Returns the composition that left the gap at which the edits have stopped, if they have. */
  private @Nullable Difference readGap() throws IOException {
    if (edits.isAtEnd()) {
      return null;
    }
    long sequence = edits.getSegment().first().sequence();
    for (KeptComposition kept : keptCompositions) {
      Difference.Composition composition = kept.fillsGap(sequence) ? kept.read(disk) : null;
      if (composition != null) {
        keptCompositions.remove(kept);
        return skipEditsOf(composition);
      }
    }
    throw new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "the composition after log " + sequence + " is no longer stored");
  }

  private Difference.Composition skipEditsOf(Difference.Composition composition) {
    edits.skipEdits(SiteRanges.of(composition.range()));
    return composition;
  }

  private @Nullable KeptComposition findCandidate(Edit edit) throws IOException {
    examineSegment(edits.getSegment());
    for (Candidate candidate : candidates) {
      if (candidate.ranges().contains(edit)) {
        return candidate.kept();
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
        candidates.add(
            new Candidate(kept, SiteRanges.decode(summary.ranges()), summary.editCount()));
      }
    }
    candidates.sort(Comparator.comparingInt(Candidate::editCount).reversed());
  }

  /** Consecutive edits and small compositions, which become one step. */
  private final class Batch {
    private final List<Edit> uncomposed = new ArrayList<>();
    private final Composer composer = new Composer();
    final SiteRanges ranges = new SiteRanges();
    long byteCount;

    boolean isEmpty() {
      return byteCount == 0;
    }

    void addEdit(Edit edit) {
      uncomposed.add(edit);
      ranges.addEdit(edit);
      byteCount += edit.bytes().length;
    }

    void addComposition(Difference.Composition composition) {
      composeEdits();
      EncodedComposition encoded = CompositionCodec.decompress(composition.bytes());
      composer.addComposition(encoded);
      ranges.addEncoded(SiteRanges.of(composition.range()).encode());
      encoded.getColumns().forEach(column -> byteCount += column.length);
    }

    Difference finish() {
      if (composer.getEditCount() + uncomposed.size() < policy.minEditCount()) {
        return new Difference.Edits(uncomposed);
      }
      composeEdits();
      return CompositionCodec.compress(composer.encode());
    }

    private void composeEdits() {
      uncomposed.forEach(composer::addEdit);
      uncomposed.clear();
    }
  }
}
